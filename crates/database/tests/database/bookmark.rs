//! A record is durable only once the bookmark covers it.

use futures::FutureExt;
use rankfs_database::{Halt, Tuning};
use rankfs_proto::probe::Breach;
use rankfs_store::{Guard, Store};

use crate::world::World;

/// Its holder has one durable record, and a second that is in the journal while the bookmark hangs.
fn with_a_silent_bookmark() -> (World, usize) {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 1);
    world.run(50);
    world.hanging = Some(("swap", "bookmark".into()));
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
fn one_silent_slot_holds_nothing_up() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.hanging = Some(("swap", "bookmark.0.1".into()));
    (0..10).for_each(|_| world.write(holder, 1));
    assert!(world.queue.lock().iter().any(|operation| operation.name.ends_with("bookmark.0.1")));
}

/// Returns a dead holder's segment, and its copies from before each record.
fn three_records(world: &mut World) -> (String, Vec<(bytes::Bytes, Guard)>) {
    let holder = world.cold_takeover();
    let segment = world.objects("journal").remove(0);
    let copies = Vec::from_iter((0..3).map(|_| {
        world.run(20);
        let copy = world.copy(&segment);
        world.write(holder, 1);
        copy
    }));
    world.kill(holder);
    world.run(20);
    (segment, copies)
}

fn stops_at_an_older_copy(world: &mut World) -> bool {
    let successor = world.cold_takeover();
    matches!(world.halted(successor), Some(Halt::Damaged(why)) if why.contains("older copy"))
}

#[test]
fn a_bookmark_that_is_lost_or_unreadable_is_made_again_before_a_record_is_durable() {
    for is_lost in [true, false] {
        let mut world = World::new(1, Tuning::default());
        let holder = world.cold_takeover();
        let segment = world.objects("journal").remove(0);
        world.write(holder, 1);
        world.run(50);
        let older = world.copy(&segment);
        world.write(holder, 1);
        for slot in world.objects("bookmark") {
            match is_lost {
                true => world.store.delete(&slot).now_or_never().unwrap().unwrap(),
                false => world.store.make_unreadable(&slot).unwrap(),
            }
        }
        world.write(holder, 1);
        world.kill(holder);
        world.store.put_back(&segment, older);
        assert!(stops_at_an_older_copy(&mut world));
    }
}

#[test]
fn a_record_is_durable_after_one_trip() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 1);
    world.run(20);
    world.commit_random(holder);
    (0..20).for_each(|_| world.work());
    let sent = world.queue.lock().len();
    (0..sent).for_each(|_| world.perform_one());
    (0..20).for_each(|_| world.work());
    assert_eq!(world.database(holder).durable(), 2);
}

fn lose_the_last_frame(kept_bytes: usize) {
    let mut world = World::new(1, Tuning::default());
    let (segment, copies) = three_records(&mut world);
    let ((whole, guard), length) = (world.copy(&segment), copies[2].0.len() + kept_bytes);
    world.store.put_back(&segment, (whole.slice(..length), Guard { position: length as u64, ..guard }));
    for _ in 0..2 {
        let successor = world.cold_takeover();
        world.check_everything(successor);
        assert_eq!(world.database(successor).durable(), 3);
    }
}

#[test]
fn a_journal_that_lacks_only_its_last_frame_or_part_of_it_is_completed() {
    (0..20).for_each(lose_the_last_frame);
}

#[test]
#[cfg(debug_assertions)]
#[should_panic(expected = "lost an acknowledged record")]
fn a_successor_that_leaves_the_frame_in_the_bookmark_is_caught() {
    Breach::plant(Some(Breach::UnheededBookmarkFrame));
    lose_the_last_frame(0);
}

#[test]
fn a_journal_that_lacks_more_or_a_large_frame_stops_the_rank() {
    for (noted_bytes, copy) in [(1 << 20, 1), (0, 2)] {
        let mut world = World::new(1, Tuning { noted_bytes, ..Tuning::default() });
        let (segment, copies) = three_records(&mut world);
        world.store.put_back(&segment, copies[copy].clone());
        assert!(stops_at_an_older_copy(&mut world));
    }
}

#[test]
fn a_note_that_is_ahead_of_its_append_makes_nothing_durable_and_stops_no_successor() {
    let mut world = World::new(1, Tuning::default());
    let holder = world.cold_takeover();
    world.write(holder, 1);
    world.run(20);
    world.hanging = Some(("append", "journal".into()));
    world.commit_random(holder);
    world.run(50);
    assert_eq!(world.database(holder).durable(), 1);
    world.kill(holder);
    world.queue.lock().clear();
    world.hanging = None;
    let successor = world.cold_takeover();
    assert_eq!(world.database(successor).durable(), 2);
    world.check_everything(successor);
}

#[test]
fn the_empty_bookmark_of_an_earlier_release_is_still_heeded() {
    let mut world = World::new(1, Tuning::default());
    let (segment, copies) = three_records(&mut world);
    world.objects("bookmark").iter().for_each(|it| world.store.delete(it).now_or_never().unwrap().unwrap());
    let volume = world.copy(&segment).1.position;
    world.store.create("rank.3.bookmark.0", volume, Default::default()).now_or_never().unwrap().unwrap();
    world.store.put_back(&segment, copies[2].clone());
    assert!(stops_at_an_older_copy(&mut world));
}
