//! Reads that take several ranks: entries that lead elsewhere, shadows, and usage.

use rankfs_client::{Read, Usage, Value};
use rankfs_proto::{
    Attr, Errno, Ino, Kind, Name, Resource,
    control::Control,
    ops::{Answer, Change, Query},
    session::{Candidates, ToClient, ToRank, stretch_of},
};

use crate::stage::*;

fn subtree() -> Attr {
    attr(handle(5, 1), Kind::Directory)
}

#[test]
fn a_name_leads_to_its_inode_on_another_rank_and_on_to_where_that_has_moved() {
    let mut stage = Stage::new(3).joined(&[0, 1, 2]);
    let ticket = stage.read(lookup("a"));
    stage.answer(0, found_elsewhere(file(5, 1)));
    assert_eq!(stage.answer(1, Answer::Moved(2)), Query::GetAttr { node: Ino(5), counts: true });
    stage.answer(2, Answer::Node(node(file(5, 2))));
    assert_eq!(stage.result(ticket), Some(Ok(Value::Attr(file(5, 2)))));

    stage.tell(2, ToClient::Revoke { serial: 1, resources: vec![Resource::counts(Ino(5))] });
    stage.sent(2);
    stage.fetch(2, lookup("a"), Answer::Node(node(file(5, 2)))).unwrap();
    assert_eq!((stage.sent(0), stage.sent(1)), (vec![], vec![]));
}

#[test]
fn a_look_up_that_races_an_unlink_reads_the_name_again() {
    let mut unlinked = file(5, 1);
    unlinked.counts.links = 0;
    for dead in [Answer::Error(Errno::Stale), Answer::Node(node(unlinked))] {
        let mut stage = Stage::new(2).joined(&[0, 1]);
        let ticket = stage.read(lookup("a"));
        stage.answer(0, found_elsewhere(file(5, 1)));
        stage.answer(1, dead);
        stage.answer(0, absent());
        assert_eq!(stage.result(ticket), Some(Err(Errno::NotFound.into())));
    }
}

#[test]
fn a_query_is_sent_again_after_a_takeover() {
    let mut stage = Stage::new(1).joined(&[0]);
    let ticket = stage.read(lookup("a"));
    stage.take_over(0);
    stage.welcome(0);
    stage.answer(0, found(file(5, 0)));
    assert_eq!(stage.result(ticket), Some(Ok(Value::Attr(file(5, 0)))));
}

#[test]
fn a_shadow_answers_for_a_silent_owner_under_the_lender_s_lease() {
    let mut stage = Stage::new(4).joined(&[0, 1, 2]);
    stage.renewing.retain(|&rank| rank != 0);
    let ticket = stage.read(step("a"));
    stage.pass(40);
    assert_eq!(stage.sent(1), []);
    stage.pass(20);
    stage.answer(2, Answer::NoShadow);
    assert_eq!(stage.answer(1, found(subtree())), Query::Shadow { dir: Ino::ROOT, name: Name::new("a") });
    assert!(matches!(stage.result(ticket), Some(Ok(Value::Step(step))) if step.entry == entry(subtree())));

    stage.pass(120_000);
    assert!(stage.cached(step("a")).is_some() && stage.cached(Read::Core { node: ROOT }).is_some());
    assert_eq!(stage.connection(3), None);
    stage.tell(1, ToClient::Revoke { serial: 1, resources: vec![Resource::name(Ino::ROOT, b"a")] });
    assert_eq!(stage.cached(step("a")), None);
}

#[test]
fn a_path_waits_for_a_silent_owner_once_and_not_at_each_step() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.read(step("a"));
    stage.pass(60);
    stage.answer(1, found(subtree()));
    stage.read(step("b"));
    assert_eq!(stage.answer(1, Answer::NoShadow), Query::Shadow { dir: Ino::ROOT, name: Name::new("b") });

    let Some(&ToRank::Query { id, .. }) = stage.sent(0).last() else { panic!() };
    stage.tell(0, ToClient::Answer { id, answer: absent() });
    stage.read(step("c"));
    assert_eq!(stage.sent(1), [], "it has served again");
}

