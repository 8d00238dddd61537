//! A row that cannot be read gives an error to whoever needs it, on any rank, and holds up nobody.

use rankfs_database::Tuning;
use rankfs_proto::{
    Errno, Handle, Kind, Name,
    ops::{Change, Expected, Outcome},
};
use rankfs_sim::{
    cluster::{Fault, Shape},
    dice::{Dice, seconds},
    random::Snapshotter,
};

use crate::scene::*;

/// Its ranks write tables only for a snapshot.
fn quiet(ranks: u16) -> Scene {
    Scene::with(Shape { tuning: Tuning::default(), ..Shape::new(ranks, 0) }, 0)
}

fn write_tables(scene: &mut Scene) {
    Snapshotter::set_up(scene, Dice::new(0)).take_one(scene);
}

/// Gives the rank to a new process, which can read none of its tables.
fn lose_tables(scene: &mut Scene, rank: u16) {
    let (killed, epoch) = (scene.kill(rank), scene.epoch(rank));
    for table in scene.objects(&format!("rank.{rank}.table")) {
        scene.metadata.make_unreadable(&table).unwrap();
    }
    scene.run_for(seconds(1));
    scene.lift(killed);
    scene.expect("a successor", seconds(20), |cluster| cluster.epoch(rank) > epoch && cluster.is_active());
}

fn gives_eio(scene: &mut Scene, what: Change) {
    let call = scene.begin(A, what);
    assert_eq!(scene.finish(call), Some(Outcome::Error(Errno::Io)));
}

#[test]
fn a_change_that_needs_another_ranks_damaged_row_fails() {
    let mut scene = quiet(2);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let above = scene.by(C).make(d0, "above", Kind::Directory);
    scene.by(C).mkdir_on(above, "below", 1);
    let here = scene.by(C).make(d0, "here", Kind::File);
    let there = scene.by(C).make(d1, "there", Kind::File);
    write_tables(&mut scene);
    lose_tables(&mut scene, 1);
    // These fetch a damaged row. The last needs one only when rank 1 prepares to change its shadow.
    gives_eio(&mut scene, link(there, d0, "link"));
    gives_eio(&mut scene, rename((d0, "here"), (d1, "here")));
    gives_eio(&mut scene, rename((d0, "above"), (Handle::ROOT, "above")));
    scene.promptly(A, link(here, d0, "sound"), seconds(1));
}

#[test]
fn a_replay_that_meets_damage_is_lost_with_all_after_it_and_locks_nothing() {
    let mut scene = quiet(1);
    let own = scene.own_dir(A, 0);
    let old = scene.by(A).make(own, "old", Kind::File);
    write_tables(&mut scene);
    for name in ["so", "that", "it has an intent"] {
        let call = scene.begin(A, create(own, name));
        scene.finish(call);
    }
    let stalled = scene.stall_journal(0);
    let lost = [scene.early(A, chmod(old, 0o640)), scene.early(A, create(own, "later"))];
    scene.excuse_eviction(A, 0);
    let holder = scene.server(0);
    scene.inflict(Fault::PowerCut(holder));
    for table in scene.objects("rank.0.table") {
        scene.metadata.make_unreadable(&table).unwrap();
    }
    scene.add_server();
    scene.await_successor(0, holder);
    scene.lift(stalled);
    scene.run_for(seconds(10));
    assert!(lost.into_iter().all(|call| scene.is_lost(call)));
    let lookup = scene.begin_lookup(B, own, "old");
    scene.expect("an answer", seconds(1), |cluster| cluster.history.records[lookup].reply.is_some());
}

#[test]
fn no_removal_or_move_hangs_on_another_ranks_damaged_row() {
    let mut scene = quiet(2);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    scene.by(C).mkdir_on(d0, "empty", 1);
    let there = scene.by(C).make(d1, "there", Kind::File);
    scene.by(C).change(link(there, d0, "link"));
    let above = scene.by(C).make(d0, "above", Kind::Directory);
    scene.by(C).mkdir_on(above, "below", 1);
    let here = scene.by(C).make(d0, "here", Kind::File);
    write_tables(&mut scene);
    lose_tables(&mut scene, 1);
    gives_eio(&mut scene, Change::Rmdir { dir: d0, name: Name::new("empty"), expected: Expected::Anything });
    gives_eio(&mut scene, unlink(d0, "link"));
    gives_eio(&mut scene, rename((d0, "here"), (d0, "link")));
    gives_eio(&mut scene, rename((d0, "above"), (d0, "empty")));
    gives_eio(&mut scene, chmod(above, 0o700));
    scene.promptly(A, link(here, d0, "sound"), seconds(1));
}
