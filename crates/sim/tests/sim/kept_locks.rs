//! Owners take locks in tight loops, so that their clients keep them, while others want them and nodes fail.
//!
//! The promises, which the judges of every run check: each answer about a lock is one that a single table could have given,
//! and a client stops only for a lock that one of its owners holds.

use std::time::Duration;

use rankfs_client::machine::{ClientMachine, LockNews, Read, Value};
use rankfs_proto::{
    Errno, Handle, Kind,
    lock::{
        FileLock, KEPT_FOR, LockFamily,
        LockMode::{self, Exclusive, Shared, Unlock},
        WaitMark,
    },
    ops::{Change, Outcome, Query},
};
use rankfs_sim::{
    check::history::ClientId,
    cluster::Shape,
    dice::{Dice, millis, seconds},
};

use crate::scene::*;

fn record(mode: LockMode, owner: u64, (first, last): (u64, u64)) -> FileLock {
    FileLock { family: LockFamily::Fcntl, mode, owner, pid: 1, first, last }
}

fn whole(mode: LockMode) -> FileLock {
    record(mode, 0, (0, u64::MAX))
}

fn set(scene: &mut Scene, client: ClientId, file: Handle, lock: FileLock) -> Option<Outcome> {
    let call = scene.begin(client, Change::Lock { file, lock });
    scene.expect("a lock is answered", seconds(120), |it| it.history.records[call].is_finished());
    scene.history.records[call].outcome()
}

fn machine(scene: &mut Scene, client: ClientId) -> &mut ClientMachine {
    let node = scene.clients[client];
    scene.world.machine_mut(node).expect("it is running")
}

fn repeat(scene: &mut Scene, client: ClientId, file: Handle, lock: FileLock, times: usize) {
    for _ in 0..times {
        set(scene, client, file, lock);
        set(scene, client, file, FileLock { mode: Unlock, ..lock });
    }
}

fn kept_by_a() -> (Scene, Handle) {
    let mut scene = Scene::new(1, 2);
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "f", Kind::File);
    scene.exists(A, dir, "f");
    repeat(&mut scene, A, file, whole(Exclusive), 5);
    (scene, file)
}

#[test]
fn a_kept_lock_costs_no_request_and_is_in_nobodys_way() {
    let (mut scene, file) = kept_by_a();
    let before = machine(&mut scene, A).stats().requests_sent;
    repeat(&mut scene, A, file, whole(Shared), 20);
    assert_eq!(machine(&mut scene, A).stats().requests_sent, before);
    assert_eq!(set(&mut scene, B, file, whole(Exclusive)), Some(Outcome::Done));
    assert_eq!(set(&mut scene, A, file, whole(Shared)), Some(Outcome::Error(Errno::Again)));
    scene.end();
}

/// Such a mark would close a circle of waits through an owner that holds nothing.
#[test]
fn a_waiters_mark_goes_only_to_an_owner_that_really_has_the_lock() {
    for is_held in [false, true] {
        let (mut scene, file) = kept_by_a();
        machine(&mut scene, A).refer_lock_news();
        if is_held {
            set(&mut scene, A, file, whole(Exclusive));
        }
        let mark = WaitMark { began: <_>::default(), secret: 1 };
        let query = Query::AwaitLock { file: file.ino, lock: whole(Exclusive), mark, hops: 0 };
        scene.by(B).read(Read::Raw { rank: 0, query }).unwrap();
        scene.run_for(millis(5));
        let news = machine(&mut scene, A).next_lock_news();
        assert_eq!(matches!(news, Some(LockNews::Awaited { .. })), is_held);
    }
}

#[test]
fn a_node_that_dies_after_its_loop_holds_nobody_up() {
    let (mut scene, file) = kept_by_a();
    scene.run_for(KEPT_FOR * 2);
    scene.cut_off(A);
    scene.promptly(B, Change::Lock { file, lock: whole(Exclusive) }, millis(100));
    scene.end();
}

#[test]
fn a_silent_keeper_refuses_nobody_and_does_not_stop() {
    let (mut scene, file) = kept_by_a();
    let away = scene.cut_off(A);
    assert_eq!(set(&mut scene, B, file, whole(Exclusive)), Some(Outcome::Done));
    scene.lift(away);
    scene.run_for(seconds(20));
    assert!(!scene.history.has_stopped(A));
    scene.end();
}

