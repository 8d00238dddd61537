//! Clients that are cut off, die with their server, or come back late.

use std::time::Duration;

use rankfs_client::machine::{Read, Value};
use rankfs_proto::{
    Caller, Errno, Handle, Kind, Name,
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
};
use rankfs_sim::{
    check::{history::CallId, wire::CueKind},
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    world::Weather,
};

use crate::scene::*;

pub fn lock(file: Handle) -> Change {
    let lock = FileLock {
        family: LockFamily::Flock,
        mode: LockMode::Exclusive,
        owner: 1,
        pid: 1,
        first: 0,
        last: u64::MAX,
    };
    Change::Lock { file, lock }
}

/// Has `client` cache that the name is absent, and returns that read.
pub fn cache_absence(scene: &mut Scene, client: usize, dir: Handle, name: &str) -> Read {
    let read = Read::Lookup { dir, name: Name::new(name) };
    for _ in 0..3 {
        scene.exists(client, dir, name);
        scene.run_for(millis(20));
    }
    assert!(scene.peek(client, &Caller::root(), &read).is_some(), "it was not cached");
    read
}

pub fn write_past_a_cut_off_cache() {
    for crash in [false, true] {
        let mut scene = Scene::new(1, 1);
        let dir = scene.dirs[0];
        let read = cache_absence(&mut scene, A, dir, "f");
        scene.cut_off(A);
        let (write, began) = (scene.begin(B, create(dir, "f")), scene.now());
        scene.run_to_step(
            0,
            |cue| cue.kind == CueKind::Revoke,
            |cluster| cluster.history.unfinished().is_empty(),
        );
        if crash {
            scene.kill(0);
        }
        scene.answer(write).unwrap();
        scene.peek(A, &Caller::root(), &read);
        assert!(scene.now() - began < seconds(2), "it waited for more than one lease");
        scene.end();
    }
}

#[test]
fn a_cut_off_cache_delays_a_writer_for_one_lease_and_is_never_stale_even_if_the_server_dies_mid_revoke() {
    write_past_a_cut_off_cache();
}

#[test]
fn a_client_that_dies_with_the_server_blocks_only_what_it_held_and_is_evicted_at_45_seconds() {
    let mut scene = Scene::new(1, 1);
    let [read_dir, free_dir] =
        ["read", "free"].map(|name| scene.by(C).make(Handle::ROOT, name, Kind::Directory));
    let locked = scene.by(C).make(free_dir, "locked", Kind::File);
    cache_absence(&mut scene, A, read_dir, "f");
    scene.by(A).change(lock(locked));
    let own = scene.own_dir(A, 0);
    let (node, died) = (scene.clients[A], scene.now());
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);

    scene.promptly(B, create(free_dir, "f"), seconds(1));
    assert!(!scene.exists(B, read_dir, "f") && scene.now() - died < seconds(3));
    let (in_own, in_read) = (scene.begin_lookup(B, own, "f"), scene.begin(B, create(read_dir, "f")));
    scene.stays_blocked(in_read, millis(900));
    scene.finish(in_read);
    assert!(scene.now() - died < seconds(2));
    let until_42 = seconds(42) - (scene.now() - died);
    scene.stays_blocked(in_own, until_42);
    assert_eq!(scene.by(B).change(lock(locked)), Outcome::Error(Errno::Again));
    scene.finish(in_own);
    assert!(scene.now() - died < seconds(48));
    scene.promptly(B, lock(locked), seconds(1));
    scene.end();
}

/// Kills rank 0's holder, and starts it again as a standby once its successor is active.
fn replace_holder(scene: &mut Scene) {
    let holder = scene.server(0);
    let down = scene.kill(0);
    scene.await_successor(0, holder);
    scene.lift(down);
}

#[test]
fn frequent_takeovers_do_not_keep_a_dead_client_alive() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    let locked = scene.by(A).make(own, "locked", Kind::File);
    scene.by(A).change(lock(locked));
    let (node, died) = (scene.clients[A], scene.now());
    scene.inflict(Fault::Death(node));
    let mut wanted = None;
    while wanted.is_none_or(|call| !scene.is_answered(call)) {
        assert!(scene.now() - died < seconds(80), "it still has its grant");
        replace_holder(&mut scene);
        wanted.get_or_insert_with(|| scene.begin_lookup(B, own, "f"));
        scene.run_for(seconds(7));
    }
    assert!(scene.now() - died > seconds(45));
    scene.promptly(B, lock(locked), seconds(1));
    scene.end();
}

/// Until the call is answered, or for this long. No holder lives long enough to know that it has caught up.
fn take_over_in_a_loop(scene: &mut Scene, call: CallId, duration: Duration) {
    let end = scene.now() + duration;
    while scene.now() < end && !scene.is_answered(call) {
        replace_holder(scene);
        scene.run_for(millis(1700));
    }
}

