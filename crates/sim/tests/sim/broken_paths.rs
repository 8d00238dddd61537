//! Part of the store that one server cannot reach, or that none can.

use rankfs_proto::control::{Cause, Reach};
use rankfs_rank::server::Server;
use rankfs_sim::{
    cluster::{Fault, Ways},
    dice::{millis, seconds},
    world::{NodeId, Objects},
};

use crate::scene::*;

fn follower(scene: &Scene, rank: u16) -> NodeId {
    let standby = scene.status().standbys.into_iter().find(|standby| standby.following == Some(rank));
    standby.expect("the rank has a follower").pid as NodeId
}

#[test]
fn a_holder_that_cannot_reach_its_journal_changes_places_with_a_standby_that_can() {
    let mut scene = Scene::new(1, 1);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(holder)));
    scene.promptly(A, create(dir, "f"), seconds(12));
    assert_eq!(scene.status().takeovers.pop().unwrap().cause, Cause::StoreUnreachable);
    scene.run_for(seconds(60));
    assert_eq!(scene.epoch(0), 2);
    scene.end();
}

#[test]
fn a_holder_that_cannot_reach_its_bookmark_changes_places_with_a_standby_that_can() {
    let mut scene = Scene::new(1, 1);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.inflict(Fault::StoreStall(Objects::BookmarksFrom(holder)));
    scene.promptly(A, create(dir, "f"), seconds(12));
    assert_eq!(scene.status().takeovers.pop().unwrap().cause, Cause::StoreUnreachable);
    scene.end();
}

#[test]
fn a_rank_does_not_go_back_and_forth_between_servers_that_are_both_cut_off() {
    let mut scene = Scene::new(1, 1);
    scene.run_for(seconds(5));
    for server in scene.servers.clone() {
        scene.inflict(Fault::StoreStall(Objects::JournalsFrom(server)));
        scene.run_for(seconds(30));
    }
    scene.run_for(seconds(60));
    assert!(scene.epoch(0) <= 2);
    scene.end();
}

#[test]
fn nothing_moves_when_nobody_can_reach_the_journal() {
    let mut scene = Scene::new(2, 2);
    for length in [5, 8, 11, 14, 100] {
        let stall = scene.inflict(Fault::StoreStall(Objects::Named("journal")));
        scene.run_for(seconds(length));
        assert!(scene.status().ranks.iter().all(|rank| rank.trouble.is_some()));
        scene.lift(stall);
        scene.run_for(seconds(15));
    }
    assert_eq!([scene.epoch(0), scene.epoch(1)], [1, 1]);
    scene.end();
}

#[test]
fn a_standby_that_is_cut_off_is_not_chosen() {
    let mut scene = Scene::new(2, 2);
    scene.run_for(seconds(5));
    let (dir, cut_off) = (scene.dirs[1], follower(&scene, 1));
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(cut_off)));
    scene.run_for(seconds(8));
    let status = scene.status();
    let standby = status.standbys.iter().find(|standby| standby.pid as NodeId == cut_off).unwrap();
    assert!(!standby.warm && standby.trouble.as_ref().unwrap().contains("rank.1.journal"), "{standby:?}");
    scene.kill(1);
    scene.promptly(A, create(dir, "f"), seconds(2));
    scene.end();
}

#[test]
fn a_standby_that_slept_through_an_outage_is_no_proof_that_the_store_answered() {
    for wakes_before_the_end in [0, 100, 400, 800] {
        let mut scene = Scene::new(1, 1);
        scene.run_for(seconds(6));
        let standby = follower(&scene, 0);
        let (pause, outage) =
            (scene.inflict(Fault::Pause(standby)), scene.inflict(Fault::StorePause(Ways::Both)));
        scene.run_for(seconds(8));
        scene.lift(pause);
        scene.run_for(millis(wakes_before_the_end));
        let standing = scene.world.machine::<Server>(standby).unwrap().status().standing;
        assert!(wakes_before_the_end == 0 || standing.store != Reach::Steady);
        scene.lift(outage);
        scene.run_for(seconds(5));
        assert_eq!(scene.epoch(0), 1);
        scene.end();
    }
}

#[test]
fn a_holder_whose_reads_work_and_whose_writes_hang_is_replaced_unless_all_fare_alike() {
    for sick in [1, 2] {
        let mut scene = Scene::new(1, 1);
        scene.run_for(seconds(5));
        let (dir, servers) = (scene.dirs[0], [scene.server(0), follower(&scene, 0)]);
        servers[..sick].iter().for_each(|&it| _ = scene.inflict(Fault::StoreStall(Objects::WritesFrom(it))));
        let made = scene.begin(A, create(dir, "f"));
        scene.run_for(seconds(15));
        assert_eq!(scene.is_answered(made), sick == 1);
        scene.run_for(seconds(60));
        assert_eq!(scene.epoch(0), if sick == 1 { 2 } else { 1 });
        scene.end();
    }
}

#[test]
fn a_holder_whose_path_to_the_store_loses_only_large_packets_is_replaced() {
    let mut scene = Scene::new(1, 1);
    scene.run_for(seconds(5));
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.inflict(Fault::StoreStall(Objects::BytesFrom(holder)));
    let made = scene.begin(A, create(dir, "f"));
    scene.run_for(seconds(15));
    assert!(scene.is_answered(made));
    scene.run_for(seconds(60));
    assert_eq!(scene.epoch(0), 2);
    scene.end();
}
