//! Messages only grow, so that a release can talk to the one before it.
//!
//! `fixtures/*.messages` has the layouts of that one. Each of its lines must still hold. A variant that has been added to one of
//! its enums must be wrapped in `Newest`, which can be made and opened only at this release's level.

use std::collections::BTreeSet;

use itertools::Itertools;
use rankfs_monitor::Gossip;
use rankfs_proto::Message;
use rankfs_rank::PeerMessage;

use crate::{layout::Layouts, releases, write_draft};

pub fn present_messages() -> BTreeSet<String> {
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
    for (release, released) in releases("messages") {
        let altered = released.difference(&present).join("\n");
        assert!(
            altered.is_empty(),
            "{release} sends these, which this build would misread:\n{altered}\n\
             Add a last variant instead: see CONTRIBUTING.md. This build's layouts are in {draft}"
        );
    }
}
