//! Tails of file contents, which leave the tables for packs in the data pool.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::FutureExt;
use rand::{Rng, seq::SliceRandom};
use rankfs_database::{
    ContentsRoom, Key, Tuning, Value,
    inspect::{Inspector, PackReport},
};
use rankfs_store::{MemoryStore, Store};

use crate::world::World;

const HEAD: usize = 3;
pub const FILE_BYTES: usize = 1000;

pub fn head_length(_: &[u8], value: &[u8]) -> usize {
    value.len().min(HEAD)
}

/// A pack has 16 files, and a checkpoint two packs.
pub fn tuning() -> Tuning {
    Tuning {
        cache_bytes: 1 << 20,
        memtable_bytes: 8000,
        checkpoint_bytes: 32_000,
        segment_bytes: 32_000,
        unsent_bytes: 16_000,
        block_bytes: 512,
        object_bytes: 2000,
        bytes_per_sample: 200,
        pack_bytes: 16_000,
        pack_cache_bytes: 40_000,
        page_bytes: 512,
        read_ahead_bytes: 8192,
        unsent_contents_bytes: 4000,
        ..Tuning::tiny()
    }
}

fn file(number: u32) -> Key {
    Key::from_slice(&number.to_be_bytes())
}

pub fn put(world: &mut World, holder: usize, number: u32, exists: bool) {
    world.run_until(|world| !world.database(holder).throttled());
    let contents = exists.then(|| (0..FILE_BYTES).map(|_| world.rng.random()).collect());
    world.commit(holder, vec![(file(number), contents)]);
    world.run(3);
}

/// Pushes all that was written out of the journal, and lets the work that follows end.
fn settle(world: &mut World, holder: usize) {
    for _ in 0..world.tuning.checkpoint_bytes / 100 + 1 {
        world.run_until(|world| !world.database(holder).throttled());
        world.commit(holder, vec![(Key::from_elem(0xfe, 100), Some(Value::new()))]);
        world.step();
    }
    world.run(4000);
}

pub fn with_files(seed: u64, files: u32) -> (World, usize) {
    let mut world = World::new(seed, tuning());
    world.head_length = head_length;
    let holder = world.cold_takeover();
    (0..files).for_each(|number| put(&mut world, holder, number, true));
    settle(&mut world, holder);
    (world, holder)
}

fn names(store: &MemoryStore) -> BTreeSet<String> {
    store.list("").now_or_never().unwrap().unwrap().into_iter().collect()
}

fn load(store: &MemoryStore, name: &str) -> Bytes {
    store.load(name).now_or_never().unwrap().unwrap().0
}

fn replace(store: &MemoryStore, name: &str, bytes: Option<Bytes>) {
    store.delete(name).now_or_never().unwrap().unwrap();
    bytes.into_iter().for_each(|bytes| store.create(name, 1, bytes).now_or_never().unwrap().unwrap());
}

fn packed_bytes(world: &World) -> usize {
    names(&world.data).iter().map(|name| load(&world.data, name).len()).sum()
}

fn operations_on_packs(world: &World, wanted: &str) -> usize {
    world.log.iter().filter(|(_, verb, name, _)| *verb == wanted && name.contains(".pack.")).count()
}

fn inspector(world: &World) -> Inspector {
    Inspector::open(Arc::new(world.store.clone()), 3).now_or_never().unwrap().unwrap().unwrap()
}

fn verify(world: &World) -> PackReport {
    inspector(world).tables(|_, _| {}).now_or_never().unwrap().unwrap();
    inspector(world).verify_packs::<usize>(Arc::new(world.data.clone())).now_or_never().unwrap().unwrap()
}

/// Ends the faults, and waits until the data pool has exactly the packs that the tables point into.
pub fn assert_no_pack_is_leaked(world: &mut World, holder: usize) {
    world.faults = 0;
    (0..world.nodes.len()).filter(|node| *node != holder).for_each(|node| world.kill(node));
    world.run_until(|world| world.queue.lock().iter().all(|operation| operation.node == holder));
    world.stragglers.drain(..).for_each(|straggler| straggler());
    world.run_until(|world| {
        world.run(50);
        let used = inspector(world).packs().filter(|(_, live)| *live > 0).map(|(name, _)| name).collect();
        names(&world.data) == used
    });
    assert_eq!(verify(world).lost, []);
}

fn try_get(world: &mut World, holder: usize, number: u32) -> Option<()> {
    world.try_read(holder, |database| database.get(&file(number)).map(drop))
}

