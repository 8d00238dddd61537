//! Blocks that no file uses are deleted, however many there are and however late they arrive.

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::{Call, Read, SessionId, Value};
use rankfs_proto::{
    BlockId, Caller, Errno, Handle, Kind, RankId,
    block::{Block, BlockName, Place},
    content::{CHUNK_BYTES, Data, Extent},
    control::Action,
    ops::{Change, Outcome, Write},
};
use rankfs_rank::Limits;
use rankfs_sim::{
    check::{history::ClientId, wire::CueKind},
    cluster::{Cluster, Fault, Shape},
    dice::seconds,
    promise,
    world::Objects,
};
use rankfs_store::Store;

use crate::{
    bounds::{has_retired, status},
    scene::*,
};

pub fn reserve(scene: &mut Scene, client: ClientId, rank: RankId, count: u32) -> (Vec<BlockName>, SessionId) {
    let call = scene.begin(client, Change::ReserveBlocks { rank, count });
    let Ok(Value::Changed { outcome: Outcome::Blocks { first, place, .. }, session, .. }) =
        scene.answer(call)
    else {
        panic!("no blocks were reserved")
    };
    ((first.0..).take(count as usize).map(|id| BlockName { place, id: BlockId(id) }).collect(), session)
}

fn upload(scene: &Scene, name: BlockName) {
    assert_eq!(scene.data.create(&name.object(), 0, Bytes::new()).now_or_never(), Some(Ok(())));
}

pub fn stored(cluster: &Cluster) -> usize {
    cluster.data.list("block.").now_or_never().unwrap().unwrap().len()
}

fn commit(scene: &mut Scene, session: SessionId, file: Handle, chunk: u64, block: Block) -> Option<Outcome> {
    let call = begin_commit(scene, session, file, chunk, block);
    scene.finish(call)
}

fn begin_commit(scene: &mut Scene, session: SessionId, file: Handle, chunk: u64, block: Block) -> usize {
    let extents =
        vec![Extent { offset: chunk * CHUNK_BYTES, data: Data::Block { block, skip: 0, length: 1 } }];
    let change = Change::Write { file, write: Write { extents, ..Write::default() } };
    scene.submit(A, Call::Change { caller: Caller::root(), change, session: Some(session) })
}

/// With a block in each chunk.
pub fn make_file(scene: &mut Scene, dir: Handle, name: &str, chunks: u32) -> (Handle, Vec<BlockName>) {
    let file = scene.by(A).make(dir, name, Kind::File);
    let (names, session) = reserve(scene, A, dir.rank, chunks);
    fill(scene, file, &names, session);
    (file, names)
}

pub fn fill(scene: &mut Scene, file: Handle, names: &[BlockName], session: SessionId) {
    for (chunk, &name) in (0..).zip(names) {
        upload(scene, name);
        assert!(matches!(
            commit(scene, session, file, chunk, Block::unreadable(name, 1)),
            Some(Outcome::Node(_))
        ));
    }
}

#[test]
fn a_full_store_frees_a_removed_file_without_the_usual_waits() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    make_file(&mut scene, dir, "big", 3);
    scene.data.set_reserve(1 << 40);
    scene.run_for(seconds(10));
    scene.by(A).change(unlink(dir, "big"));
    expect_stored(&mut scene, 0, 3);
}

fn expect_stored(scene: &mut Scene, blocks: usize, within: u64) {
    scene.run_for(seconds(within));
    promise!(stored(scene) == blocks, "{} blocks are stored, and {blocks} should be", stored(scene));
}

/// A frozen client finishes one upload after another, while the rank that evicted it fails over and then retires.
pub fn upload_long_after_an_eviction() {
    let mut scene = Scene::new(2, 1);
    let dir = scene.dirs[0];
    make_file(&mut scene, dir, "alive", 1);
    let (names, _) = reserve(&mut scene, B, 1, 3);
    let frozen = scene.clients[B];
    scene.inflict(Fault::Death(frozen));
    scene.run_for(seconds(70));
    upload(&scene, names[0]);
    expect_stored(&mut scene, 1, 25);

    scene.fail_over(1);
    upload(&scene, names[1]);
    expect_stored(&mut scene, 1, 45);

    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.expect("the rank retires", seconds(20), |cluster| !cluster.live_ranks().contains(&1));
    scene.run_for(seconds(20));
    upload(&scene, names[2]);
    expect_stored(&mut scene, 1, 100);
    scene.end();
}

#[test]
fn an_evicted_clients_late_uploads_are_swept_up() {
    upload_long_after_an_eviction();
}

#[test]
fn an_id_that_was_released_is_deleted_and_can_join_no_file() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let (file, committed) = make_file(&mut scene, dir, "f", 1);
    let ((own, session), (strangers, _)) = (reserve(&mut scene, A, 0, 3), reserve(&mut scene, B, 0, 1));
    [own[0], own[2], strangers[0]].into_iter().for_each(|name| upload(&scene, name));
    let ids = [own[0], own[1], committed[0], strangers[0]].map(|name| name.id).into();
    assert_eq!(scene.by(A).change(Change::ReleaseBlocks { rank: 0, ids }), Outcome::Done);
    expect_stored(&mut scene, 3, 10);
    upload(&scene, own[1]);
    expect_stored(&mut scene, 3, 20);

    // The audit's reference knows nothing of reservations, so this ends without it.
    for name in [own[0], strangers[0], BlockName { place: Place::of("another"), ..own[2] }] {
        let outcome = commit(&mut scene, session, file, 1, Block::unreadable(name, 1));
        assert_eq!(outcome, Some(Outcome::Error(Errno::Invalid)));
    }
}

