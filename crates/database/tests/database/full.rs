//! A store that fills up, with and without a snapshot.

use rankfs_database::{ChangesRoom, ContentsRoom, SnapshotState};
use rankfs_store::MemoryStore;

use crate::{
    packs::{FILE_BYTES, put, tuning, with_files},
    world::World,
};

const RESERVE: u64 = 400_000;

fn leave_free(store: &MemoryStore, bytes: u64) {
    store.set_reserve(RESERVE);
    store.set_capacity(store.used_bytes() + bytes + RESERVE);
}

/// With rows that stay in the tables.
fn with_rows(rows: u32) -> (World, usize) {
    let mut world = World::new(1, tuning());
    let holder = world.cold_takeover();
    (0..rows).for_each(|number| put(&mut world, holder, number, true));
    world.run(4000);
    (world, holder)
}

fn take_snapshot(world: &mut World, holder: usize, id: u64) {
    world.database(holder).take_snapshot(id);
    world.run_until(|world| world.database(holder).snapshot_state(id) == SnapshotState::Stored);
}

#[test]
fn a_full_store_is_reported_takes_nothing_new_and_has_room_again_after_a_few_deletions_and_a_takeover() {
    let (mut world, holder) = with_rows(1000);
    assert_eq!(world.database(holder).lack_of_room(), None);
    leave_free(&world.store, 80_000);
    world.run_until(|world| world.database(holder).lack_of_room().is_some());
    assert_eq!(world.database(holder).room_for_changes(), ChangesRoom::Any);
    world.store.set_capacity(world.store.used_bytes() + RESERVE - 50_000);
    world.run_until(|world| world.database(holder).room_for_changes() == ChangesRoom::Little);
    world.kill(holder);
    let holder = world.cold_takeover();
    (0..200).for_each(|number| put(&mut world, holder, number, false));
    world.run_until(|world| world.database(holder).room_for_changes() == ChangesRoom::Any);
    world.check_everything(holder);
}

#[test]
fn compaction_does_not_fill_the_store_with_what_a_snapshot_has_already() {
    let (mut world, holder) = with_rows(2000);
    take_snapshot(&mut world, holder, 1);
    world.run(2000);
    leave_free(&world.store, 900_000);
    let before = world.store.used_bytes();
    (0..2000).step_by(5).for_each(|number| put(&mut world, holder, number, false));
    world.run(20_000);
    assert!(world.store.used_bytes() < before + 500_000, "{before} became {}", world.store.used_bytes());
    assert_eq!(world.database(holder).trouble(), None);
    world.database(holder).remove_snapshot(1);
    world.run_until(|world| world.store.used_bytes() < before - 300_000);
    world.check_everything(holder);
}

#[test]
fn deletions_beside_a_snapshot_stop_before_they_have_used_the_reserve_up() {
    let (mut world, holder) = with_rows(2000);
    take_snapshot(&mut world, holder, 1);
    world.run(2000);
    world.store.set_reserve(RESERVE);
    world.store.set_capacity(world.store.used_bytes() + RESERVE - 70_000);
    world.run_until(|world| world.database(holder).room_for_changes() == ChangesRoom::Little);
    for number in 0..100_000 {
        if world.database(holder).room_for_changes() == ChangesRoom::Little {
            put(&mut world, holder, number, false);
        }
    }
    assert_eq!(world.database(holder).room_for_changes(), ChangesRoom::NoneBesideSnapshots);
    world.database(holder).remove_snapshot(1);
    world.run_until(|world| world.database(holder).room_for_changes() == ChangesRoom::Any);
}

#[test]
fn layers_that_snapshots_keep_do_not_pile_up_until_writers_wait() {
    let (mut world, holder) = with_rows(100);
    for id in 1..60 {
        world.store.set_capacity(world.store.used_bytes() + 10_000_000);
        world.store.set_reserve(9_900_000);
        for number in 0..100 {
            put(&mut world, holder, id * 100 + number, true);
        }
        take_snapshot(&mut world, holder, id.into());
    }
    world.check_everything(holder);
}

#[test]
fn a_few_deleted_small_files_make_room_in_a_full_data_pool_though_no_pack_is_empty() {
    let (mut world, holder) = with_files(1, 4000);
    leave_free(&world.data, 0);
    world.run_until(|world| world.database(holder).room_for_contents(true) == ContentsRoom::None);
    let before = world.data.used_bytes();
    (0..200).step_by(2).for_each(|number| put(&mut world, holder, number, false));
    world.run_until(|world| world.data.used_bytes() < before - 60 * FILE_BYTES as u64);
    world.check_everything(holder);
}

#[test]
fn new_contents_stay_out_of_the_reserve_of_a_full_data_pool() {
    let (mut world, holder) = with_files(1, 100);
    leave_free(&world.data, 0);
    world.run_until(|world| world.database(holder).room_for_contents(true) == ContentsRoom::None);
    let before = world.data.used_bytes();
    (100..400).for_each(|number| put(&mut world, holder, number, true));
    world.run(4000);
    assert!(world.data.used_bytes() <= before);
    world.check_everything(holder);
}
