//! A damaged piece of a table fails the reads that need it. No read is wrong, and the holder goes on.

use std::sync::Arc;

use futures::FutureExt;
use rankfs_database::{Key, Loader, SnapshotState, Tuning, Wanted};
use rankfs_proto::Instant;
use rankfs_store::Store;

use crate::world::{World, key};

const KEYS: u32 = 300;

/// A dead holder's objects, with several layers in which newer rows hide and delete older ones.
fn abandoned(seed: u64) -> World {
    let mut world = World::new(seed, Tuning::tiny());
    let holder = world.cold_takeover();
    world.write(holder, 400);
    world.run(3000);
    world.kill(holder);
    world.run(20);
    world
}

/// Returns how many keys could not be read, and checks all the others, alone and by scans.
fn unreadable(world: &mut World, holder: usize) -> usize {
    let mut failed = 0;
    for key in (0..KEYS).map(key) {
        let model = world.nodes[holder].model.clone();
        match world.try_read(holder, |database| Ok(database.get(&key)?.map(<[u8]>::to_vec))) {
            Some(found) => assert_eq!(found.as_ref(), model.get(&key[..])),
            None => failed += 1,
        }
        let mut found = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            found.push((key.to_vec(), value.to_vec()));
            found.len() < 3
        };
        if let Some(resume) = world.try_read(holder, |database| database.scan(&key, &[0xff], &mut visit)) {
            let end = resume.unwrap_or(Key::from_slice(&[0xff]));
            assert!(
                model.range(key.to_vec()..end.to_vec()).eq(found.iter().map(|(key, value)| (key, value)))
            );
        }
    }
    failed
}

#[test]
fn no_damage_to_any_table_gives_a_wrong_answer_stops_changes_or_outlasts_the_restore() {
    let (mut cases, mut failed) = (0, 0);
    let places = |seed| (0..abandoned(seed).objects("table").len()).map(move |place| (seed, place));
    for (seed, place) in places(1).chain(places(2)) {
        for harm in ["flip early", "flip late", "cut", "delete", "swap", "unreadable"] {
            let mut world = abandoned(seed);
            let names = world.objects("table");
            let (name, other) = (&names[place], world.copy(&names[(place + 1) % names.len()]).0);
            let (sound, guard) = world.copy(name);
            match harm {
                "flip early" => world.store.tamper(name, |bytes| bytes[20] ^= 1).unwrap(),
                "flip late" => world.store.tamper(name, |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap(),
                "cut" => world.store.tamper(name, |bytes| bytes.truncate(sound.len() / 2)).unwrap(),
                "unreadable" => world.store.make_unreadable(name).unwrap(),
                "swap" => world.store.tamper(name, |bytes| *bytes = other.to_vec()).unwrap(),
                _ => world.store.delete(name).now_or_never().unwrap().unwrap(),
            }
            let standby = world.add_follower();
            world.run(300);
            let holder = world.take_over(standby);
            (cases, failed) = (cases + 1, failed + unreadable(&mut world, holder));
            // Far more checkpoints than there may be layers, each of which calls for compactions.
            world.write(holder, 600);
            unreadable(&mut world, holder);
            assert!(
                world.database(holder).trouble().is_some_and(|trouble| trouble.contains(name)),
                "{harm} {name}"
            );

            world.store.delete(name).now_or_never().unwrap().unwrap();
            world.store.create(name, guard.epoch, sound).now_or_never().unwrap().unwrap();
            world.run_until(|world| world.database(holder).trouble().is_none());
            world.check_everything(holder);
            world.write(holder, 100);
            world.run_until(|world| !world.objects("table").contains(name));
        }
    }
    assert!(
        cases >= 50 && failed > cases && failed < cases * KEYS as usize / 5,
        "{failed} reads in {cases} cases"
    );
}

#[test]
fn a_flipped_byte_costs_one_block_and_the_scrub_finds_it_through_takeovers() {
    let mut world = abandoned(2);
    let name = world.objects("table").remove(0);
    world.store.tamper(&name, |bytes| bytes[20] ^= 1).unwrap();
    // None of these holders lasts long enough to read every table.
    let holder = (0..40).find_map(|_| {
        let holder = world.cold_takeover();
        for _ in 0..10 {
            world.commit(holder, Vec::new());
            world.run(1000);
        }
        world.database(holder).trouble().map(|trouble| (holder, trouble))
    });
    let (holder, trouble) = holder.expect("nobody found it");
    assert!(trouble.contains(&name) && trouble.contains("EIO"), "{trouble}");
    assert!(unreadable(&mut world, holder) < 15);
}

fn load(world: &mut World, holder: usize, keys: impl Iterator<Item = Vec<u8>>) {
    let name = world.database(holder).reserve_layer(Instant::NEVER);
    let mut loader = Loader::new(Arc::new(world.store.clone()), 3, name, world.tuning.clone());
    for key in keys {
        loader.push(&key, &key).now_or_never().unwrap().unwrap();
        world.nodes[holder].model.insert(key.clone(), key);
    }
    world.database(holder).ingest(loader.finish().now_or_never().unwrap().unwrap());
    world.run_until(|world| world.database(holder).is_published());
}

/// Loads the keys as a layer, and then loses its table.
fn load_and_lose(world: &mut World, holder: usize, keys: &[&[u8]]) {
    let before = world.objects("table");
    load(world, holder, keys.iter().map(|key| key.to_vec()));
    for table in world.objects("table").iter().filter(|table| !before.contains(table)) {
        world.store.delete(table).now_or_never().unwrap().unwrap();
    }
    assert_eq!(world.try_read(holder, |database| database.get(keys[0]).map(drop)), None);
}

/// Each is larger than the damaged layer, and so goes beneath it.
#[test]
fn layers_that_are_loaded_beneath_a_damaged_one_are_merged() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    load_and_lose(&mut world, holder, &[&[8]]);
    for layer in 0..60 {
        load(&mut world, holder, (0..50).map(|row| vec![9, layer, row]));
        world.run_until(|world| !world.database(holder).throttled());
    }
    world.check_scan(holder, &[9], &[10], usize::MAX);
}

