//! Servers that live, and serve badly.

use rankfs_proto::control::Cause;

use crate::world::{
    Node::{self, Monitor, Server},
    World,
};

/// Stops the nodes and lets them run, in turn, for about `millis`.
fn limp(world: &mut World, nodes: &[Node], (stopped, running): (u64, u64), millis: u64) {
    for _ in 0..millis / (stopped + running) {
        world.paused.extend(nodes);
        world.run(stopped);
        world.paused.retain(|node| !nodes.contains(node));
        world.run(running);
    }
}

const BADLY: (u64, u64) = (700, 7);
const BY_HALF: (u64, u64) = (700, 700);

#[test]
fn a_limping_holder_is_replaced_within_ten_seconds() {
    for gait in [BADLY, BY_HALF, (700, 80), (850, 100), (400, 40)] {
        let mut world = World::new(1, 2);
        limp(&mut world, &[Server(0)], gait, 10_000);
        assert_eq!((world.epochs(), world.last_cause()), (vec![2], Cause::Limping), "{gait:?}");
        assert!(world.status().standbys[0].limps);
    }
}

#[test]
fn a_limping_holder_stays_unless_a_standby_is_punctual() {
    let mut world = World::new(2, 3);
    limp(&mut world, &[Server(0), Server(2)], BADLY, 60_000);
    assert_eq!(world.epochs(), [1, 1]);
    assert!(world.status().ranks[0].limps);
}

#[test]
fn neither_pauses_now_and_then_nor_a_limping_monitor_move_a_rank() {
    let mut world = World::new(1, 2);
    limp(&mut world, &[Server(0)], (800, 2000), 60_000);
    (0..3).for_each(|monitor| limp(&mut world, &[Monitor(monitor)], BADLY, 20_000));
    assert_eq!(world.epochs(), [1]);
}

#[test]
fn a_load_under_which_any_holder_limps_never_sends_the_rank_back() {
    for gait in [BADLY, BY_HALF] {
        let mut world = World::new(1, 3);
        for _ in 0..100 {
            let holder = Server(world.holder(0));
            limp(&mut world, &[holder], gait, 1500);
        }
        assert_eq!(world.epochs(), [3], "each server is tried once");
    }
}

#[test]
fn a_server_that_has_limped_still_relieves_a_holder_that_collapses() {
    let mut world = World::new(1, 2);
    for epoch in 2..8 {
        let holder = Server(world.holder(0));
        limp(&mut world, &[holder], BADLY, 9000);
        assert_eq!(world.epochs(), [epoch]);
        world.run(5000);
    }
}

#[test]
fn a_sound_standby_is_preferred_to_a_warm_one_that_limps() {
    let mut world = World::new(2, 4);
    let (ill, sound) = (world.followers(1)[0], world.followers(0)[0]);
    limp(&mut world, &[Server(ill)], BADLY, 6000);
    world.kill(Server(1));
    world.await_holder(1, 2);
    assert_eq!(world.holder(1), sound);
}

#[test]
fn a_replay_goes_to_a_warm_standby_only_if_it_is_far_from_its_end() {
    for (mebibytes, seconds, moves) in
        [(100, 3, true), (0, 3, true), (100, 1, false), (900, 9, false), (999, 9000, false)]
    {
        let mut world = World::new(1, 2);
        world.server(1).slow = true;
        world.kill(Server(0));
        world.await_holder(0, 2);
        world.server(1).replayed = 0..mebibytes << 20;
        world.server(1).replay_micros = seconds * 1_000_000;
        world.start_server(2);
        world.server(2).replayed = 0..1000 << 20;
        world.run(3000);
        assert_eq!(world.last_cause() == Cause::SlowReplay, moves, "{mebibytes} MiB in {seconds} s");
        assert_eq!(world.epochs(), [2 + u64::from(moves)]);
    }
}

#[test]
fn a_pause_in_a_replay_is_waited_out_for_a_while_if_the_only_standby_is_cold_and_stutters() {
    for (pause, epoch) in [(4000, 2), (10_000, 3)] {
        let mut world = World::new(2, 4);
        let (successor, ill) = (world.followers(0)[0], world.followers(1)[0]);
        [successor, ill].into_iter().for_each(|server| world.server(server).slow = true);
        world.kill(Server(0));
        world.await_holder(0, 2);
        world.paused.insert(Server(successor));
        limp(&mut world, &[Server(ill)], (400, 100), pause);
        world.paused.clear();
        world.run(1000);
        assert_eq!(world.epochs(), [epoch, 1]);
    }
}