#[test]
fn takeovers_two_seconds_apart_keep_a_dead_client_for_ten_minutes_but_not_for_ever() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    replace_holder(&mut scene);
    let wanted = scene.begin_lookup(B, own, "f");
    take_over_in_a_loop(&mut scene, wanted, seconds(590));
    assert!(!scene.is_answered(wanted));
    take_over_in_a_loop(&mut scene, wanted, seconds(900));
    assert!(scene.is_answered(wanted), "it still has its grant");
    scene.end();
}

/// It might be one that needs longer to reach a new holder than any of them lived.
#[test]
fn terms_too_short_to_catch_up_in_do_not_count_towards_the_45_seconds() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(A, 0);
    let stalled = scene.stall_journal(0);
    let made = scene.early(A, create(own, "f"));
    scene.cut_off(A);
    replace_holder(&mut scene);
    scene.lift(stalled);
    let wanted = scene.begin_lookup(B, own, "f");
    take_over_in_a_loop(&mut scene, wanted, seconds(200));
    scene.stays_blocked(wanted, seconds(30));
    scene.heal();
    scene.finish(made);
    assert!(scene.answer(wanted).is_ok() && scene.history.evictions.is_empty());
    scene.end();
}

/// As a starved successor would, it gets to one client's hello every two seconds, and to the last after 80.
#[test]
fn a_client_at_the_back_of_a_long_queue_is_not_evicted() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let crowd: Vec<_> = (0..40).map(|_| scene.add_client(0)).collect();
    crowd.iter().for_each(|&client| _ = scene.exists(client, dir, "f"));
    let queue: Vec<_> = crowd.iter().map(|&client| scene.cut_off(client)).collect();
    scene.fail_over(0);
    for place in queue {
        scene.run_for(seconds(2));
        scene.lift(place);
    }
    assert!(!crowd.into_iter().any(|client| scene.exists(client, dir, "f")));
    assert_eq!(scene.history.evictions, []);
    scene.end();
}

/// The file's link count keeps coming back to one, as a reference's does between jobs.
#[test]
fn a_dead_reader_does_not_hold_up_links_to_a_popular_file() {
    let mut scene = Scene::new(1, 1);
    let (references, work) = (scene.own_dir(C, 0), scene.dirs[0]);
    let genome = scene.by(C).make(references, "genome", Kind::File);
    for change in [link(genome, work, "a"), link(genome, work, "b"), unlink(work, "a"), unlink(work, "b")] {
        scene.by(C).change(change);
    }
    cache_absence(&mut scene, A, references, "f");
    scene.exists(A, references, "genome");
    scene.run_for(seconds(3));
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);

    scene.promptly(B, link(genome, work, "a"), millis(100));
    scene.promptly(B, unlink(work, "a"), millis(100));
    let beside = scene.begin(B, create(references, "f"));
    scene.stays_blocked(beside, millis(800));
    scene.finish(beside);
    scene.end();
}

pub fn return_at_40_seconds() {
    for seed in 0..4 {
        let mut scene = Scene::with(Shape::new(1, 1), seed);
        let dir = scene.dirs[0];
        let locked = scene.by(A).make(dir, "locked", Kind::File);
        scene.by(A).change(lock(locked));
        let own = scene.own_dir(A, 0);
        scene.stall_journal(0);
        let made = scene.early(A, create(own, "f"));
        let away = scene.cut_off(A);
        scene.kill(0);
        scene.run_for(seconds(40));
        scene.lift(away);
        scene.finish(made);
        let kept =
            scene.exists(B, own, "f") && scene.by(B).change(lock(locked)) == Outcome::Error(Errno::Again);
        scene.end();
        assert!(kept);
    }
}

#[test]
fn a_client_that_returns_at_40_seconds_loses_nothing() {
    return_at_40_seconds();
}