#[test]
fn an_id_that_is_released_while_another_rank_prepares_its_commit_joins_no_file() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.dirs[1];
    let file = scene.by(A).make(dir, "f", Kind::File);
    let (names, session) = reserve(&mut scene, A, 0, 1);
    upload(&scene, names[0]);
    let stalled = scene.stall_journal(1);
    let committing = begin_commit(&mut scene, session, file, 0, Block::unreadable(names[0], 1));
    scene.expect("rank 1 prepares", seconds(1), |cluster| cluster.prepared(1) > 0);
    assert_eq!(scene.by(A).change(Change::ReleaseBlocks { rank: 0, ids: vec![names[0].id] }), Outcome::Done);
    scene.lift(stalled);
    assert_eq!(scene.finish(committing), Some(Outcome::Error(Errno::Invalid)));
}

#[test]
fn a_try_that_lands_after_its_blocks_deletion_is_swept_up() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let file = scene.by(A).make(dir, "f", Kind::File);
    let (names, session) = reserve(&mut scene, A, 0, 1);
    upload(&scene, names[0]);
    commit(&mut scene, session, file, 0, Block { resent: true, ..Block::unreadable(names[0], 1) });
    scene.by(A).change(unlink(dir, "f"));
    expect_stored(&mut scene, 0, 20);
    upload(&scene, names[0]);
    expect_stored(&mut scene, 0, 60);
    scene.end();
}

/// Each file has more rows than any one task may touch.
#[test]
fn files_beyond_a_tasks_budget_are_purged_in_steps_and_through_a_takeover() {
    let mut scene = Scene::with(Shape { limits: Limits::tiny(), ..Shape::new(1, 1) }, 0);
    let (dir, chunks) = (scene.dirs[0], Limits::tiny().work.task as u32);
    let files = ["a", "b"].map(|name| make_file(&mut scene, dir, name, chunks).0);
    make_file(&mut scene, dir, "kept", 2);
    ["a", "b"].into_iter().for_each(|name| _ = scene.by(A).change(unlink(dir, name)));
    let is_stale = |scene: &mut Scene, file| {
        scene.by(C).read(Read::Extents { file, first_chunk: 0 }) == Err(Errno::Stale.into())
    };
    scene.expect("a census", seconds(20), |cluster| {
        cluster.cues().iter().any(|cue| cue.kind == CueKind::Census)
    });
    while !is_stale(&mut scene, files[0]) {}
    scene.fail_over(0);
    expect_stored(&mut scene, 2, 30);
    scene.end();
}

#[test]
fn one_object_that_hangs_holds_up_no_other_files_purge() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let (_, stuck) = make_file(&mut scene, dir, "stuck", 1);
    make_file(&mut scene, dir, "next", 3);
    scene.inflict(Fault::StoreStall(Objects::only(&stuck[0].object())));
    scene.by(A).change(unlink(dir, "stuck"));
    expect_stored(&mut scene, 4, 20);
    scene.by(A).change(unlink(dir, "next"));
    expect_stored(&mut scene, 1, 20);
    scene.end();
}

#[test]
fn a_drain_that_waits_for_blocks_to_go_is_stuck_only_while_none_does() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.dirs[1];
    // They are freed at different times, so each block has a job of its own.
    let stalls = ["a", "b"].map(|name| {
        let (_, blocks) = make_file(&mut scene, dir, name, 1);
        let stall = scene.inflict(Fault::StoreStall(Objects::only(&blocks[0].object())));
        scene.by(A).change(unlink(dir, name));
        scene.run_for(seconds(25));
        stall
    });
    scene.order(Action::Drain { rank: 1, heir: 0 });
    scene.run_for(seconds(30));
    let stuck = status(&scene, 1).stuck.concat();
    assert!(stuck.contains("the drain has made no progress") && stuck.contains("deleted files"), "{stuck}");
    scene.lift(stalls[0]);
    scene.run_for(seconds(10));
    assert_eq!(status(&scene, 1).stuck, [""; 0]);
    scene.lift(stalls[1]);
    scene.expect("the drain ends", seconds(20), |cluster| has_retired(cluster, 1));
    scene.end();
}

fn expect_a_stray_to_go(mut scene: Scene, stray: &str) {
    scene.data.create(stray, 0, vec![1; 100].into()).now_or_never().unwrap().unwrap();
    scene.run_for(seconds(900));
    assert!(scene.data.load(stray).now_or_never().unwrap().is_err(), "H1751 is open");
}

#[test]
#[should_panic(expected = "H1751 is open")]
fn an_object_under_an_id_that_was_never_reserved_is_deleted() {
    use rankfs_proto::{
        BlockId,
        block::{BlockName, Place},
    };

    expect_a_stray_to_go(Scene::new(1, 0), &BlockName { place: Place(7), id: BlockId(1 << 30) }.object());
}

#[test]
#[should_panic(expected = "H1751 is open")]
fn an_object_under_the_id_of_a_freed_block_is_deleted() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let (_, blocks) = make_file(&mut scene, dir, "freed", 1);
    scene.by(A).change(unlink(dir, "freed"));
    expect_stored(&mut scene, 0, 30);
    expect_a_stray_to_go(scene, &blocks[0].object());
}