#[test]
fn a_resource_leased_by_two_ranks_is_revoked_and_reclaimed_at_each_apart() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    stage.read(step("a"));
    stage.pass(60);
    stage.answer(1, found(subtree()));
    stage.answer(0, found_elsewhere(subtree()));
    let revoke = ToClient::Revoke { serial: 1, resources: vec![Resource::name(Ino::ROOT, b"a")] };
    stage.tell(0, revoke.clone());
    stage.take_over(0);
    assert_eq!(stage.welcome(0)[1], ToRank::Rejoin(vec![Resource::core(Ino::ROOT)]));
    assert!(stage.cached(step("a")).is_some());
    stage.tell(1, revoke);
    assert_eq!(stage.cached(step("a")), None);
}

#[test]
fn a_new_client_finds_the_shadow_while_rank_0_has_no_holder() {
    let mut stage = Stage::new(4);
    stage.cut(stage.monitors()[0]);
    stage.map.ranks[0].epoch += 1;
    stage.map.ranks[0].holder = None;
    stage.pass(10);
    stage.publish();
    let ticket = stage.read(step("a"));
    stage.pass(210);
    assert_eq!(stage.machine.stats().dials, 1, "one stranger at a time");
    stage.pass(500);
    stage.welcome(1);
    stage.answer(1, found(subtree()));
    assert!(matches!(stage.result(ticket), Some(Ok(_))));
}

#[test]
fn a_rank_that_is_merely_slow_sets_off_few_shadow_queries_and_no_sessions() {
    let mut stage = Stage::new(8).joined(&[0, 1]);
    for n in 0..50 {
        stage.read(step(&n.to_string()));
        stage.pass(150);
        stage.answer(0, absent());
    }
    let stats = stage.machine.stats();
    assert_eq!((stats.shadow_queries, stats.dials), (2, 2));
}

#[test]
fn a_rank_that_was_slow_and_then_falls_silent_holds_a_path_up_for_under_200_ms() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    for n in 0..6 {
        stage.read(step(&n.to_string()));
        stage.pass(900);
        stage.answer(1, Answer::NoShadow);
        stage.answer(0, absent());
    }
    let ticket = stage.read(step("a"));
    stage.pass(190);
    stage.answer(1, found(subtree()));
    assert!(matches!(stage.result(ticket), Some(Ok(_))));
}

#[test]
fn a_rank_that_gets_slower_and_slower_sets_off_no_sessions() {
    let mut stage = Stage::new(8).joined(&[0]);
    for seconds in [2, 5, 12, 20] {
        stage.read(step(&seconds.to_string()));
        stage.pass(seconds * 1000);
        stage.answer(0, absent());
    }
    assert_eq!(stage.machine.stats().dials, 1);
}

#[test]
fn a_swamped_cluster_is_not_dialed_all_over_in_search_of_a_shadow() {
    let mut stage = Stage::new(16);
    let strangers =
        |stage: &Stage| (1..16).filter(|&rank| stage.connection(rank).is_some()).collect::<Vec<_>>();
    stage.read(step("a"));
    stage.pass(7900);
    let [first] = strangers(&stage)[..] else { panic!("dialed {:?}", strangers(&stage)) };

    stage.welcome(first);
    stage.answer(first, Answer::NoShadow);
    stage.pass(50);
    assert_eq!(strangers(&stage).len(), 1, "a slow answer is a sign of overload too");
    while strangers(&stage).len() < 2 {
        stage.pass(10);
    }
    let second = strangers(&stage).into_iter().find(|&rank| rank != first).unwrap();
    stage.welcome(second);
    stage.answer(second, Answer::NoShadow);
    stage.pass(210);
    assert_eq!(strangers(&stage).len(), 3, "a prompt answer shows that there is room to ask the next");
}

#[test]
fn usage_counts_a_silent_rank_with_its_last_figure() {
    let mut stage = Stage::new(2).joined(&[0, 1]);
    let usage = |inodes| Answer::Usage { inodes, exporting: false };
    let first = stage.read(Read::Usage);
    stage.answer(0, usage(10));
    stage.answer(1, usage(5));
    assert_eq!(stage.result(first), Some(Ok(Value::Usage(Usage { inodes: 15, ..Usage::default() }))));
    let second = stage.read(Read::Usage);
    stage.answer(0, usage(20));
    stage.pass(1010);
    assert_eq!(
        stage.result(second),
        Some(Ok(Value::Usage(Usage { inodes: 25, silent_ranks: 1, exporting: false })))
    );
}

