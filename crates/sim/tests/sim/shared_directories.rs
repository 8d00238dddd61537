//! Several writers in one directory, each with early replies unless it races with another.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Errno, Handle, Identity, Kind, Name, Role,
    ops::{Change, Outcome, RenameMode, SetAttr, SetTime},
};
use rankfs_sim::{
    check::wire::CueKind,
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    world::Objects,
};

use crate::scene::*;

/// A and B have both earned an intent for the directory. Also returns the file `a.1`, which A made.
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
fn without_a_witness_a_dead_sharer_blocks_its_directory_and_nothing_else() {
    let (mut scene, dir, file) = share();
    let below = scene.own_dir(B, 0);
    let (node, died) = (scene.clients[A], scene.now());
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    assert!(scene.exists(C, dir, "own1") && !scene.exists(C, below, "c") && scene.now() - died < seconds(3));
    scene.promptly(B, create(below, "b"), seconds(1));

    let blocked = [
        scene.begin_lookup(C, dir, "a.9"),
        scene.begin_read(C, Read::GetAttr { node: file }),
        scene.begin_read(C, Read::GetAttr { node: dir }),
        scene.begin(C, chmod(dir, 0o700)),
        // B has an intent there too, which lets only its replays through.
        scene.begin(B, create(dir, "b.4")),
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
    scene.early(A, chmod(file, 0o640));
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
fn setting_a_directorys_times_races_with_another_sharers_creation_in_either_order() {
    for touches_first in [true, false] {
        let (mut scene, dir, _) = share();
        let touch =
            Change::SetAttr { node: dir, set: SetAttr { mtime: Some(SetTime::Now), ..SetAttr::default() } };
        let mut calls = [(B, touch), (A, create(dir, "a.4"))];
        calls.rotate_left(usize::from(!touches_first));
        let [(first, early), (second, late)] = calls;
        let stall = scene.stall_journal(0);
        scene.early(first, early);
        let late = scene.begin(second, late);
        scene.stays_blocked(late, millis(100));
        scene.lift(stall);
        scene.end();
    }
}

/// If both were early and B's replay came first, A's would succeed after it had been refused.
pub fn remove_a_name_behind_an_early_refusal() {
    let (mut scene, dir, _) = share();
    scene.stall_journal(0);
    scene.early(A, create(dir, "b.1"));
    scene.begin(B, unlink(dir, "b.1"));
    scene.run_for(millis(100));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.run_for(seconds(2));
    scene.lift(away);
    scene.end();
}

#[test]
fn a_change_is_not_early_while_anothers_early_change_rests_on_what_it_writes() {
    remove_a_name_behind_an_early_refusal();
}

/// A's replay is undurable when B is let into the directory, so a second crash has both replayed in any order.
pub fn remove_a_name_behind_a_replayed_refusal() {
    let (mut scene, dir, _) = share();
    scene.add_server();
    scene.stall_journal(0);
    let refusal = scene.early(A, create(dir, "b.1"));
    // B is late too, so that its intent is not dropped as idle.
    let [away, late] = [A, B].map(|client| scene.cut_off(client));
    scene.fail_over(0);
    scene.lift(late);
    let removal = scene.begin(B, unlink(dir, "b.1"));
    scene.stays_blocked(removal, millis(20));

    let successor = scene.server(0);
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(successor)));
    scene.lift(away);
    scene.expect("A is back", millis(300), |cluster| {
        cluster.cues().iter().any(|cue| cue.kind == CueKind::ReplayArrives)
    });
    scene.run_for(millis(100));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.run_for(seconds(2));
    scene.lift(away);
    scene.finish(refusal);
    scene.end();
}

#[test]
fn a_change_is_not_early_while_anothers_replay_rests_on_what_it_writes() {
    remove_a_name_behind_a_replayed_refusal();
}

