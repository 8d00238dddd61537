//! A change takes its client's earlier steps at other ranks along, and so waits for none of them.

use rankfs_client::machine::Value;
use rankfs_proto::{Handle, Kind};
use rankfs_sim::{
    check::history::CallId,
    cluster::Fault,
    dice::{millis, seconds},
    promise,
};

use crate::{order::step, scene::*};

/// A directory of `A`'s at each rank, where it gets early replies. The ranks have carried each other's steps before.
fn acquainted() -> (Scene, [Handle; 2]) {
    let mut scene = Scene::new(2, 0);
    let dirs = [0, 1].map(|rank| scene.own_dir(A, rank));
    for (number, dir) in dirs.repeat(2).into_iter().enumerate() {
        let call = step(&mut scene, create(dir, &number.to_string()));
        scene.answer(call).unwrap();
    }
    scene.by(A).make(dirs[0], "original", Kind::File);
    scene.run_for(millis(300));
    (scene, dirs)
}

/// Rank 1 never journals the copy, and no deposit is made.
fn copy_and_remove(scene: &mut Scene, dirs: [Handle; 2]) -> [CallId; 2] {
    scene.stall_journal(1);
    [create(dirs[1], "copy"), unlink(dirs[0], "original")].map(|change| {
        let call = step(scene, change);
        scene.expect("it waits for no journal", millis(2), |cluster| {
            cluster.history.records[call].reply.is_some()
        });
        assert!(matches!(scene.answer(call), Ok(Value::Changed { early: true, .. })));
        call
    })
}

fn finds_in_the_end(scene: &mut Scene, dir: Handle, name: &str) -> bool {
    let lookup = scene.begin_lookup(B, dir, name);
    scene.expect("the client is evicted", seconds(70), |cluster| {
        cluster.history.records[lookup].reply.is_some()
    });
    scene.answer(lookup).is_ok()
}

fn lose_the_node_and_rank_one(scene: &mut Scene) {
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.kill(1);
    scene.add_server();
}

pub fn die_after_a_carried_step() {
    let (mut scene, dirs) = acquainted();
    copy_and_remove(&mut scene, dirs);
    lose_the_node_and_rank_one(&mut scene);
    promise!(finds_in_the_end(&mut scene, dirs[1], "copy"), "the original is gone, and so is its copy");
    scene.end();
}

#[test]
fn a_carried_step_outlives_its_node_and_its_holder() {
    die_after_a_carried_step();
}

#[test]
fn a_replay_carries_the_step_again() {
    let (mut scene, dirs) = acquainted();
    let stall = scene.stall_journal(0);
    let [_, removal] = copy_and_remove(&mut scene, dirs);
    scene.kill(0);
    scene.lift(stall);
    scene.add_server();
    scene.finish(removal);
    lose_the_node_and_rank_one(&mut scene);
    assert!(finds_in_the_end(&mut scene, dirs[1], "copy"));
    scene.end();
}

#[test]
fn an_eviction_waits_for_a_carrier_that_is_down_and_says_so() {
    let (mut scene, dirs) = acquainted();
    let [_, removal] = copy_and_remove(&mut scene, dirs);
    scene.finish(removal);
    lose_the_node_and_rank_one(&mut scene);
    scene.run_for(seconds(5));
    scene.kill(0);
    let lookup = scene.begin_lookup(B, dirs[1], "copy");
    scene.stays_blocked(lookup, seconds(60));
    assert!(scene.situation().contains("rank 0, which may have the last changes"), "{}", scene.situation());
    scene.add_server();
    assert!(finds_in_the_end(&mut scene, dirs[1], "copy"));
    scene.end();
}

/// The client reaches rank 0 and not rank 1's successor, which evicts it before its next step.
pub fn carry_after_the_eviction() {
    let (mut scene, dirs) = acquainted();
    scene.stall_journal(1);
    let copy = step(&mut scene, create(dirs[1], "copy"));
    scene.answer(copy).unwrap();
    scene.kill(1);
    let away = scene.cut_off(A);
    let (node, successor) = (scene.clients[A], scene.add_server());
    assert!(!finds_in_the_end(&mut scene, dirs[1], "copy"));
    scene.block(node, &[successor]);
    scene.lift(away);
    step(&mut scene, unlink(dirs[0], "original"));
    scene.run_for(seconds(5));
    promise!(scene.exists(B, dirs[0], "original"), "the original is gone, and so is its copy");
    scene.end();
}

#[test]
fn a_step_that_comes_after_the_collection_is_refused_and_the_original_stays() {
    carry_after_the_eviction();
}
