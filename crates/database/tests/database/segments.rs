//! A segment has a bound, and the journal goes on whenever the store can make the next one.

use rankfs_database::Tuning;
use rankfs_proto::Instant;

use crate::world::{World, key};

fn longest_segment(world: &World) -> usize {
    world.objects("journal").iter().map(|name| world.copy(name).0.len()).max().unwrap()
}

fn write_if_allowed(world: &mut World, holder: usize, steps: usize) {
    for _ in 0..steps {
        if !world.database(holder).throttled() {
            world.commit_random(holder);
        }
        world.step();
    }
}

#[test]
fn with_no_spare_writers_wait_and_then_readers_and_any_successor_can_go_on() {
    let mut world = World::new(1, Tuning { unsent_bytes: 200, ..Tuning::tiny() });
    let (mut holder, bound) = (world.cold_takeover(), 3 * world.tuning.segment_bytes + 100);
    world.hanging = Some(("create", "journal".into()));
    write_if_allowed(&mut world, holder, 1000);
    assert!(world.database(holder).throttled() && world.database(holder).lease_end() > world.now);
    write_if_allowed(&mut world, holder, 9000);
    assert!(world.database(holder).trouble().unwrap().contains("next segment"));
    for _ in 0..20 {
        world.kill(holder);
        holder = world.cold_takeover();
        write_if_allowed(&mut world, holder, 200);
        assert_eq!(world.database(holder).lease_end(), Instant(0));
    }
    assert!(longest_segment(&world) < bound, "{}", longest_segment(&world));
    world.hanging = None;
    world.write(holder, 50);
    let last = world.cold_takeover();
    world.check_everything(last);
}

#[test]
fn a_spare_that_hangs_is_gone_round() {
    let mut world = World::new(1, Tuning::tiny());
    let holder = world.cold_takeover();
    world.hanging = Some(("create", "journal.00000001.00000005".into()));
    world.write(holder, 200);
    assert!(world.queue.lock().iter().any(|operation| operation.name.ends_with("journal.00000001.00000005")));
    world.hanging = None;
    world.write(holder, 20);
    let successor = world.cold_takeover();
    world.check_everything(successor);
}

#[test]
fn a_writer_that_ignores_the_throttle_makes_no_longer_segment() {
    let mut world = World::new(1, Tuning { unsent_bytes: 200, hold_checkpoints: true, ..Tuning::tiny() });
    let holder = world.cold_takeover();
    (0..1000).for_each(|number| world.commit(holder, vec![(key(number), Some(vec![1; 50].into()))]));
    world.sync(holder);
    assert!(longest_segment(&world) < 3 * world.tuning.segment_bytes);
    let successor = world.cold_takeover();
    world.check_everything(successor);
}