/// The third change follows the one that earned the intent at once, so a crash can lose both.
pub fn crash_before_an_intent_is_durable() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "1", Kind::File);
    scene.stall_journal(0);
    for name in ["2", "3"] {
        scene.begin(A, create(dir, name));
    }
    scene.run_for(millis(50));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.exists(C, dir, "3");
    scene.lift(away);
    scene.end();
}

#[test]
fn an_intent_counts_only_once_it_is_durable() {
    crash_before_an_intent_is_durable();
}

/// A removes a file of C's from each, and so earns an intent for the directory above them.
fn sweep(scene: &mut Scene, branches: &[Handle]) {
    branches.iter().for_each(|&branch| _ = scene.by(C).make(branch, "old", Kind::File));
    branches.iter().for_each(|&branch| _ = scene.by(A).change(unlink(branch, "old")));
}

pub fn lose_a_change_deep_in_a_subtree() {
    let mut scene = Scene::new(1, 1);
    let top = scene.own_dir(C, 0);
    let branches = ["1", "2", "3", "4"].map(|name| scene.by(C).make(top, name, Kind::Directory));
    let deep = scene.by(C).make(branches[3], "deep", Kind::Directory);
    let file = scene.by(C).make(deep, "of C", Kind::File);
    sweep(&mut scene, &branches[..3]);
    scene.stall_journal(0);
    scene.early(A, link(file, branches[3], "linked"));
    scene.early(A, unlink(deep, "of C"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    assert!(!scene.exists(B, scene.dirs[0], "outside"));
    let look = scene.begin_lookup(B, deep, "of C");
    scene.run_for(seconds(5));
    scene.lift(away);
    scene.finish(look);
    scene.end();
}

#[test]
fn an_intent_for_a_subtree_covers_links_and_anothers_files_and_locks_all_below_it() {
    lose_a_change_deep_in_a_subtree();
}

/// A successor learns the outcome before it serves anybody, and then finds the directory outside the intent.
pub fn lose_a_change_below_a_prepared_move() {
    // A branch whose rows are cold does not count, so this needs more than a tiny cache.
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 1) }, 0);
    let (top, far) = (scene.own_dir(C, 0), scene.dirs[1]);
    let branches = ["1", "2", "3", "4"].map(|name| scene.by(C).make(top, name, Kind::Directory));
    let deep = scene.by(C).make(branches[3], "deep", Kind::Directory);
    scene.by(C).make(far, "other", Kind::File);
    sweep(&mut scene, &branches[..3]);
    let covered = scene.early(A, create(deep, "before"));
    scene.finish(covered);
    let (from_name, to_name, mode) = (Name::new("other"), Name::new("4"), RenameMode::Exchange);
    scene.begin(C, Change::rename((far, from_name), (top, to_name), mode));
    let [participant, coordinator] = [0, 1].map(|rank| scene.server(rank));
    scene.expect("it is being prepared", seconds(1), |cluster| {
        cluster.cues().iter().any(|cue| cue.kind == CueKind::PrepareArrives && cue.to == participant)
    });
    scene.block(coordinator, &[participant]);
    scene.run_for(millis(50));

    scene.stall_journal(0);
    scene.begin(A, create(deep, "f"));
    scene.run_for(millis(50));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    let look = scene.begin_lookup(B, deep, "f");
    scene.run_for(seconds(5));
    scene.lift(away);
    scene.finish(look);
    scene.end();
}

#[test]
fn an_intent_does_not_reach_through_a_directory_that_a_prepared_transaction_moves() {
    lose_a_change_below_a_prepared_move();
}

/// A does something in some of a directory's branches, and dies with the holder. B then works in the last one.
fn stranger_goes_on(width: usize, deed: impl Fn(&mut Scene, &[Handle])) {
    let mut scene = Scene::new(1, 1);
    let top = scene.own_dir(C, 0);
    let branches = Vec::from_iter((0..width).map(|n| scene.by(C).make(top, &n.to_string(), Kind::Directory)));
    deed(&mut scene, &branches[..4]);
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.promptly(B, create(branches[width - 1], "f"), seconds(3));
    scene.end();
}

