//! Counts and times never show a cross-rank change that does not commit, nor miss one that was answered.
//! A file's link count does not miss one whose names can be seen, either.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Counts, Handle, Kind, Name, Timestamp,
    ops::{Change, SetAttr, SetTime},
};
use rankfs_sim::{
    check::history::CallId,
    cluster::{Fault, Ways},
    dice::{millis, seconds},
};

use crate::scene::*;

/// Without waiting for anyone.
fn counts(scene: &mut Scene, node: Handle) -> Counts {
    let read = scene.begin_read(C, Read::GetAttr { node });
    scene.expect("a prompt stat", millis(500), |cluster| cluster.history.records[read].is_finished());
    let Ok(Value::Attr(attr)) = scene.answer(read) else { panic!("{}", scene.history.describe(read)) };
    attr.counts
}

/// Returns when rank 0 has prepared `A`'s change, which rank 1 coordinates.
fn prepare(scene: &mut Scene, change: Change) -> CallId {
    let call = scene.begin(A, change);
    scene.expect("rank 0 prepares", seconds(1), |cluster| cluster.prepared(0) > 0);
    call
}

/// Returns when rank 1 has durably committed `A`'s change, and none of its holders can tell rank 0 so.
fn commit_unheard(scene: &mut Scene, change: Change) -> CallId {
    let (call, participant) = (prepare(scene, change), scene.server(0));
    for server in scene.servers.clone().into_iter().filter(|&server| server != participant) {
        scene.block(server, &[participant]);
    }
    scene.expect("rank 1 decides", seconds(1), |cluster| cluster.open_transactions(1) == Some(1));
    scene.run_for(millis(50));
    call
}

#[test]
fn a_change_that_aborts_is_never_seen_and_leaves_no_trace() {
    for links in [true, false] {
        let mut scene = Scene::new(2, 0);
        let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
        let file = scene.by(C).make(d0, "f", Kind::File);
        scene.by(C).make(d1, "g", Kind::File);
        let (node, change) =
            if links { (file, link(file, d1, "f")) } else { (d0, rename((d1, "g"), (d0, "g"))) };
        let before = counts(&mut scene, node);
        let doomed = prepare(&mut scene, change);
        let client = scene.clients[A];
        scene.inflict(Fault::Death(client));
        let killed = scene.kill(1);
        scene.run_for(seconds(1));
        assert_eq!(counts(&mut scene, node), before);
        scene.lift(killed);
        scene.run_for(seconds(50));
        scene.heal();
        scene.finish(doomed);
        assert_eq!(counts(&mut scene, node), before);
        scene.end();
    }
}

#[test]
fn no_holder_of_the_coordinator_replies_before_the_participant_has_counted() {
    let mut scene = Scene::new(2, 1);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(C).make(d0, "f", Kind::File);
    let call = commit_unheard(&mut scene, link(file, d1, "f"));
    scene.stays_blocked(call, millis(500));
    scene.fail_over(1);
    assert_eq!(scene.open_transactions(1), Some(1));
    scene.stays_blocked(call, seconds(2));
    scene.heal();
    scene.finish(call);
    assert_eq!(counts(&mut scene, file).links, 2);
    scene.end();
}

/// The file is on rank 0, and has a name on each rank. The rename replaces that on rank 2.
#[test]
fn no_holder_of_any_rank_shows_a_changed_name_before_the_link_count_has_changed() {
    for case in 0..3 {
        let mut scene = Scene::new(3, 2);
        let [d0, d1, d2] = scene.dirs[..] else { unreachable!() };
        let file = scene.by(C).make(d0, "f", Kind::File);
        [d1, d2].into_iter().for_each(|dir| _ = scene.by(C).change(link(file, dir, "f")));
        scene.by(C).make(d1, "other", Kind::File);
        scene.run_for(millis(100));
        let (change, names, links) = match case {
            0 => (link(file, d1, "new"), vec![(d1, "new")], 4),
            1 => (unlink(d1, "f"), vec![(d1, "f")], 2),
            _ => (rename((d1, "other"), (d2, "f")), vec![(d1, "other"), (d2, "f")], 2),
        };
        commit_unheard(&mut scene, change);

        for (rank, bystander) in [(1, "x"), (2, "y")] {
            names_stay_hidden(&mut scene, &names);
            assert_eq!(counts(&mut scene, file).links, 3);
            scene.promptly(B, create(d1, bystander), seconds(1));
            counts(&mut scene, d1);
            scene.fail_over(rank);
        }
        let seen = names_stay_hidden(&mut scene, &names);
        scene.heal();
        scene.finish(seen);
        assert_eq!(counts(&mut scene, file).links, links);
        scene.end();
    }
}

