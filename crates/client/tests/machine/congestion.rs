//! A holder whose link is overfull.

use rankfs_proto::{
    Instant,
    session::{ToClient, ToRank},
    time::CACHE_LEASE,
};

use crate::stage::*;

/// A job that makes one look-up after another at rank 0, for so long and over such round trips. The rank says that
/// `crowd` sessions are delayed. Returns when each look-up was sent.
fn run(stage: &mut Stage, seconds: u64, round_trip_ms: u64, crowd: u32) -> Vec<Instant> {
    let (end, mut departures) = (stage.now + std::time::Duration::from_secs(seconds), Vec::new());
    while stage.now < end {
        let ticket = stage.read(lookup(&stage.now.0.to_string()));
        while stage.result(ticket).is_none() {
            let sent = stage.sent(0);
            let is_query = |message: &ToRank| matches!(message, ToRank::Query { .. });
            departures.extend(sent.iter().any(is_query).then_some(stage.now));
            stage.pass(if sent.is_empty() { 5 } else { round_trip_ms });
            for message in sent {
                let answer = match message {
                    ToRank::Query { id, .. } => ToClient::Answer { id, answer: absent() },
                    ToRank::Renew { sent, .. } => ToClient::Renewed { sent, lease: Some(CACHE_LEASE) },
                    ToRank::Delayed => ToClient::Delayed { sessions: crowd },
                    _ => continue,
                };
                stage.tell(0, answer);
            }
        }
    }
    departures
}

fn stage_after(round_trip_ms: u64) -> Stage {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.renewing.clear();
    run(&mut stage, 4, round_trip_ms, 0);
    stage
}

#[test]
fn a_delayed_crowd_spaces_its_requests_out_until_the_queue_has_gone() {
    let mut stage = stage_after(5);
    run(&mut stage, 10, 150, 900);
    assert!(run(&mut stage, 15, 150, 900).len() < 15);
    run(&mut stage, 10, 5, 900);
    assert!(run(&mut stage, 1, 5, 900).len() > 90);
}

#[test]
fn a_client_that_is_delayed_alone_or_has_always_been_far_away_never_pauses() {
    for (before, crowd) in [(5, 3), (150, 900)] {
        let mut stage = stage_after(before);
        run(&mut stage, 10, 150, crowd);
        assert!(run(&mut stage, 15, 150, crowd).len() > 45, "{before} {crowd}");
    }
}

#[test]
fn a_busy_sessions_renewals_go_with_its_requests() {
    let mut stage = stage_after(5);
    let mut renewals = 0;
    for number in 0..100 {
        stage.read(lookup(&number.to_string()));
        for message in stage.sent(0) {
            match message {
                ToRank::Query { id, .. } => stage.tell(0, ToClient::Answer { id, answer: absent() }),
                ToRank::Renew { sent, .. } => {
                    renewals += 1;
                    stage.tell(0, ToClient::Renewed { sent, lease: Some(CACHE_LEASE) });
                }
                _ => {}
            }
        }
        stage.pass(200);
        assert_eq!(stage.sent(0), [], "something went in a packet of its own");
    }
    assert!(renewals >= 6, "{renewals}");
}

#[test]
fn a_round_trip_in_which_the_holder_stood_still_is_no_delay() {
    let mut stage = stage_after(5);
    let sent = loop {
        stage.pass(10);
        if let [ToRank::Renew { sent, .. }] = stage.sent(0)[..] {
            break sent;
        }
    };
    stage.pass(800);
    stage.tell(0, ToClient::Delayed { sessions: 0 });
    stage.tell(0, ToClient::Renewed { sent, lease: Some(CACHE_LEASE) });
    assert_eq!(stage.sent(0), []);
}
