//! Locks keep their promises however long a message is queued, and wherever their file goes.

use rankfs_proto::{
    control::Action,
    ops::{Write, WriteKind},
};
use rankfs_sim::promise;

use super::*;

fn whole(mode: LockMode) -> FileLock {
    record(mode, 1, 0, u64::MAX)
}

/// A commit, which has no deadline for its caller's sake.
fn grow(file: Handle) -> Change {
    Change::Write { file, write: Write { kind: WriteKind::Place, min_size: 1, ..Write::default() } }
}

fn size_of(scene: &mut Scene, node: Handle) -> u64 {
    match scene.by(C).read(Read::Core { node }) {
        Ok(Value::Core(core)) => core.size,
        other => panic!("{other:?}"),
    }
}

/// The first client has a lock at rank 0, which guards a file at rank 1. All that it sends there is queued for a minute.
fn with_a_queued_commit(is_lock_lost: bool) -> (Scene, [Handle; 2], usize) {
    let mut scene = Scene::new(2, 0);
    let (lock, dir) = (new_file(&mut scene), scene.dirs[1]);
    let file = scene.by(C).make(dir, "guarded", Kind::File);
    scene.by(A).open(file);
    assert_eq!(take(&mut scene, A, lock, whole(LockMode::Exclusive)), Outcome::Done);
    let (node, holder) = (scene.clients[A], scene.server(1));
    if is_lock_lost {
        let from = [&[scene.server(0)], &scene.monitors[..]].concat();
        scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    }
    // The queue grows slowly, so that the connection is never silent.
    for length in 1..=15 {
        scene.world.set_queue(node, holder, seconds(length * 2));
        scene.begin_read(A, Read::ListXattrs { node: file });
        scene.run_for(millis(1500));
    }
    let commit = scene.begin(A, grow(file));
    (scene, [lock, file], commit)
}

pub fn commit_in_a_long_queue() {
    let (mut scene, [lock, file], _) = with_a_queued_commit(true);
    while take(&mut scene, B, lock, whole(LockMode::Exclusive)) == REFUSED {
        scene.run_for(millis(500));
    }
    let before = size_of(&mut scene, file);
    scene.run_for(seconds(60));
    promise!(size_of(&mut scene, file) == before, "a commit has landed under the lock's next holder");
}

#[test]
fn a_queued_commit_does_not_land_after_its_lock_has_gone() {
    commit_in_a_long_queue();
}

#[test]
fn a_queued_commit_lands_if_its_lock_is_still_held() {
    let (mut scene, [_, file], commit) = with_a_queued_commit(false);
    let (node, holder) = (scene.clients[A], scene.server(1));
    scene.world.set_queue(node, holder, seconds(20));
    scene.expect("the commit lands", seconds(120), |it| it.history.records[commit].is_finished());
    assert_eq!(size_of(&mut scene, file), 1);
}

/// The holder unlocks and asks again at once, while the waiter sleeps between two renewals of its place.
fn newcomer_beside(upheaval: impl Fn(&mut Scene, Handle)) {
    let mut scene = Scene::new(2, 1);
    let dir = scene.own_dir(C, 0);
    let (file, lock) = (scene.by(C).make(dir, "f", Kind::File), whole(LockMode::Exclusive));
    assert_eq!(take(&mut scene, A, file, lock), Outcome::Done);
    scene.by(B).read(Read::QueueForLock { file, lock, waited: millis(0) }).unwrap();
    upheaval(&mut scene, dir);
    assert_eq!(take(&mut scene, A, file, whole(LockMode::Unlock)), Outcome::Done);
    let again = scene.begin(A, Change::Lock { file, lock });
    scene.run_for(millis(80));
    let found = scene.by(B).read(Read::QueueForLock { file, lock, waited: seconds(1) });
    promise!(found == Ok(Value::Lock(None)), "a newcomer has passed the queue");
    assert_eq!(take(&mut scene, B, file, lock), Outcome::Done);
    assert_eq!(scene.finish(again), Some(REFUSED));
}

pub fn newcomer_beside_a_move() {
    newcomer_beside(|scene, dir| {
        scene.by(C).change(rename((dir, "f"), (Handle::ROOT, "f")));
        let to = scene.dirs[1];
        scene.by(C).change(rename((Handle::ROOT, "f"), (to, "f")));
    });
}

#[test]
fn a_newcomer_does_not_pass_the_queue_of_a_file_that_has_moved() {
    newcomer_beside_a_move();
}

pub fn newcomer_beside_a_handover() {
    newcomer_beside(|scene, _| {
        let (holder, epoch) = (scene.server(0), scene.epoch(0));
        scene.order(Action::HandOver { rank: 0, epoch });
        scene.await_successor(0, holder);
    });
}

#[test]
fn a_newcomer_does_not_pass_the_queue_at_a_handover() {
    newcomer_beside_a_handover();
}

/// Its renewal is still held up at the rank when it is called, and served.
#[test]
fn a_waiter_that_has_been_served_does_not_get_its_old_place_back() {
    let mut scene = Scene::new(1, 0);
    let (file, lock) = (new_file(&mut scene), whole(LockMode::Exclusive));
    [A, B].into_iter().for_each(|client| _ = scene.by(client).open(file));
    let later = scene.begin_read(B, Read::QueueForLock { file, lock, waited: seconds(1) });
    scene.run_for(millis(9));
    let longest = scene.begin_read(A, Read::QueueForLock { file, lock, waited: seconds(2) });
    scene.answer(later).unwrap();
    assert_eq!(take(&mut scene, A, file, lock), Outcome::Done);
    assert!(!scene.is_answered(longest), "its renewal was not held up for long enough");
    scene.answer(longest).unwrap();
    assert_eq!(take(&mut scene, A, file, whole(LockMode::Unlock)), Outcome::Done);
    let again = scene.begin(A, Change::Lock { file, lock });
    scene.stays_blocked(again, millis(20));
    assert_eq!(take(&mut scene, B, file, lock), Outcome::Done);
}

#[test]
fn a_file_that_has_moved_with_no_lock_is_locked_at_once() {
    let mut scene = Scene::new(2, 0);
    let (file, dirs) = (new_file(&mut scene), scene.dirs.clone());
    scene.by(C).change(rename((dirs[0], "f"), (dirs[1], "f")));
    scene.promptly(A, Change::Lock { file, lock: whole(LockMode::Exclusive) }, millis(50));
}

/// C3021's rest, which is expected to fail. Nothing tells the new rank that a file with no lock has waiters.
#[test]
#[should_panic(expected = "a newcomer has passed the queue")]
fn a_newcomer_does_not_pass_the_queue_of_a_file_that_moves_between_two_holders() {
    newcomer_beside(|scene, dir| {
        let (file, to) = (scene.by(C).lookup(dir, "f").unwrap().handle, scene.dirs[1]);
        assert_eq!(take(scene, A, file, whole(LockMode::Unlock)), Outcome::Done);
        scene.by(C).change(rename((dir, "f"), (to, "f")));
    });
}