#[test]
fn tails_are_written_once_and_no_table_or_listing_needs_them() {
    let (mut world, holder) = with_files(1, 1000);
    let sizes = world.database(holder).sizes();
    assert!(sizes.table_bytes < 100 * 1000 && sizes.live_pack_bytes > 1000 * FILE_BYTES as u64, "{sizes:?}");
    assert!(world.log.iter().any(|(_, verb, name, _)| *verb == "delete" && name.contains("table")));
    assert_eq!(operations_on_packs(&world, "create"), names(&world.data).len());
    assert_eq!(world.objects("marker"), [] as [String; 0]);

    let (successor, mut heads, mut next) = (world.cold_takeover(), 0, Some(file(0)));
    while let Some(from) = next {
        let mut count = |_: &[u8], head: &[u8]| {
            heads += usize::from(head.len() == HEAD);
            true
        };
        next =
            world.retry(successor, |database| database.scan_heads(&from, &file(1000), &mut count)).unwrap();
    }
    assert_eq!((heads, operations_on_packs(&world, "read")), (1000, 0));
    world.check_everything(successor);
}

#[test]
fn the_data_pool_shows_no_contents() {
    let (mut world, holder) = with_files(1, 0);
    let contents: Value = (0..FILE_BYTES).map(|_| world.rng.random()).collect();
    world.commit(holder, vec![(file(1), Some(contents.clone())), (file(2), Some(contents.clone()))]);
    settle(&mut world, holder);
    let pack = load(&world.data, &names(&world.data).pop_first().unwrap());
    let pieces: BTreeSet<_> = pack.windows(8).collect();
    assert!(pack.len() > 2 * FILE_BYTES && !contents.windows(8).any(|piece| pieces.contains(piece)));
    assert_eq!(pieces.len(), pack.len() - 7, "two files with the same contents look alike");
}

#[test]
fn neighbours_are_read_together_in_any_order_and_a_lone_file_by_itself() {
    let (mut world, _) = with_files(1, 400);
    let holder = world.cold_takeover();
    world.check_get(holder, &file(300));
    assert!(world.database(holder).sizes().cache_bytes < 8192);
    let mut directory: Vec<u32> = (100..130).collect();
    directory.shuffle(&mut world.rng);
    let before = operations_on_packs(&world, "read");
    directory.into_iter().for_each(|number| world.check_get(holder, &file(number)));
    assert!(operations_on_packs(&world, "read") - before <= 10);
}

#[test]
fn a_flood_of_contents_leaves_the_tables_cached_and_stays_within_its_own_cache() {
    let (mut world, _) = with_files(1, 1000);
    // The scrub reads past the cache, and a scan can set a merge off, so both are got out of the way.
    world.tuning.scrub_within *= 10_000;
    let holder = world.cold_takeover();
    world.check_everything(holder);
    world.run(3000);
    world.log.clear();
    (0..1000).for_each(|number| world.check_get(holder, &file(number)));
    assert_eq!(world.log.iter().find(|(_, _, name, _)| name.contains("table")), None);
    world.run(300);
    let sizes = world.database(holder).sizes();
    assert!(sizes.cache_bytes < 3 * sizes.table_bytes + 40_000, "{sizes:?}");
}

#[test]
fn space_comes_back_after_nine_files_in_ten_are_deleted() {
    let (mut world, holder) = with_files(1, 2000);
    let mut files: Vec<u32> = (0..2000).collect();
    files.shuffle(&mut world.rng);
    files[200..].iter().for_each(|number| put(&mut world, holder, *number, false));
    settle(&mut world, holder);
    assert!(packed_bytes(&world) <= 2 * 200 * FILE_BYTES, "{}", packed_bytes(&world));
    let sizes = world.database(holder).sizes();
    assert_eq!(sizes.live_pack_bytes + sizes.dead_pack_bytes, packed_bytes(&world) as u64);
    world.check_everything(holder);
    assert_no_pack_is_leaked(&mut world, holder);
}

/// Half of the files are deleted, and the first pack that is to be emptied has just been read.
fn while_repacking(seed: u64, prepare: impl FnOnce(&mut World)) -> (World, usize) {
    let (mut world, holder) = with_files(seed, 300);
    prepare(&mut world);
    world.commit(holder, (0..300).step_by(2).map(|number| (file(number), None)).collect());
    world.commit(holder, vec![(Key::from_elem(0xfe, 32_000), None)]);
    world.run_until(|world| operations_on_packs(world, "read") > 0);
    (world, holder)
}

