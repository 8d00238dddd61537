//! A holder whose last segment is lost stores its records anew. The world checks at every step that no epoch lacks a record
//! which any has called durable, and that no two have a lease.

use std::sync::Arc;

use futures::FutureExt;
use rankfs_database::{
    Tuning,
    salvage::{Salvage, Sources},
};
use rankfs_store::{SharedStore, Store};

use crate::world::{History, World};

#[derive(Clone, Copy, Debug)]
enum Harm {
    Deleted,
    Unreadable,
    Older,
}

const HARMS: [Harm; 3] = [Harm::Deleted, Harm::Unreadable, Harm::Older];

/// Harms every segment, the spare included. Returns the holder, a standby, and the names.
fn harmed(seed: u64, harm: Harm) -> (World, usize, usize, Vec<String>) {
    let mut world = World::new(seed, Tuning { segment_bytes: 1 << 20, ..Tuning::tiny() });
    let (holder, standby) = (world.cold_takeover(), world.add_follower());
    world.write(holder, 10 + seed as usize % 20);
    let older = Vec::from_iter(world.objects("journal").into_iter().map(|name| (world.copy(&name), name)));
    world.write(holder, 5);
    for (copy, name) in older.clone() {
        match harm {
            Harm::Deleted => world.store.delete(&name).now_or_never().unwrap().unwrap(),
            Harm::Unreadable => world.store.make_unreadable(&name).unwrap(),
            Harm::Older => world.store.put_back(&name, copy),
        }
    }
    (world, holder, standby, older.into_iter().map(|(_, name)| name).collect())
}

#[test]
fn the_holder_goes_on_and_a_successor_finds_every_record() {
    for (seed, harm) in (0..60).zip(HARMS.into_iter().cycle()) {
        let (mut world, holder, _, lost) = harmed(seed, harm);
        world.faults = seed as u32 % 2 * 15;
        world.write(holder, 30);
        world.faults = 0;
        world.run_until(|world| !world.objects("journal").contains(&lost[0]));
        world.kill(holder);
        let successor = world.cold_takeover();
        world.check_everything(successor);
    }
}

#[test]
fn a_handover_stores_them_first() {
    for (seed, harm) in (0..12).zip(HARMS.into_iter().cycle()) {
        let (mut world, holder, ..) = harmed(seed, harm);
        world.commit_random(holder);
        world.database(holder).hand_over();
        world.run_until(|world| world.halted(holder).is_some());
        let successor = world.cold_takeover();
        world.check_everything(successor);
    }
}

/// Until the new manifest is stored, a successor can only stop. It must never serve without a record.
#[test]
fn a_takeover_at_any_step_fences_the_holder_and_misses_no_loss() {
    let mut served = [0, 0];
    for (step, harm) in (0..180).zip(HARMS.into_iter().cycle()) {
        let (mut world, holder, standby, _) = harmed(step, harm);
        let write_on = |world: &mut World, steps| {
            for _ in 0..steps {
                if world.is_holder(holder) && !world.database(holder).throttled() {
                    world.commit_random(holder);
                }
                world.step();
            }
        };
        write_on(&mut world, step);
        let successor = if step % 2 == 0 { standby } else { world.add_follower() };
        world.begin_takeover(successor);
        write_on(&mut world, 400);
        world.run_until(|world| world.is_holder(successor) || world.halted(successor).is_some());
        if world.is_holder(successor) {
            world.run_until(|world| world.halted(holder).is_some());
            world.write(successor, 3);
            world.check_everything(successor);
        }
        served[usize::from(world.is_holder(successor))] += 1;
    }
    assert!(served.iter().all(|count| *count > 10), "{served:?}");
}

#[test]
fn a_refresh_leaves_a_segment_that_cannot_be_read_though_it_takes_appends() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 20);
    let segment = world.objects("journal").remove(0);
    world.store.make_unreadable_at(&segment, 0..usize::MAX).unwrap();
    world.database(holder).refresh();
    world.write(holder, 20);
    world.run_until(|world| !world.objects("journal").contains(&segment));
    let successor = world.cold_takeover();
    world.check_everything(successor);
}

#[test]
fn a_refresh_without_a_manifest_leaves_every_record_under_a_spare() {
    for seed in 0..20 {
        let mut world = World::new(seed, Tuning::default());
        let holder = world.cold_takeover();
        world.write(holder, 20);
        world.store.make_unreadable_at(&world.objects("journal")[0], 0..usize::MAX).unwrap();
        world.store.delete(&world.objects("manifest")[0]).now_or_never().unwrap().unwrap();
        world.database(holder).refresh();
        assert_eq!(records_left_by(&mut world, holder), 20);
    }
}

/// Those that a repair finds, with no gap, once the holder has stopped.
fn records_left_by(world: &mut World, holder: usize) -> usize {
    world.run_until(|world| world.halted(holder).is_some());
    let store: SharedStore = Arc::new(world.store.clone());
    let sources = Sources { store: &store, backup: &|_| Ok(None), reached: None };
    let left = Salvage::<History>::read(sources, world.rank).now_or_never().unwrap().unwrap().unwrap();
    assert_eq!(left.gaps, vec![]);
    left.ledger.0.len()
}

fn delete_all(world: &World, kind: &str) {
    world.objects(kind).iter().for_each(|name| world.store.delete(name).now_or_never().unwrap().unwrap());
}

#[test]
fn a_holder_that_has_lost_its_manifest_too_leaves_every_record_under_a_spare() {
    for (seed, harm) in (0..60).zip(HARMS.into_iter().cycle()) {
        let (mut world, holder, ..) = harmed(seed, harm);
        match seed % 4 {
            0 | 1 => delete_all(&world, "manifest"),
            _ => world.store.make_unreadable(&world.objects("manifest")[0]).unwrap(),
        }
        world.faults = seed as u32 % 2 * 15;
        assert_eq!(records_left_by(&mut world, holder), 15 + seed as usize % 20);
    }
}

#[test]
fn a_holder_that_finds_only_its_manifest_lost_trusts_its_journal_no_more() {
    let mut world =
        World::new(1, Tuning { segment_bytes: 1 << 20, checkpoint_bytes: 1 << 20, ..Tuning::tiny() });
    let holder = world.cold_takeover();
    world.write(holder, 20);
    world.store.make_unreadable_at(&world.objects("journal")[0], 0..usize::MAX).unwrap();
    delete_all(&world, "manifest");
    assert_eq!(records_left_by(&mut world, holder), 20);
}

#[test]
fn a_holder_writes_nothing_into_a_store_from_which_its_rank_has_been_erased() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 20);
    delete_all(&world, "");
    world.run_until(|world| world.halted(holder).is_some());
    assert_eq!(["ledger", "table", "spare"].map(|kind| world.objects(kind).len()), [0; 3]);
}
