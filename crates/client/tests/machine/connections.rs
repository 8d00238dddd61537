//! When the client dials monitors and holders, and how often.

use rankfs_client::Read;
use rankfs_proto::{
    Errno, Ino,
    ops::{Answer, Outcome, Query},
    session::{BLIND_RENEWALS, Candidates, ToClient, ToRank},
    token::{Access, ClusterKey},
};

use crate::stage::*;

#[test]
fn a_closed_or_silent_monitor_is_replaced_by_another() {
    let mut stage = Stage::new(1);
    let [first] = stage.monitors()[..] else { panic!("one subscription is enough") };
    stage.cut(first);
    stage.pass(10);
    let [second] = stage.monitors()[..] else { panic!() };
    stage.repeating = false;
    stage.pass(5100);
    let [third] = stage.monitors()[..] else { panic!() };
    let mut addresses = [first, second, third].map(|conn| stage.wires[&conn].address.clone());
    addresses.sort();
    assert_eq!(addresses, ["mon-a", "mon-b", "mon-c"]);
}

#[test]
fn an_overdue_request_brings_in_every_monitor_for_a_while_only_if_its_own_is_silent() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.change(unlink("a"));
    stage.pass(3000);
    assert_eq!(stage.monitors().len(), 1);
    stage.repeating = false;
    stage.pass(1050);
    assert_eq!(stage.monitors().len(), 3);
    stage.repeating = true;
    stage.reply(0, 0, Outcome::Done);
    stage.pass(11_000);
    assert_eq!(stage.monitors().len(), 1);
}

#[test]
fn a_prompt_takeover_needs_no_further_monitor() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.cut(stage.connection(0).unwrap());
    stage.pass(20);
    stage.take_over(0);
    stage.repeating = false;
    stage.pass(1500);
    assert_eq!(stage.monitors().len(), 1);
    stage.pass(1050);
    assert_eq!(stage.monitors().len(), 3, "the successor is silent too, and so is the monitor");
}

#[test]
fn a_deposed_holder_and_an_older_map_are_ignored() {
    let mut stage = Stage::new(1).joined(&[0]);
    let ticket = stage.change(unlink("a"));
    let (old, old_map) = (stage.connection(0).unwrap(), stage.map.clone());
    stage.take_over(0);
    assert!(!stage.wires[&old].open);
    stage.tell_on(
        old,
        ToClient::Reply {
            id: 0,
            outcome: Outcome::Done,
            early: None,
            cacheable: false,
            directory: <_>::default(),
            hurried: false,
        },
    );
    assert_eq!(stage.result(ticket), None);

    stage.map = old_map;
    stage.cut(stage.connection(0).unwrap());
    stage.pass(100);
    assert_eq!(stage.wires[&stage.connection(0).unwrap()].address, "rank-0-epoch-2");
}

#[test]
fn extra_subscriptions_do_not_come_and_go_with_every_slow_request() {
    let mut stage = Stage::new(1).joined(&[0]);
    for id in 0..40 {
        stage.change(unlink("a"));
        stage.repeating = false;
        stage.pass(1100);
        stage.repeating = true;
        stage.reply(0, id, Outcome::Done);
        stage.pass(12_000);
    }
    assert!(stage.wires.len() <= 10, "{} dials", stage.wires.len());
}

#[test]
fn swamped_monitors_are_not_dialed_again_and_again() {
    let mut stage = Stage::new(1);
    stage.repeating = false;
    stage.pass(100_000);
    assert_eq!(stage.monitors().len(), 3);
    assert!(stage.wires.len() <= 13, "{} dials", stage.wires.len());
}

#[test]
fn an_unreachable_holder_is_redialed_every_second_for_ever_under_the_same_session() {
    let mut stage = Stage::new(1);
    let ticket = stage.read(Read::Raw { rank: 0, query: Query::Usage });
    let ToRank::Hello(first) = stage.welcome(0).remove(0) else { panic!() };
    assert!(first.new);

    for _ in 0..340 {
        stage.cut(stage.connection(0).expect("it has dialed again"));
        stage.pass(1000);
    }
    let ToRank::Hello(last) = stage.sent(0).remove(0) else { panic!() };
    assert_eq!((last.token, last.secret, last.new), (first.token, first.secret, false));
    assert!(last.attempt > first.attempt);
    assert_eq!(stage.result(ticket), None);
}

