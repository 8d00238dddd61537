//! Crashes and zombies at every step. The world asserts that nothing acknowledged is lost, and that no two
//! leases overlap.

use rankfs_database::{Halt, Tuning};
use rankfs_proto::{Instant, probe::Breach};

use crate::{stepped::Fate, world::World};

fn writes_by(world: &World, node: usize) -> usize {
    world.log.iter().filter(|(by, .., is_write)| *by == node && *is_write).count()
}

fn keep_busy(world: &mut World, node: usize) {
    if world.is_holder(node) && !world.nodes[node].frozen && !world.database(node).throttled() {
        world.commit_random(node);
    }
}

#[test]
fn a_crash_after_any_store_write_loses_nothing() {
    for writes in 0..400 {
        let mut world = World::new(1, Tuning::tiny());
        let (holder, standby) = (world.add_follower(), world.add_follower());
        world.begin_takeover(holder);
        world.run_until(|world| {
            keep_busy(world, holder);
            writes_by(world, holder) >= writes
        });
        world.kill(holder);
        let successor = if writes % 2 == 0 { world.take_over(standby) } else { world.cold_takeover() };
        world.check_everything(successor);
    }
}

#[test]
fn three_successors_killed_at_any_step_lose_nothing() {
    for steps in 0..120 {
        let mut world = World::new(steps as u64, Tuning::tiny());
        let mut node = world.cold_takeover();
        world.write(node, 60);
        for _ in 0..3 {
            world.kill(node);
            node = world.add_follower();
            world.begin_takeover(node);
            for _ in 0..steps {
                keep_busy(&mut world, node);
                world.step();
            }
        }
        let last = world.cold_takeover();
        world.check_everything(last);
    }
}

/// The holder is frozen amid appends, rolls, checkpoints, compactions and trims, and thaws at `release`.
fn release_a_zombie(seed: u64, release: usize) {
    let mut world = World::new(seed, Tuning::tiny());
    let (zombie, successor) = (world.cold_takeover(), world.add_follower());
    world.nodes[successor].frozen = seed.is_multiple_of(2);
    for _ in 0..200 + seed * 13 {
        keep_busy(&mut world, zombie);
        world.step();
    }
    world.begin_takeover(successor);
    world.nodes[successor].frozen = false;
    for step in 0..release + 150 {
        world.nodes[zombie].frozen = step < release;
        [zombie, successor].into_iter().for_each(|node| keep_busy(&mut world, node));
        world.step();
    }
    world.run_until(|world| world.halted(zombie).is_some() && world.is_holder(successor));
    assert_eq!(world.halted(zombie), Some(&Halt::Fenced));
    world.sync(successor);
    let last = world.cold_takeover();
    world.check_everything(last);
}

#[test]
fn a_zombie_released_at_any_step_of_a_takeover_commits_nothing() {
    for seed in 0..8 {
        (0..50).chain([100, 300, 1500]).for_each(|release| release_a_zombie(seed, release));
    }
}

#[test]
#[cfg(debug_assertions)]
fn without_the_fence_a_zombie_is_caught() {
    Breach::plant(Some(Breach::NoFence));
    // Which promise a run breaks first depends on its timing. One at least must be the loss of a record.
    let loses_a_record = |release| {
        let panic = std::panic::catch_unwind(|| release_a_zombie(1, release)).err();
        panic.is_some_and(|panic| {
            panic.downcast_ref::<String>().is_some_and(|text| text.contains("acknowledged"))
        })
    };
    assert!((0..50).any(loses_a_record));
}

#[test]
fn a_stale_successor_loses_wherever_it_was_held_up() {
    for (steps, is_new_rank) in (0..60).flat_map(|steps| [(steps, true), (steps, false)]) {
        let mut world = World::new(steps as u64, Tuning::tiny());
        if !is_new_rank {
            let first = world.cold_takeover();
            world.write(first, 40);
        }
        let stale = world.add_follower();
        world.begin_takeover(stale);
        world.run(steps);
        world.nodes[stale].frozen = true;
        let winner = world.cold_takeover();
        world.write(winner, steps % 3 * 30);
        world.nodes[stale].frozen = false;
        world.run_until(|world| world.halted(stale).is_some());
        assert_eq!(world.halted(stale), Some(&Halt::Fenced));
        world.write(winner, 5);
        world.check_everything(winner);
    }
}

#[test]
fn a_late_creation_cannot_give_a_zombie_a_trimmed_segment_back() {
    let mut world = World::new(1, Tuning::tiny());
    let zombie = world.cold_takeover();
    // The first try at the spare segment is held in the network.
    let is_spare = |verb, name: &str| verb == "create" && name.contains("journal");
    world.run_until(|world| {
        world.nodes[zombie].frozen = false;
        world.drive(zombie);
        world.nodes[zombie].frozen = true;
        world.queue.lock().iter().any(|operation| is_spare(operation.verb, &operation.name))
    });
    let position = world.queue.lock().iter().position(|operation| is_spare(operation.verb, &operation.name));
    let creation = world.queue.lock().remove(position.unwrap());
    let straggler = (creation.perform)(Fate::Late).unwrap();
    world.nodes[zombie].frozen = false;
    world.run(100);
    // The zombie rolls over, and stops before its first append to the new segment.
    world.commit(zombie, vec![(crate::world::key(1), Some(vec![7; 800].into()))]);
    world.sync(zombie);
    world.nodes[zombie].frozen = true;

    let successor = world.cold_takeover();
    world.write(successor, 100);
    world.run_until(|world| world.objects("journal.00000001").is_empty());
    straggler();
    world.nodes[zombie].frozen = false;
    world.commit_random(zombie);
    world.run_until(|world| world.halted(zombie).is_some());
    assert_eq!(world.halted(zombie), Some(&Halt::Fenced));
}

#[test]
fn only_a_new_rank_or_a_handover_spares_the_wait_for_a_lease() {
    let mut world = World::new(1, Tuning::tiny());
    let first = world.cold_takeover();
    assert_eq!(world.database(first).sealed_at(), None);
    world.write(first, 30);
    assert!(world.database(first).lease_end() > world.now);

    world.commit_random(first);
    world.database(first).hand_over();
    assert_eq!(world.database(first).lease_end(), Instant(0));
    world.run_until(|world| world.halted(first).is_some());
    assert_eq!(world.halted(first), Some(&Halt::HandedOver));

    let second = world.cold_takeover();
    assert_eq!((world.database(second).sealed_at(), world.database(second).durable()), (None, 31));
    world.run(2000);
    assert!(world.database(second).lease_end() > world.now, "an idle holder renews its lease");
    let third = world.cold_takeover();
    assert!(world.database(third).sealed_at().is_some());
}