#[test]
fn a_silent_successor_is_not_waited_for_because_a_standby_once_paused() {
    for pause in [450, 2000] {
        let mut world = World::new(2, 4);
        let (successor, other) = (world.followers(0)[0], world.followers(1)[0]);
        world.server(other).slow = true;
        limp(&mut world, &[Server(other)], (pause, 100), pause + 100);
        world.paused.insert(Server(successor));
        world.kill(Server(0));
        assert!(world.await_holder(0, 3) < 1500);
    }
}

#[test]
fn a_holder_whose_beacons_are_on_time_is_replaced_if_it_says_that_it_mostly_stands_still() {
    for (stalled_millis, epoch) in [(30, 1), (75, 2), (99, 2)] {
        let mut world = World::new(1, 2);
        for _ in 0..100 {
            world.server(0).stood_still += std::time::Duration::from_millis(stalled_millis);
            world.run(100);
        }
        assert_eq!(world.epochs(), [epoch]);
    }
}

/// For `millis`, each of the servers says that it stands still for so many percent of the time.
fn throttle(world: &mut World, percents: &[(usize, u64)], millis: u64) {
    for _ in 0..millis / 100 {
        for &(server, percent) in percents {
            world.server(server).stood_still += std::time::Duration::from_millis(percent);
        }
        world.run(100);
    }
}

#[test]
fn bursts_that_use_up_any_holders_quota_never_send_the_rank_back() {
    for percent in [55, 70, 88] {
        let mut world = World::new(1, 2);
        for second in 0..200 {
            let (holder, is_burst) = (world.holder(0), second % 20 < 12);
            throttle(&mut world, &[(holder, if is_burst { percent } else { 0 })], 1000);
        }
        assert_eq!(world.epochs(), [2], "at {percent}%");
    }
}

#[test]
fn a_holder_that_loses_a_third_of_its_time_in_longer_pauses_stays() {
    let mut world = World::new(1, 2);
    for _ in 0..100 {
        world.server(0).stood_still += std::time::Duration::from_millis(110);
        limp(&mut world, &[Server(0)], (110, 250), 360);
    }
    assert_eq!(world.epochs(), [1]);
}

#[test]
fn a_standby_relieves_a_holder_if_it_loses_far_less_time() {
    for (holder, standby, epoch) in [(60, 5, 2), (60, 15, 2), (97, 40, 2), (60, 30, 1), (97, 90, 1)] {
        let mut world = World::new(1, 2);
        world.run(4000);
        for _ in 0..20 {
            world.server(1).stood_still += std::time::Duration::from_millis(5 * standby);
            throttle(&mut world, &[(0, holder)], 500);
        }
        assert_eq!(world.epochs(), [epoch], "{holder}% against {standby}%");
    }
}

#[test]
fn one_lucky_standby_moves_no_rank_while_most_servers_lose_time() {
    let mut world = World::new(3, 6);
    throttle(&mut world, &[(0, 65), (1, 45), (2, 45), (3, 35), (4, 35), (5, 15)], 20_000);
    assert_eq!(world.epochs(), [1, 1, 1]);
}

#[test]
fn a_silent_successor_is_not_waited_for_because_a_standby_pauses_slightly() {
    let mut world = World::new(2, 4);
    let (successor, other) = (world.followers(0)[0], world.followers(1)[0]);
    world.server(other).slow = true;
    world.paused.insert(Server(successor));
    world.kill(Server(0));
    for _ in 0..2 {
        world.server(other).stood_still += std::time::Duration::from_millis(110);
        world.run(710);
    }
    assert_eq!(world.epochs(), [3, 1]);
}

/// For `seconds`, each server's beacons are late for about so many tenths of the time, and it reports no stall.
fn lag(world: &mut World, tenths: &[(usize, u64)], seconds: u64) {
    for step in 0..2 * seconds {
        let is_late = |tenths: u64| (step + 1) * tenths % 10 < tenths;
        let late: Vec<_> = tenths.iter().filter(|it| is_late(it.1)).map(|it| Server(it.0)).collect();
        limp(world, &late, (490, 10), 500);
    }
}

/// The shares are those of a real overload (G533).
#[test]
fn punctual_standbys_take_no_rank_while_work_makes_most_holders_late() {
    for hosts in [1, 2, 6] {
        let mut world = World::on_hosts(3, &[""; 6], hosts);
        lag(&mut world, &[(0, 7), (1, 4), (2, 5)], 60);
        lag(&mut world, &[(0, 9), (2, 2)], 15);
        assert_eq!(world.epochs(), [1, 1, 1], "on {hosts} hosts");
        assert!(world.status().ranks[0].limps);
    }
}

