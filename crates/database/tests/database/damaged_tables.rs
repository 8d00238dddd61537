//! A damaged piece of a table fails the reads that need it. No read is wrong, and the holder goes on.

use futures::FutureExt;
use rankfs_database::{Key, Tuning};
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
        for harm in ["flip early", "flip late", "cut", "delete", "swap"] {
            let mut world = abandoned(seed);
            let names = world.objects("table");
            let (name, other) = (&names[place], world.copy(&names[(place + 1) % names.len()]).0);
            let (sound, guard) = world.copy(name);
            match harm {
                "flip early" => world.store.tamper(name, |bytes| bytes[20] ^= 1).unwrap(),
                "flip late" => world.store.tamper(name, |bytes| *bytes.last_mut().unwrap() ^= 1).unwrap(),
                "cut" => world.store.tamper(name, |bytes| bytes.truncate(sound.len() / 2)).unwrap(),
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