/// `A` has no session with the rank that the file goes to, which therefore cannot ask it.
fn moved_from_its_keeper(meanwhile: impl FnOnce(&mut Scene, Handle)) -> (Scene, Handle) {
    let mut scene = Scene::new(2, 3);
    let dirs = scene.dirs.clone();
    let file = scene.by(B).make(dirs[0], "f", Kind::File);
    let look = scene.begin_read(A, Read::Core { node: Handle::ROOT });
    scene.finish(look);
    repeat(&mut scene, A, file, whole(Exclusive), 5);
    meanwhile(&mut scene, file);
    let call = scene.begin(B, rename((dirs[0], "f"), (dirs[1], "f")));
    scene.finish(call);
    (scene, file)
}

#[test]
fn a_silent_keeper_refuses_nobody_after_its_file_has_moved() {
    let (mut scene, file) = moved_from_its_keeper(|scene, _| _ = scene.cut_off(A));
    assert_eq!(set(&mut scene, B, file, whole(Exclusive)), Some(Outcome::Done));
    scene.end();
}

#[test]
fn a_lock_that_is_held_after_a_loop_refuses_others_after_its_file_has_moved() {
    let (mut scene, file) = moved_from_its_keeper(|scene, file| _ = set(scene, A, file, whole(Exclusive)));
    let rival = scene.begin(B, Change::Lock { file, lock: whole(Exclusive) });
    scene.expect("the rival is answered", seconds(3), |it| it.history.records[rival].is_finished());
    assert_eq!(scene.finish(rival), Some(Outcome::Error(Errno::Again)));
    scene.end();
}

#[test]
fn a_lock_that_has_long_been_held_refuses_at_once_for_a_silent_node() {
    let (mut scene, file) = kept_by_a();
    set(&mut scene, A, file, whole(Exclusive));
    scene.run_for(seconds(3));
    scene.cut_off(A);
    assert_eq!(set(&mut scene, B, file, whole(Exclusive)), Some(Outcome::Error(Errno::Again)));
    scene.end();
}

#[test]
fn an_owner_that_comes_back_after_an_eviction_has_its_lock() {
    let (mut scene, file) = kept_by_a();
    let away = scene.cut_off(A);
    repeat(&mut scene, B, file, whole(Exclusive), 1);
    let again = scene.begin(A, Change::Lock { file, lock: whole(Exclusive) });
    scene.lift(away);
    assert_eq!(scene.finish(again), Some(Outcome::Done));
    assert_eq!(set(&mut scene, B, file, whole(Shared)), Some(Outcome::Error(Errno::Again)));
    scene.end();
}

/// The loop goes on for as long as its calls are answered.
pub fn loop_while_cut_off() {
    let (mut scene, file) = kept_by_a();
    scene.cut_off(A);
    let rival = scene.begin(B, Change::Lock { file, lock: whole(Exclusive) });
    for mode in [Exclusive, Unlock].into_iter().cycle() {
        let is_given_away = scene.is_answered(rival);
        let call = scene.begin(A, Change::Lock { file, lock: whole(mode) });
        scene.run_for(KEPT_FOR / 3);
        if !scene.is_answered(call) {
            break;
        }
        rankfs_sim::promise!(!(is_given_away && mode == Exclusive), "two clients have one exclusive lock");
    }
    scene.end();
}

#[test]
fn a_kept_lock_is_not_taken_again_once_it_may_have_been_given_away() {
    loop_while_cut_off();
}

