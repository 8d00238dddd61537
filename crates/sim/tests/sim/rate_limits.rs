//! A flooding job is named, and held to its limit on all its nodes together, whatever becomes of the ranks.

use std::time::Duration;

use rankfs_client::machine::{ClientMachine, Read, Value};
use rankfs_proto::{
    Caller, Errno, Handle,
    control::Action,
    load::{Subject, Tag},
    ops::{Answer, Query},
};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    dice::{millis, seconds},
};

use crate::scene::*;

const LIMIT: u32 = 40;

/// Each client asks every 10 ms if it can. Returns how many calls a second each has made.
fn run(scene: &mut Scene, clients: &[ClientId], node: Handle, length: Duration) -> Vec<u32> {
    let (end, mut calls) = (scene.now() + length, vec![Vec::<CallId>::new(); clients.len()]);
    while scene.now() < end {
        for (&client, calls) in clients.iter().zip(&mut calls) {
            let host = scene.clients[client];
            if calls.last().is_none_or(|&call| scene.is_answered(call))
                && scene
                    .world
                    .with(host, |it: &mut ClientMachine, now, _| it.pause_for(now.instant, &Caller::root()))
                    .is_none()
            {
                calls.push(scene.begin_read(client, Read::Core { node }));
            }
        }
        scene.run_for(millis(10));
    }
    calls.iter().map(|calls| (calls.len() as f64 / length.as_secs_f64()).round() as u32).collect()
}

fn limit(scene: &mut Scene, client: ClientId, rate: u32) -> Value {
    let query = Query::Limit(Some((Subject { uid: None, job: Some(Tag::new(b"flood")) }, rate)));
    scene.by(client).read(Read::Raw { rank: 0, query }).unwrap()
}

#[track_caller]
fn is_held(rates: Vec<u32>) {
    let flood: u32 = rates[1..].iter().sum();
    assert!(rates[0] >= 90 && flood.abs_diff(LIMIT) <= LIMIT / 5, "{rates:?}");
}

#[test]
fn a_flooding_job_is_named_and_stays_limited_through_takeovers_and_on_a_new_rank() {
    let mut scene = Scene::new(2, 3);
    let (clients, dir) =
        (["calm", "flood", "flood", "flood"].map(|job| scene.add_client_of_job(job)), scene.dirs[1]);
    run(&mut scene, &clients, dir, seconds(3));
    let busiest = scene.status().ranks.remove(1).status.unwrap().busiest;
    assert_eq!((&busiest.jobs[0].name, busiest.nodes.len()), (&Some(Tag::new(b"flood")), 4));
    assert!(busiest.jobs[0].queries_per_s.abs_diff(300) < 30, "{busiest:?}");

    assert_eq!(limit(&mut scene, clients[0], 1), Value::Raw(Answer::Error(Errno::NotPermitted)));
    limit(&mut scene, A, LIMIT);
    run(&mut scene, &clients, dir, seconds(1));
    is_held(run(&mut scene, &clients, dir, seconds(4)));
    for rank in [0, 1] {
        scene.fail_over(rank);
        run(&mut scene, &clients, dir, seconds(1));
        is_held(run(&mut scene, &clients, dir, seconds(5)));
    }

    scene.order(Action::Grow { serving: 3 });
    scene.expect("the rank serves", seconds(20), |cluster| {
        cluster.live_ranks().len() == 3 && cluster.is_active()
    });
    let new = scene.by(A).mkdir_on(Handle::ROOT, "new", 2);
    run(&mut scene, &clients, new, seconds(5));
    is_held(run(&mut scene, &clients, new, seconds(4)));

    limit(&mut scene, A, 0);
    run(&mut scene, &clients, new, seconds(1));
    assert!(run(&mut scene, &clients, new, seconds(1)).iter().all(|&rate| rate >= 90));
    scene.run_for(seconds(6));
    assert_eq!(scene.status().ranks.remove(2).status.unwrap().busiest, <_>::default());
    assert!(clients.iter().all(|&client| !scene.history.was_ever_evicted(client)));
    scene.end();
}

/// It never asks its client how long to pause.
#[test]
#[should_panic(expected = "H1751 is open")]
fn a_limit_binds_a_client_that_ignores_it() {
    let mut scene = Scene::new(1, 0);
    let (client, node) = (scene.add_client_of_job("flood"), scene.dirs[0]);
    limit(&mut scene, A, LIMIT);
    run(&mut scene, &[client], node, seconds(3));
    let began = scene.now();
    (0..10 * LIMIT).for_each(|_| _ = scene.by(client).read(Read::Core { node }).unwrap());
    assert!(scene.now() - began > seconds(5), "H1751 is open");
}
