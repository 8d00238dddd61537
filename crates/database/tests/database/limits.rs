//! Bounds: on the cost of a takeover, on the journal, on the cache, and on garbage.

use std::time::Duration;

use rankfs_database::{Key, Miss, Tuning};

use crate::{
    stepped::Operation,
    world::{World, key},
};

pub fn numbered(number: u32) -> Key {
    Key::from_slice(&[&[1][..], &number.to_be_bytes()].concat())
}

pub fn fill(world: &mut World, node: usize, numbers: std::ops::Range<u32>, value: Option<&[u8]>) {
    for number in numbers {
        world.run_until(|world| !world.database(node).throttled());
        world.commit(node, vec![(numbered(number), value.map(Into::into))]);
    }
    world.sync(node);
}

fn table_reads(world: &World, node: usize) -> usize {
    world
        .log
        .iter()
        .filter(|(by, verb, name, _)| (*by, *verb) == (node, "read") && name.contains("table"))
        .count()
}

#[test]
fn a_warm_takeover_takes_a_handful_of_operations_and_a_cold_one_reads_no_table() {
    let mut world = World::new(1, Tuning { segment_bytes: 1 << 20, ..Tuning::tiny() });
    let (holder, standby) = (world.cold_takeover(), world.add_follower());
    world.write(holder, 300);
    world.run(1000);
    world.kill(holder);
    world.run(300);
    world.log.clear();
    world.take_over(standby);
    // The eight fences and the bookmark's three slots are sealed and read side by side with the manifest.
    let is_beside = |name: &str| name.contains("fence") || name.contains("bookmark.0.");
    let fences = world.log.iter().filter(|(_, _, name, _)| is_beside(name)).count();
    assert!(fences <= 22 && world.log.len() - fences <= 5, "{:?}", world.log);
    let cold = world.cold_takeover();
    assert_eq!(table_reads(&world, cold), 0);
    assert!(world.log.iter().all(|(_, verb, ..)| *verb != "list"));
}

#[test]
fn a_follower_survives_being_trimmed_past() {
    let mut world = World::new(1, Tuning::tiny());
    let (holder, standby) = (world.cold_takeover(), world.add_follower());
    for takes_over in [false, true] {
        world.write(holder, 20);
        world.nodes[standby].frozen = true;
        world.write(holder, 200);
        world.nodes[standby].frozen = false;
        if takes_over {
            world.take_over(standby);
        }
        world.run(300);
    }
    world.check_everything(standby);
}

/// Writes for as long as it may, while the store answers no operation on objects of one kind.
fn write_while_stuck(world: &mut World, holder: usize, kind: &str) -> Vec<Operation> {
    let mut stuck = Vec::new();
    for _ in 0..3000 {
        if !world.database(holder).throttled() {
            world.commit_random(holder);
        }
        world.work();
        stuck.extend(world.queue.lock().extract_if(.., |operation| operation.name.contains(kind)));
        world.perform_one();
    }
    stuck
}

#[test]
fn writers_are_throttled_while_checkpoints_cannot_be_written() {
    for kind in ["ledger", "table", "manifest"] {
        let mut world = World::new(1, Tuning::tiny());
        let holder = world.cold_takeover();
        let stuck = write_while_stuck(&mut world, holder, kind);
        assert!(world.database(holder).throttled());
        assert!(world.database(holder).sizes().journal_bytes < 5 * world.tuning.checkpoint_bytes as u64);
        world.queue.lock().extend(stuck);
        world.write(holder, 50);
    }
}

#[test]
fn nothing_that_the_stored_manifest_names_is_taken_for_a_leak() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.write(holder, 60);
    let _never_answered = write_while_stuck(&mut world, holder, "manifest");
    assert!(world.log.iter().any(|(_, verb, ..)| *verb == "list"));
    let successor = world.cold_takeover();
    world.check_everything(successor);
}

#[test]
fn a_successor_pays_a_held_journal_off_without_throttling() {
    let mut world = World::new(1, Tuning { hold_checkpoints: true, ..Tuning::tiny() });
    let holder = world.cold_takeover();
    world.write(holder, 1000);
    assert!(world.objects("table").is_empty());
    world.tuning = Tuning::tiny();
    let successor = world.cold_takeover();
    assert!(world.database(successor).sizes().journal_bytes > 50_000);
    assert!(!world.database(successor).throttled());
    world.check_everything(successor);
    world.run_until(|world| world.objects("journal").len() < 6);
    world.check_everything(successor);
}

