//! Several writers in one directory, each with early replies for names of its own.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Errno, Handle, Kind,
    ops::{Change, Outcome, SetAttr, SetTime},
};
use rankfs_sim::{
    cluster::Fault,
    dice::{millis, seconds},
};

use crate::scene::*;

/// A has earned the names `a.*` and B the names `b.*`. Also returns the file `a.1`, which A made.
fn share() -> (Scene, Handle, Handle) {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let file = scene.by(A).make(dir, "a.1", Kind::File);
    for (client, name) in [(B, "b.1"), (A, "a.2"), (B, "b.2"), (A, "a.3"), (B, "b.3")] {
        scene.by(client).make(dir, name, Kind::File);
        scene.run_for(millis(20));
    }
    (scene, dir, file)
}

#[test]
fn sharers_replay_their_early_changes_without_waiting_for_each_other() {
    let (mut scene, dir, _) = share();
    scene.stall_journal(0);
    let first = scene.early(A, create(dir, "a.4"));
    let second = scene.early(B, rename((dir, "b.1"), (dir, "b.4")));
    let third = scene.early(A, unlink(dir, "a.1"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.expect("B's replay is safe", seconds(1), |cluster| cluster.history.records[second].is_finished());
    scene.lift(away);
    for call in [first, third] {
        scene.finish(call);
    }
    assert!(scene.exists(C, dir, "a.4") && scene.exists(C, dir, "b.4") && !scene.exists(C, dir, "a.1"));
    scene.end();
}

#[test]
fn a_dead_sharer_blocks_only_its_own_names_its_own_files_and_the_directory_as_a_whole() {
    let (mut scene, dir, file) = share();
    let (node, died) = (scene.clients[A], scene.now());
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    assert!(scene.exists(C, dir, "b.1") && !scene.exists(C, dir, "c") && scene.now() - died < seconds(3));
    // It had a read grant too.
    scene.promptly(B, create(dir, "b.4"), seconds(12));
    scene.promptly(C, create(dir, "c"), seconds(1));

    let blocked = [
        scene.begin_lookup(C, dir, "a.9"),
        scene.begin_read(C, Read::GetAttr { node: file }),
        scene.begin_read(C, Read::GetAttr { node: dir }),
        scene.begin(C, chmod(dir, 0o700)),
    ];
    let until_42 = seconds(42) - (scene.now() - died);
    scene.run_for(until_42);
    assert!(!blocked.iter().any(|&call| scene.is_answered(call)));
    for call in blocked {
        scene.finish(call);
    }
    scene.end();
}

#[test]
fn nothing_that_depends_on_another_sharer_is_answered_before_it_is_durable() {
    let (mut scene, dir, file) = share();
    let stall = scene.stall_journal(0);
    scene.early(A, create(dir, "a.4"));
    scene.early(B, create(dir, "b.4"));
    let held = [
        scene.begin_read(B, Read::GetAttr { node: dir }),
        scene.begin(B, chmod(file, 0o600)),
        scene.begin(B, create(dir, "a.4")),
    ];
    scene.run_for(millis(100));
    assert!(!held.iter().any(|&call| scene.is_answered(call)));
    scene.lift(stall);
    assert!(matches!(scene.answer(held[0]), Ok(Value::Attr(attr)) if attr.counts.entries == 8));
    assert_eq!(scene.finish(held[2]), Some(Outcome::Error(Errno::Exists)));
    scene.end();
}

/// A replay would put it before or after another sharer's creations, as they happened to arrive.
#[test]
fn setting_a_shared_directorys_times_is_never_answered_early() {
    let (mut scene, dir, _) = share();
    let touch = SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() };
    let call = scene.begin(B, Change::SetAttr { node: dir, set: touch });
    assert!(matches!(scene.answer(call), Ok(Value::Changed { early: false, .. })));
    scene.end();
}
