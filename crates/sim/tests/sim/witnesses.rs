//! Early replies that a witness keeps, and witnesses that fail at the worst moment.
//!
//! In most of these, `A` makes a file and falls silent, its holder is lost, and `B` looks for the file. The history's
//! checker then knows what `B` had to find: the file if `A` was answered, unless `B` waited for `A`.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Handle, Name,
    control::{Action, Phase, RankCounters},
};
use rankfs_sim::{
    check::{history::CallId, wire::CueKind},
    cluster::{Cluster, Fault, FaultId, Shape, Ways},
    dice::{millis, seconds},
    promise,
    world::{NodeId, Objects, STORE},
};

use crate::{absent_clients, cross_rank, exactly_once, fencing, scene::*};

/// One rank whose witnesses are in its journal, and a directory in which `A` gets early replies.
fn witnessed(standbys: usize, witnesses: usize) -> (Scene, Handle) {
    witnessed_in(Shape { witnesses, ..Shape::new(1, standbys) }, witnesses.min(standbys))
}

fn witnessed_in(shape: Shape, witnesses: usize) -> (Scene, Handle) {
    let mut scene = Scene::with(shape, 0);
    scene.run_for(seconds(1));
    assert_eq!(witnesses_of_rank_0(&scene).len(), witnesses);
    let own = scene.own_dir(A, 0);
    scene.exists(B, Handle::ROOT, "so that it has a session");
    (scene, own)
}

fn witnesses_of_rank_0(scene: &Scene) -> Vec<NodeId> {
    scene.witnesses_of(scene.server(0))
}

fn counters(scene: &Scene) -> RankCounters {
    scene.status().ranks[0].status.as_ref().expect("it has a holder").counters
}

/// Nothing that the holder has yet to get through to anybody arrives.
fn cut_power(scene: &mut Scene) -> FaultId {
    let holder = scene.server(0);
    let down = scene.inflict(Fault::PowerCut(holder));
    scene.await_successor(0, holder);
    down
}

fn silence(scene: &mut Scene, client: usize) -> FaultId {
    let node = scene.clients[client];
    scene.inflict(Fault::Pause(node))
}

/// `A` asks for a file, and has a moment to be answered.
fn try_to_create(scene: &mut Scene, dir: Handle) -> CallId {
    let call = scene.begin(A, create(dir, "f"));
    scene.run_for(millis(50));
    call
}

fn look_and_end(mut scene: Scene, dir: Handle) {
    scene.begin_lookup(B, dir, "f");
    scene.run_for(seconds(3));
    scene.heal();
    scene.end();
}

#[test]
fn nobody_waits_for_a_writer_that_dies_with_its_holder_even_twice_over() {
    for (standbys, witnesses) in [(2, 1), (2, 2)] {
        let (mut scene, own) = witnessed(standbys, witnesses);
        scene.stall_journal(0);
        scene.early(A, create(own, "f"));
        let node = scene.clients[A];
        scene.inflict(Fault::Death(node));
        for _ in 0..2 {
            let died = scene.now();
            cut_power(&mut scene);
            assert!(scene.exists(C, own, "f") && !scene.exists(C, own, "g"));
            let listing =
                scene.begin_read(C, Read::List { dir: own, after: Name::default(), limit: 10, attrs: true });
            scene.answer(listing).unwrap();
            assert!(scene.now() - died < seconds(3));
        }
        scene.run_for(seconds(60));
        assert!(scene.exists(B, own, "f"), "its eviction loses nothing either");
        scene.end();
    }
}

#[test]
fn with_no_spare_server_the_holders_are_each_others_witnesses() {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 0) }, 0);
    scene.run_for(seconds(1));
    assert_eq!(witnesses_of_rank_0(&scene), [scene.server(1)]);
    let own = scene.own_dir(A, 0);
    let stalled = scene.stall_journal(0);
    scene.early(A, create(own, "f"));
    silence(&mut scene, A);
    let down = scene.kill(0);
    scene.run_for(seconds(20));
    let restarted = scene.now();
    [stalled, down].into_iter().for_each(|fault| scene.lift(fault));
    assert!(scene.exists(B, own, "f") && scene.now() - restarted < seconds(3));
    scene.end();
}

