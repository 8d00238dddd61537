//! Readers answer beside their rank, and nobody can tell.

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Handle, Kind, Name, ops::Change};
use rankfs_sim::{
    cluster::Shape,
    dice::{micros, millis, seconds},
    world::STORE,
};

use crate::{
    cache_leases::{is_cached, read_throughout},
    fencing::depose_unawares,
    scene::*,
};

fn always_busy(ranks: u16) -> Scene {
    let mut shape = Shape { tuning: <_>::default(), ..Shape::new(ranks, 1) };
    shape.limits.work.busy_queries = 0;
    Scene::with(shape, 0)
}

fn answered_by_readers(scene: &Scene) -> u64 {
    scene.status().ranks[0].status.as_ref().map_or(0, |status| status.counters.queries_by_readers_total)
}

/// `A` asks for a name just as `B` makes it, and later tries its cache.
pub fn race_a_grant_with_its_revoke() {
    let mut scene = always_busy(1);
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
    let mut scene = always_busy(1);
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

/// `A` walks through many directories, and in the last a reader lets it cache a name's absence.
fn roam_under_a_readers_grant(scene: &mut Scene) -> (Handle, Read) {
    let top = scene.own_dir(C, 0);
    let dirs: Vec<_> = (0..12).map(|n| scene.by(C).make(top, &format!("{n}"), Kind::Directory)).collect();
    scene.run_for(seconds(4));
    let (&last, walked) = dirs.split_last().expect("there are some");
    for _ in 0..3 {
        scene.exists(B, last, "f");
    }
    for &dir in walked {
        scene.exists(A, dir, "f");
        scene.run_for(millis(30));
    }
    // A name that is asked for again gets it a pass.
    scene.exists(A, walked[0], "f");
    scene.run_for(millis(400));
    let before = answered_by_readers(scene);
    scene.exists(A, last, "f");
    let read = Read::Lookup { dir: last, name: Name::new("f") };
    assert!(is_cached(scene, &read), "its first answer there was not cached");
    scene.run_for(millis(400));
    assert_eq!(answered_by_readers(scene), before + 1);
    (last, read)
}

/// `A` has stopped roaming when its holder dies, so a successor goes by its journaled grants.
pub fn outlast_the_roaming_that_a_readers_grant_rested_on() {
    let mut scene = always_busy(1);
    let (dir, read) = roam_under_a_readers_grant(&mut scene);
    scene.run_for(seconds(3));
    while !is_cached(&mut scene, &read) {
        scene.run_for(millis(10));
    }
    scene.cut_off(A);
    scene.kill(0);
    let change = scene.begin(B, create(dir, "f"));
    read_throughout(&mut scene, &read, change);
}

#[test]
fn a_readers_grant_is_journaled_before_its_session_stops_roaming() {
    outlast_the_roaming_that_a_readers_grant_rested_on();
}

#[test]
fn a_directory_does_not_move_from_under_a_readers_grant() {
    let mut scene = always_busy(2);
    let (dir, _) = roam_under_a_readers_grant(&mut scene);
    scene.by(C).change(Change::Move { dir, to: 1, pinned: true });
    scene.run_for(seconds(5));
    scene.by(B).change(create(dir, "f"));
    assert!(scene.exists(A, dir, "f"));
    scene.end();
}
