//! A record is durable only once the bookmark covers it.

use futures::FutureExt;
use rankfs_database::{Halt, Tuning};
use rankfs_store::Store;

use crate::world::World;

/// Its holder has one durable record, and a second that is in the journal while the bookmark hangs.
fn with_a_silent_bookmark() -> (World, usize) {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 1);
    world.run(50);
    world.hanging = Some(("seal", "bookmark".into()));
    world.commit_random(holder);
    world.run_until(|world| world.database(holder).reached().seq == 2);
    (world, holder)
}

fn has_lease(world: &mut World, node: usize) -> bool {
    world.database(node).lease_end() > world.now
}

#[test]
fn a_silent_bookmark_is_named_and_holds_up_neither_appends_nor_the_lease() {
    let (mut world, holder) = with_a_silent_bookmark();
    for seq in 3..=20 {
        world.commit_random(holder);
        world.run_until(|world| world.database(holder).reached().seq == seq);
    }
    world.run(2500);
    assert!(has_lease(&mut world, holder));
    assert_eq!(world.database(holder).durable(), 1);
    assert!(world.database(holder).trouble().unwrap().contains("bookmark"));
    world.hanging = None;
    world.sync(holder);
    assert_eq!(world.database(holder).trouble(), None);
}

#[test]
fn a_successor_says_nothing_until_the_bookmark_covers_what_it_inherited() {
    let (mut world, holder) = with_a_silent_bookmark();
    world.kill(holder);
    let successor = world.cold_takeover();
    world.run(1000);
    assert!(!has_lease(&mut world, successor));
    world.hanging = None;
    world.run_until(|world| has_lease(world, successor));
}

#[test]
fn a_handover_does_not_wait_for_the_bookmark() {
    let (mut world, holder) = with_a_silent_bookmark();
    world.database(holder).hand_over();
    world.run_until(|world| world.halted(holder) == Some(&Halt::HandedOver));
    let successor = world.cold_takeover();
    assert_eq!(world.database(successor).submitted(), 2);
}

#[test]
fn a_bookmark_that_is_lost_or_unreadable_is_made_again_before_a_record_is_durable() {
    for is_lost in [true, false] {
        let mut world = World::new(1, Tuning::default());
        let holder = world.cold_takeover();
        world.write(holder, 1);
        world.run(50);
        let name = world.objects("bookmark").remove(0);
        let before = world.copy(&name).1.epoch;
        match is_lost {
            true => world.store.delete(&name).now_or_never().unwrap().unwrap(),
            false => world.store.make_unreadable(&name).unwrap(),
        }
        world.write(holder, 1);
        assert!(world.copy(&name).1.epoch > before);
    }
}