#[test]
fn a_full_store_is_reported_and_loses_nothing() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.write(holder, 100);
    world.store.set_capacity(0);
    world.run(50);
    world.commit_random(holder);
    world.run(1000);
    assert!(world.database(holder).trouble().unwrap().contains("full"));
    assert_eq!(world.database(holder).durable(), 100);
    world.check_everything(holder);
    world.store.set_capacity(u64::MAX);
    world.write(holder, 100);
    assert_eq!(world.database(holder).trouble(), None);
}

#[test]
fn what_crashes_leak_is_deleted_in_the_end() {
    let mut world = World::new(1, Tuning::tiny());
    world.faults = 10;
    for _ in 0..20 {
        let holder = world.cold_takeover();
        world.write(holder, 25);
        world.kill(holder);
    }
    world.faults = 0;
    let holder = world.cold_takeover();
    world.run(3000);
    world.stragglers.drain(..).for_each(|straggler| straggler());
    world.now = world.now + Duration::from_secs(60);
    world.commit(holder, (0..300).map(|number| (key(number), None)).collect());
    world.run(1000);
    assert_eq!(world.objects("table"), Vec::<String>::new());
    assert!(
        world.objects("journal").len() <= 3 && world.objects("ledger").len() <= 2,
        "{:?}",
        world.objects("")
    );
}

#[test]
fn an_operation_that_needs_more_than_the_cache_holds_completes() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    fill(&mut world, holder, 0..3000, Some(&[1; 70]));
    let all = world.retry(holder, |database| {
        (0..3000)
            .step_by(5)
            .try_fold(0, |sum, number| Ok(sum + database.get(&numbered(number))?.unwrap().len()))
    });
    assert_eq!(all, Some(600 * 70));
    world.run(3000);
    assert!(world.database(holder).sizes().cache_bytes <= world.tuning.cache_bytes as u64);
}

/// Each try of an operation may miss early, and so not touch the block that an earlier try went on to read.
#[test]
fn a_reader_that_insists_keeps_the_blocks_that_it_does_not_reach() {
    for insists in [false, true] {
        let mut world = World::new(1, Tuning { cache_bytes: 0, ..Tuning::tiny() });
        let holder = world.cold_takeover();
        fill(&mut world, holder, 0..1000, Some(&[1; 70]));
        world.run(3000);
        world.check_get(holder, &numbered(500));
        for early in (0..400).step_by(5) {
            world.retry(holder, |database| {
                let found = database.get(&numbered(early)).map(drop);
                found.inspect_err(|&miss| {
                    if let (Miss::Cold(cold), true) = (miss, insists) {
                        database.insist(cold)
                    }
                })
            });
        }
        assert_eq!(world.database(holder).get(&numbered(500)).is_ok(), insists);
    }
}

#[test]
fn a_block_that_was_used_twice_outlasts_a_stream_of_cold_reads() {
    for used_twice in [false, true] {
        let sizes =
            Tuning { cache_bytes: 150_000, block_bytes: 1000, partition_blocks: 32, ..Tuning::tiny() };
        let mut world = World::new(1, sizes);
        let first = world.cold_takeover();
        fill(&mut world, first, 0..4000, Some(&[1; 70]));
        world.run(3000);
        let holder = world.cold_takeover();
        // The first stream washes out whatever the takeover warmed.
        let stream = |world: &mut World| {
            (100..3500).step_by(14).for_each(|cold| world.check_get(holder, &numbered(cold)))
        };
        stream(&mut world);
        world.check_get(holder, &numbered(0));
        // An idle cache's clock ticks only with each renewal of the lease.
        world.run(10_000);
        if used_twice {
            world.check_get(holder, &numbered(0));
        }
        stream(&mut world);
        assert_eq!(world.database(holder).get(&numbered(0)).is_ok(), used_twice);
    }
}

