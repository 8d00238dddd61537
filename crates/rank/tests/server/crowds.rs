//! What 50,000 sessions of one credential cost a rank while they ask nothing.

use std::{mem, time::Duration};

use rankfs_proto::{
    machine::Conn,
    session::{ToClient, ToRank},
    time::LONGEST_REST,
};
use rankfs_store::MemoryStore;
use rustix::time::{ClockId, clock_gettime};

use crate::{
    censuses::{inodes, make_orphans, renew},
    rig::Rig,
};

const SESSIONS: usize = 50_000;

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn crowded() -> (Rig, Vec<Conn>) {
    let mut rig = Rig::holder(&MemoryStore::new());
    let mut conns = Vec::new();
    while conns.len() < SESSIONS {
        conns.extend((0..100).map(|_| rig.join(0, 1)));
        rig.run(2);
    }
    rig.run(1000);
    assert_eq!(conns.iter().filter(|&&conn| rig.is_welcome(conn)).count(), SESSIONS);
    (rig, conns)
}

#[test]
fn fifty_thousand_sessions_get_in_and_make_no_turn_long() {
    let (mut rig, conns) = crowded();
    let mut turns = Vec::new();
    for (millis, renewing) in conns.chunks(SESSIONS.div_ceil(3000)).cycle().take(20_000).enumerate() {
        if millis % 500 == 0 {
            rig.order("old", 1, |orders| orders.version = 1);
        }
        for &conn in renewing {
            renew(&mut rig, conn);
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

#[test]
fn fifty_thousand_resting_sessions_keep_their_connections_through_purges_and_cost_few_messages() {
    const RESTS: usize = 5;
    let (mut rig, conns) = crowded();
    conns.iter().for_each(|&conn| rig.say(conn, ToRank::Rests));
    let (rest_ms, mut turns) = (LONGEST_REST.as_millis() as usize, Vec::new());
    for rest in 0..RESTS {
        if rest == 0 || rest == 2 {
            rig.told.insert(conns[0], Vec::new());
            make_orphans(&mut rig, conns[0], 100 * rest as u64, 200);
        }
        for millis in 0..rest_ms {
            if millis % 500 == 0 {
                rig.order("old", 1, |orders| orders.version = 1);
            }
            conns.iter().skip(millis).step_by(rest_ms).for_each(|&conn| renew(&mut rig, conn));
            let began = processor_time();
            rig.run(1);
            turns.push(processor_time() - began);
            for (conn, told) in mem::take(&mut rig.told) {
                for told in told {
                    if let ToClient::Outline { census, .. } = told {
                        rig.say(conn, ToRank::Knows { census, parts: 0 });
                    }
                }
            }
        }
    }
    turns.sort();
    let sent = rig.beacons.last().unwrap().status.as_ref().unwrap().counters.upkeep_messages_total as usize;
    let (seconds, longest) = (RESTS * rest_ms / 1000, &turns[turns.len() - 5..]);
    println!(
        "in {seconds} s, clients sent {sent} messages of upkeep, and the longest turns took {longest:?}"
    );
    assert_eq!(
        (inodes(&rig), rig.closed.iter().filter(|it| matches!(it, Conn::Accepted(_))).count()),
        (1, 0)
    );
    // Each said once that it rests, renewed after each rest, and answered an outline after every other.
    assert!((SESSIONS * RESTS..=SESSIONS * (1 + RESTS + RESTS / 2)).contains(&sent));
}
