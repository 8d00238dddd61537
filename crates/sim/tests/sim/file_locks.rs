//! Lock tables larger than the random workload makes. Its reference knows only a file's first bytes, so these
//! tests judge the answers themselves.

pub mod timers;

use rankfs_client::{
    Error,
    machine::{Read, Value},
};
use rankfs_database::Tuning;
use rankfs_proto::{
    Errno, Handle, Kind,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome, SetAttr},
};
use rankfs_sim::{
    cluster::{Fault, Shape, Ways},
    dice::{Dice, millis, seconds},
};

use crate::scene::*;

const REFUSED: Outcome = Outcome::Error(Errno::Again);

fn record(mode: LockMode, owner: u64, first: u64, last: u64) -> FileLock {
    FileLock { family: LockFamily::Fcntl, mode, owner, pid: 1, first, last }
}

fn take(scene: &mut Scene, client: usize, file: Handle, lock: FileLock) -> Outcome {
    scene.by(client).change(Change::Lock { file, lock })
}

fn in_the_way(scene: &mut Scene, client: usize, file: Handle, lock: FileLock) -> Option<FileLock> {
    match scene.by(client).read(Read::TestLock { file, lock }) {
        Ok(Value::Lock(found)) => found,
        other => panic!("{other:?}"),
    }
}

fn new_file(scene: &mut Scene) -> Handle {
    let dir = scene.dirs[0];
    scene.by(C).make(dir, "f", Kind::File)
}

#[test]
fn the_indexes_agree_with_a_plain_list_for_ranges_of_every_size() {
    let (mut scene, mut dice) = (Scene::new(1, 0), Dice::new(1));
    let file = new_file(&mut scene);
    let (mut list, mut refusals) = (Vec::<FileLock>::new(), 0);
    for _ in 0..3000 {
        let mode = dice.weighted(&[(LockMode::Shared, 3), (LockMode::Exclusive, 3), (LockMode::Unlock, 2)]);
        let first = dice.one_of(&[0, (1 << 32) - 500, u64::MAX - 1000]) + dice.within(0..=1000);
        let longest = dice.one_of(&[0, 0, 3, 3, 3, 20, 20, 100, 1 << 40]);
        let (last, owner) = (first.saturating_add(dice.within(0..=longest)), dice.within(0..=7));
        let lock = record(mode.unwrap(), owner, first, last);
        let clashes = |held: &FileLock| {
            let modes = [held.mode, lock.mode];
            let exclude = modes.contains(&LockMode::Exclusive) && !modes.contains(&LockMode::Unlock);
            exclude && held.owner != owner && held.overlaps(&lock)
        };
        let expected = if list.iter().any(clashes) { REFUSED } else { Outcome::Done };
        assert_eq!(take(&mut scene, owner as usize % 2, file, lock), expected, "{lock:?}");
        if expected == Outcome::Done {
            list = list.iter().flat_map(|held| held.left_after(&lock)).collect();
            list.extend((lock.mode != LockMode::Unlock).then_some(lock));
        }
        refusals += usize::from(expected == REFUSED);
    }
    assert!((500..2500).contains(&refusals), "{refusals} refusals test only one side");
}

#[test]
fn an_owners_neighbouring_locks_of_one_mode_become_one() {
    let mut scene = Scene::new(1, 0);
    let file = new_file(&mut scene);
    for (first, last) in [(10, 19), (30, 39), (20, 29)] {
        take(&mut scene, A, file, record(LockMode::Shared, 1, first, last));
    }
    let found = in_the_way(&mut scene, B, file, record(LockMode::Exclusive, 1, 25, 25));
    assert_eq!(found, Some(record(LockMode::Shared, 1, 10, 39)));
}

#[test]
fn a_long_list_of_a_dead_clients_shared_locks_stops_nobody() {
    for asks_first in [false, true] {
        let mut scene = Scene::new(1, 0);
        let file = new_file(&mut scene);
        for owner in 0..1000 {
            assert_eq!(
                take(&mut scene, A, file, record(LockMode::Shared, owner, 0, u64::MAX)),
                Outcome::Done
            );
        }
        let wanted = record(LockMode::Exclusive, 1, 0, u64::MAX);
        assert_eq!(take(&mut scene, B, file, wanted), REFUSED);
        let node = scene.clients[A];
        scene.inflict(Fault::Death(node));
        scene.run_for(seconds(60));
        if asks_first {
            assert_eq!(in_the_way(&mut scene, B, file, wanted), None);
        }
        assert_eq!(take(&mut scene, B, file, wanted), Outcome::Done);
    }
}

#[test]
fn a_directory_has_no_more_locks_than_can_move_with_it() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 0) }, 0);
    let dir = scene.own_dir(A, 0);
    let three = |mode, n: u64| record(mode, 1, 10 * n, 10 * n + 2);
    let full = Outcome::Error(Errno::NoLocks);
    for n in 0..1024 {
        assert_eq!(take(&mut scene, A, dir, three(LockMode::Exclusive, n)), Outcome::Done);
    }
    assert_eq!(take(&mut scene, A, dir, three(LockMode::Exclusive, 1024)), full);
    let middle = record(LockMode::Unlock, 1, 1, 1);
    assert_eq!(take(&mut scene, A, dir, middle), full, "it would make two locks of one");

    assert_eq!(scene.by(A).change(Change::Move { dir, to: 1, pinned: true }), Outcome::Done);
    assert_eq!(take(&mut scene, A, dir, three(LockMode::Unlock, 1)), Outcome::Done);
    assert_eq!(take(&mut scene, A, dir, middle), Outcome::Done);
    assert!(in_the_way(&mut scene, B, dir, three(LockMode::Shared, 1023)).is_some());
}

