//! A holder that has been replaced and does not know it.

use rankfs_proto::{Handle, Kind, control::Phase};
use rankfs_sim::{
    cluster::{Fault, Ways},
    dice::{millis, seconds},
    world::{NodeId, Objects, STORE},
};

use crate::scene::*;

/// From now on `client` and the holder hear nothing from the monitors, nor `client` from any other server, which
/// would tell it of the successor. Returns the holder.
pub fn depose_unawares(scene: &mut Scene, client: usize) -> NodeId {
    let old = scene.server(0);
    for node in [old, scene.clients[client]] {
        let from = scene.monitors.clone();
        scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    }
    let (node, from) =
        (scene.clients[client], scene.servers.iter().copied().filter(|&it| it != old).collect());
    scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    old
}

pub fn read_from_a_deposed_holder() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    assert!(!scene.exists(C, dir, "new"));
    let old = depose_unawares(&mut scene, C);
    let frozen = scene.inflict(Fault::Pause(old));
    scene.stall_journal(0);
    scene.await_successor(0, old);
    scene.by(A).change(create(dir, "new"));
    scene.lift(frozen);
    let read = scene.begin_lookup(C, dir, "new");
    scene.stays_blocked(read, seconds(3));
    scene.heal();
    assert!(scene.answer(read).is_ok());
    scene.end();
}

#[test]
fn a_deposed_holder_serves_no_stale_read() {
    read_from_a_deposed_holder();
}

/// An append that had landed before the seal is acknowledged long after it. That proves the holder's right to answer
/// only what it had been asked by then.
#[test]
fn a_late_acknowledgement_lets_a_deposed_holder_answer_nothing_new() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    assert!(!scene.exists(C, dir, "new"));
    let old = depose_unawares(&mut scene, C);
    let late = scene.inflict(Fault::Isolate { node: old, from: vec![STORE], ways: Ways::In });
    scene.await_successor(0, old);
    scene.by(A).change(create(dir, "new"));
    let read = scene.begin_lookup(C, dir, "new");
    scene.run_for(seconds(1));
    scene.lift(late);
    scene.stays_blocked(read, seconds(3));
    scene.heal();
    assert!(scene.answer(read).is_ok());
    scene.end();
}

/// The old holder's lease is as fresh as can be, and it never hears of the seal.
#[test]
fn a_successor_outwaits_the_lease_of_a_holder_that_still_serves() {
    for seed in 0..10 {
        let mut scene = Scene::with(rankfs_sim::cluster::Shape::new(1, 1), seed);
        let (dir, mut written) = (scene.dirs[0], None);
        assert!(!scene.exists(C, dir, "new"));
        let old = depose_unawares(&mut scene, C);
        scene.expect("a takeover", seconds(10), |cluster| cluster.holder(0) != Some(old));
        scene.block(old, &[STORE]);
        for _ in 0..200 {
            written.get_or_insert_with(|| scene.begin(A, create(dir, "new")));
            scene.begin_lookup(C, dir, "new");
            scene.run_for(millis(5));
        }
        scene.end();
    }
}

/// Some of the fences hang too, as if on the same disk.
#[test]
fn a_journal_that_hangs_stops_only_what_needs_it() {
    let mut scene = Scene::new(1, 1);
    let (dir, own) = (scene.dirs[0], scene.own_dir(A, 0));
    (0..3).for_each(|number| _ = scene.by(A).change(create(own, &format!("earns{number}"))));
    // A new session needs the store.
    scene.exists(C, dir, "absent");
    let hangs =
        ["journal", "fence.0", "fence.1"].map(|it| scene.inflict(Fault::StoreStall(Objects::Named(it))));
    let needs_it = scene.begin(B, create(dir, "safe"));
    for number in 0..14 {
        scene.stays_blocked(needs_it, millis(500));
        let began = scene.now();
        assert!(!scene.exists(C, dir, "absent"));
        scene.early(A, create(own, &format!("f{number}")));
        assert!(scene.now() - began < millis(20));
    }
    hangs.into_iter().for_each(|hang| scene.lift(hang));
    scene.finish(needs_it);
    scene.end();
}

/// A disk that has been cut off from the others may answer reads, from a copy that no successor's seal will reach.
#[test]
fn a_holder_that_can_only_read_the_store_has_no_lease() {
    let mut scene = Scene::new(1, 0);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.exists(C, dir, "absent");
    scene.inflict(Fault::StoreStall(Objects::WritesFrom(holder)));
    scene.run_for(seconds(1));
    let lookup = scene.begin_lookup(C, dir, "absent");
    scene.stays_blocked(lookup, seconds(10));
    scene.end();
}

/// It learns nothing from its appends, and goes on trying the fences.
pub fn read_from_a_deposed_holder_whose_journal_hangs() {
    for is_slow_to_seal in [false, true] {
        let mut scene = Scene::new(1, 1);
        let dir = scene.dirs[0];
        assert!(!scene.exists(C, dir, "new"));
        let old = depose_unawares(&mut scene, C);
        scene.inflict(Fault::StoreStall(Objects::JournalsFrom(old)));
        let slow = is_slow_to_seal.then(|| scene.inflict(Fault::StoreStall(Objects::Named("fence.3"))));
        scene.expect("a takeover", seconds(10), |cluster| cluster.holder(0) != Some(old));
        scene.begin(A, create(dir, "new"));
        for step in 0..150 {
            slow.filter(|_| step == 60).into_iter().for_each(|slow| scene.lift(slow));
            scene.begin_lookup(C, dir, "new");
            scene.run_for(millis(20));
        }
        scene.end();
    }
}

#[test]
fn the_fences_give_a_deposed_holder_no_lease() {
    read_from_a_deposed_holder_whose_journal_hangs();
}

