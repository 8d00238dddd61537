//! Short histories of one tree, each with one breach or with something that only looks like one.

use crate::{
    check::{
        Evidence,
        Promise::{self, *},
    },
    faults::Kind,
    history::{Event, Fault, History, Log, SECOND},
    jobs::trees::{
        Change,
        TreeCall::{self, *},
        TreeId,
        TreeReply::{self, *},
    },
};

const APPEND: TreeCall = TreeCall::Change { how: Change::Append, token: Some(7) };
const CHMOD: TreeCall = TreeCall::Change { how: Change::ChmodByOtherName, token: None };

fn shown(line: &str, tokens: &[u64]) -> TreeReply {
    Shown { lines: vec![line.into()], tokens: tokens.iter().copied().collect() }
}

/// One job makes the calls, one after another.
fn broken_by(calls: impl IntoIterator<Item = (TreeId, TreeCall, TreeReply)>) -> Vec<Promise> {
    broken_under(None, calls)
}

/// The same, while this fault is in force against its client.
fn broken_under(
    kind: Option<Kind>,
    calls: impl IntoIterator<Item = (TreeId, TreeCall, TreeReply)>,
) -> Vec<Promise> {
    let fault = kind.map(|kind| Fault { kind, what: String::new(), servers: Vec::new(), silenced: vec![0] });
    let events = (0..).zip(calls).flat_map(|(id, (tree, call, reply))| {
        [Event::TreeCall { id, tree, call }, Event::TreeReply(id, reply)]
    });
    let events =
        [Event::Seated(0)].into_iter().chain(fault.map(|fault| Event::Began(0, fault))).chain(events);
    let log = Log { name: "job".into(), events: (1..).map(|step| step * SECOND).zip(events).collect() };
    let (history, mut findings) = (History { logs: vec![log] }, Vec::new());
    super::check(&Evidence::of(&history), &mut findings);
    findings.iter().map(|finding| finding.promise).collect()
}

fn broken<const N: usize>(calls: [(TreeCall, TreeReply); N]) -> Vec<Promise> {
    broken_by(calls.map(|(call, reply)| (1, call, reply)))
}

#[test]
fn a_sealed_tree_has_the_changes_that_came_before_it_and_no_others() {
    assert_eq!(broken([(APPEND, Done), (Seal, Done), (CHMOD, Refused), (Look, shown("a", &[7]))]), []);
    assert_eq!(broken([(APPEND, Done), (Look, shown("a", &[]))]), [Linearizable]);
    assert_eq!(broken([(APPEND, Done), (Seal, Done), (Look, shown("a", &[]))]), [SealedTrees]);
    assert_eq!(broken([(Seal, Done), (APPEND, Refused), (Look, shown("a", &[7]))]), [SealedTrees]);
    assert_eq!(broken([(Seal, Done), (CHMOD, Done)]), [SealedTrees]);
    assert_eq!(broken([(Seal, Done), (Look, shown("a", &[])), (Look, shown("b", &[]))]), [SealedTrees]);
    assert_eq!(broken([(Look, shown("a", &[])), (Seal, Done), (Look, shown("b", &[]))]), []);
}

#[test]
fn a_seal_is_all_or_nothing() {
    assert_eq!(broken([(Seal, Busy), (CHMOD, Refused)]), [SealedTrees]);
    let unknown = (Seal, Failed("EIO".into()));
    assert_eq!(broken([unknown, (APPEND, Refused), (CHMOD, Done)]), [NoErrors, SealedTrees]);
}

#[test]
fn a_removed_tree_lasts_only_for_a_job_that_holds_it() {
    assert_eq!(broken([(Seal, Done), (Remove, Done), (Look, Missing), (CHMOD, Done)]), []);
    assert_eq!(broken([(Seal, Done), (Remove, Done), (Hold, Done)]), [RemovedTrees]);
    assert_eq!(broken([(Seal, Done), (Hold, Done), (Remove, Done), (Look, Missing)]), [RemovedTrees]);
    assert_eq!(broken([(Seal, Done), (Hold, Done), (Remove, Done), (CHMOD, Done)]), [RemovedTrees]);
}

#[test]
fn a_link_names_the_latest_version() {
    let after_two = |reply| broken_by([(1, Publish(0), Done), (2, Publish(0), Done), (0, Resolve(0), reply)]);
    assert_eq!([Resolved(2), Resolved(1), Missing].map(after_two), [vec![], vec![Versions], vec![Versions]]);
}

#[test]
fn no_fault_takes_back_a_change_or_a_swap_that_was_synced() {
    for kind in [Some(Kind::EvictByHand), Some(Kind::FillStore)] {
        assert_eq!(broken_under(kind, [(1, APPEND, Done), (1, Look, shown("a", &[]))]), [Linearizable]);
        assert_eq!(broken_under(kind, [(1, Publish(0), Done), (0, Resolve(0), Missing)]), [Versions]);
    }
}

#[test]
fn a_full_store_excuses_only_a_lack_of_room() {
    let look = |reply| broken_under(Some(Kind::FillStore), [(1, Seal, Done), (1, Look, reply)]);
    let replies =
        [libc::ENOSPC, libc::EIO, libc::ENOENT].map(|it| std::io::Error::from_raw_os_error(it).into());
    assert_eq!(replies.map(look), [vec![], vec![NoErrors], vec![SealedTrees]]);
}
