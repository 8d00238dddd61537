//! A crowded rank spares its sessions renewals and candidates, and keeps its promises all the same.

use rankfs_client::machine::Read;
use rankfs_proto::{Errno, Kind, ops::Outcome, time::EVICT_AFTER};
use rankfs_sim::{
    cluster::Shape,
    dice::{millis, seconds},
    promise,
};

use crate::{absent_clients::lock, evictions::evictions, handles::stays_open, scene::*};

/// Its three clients may rest for 9 s at least.
fn crowded() -> Scene {
    let mut shape = Shape::new(1, 2);
    shape.limits.crowd = 1;
    let mut scene = Scene::with(shape, 0);
    for client in [A, B, C] {
        scene.exists(client, scene.dirs[0], "opens a session");
    }
    scene.run_for(seconds(10));
    scene
}

#[test]
pub fn a_rest_takes_nothing_from_the_outage_that_a_client_outlives() {
    for phase in 0..12 {
        let mut scene = crowded();
        scene.run_for(seconds(phase));
        let cut = scene.cut_off(A);
        scene.run_for(EVICT_AFTER - seconds(6));
        promise!(evictions(&scene, 0) == 0, "a client was evicted for its rest");
        scene.lift(cut);
    }
}

#[test]
fn a_lock_that_was_taken_after_a_rest_goes_45_s_after_its_holders_death() {
    let mut scene = crowded();
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "f", Kind::File);
    scene.by(A).open(file);
    assert_eq!(scene.by(A).change(lock(file)), Outcome::Done);
    scene.run_for(seconds(20));
    scene.cut_off(A);
    scene.run_for(EVICT_AFTER - seconds(4));
    assert_eq!(scene.by(B).change(lock(file)), Outcome::Error(Errno::Again));
    scene.run_for(seconds(5));
    scene.promptly(B, lock(file), millis(500));
}

#[test]
pub fn an_outline_spares_an_open_file_and_no_other() {
    let mut scene = crowded();
    let dir = scene.dirs[0];
    let [open, closed] = ["open", "closed"].map(|name| scene.by(B).make(dir, name, Kind::File));
    scene.by(A).open(open);
    for name in ["open", "closed"] {
        scene.by(B).change(unlink(dir, name));
    }
    scene.run_for(seconds(70));
    assert_eq!(scene.by(B).read(Read::GetAttr { node: closed }), Err(Errno::Stale.into()));
    stays_open(scene, open);
}
