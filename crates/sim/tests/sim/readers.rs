//! Readers answer beside their rank, and nobody can tell.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Kind, Name};
use rankfs_sim::{
    cluster::Shape,
    dice::{micros, millis, seconds},
    world::STORE,
};

use crate::{fencing::depose_unawares, scene::*};

fn always_busy() -> Scene {
    let mut shape = Shape { tuning: <_>::default(), ..Shape::new(1, 1) };
    shape.limits.work.busy_queries = 0;
    Scene::with(shape, 0)
}

fn answered_by_readers(scene: &Scene) -> u64 {
    scene.status().ranks[0].status.as_ref().map_or(0, |status| status.counters.queries_by_readers_total)
}

/// `A` asks for a name just as `B` makes it, and later tries its cache.
pub fn race_a_grant_with_its_revoke() {
    let mut scene = always_busy();
    let dirs: Vec<_> = (0..100)
        .map(|number| {
            let top = scene.dirs[0];
            scene.by(B).make(top, &format!("d{number}"), Kind::Directory)
        })
        .collect();
    scene.run_for(seconds(3));
    for (round, &dir) in dirs.iter().enumerate() {
        for client in [C, A] {
            scene.exists(client, dir, "a");
            scene.run_for(millis(50));
        }
        scene.exists(A, dir, "b");
        let read = scene.begin_lookup(A, dir, "new");
        scene.run_for(micros(round as u64));
        let change = scene.begin(B, create(dir, "new"));
        scene.finish(change);
        _ = scene.answer(read);
        scene.peek(A, &Caller::root(), &Read::Lookup { dir, name: Name::new("new") });
    }
    scene.run_for(seconds(1));
    let answered = answered_by_readers(&scene);
    assert!(answered >= 30, "readers answered {answered}");
    scene.end();
}

#[test]
fn a_change_finds_a_readers_grant_or_stops_its_answer() {
    race_a_grant_with_its_revoke();
}

/// `C` keeps asking a holder that never learns that it has been deposed.
pub fn ask_a_deposed_holders_reader() {
    let mut scene = always_busy();
    let dir = scene.dirs[0];
    scene.exists(C, dir, "new");
    scene.run_for(millis(200));
    let old = depose_unawares(&mut scene, C);
    scene.block(old, &[STORE]);
    let mut change = None;
    for _ in 0..300 {
        if change.is_none() && scene.holder(0) != Some(old) {
            change = Some(scene.begin(A, create(dir, "new")));
        }
        scene.begin_lookup(C, dir, "new");
        scene.run_for(millis(20));
    }
    assert!(change.is_some_and(|change| scene.is_answered(change)));
    scene.end();
}

#[test]
fn a_deposed_holders_readers_fall_silent() {
    ask_a_deposed_holders_reader();
}
