//! Trouble among the monitors must not look like trouble among the servers.

use futures::executor::block_on;
use rankfs_proto::{
    Errno, Kind,
    control::{Action, MAP_OBJECT},
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
};
use rankfs_sim::{
    cluster::{Fault, Ways},
    dice::{millis, seconds},
};
use rankfs_store::{Guard, Store};

use crate::scene::*;

#[test]
fn a_leader_that_pauses_or_dies_moves_no_rank() {
    let mut scene = Scene::new(2, 1);
    for fault in [Fault::Pause, Fault::Kill, Fault::PowerCut] {
        let leader = scene.leader().unwrap();
        scene.inflict(fault(leader));
        scene.run_for(seconds(20));
        scene.heal();
        scene.run_for(seconds(5));
    }
    assert_eq!((scene.epoch(0), scene.epoch(1)), (1, 1));
    scene.end();
}

#[test]
fn a_rank_is_taken_over_with_any_one_monitor_dead() {
    for index in 0..3 {
        let mut scene = Scene::new(1, 1);
        let (dir, monitor) = (scene.dirs[0], scene.monitors[index]);
        scene.inflict(Fault::PowerCut(monitor));
        scene.kill(0);
        scene.promptly(A, create(dir, "f"), seconds(5));
        scene.end();
    }
}

#[test]
fn ranks_keep_serving_with_every_monitor_down() {
    let mut scene = Scene::new(2, 1);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    scene.by(A).change(create(d0, "f"));
    scene.monitors.clone().into_iter().for_each(|monitor| _ = scene.inflict(Fault::Kill(monitor)));
    for (from, to) in [(d0, d1), (d1, d0)].repeat(3) {
        scene.run_for(seconds(10));
        scene.promptly(A, rename((from, "f"), (to, "f")), millis(250));
    }
    scene.heal();
    scene.run_for(seconds(10));
    assert_eq!((scene.epoch(0), scene.epoch(1)), (1, 1));
    scene.end();
}

#[test]
fn a_holder_that_hears_no_monitor_ends_a_revoked_credentials_session() {
    let mut scene = Scene::new(1, 0);
    let (dir, thief) = (scene.dirs[0], scene.add_client(0));
    let (file, family, mode) =
        (scene.by(A).make(dir, "f", Kind::File), LockFamily::Flock, LockMode::Exclusive);
    let lock = FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
    assert_eq!(scene.by(thief).change(Change::Lock { file, lock }), Outcome::Done);
    assert_eq!(scene.by(A).change(Change::Lock { file, lock }), Outcome::Error(Errno::Again));
    scene.run_for(seconds(1));
    for node in [scene.server(0), scene.clients[thief]] {
        let from = scene.monitors.clone();
        scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    }
    let credential = scene.world.name(scene.clients[thief]).to_owned();
    scene.order(Action::Revoke { credential });
    scene.run_for(seconds(5));
    assert_eq!(scene.by(A).change(Change::Lock { file, lock }), Outcome::Done);
    assert_eq!(scene.epoch(0), 1);
}

#[test]
fn a_rank_map_that_is_restored_from_an_old_copy_is_brought_up_to_date() {
    for monitors_restart in [false, true] {
        let mut scene = Scene::new(1, 2);
        let (dir, store) = (scene.dirs[0], scene.metadata.clone());
        let (copy, then) = block_on(store.load(MAP_OBJECT)).unwrap();
        scene.order(Action::Revoke { credential: "thief".into() });
        for epoch in 1..4 {
            scene.order(Action::HandOver { rank: 0, epoch });
            scene.run_for(seconds(2));
        }
        scene.by(A).change(create(dir, "before"));
        for monitor in scene.monitors.clone().into_iter().filter(|_| monitors_restart) {
            scene.inflict(Fault::Kill(monitor));
        }
        block_on(store.delete(MAP_OBJECT)).unwrap();
        block_on(store.create(MAP_OBJECT, then.epoch, copy.clone())).unwrap();
        for position in 0..then.position {
            block_on(store.swap(MAP_OBJECT, Guard { position, ..then }, copy.clone())).unwrap();
        }
        scene.heal();
        scene.run_for(seconds(5));
        assert_eq!((scene.status().ranks[0].epoch, scene.status().revoked), (4, vec!["thief".to_owned()]));
        scene.kill(0);
        scene.promptly(A, create(dir, "after"), seconds(1));
        assert_eq!(scene.epoch(0), 5);
        scene.end();
    }
}
