//! When a silent client is evicted, and in what order an administrator's eviction reaches the ranks.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Errno, Handle, Kind, RankId,
    control::Action,
    manage::{Manage, Report},
    ops::{Answer, Change, Outcome, Query},
    time::{EVICT_AFTER, EVICT_REGARDLESS_AFTER},
};
use rankfs_rank::{Limits, server::Server};
use rankfs_sim::{
    cluster::{Fault, Shape, Ways},
    dice::{millis, seconds},
    promise,
};

use crate::{absent_clients::lock, scene::*};

pub fn evictions(scene: &Scene, rank: RankId) -> u64 {
    scene.world.machine::<Server>(scene.server(rank)).unwrap().rank().unwrap().evictions().0
}

/// `A` has a lock on rank 1, and no session with rank 2.
fn locked() -> (Scene, Handle) {
    let mut scene = Scene::with(Shape { limits: Limits::default(), ..Shape::new(3, 2) }, 0);
    let dir = scene.dirs[1];
    let file = scene.by(A).make(dir, "f", Kind::File);
    scene.by(A).open(file);
    assert_eq!(scene.by(A).change(lock(file)), Outcome::Done);
    (scene, file)
}

#[test]
fn a_client_that_is_cut_off_for_five_minutes_keeps_a_lock_that_nobody_wants() {
    let (mut scene, file) = locked();
    let (dir, cut) = (scene.dirs[1], scene.cut_off(A));
    let waiting = scene.begin(A, create(dir, "late"));
    for minute in 0..5 {
        // Others go on, and give every purge a reason to ask the silent client.
        scene.by(B).change(create(dir, "passing"));
        scene.by(B).change(unlink(dir, "passing"));
        scene.run_for(seconds(60));
        if minute == 2 {
            scene.fail_over(1);
        }
    }
    scene.lift(cut);
    assert!(matches!(scene.finish(waiting), Some(Outcome::Node(_))));
    assert_eq!(scene.by(B).change(lock(file)), Outcome::Error(Errno::Again));
    assert_eq!(evictions(&scene, 1), 0);
    scene.end();
}

#[test]
fn the_first_request_for_a_long_silent_clients_lock_gets_it() {
    for has_moved in [false, true] {
        let (mut scene, mut file) = locked();
        if has_moved {
            let (from, to) = (scene.dirs[1], scene.dirs[2]);
            assert!(!matches!(scene.by(B).change(rename((from, "f"), (to, "f"))), Outcome::Error(_)));
            file.rank = 2;
        }
        scene.cut_off(A);
        scene.run_for(EVICT_AFTER - seconds(5));
        assert_eq!(scene.by(B).change(lock(file)), Outcome::Error(Errno::Again));
        scene.run_for(seconds(60));
        assert_eq!(evictions(&scene, 1), 0);
        scene.promptly(B, lock(file), millis(500));
    }
}

#[test]
fn a_test_of_a_long_silent_clients_lock_finds_it_free() {
    let (mut scene, file) = locked();
    scene.cut_off(A);
    scene.run_for(EVICT_AFTER + seconds(10));
    let Change::Lock { lock, .. } = lock(file) else { unreachable!() };
    assert!(matches!(scene.by(B).read(Read::TestLock { file, lock }), Ok(Value::Lock(None))));
}

#[test]
fn a_dead_client_that_nobody_waits_for_is_evicted_in_the_end_whatever_the_takeovers() {
    let (mut scene, _) = locked();
    scene.cut_off(A);
    scene.fail_over(1);
    scene.run_for(EVICT_REGARDLESS_AFTER / 2);
    scene.fail_over(1);
    scene.run_for(EVICT_REGARDLESS_AFTER / 2 - seconds(10));
    assert_eq!(evictions(&scene, 1), 0);
    scene.run_for(seconds(50));
    assert_eq!(evictions(&scene, 1), 1);
}

/// Nothing of `A`'s reaches rank 1's holder, by a fault of the holder's. After `awake` it is paused too.
fn cut_and_then_paused(awake: u64) -> (Scene, impl Fn(&Scene) -> bool) {
    let mut scene = Scene::new(2, 0);
    let (dir, client, holder) = (scene.dirs[1], scene.clients[A], scene.server(1));
    let file = scene.by(A).make(dir, "f", Kind::File);
    scene.by(A).open(file);
    scene.inflict(Fault::Isolate { node: holder, from: vec![client], ways: Ways::In });
    scene.run_for(seconds(awake));
    scene.inflict(Fault::Pause(client));
    (scene, move |scene: &Scene| scene.may_evict(client, holder, 1))
}