#[test]
fn a_handle_of_a_rank_that_never_existed_is_stale() {
    let mut stage = Stage::new(1).joined(&[0]);
    let link = Change::Link { file: handle(5, 7), dir: ROOT, name: Name::new("a") };
    let tickets = [stage.read(Read::GetAttr { node: handle(5, 7) }), stage.change(link)];
    stage.pass(2000);
    assert_eq!(tickets.map(|ticket| stage.result(ticket)), [(); 2].map(|()| Some(Err(Errno::Stale.into()))));
}

#[test]
fn a_handle_of_a_rank_that_only_one_monitor_knows_yet_is_not_stale() {
    let mut stage = Stage::new(1).joined(&[0]);
    stage.repeating = false;
    let ticket = stage.read(Read::GetAttr { node: handle(5, 1) });
    stage.pass(100);
    for behind in stage.monitors().into_iter().skip(1) {
        stage.tell_on(behind, Control::Map(stage.map.clone().into()));
    }
    stage.map.ranks.push(stage.map.ranks[0].clone());
    stage.take_over(1);
    stage.welcome(1);
    stage.answer(1, Answer::Node(node(file(5, 1))));
    assert_eq!(stage.result(ticket), Some(Ok(Value::Attr(file(5, 1)))));
}

#[test]
fn a_file_that_only_a_reader_has_shown_is_owned_up_to_in_an_outline() {
    let (mut stage, shown) = (Stage::new(1).joined(&[0]), file(1 << 20, 0));
    let parts = [Ino(2 << 20), shown.handle.ino].map(|ino| Candidates::new(&[stretch_of(ino)], false));
    stage.read(lookup("a"));
    let (id, _) = stage.query(0);
    stage.tell(0, ToClient::AnswerWithoutLease { id, answer: found(shown) });
    stage.tell(0, ToClient::Outline { census: 1, parts: parts.into() });
    assert_eq!(stage.sent(0), [ToRank::Knows { census: 1, parts: 0b10 }]);
}

/// Rank 0 has `/a` and `/a/b`, and takes 900 ms for a step. All other ranks are connected.
fn beside_a_slow_owner() -> (Stage, [Attr; 2]) {
    let mut stage = Stage::new(6).joined(&[0, 1, 2, 3, 4, 5]);
    let [a, b] = [7, 8].map(|ino| attr(handle(ino, 0), Kind::Directory));
    stage.fetch(0, step("a"), found(a.clone())).unwrap();
    stage.fetch(0, Read::Step { dir: a.handle, name: Name::new("b") }, found(b.clone())).unwrap();
    stage.read(Read::Step { dir: a.handle, name: Name::new("slow") });
    stage.pass(900);
    stage.answer(0, absent());
    (1..6).for_each(|rank| _ = stage.sent(rank));
    (stage, [a, b])
}

fn asked_for_shadows(stage: &mut Stage) -> Vec<u16> {
    let is_shadow = |it: &ToRank| matches!(it, ToRank::Query { query: Query::Shadow { .. }, .. });
    (1..6).filter(|&rank| stage.sent(rank).iter().any(is_shadow)).collect()
}

#[test]
fn nobody_is_asked_for_the_shadow_of_a_directory_that_has_none_until_the_wait_is_unusual() {
    let (mut stage, [_, b]) = beside_a_slow_owner();
    stage.read(Read::Step { dir: b.handle, name: Name::new("c") });
    stage.pass(1900);
    assert!(asked_for_shadows(&mut stage).is_empty());
    stage.pass(200);
    assert_eq!(asked_for_shadows(&mut stage), [1, 2, 3, 4, 5]);
}

#[test]
fn a_subtree_that_has_moved_away_since_mends_the_hints_above_it() {
    let (mut stage, [a, b]) = beside_a_slow_owner();
    let moved = attr(handle(9, 4), Kind::Directory);
    stage.read(Read::Step { dir: b.handle, name: Name::new("c") });
    stage.answer(0, found_elsewhere(moved.clone()));
    stage.answer(4, Answer::Node(node(moved)));
    assert_eq!(stage.answer(0, Answer::Entry(entry(a))), Query::Parent { dir: b.handle.ino });
    stage.answer(0, Answer::Entry(entry(attr(ROOT, Kind::Directory))));

    stage.renewing.retain(|&rank| rank != 0);
    stage.pass(1100);
    stage.read(step("a"));
    stage.pass(190);
    assert_eq!(asked_for_shadows(&mut stage), [4]);
}
