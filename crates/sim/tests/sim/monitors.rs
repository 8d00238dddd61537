//! Trouble among the monitors must not look like trouble among the servers.

use rankfs_sim::{
    cluster::Fault,
    dice::{millis, seconds},
};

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
