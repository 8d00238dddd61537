//! A job's steps keep their order across ranks, and it does not wait for a dead rank that it no longer needs.

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::{Call, Value};
use rankfs_proto::{Caller, Handle, Kind, ops::Change};
use rankfs_sim::{
    check::{history::CallId, wire::CueKind},
    cluster::{Cluster, Fault, make},
    dice::{millis, seconds},
    promise,
    world::Objects,
};
use rankfs_store::Store;

use crate::scene::*;

const DOCUMENT: &str = "deposits.1";
/// A document with no entry is shorter than this, and any entry is longer.
const EMPTY_BYTES: usize = 16;

fn job() -> Caller {
    Caller { process_group: Some(1), ..Caller::root() }
}

pub fn step(scene: &mut Scene, change: Change) -> CallId {
    scene.submit(A, Call::Change { caller: job(), change, session: None })
}

fn document(scene: &Scene) -> Option<Bytes> {
    Some(scene.metadata.load(DOCUMENT).now_or_never()?.ok()?.0)
}

/// A job has made `dir/copy` at rank 1, whose holder has then died without journaling that. `d0/original` is safe.
struct Copied {
    scene: Scene,
    dir: Handle,
    copy: CallId,
}

fn copy_to_a_dying_rank() -> Copied {
    let mut scene = Scene::new(2, 0);
    let (home, dir) = (scene.dirs[0], scene.own_dir(A, 1));
    scene.by(A).make(home, "original", Kind::File);
    scene.by(A).make(dir, "old", Kind::File);
    scene.stall_journal(1);
    // The job's step builds on a stranger's.
    scene.early(A, rename((dir, "old"), (dir, "new")));
    let copy = step(&mut scene, rename((dir, "new"), (dir, "copy")));
    assert!(matches!(scene.answer(copy), Ok(Value::Changed { early: true, .. })));
    scene.kill(1);
    Copied { scene, dir, copy }
}

fn remove_the_original(scene: &mut Scene) -> CallId {
    let home = scene.dirs[0];
    step(scene, unlink(home, "original"))
}

/// It goes on, and its node then dies before rank 1 is back.
fn pass_the_dead_rank_and_die() -> Copied {
    let mut copied = copy_to_a_dying_rank();
    let scene = &mut copied.scene;
    let removal = remove_the_original(scene);
    let (home, node) = (scene.dirs[0], scene.clients[A]);
    let sync = scene.submit(A, Call::Sync { caller: job(), of: Some(home) });
    scene.expect("the job goes on", millis(300), |cluster| {
        [removal, sync].iter().all(|&call| cluster.history.records[call].is_finished())
    });
    scene.inflict(Fault::Death(node));
    copied
}

fn has_the_copy_after_the_eviction(Copied { mut scene, dir, copy }: Copied) {
    let lookup = scene.begin_lookup(B, dir, "copy");
    scene.expect("the client is evicted", seconds(70), |cluster| {
        cluster.history.records[lookup].reply.is_some()
    });
    promise!(scene.answer(lookup).is_ok(), "the original is gone, and so is its copy");
    scene.heal();
    scene.finish(copy);
    scene.run_for(seconds(25));
    assert!(
        document(&scene).is_none_or(|stored| stored.len() < EMPTY_BYTES),
        "the deposit was never swept away"
    );
    scene.end();
}

pub fn die_after_passing_a_dead_rank() {
    let mut copied = pass_the_dead_rank_and_die();
    copied.scene.add_server();
    has_the_copy_after_the_eviction(copied);
}

#[test]
fn a_job_passes_a_dead_rank_at_once_and_its_step_there_outlives_its_node() {
    die_after_passing_a_dead_rank();
}

#[test]
fn a_holder_may_die_at_any_step_of_replaying_a_deposit() {
    at_every_step(3, |at| {
        let mut copied = pass_the_dead_rank_and_die();
        let scene = &mut copied.scene;
        let first = scene.add_server();
        scene.run_for(seconds(3));
        scene.add_server();
        let lookup = scene.begin_lookup(B, copied.dir, "copy");
        let closes = |cluster: &Cluster| {
            cluster.metadata.guard(DOCUMENT).now_or_never().unwrap().unwrap().position > 0
        };
        scene.expect("the document is closed", seconds(70), closes);
        let is_over = |cluster: &Cluster| cluster.history.records[lookup].reply.is_some();
        let was_reached =
            scene.run_to_step(at, |cue| cue.from == first && matches!(cue.kind, CueKind::Stored(_)), is_over);
        scene.fail_over(1);
        has_the_copy_after_the_eviction(copied);
        was_reached
    });
}