#[test]
fn a_small_table_that_is_lost_takes_no_rows_from_between_its_own() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    load(&mut world, holder, (0..200).map(|row| vec![5, row]));
    load_and_lose(&mut world, holder, &[&[1], &[5, 100, 1], &[9]]);
    (0..200).for_each(|row| world.check_get(holder, &[5, row]));
    world.check_scan(holder, &[2], &[5, 100, 1], 7);
    world.check_scan(holder, &[5, 101], &[9], 7);
    assert_eq!(world.try_read(holder, |database| database.get(&[5, 100, 1]).map(drop)), None);
    assert_eq!(world.try_read(holder, |database| database.scan(&[5, 100, 1], &[6], |_, _| true)), None);
}

#[test]
fn a_large_table_that_is_lost_takes_only_its_own_rows_and_its_keys_go_with_it() {
    let mut world = World::new(1, Tuning { tables_per_rank: 1, cache_bytes: 1 << 20, ..Tuning::tiny() });
    let holder = world.cold_takeover();
    let key = |row: u16| [&[5][..], &row.to_be_bytes()].concat();
    load(&mut world, holder, (0..3000).filter(|row| row % 10 != 0).map(key));
    let lost = Vec::from_iter((0..3000).step_by(10).map(key));
    let before = world.objects("table");
    load_and_lose(&mut world, holder, &Vec::from_iter(lost.iter().map(Vec::as_slice)));
    assert_eq!(world.objects("table"), before);
    for row in (0..3000).step_by(10) {
        assert_eq!(world.try_read(holder, |database| database.get(&key(row)).map(drop)), None);
        assert_eq!(world.try_read(holder, |database| database.scan(&key(row), &[6], |_, _| true)), None);
        world.check_get(holder, &key(row + 1));
        world.check_scan(holder, &key(row + 1), &key(row + 10), 7);
    }

    let mut world = abandoned(1);
    let holder = world.cold_takeover();
    world.write(holder, 400);
    world.run(3000);
    let (keys, tables) = (world.objects("keys"), world.objects("table"));
    assert!(!keys.is_empty() && keys.iter().all(|it| tables.contains(&it.replace("keys", "table"))));
}

/// One of these tables fills an object with its last row, so that the next object has only the root, and no keys.
#[test]
fn a_lost_table_spares_the_rows_between_its_own_wherever_its_last_object_begins() {
    let key = |row: u16| [&[5][..], &row.to_be_bytes()].concat();
    for rows in 100..250 {
        let mut world = World::new(1, Tuning { tables_per_rank: 1, cache_bytes: 1 << 20, ..Tuning::tiny() });
        let holder = world.cold_takeover();
        load(&mut world, holder, (0..1500).map(|row| key(2 * row + 1)));
        let lost = Vec::from_iter((0..rows).map(|row| key(2 * row)));
        load_and_lose(&mut world, holder, &Vec::from_iter(lost.iter().map(Vec::as_slice)));
        for row in (0..rows).step_by(20) {
            let spared = world.try_read(holder, |database| database.get(&key(2 * row + 1)).map(drop));
            assert_eq!(spared, Some(()), "beside row {row} of {rows}");
        }
    }
}

#[test]
fn a_snapshot_can_be_read_again_once_its_tables_have_been_put_back() {
    let mut world = abandoned(1);
    let holder = world.cold_takeover();
    world.database(holder).take_snapshot(1);
    world.run_until(|world| world.database(holder).snapshot_state(1) == SnapshotState::Stored);
    world.run(3000);
    let failures = |world: &mut World| {
        let fails = |key: &Key| {
            let read =
                world.try_read(holder, |it| it.read_snapshot(1).unwrap().get(key, Wanted::Whole).map(drop));
            read.is_none()
        };
        (0..KEYS).map(key).filter(fails).count()
    };
    let names = world.objects("table");
    let flip =
        |world: &World| names.iter().for_each(|name| world.store.tamper(name, |it| it[20] ^= 1).unwrap());
    flip(&world);
    assert!(failures(&mut world) > 0);
    flip(&world);
    world.run(3000);
    assert_eq!(failures(&mut world), 0);
}