fn race(seed: u64) {
    let mut scene = Scene::with(Shape::new(2, 3), seed);
    let (mut dice, dirs, mut home) = (Dice::new(seed), scene.dirs.clone(), 0);
    let file = scene.by(C).make(dirs[0], "f", Kind::File);
    let any_lock = |dice: &mut Dice, modes: &[LockMode]| {
        let bytes = dice.one_of(&[(0, 0), (1, 1), (0, 2), (2, u64::MAX), (0, u64::MAX)]);
        record(dice.one_of(modes), dice.within(0..=1), bytes)
    };
    for _ in 0..12 {
        let (keeper, lock) = (dice.one_of(&[A, B]), any_lock(&mut dice, &[Shared, Exclusive]));
        let look = scene.begin_read(keeper, Read::Core { node: file });
        scene.finish(look);
        repeat(&mut scene, keeper, file, lock, 5);
        let mut calls = Vec::new();
        let fault = match dice.below(8) {
            0 => Some(scene.cut_off(keeper)),
            1 => Some(scene.kill(home as u16)),
            2 => {
                calls.push(scene.begin(C, rename((dirs[home], "f"), (dirs[1 - home], "f"))));
                home = 1 - home;
                None
            }
            _ => None,
        };
        // As in the library, an owner makes one call at a time.
        let mut latest = std::collections::BTreeMap::new();
        for _ in 0..10 {
            let (client, mut other) =
                (dice.one_of(&[keeper, A, B]), any_lock(&mut dice, &[Shared, Exclusive, Unlock]));
            other.owner = dice.one_of(&[lock.owner, other.owner]);
            if latest.get(&(client, other.owner)).is_none_or(|&call| scene.is_answered(call)) {
                let call = match other.mode != Unlock && dice.chance(0.3) {
                    true => scene.begin_read(client, Read::TestLock { file, lock: other }),
                    false => scene.begin(client, Change::Lock { file, lock: other }),
                };
                latest.insert((client, other.owner), call);
                calls.push(call);
            }
            scene.run_for(dice.any_scale(Duration::from_micros(20), KEPT_FOR * 2));
        }
        if let Some(fault) = fault {
            scene.run_for(dice.any_scale(millis(100), seconds(20)));
            scene.lift(fault);
        }
        calls.into_iter().for_each(|call| _ = scene.finish(call));
        for (client, owner) in [(A, 0), (A, 1), (B, 0), (B, 1)] {
            set(&mut scene, client, file, FileLock { owner, ..whole(Unlock) });
        }
    }
    scene.end();
}

pub fn races() {
    (0..60).for_each(race);
}

#[test]
fn keeping_locks_changes_no_answer() {
    races();
}

fn piece(mode: LockMode, owner: u64, number: u64) -> FileLock {
    record(mode, owner, (10 * number, 10 * number + 4))
}

/// Returns how many of the pieces had to wait.
fn stride(scene: &mut Scene, client: ClientId, file: Handle, pieces: std::ops::Range<u64>) -> usize {
    let look = scene.begin_read(client, Read::Core { node: file });
    scene.finish(look);
    let is_slow = |number: &u64| {
        let began = scene.now();
        repeat(scene, client, file, piece(Exclusive, 0, *number), 1);
        scene.now() - began > millis(1)
    };
    pieces.filter(is_slow).count()
}

#[test]
fn an_owner_that_strides_finds_its_locks_taken_and_they_are_in_nobodys_way() {
    let (mut scene, file) = kept_by_a();
    set(&mut scene, A, file, whole(Unlock));
    scene.run_for(seconds(2));
    assert_eq!(stride(&mut scene, A, file, 0..3), 3);
    // That outlasts a mark, and meets several slow writes of the journal.
    let slow = stride(&mut scene, A, file, 3..300);
    assert!(slow < 150, "{slow} of 297 pieces had to wait");
    set(&mut scene, A, file, piece(Exclusive, 0, 300));
    assert_eq!(set(&mut scene, B, file, piece(Shared, 0, 300)), Some(Outcome::Error(Errno::Again)));
    assert_eq!(set(&mut scene, B, file, piece(Exclusive, 0, 302)), Some(Outcome::Done));
    assert_eq!(set(&mut scene, A, file, piece(Exclusive, 1, 303)), Some(Outcome::Done));
    scene.end();
}

/// The test waits at the rank for a silent keeper, while the locks ahead are taken.
pub fn stride_beside_a_test() {
    let mut scene = Scene::new(1, 2);
    let dir = scene.dirs[0];
    let file = scene.by(C).make(dir, "f", Kind::File);
    scene.exists(B, dir, "f");
    repeat(&mut scene, B, file, piece(Exclusive, 0, 22), 5);
    let away = scene.cut_off(B);
    let test = scene.begin_read(A, Read::TestLock { file, lock: record(Shared, 1, (200, 229)) });
    stride(&mut scene, A, file, 0..20);
    for _ in 0..30 {
        scene.run_for(KEPT_FOR / 2);
        repeat(&mut scene, A, file, piece(Exclusive, 0, 19), 1);
    }
    scene.lift(away);
    scene.finish(test);
    let found = scene.history.records[test].result();
    rankfs_sim::promise!(found == Some(&Ok(Value::Lock(None))), "a test has found {found:?}");
    scene.end();
}

