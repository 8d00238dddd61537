//! Compaction takes little room, frees what is dead, and rewrites only what it must.

use std::sync::Arc;

use futures::FutureExt;
use rand::Rng;
use rankfs_database::{Key, Loader, Tuning, Value};
use rankfs_proto::Instant;

use crate::{
    limits::{fill, numbered},
    world::World,
};

fn tuning() -> Tuning {
    Tuning {
        cache_bytes: 1 << 20,
        checkpoint_bytes: 16 << 10,
        segment_bytes: 4 << 10,
        block_bytes: 1 << 10,
        object_bytes: 4 << 10,
        bytes_per_sample: 1 << 10,
        tables_per_rank: 256,
        ..Tuning::tiny()
    }
}

/// A row that does not compress.
fn put(world: &mut World, holder: usize, key: Key, bytes: usize) {
    let value: Value = (0..bytes).map(|_| world.rng.random()).collect();
    world.run_until(|world| !world.database(holder).throttled());
    world.commit(holder, vec![(key, Some(value))]);
    world.run(2);
}

fn import(world: &mut World, holder: usize, numbers: std::ops::Range<u32>) {
    let name = world.database(holder).reserve_layer(Instant::NEVER);
    let mut loader = Loader::new(Arc::new(world.store.clone()), 3, name, world.tuning.clone());
    for key in numbers.map(numbered) {
        let value: [u8; 20] = world.rng.random();
        loader.push(&key, &value).now_or_never().unwrap().unwrap();
        world.nodes[holder].model.insert(key.to_vec(), value.into());
    }
    world.database(holder).ingest(loader.finish().now_or_never().unwrap().unwrap());
    world.run_until(|world| world.database(holder).is_published());
}

fn tables_written(world: &World) -> usize {
    world.log.iter().filter(|(_, verb, name, _)| *verb == "create" && name.contains("table")).count()
}

#[test]
fn a_store_whose_live_rows_are_four_fifths_of_it_takes_endless_overwrites() {
    const ROWS: u32 = 1000;
    let mut world = World::new(1, tuning());
    world.store.set_capacity(u64::from(ROWS) * 1100 * 5 / 4);
    let holder = world.cold_takeover();
    for number in 0..4 * ROWS {
        // The first round leaves no two neighbours in one checkpoint.
        let row = if number < ROWS { number * 387 % ROWS } else { world.rng.random_range(0..ROWS) };
        put(&mut world, holder, numbered(row), 1030);
        assert_eq!(world.database(holder).trouble().filter(|trouble| trouble.contains("cannot")), None);
    }
    world.sync(holder);
    assert!(world.database(holder).sizes().table_bytes >= u64::from(ROWS) * 1100);
    world.check_everything(holder);
}

#[test]
fn a_checkpoint_that_fills_the_store_takes_back_what_it_wrote_and_says_so() {
    let mut world = World::new(1, tuning());
    let holder = world.cold_takeover();
    world.store.set_capacity(75_000);
    let rows =
        (0..50).map(|number| (numbered(number), Some((0..1000).map(|_| world.rng.random()).collect())));
    let record = rows.collect();
    world.commit(holder, record);
    world.run_until(|world| world.database(holder).trouble().is_some());
    assert!(world.database(holder).trouble().unwrap().contains("checkpoint: the object store is full"));
    assert!(tables_written(&world) > 3);
    assert_eq!([world.objects("table"), world.objects("ledger")].concat(), Vec::<String>::new());
}

#[test]
fn deleting_a_few_large_rows_among_many_small_ones_frees_their_space() {
    let mut world = World::new(1, tuning());
    let holder = world.cold_takeover();
    import(&mut world, holder, 0..10_000);
    let (before, large) = (world.database(holder).sizes().table_bytes, || (0..10_000).step_by(100));
    large().for_each(|number| put(&mut world, holder, numbered(number), 4000));
    world.run(10_000);
    assert!(world.database(holder).sizes().table_bytes > 2 * before);
    world.commit(holder, large().map(|number| (numbered(number), None)).collect());
    world.run(10_000);
    assert!(world.database(holder).sizes().table_bytes < before * 9 / 8);
    world.check_everything(holder);
}

#[test]
fn small_imports_neither_throttle_nor_rewrite_a_large_rank() {
    let mut world = World::new(1, tuning());
    let holder = world.cold_takeover();
    import(&mut world, holder, 0..30_000);
    for number in 30_000..30_080 {
        import(&mut world, holder, number..number + 1);
        world.run(10);
        assert!(!world.database(holder).throttled());
    }
    world.run(3000);
    assert!(tables_written(&world) < 50 && world.objects("table").len() > 150);
    world.check_everything(holder);
}

#[test]
fn rows_with_long_keys_that_come_and_go_leave_nothing_for_a_scan_to_step_over() {
    let mut world = World::new(1, Tuning { scan_rows: 100, ..Tuning::default() });
    let holder = world.cold_takeover();
    for number in 0..3000 {
        let key = Key::from_slice(&[&numbered(number)[..], &[b'x'; 200]].concat());
        (0..2).for_each(|_| world.toggle(holder, key.clone()));
    }
    assert_eq!(world.database(holder).scan(&[1], &[2], |_, _| panic!("these are all deleted")), Ok(None));
}

/// They are too few, and too small, to be worth a merge for their space.
#[test]
fn tombstones_that_scans_keep_stepping_over_are_merged_away() {
    let mut world = World::new(1, Tuning { scan_rows: 100, ..tuning() });
    let holder = world.cold_takeover();
    import(&mut world, holder, 1000..30_000);
    fill(&mut world, holder, 0..1000, Some(b""));
    fill(&mut world, holder, 0..1000, None);
    world.run(10_000);
    let scan = |world: &mut World| {
        world.retry(holder, |database| {
            database.scan(&[1], &numbered(1000), |_, _| panic!("these are all deleted"))
        })
    };
    assert_ne!(scan(&mut world), Some(None));
    (0..50).for_each(|_| world.check_scan(holder, &[1], &numbered(1000), 10));
    world.run(3000);
    assert_eq!(scan(&mut world), Some(None));
}