#[test]
fn a_server_that_is_alone_answers_early_and_its_successor_waits_for_replays() {
    let (mut scene, own) = witnessed(0, 1);
    let stalled = scene.stall_journal(0);
    scene.early(A, create(own, "f"));
    let silent = silence(&mut scene, A);
    let holder = scene.server(0);
    let down = scene.inflict(Fault::PowerCut(holder));
    [stalled, down].into_iter().for_each(|fault| scene.lift(fault));
    let look = scene.begin_lookup(B, own, "f");
    scene.stays_blocked(look, seconds(20));
    scene.lift(silent);
    scene.answer(look).unwrap();
    scene.end();
}

#[test]
fn a_handover_needs_no_witness_to_leave_nothing_locked() {
    let (mut scene, own) = witnessed(1, 0);
    scene.early(A, create(own, "f"));
    silence(&mut scene, A);
    let (holder, epoch, began) = (scene.server(0), scene.epoch(0), scene.now());
    scene.order(Action::HandOver { rank: 0, epoch });
    scene.await_successor(0, holder);
    assert!(scene.exists(B, own, "f") && scene.now() - began < seconds(3));
    scene.end();
}

/// The longest that `A` waits for a change, over three seconds.
fn slowest_reply(scene: &mut Scene, dir: Handle, prefix: &str) -> std::time::Duration {
    let waits = (0..100).map(|number| {
        let (began, call) = (scene.now(), scene.begin(A, create(dir, &format!("{prefix}{number}"))));
        scene.answer(call).unwrap();
        let waited = scene.now() - began;
        scene.run_for(millis(30));
        waited
    });
    waits.max().unwrap()
}

#[test]
fn a_witness_that_fails_in_any_way_costs_a_reply_one_append_and_is_replaced() {
    let faults: [fn(NodeId, NodeId) -> Fault; 5] = [
        |witness, _| Fault::Kill(witness),
        |witness, _| Fault::PowerCut(witness),
        |witness, _| Fault::Pause(witness),
        |node, holder| Fault::Isolate { node, from: vec![holder], ways: Ways::In },
        |node, holder| Fault::Isolate { node, from: vec![holder], ways: Ways::Out },
    ];
    for (fault, standbys) in faults.into_iter().flat_map(|fault| [(fault, 1), (fault, 2)]) {
        let mut shape = Shape { witnesses: 1, ..Shape::new(1, standbys) };
        // With the tiny cache, a few cold reads in a row take as long as what this looks for.
        shape.tuning.cache_bytes = 16 << 20;
        let (mut scene, own) = witnessed_in(shape, 1);
        let (holder, witness) = (scene.server(0), witnesses_of_rank_0(&scene)[0]);
        scene.inflict(fault(witness, holder));
        // A record that lingered would take 10 ms more than its append.
        let slowest = slowest_reply(&mut scene, own, "a");
        promise!(slowest < millis(10), "a reply took {slowest:?}");
        assert_eq!(witnesses_of_rank_0(&scene).len(), standbys - 1);

        let stalled = scene.stall_journal(0);
        scene.early(A, create(own, "f"));
        scene.lift(stalled);
        scene.end();
    }
}

pub fn lose_a_holder_whose_witness_lags() {
    for lagging in 0..2 {
        let (mut scene, own) = witnessed(2, 2);
        let (holder, witness) = (scene.server(0), witnesses_of_rank_0(&scene)[lagging]);
        scene.block(holder, &[STORE, witness]);
        let call = try_to_create(&mut scene, own);
        scene.begin_lookup(A, own, "f");
        scene.run_for(millis(50));
        let was_answered = scene.is_answered(call);
        silence(&mut scene, A);
        cut_power(&mut scene);
        look_and_end(scene, own);
        assert!(!was_answered);
    }
}

#[test]
fn a_session_learns_nothing_of_its_own_change_until_every_witness_has_it() {
    lose_a_holder_whose_witness_lags();
}

