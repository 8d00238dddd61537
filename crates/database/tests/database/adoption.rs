//! A successor commits the copies that its predecessor handed out for witnesses.

use rankfs_database::{Tuning, UnusableTail};
use rankfs_proto::witness::Records;

use crate::world::World;

/// A holder dies this many steps after it has committed forty records. Returns their copies, and its history.
fn die_with_a_tail(world: &mut World, steps: usize) -> (Records, Vec<usize>) {
    let holder = world.cold_takeover();
    world.write(holder, 10);
    world.database(holder).start_copying();
    for record in 0..40 {
        world.commit_random(holder);
        world.run(usize::from(record < steps));
    }
    let tail = world.database(holder).take_copies().unwrap();
    let history = world.database(holder).ledger().0.clone();
    world.kill(holder);
    (tail, history)
}

#[test]
fn a_tail_is_committed_once_however_much_of_it_each_holder_journaled() {
    let mut lengths = std::collections::BTreeSet::new();
    for steps in 0..40 {
        let mut world = World::new(steps as u64, Tuning { unsent_bytes: 300, ..Tuning::tiny() });
        let (tail, history) = die_with_a_tail(&mut world, steps);
        let second = world.cold_takeover();
        lengths.insert(world.adopt(second, &tail).unwrap());
        world.run(steps);
        world.kill(second);

        let third = world.cold_takeover();
        lengths.insert(world.adopt(third, &tail).unwrap());
        world.sync(third);
        let last = world.cold_takeover();
        assert_eq!(world.database(last).ledger().0, history);
        world.check_everything(last);
    }
    assert!(lengths.len() > 5, "too few cases: {lengths:?}");
}

#[test]
fn nothing_is_taken_from_a_tail_that_does_not_fit() {
    let mut world = World::new(0, Tuning::tiny());
    let (tail, _) = die_with_a_tail(&mut world, 0);
    let successor = world.cold_takeover();
    let later = Records { after: tail.after + 1, last: tail.last + 1, ..tail.clone() };
    let cut_short = Records { bytes: tail.bytes.slice(..tail.bytes.len() - 1), ..tail.clone() };
    let miscounted = Records { last: tail.last + 1, ..tail.clone() };
    assert_eq!(world.adopt(successor, &cut_short), Err(UnusableTail::Malformed));
    assert_eq!(world.adopt(successor, &miscounted), Err(UnusableTail::Malformed));
    assert_eq!(world.halted(successor), None);
    assert_eq!(world.adopt(successor, &later), Err(UnusableTail::Gap));
    assert_eq!(world.database(successor).submitted(), tail.after);
    // The witness was told that a record was durable, and the journal lacks it.
    assert!(matches!(world.halted(successor), Some(rankfs_database::Halt::Damaged(_))));
    assert_eq!(world.database(successor).reached().seq, later.after);
}
