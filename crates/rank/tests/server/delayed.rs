//! What a crowd that finds its holder far away is told, which bounds its pauses.

use std::sync::atomic::Ordering::Relaxed;

use rankfs_proto::{
    Caller, Ino, Name,
    machine::Conn,
    ops::Query,
    session::{LEAST_DELAYED_CROWD, ToClient, ToRank},
};
use rankfs_store::MemoryStore;

use crate::rig::Rig;

const CROWD: u32 = 200;

fn holder_with_a_crowd(loses_packets: bool) -> (Rig, Vec<Conn>) {
    let mut rig = Rig::new("old", &MemoryStore::new());
    rig.server.loses_few_packets().store(!loses_packets, Relaxed);
    rig.order("old", 1, |_| {});
    rig.run(1000);
    let crowd = (0..CROWD).map(|_| rig.join(0, 1)).collect();
    rig.run(500);
    (rig, crowd)
}

/// Each second, every session says that it is delayed and makes so many queries. Returns the last count that was told.
fn told_after(rig: &mut Rig, crowd: &[Conn], seconds: u32, queries: u64) -> u32 {
    for _ in 0..seconds {
        rig.told.clear();
        for &conn in crowd {
            for id in 0..queries {
                let query = Query::Shadow { dir: Ino::ROOT, name: Name::default() };
                rig.say(conn, ToRank::Query { id, caller: Caller::root(), query, snapshot: None });
            }
            rig.say(conn, ToRank::Delayed);
            rig.run((1000 / CROWD).into());
        }
    }
    let count =
        |told: &ToClient| if let ToClient::Delayed { sessions } = told { Some(*sessions) } else { None };
    rig.told[crowd.last().unwrap()].iter().find_map(count).unwrap()
}

#[test]
fn a_crowd_that_waits_only_for_cores_is_not_told_to_pause() {
    let (mut rig, crowd) = holder_with_a_crowd(false);
    assert!((1..LEAST_DELAYED_CROWD).contains(&told_after(&mut rig, &crowd, 3, 1)));
    rig.server.loses_few_packets().store(false, Relaxed);
    assert_eq!(told_after(&mut rig, &crowd, 1, 1), CROWD);
}

#[test]
fn pauses_shorten_by_degrees_once_the_losses_have_ended() {
    let (mut rig, crowd) = holder_with_a_crowd(true);
    assert_eq!(told_after(&mut rig, &crowd, 3, 1), CROWD);
    rig.server.loses_few_packets().store(true, Relaxed);
    let told = [5, 19, 7].map(|seconds| told_after(&mut rig, &crowd, seconds, 1));
    assert!(told[0] == CROWD && (LEAST_DELAYED_CROWD..CROWD).contains(&told[1]) && told[2] == 1, "{told:?}");
}

#[test]
fn nobody_pauses_for_longer_than_it_takes_to_serve_the_crowd_twice() {
    let (mut rig, crowd) = holder_with_a_crowd(true);
    // Twice a tenth of a second, in steps of 4 ms.
    let told = told_after(&mut rig, &crowd, 3, 10);
    assert!((45..=55).contains(&told), "{told}");
}