/// The record that drops the witness never reaches the store.
pub fn lose_a_holder_that_has_given_up_its_witness() {
    let (mut scene, own) = witnessed(2, 1);
    let (holder, old) = (scene.server(0), witnesses_of_rank_0(&scene)[0]);
    scene.stall_journal(0);
    scene.inflict(Fault::Reset { node: old, with: vec![holder] });
    // Each end of a broken connection finds out within 200 ms.
    let has_another = |cluster: &Cluster| cluster.witnesses_of(holder).iter().any(|&new| new != old);
    scene.expect("another witness", millis(250), has_another);
    try_to_create(&mut scene, own);
    silence(&mut scene, A);
    cut_power(&mut scene);
    look_and_end(scene, own);
}

#[test]
fn a_witness_is_needed_until_its_removal_is_durable() {
    lose_a_holder_that_has_given_up_its_witness();
}

/// The record that names the witness is stored, and the holder never hears so.
pub fn lose_a_holder_that_has_just_found_a_witness() {
    let (mut scene, own) = witnessed(0, 1);
    let (holder, new) = (scene.server(0), scene.add_server());
    scene.expect("it has a witness", seconds(5), |cluster| !cluster.witnesses_of(holder).is_empty());
    scene.block(holder, &[new]);
    scene.block(STORE, &[holder]);
    scene.run_for(millis(10));
    try_to_create(&mut scene, own);
    silence(&mut scene, A);
    cut_power(&mut scene);
    look_and_end(scene, own);
}

#[test]
fn a_witness_is_needed_as_soon_as_it_may_be_in_the_journal() {
    lose_a_holder_that_has_just_found_a_witness();
}

/// Leaves a successor that has had to abandon the tail, and `A` silent. Returns the fault that silences it.
fn lose_the_witness_too(scene: &mut Scene, own: Handle) -> FaultId {
    scene.stall_journal(0);
    scene.early(A, create(own, "f"));
    let (silent, holder) = (silence(scene, A), scene.server(0));
    let witness = witnesses_of_rank_0(scene)[0];
    scene.inflict(Fault::PowerCut(holder));
    let down = scene.inflict(Fault::Kill(witness));
    scene.lift(down);
    scene.await_successor(0, holder);
    silent
}

pub fn lose_a_holder_and_its_witness() {
    let (mut scene, own) = witnessed(2, 1);
    let silent = lose_the_witness_too(&mut scene, own);
    scene.promptly(B, create(Handle::ROOT, "elsewhere"), seconds(1));
    let look = scene.begin_lookup(B, own, "f");
    scene.stays_blocked(look, seconds(30));
    assert_eq!(counters(&scene).sessions_owing_replays, 1);
    scene.lift(silent);
    assert!(matches!(scene.answer(look), Ok(Value::Attr(_))));
    scene.run_for(seconds(1));
    assert_eq!(counters(&scene).sessions_owing_replays, 0);
    scene.end();
}

#[test]
fn a_witness_that_has_restarted_says_so_and_only_what_the_client_may_have_written_waits_for_it() {
    lose_a_holder_and_its_witness();
}

#[test]
#[should_panic(expected = "G28 is open")]
fn nobody_waits_for_a_client_that_died_with_the_holder_and_its_witness() {
    let (mut scene, own) = witnessed(2, 1);
    lose_the_witness_too(&mut scene, own);
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    let look = scene.begin_lookup(B, own, "f");
    scene.run_for(seconds(30));
    assert!(scene.is_answered(look), "G28 is open");
}

pub fn adopt_a_tail_after_one_was_abandoned() {
    let (mut scene, own) = witnessed(2, 1);
    lose_the_witness_too(&mut scene, own);
    scene.run_for(seconds(2));
    assert_eq!(witnesses_of_rank_0(&scene).len(), 1);
    cut_power(&mut scene);
    look_and_end(scene, own);
}

#[test]
fn replays_are_still_owed_after_a_later_tail_is_adopted() {
    adopt_a_tail_after_one_was_abandoned();
}