#[test]
fn a_holder_that_dies_or_freezes_at_any_step_of_repacking_loses_and_leaks_nothing() {
    for steps in 0..60 {
        let (mut world, first) = while_repacking(steps as u64, |_| {});
        world.run(steps * 2);
        if steps % 2 == 0 {
            world.kill(first)
        } else {
            world.nodes[first].frozen = true
        }
        let second = world.cold_takeover();
        world.run(3000);
        world.nodes[first].frozen = false;
        world.run(100);
        world.check_everything(second);
        assert_no_pack_is_leaked(&mut world, second);
        assert!(packed_bytes(&world) < 250 * FILE_BYTES, "{steps}: {}", packed_bytes(&world));
    }
}

#[test]
fn the_markers_of_stray_packs_go_in_the_end() {
    let (mut world, first) = while_repacking(1, |_| {});
    world.run_until(|world| !world.objects("marker").is_empty());
    world.kill(first);
    world.tuning.watch_strays_for = 30 * world.tuning.tidy_after;
    world.cold_takeover();
    world.run(25_000);
    assert_eq!(world.objects("marker").len(), 1);
    world.run_until(|world| world.objects("marker").is_empty());
}

#[test]
fn a_holder_that_wakes_after_its_rank_has_retired_leaves_no_pack() {
    let (mut world, first) = while_repacking(1, |_| {});
    world.hanging = Some(("create", ".pack.".into()));
    world.run_until(|world| !world.objects("marker").is_empty());
    world.run(100);
    (world.nodes[first].frozen, world.hanging) = (true, None);
    let last = world.cold_takeover();
    world.commit(last, (0..300).map(|number| (file(number), None)).collect());
    settle(&mut world, last);
    world.run_until(|world| world.database(last).shed_packs());
    assert_eq!(names(&world.data), BTreeSet::new());
    world.kill(last);
    let mut heir = World::new(1, tuning());
    (heir.store, heir.data, heir.rank) = (world.store.clone(), world.data.clone(), 0);
    let holder = heir.cold_takeover();
    heir.database(holder).look_after([world.rank].into());
    // The heir finds the marker before the pack has come, and must keep it.
    heir.run(5000);
    world.nodes[first].frozen = false;
    world.run(1000);
    assert!(!names(&world.data).is_empty());
    heir.run(25_000);
    assert!(names(&world.data).is_empty(), "a pack has outlived its rank");
    heir.now = heir.now + heir.tuning.watch_strays_for;
    heir.run_until(|_| world.objects("marker").is_empty());
}

#[test]
fn an_heir_deletes_the_journal_and_the_removed_snapshot_of_a_rank_that_has_retired() {
    let (mut world, last) = with_files(1, 100);
    let mut of_the_first = BTreeSet::new();
    for id in [1, 2] {
        world.database(last).take_snapshot(id);
        settle(&mut world, last);
        if id == 1 {
            of_the_first = names(&world.data);
        }
        (0..100).for_each(|number| put(&mut world, last, number, id == 1));
    }
    settle(&mut world, last);
    world.run_until(|world| world.database(last).shed_packs());
    world.run(2000);
    let (packs, ledgers) = (names(&world.data), world.objects("ledger"));
    world.hanging = Some(("delete", String::new()));
    world.database(last).remove_snapshot(2);
    world.run(2000);
    world.nodes[last].frozen = true;
    assert!(packs == names(&world.data) && packs != of_the_first && ledgers == world.objects("ledger"));

    let mut heir = World::new(1, tuning());
    (heir.store, heir.data, heir.rank) = (world.store.clone(), world.data.clone(), 0);
    let holder = heir.cold_takeover();
    heir.database(holder).look_after([world.rank].into());
    heir.run_until(|_| world.objects("journal").is_empty());
    assert_eq!((names(&world.data), world.objects("ledger").len() < ledgers.len()), (of_the_first, true));
}

