//! Random work and random faults, against the model in `world`.

use proptest::prelude::*;
use rankfs_database::{Halt, Tuning};

use crate::{
    packs::{assert_no_pack_is_leaked, head_length},
    world::{World, key},
};

#[derive(Clone, Debug)]
enum Action {
    Commit(usize),
    Get(u32),
    Scan { from: u32, to: u32, page: usize },
    Run(usize),
    AddFollower,
    TakeOver(usize),
    Kill(usize),
    Freeze(usize),
    Thaw,
    HandOver,
}

fn action() -> impl Strategy<Value = Action> {
    prop_oneof![
        30 => (1..12usize).prop_map(Action::Commit),
        10 => (0..300u32).prop_map(Action::Get),
        4 => (0..300u32, 0..300u32, 1..20usize).prop_map(|(from, to, page)| Action::Scan { from, to, page }),
        30 => (1..60usize).prop_map(Action::Run),
        4 => Just(Action::AddFollower),
        4 => (0..3usize).prop_map(Action::TakeOver),
        1 => (0..4usize).prop_map(Action::Kill),
        2 => (0..4usize).prop_map(Action::Freeze),
        3 => Just(Action::Thaw),
        1 => Just(Action::HandOver),
    ]
}

fn perform(world: &mut World, action: Action) {
    let count = world.nodes.len();
    let recent = |age: usize| count - 1 - age % count;
    // Deposed holders that do not know it yet work too.
    let holders: Vec<usize> = (0..count).filter(|&i| world.is_holder(i) && !world.nodes[i].frozen).collect();
    for &node in &holders {
        match action {
            Action::Commit(_) if world.halted(node).is_some() || world.database(node).throttled() => {}
            Action::Commit(records) => (0..records).for_each(|_| world.commit_random(node)),
            Action::Get(number) => world.check_get(node, &key(number)),
            Action::Scan { from, to, page } => world.check_scan(node, &key(from), &key(to), page),
            Action::HandOver => world.database(node).hand_over(),
            _ => {}
        }
    }
    match action {
        Action::Run(steps) => world.run(steps),
        Action::AddFollower => drop(world.add_follower()),
        Action::TakeOver(age) => world.begin_takeover(recent(age)),
        Action::Kill(age) => world.kill(recent(age)),
        Action::Freeze(age) => world.nodes[recent(age)].frozen = true,
        Action::Thaw => world.nodes.iter_mut().for_each(|node| node.frozen = false),
        Action::Commit(_) if holders.is_empty() => {
            let node = world.add_follower();
            world.begin_takeover(node);
            world.run(40);
        }
        _ => {}
    }
}

proptest! {
    #[test]
    fn every_answer_matches_the_model_through_faults_and_takeovers(
        seed: u64,
        faults in prop_oneof![Just(0u32), 1..25u32],
        roomy_cache: bool,
        has_tails: bool,
        actions in prop::collection::vec(action(), 1..400),
    ) {
        let cache_bytes = if roomy_cache { 1 << 20 } else { Tuning::tiny().cache_bytes };
        let mut world = World::new(seed, Tuning { cache_bytes, ..Tuning::tiny() });
        world.faults = faults;
        if has_tails {
            world.head_length = head_length;
        }
        let first = world.add_follower();
        world.begin_takeover(first);
        actions.into_iter().for_each(|action| perform(&mut world, action));

        perform(&mut world, Action::Thaw);
        let last = world.cold_takeover();
        world.write(last, 5);
        world.check_everything(last);
        if has_tails {
            assert_no_pack_is_leaked(&mut world, last);
        }
        for node in 0..last {
            prop_assert!(!matches!(world.halted(node), Some(Halt::Damaged(_))), "{:?}", world.halted(node));
        }
    }

    #[test]
    fn short_lived_rows_stay_deleted_through_checkpoints_and_takeovers(
        seed: u64,
        steps in prop::collection::vec((0..6u32, 0..40u32), 1..600),
    ) {
        let mut world = World::new(seed, Tuning { cache_bytes: 1 << 20, ..Tuning::tiny() });
        let (mut holder, mut follower) = (world.cold_takeover(), world.add_follower());
        for (number, then) in steps {
            world.run_until(|world| !world.database(holder).throttled());
            world.toggle(holder, key(number));
            match then {
                0 => {
                    world.sync(holder);
                    (holder, follower) = (world.take_over(follower), world.add_follower());
                }
                1..10 => world.run(20),
                10..25 => world.check_scan(holder, &[], &[0xff], 3),
                _ => {}
            }
        }
        world.sync(holder);
        let last = world.cold_takeover();
        world.check_everything(last);
    }
}