fn work_in_each(scene: &mut Scene, branches: &[Handle]) {
    for &branch in branches {
        scene.by(A).make(branch, "scratch", Kind::File);
        scene.by(A).change(unlink(branch, "scratch"));
    }
}

#[test]
fn a_dead_client_that_worked_in_many_branches_locks_no_others() {
    stranger_goes_on(5, work_in_each);
}

#[test]
fn a_dead_client_that_swept_a_few_branches_of_many_locks_no_others() {
    stranger_goes_on(20, sweep);
}

#[test]
fn work_does_not_keep_the_intent_that_a_sweep_has_earned() {
    stranger_goes_on(5, |scene, branches| {
        sweep(scene, branches);
        for _ in 0..8 {
            work_in_each(scene, branches);
            scene.run_for(millis(500));
        }
    });
}

/// To the rank, the directories that have had the path in turn look like branches of the one above it.
#[test]
fn a_confined_client_earns_no_intent_above_its_path_however_often_that_is_replaced() {
    let mut scene = Scene::new(1, 1);
    let above = scene.dirs[0];
    let path = Some("/d0/job".to_owned());
    let tenant = scene.add_client_as(Identity { path, ..Identity::unrestricted(Role::Client, "tenant") }, 0);
    for run in 0..4 {
        let dir = scene.by(C).make(above, "job", Kind::Directory);
        scene.by(C).make(dir, "old", Kind::File);
        scene.by(tenant).change(unlink(dir, "old"));
        scene.by(tenant).make(dir, "f", Kind::File);
        scene.by(C).change(rename((above, "job"), (above, &format!("job.{run}"))));
    }
    let node = scene.clients[tenant];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.promptly(B, create(above, "outside"), seconds(3));
    scene.end();
}

#[test]
fn a_confined_client_keeps_no_intent_on_a_directory_that_has_left_its_path() {
    let mut scene = Scene::new(1, 1);
    let inside = scene.dirs[0];
    let path = Some("/d0".to_owned());
    let tenant = scene.add_client_as(Identity { path, ..Identity::unrestricted(Role::Client, "tenant") }, 0);
    let results = scene.by(tenant).make(inside, "results", Kind::Directory);
    let file = scene.by(tenant).make(results, "f", Kind::File);
    scene.by(tenant).change(link(file, inside, "kept"));
    scene.by(C).change(rename((inside, "results"), (Handle::ROOT, "published")));
    for _ in 0..5 {
        let refusal = scene.by(tenant).change(Change::rmdir(inside, Name::new("kept")));
        assert_eq!(refusal, Outcome::Error(Errno::NotDirectory));
        scene.run_for(seconds(1));
    }
    let node = scene.clients[tenant];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.promptly(B, create(results, "outside"), seconds(3));
    scene.end();
}

#[test]
fn a_file_that_many_link_is_not_locked_by_a_dead_one() {
    let mut scene = Scene::new(1, 1);
    let references = scene.own_dir(C, 0);
    let file = scene.by(C).make(references, "genome", Kind::File);
    let dirs = [A, B].map(|client| (client, scene.own_dir(client, 0)));
    for round in 0..30 {
        for (client, own) in dirs {
            scene.by(client).change(link(file, own, &format!("{round}")));
        }
        scene.run_for(millis(100));
    }
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.promptly(B, link(file, dirs[1].1, "after"), seconds(2));
    scene.end();
}

/// No other client can tell that A was never told of a `b.4` of its own.
#[test]
#[should_panic(expected = "G28 is open")]
fn without_a_witness_a_dead_sharers_neighbour_goes_on_making_its_own_names() {
    let (mut scene, dir, _) = share();
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    let make = scene.begin(B, create(dir, "b.4"));
    scene.run_for(seconds(3));
    assert!(scene.is_answered(make), "G28 is open");
}