#[test]
fn a_holder_that_stands_still_amid_overload_is_replaced_within_ten_seconds() {
    for hosts in [1, 6] {
        let mut world = World::on_hosts(3, &[""; 6], hosts);
        let overload = [(0, 5), (1, 5), (2, 5)];
        lag(&mut world, &overload, 20);
        for _ in 0..10 {
            world.server(0).stood_still += std::time::Duration::from_millis(450);
            limp(&mut world, &[Server(0)], (490, 10), 500);
            world.server(0).stood_still += std::time::Duration::from_millis(450);
            limp(&mut world, &[Server(0), Server(1), Server(2)], (490, 10), 500);
        }
        assert_eq!(world.epochs(), [2, 1, 1], "on {hosts} hosts");
    }
}

#[test]
fn a_holder_that_is_late_alone_is_replaced_within_ten_seconds() {
    for hosts in [1, 6] {
        let mut world = World::on_hosts(3, &[""; 6], hosts);
        lag(&mut world, &[(0, 7)], 10);
        assert_eq!(world.epochs(), [2, 1, 1], "on {hosts} hosts");
    }
}

#[test]
fn holders_on_one_ill_host_do_not_excuse_each_other() {
    let mut world = World::new(2, 6);
    world.kill(Server(1));
    world.await_holder(1, 2);
    world.run(5000);
    let late = [(world.holder(0), 7), (world.holder(1), 7)];
    assert!(late.iter().all(|(server, _)| server % 2 == 0), "both are on host 0");
    lag(&mut world, &late, 10);
    assert_eq!(world.epochs(), [2, 3]);
}

/// Any server would be as late with that rank. But these are also the beacons of a holder that is ill, which must be replaced.
#[test]
#[should_panic(expected = "G533 is open")]
fn the_only_busy_rank_of_an_overloaded_cluster_stays() {
    let mut world = World::on_hosts(3, &[""; 6], 1);
    lag(&mut world, &[(0, 7)], 10);
    assert_eq!(world.epochs(), [1, 1, 1], "G533 is open");
}

/// Each server is on a host of its own, and the first three hold the ranks.
fn robbed(percents: [u8; 6]) -> World {
    let mut world = World::on_hosts(3, &[""; 6], 6);
    world.run(30_000);
    percents.into_iter().enumerate().for_each(|(server, it)| world.server(server).stolen_percent = it);
    world.run(2000);
    world
}

#[test]
fn a_holder_that_has_lost_its_cores_to_a_host_hands_over() {
    let world = robbed([50, 9, 9, 3, 3, 3]);
    assert_eq!((world.epochs(), world.last_cause()), (vec![2, 1, 1], Cause::HandedOver));
}

#[test]
fn stolen_cores_move_no_rank_if_they_are_few_or_common() {
    for percents in [[20, 0, 0, 0, 0, 0], [50, 0, 0, 20, 20, 20], [50, 40, 30, 0, 0, 0]] {
        assert_eq!(robbed(percents).epochs(), [1, 1, 1], "{percents:?}");
    }
}

#[test]
fn a_load_for_which_any_host_takes_cores_does_not_send_the_rank_back() {
    let mut world = World::on_hosts(1, &[""; 2], 2);
    for _ in 0..120 {
        let holder = world.holder(0);
        (0..2).for_each(|server| world.server(server).stolen_percent = if server == holder { 50 } else { 0 });
        world.run(1000);
    }
    assert_eq!(world.epochs(), [2]);
}

#[test]
fn a_holder_behind_a_full_link_keeps_its_rank_through_gaps_but_not_through_death() {
    let mut world = World::new(1, 3);
    (world.server(0).sessions, world.server(0).delayed_sessions) = (900, 600);
    limp(&mut world, &[Server(0)], (500, 100), 600);
    limp(&mut world, &[Server(0)], (2000, 100), 21_000);
    assert_eq!(world.epochs(), [1]);
    world.paused.insert(Server(0));
    assert!(world.await_holder(0, 2) < 4500);
}

#[test]
fn a_holder_whose_beacons_were_punctual_is_given_up_as_soon_as_ever_whatever_its_sessions_say() {
    let mut world = World::new(1, 3);
    (world.server(0).sessions, world.server(0).delayed_sessions) = (900, 600);
    world.run(500);
    world.paused.insert(Server(0));
    assert!(world.await_holder(0, 2) < 1300);
}