#[test]
fn a_test_is_shown_no_lock_that_was_only_taken_ahead() {
    stride_beside_a_test();
}

/// Owners on two clients stride over each other's pieces, and sometimes hold one, beside faults.
fn race_of_strides(seed: u64) {
    let mut scene = Scene::with(Shape::new(2, 3), seed);
    let (mut dice, dirs, mut home) = (Dice::new(seed), scene.dirs.clone(), 0);
    let file = scene.by(C).make(dirs[0], "f", Kind::File);
    let owners = [(A, 0), (A, 1), (B, 0)];
    for _ in 0..4 {
        let mut walks = owners.map(|(client, _)| {
            let look = scene.begin_read(client, Read::Core { node: file });
            scene.finish(look);
            (
                dice.within(0..=12),
                dice.within(2..=3),
                dice.one_of(&[Shared, Exclusive, Exclusive]),
                false,
                None,
            )
        });
        let (mut fault, mut calls) = (None, Vec::new());
        for step in 0..400 {
            let index = dice.below(owners.len());
            let ((client, owner), (at, length, mode, holds, call)) = (owners[index], &mut walks[index]);
            if call.is_none_or(|call| scene.is_answered(call)) {
                let lock = piece(if *holds { Unlock } else { *mode }, owner, *at);
                *call = Some(if dice.chance(0.01) {
                    scene.begin_read(client, Read::TestLock { file, lock: piece(Exclusive, owner, *at + 3) })
                } else {
                    (*at, *holds) = (*at + *length * u64::from(*holds), !*holds);
                    scene.begin(client, Change::Lock { file, lock })
                });
                calls.extend(*call);
            }
            match (step == 250).then(|| dice.below(6)) {
                Some(0) => fault = Some(scene.cut_off(client)),
                Some(1) => fault = Some(scene.kill(home as u16)),
                Some(2) => {
                    calls.push(scene.begin(C, rename((dirs[home], "f"), (dirs[1 - home], "f"))));
                    home = 1 - home;
                }
                _ => {}
            }
            scene.run_for(dice.any_scale(Duration::from_micros(20), millis(3)));
        }
        if let Some(fault) = fault {
            scene.run_for(dice.any_scale(millis(100), seconds(20)));
            scene.lift(fault);
        }
        calls.into_iter().for_each(|call| _ = scene.finish(call));
        for (client, owner) in owners {
            set(&mut scene, client, file, FileLock { owner, ..whole(Unlock) });
        }
    }
    scene.end();
}

#[test]
fn locking_ahead_changes_no_answer() {
    (0..40).for_each(race_of_strides);
}

#[test]
fn waiters_are_called_in_their_order_even_after_a_takeover() {
    let mut scene = Scene::new(1, 2);
    let (dir, lock) = (scene.dirs[0], whole(Exclusive));
    let file = scene.by(A).make(dir, "f", Kind::File);
    set(&mut scene, A, file, lock);
    scene.fail_over(0);
    for (client, waited) in [(B, seconds(1)), (C, seconds(2))].repeat(2) {
        scene.run_for(millis(60));
        let call = scene.begin_read(client, Read::QueueForLock { file, lock, waited });
        scene.finish(call);
        assert_eq!(scene.history.records[call].result(), Some(&Ok(Value::Lock(Some(lock)))));
    }
    set(&mut scene, A, file, whole(Unlock));
    let again = scene.begin(A, Change::Lock { file, lock });
    scene.run_for(millis(10));
    assert_eq!([B, C].map(|it| machine(&mut scene, it).next_lock_call()), [None, Some((file.ino, lock))]);
    assert_eq!(set(&mut scene, C, file, lock), Some(Outcome::Done));
    scene.finish(again);
    set(&mut scene, C, file, whole(Unlock));
    scene.run_for(millis(10));
    assert!(machine(&mut scene, B).next_lock_call().is_some());
    scene.end();
}
