//! Small files in packs, through repacking, takeovers, migrations and drains. Each script's end reads every file
//! back, and looks for packs that were lost or leaked.

use bytes::Bytes;
use futures::FutureExt;
use rankfs_client::machine::Read;
use rankfs_proto::{
    Handle, Kind,
    content::{Data, Extent},
    control::{Action, RankCounters},
    ops::{Change, SetAttr, Write},
};
use rankfs_sim::{
    check::wire::{Cue, CueKind},
    cluster::{Cluster, Fault},
    dice::seconds,
    world::{Objects, Verb},
};
use rankfs_store::Store;

use crate::{
    bounds::{has_retired, status},
    scene::*,
};

const FILES: u8 = 24;

fn counters(cluster: &Cluster) -> RankCounters {
    status(cluster, 1).counters
}

fn packs_of_rank_1(cluster: &Cluster) -> Vec<String> {
    cluster.data.list("rank.1.").now_or_never().unwrap().unwrap()
}

/// A directory on rank 1, whose files are all in packs.
fn with_packed_files() -> (Scene, Handle, Vec<Handle>) {
    let mut scene = Scene::new(2, 1);
    let dir = scene.own_dir(A, 1);
    let write = |number: u8| {
        let file = scene.by(A).make(dir, &format!("f{number}"), Kind::File);
        let bytes = Bytes::from_iter((0..20).map(|at| at ^ number));
        let extents = vec![Extent { offset: 0, data: Data::Inline(bytes) }];
        scene.by(A).change(Change::Write { file, write: Write { extents, ..Write::default() } });
        file
    };
    let files = (0..FILES).map(write).collect();
    scene.churn(A, dir);
    assert!(counters(&scene).live_pack_bytes > u64::from(FILES) * 20);
    (scene, dir, files)
}

#[test]
fn a_holder_that_dies_or_pauses_at_any_step_of_repacking_loses_and_leaks_nothing() {
    at_every_step(20, |step| {
        let (mut scene, dir, files) = with_packed_files();
        let (before, old_packs, holder) =
            (counters(&scene).live_pack_bytes, packs_of_rank_1(&scene), scene.server(1));
        for (_, &node) in files.iter().enumerate().filter(|(number, _)| number % 3 != 0) {
            scene.begin(A, Change::SetAttr { node, set: SetAttr { size: Some(0), ..SetAttr::default() } });
        }
        for number in 0..30 {
            scene.begin(A, create(dir, &format!("later{number}")));
        }
        scene.expect("dead bytes are found", seconds(20), |cluster| counters(cluster).dead_pack_bytes > 0);
        let is_write = |cue: &Cue| {
            cue.from == holder
                && matches!(cue.kind, CueKind::Stored(Verb::Create | Verb::Swap | Verb::Delete))
        };
        let is_repacked = |cluster: &Cluster| {
            let left = packs_of_rank_1(cluster);
            old_packs.iter().filter(|pack| left.contains(pack)).count() <= 2
        };
        let reached = scene.run_to_step(step, is_write, is_repacked);
        scene.inflict(if step % 2 == 0 { Fault::Kill(holder) } else { Fault::Pause(holder) });
        scene.await_successor(1, holder);
        scene.churn(A, dir);
        scene.expect("the space comes back", seconds(20), |cluster| {
            counters(cluster).live_pack_bytes + counters(cluster).dead_pack_bytes < before * 2 / 3
        });
        scene.end();
        reached
    });
}

#[test]
fn packed_files_follow_their_directory_and_a_drained_rank_leaves_no_pack() {
    for drains in [false, true] {
        let (mut scene, dir, _) = with_packed_files();
        // The successor has no pack cached.
        scene.fail_over(1);
        scene.heal();
        if drains {
            scene.order(Action::Drain { rank: 1, heir: 0 });
            scene.expect("the rank retires", seconds(60), |cluster| has_retired(cluster, 1));
        } else {
            scene.by(C).change(Change::Move { dir, to: 0, pinned: true });
            scene.by(C).await_move(dir, 0);
            let left_behind = scene.dirs[1];
            (0..3).for_each(|_| scene.churn(A, left_behind));
        }
        assert_eq!(packs_of_rank_1(&scene), [] as [String; 0], "{drains}");
        scene.end();
    }
}

#[test]
fn a_pack_that_lands_after_its_rank_has_retired_is_deleted_by_the_last_heir() {
    let mut scene = Scene::new(3, 1);
    for (rank, heir) in [(1, 2), (2, 0)] {
        scene.order(Action::Drain { rank, heir });
        scene.expect("the rank retires", seconds(60), |cluster| has_retired(cluster, rank));
    }
    scene.fail_over(0);
    // As a holder of rank 1 leaves them that wakes only now.
    for (pool, kind) in [(&scene.metadata, "marker"), (&scene.data, "pack")] {
        let name = format!("rank.1.{kind}.00000001.00000099.0");
        pool.create(&name, 1, Bytes::new()).now_or_never().unwrap().unwrap();
    }
    scene.expect("the pack is deleted", seconds(60), |cluster| packs_of_rank_1(cluster).is_empty());
    scene.end();
}

#[test]
fn names_change_and_small_files_are_deleted_while_the_data_pool_hangs() {
    let (mut scene, dir, _) = with_packed_files();
    scene.fail_over(1);
    scene.inflict(Fault::StoreStall(Objects::Named(".pack.")));
    let inodes = counters(&scene).inodes;
    (0..FILES).for_each(|number| scene.promptly(A, unlink(dir, &format!("f{number}")), seconds(3)));
    scene.expect("they are purged", seconds(60), |cluster| {
        counters(cluster).inodes <= inodes - u64::from(FILES)
    });
    scene.churn(A, dir);
    scene.end();
}

#[test]
fn a_holder_that_cannot_reach_its_packs_is_replaced_only_by_a_standby_that_can() {
    for is_alone in [true, false] {
        let (mut scene, _, files) = with_packed_files();
        scene.add_server();
        scene.run_for(seconds(5));
        scene.fail_over(1);
        let (holder, epoch) = (scene.server(1), scene.epoch(1));
        let packs = if is_alone { Objects::PacksFrom(holder) } else { Objects::Named("pack") };
        scene.inflict(Fault::StoreStall(packs));
        let read = scene.begin_read(C, Read::Extents { file: files[0], first_chunk: 0 });
        scene.run_for(seconds(20));
        assert_eq!(scene.is_answered(read), is_alone);
        scene.run_for(seconds(60));
        assert_eq!(scene.epoch(1), epoch + u64::from(is_alone));
        scene.end();
    }
}

#[test]
fn of_two_standbys_the_one_that_reaches_the_packs_gets_the_rank() {
    for sound in 0..2 {
        let (mut scene, _, files) = with_packed_files();
        scene.add_server();
        scene.add_server();
        scene.run_for(seconds(5));
        scene.fail_over(1);
        scene.run_for(seconds(5));
        let (sound, epoch) = (scene.status().standbys[sound].pid as usize, scene.epoch(1));
        for server in scene.servers.clone().into_iter().filter(|&server| server != sound) {
            scene.inflict(Fault::StoreStall(Objects::PacksFrom(server)));
        }
        let read = scene.begin_read(C, Read::Extents { file: files[0], first_chunk: 0 });
        scene.run_for(seconds(30));
        assert!(scene.is_answered(read));
        scene.run_for(seconds(100));
        assert_eq!((scene.server(1), scene.epoch(1)), (sound, epoch + 1));
        scene.end();
    }
}