#[test]
fn an_evicted_client_that_returns_after_another_takeover_gets_nothing_back() {
    let mut scene = Scene::new(1, 2);
    let own = scene.own_dir(A, 0);
    let locked = scene.by(A).make(own, "locked", Kind::File);
    scene.by(A).change(lock(locked));
    scene.stall_journal(0);
    let made = scene.early(A, create(own, "f"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.run_for(seconds(50));
    scene.promptly(B, create(own, "f"), seconds(1));
    scene.promptly(B, lock(locked), seconds(1));
    scene.fail_over(0);
    scene.lift(away);
    scene.finish(made);
    assert!(scene.is_lost(made));
    let again = scene.serving(A);
    assert_ne!(again, A);
    assert_eq!(scene.by(again).change(lock(locked)), Outcome::Error(Errno::Again));
    scene.end();
}

/// The file follows its name to a rank with which the holder has no session.
#[test]
fn an_open_file_outlives_its_name_a_takeover_and_its_holders_absence() {
    let mut scene = Scene::new(2, 2);
    let (d0, d1) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(B).make(d0, "f", Kind::File);
    let file = scene.by(A).open(file);
    scene.by(B).change(rename((d0, "f"), (d1, "f")));
    scene.by(B).change(unlink(d1, "f"));
    let away = scene.cut_off(A);
    scene.fail_over(0);
    scene.fail_over(1);
    scene.run_for(seconds(30));
    scene.lift(away);
    scene.run_for(seconds(30));
    let read = scene.by(A).read(Read::GetAttr { node: file });
    assert!(matches!(&read, Ok(Value::Attr(attr)) if attr.counts.links == 0), "{read:?}");
    scene.end();
}

/// The successor stands still for most of a minute, and connections break halfway through rejoining.
#[test]
fn a_swamped_successor_evicts_no_live_client() {
    let mut scene =
        Scene::with(Shape { weather: Weather { busy: 0.5, ..Weather::FAIR }, ..Shape::new(1, 1) }, 0);
    let dir = scene.dirs[0];
    let crowd: Vec<_> = (0..30).map(|_| scene.add_client(100)).collect();
    crowd.iter().for_each(|&client| _ = cache_absence(&mut scene, client, dir, "f"));
    let old = scene.server(0);
    scene.kill(0);
    scene.expect("reconnect begins", seconds(5), |cluster| {
        cluster.holder(0) != Some(old) && cluster.phase(0) > Some(rankfs_proto::control::Phase::Replay)
    });
    let (node, with) = (scene.server(0), scene.clients.clone());
    for pause in [seconds(1), seconds(50), seconds(1)] {
        scene.inflict(Fault::Reset { node, with: with.clone() });
        let stuck = scene.inflict(Fault::Pause(node));
        scene.run_for(pause);
        scene.lift(stuck);
        scene.run_for(millis(1));
    }
    scene.promptly(A, create(dir, "f"), seconds(15));
    assert!(
        crowd.into_iter().all(|client| scene.exists(client, dir, "f")) && scene.history.evictions.is_empty()
    );
    scene.end();
}

#[test]
fn an_old_handle_is_forwarded_although_the_files_maker_is_absent() {
    let mut scene = Scene::new(2, 1);
    let (from, to) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(A).make(from, "f", Kind::File);
    scene.own_dir(A, 0);
    scene.by(B).change(rename((from, "f"), (to, "f")));
    let node = scene.clients[A];
    scene.inflict(Fault::Death(node));
    scene.fail_over(0);
    scene.promptly(C, chmod(file, 0o600), seconds(1));
    scene.end();
}

#[test]
fn a_reader_is_not_let_past_an_absent_writer_until_its_eviction_is_durable() {
    let stage = || {
        let mut scene = Scene::new(1, 2);
        let own = scene.own_dir(B, 0);
        scene.stall_journal(0);
        scene.early(B, create(own, "early"));
        let away = scene.cut_off(B);
        scene.fail_over(0);
        // The answer must need no block from the store.
        for dir in [Handle::ROOT, scene.dirs[0]] {
            scene.exists(C, dir, "early");
        }
        let read = scene.begin_lookup(C, own, "early");
        (scene, read, away)
    };
    let (mut rehearsal, read, _) = stage();
    rehearsal.run_for(seconds(30));
    rehearsal.finish(read);

    let (mut scene, read, away) = stage();
    let until_just_before = rehearsal.now() - scene.now() - millis(150);
    scene.stays_blocked(read, until_just_before);
    // After an append, the holder may answer for half a second without its journal.
    scene.by(C).make(Handle::ROOT, "appended", Kind::File);
    scene.stall_journal(0);
    scene.stays_blocked(read, millis(600));
    scene.fail_over(0);
    scene.lift(away);
    scene.end();
}

#[test]
fn an_eviction_that_still_waits_for_the_clients_lease_is_finished_by_a_successor() {
    let mut scene = Scene::new(1, 1);
    let (dir, node) = (scene.dirs[0], scene.clients[B]);
    let file = scene.by(A).make(dir, "f", Kind::File);
    scene.by(B).change(lock(file));
    scene.inflict(Fault::Death(node));
    scene.expel(node, 0);
    scene.run_for(millis(500));
    scene.fail_over(0);
    scene.run_for(seconds(15));
    assert_eq!(scene.by(A).change(lock(file)), Outcome::Done, "the dead client still has its lock");
    scene.end();
}
