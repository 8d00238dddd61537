//! What 50,000 sessions of one credential cost a rank while they ask nothing.

use std::{mem, time::Duration};

use rankfs_proto::session::ToRank;
use rankfs_store::MemoryStore;
use rustix::time::{ClockId, clock_gettime};

use crate::rig::Rig;

const SESSIONS: usize = 50_000;

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

#[test]
fn fifty_thousand_sessions_get_in_and_make_no_turn_long() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let mut conns = Vec::new();
    while conns.len() < SESSIONS {
        conns.extend((0..100).map(|_| rig.join(0, 1)));
        rig.run(2);
    }
    rig.run(1000);
    assert_eq!(conns.iter().filter(|&&conn| rig.is_welcome(conn)).count(), SESSIONS);

    let mut turns = Vec::new();
    for (millis, renewing) in conns.chunks(SESSIONS.div_ceil(3000)).cycle().take(20_000).enumerate() {
        if millis % 500 == 0 {
            rig.order("old", 1, |orders| orders.version = 1);
        }
        for &conn in renewing {
            rig.say(conn, ToRank::Renew { sent: rig.now.instant, acked: <_>::default() });
        }
        let began = processor_time();
        rig.run(1);
        turns.push(processor_time() - began);
        mem::take(&mut rig.told);
    }
    turns.sort();
    println!(
        "in 20 s, turns took {:?} in all, and the longest {:?}",
        turns.iter().sum::<Duration>(),
        &turns[turns.len() - 5..]
    );
    // A walk through them all would make 40 turns of over 30 ms. A few may be held up by the machine.
    assert!(turns[turns.len() - 20] < Duration::from_millis(10));
}