/// Its lease still runs, and neither it nor `A` has heard that it was replaced.
pub fn write_through_a_holder_whose_tail_was_taken() {
    let (mut scene, own) = witnessed(1, 1);
    let (holder, node, monitors) = (scene.server(0), scene.clients[A], scene.monitors.clone());
    scene.inflict(Fault::Isolate {
        node: holder,
        from: [&monitors[..], &[STORE]].concat(),
        ways: Ways::Both,
    });
    scene.inflict(Fault::Isolate { node, from: monitors, ways: Ways::Both });
    scene.order(Action::Fail { rank: 0, epoch: 1 });
    scene.expect("the tail is adopted", millis(300), |cluster| {
        cluster.epoch(0) == 2 && cluster.phase(0) > Some(Phase::Replay)
    });
    try_to_create(&mut scene, own);
    silence(&mut scene, A);
    look_and_end(scene, own);
}

#[test]
fn a_deposed_holder_gives_no_early_reply_once_its_tail_is_taken() {
    write_through_a_holder_whose_tail_was_taken();
}

/// Leaves a successor that has taken the tail from the one witness, and cannot store it. Returns that successor.
fn jam_the_adoption(scene: &mut Scene) -> NodeId {
    let (holder, witness) = (scene.server(0), witnesses_of_rank_0(scene)[0]);
    // The witness is then unfit to take the rank.
    let monitors = scene.monitors.clone();
    let apart = scene.inflict(Fault::Isolate { node: witness, from: monitors, ways: Ways::Both });
    scene.inflict(Fault::PowerCut(holder));
    scene.run_for(millis(10));
    scene.expect("a successor asks for the tail", seconds(20), |cluster| {
        cluster.cues().iter().any(|cue| cue.kind == CueKind::TailIsAskedFor)
    });
    let successor = scene.server(0);
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(successor)));
    scene.lift(apart);
    scene.run_for(millis(100));
    successor
}

pub fn lose_a_successor_with_the_tail_that_it_took() {
    let (mut scene, own) = witnessed(3, 1);
    scene.stall_journal(0);
    scene.early(A, create(own, "f"));
    silence(&mut scene, A);
    jam_the_adoption(&mut scene);
    cut_power(&mut scene);
    let look = scene.begin_lookup(B, own, "f");
    scene.expect("nothing is locked", seconds(3), |cluster| cluster.history.records[look].is_finished());
    scene.heal();
    scene.end();
}

#[test]
fn a_witness_keeps_a_tail_for_a_second_successor() {
    lose_a_successor_with_the_tail_that_it_took();
}

/// Only the witness has the decision to commit a rename. The first successor gets it, and the second does not.
pub fn lose_a_decision_that_a_successor_had_adopted() {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 6) }, 0);
    scene.run_for(seconds(1));
    let (here, there) = (scene.dirs[0], scene.dirs[1]);
    scene.by(B).change(create(here, "f"));
    let own = scene.own_dir(A, 0);
    let witness = witnesses_of_rank_0(&scene)[0];
    scene.stall_journal(0);
    scene.begin(B, rename((here, "f"), (there, "f")));
    scene.run_for(millis(50));
    // The decision goes to the witness along with the next early change.
    scene.early(A, create(own, "f"));
    silence(&mut scene, B);
    jam_the_adoption(&mut scene);
    scene.inflict(Fault::Kill(witness));
    cut_power(&mut scene);
    scene.run_for(seconds(1));
    [here, there].into_iter().for_each(|dir| _ = scene.begin_lookup(C, dir, "f"));
    scene.run_for(seconds(3));
    scene.heal();
    scene.end();
}

#[test]
fn no_peer_is_told_of_a_decision_in_a_tail_until_its_adoption_is_durable() {
    lose_a_decision_that_a_successor_had_adopted();
}

/// Scripts have no witnesses unless they ask, so that they reach the replays and locks that they were written for.
#[test]
fn other_scripts_pass_with_a_witness_too() {
    Scene::give_each_a_witness();
    absent_clients::write_past_a_cut_off_cache();
    cross_rank::interrupt_a_rename();
    cross_rank::work_without_rank_0();
    exactly_once::retry_after_two_takeovers();
    fencing::read_from_a_deposed_holder();
    fencing::write_through_a_deposed_holder();
}
