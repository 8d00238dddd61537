//! Failures that must move a rank. The times are on the test's own clock.

use futures::executor::block_on;
use rankfs_proto::control::{Action, AdminResponse, Cause, Duty, MAP_OBJECT, Phase, Reach, Release};
use rankfs_store::Store;

use crate::world::{
    MONITORS,
    Node::{Monitor, Server},
    World,
};

#[test]
fn each_rank_gets_a_holder_and_a_follower_on_another_host() {
    let world = World::new(2, 4);
    assert_eq!(world.epochs(), [1, 1]);
    for rank in 0..2 {
        let [follower] = world.followers(rank)[..] else { panic!("{:#?}", world.status()) };
        assert_ne!(follower % 2, world.holder(rank) % 2);
    }
    assert!(world.status().ranks.iter().all(|rank| rank.phase == Some(Phase::Active)));
}

#[test]
fn followers_even_out_as_standbys_come_and_go() {
    let mut world = World::new(3, 10);
    let counts = |world: &World| [0, 1, 2].map(|rank| world.followers(rank).len());
    assert_eq!(counts(&world), [3, 2, 2]);
    for follower in world.followers(2) {
        world.kill(Server(follower));
    }
    world.run(500);
    assert_eq!(counts(&world), [2, 2, 1]);
}

#[test]
fn a_killed_holder_is_replaced_by_its_follower_in_tens_of_milliseconds() {
    let mut world = World::new(2, 4);
    let (holder, follower) = (world.holder(1), world.followers(1)[0]);
    world.kill(Server(holder));
    let took = world.await_holder(1, 2);
    println!("killed: {took} ms");
    assert!(took < 40);
    world.run(500);
    assert_eq!((world.holder(1), world.epochs()), (follower, vec![1, 2]));
    let takeover = world.status().takeovers.pop().unwrap();
    assert_eq!((takeover.cause, takeover.from), (Cause::Exited, Some(format!("s{holder}"))));
    assert_eq!(takeover.phase_micros, [(Phase::Replay, 7)]);
}

#[test]
fn a_silent_holder_is_replaced_in_about_a_second_and_returns_as_a_standby() {
    for offset in (0..200).step_by(37) {
        let mut world = World::new(1, 2);
        world.run(offset);
        let holder = world.holder(0);
        world.paused.insert(Server(holder));
        let took = world.await_holder(0, 2);
        println!("silent: {took} ms");
        assert!((900..1250).contains(&took));
        assert_eq!(world.last_cause(), Cause::Silent);
        world.paused.clear();
        world.run(5000);
        assert_eq!((world.followers(0), world.epochs()), (vec![holder], vec![2]));
    }
}

#[test]
fn only_a_lateness_that_is_common_and_recent_slows_a_takeover_and_only_to_four_seconds() {
    for (late, nap, ago, limits) in [
        (&[3][..], 850, 0, 900..1250),
        (&[2, 3], 3000, 0, 900..1250),
        (&[2, 3], 850, 31_000, 900..1250),
        (&[2, 3], 850, 0, 3000..4150),
    ] {
        let mut world = World::new(2, 4);
        world.paused.extend(late.iter().copied().map(Server));
        world.run(nap);
        world.paused.clear();
        world.run(500 + ago);
        world.paused.insert(Server(world.holder(0)));
        let took = world.await_holder(0, 2);
        assert!(limits.contains(&took), "{took} ms after {late:?} were late by {nap} ms");
    }
}

#[test]
fn any_monitor_may_die_pause_or_be_cut_off_together_with_a_holder() {
    for monitor in MONITORS {
        for (fault, limit) in [("killed", 50), ("paused", 1000), ("cut off", 1000), ("no store", 1700)] {
            let mut world = World::new(1, 2);
            match fault {
                "killed" => _ = world.kill(Monitor(monitor)),
                "paused" => _ = world.paused.insert(Monitor(monitor)),
                "no store" => _ = world.stalled.insert(monitor),
                _ => {
                    [0, 1, 2].map(Monitor).into_iter().for_each(|other| world.sever(Monitor(monitor), other))
                }
            }
            world.kill(Server(world.holder(0)));
            let took = world.await_holder(0, 2);
            println!("monitor {monitor} {fault}, holder killed: {took} ms");
            assert!(took < limit);
            (world.paused, world.cut, world.stalled) = Default::default();
            world.run(5000);
            assert_eq!((world.epochs(), world.leaders().len()), (vec![2], 1));
        }
    }
}

#[test]
fn a_leader_that_falls_silent_with_the_holder_delays_nothing() {
    let mut world = World::new(1, 2);
    world.paused.extend([Monitor(world.leader()), Server(world.holder(0))]);
    assert!(world.await_holder(0, 2) < 1250);
}

#[test]
fn a_leader_that_hears_no_server_acts_on_what_the_others_hear() {
    let mut world = World::new(1, 2);
    for server in 0..2 {
        world.sever(Monitor(world.leader()), Server(server));
    }
    world.run(3000);
    world.kill(Server(world.holder(0)));
    assert!(world.await_holder(0, 2) < 40);
}

#[test]
fn a_standby_that_dies_with_the_holder_is_passed_over() {
    let mut world = World::new(2, 4);
    let survivor = world.followers(1)[0];
    world.paused.extend([Server(world.holder(0)), Server(world.followers(0)[0])]);
    world.await_holder(0, 2);
    assert_eq!(world.holder(0), survivor);
}

#[test]
fn a_holder_that_alone_cannot_reach_the_store_is_replaced_and_not_chosen_again() {
    let mut world = World::new(1, 2);
    let holder = world.holder(0);
    world.server(holder).standing.store = Reach::Lost;
    world.await_holder(0, 2);
    assert_eq!(world.last_cause(), Cause::StoreUnreachable);
    world.kill(Server(world.holder(0)));
    world.run(5000);
    assert_eq!(world.epochs(), [2]);
}

