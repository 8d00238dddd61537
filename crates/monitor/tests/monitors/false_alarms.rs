//! Troubles that must move no rank.

use rankfs_proto::Role;
use rankfs_proto::control::{Action, AdminRequest, Phase, Reach};

use crate::world::{
    MONITORS,
    Node::{Monitor, Server},
    World,
};

/// Servers 0 and 1 hold the ranks, and 2 and 3 stand by.
fn moves_no_rank(trouble: impl Fn(&mut World)) {
    let mut world = World::new(2, 4);
    trouble(&mut world);
    (world.paused, world.cut, world.stalled) = Default::default();
    world.run(10_000);
    assert_eq!((world.epochs(), world.leaders().len()), (vec![1, 1], 1));
    // The monitors have not simply gone to sleep.
    world.kill(Server(0));
    assert!(world.await_holder(0, 2) < 40);
}

#[test]
fn paused_monitors() {
    for paused in 1..8 {
        moves_no_rank(|world| {
            world.paused.extend(MONITORS.into_iter().filter(|index| paused >> index & 1 == 1).map(Monitor));
            world.run(40_000);
        });
    }
}

#[test]
fn a_pause_of_the_whole_machine_from_which_the_holders_wake_last() {
    for pause in [700, 1000, 5000] {
        moves_no_rank(|world| {
            world.paused.extend(MONITORS.map(Monitor).into_iter().chain((0..4).map(Server)));
            world.run(pause);
            world.paused.retain(|node| matches!(node, Server(0 | 1)));
            world.run(500);
        });
    }
}

#[test]
fn starved_monitors() {
    moves_no_rank(|world| {
        for nap in (100..3000).step_by(170) {
            world.paused.extend(MONITORS.map(Monitor));
            world.run(nap);
            world.paused.clear();
            world.run(3);
        }
    });
}

/// As measured on an overloaded machine. Monitors do so little that they are hardly late themselves.
#[test]
fn servers_that_are_all_starved_and_the_holders_worst() {
    moves_no_rank(|world| {
        for longest in [0, 1300, 1800] {
            for (server, nap) in [(3, 550), (2, 550), (0, longest), (1, longest)] {
                world.paused.insert(Server(server));
                world.run(nap);
                world.paused.clear();
                world.run(300);
            }
        }
    });
}

#[test]
fn monitors_that_restart_and_hear_the_holders_last() {
    moves_no_rank(|world| {
        for index in MONITORS {
            world.kill(Monitor(index));
            world.start_monitor(index);
            world.cut.extend([0, 1].map(|holder| (Server(holder), Monitor(index))));
        }
        world.run(2500);
    });
}

#[test]
fn a_rolling_restart_of_the_monitors() {
    moves_no_rank(|world| {
        for index in MONITORS {
            world.kill(Monitor(index));
            world.run(300);
            let leader = world.leader();
            world.start_monitor(index);
            world.run(1000);
            assert_eq!(world.leader(), leader, "a monitor that returns displaces nobody");
        }
    });
}

#[test]
fn a_holder_that_one_monitor_cannot_hear() {
    for monitor in MONITORS {
        moves_no_rank(|world| {
            world.cut.insert((Server(0), Monitor(monitor)));
            world.run(40_000);
        });
    }
}

#[test]
fn suspicions_that_do_not_overlap_in_time() {
    moves_no_rank(|world| {
        // One monitor's vote against the holder is held up on its way to the leader.
        let (leader, other) = (Monitor(world.leader()), Monitor((world.leader() + 1) % 3));
        world.cut.insert((Server(0), other));
        world.run(2000);
        world.cut = [(other, leader), (Server(0), leader)].into();
        world.run(2500);
        world.cut.remove(&(other, leader));
        world.run(1000);
    });
}

#[test]
fn a_partition_between_all_monitors_and_all_servers_that_heals_unevenly() {
    for reset in [false, true] {
        moves_no_rank(|world| {
            for server in (0..4).map(Server).filter(|_| reset) {
                world.reset_connections(server);
                world.paused.insert(server);
            }
            world.run(2);
            world.paused.clear();
            world
                .cut
                .extend((0..4).flat_map(|server| MONITORS.map(|index| (Server(server), Monitor(index)))));
            world.run(if reset { 400 } else { 10_000 });
            world.cut.retain(|(server, _)| matches!(server, Server(0 | 1)));
            world.run(2500);
        });
    }
}

#[test]
fn connections_that_are_reset_and_made_again() {
    moves_no_rank(|world| {
        world.reset_connections(Server(0));
        world.paused.insert(Server(0));
        world.run(15);
    });
}

#[test]
fn a_store_that_stalls_for_thirty_seconds_and_answers_the_holders_last() {
    moves_no_rank(|world| {
        world.stalled.extend(MONITORS);
        world.servers.values_mut().for_each(|server| server.standing.store = Reach::Lost);
        world.run(30_000);
        assert!(world.status().monitors.iter().all(|info| info.trouble.is_some()));
        world.stalled.clear();
        [2, 3].into_iter().for_each(|standby| world.server(standby).standing.store = Reach::Recovering);
        world.run(2500);
        world.servers.values_mut().for_each(|server| server.standing.store = Reach::Steady);
    });
}