/// From look-ups and listings alike. Returns one of those.
fn names_stay_hidden(scene: &mut Scene, names: &[(Handle, &str)]) -> CallId {
    let mut reads = Vec::new();
    for &(dir, name) in names {
        reads.push(scene.begin_lookup(C, dir, name));
        reads.push(scene.begin_read(C, Read::List { dir, after: Name::default(), limit: 10, attrs: false }));
    }
    reads.iter().for_each(|&read| scene.stays_blocked(read, millis(500)));
    reads[0]
}

/// The coordinator dies before its journal says that the unlink is over, and the file's rank is cut off.
#[test]
fn a_replay_on_a_name_that_was_unlinked_across_ranks_does_not_wait_for_the_files_rank() {
    let mut scene = Scene::new(2, 1);
    let (d0, own) = (scene.dirs[0], scene.own_dir(A, 1));
    let file = scene.by(C).make(d0, "f", Kind::File);
    scene.by(A).change(link(file, own, "f"));
    scene.run_for(millis(100));
    let unlinked = commit_unheard(&mut scene, unlink(own, "f"));
    scene.heal();
    scene.stall_journal(1);
    scene.finish(unlinked);
    let made = scene.early(A, create(own, "f"));
    let (node, from) = (scene.server(0), scene.servers.clone());
    scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    scene.fail_over(1);
    assert_eq!(scene.open_transactions(1), Some(1));
    scene.expect("the replay is safe", seconds(1), |cluster| cluster.history.records[made].is_finished());
    scene.end();
}

/// Both ranks die with the commit applied and not durable, and only the participant comes back.
#[test]
fn a_successor_misses_no_answered_link_and_keeps_no_reader_of_a_popular_file_waiting() {
    for popular in [false, true] {
        let mut scene = Scene::new(2, 1);
        let (d0, d1, coordinator, participant) =
            (scene.dirs[0], scene.dirs[1], scene.server(1), scene.server(0));
        let file = scene.by(C).make(d0, "f", Kind::File);
        for name in ["g", "h"].into_iter().filter(|_| popular) {
            scene.by(C).change(link(file, d0, name));
        }

        let call = prepare(&mut scene, link(file, d1, "f"));
        let stalled = scene.stall_journal(1);
        scene.expect("rank 1 decides", seconds(1), |cluster| cluster.open_transactions(1) == Some(1));
        scene.stall_journal(0);
        scene.lift(stalled);
        scene.run_for(millis(100));
        assert_eq!(scene.is_answered(call), !popular);
        scene.inflict(Fault::Pause(coordinator));
        scene.kill(0);
        scene.await_successor(0, participant);
        if popular {
            assert_eq!(counts(&mut scene, file).links, 3);
        } else {
            let read = scene.begin_read(C, Read::GetAttr { node: file });
            scene.stays_blocked(read, seconds(1));
        }
        scene.end();
    }
}

#[test]
#[should_panic(expected = "C94 is open")]
fn a_name_does_not_leave_before_the_directory_that_gains_it_has_counted_it() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    scene.by(C).make(d1, "f", Kind::File);
    let before = counts(&mut scene, d0);
    commit_unheard(&mut scene, rename((d1, "f"), (d0, "f")));
    let looking = scene.begin_lookup(C, d1, "f");
    scene.run_for(millis(500));
    let has_left = scene.history.records[looking].is_finished();
    assert!(!has_left || counts(&mut scene, d0) != before, "C94 is open");
}

#[test]
fn a_rename_that_is_applied_late_does_not_move_a_time_that_was_set_after_it() {
    let mut scene = Scene::new(2, 0);
    let (d0, d1, coordinator, participant) = (scene.dirs[0], scene.dirs[1], scene.server(1), scene.server(0));
    scene.by(C).make(d1, "f", Kind::File);
    prepare(&mut scene, rename((d1, "f"), (d0, "f")));
    scene.block(coordinator, &[participant]);
    assert!(!scene.exists(C, d1, "f"));
    let time = Timestamp { seconds: 7, nanos: 0 };
    let set = SetAttr { mtime: Some(SetTime::To(time)), ..SetAttr::default() };
    let call = scene.begin(C, Change::SetAttr { node: d0, set });
    scene.run_for(millis(100));
    scene.heal();
    scene.finish(call);
    scene.run_for(seconds(1));
    assert_eq!(counts(&mut scene, d0).mtime, time);
    scene.end();
}