/// Each later request would step over their tombstones, until that set off a merge of all the rank's tables.
#[test]
fn locks_that_come_and_go_leave_nothing_to_compact() {
    let tuning = Tuning { scan_rows: 256, ..Tuning::default() };
    let mut scene = Scene::with(Shape { tuning, ..Shape::new(1, 0) }, 0);
    let file = new_file(&mut scene);
    assert_eq!(take(&mut scene, A, file, record(LockMode::Shared, 0, 0, 0)), Outcome::Done);
    for owner in 1..400 {
        for mode in [LockMode::Exclusive, LockMode::Unlock] {
            assert_eq!(
                take(&mut scene, B, file, record(mode, owner, 1000 - owner, 1000 - owner)),
                Outcome::Done
            );
        }
    }
    assert_eq!(scene.objects("rank.0.table"), [""; 0]);
}

/// The client goes on believing in its session with the rank that the file has left.
#[test]
fn a_file_that_has_moved_is_not_changed_under_a_lock_that_its_old_rank_has_ended() {
    for (ranges, mode) in [(1, LockMode::Shared), (100, LockMode::Shared), (100, LockMode::Exclusive)] {
        let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(2, 0) }, 0);
        let dir = scene.own_dir(C, 1);
        let file = scene.by(C).make(dir, "f", Kind::File);
        scene.by(A).open(file);
        // Each pair is one row at the rank.
        for first in (0..ranges).flat_map(|n| [3 * n, 3 * n + 1]) {
            assert_eq!(take(&mut scene, A, file, record(mode, 1, first, first)), Outcome::Done);
        }
        assert_eq!(scene.by(C).change(Change::Move { dir, to: 0, pinned: true }), Outcome::Done);
        scene.by(C).await_move(dir, 0);
        let resize =
            |size| Change::SetAttr { node: file, set: SetAttr { size: Some(size), ..SetAttr::default() } };
        assert!(matches!(scene.by(A).change(resize(1)), Outcome::Node(attr) if attr.handle.rank == 0));

        // A monitor would tell rank 1 that the client lives.
        let (node, from) = (scene.clients[A], [&[scene.server(1)], &scene.monitors[..]].concat());
        let cut = scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        scene.run_for(seconds(60));
        let last = 3 * (ranges - 1);
        assert_eq!(take(&mut scene, B, file, record(LockMode::Exclusive, 1, last, last)), Outcome::Done);
        let late = scene.begin(A, resize(2));
        // A shared lock is never in doubt, so only the file's new rank can refuse.
        if mode == LockMode::Exclusive {
            scene.stays_blocked(late, seconds(30));
            scene.lift(cut);
        }
        assert_eq!(scene.answer(late), Err(Error::Stopped));
    }
}

#[test]
fn a_free_byte_can_be_locked_however_many_ranges_end_just_before_it() {
    let mut scene = Scene::with(Shape { tuning: Default::default(), ..Shape::new(1, 0) }, 0);
    let file = new_file(&mut scene);
    for first in 2000..3100 {
        assert_eq!(take(&mut scene, A, file, record(LockMode::Shared, first, first, 4999)), Outcome::Done);
    }
    let longest = record(LockMode::Shared, 1, 3500, 5001);
    assert_eq!(take(&mut scene, A, file, longest), Outcome::Done);
    let byte = |at| record(LockMode::Exclusive, 1, at, at);
    assert_eq!(in_the_way(&mut scene, B, file, byte(5001)), Some(longest));
    assert_eq!(take(&mut scene, B, file, byte(5002)), Outcome::Done);
}

#[test]
fn a_lock_is_kept_a_moment_for_a_client_that_has_long_waited_for_it() {
    for comes in [true, false] {
        let mut scene = Scene::new(1, 0);
        let (file, whole) = (new_file(&mut scene), |mode| record(mode, 1, 0, u64::MAX));
        assert_eq!(take(&mut scene, A, file, whole(LockMode::Exclusive)), Outcome::Done);
        for _ in 0..10 {
            scene.run_for(millis(80));
            let lock = whole(LockMode::Exclusive);
            let queued = scene.by(B).read(Read::QueueForLock { file, lock, waited: millis(0) });
            assert_eq!(queued, Ok(Value::Lock(Some(lock))));
        }
        assert_eq!(take(&mut scene, A, file, whole(LockMode::Unlock)), Outcome::Done);
        let again = scene.begin(A, Change::Lock { file, lock: whole(LockMode::Exclusive) });
        scene.run_for(millis(80));
        if comes {
            assert_eq!(take(&mut scene, B, file, whole(LockMode::Exclusive)), Outcome::Done);
        }
        assert_eq!(scene.finish(again), Some(if comes { REFUSED } else { Outcome::Done }));
    }
}

#[test]
fn the_longest_waiter_is_served_first_though_it_is_the_last_to_reach_a_successor() {
    let mut scene = Scene::new(1, 1);
    let (file, whole) = (new_file(&mut scene), |mode| record(mode, 1, 0, u64::MAX));
    let (lock, dir) = (whole(LockMode::Exclusive), scene.dirs[0]);
    assert_eq!(take(&mut scene, A, file, lock), Outcome::Done);
    scene.fail_over(0);
    scene.exists(B, dir, "opens the session");
    assert_eq!(take(&mut scene, A, file, whole(LockMode::Unlock)), Outcome::Done);
    let [later, longest] = [(B, 3), (C, 4)].map(|(client, waited)| {
        scene.run_for(millis(80));
        scene.begin_read(client, Read::QueueForLock { file, lock, waited: seconds(waited) })
    });
    assert_eq!(scene.answer(longest), Ok(Value::Lock(None)));
    assert_eq!(scene.answer(later), Ok(Value::Lock(Some(lock))));
}