/// The holder's journal stands still for seconds before it is deposed, while it keeps its lease by the fences, and keeps
/// renewing a client's.
pub fn read_a_cache_whose_lease_rests_on_the_fences() {
    // It matters how lately the standby has looked at the fences.
    [2000, 2500, 3000, 3500].map(millis).into_iter().for_each(read_such_a_cache_after);
}

fn read_such_a_cache_after(calm: std::time::Duration) {
    let mut scene = Scene::new(1, 1);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    scene.run_for(calm);
    for _ in 0..2 {
        assert!(!scene.exists(B, dir, "new"));
        scene.run_for(millis(50));
    }
    scene.inflict(Fault::StoreStall(Objects::JournalsFrom(holder)));
    depose_unawares(&mut scene, B);
    let mut making = None;
    for step in 0..250 {
        if scene.holder(0) != Some(holder) {
            making = making.or_else(|| Some(scene.begin(A, create(dir, "new"))));
        }
        scene.begin_lookup(B, Handle::ROOT, &format!("absent{step}"));
        scene.begin_lookup(B, dir, "new");
        scene.run_for(millis(20));
    }
    assert!(making.is_some_and(|call| scene.is_answered(call)));
    scene.end();
}

#[test]
fn a_successor_outwaits_the_caches_that_the_fences_have_kept_alive() {
    read_a_cache_whose_lease_rests_on_the_fences();
}

#[test]
fn a_holder_and_a_client_that_fall_silent_together_cost_under_two_seconds() {
    for offset in (0..200).step_by(20) {
        let mut scene = Scene::new(1, 1);
        let (dir, holder, reader) = (scene.dirs[0], scene.server(0), scene.clients[B]);
        scene.run_for(seconds(5) + millis(offset));
        for _ in 0..2 {
            assert!(!scene.exists(B, dir, "new"));
            scene.run_for(millis(50));
        }
        scene.inflict(Fault::PowerCut(holder));
        scene.inflict(Fault::Pause(reader));
        scene.promptly(A, create(dir, "new"), millis(1900));
        scene.end();
    }
}

/// The standby sees the holder's last frames only once the store is back. By then the reader's cache has long run out.
#[test]
fn the_wait_for_caches_passes_while_the_store_is_silent_too() {
    for offset in (0..200).step_by(20) {
        let mut scene = Scene::new(1, 1);
        let (dir, holder, reader) = (scene.dirs[0], scene.server(0), scene.clients[B]);
        scene.run_for(seconds(5) + millis(offset));
        for _ in 0..2 {
            assert!(!scene.exists(B, dir, "new"));
            scene.run_for(millis(50));
        }
        scene.by(A).make(Handle::ROOT, "last", Kind::File);
        scene.inflict(Fault::PowerCut(holder));
        scene.inflict(Fault::Pause(reader));
        let silence = scene.inflict(Fault::StoreStall(Objects::Named("")));
        scene.run_for(seconds(3));
        scene.lift(silence);
        scene.promptly(A, create(dir, "new"), millis(900));
        scene.end();
    }
}

pub fn write_through_a_deposed_holder() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(C, 0);
    let old = depose_unawares(&mut scene, C);
    let frozen = scene.inflict(Fault::Pause(old));
    let writes: Vec<_> = (0..60).map(|number| scene.begin(C, create(own, &format!("f{number}")))).collect();
    scene.await_successor(0, old);
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "sub", Kind::Directory);
    // Otherwise a refused write of the manifest may happen to stop it first, and the journal's seal goes untested.
    let stalled = scene.inflict(Fault::StoreStall(Objects::Named("manifest")));
    scene.lift(frozen);
    scene.run_for(seconds(3));
    scene.lift(stalled);
    rankfs_sim::promise!(
        !writes.iter().any(|&write| scene.history.records[write].is_finished()),
        "a deposed holder committed"
    );
    scene.end();
}

/// It has enough work waiting to roll its journal, checkpoint and trim.
#[test]
fn a_deposed_holder_commits_nothing() {
    write_through_a_deposed_holder();
}

#[test]
fn a_checkpoint_that_was_under_way_changes_nothing_after_a_takeover() {
    at_every_step(10, |step| {
        let mut scene = Scene::new(1, 1);
        let own = scene.own_dir(C, 0);
        let writes: Vec<_> =
            (0..30).map(|number| scene.begin(C, create(own, &format!("f{number}")))).collect();
        let (old, start) = (scene.server(0), scene.now());
        let reached = scene.run_to_step(
            step,
            |cue| (cue.from, cue.to) == (old, STORE),
            |cluster| cluster.now() - start > millis(100),
        );
        let frozen = scene.inflict(Fault::Pause(old));
        scene.await_successor(0, old);
        writes.into_iter().for_each(|write| _ = scene.finish(write));
        scene.lift(frozen);
        scene.run_for(seconds(1));
        scene.end();
        reached
    });
}

/// Whether it lands before the seal or after, two successors in a row must agree on the journal's end.
#[test]
fn an_append_that_is_held_up_may_land_at_any_step_of_the_takeover() {
    at_every_step(5, |step| {
        let mut scene = Scene::new(1, 2);
        let own = scene.own_dir(A, 0);
        let stall = scene.stall_journal(0);
        let made = scene.early(A, create(own, "late"));
        scene.run_for(millis(10));
        let old = scene.server(0);
        scene.kill(0);
        let reached =
            scene.run_to_step(step, |_| true, |cluster| cluster.history.records[made].is_finished());
        scene.lift(stall);
        scene.await_successor(0, old);
        scene.finish(made);
        scene.fail_over(0);
        assert!(scene.phase(0) == Some(Phase::Active) && scene.exists(B, own, "late"));
        scene.end();
        reached
    });
}
