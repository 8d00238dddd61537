//! A slow store is only slow. That fault excuses nothing, so any eviction or takeover that it causes fails the run.

use std::time::Duration;

use rankfs_proto::{
    Kind,
    control::{Action, Phase},
    ops::Outcome,
    time::SLOWEST_STORE,
};
use rankfs_sim::{
    check::history::CallId,
    cluster::{Cluster, Fault, Shape},
    dice::{millis, seconds},
};

use crate::scene::*;

/// Runs the script at several speeds of the store, on two ranks.
fn at_every_speed(script: impl Fn(&mut Scene, Duration)) {
    for latency in [1, 300, 550, 1100, 2500, 5000].map(millis) {
        let mut scene = Scene::new(2, 2);
        script(&mut scene, latency);
        scene.heal();
        scene.end();
    }
}

/// Requires that all the calls succeed within this many trips to the store.
fn succeed_within(scene: &mut Scene, calls: &[CallId], trips: u32, latency: Duration) {
    let finished = |cluster: &Cluster| calls.iter().all(|&call| cluster.history.records[call].is_finished());
    scene.expect(&format!("calls finish at {latency:?}"), latency * trips + seconds(1), finished);
    for &call in calls {
        let record = &scene.history.records[call];
        let failed = record.result().unwrap().is_err() || matches!(record.outcome(), Some(Outcome::Error(_)));
        assert!(!failed, "{}", scene.history.describe(call));
    }
}

#[test]
fn every_kind_of_call_completes() {
    at_every_speed(|scene, latency| {
        let (own, [here, there]) = (scene.own_dir(A, 0), [scene.dirs[0], scene.dirs[1]]);
        scene.inflict(Fault::StoreSlow(latency));
        for name in ["f", "g", "h", "i"] {
            let made = scene.begin(A, create(own, name));
            succeed_within(scene, &[made], 6, latency);
            let seen = [B, C].map(|client| scene.begin_lookup(client, own, name));
            succeed_within(scene, &seen, 6, latency);
            // These take back what B has cached, and get in each other's way on both ranks.
            let file = scene.made(made);
            let crossing = [
                scene.begin(A, rename((own, name), (there, name))),
                scene.begin(B, link(file, here, name)),
                scene.begin(C, link(file, there, &name.repeat(2))),
            ];
            succeed_within(scene, &crossing, 60, latency);
        }
        scene.run_for(seconds(100));
        assert_eq!([scene.epoch(0), scene.epoch(1)], [1, 1]);
    });
}

#[test]
fn each_change_of_a_series_takes_one_trip() {
    let mut scene = Scene::new(1, 1);
    let (dir, latency) = (scene.dirs[0], seconds(1));
    let file = scene.by(C).make(dir, "f", Kind::File);
    scene.inflict(Fault::StoreSlow(latency));
    scene.run_for(seconds(5));
    let began = scene.now();
    (0..10).for_each(|mode| _ = scene.by(C).change(chmod(file, mode)));
    assert!(scene.now() - began < latency * 13, "{:?}", scene.now() - began);
    scene.end();
}

#[test]
fn clients_still_cache() {
    at_every_speed(|scene, latency| {
        let dir = scene.dirs[0];
        scene.by(A).change(create(dir, "f"));
        scene.inflict(Fault::StoreSlow(latency));
        scene.run_for(seconds(30));
        let from_cache = (0..20).filter(|_| {
            let asked = scene.now();
            assert!(scene.exists(B, dir, "f"));
            let at_once = scene.now() == asked;
            scene.run_for(millis(200));
            at_once
        });
        // At 5 s, a renewal can take as long as the lease that it grants.
        assert!(from_cache.count() >= 10 || latency == seconds(5));
    });
}

#[test]
fn a_dead_holder_is_replaced_and_a_dead_client_evicted() {
    at_every_speed(|scene, latency| {
        let own = scene.own_dir(A, 0);
        scene.exists(B, own, "f");
        scene.inflict(Fault::StoreSlow(latency));
        scene.run_for(seconds(30));
        let dead = scene.clients[A];
        scene.inflict(Fault::Death(dead));
        scene.kill(0);
        let replaced = |cluster: &Cluster| cluster.epoch(0) == 2 && cluster.phase(0) == Some(Phase::Active);
        scene.expect(&format!("a takeover at {latency:?}"), latency * 14 + seconds(1), replaced);
        let made = scene.begin(B, create(own, "f"));
        scene.run_for(seconds(50));
        succeed_within(scene, &[made], 8, latency);
        assert_eq!([scene.epoch(0), scene.epoch(1)], [2, 1]);
    });
}

#[test]
fn an_administrator_is_answered_and_a_rank_is_handed_over() {
    at_every_speed(|scene, latency| {
        scene.inflict(Fault::StoreSlow(latency));
        scene.run_for(seconds(30));
        // As long as `rankfs rank handover` waits.
        scene.set_operators_patience(seconds(30));
        scene.order(Action::HandOver { rank: 1, epoch: 1 });
        scene.expect("the order is answered", latency * 4 + seconds(1), Cluster::orders_are_answered);
        let moved = |cluster: &Cluster| cluster.epoch(1) == 2 && cluster.is_active();
        scene.expect("the rank has moved", latency * 18 + seconds(1), moved);
    });
}

#[test]
fn a_change_outlives_its_holder_within_a_minute_on_the_slowest_store() {
    for (witnesses, moment) in [0, 1].into_iter().flat_map(|it| (0..8).map(move |moment| (it, moment))) {
        let mut scene =
            Scene::with(Shape { witnesses, tuning: Default::default(), ..Shape::new(1, 1) }, moment);
        let dir = scene.dirs[0];
        scene.by(B).change(create(dir, "before"));
        scene.inflict(Fault::StoreSlow(SLOWEST_STORE));
        scene.run_for(seconds(30) + millis(700 * moment));
        scene.kill(0);
        let made = scene.begin(B, create(dir, "f"));
        scene.expect("the change is answered", seconds(60), |cluster| {
            cluster.history.records[made].is_finished()
        });
    }
}

/// From a kill until a link across ranks has its safe reply, with reads as slow as writes.
#[test]
fn a_takeover_and_the_link_that_waits_for_it_take_few_trips() {
    let mut scene = Scene::with(Shape { witnesses: 1, ..Shape::new(2, 3) }, 0);
    let (dirs, latency) = (scene.dirs.clone(), millis(100));
    let file = scene.by(C).make(dirs[0], "reference", Kind::File);
    scene.inflict(Fault::StoreSlow(latency));
    scene.run_for(seconds(5));
    ["a", "b", "c"].into_iter().for_each(|name| _ = scene.by(C).change(link(file, dirs[1], name)));
    let began = scene.now();
    scene.kill(0);
    scene.by(C).change(link(file, dirs[1], "d"));
    assert!(scene.now() - began < latency * 11, "{:?}", scene.now() - began);
    scene.end();
}
