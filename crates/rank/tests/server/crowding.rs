//! One credential cannot take what the others need.

use std::collections::BTreeMap;

use rankfs_proto::{
    Caller, Errno, Handle, Identity, Kind, Name, Resource, Role,
    lock::{FileLock, LockFamily, LockMode},
    machine::Conn,
    ops::{Change, NewNode, Outcome, Query},
    session::{Acked, MAX_RESOURCES, Request, ToClient, ToRank},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

/// More than a rank has room for.
const TRIES: usize = 140_000;

fn refused(rig: &Rig) -> usize {
    rig.closed.iter().filter(|conn| matches!(conn, Conn::Accepted(_))).count()
}

fn reader(name: &str) -> Identity {
    Identity { read_only: true, ..Identity::unrestricted(Role::Client, name) }
}

#[test]
fn a_credential_that_opens_all_the_sessions_that_it_can_leaves_room_for_others() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let mut fill = |name| {
        let refused_before = refused(&rig);
        for _ in 0..TRIES / 100 {
            (0..100).for_each(|_| _ = rig.join_as(reader(name)));
            rig.run(2);
        }
        rig.run(3000);
        TRIES - (refused(&rig) - refused_before)
    };
    assert_eq!([fill("first"), fill("second")], [98_304, 24_576]);
    let honest = rig.join(0, 1);
    rig.run(3000);
    assert!(rig.is_welcome(honest));
}

#[test]
fn a_credential_that_waits_for_a_later_epoch_leaves_room_for_others_to_connect() {
    let mut rig = Rig::holder(&MemoryStore::new());
    // Every message shares the same bytes.
    let bytes = bytes::Bytes::from(vec![0; 1 << 20]);
    for size in (0..=20).rev().map(|power| 1 << power) {
        let refused_before = refused(&rig);
        while refused(&rig) == refused_before {
            let conn = rig.accept_as(reader("greedy"));
            rig.greet_as(conn, 7, 0, 1000);
            let query = Query::Import(bytes.slice(..size));
            rig.say(conn, ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
        }
    }
    // As after a takeover, it brings back what it has cached.
    let honest = rig.greet(0, 1);
    rig.say(honest, ToRank::Rejoin((0..MAX_RESOURCES as u64).map(Resource).collect()));
    rig.say(honest, ToRank::Ready);
    rig.run(100);
    assert!(rig.is_welcome(honest));
}

#[test]
fn a_credential_that_lets_its_sessions_die_does_not_make_a_rank_forget_anothers_eviction() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let evictions = |rig: &Rig| rig.beacons.last().unwrap().status.as_ref().unwrap().counters.evictions_total;
    let (victim, mut opened) = (rig.join(0, 1), 1);
    for _ in 0..2 {
        for _ in 0..TRIES / 200 {
            (0..100).for_each(|_| _ = rig.join_as(reader("greedy")));
            rig.run(2);
        }
        opened += TRIES as u64 / 2;
        while evictions(&rig) < opened {
            rig.order("old", 1, |_| {});
            rig.run(500);
        }
    }
    let back = rig.rejoin(victim);
    rig.run(100);
    assert_eq!(rig.told[&back], [ToClient::Evicted { committed: Some(Vec::new()) }]);
}

/// Root's. Meanwhile each of the `living` renews, and answers nothing.
fn change_all(rig: &mut Rig, conn: Conn, living: &[Conn], changes: &[Change]) -> Vec<Outcome> {
    let outcomes = |rig: &Rig| -> BTreeMap<_, _> {
        let outcome = |told: &ToClient| match *told {
            ToClient::Reply { id, ref outcome, .. } => Some((id, outcome.clone())),
            _ => None,
        };
        rig.told[&conn].iter().filter_map(outcome).collect()
    };
    let first = outcomes(rig).len();
    for batch in changes.chunks(512) {
        let below = outcomes(rig).len() as u64;
        for (id, change) in (below..).zip(batch.iter().cloned()) {
            let (acked, caller) = (Acked { below, except: vec![] }, Caller::root());
            let (released, kept, proviso) = Default::default();
            rig.say(conn, ToRank::Change(Request { id, acked, caller, change, released, kept, proviso }));
        }
        while outcomes(rig).len() < below as usize + batch.len() {
            let renewal = ToRank::Renew { sent: rig.now.instant, acked: <_>::default() };
            living.iter().for_each(|&conn| rig.say(conn, renewal.clone()));
            rig.run(250);
        }
    }
    outcomes(rig).into_values().skip(first).collect()
}

