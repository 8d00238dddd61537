//! A client that an eviction has robbed of something stops, and gives way to others.

use rankfs_client::{Error, Read};
use rankfs_monitor::Monitor;
use rankfs_proto::{
    Errno, Handle, Kind,
    control::StoppedClient,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
};
use rankfs_sim::dice::seconds;

use crate::scene::*;

fn lock(file: Handle) -> Change {
    let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
    Change::Lock { file, lock: FileLock { family, mode, owner: 1, pid: 1, first: 0, last: u64::MAX } }
}

fn named_by_status(scene: &Scene) -> Vec<StoppedClient> {
    let node = scene.leader().unwrap();
    scene.world.machine::<Monitor>(node).unwrap().status(scene.world.clock(node).instant).stopped
}

/// At rank 1, which has taken nothing, and ten minutes later too.
fn finds_all_refused(scene: &mut Scene, client: usize) {
    let dir = scene.dirs[1];
    for pause in [0, 600] {
        scene.run_for(seconds(pause));
        assert_eq!(scene.by(client).read(Read::GetAttr { node: dir }), Err(Error::Stopped));
        let made = scene.begin(client, create(dir, "marker"));
        assert_eq!(scene.answer(made), Err(Error::Stopped));
    }
}

pub fn go_on_after_a_lost_change() {
    let mut scene = Scene::new(2, 1);
    let own = scene.own_dir(B, 0);
    scene.stall_journal(0);
    let made = scene.early(B, create(own, "copy"));
    let away = scene.cut_off(B);
    scene.fail_over(0);
    scene.run_for(seconds(50));
    scene.promptly(C, create(own, "wanted"), seconds(5));
    scene.lift(away);
    scene.finish(made);
    assert!(scene.is_lost(made));
    finds_all_refused(&mut scene, B);
    scene.end();
}

pub fn go_on_after_a_lost_lock() {
    let mut scene = Scene::new(2, 0);
    let files = [0, 1].map(|rank| {
        let dir = scene.dirs[rank];
        scene.by(B).make(dir, "lock", Kind::File)
    });
    files.into_iter().for_each(|file| assert_eq!(scene.by(B).change(lock(file)), Outcome::Done));
    assert_eq!(scene.by(C).change(lock(files[1])), Outcome::Error(Errno::Again));
    assert_eq!(named_by_status(&scene), []);
    let node = scene.clients[B];
    scene.expel(node, 0);
    scene.run_for(seconds(5));
    finds_all_refused(&mut scene, B);

    let lost: Vec<_> = named_by_status(&scene).into_iter().map(|it| it.lost).collect();
    assert_eq!(lost, ["locks on 1 file"]);
    assert_eq!(scene.by(C).change(lock(files[1])), Outcome::Done, "it keeps no lock at the other rank");
}

#[test]
fn nothing_succeeds_after_a_lost_change() {
    go_on_after_a_lost_change();
}

#[test]
fn nothing_succeeds_after_a_lost_lock_and_status_says_so() {
    go_on_after_a_lost_lock();
}