#[test]
fn damage_costs_only_the_files_that_it_touches_and_ends_when_the_pack_is_restored() {
    for (harm, lost) in
        [("flip", 1), ("cut", 2), ("delete", 16), ("swap", 16), ("unreadable", 16), ("bad sector", 1)]
    {
        let (mut world, _) = with_files(1, 100);
        let packs: Vec<_> = names(&world.data).into_iter().collect();
        let sound = load(&world.data, &packs[0]);
        let harmed = match harm {
            "flip" => Some([&sound[..5000], &[!sound[5000]], &sound[5001..]].concat().into()),
            "cut" => Some(sound.slice(..sound.len() - 1500)),
            "swap" => Some(load(&world.data, &packs[2])),
            "unreadable" | "bad sector" => Some(sound.clone()),
            _ => None,
        };
        replace(&world.data, &packs[0], harmed);
        if harm == "unreadable" {
            world.data.make_unreadable(&packs[0]).unwrap();
        } else if harm == "bad sector" {
            world.data.make_unreadable_at(&packs[0], 5000..5001).unwrap();
        }
        let holder = world.cold_takeover();
        let unreadable: Vec<_> =
            (0..100).filter(|n| try_get(&mut world, holder, *n).is_none()).map(file).collect();
        assert_eq!((unreadable.len(), world.halted(holder)), (lost, None), "{harm}");
        assert!(verify(&world).lost.into_iter().map(|lost| lost.key).eq(unreadable));
        assert!(world.database(holder).trouble().unwrap().contains(&packs[0]));

        replace(&world.data, &packs[0], Some(sound));
        world.run(1200);
        world.check_everything(holder);
        assert_eq!(world.database(holder).trouble(), None);
    }
}

#[test]
fn repacking_leaves_a_damaged_pack_to_be_restored_and_empties_the_others() {
    let mut saved = None;
    let (mut world, holder) = while_repacking(1, |world| {
        let name = names(&world.data).pop_first().unwrap();
        saved = Some((name.clone(), load(&world.data, &name)));
        replace(&world.data, &name, None);
    });
    world.run(4000);
    assert!(packed_bytes(&world) < 170 * FILE_BYTES && verify(&world).lost.len() == 8);
    let (name, bytes) = saved.unwrap();
    replace(&world.data, &name, Some(bytes));
    world.run(1200);
    world.check_everything(holder);
}

#[test]
fn checkpoints_go_on_while_the_data_pool_is_full_or_silent_and_the_tails_move_out_later() {
    for is_silent in [false, true] {
        let (mut world, holder) = with_files(1, 0);
        world.hanging = is_silent.then(|| ("create", ".pack.".to_owned()));
        world.data.set_capacity(0);
        (0..200).for_each(|number| put(&mut world, holder, number, true));
        settle(&mut world, holder);
        let database = world.database(holder);
        assert_eq!(database.room_for_contents(true), ContentsRoom::None);
        assert!(database.trouble().unwrap().contains("data pool") && database.sizes().table_bytes > 200_000);

        world.hanging = None;
        world.data.set_capacity(1 << 30);
        world.run_until(|world| world.database(holder).room_for_contents(true) == ContentsRoom::Now);
        (0..200).step_by(4).for_each(|number| put(&mut world, holder, number, false));
        settle(&mut world, holder);
        assert!(world.database(holder).sizes().table_bytes < 30_000);
        world.check_everything(holder);
        assert_no_pack_is_leaked(&mut world, holder);
    }
}

#[test]
fn contents_wait_while_there_is_still_room_for_other_changes() {
    let (mut world, holder) = with_files(1, 0);
    world.hanging = Some(("swap", "manifest".to_owned()));
    for number in 0..200 {
        world.run(5);
        if world.database(holder).room_for_contents(true) == ContentsRoom::Now {
            put(&mut world, holder, number, true);
        }
    }
    let database = world.database(holder);
    assert_eq!((database.room_for_contents(true), database.throttled()), (ContentsRoom::Soon, false));
    assert!(database.sizes().journal_bytes < 2 * 32_000 + 8000);
}

#[test]
fn small_packs_do_not_pile_up() {
    let mut world = World::new(1, Tuning { checkpoint_bytes: 1000, tables_per_rank: 4, ..tuning() });
    world.head_length = head_length;
    let holder = world.cold_takeover();
    for number in 0..200 {
        put(&mut world, holder, number, true);
        world.run(30);
    }
    assert!(operations_on_packs(&world, "create") > 100 && names(&world.data).len() < 50);
    world.check_everything(holder);
}

#[test]
fn a_quiet_rank_frees_the_packs_of_deleted_files_even_if_its_predecessor_deleted_them() {
    for is_taken_over in [false, true] {
        let (mut world, mut holder) = with_files(1, 100);
        (0..100).for_each(|number| put(&mut world, holder, number, false));
        world.run(100);
        if is_taken_over {
            world.kill(holder);
            holder = world.cold_takeover();
        }
        // A rank notes its uptime now and then.
        for _ in 0..if is_taken_over { 25 } else { 4 } {
            world.commit(holder, Vec::new());
            world.run(1000);
        }
        assert!(packed_bytes(&world) < 25 * FILE_BYTES, "{is_taken_over}: {}", packed_bytes(&world));
    }
}