/// The client reaches rank 0 and not rank 1's successor, which evicts it before the job's next step.
pub fn deposit_after_the_eviction() {
    let Copied { mut scene, dir, copy } = copy_to_a_dying_rank();
    let away = scene.cut_off(A);
    let successor = scene.add_server();
    let lookup = scene.begin_lookup(B, dir, "copy");
    scene.expect("the client is evicted", seconds(70), |cluster| {
        cluster.history.records[lookup].reply.is_some()
    });
    let node = scene.clients[A];
    let apart = scene.block(node, &[successor]);
    scene.lift(away);
    let removal = remove_the_original(&mut scene);
    scene.run_for(seconds(5));
    scene.lift(apart);
    scene.finish(copy);
    scene.finish(removal);
    let home = scene.dirs[0];
    assert!(scene.is_lost(copy) && scene.exists(B, home, "original"));
    scene.end();
}

#[test]
fn a_deposit_that_comes_after_the_eviction_is_refused_and_the_original_stays() {
    deposit_after_the_eviction();
}

#[test]
fn a_job_waits_while_no_deposit_can_be_stored() {
    let Copied { mut scene, .. } = copy_to_a_dying_rank();
    let stall = scene.inflict(Fault::StoreStall(Objects::only(DOCUMENT)));
    let removal = remove_the_original(&mut scene);
    scene.stays_blocked(removal, seconds(5));
    scene.lift(stall);
    scene.expect("the job goes on", seconds(2), |cluster| cluster.history.records[removal].is_finished());
    scene.end();
}

#[test]
fn a_document_that_cannot_be_read_holds_up_the_eviction_and_loses_nothing() {
    let mut copied = pass_the_dead_rank_and_die();
    let scene = &mut copied.scene;
    let rot = scene.inflict(Fault::Rot { object: DOCUMENT.to_owned(), readers: Vec::new() });
    scene.add_server();
    let lookup = scene.begin_lookup(B, copied.dir, "copy");
    scene.stays_blocked(lookup, seconds(70));
    assert!(scene.situation().contains(DOCUMENT), "{}", scene.situation());
    scene.lift(rot);
    has_the_copy_after_the_eviction(copied);
}

#[test]
fn a_client_that_comes_back_replays_what_it_has_deposited_only_once() {
    let mut copied = pass_the_dead_rank_and_die();
    copied.scene.heal();
    has_the_copy_after_the_eviction(copied);
}

/// The client reaches all but rank 1's successor, which replays its deposited `mkdir` and does not evict it.
pub fn cache_a_directory_that_a_deposit_makes() {
    let mut scene = Scene::new(2, 0);
    let (home, own) = (scene.dirs[0], scene.own_dir(A, 1));
    scene.exists(B, own, "opens the session");
    scene.exists(C, own, "opens the session");
    scene.run_for(millis(1500));
    scene.by(A).make(own, "warm", Kind::File);
    scene.stall_journal(1);
    let made = scene.early(A, make(own, "task", Kind::Directory));
    let task = scene.made(made);
    scene.kill(1);
    let sync = scene.submit(A, Call::Sync { caller: job(), of: Some(home) });
    scene.finish(sync);
    let (node, successor) = (scene.clients[A], scene.add_server());
    let apart = scene.block(node, &[successor]);

    let done = scene.begin(B, create(task, "done"));
    scene.expect("the deposit is replayed", seconds(70), |cluster| {
        cluster.history.records[done].is_finished()
    });
    scene.lift(apart);
    scene.finish(made);
    assert!(!scene.history.was_ever_evicted(A));
    scene.exists(A, own, "renews the lease");
    promise!(scene.exists(A, task, "done"), "a client that was cut off does not see a synced name");
    scene.end();
}

#[test]
fn a_client_whose_deposit_was_replayed_for_it_sees_later_changes() {
    cache_a_directory_that_a_deposit_makes();
}

#[test]
fn a_scan_waits_for_the_deposits_of_a_dead_client() {
    let mut copied = pass_the_dead_rank_and_die();
    let scene = &mut copied.scene;
    scene.add_server();
    let last_record = scene.begin_scan(C, 1);
    scene.stays_blocked(last_record, seconds(30));
    scene.expect("the client is evicted for the scan", seconds(40), |cluster| {
        cluster.history.records[last_record].reply.is_some()
    });
    has_the_copy_after_the_eviction(copied);
}
