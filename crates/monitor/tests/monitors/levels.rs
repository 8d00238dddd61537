//! Raising the level, and what waits for that.

use rankfs_proto::{
    Level, Timestamp,
    control::{Action, AdminResponse, Duty, GoodBackup, MAP_FORMAT, MAP_OBJECT},
    level::Misfit,
};
use rankfs_store::Store;

use crate::world::{
    MONITORS,
    Node::{self, Monitor, Server},
    World,
};

const RAISE: Action = Action::Raise(Level::NEWEST);

fn restart(world: &mut World, node: Node, release: Level) {
    world.kill(node);
    world.release = release;
    match node {
        Monitor(index) => world.start_monitor(index),
        Server(index) => world.start_server(index),
        _ => unreachable!(),
    }
    world.run(2000);
}

/// Every daemon has the new release.
fn ready(ranks: u16, servers: usize) -> World {
    let mut world = World::before_an_upgrade(ranks, servers);
    for node in MONITORS.map(Monitor).into_iter().chain((0..servers).map(Server)) {
        restart(&mut world, node, Level::NEWEST);
    }
    world
}

#[track_caller]
fn refused(world: &mut World, action: Action, why: &str) {
    let response = world.act(action);
    assert!(matches!(&response, AdminResponse::Refused(reason) if reason.contains(why)), "{response:?}");
    assert_eq!(world.status().level, Some(Level::NEWEST.previous()));
}

fn backup(seconds: i64, has_contents: bool) -> Action {
    let backup = GoodBackup { time: Timestamp { seconds, nanos: 0 }, has_contents, warn_after: None };
    Action::BackedUp(backup)
}

fn stored_format(world: &World) -> u16 {
    let (bytes, _) = futures::executor::block_on(world.store.load(MAP_OBJECT)).unwrap();
    u16::from_le_bytes([bytes[4], bytes[5]])
}

#[test]
fn the_level_rises_only_when_every_daemon_is_heard_and_knows_it() {
    let mut world = ready(1, 3);
    let bystander = (world.leader() + 2) % 3;
    for (node, name) in [(Monitor(bystander), "monitor"), (Server(0), "server s0")] {
        restart(&mut world, node, Level::NEWEST.previous());
        refused(&mut world, RAISE, name);
        restart(&mut world, node, Level::NEWEST);
    }
    world.paused.insert(Monitor(bystander));
    world.run(2000);
    refused(&mut world, RAISE, "is not heard");
    world.paused.clear();
    world.run(2000);
    for _ in 0..2 {
        assert_eq!((world.act(RAISE), world.status().level), (AdminResponse::Done, Some(Level::NEWEST)));
    }
}

#[test]
fn a_holder_that_is_silent_may_be_old() {
    let mut world = ready(2, 2);
    world.paused.insert(Server(world.holder(0)));
    world.run(3000);
    refused(&mut world, RAISE, "is not heard");
}

#[test]
fn an_older_release_that_comes_back_is_given_nothing_and_leads_nobody() {
    let mut world = ready(1, 2);
    assert_eq!(world.act(RAISE), AdminResponse::Done);
    let (holder, old) = (world.holder(0), Level::NEWEST.previous());
    restart(&mut world, Server(1 - holder), old);
    restart(&mut world, Monitor(0), old);
    world.kill(Server(holder));
    world.run(5000);
    assert_eq!(world.server(1 - holder).standing.duty, Duty::Standby { following: None, warm: false });
    assert_eq!(world.misfit(0), Some(Misfit::Outdated { own: old, cluster: Level::NEWEST }));
}

#[test]
fn the_leader_may_die_at_any_moment_of_a_rise() {
    for moment in 0..8 {
        let mut world = ready(1, 2);
        let leader = world.leader();
        let end = world.visit(leader, rankfs_proto::Role::Admin, "admin");
        let request = rankfs_proto::control::AdminRequest::Act(RAISE);
        world.send(end, rankfs_proto::control::Control::AdminRequest { id: 1, request });
        world.run(moment);
        restart(&mut world, Monitor(leader), Level::NEWEST);
        assert_eq!((world.act(RAISE), world.status().level), (AdminResponse::Done, Some(Level::NEWEST)));
    }
}

#[test]
fn backups_are_recorded_before_an_upgrade_is_finished_and_outlast_the_monitors() {
    let mut world = ready(1, 1);
    let mut kinds_after = |action| {
        assert_eq!(world.act(action), AdminResponse::Done);
        MONITORS.into_iter().for_each(|index| _ = world.kill(Monitor(index)));
        MONITORS.into_iter().for_each(|index| world.start_monitor(index));
        world.run(2000);
        Vec::from_iter(world.status().backups.iter().map(|it| it.has_contents))
    };
    assert_eq!(kinds_after(backup(-50, false)), [false]);
    assert_eq!(kinds_after(backup(-60, true)), [true, false], "it began sooner, and ended later");
    assert_eq!(kinds_after(backup(-40, true)), [true]);
    assert_eq!(kinds_after(backup(-45, false)), [true]);
    assert_eq!(kinds_after(backup(-30, false)), [true, false]);
    assert_eq!(stored_format(&world), MAP_FORMAT + 1);
}

#[test]
fn a_backup_that_a_wrong_clock_has_put_in_the_future_looks_old_and_outdates_no_other() {
    const YEAR: i64 = 365 * 86_400;
    let mut world = World::new(1, 1);
    world.clock_error = YEAR;
    assert_eq!(world.act(backup(YEAR, true)), AdminResponse::Done);
    world.clock_error = 0;
    world.run(2000);
    let age = |world: &World| Vec::from_iter(world.status().backups.iter().map(|it| it.age_seconds / 86_400));
    assert_eq!(age(&world), [364]);
    assert_eq!(world.act(backup(-2 * 86_400, true)), AdminResponse::Done);
    assert_eq!(age(&world), [2]);
}
