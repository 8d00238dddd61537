//! One credential cannot take what the others need.

use rankfs_proto::{
    Caller, Identity, Resource, Role,
    machine::Conn,
    ops::Query,
    session::{MAX_RESOURCES, ToClient, ToRank},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

/// More than a rank has room for.
const TRIES: usize = 70_000;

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
    assert_eq!([fill("first"), fill("second")], [49_152, 12_288]);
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