#[test]
fn hot_rows_stay_cached_through_compactions_and_a_takeover() {
    let mut world = World::new(1, Tuning { cache_bytes: 1 << 20, ..Tuning::tiny() });
    let first = world.cold_takeover();
    fill(&mut world, first, 0..1000, Some(&[1; 70]));
    world.run(3000);
    let (holder, standby) = (world.cold_takeover(), world.add_follower());
    let hot = || (0..1000).step_by(50).map(numbered);
    hot().for_each(|key| world.check_get(holder, &key));
    let before = world.objects("table");
    // A table is rewritten only if a row joins it.
    let between = |number| Key::from_slice(&[&numbered(number)[..], b"+"].concat());
    world
        .commit(holder, (0..1000).step_by(5).map(|number| (between(number), Some(vec![1].into()))).collect());
    fill(&mut world, holder, 1000..5000, Some(&[1; 70]));
    world.run(10_000);
    assert!(!world.objects("table").contains(&before[0]), "the old layers were compacted");
    assert!(hot().all(|key| world.database(holder).get(&key).is_ok()));
    world.take_over(standby);
    assert!(hot().all(|key| world.database(standby).get(&key).is_ok()));
}

#[test]
fn a_record_of_several_megabytes_survives_the_journal_and_a_checkpoint() {
    let mut world = World::new(1, Tuning { checkpoint_bytes: 4 << 20, ..Tuning::default() });
    let holder = world.cold_takeover();
    world.commit(
        holder,
        (0..3).map(|number| (key(number), Some(vec![number as u8; 3 << 20].into()))).collect(),
    );
    world.sync(holder);
    let successor = world.cold_takeover();
    world.run_until(|world| world.database(successor).sizes().journal_bytes < 1000);
    let last = world.cold_takeover();
    world.check_everything(last);
}

#[test]
fn a_scan_over_deleted_rows_comes_back_in_bounded_steps() {
    let mut world = World::new(1, Tuning { scan_rows: 100, ..Tuning::default() });
    let holder = world.cold_takeover();
    fill(&mut world, holder, 0..3000, Some(b"entry"));
    fill(&mut world, holder, 0..2999, None);
    let resume = world.database(holder).scan(&[1], &[2], |_, _| panic!("these are all deleted"));
    assert_eq!(resume, Ok(Some(numbered(100))));
    world.check_scan(holder, &[1], &[2], 10);
}

#[test]
fn rows_that_come_and_go_leave_nothing_for_a_scan_to_step_over() {
    let mut world = World::new(1, Tuning { scan_rows: 100, ..Tuning::default() });
    let holder = world.cold_takeover();
    for number in 0..3000 {
        world.toggle(holder, numbered(number));
        world.check_scan(holder, &[1], &[2], 10);
        world.toggle(holder, numbered(number));
    }
    assert_eq!(world.database(holder).scan(&[1], &[2], |_, _| panic!("these are all deleted")), Ok(None));
}

#[test]
fn holders_that_each_die_before_their_first_checkpoint_do_not_lengthen_the_journal_for_ever() {
    let mut world = World::new(1, Tuning { checkpoint_bytes: 6000, ..Tuning::tiny() });
    world.hanging = Some(("create", "ledger".into()));
    let mut numbers = 0..;
    for term in 0..12 {
        let holder = world.cold_takeover();
        assert!(term != 1 || !world.database(holder).throttled(), "the first successor has room");
        while !world.database(holder).throttled() {
            world.commit(holder, vec![(numbered(numbers.next().unwrap()), Some([7; 100][..].into()))]);
            world.sync(holder);
            world.run(10);
        }
        let length = world.database(holder).sizes().journal_bytes;
        assert!((4 * 6000..11 * 6000).contains(&length), "{length} bytes in term {term}");
        world.kill(holder);
    }
    world.hanging = None;
    let holder = world.cold_takeover();
    fill(&mut world, holder, 0..10, None);
    world.check_everything(holder);
}

#[test]
fn a_scan_within_one_directory_finds_its_rows_among_the_runs_of_a_long_replay() {
    let mut world = World::new(1, Tuning { hold_checkpoints: true, ..Tuning::tiny() });
    let holder = world.cold_takeover();
    world.write(holder, 300);
    let successor = world.cold_takeover();
    let start = |table: u8, number: u64| [&[table][..], &number.to_be_bytes()].concat();
    for (table, number) in (0..3).flat_map(|table| (0..10).map(move |number| (table, number))) {
        let (from, next) = (start(table, number), start(table, number + 1));
        for to in [[&from[..], b"2"].concat(), [&next[..], b"2"].concat(), next, start(table, number + 2)] {
            world.check_scan(successor, &from, &to, usize::MAX);
        }
    }
}