#[test]
fn a_credential_that_never_says_whether_it_keeps_its_locks_leaves_room_to_ask_others() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let all @ [mute, accomplice, holder, rival] =
        ["mute", "mute", "node", "node"].map(|name| rig.join_as(Identity::unrestricted(Role::Client, name)));
    rig.run(100);
    let node = NewNode { kind: Kind::File, mode: 0o644, rdev: 0, target: Default::default() };
    let make =
        |n: u32| Change::Make { dir: Handle::ROOT, name: Name::new(n.to_string()), node: node.clone() };
    let made = change_all(&mut rig, mute, &all, &Vec::from_iter((0..4200).map(make)));
    let lock = FileLock {
        family: LockFamily::Flock,
        mode: LockMode::Exclusive,
        owner: 1,
        pid: 1,
        first: 0,
        last: u64::MAX,
    };
    let locks = Vec::from_iter(made.iter().map(|outcome| match outcome {
        Outcome::Node(attr) => Change::Lock { file: attr.handle, lock },
        other => panic!("{other:?}"),
    }));
    let (honest, hoarded) = locks.split_at(1);
    for (holder, rival, locks, expected) in [(mute, accomplice, hoarded, 4096), (holder, rival, honest, 1)] {
        assert!(change_all(&mut rig, holder, &all, locks).iter().all(|it| *it == Outcome::Done));
        assert!(
            change_all(&mut rig, rival, &all, locks).iter().all(|it| *it == Outcome::Error(Errno::Again))
        );
        let asked = rig.told[&holder].iter().filter(|it| matches!(it, ToClient::LockWanted { .. }));
        assert_eq!(asked.count(), expected);
    }
}

#[test]
fn only_a_request_that_was_given_up_is_refused_without_the_holders_answer() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let all @ [one, other] = [(); 2].map(|()| rig.join(0, 1));
    rig.run(100);
    let byte = |at| {
        let (family, mode) = (LockFamily::Fcntl, LockMode::Exclusive);
        let lock = FileLock { family, mode, owner: 1, pid: 1, first: at, last: at };
        Change::Lock { file: Handle::ROOT, lock }
    };
    let ask = |rig: &mut Rig, conn, id, change| {
        let (caller, (acked, released, kept, proviso)) = (Caller::root(), Default::default());
        rig.say(conn, ToRank::Change(Request { id, acked, caller, change, released, kept, proviso }));
        rig.run(100);
    };
    let outcome_of = |rig: &Rig, conn, request| {
        rig.told[&conn].iter().find_map(|told| match *told {
            ToClient::Reply { id, ref outcome, .. } if id == request => Some(outcome.clone()),
            _ => None,
        })
    };
    for (conn, own) in [(one, 0), (other, 1)] {
        assert_eq!(change_all(&mut rig, conn, &all, &[byte(own)]), [Outcome::Done]);
    }
    ask(&mut rig, one, 1, byte(1));
    ask(&mut rig, other, 1, byte(0));
    rig.say(one, ToRank::LockGivenUp { file: Handle::ROOT.ino, request: 1 });
    rig.run(300);
    assert_eq!(all.map(|conn| outcome_of(&rig, conn, 1)), [Some(Outcome::Error(Errno::Again)), None]);
    ask(&mut rig, one, 2, byte(1));
    assert_eq!(outcome_of(&rig, one, 2), None);
}