#[test]
fn the_judge_counts_a_cut_that_a_client_had_no_time_to_notice_before_its_pause() {
    let (mut scene, may_evict) = cut_and_then_paused(7);
    scene.run_for(seconds(35));
    assert!(!may_evict(&scene), "42 s of silence are too few");
    scene.run_for(millis(4900));
    assert_eq!(evictions(&scene, 1), 1);
    scene.end();
}

#[test]
fn the_judge_counts_no_cut_that_a_client_has_appealed_against() {
    let (mut scene, may_evict) = cut_and_then_paused(20);
    scene.run_for(millis(39_900));
    assert!(!may_evict(&scene));
    scene.end();
}

#[test]
fn a_drain_does_not_wait_out_a_dead_client() {
    let (mut scene, _) = locked();
    scene.cut_off(A);
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("the rank retires", EVICT_AFTER + seconds(15), |cluster| cluster.live_ranks() == [0, 2]);
}

/// Has `C` give the order, and returns how many sessions the answer lists.
fn order(scene: &mut Scene, rank: RankId, order: Manage) -> usize {
    match scene.by(C).read(Read::Raw { rank, query: Query::Manage(order) }) {
        Ok(Value::Raw(Answer::Report(Report::Clients(sessions)))) => sessions.len(),
        other => panic!("{other:?}"),
    }
}

fn cut_off_everywhere(scene: &mut Scene) -> u64 {
    let client = scene.client_id(scene.clients[A]).unwrap();
    for rank in 0..3 {
        scene.excuse_eviction(A, rank);
        order(scene, rank, Manage::CutOff { client });
    }
    client
}

fn give_up_everywhere(scene: &mut Scene, client: u64) {
    for rank in 0..3 {
        while order(scene, rank, Manage::Evict { client, up_to_session: u64::MAX }) > 0 {
            scene.run_for(millis(200));
        }
        scene.history.note_just_eviction(A, rank);
    }
}

#[test]
fn a_client_that_is_only_cut_off_keeps_its_lock_through_a_takeover() {
    let (mut scene, file) = locked();
    let client = cut_off_everywhere(&mut scene);
    scene.fail_over(1);
    scene.run_for(seconds(10));
    assert_eq!(scene.by(B).change(lock(file)), Outcome::Error(Errno::Again));
    give_up_everywhere(&mut scene, client);
    assert_eq!(scene.by(B).change(lock(file)), Outcome::Done);
}

#[test]
fn an_eviction_that_was_left_half_done_ends_by_itself() {
    let (mut scene, _) = locked();
    cut_off_everywhere(&mut scene);
    scene.run_for(EVICT_AFTER + seconds(10));
    assert_eq!(evictions(&scene, 1), 1);
}

/// The client cannot hear from its lock's rank, and turns to one that has never seen it.
pub fn change_a_new_rank_after_an_eviction() {
    for fails_over in [false, true] {
        let (mut scene, file) = locked();
        let (node, from) = (scene.clients[A], vec![scene.server(0), scene.server(1)]);
        scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        let client = cut_off_everywhere(&mut scene);
        if fails_over {
            scene.fail_over(2);
        }
        give_up_everywhere(&mut scene, client);
        assert_eq!(scene.by(B).change(lock(file)), Outcome::Done);
        let guarded = scene.dirs[2];
        scene.begin(A, create(guarded, "unguarded"));
        scene.run_for(seconds(10));
        promise!(!scene.exists(B, guarded, "unguarded"), "a change landed beside a lost lock");
    }
}

#[test]
fn a_rank_that_an_evicted_client_had_not_used_takes_no_change_beside_its_lost_lock() {
    change_a_new_rank_after_an_eviction();
}

#[test]
fn an_idle_client_goes_on_after_an_eviction_at_ranks_that_it_had_not_used() {
    let mut scene = Scene::new(3, 0);
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "first", Kind::File);
    for name in ["second", "third"] {
        let client = cut_off_everywhere(&mut scene);
        give_up_everywhere(&mut scene, client);
        scene.run_for(seconds(2));
        let dir = scene.dirs[if name == "second" { 1 } else { 2 }];
        scene.promptly(A, create(dir, name), seconds(3));
    }
    scene.end();
}