#[test]
fn a_silent_holder_whose_connection_stands_is_redialed_for_ever_but_seldom() {
    let mut stage = Stage::new(1).joined(&[0]);
    let (ticket, first) = (stage.read(Read::Raw { rank: 0, query: Query::Usage }), stage.connection(0));
    stage.renewing.clear();

    stage.pass(29_000);
    assert_eq!(stage.connection(0), first);
    stage.pass(6000);
    assert_ne!(stage.connection(0), first, "it tries once before it can be evicted");
    stage.pass(310_000);
    assert_eq!(stage.machine.stats().dials, 5);
    assert_eq!(stage.result(ticket), None);
}

#[test]
fn a_holder_that_renews_may_keep_a_hello_waiting() {
    let mut stage = Stage::new(1);
    stage.read(lookup("a"));
    stage.pass(60_000);
    assert_eq!(stage.machine.stats().dials, 1);
    stage.welcome(0);
    stage.answer(0, absent());
}

#[test]
fn a_census_is_answered_although_the_machines_owner_is_stuck() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.machine.refer_censuses();
    let ask = |stage: &mut Stage, number| {
        stage.tell(0, ToClient::Candidates(Candidates::new(&[5, 6].map(Ino), false)));
        stage.tell(0, ToClient::Census(number));
        stage.machine.next_question().unwrap()
    };
    let late = ask(&mut stage, 3);
    stage.pass(4000);
    assert_eq!(stage.sent(0), []);
    stage.pass(2000);
    assert_eq!(stage.sent(0), [ToRank::Holding { census: 3, open: vec![Ino(5), Ino(6)] }]);

    let (timely, mut out) = (ask(&mut stage, 4), Vec::new());
    stage.machine.answer_census(late, &[], &mut out);
    assert!(out.is_empty());
    stage.machine.answer_census(timely, &[], &mut out);
    assert_eq!(out.len(), 1);
    stage.pass(10_000);
    assert_eq!(stage.sent(0), []);
}

#[test]
fn a_confined_client_that_hears_nothing_says_unasked_what_it_holds() {
    let mut stage = Stage::with(1, |config| config.confined = true).joined(&[0]);
    let tokens = [5, 6, 7].map(|ino| ClusterKey::default().open_token("lab", Ino(ino), Access::Write));
    stage.tell(0, ToClient::Tokens(tokens.into()));
    [5, 6].into_iter().for_each(|ino| stage.machine.hold(Ino(ino)));
    stage.machine.begin_writing(Ino(6));
    stage.pass(60_000);
    assert_eq!(stage.sent(0), []);

    stage.renewing.clear();
    let (mut blind, mut told, mut connections) = (0, 0, 1);
    for _ in 0..200 {
        stage.pass(1000);
        for message in stage.sent(0) {
            match message {
                ToRank::Renew { .. } => blind += 1,
                // What was said on the last connection may never have arrived.
                ToRank::Hello(_) => (blind, connections) = (BLIND_RENEWALS, connections + 1),
                ToRank::Unasked(held) => {
                    assert_eq!(held, [(tokens[0], false), (tokens[1], true)]);
                    (blind, told) = (0, told + 1);
                }
                _ => {}
            }
            assert!(blind <= BLIND_RENEWALS);
        }
    }
    assert!(told > 10 && connections > 1);
}

/// The stub that told of the move may be purged while the file is open.
#[test]
fn the_route_to_a_held_file_outlasts_any_number_of_other_moves() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let follow = |stage: &mut Stage, ino| {
        stage.read(Read::ReadLink { node: handle(ino, 0) });
        stage.answer(0, Answer::Moved(1));
        stage.answer(1, Answer::Error(Errno::Invalid));
    };
    follow(&mut stage, 5);
    stage.machine.hold(Ino(5));
    (6..40_000).for_each(|ino| follow(&mut stage, ino));
    stage.read(Read::ReadLink { node: handle(5, 0) });
    assert_eq!(stage.query(1).1, Query::ReadLink { node: Ino(5) });
}

#[test]
fn a_census_hears_of_every_held_candidate() {
    let mut stage = Stage::new(1).joined(&[0]);
    [4, 5, 6, 6, 7].into_iter().for_each(|ino| stage.machine.hold(Ino(ino)));
    [6, 7].into_iter().for_each(|ino| stage.machine.let_go(Ino(ino)));
    stage.tell(0, ToClient::Candidates(Candidates::new(&[5, 6, 7, 8].map(Ino), false)));
    stage.tell(0, ToClient::Census(3));
    assert_eq!(stage.sent(0), [ToRank::Holding { census: 3, open: vec![Ino(5), Ino(6)] }]);
}
