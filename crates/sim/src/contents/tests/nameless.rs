//! An open file with no name is kept through an eviction, or its client stops.

use rankfs_proto::{
    Name,
    ops::{Change, NewNode, Outcome},
};

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Naming {
    Named,
    NeverNamed,
    /// By the other client, while its own is away.
    Unlinked,
}

/// The second client has a synced file open, and is evicted while it is cut off for so long.
fn evict(naming: Naming, seconds_away: u64) -> (Script, Handle, usize) {
    let mut script = Script::new(Shape::new(1, 0), Settings::tiny());
    let [other, client] = script.ids;
    let make = match naming {
        Naming::NeverNamed => {
            Change::Make { dir: Handle::ROOT, name: Name::default(), node: NewNode::unnamed(0o644) }
        }
        _ => crate::cluster::make(Handle::ROOT, "file", Kind::File),
    };
    let Outcome::Node(made) = script.cluster.by(client).change(make) else { panic!("it was not made") };
    let opening = script.open(client, made.handle);
    script.clients.confirm_open(&mut script.cluster, opening);
    for action in [append(1), Action::Fsync] {
        script.perform(opening, action);
    }

    let node = script.cluster.clients[client];
    let from = script.cluster.others(node, false);
    let isolation = script.cluster.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    script.cluster.expel(node, 0);
    if naming == Naming::Unlinked {
        script.cluster.by(other).change(Change::unlink(Handle::ROOT, Name::new("file")));
    }
    script.run_for(seconds_away);
    script.cluster.lift(isolation);
    script.run_for(30);
    assert!(script.clients.record.evicted.contains(&client), "it was not evicted");
    (script, made.handle, opening)
}

#[test]
fn a_client_stops_though_its_job_makes_no_further_call() {
    for naming in [Naming::NeverNamed, Naming::Unlinked] {
        let (script, ..) = evict(naming, 40);
        assert!(script.cluster.history.has_stopped(script.ids[1]), "{naming:?}");
    }
}

#[test]
fn a_file_that_is_still_there_is_kept_and_stops_nobody() {
    for (naming, seconds_away) in [(Naming::Named, 40), (Naming::NeverNamed, 2), (Naming::Unlinked, 1)] {
        let (mut script, file, opening) = evict(naming, seconds_away);
        assert_eq!(script.perform(opening, Action::Read(0..100)).len(), 5, "{naming:?}");
        if naming == Naming::NeverNamed {
            let link = Change::Link { file, dir: Handle::ROOT, name: Name::new("result") };
            assert!(matches!(script.cluster.by(script.ids[1]).change(link), Outcome::Node(_)));
        }
    }
}

#[test]
#[should_panic(expected = "a call succeeded after its client had lost an open file")]
fn the_judge_notices_a_client_that_goes_on() {
    Breach::plant(Some(Breach::GoesOnAfterLoss));
    let (mut script, ..) = evict(Naming::NeverNamed, 40);
    script.cluster.by(script.ids[1]).make(Handle::ROOT, "done", Kind::File);
}
