//! Counts and times never show a cross-rank change that does not commit, nor miss one that was answered.

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Counts, Handle, Kind, Timestamp,
    ops::{Change, SetAttr, SetTime},
};
use rankfs_sim::{
    check::history::CallId,
    cluster::Fault,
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
    let (d0, d1, participant) = (scene.dirs[0], scene.dirs[1], scene.server(0));
    let file = scene.by(C).make(d0, "f", Kind::File);
    let call = prepare(&mut scene, link(file, d1, "f"));
    for server in scene.servers.clone().into_iter().filter(|&server| server != participant) {
        scene.block(server, &[participant]);
    }
    assert!(scene.exists(C, d1, "f"));
    scene.stays_blocked(call, millis(500));
    scene.fail_over(1);
    scene.stays_blocked(call, seconds(2));
    scene.heal();
    scene.finish(call);
    assert_eq!(counts(&mut scene, file).links, 2);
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
