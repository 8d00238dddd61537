//! Messages only grow, so that a release can talk to the one before it.
//!
//! `fixtures/*.messages` has the layouts of that one. Each of its lines must still hold. A variant that has been added to one of
//! its enums must be wrapped in `Newest`, which can be made and opened only at this release's level.

use std::collections::BTreeSet;

use itertools::Itertools;
use rankfs_monitor::Gossip;
use rankfs_proto::Message;
use rankfs_rank::PeerMessage;

use crate::{
    layout::{Layouts, NEWEST},
    present_layouts, releases, write_draft,
};

fn present_messages() -> BTreeSet<String> {
    let mut layouts = Layouts::new();
    layouts.add::<Message>("message");
    layouts.add::<PeerMessage>("between ranks");
    layouts.add::<Gossip>("between monitors");
    layouts.lines
}

#[test]
fn no_message_of_the_previous_release_has_been_altered() {
    let present = present_messages();
    let draft = write_draft("present.messages", &present);
    let [(release, released)] = &releases("messages")[..] else {
        panic!("only one release before is served")
    };
    let altered = released.difference(&present).join("\n");
    assert!(
        altered.is_empty(),
        "{release} sends these, which this build would misread:\n{altered}\n\
             Add a last variant instead: see CONTRIBUTING.md. This build's layouts are in {draft}"
    );
}

#[test]
fn each_new_variant_waits_for_the_level() {
    let (previous, mut released) = releases("messages").remove(0);
    released.extend(releases("layouts").into_iter().find(|(release, _)| *release == previous).unwrap().1);
    let enum_of = |line: &str| Some(line.split_once(" #")?.0.to_owned());
    let enums: BTreeSet<_> = released.iter().filter_map(|line| enum_of(line)).collect();
    let present = &present_messages() | &present_layouts();
    let added =
        present.difference(&released).filter(|line| enum_of(line).is_some_and(|it| enums.contains(&it)));
    let bare = added.filter(|line| !line.contains(NEWEST)).join("\n");
    assert!(
        bare.is_empty(),
        "{previous} could be sent these, or find them stored. Wrap their fields in `Newest`:\n{bare}"
    );
}