#[test]
fn a_holder_that_pauses_just_before_the_store_stalls_and_is_back_long_before_it() {
    moves_no_rank(|world| {
        world.paused.insert(Server(0));
        world.run(800);
        world.stalled.extend(MONITORS);
        world.run(2700);
        world.paused.clear();
        world.run(27_000);
        world.stalled.clear();
    });
}

fn is_deposed_late(stall_begins: u64) -> bool {
    let mut world = World::new(1, 2);
    world.paused.insert(Server(0));
    world.run(stall_begins);
    let before = world.epochs();
    world.stalled.extend(MONITORS);
    world.run(2500);
    world.paused.clear();
    world.run(2500);
    world.stalled.clear();
    world.run(1000);
    world.epochs() != before
}

/// The gap that no order of writes can close: see journal 08.
#[test]
fn a_stall_makes_a_deposal_late_only_if_it_begins_between_the_look_and_the_swap() {
    assert_eq!((800..1200).filter(|&at| is_deposed_late(at)).count(), 1, "each job takes one millisecond");
}

#[test]
#[should_panic(expected = "G27 is open")]
fn a_stall_never_makes_a_deposal_late() {
    assert!(!(800..1200).rev().any(is_deposed_late), "G27 is open");
}

#[test]
fn a_long_replay() {
    let mut world = World::new(1, 3);
    world.servers.values_mut().for_each(|server| server.slow = true);
    world.kill(Server(0));
    world.run(60_000);
    assert_eq!((world.epochs(), world.status().ranks[0].phase), (vec![2], Some(Phase::Replay)));
}

#[test]
fn a_silent_holder_with_no_standby() {
    let mut world = World::new(2, 2);
    world.paused.insert(Server(0));
    world.run(60_000);
    assert_eq!((world.holder(0), world.status().ranks[0].phase), (0, None));
    world.paused.clear();
    world.run(100);
    assert_eq!((world.epochs(), world.status().ranks[0].phase), (vec![1, 1], Some(Phase::Active)));
}

#[test]
fn one_monitor_alone_moves_nothing() {
    let mut world = World::new(1, 2);
    let leader = world.leader();
    world.kill(Monitor((leader + 1) % 3));
    world.kill(Monitor((leader + 2) % 3));
    world.kill(Server(0));
    world.run(10_000);
    assert_eq!((world.epochs(), world.leaders()), (vec![1], vec![]));
}

#[test]
fn a_stray_monitor_that_is_a_majority_by_itself_leaves_the_map_alone() {
    let mut world = World::new(2, 4);
    let before = world.status().map_version;
    world.start_monitor_among(7, &[7]);
    world.run(10_000);
    assert_eq!(world.status().map_version, before);
}

#[test]
fn a_stray_monitor_that_hears_one_standby_leaves_the_map_alone() {
    let mut world = World::new(2, 4);
    let (before, standby) = (world.status().map_version, world.followers(0)[0]);
    world.start_monitor_among(7, &[7]);
    world.further_monitors.insert(standby, 7);
    world.run(10_000);
    assert_eq!(world.status().map_version, before);
}

#[test]
fn a_shorter_list_of_monitors_takes_effect_by_an_order() {
    let mut world = World::new(1, 2);
    MONITORS.into_iter().for_each(|monitor| _ = world.kill(Monitor(monitor)));
    world.start_monitor_among(0, &[0]);
    world.run(5000);
    world.kill(Server(0));
    world.run(5000);
    assert!(world.status().monitors[0].trouble.as_ref().unwrap().contains("lists 1 of the cluster's 3"));
    assert_eq!(world.epochs(), [1]);
    world.ask(0, Role::Admin, AdminRequest::Act(Action::Fail { rank: 0, epoch: 1 }));
    assert_eq!((world.epochs(), &world.status().monitors[0].trouble), (vec![2], &None));
}

#[test]
fn a_broken_path_that_would_stop_a_takeover_once_a_monitor_has_died_is_named() {
    let mut world = World::new(1, 2);
    let leader = world.leader();
    let (one, other) = ((leader + 1) % 3, (leader + 2) % 3);
    let apart = |world: &World| {
        Vec::from_iter(world.status().monitors.iter().filter_map(|it| Some(it.apart.as_ref()?.to_string())))
    };
    world.run(2000);
    assert!(apart(&world).is_empty());
    world.sever(Monitor(one), Server(1));
    world.run(6000);
    assert_eq!(apart(&world), ["it does not hear server s1"]);
    world.cut.clear();
    world.sever(Monitor(one), Monitor(other));
    world.run(6000);
    assert!(apart(&world).len() == 2 && apart(&world).iter().all(|it| it.contains("hear monitor")));
}