#[test]
fn a_successor_that_never_hears_of_its_rank_is_replaced() {
    let mut world = World::new(2, 4);
    let deaf = world.followers(0)[0];
    world.cut.extend(MONITORS.map(|monitor| (Monitor(monitor), Server(deaf))));
    world.kill(Server(world.holder(0)));
    world.run(2000);
    assert_eq!(world.holder(0), deaf);
    world.server(deaf).standing.hears_monitors = false;
    world.await_holder(0, 3);
    assert_eq!(world.last_cause(), Cause::Deaf);
}

#[test]
fn a_successor_that_is_deaf_for_one_beacon_is_not_replaced() {
    let mut world = World::new(2, 4);
    let slow = world.followers(0)[0];
    world.cut.extend(MONITORS.map(|monitor| (Monitor(monitor), Server(slow))));
    world.kill(Server(world.holder(0)));
    world.run(500);
    for (hears, millis) in [(false, 250), (true, 1000)] {
        world.server(slow).standing.hears_monitors = hears;
        world.run(millis);
    }
    assert_eq!(world.holder(0), slow);
}

#[test]
fn a_fenced_holder_with_no_standby_gets_a_new_epoch() {
    let mut world = World::new(1, 1);
    world.server(0).standing.duty = Duty::Released { rank: 0, epoch: 1, why: Release::Fenced };
    world.await_holder(0, 2);
    assert_eq!(world.last_cause(), Cause::Fenced);
}

#[test]
fn a_damaged_rank_gets_one_second_opinion_and_then_waits_for_an_administrator() {
    let mut world = World::new(1, 4);
    world.servers.values_mut().for_each(|server| server.damage = Some("bad record at 17".into()));
    world.run(10_000);
    let status = world.status();
    assert_eq!((status.ranks[0].epoch, &status.ranks[0].server, status.standbys.len()), (2, &None, 4));
    assert_eq!(status.ranks[0].damage.as_deref(), Some("bad record at 17"));

    world.servers.values_mut().for_each(|server| server.damage = None);
    assert_eq!(world.act(Action::Fail { rank: 0, epoch: 2 }), AdminResponse::Done);
    world.await_holder(0, 3);
    assert_eq!(world.status().ranks[0].damage, None);
}

#[test]
fn killing_every_process_at_once_loses_no_epoch() {
    let mut world = World::new(2, 3);
    for index in 0..3 {
        world.kill(Monitor(index));
        world.kill(Server(index));
    }
    for index in 0..3 {
        world.start_monitor(index);
        world.start_server(index);
    }
    assert!(world.await_holder(0, 2) + world.await_holder(1, 2) < 500);
    world.run(5000);
    assert_eq!(world.epochs(), [2, 2]);
}

#[test]
fn a_holder_that_died_while_no_monitor_ran_is_replaced() {
    let mut world = World::new(1, 2);
    let holder = world.holder(0);
    MONITORS.into_iter().for_each(|index| _ = world.kill(Monitor(index)));
    world.kill(Server(holder));
    MONITORS.into_iter().for_each(|index| world.start_monitor(index));
    assert!(world.await_holder(0, 2) < 3500);
}

#[test]
fn a_dead_leaders_swap_may_land_at_any_time() {
    for delay in 0..12 {
        let mut world = World::new(2, 4);
        let leader = world.leader();
        world.stalled.insert(leader);
        world.kill(Server(world.holder(0)));
        world.run(40);
        let late = world.kill(Monitor(leader));
        assert!(!late.is_empty());
        world.run(delay);
        late.into_iter().for_each(|job| _ = block_on(job.future));
        world.await_holder(0, 2);
        world.run(2000);
        let holders = world.servers.values().filter(|server| server.standing.duty.holds(0, 2));
        assert_eq!((holders.count(), world.epochs()), (1, vec![2, 1]));
    }
}

#[test]
fn a_damaged_map_is_reported_and_left_alone() {
    let mut world = World::new(1, 2);
    MONITORS.into_iter().for_each(|index| _ = world.kill(Monitor(index)));
    let guard = block_on(world.store.guard(MAP_OBJECT)).unwrap();
    block_on(world.store.swap(MAP_OBJECT, guard, "garbage".into())).unwrap();
    MONITORS.into_iter().for_each(|index| world.start_monitor(index));
    world.run(5000);
    assert!(world.status().monitors.iter().all(|info| info.trouble.as_ref().unwrap().contains("damaged")));
    assert_eq!(block_on(world.store.load(MAP_OBJECT)).unwrap().0, "garbage");
}

#[test]
fn the_history_of_takeovers_is_bounded() {
    let mut world = World::new(1, 2);
    for epoch in 1..100 {
        assert_eq!(world.act(Action::Fail { rank: 0, epoch }), AdminResponse::Done);
        world.run(20);
    }
    let takeovers = world.status().takeovers;
    assert_eq!((takeovers.len(), takeovers.last().unwrap().epoch), (64, 100));
}

#[test]
fn beacons_that_together_are_too_large_for_a_message_stop_nothing() {
    let mut world = World::new(2, 3);
    world.servers.values_mut().for_each(|server| server.waiting_for = vec!["\u{6f22}".repeat(1 << 20); 3]);
    world.run(500);
    assert!(world.status().ranks[0].status.as_ref().unwrap().waiting_for[0].starts_with('\u{6f22}'));
    world.kill(Server(world.holder(0)));
    assert!(world.await_holder(0, 2) < 40);
}
