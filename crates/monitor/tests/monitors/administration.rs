//! Requests, and who may make them.

use rankfs_proto::{
    Role,
    control::{Action, AdminRequest, AdminResponse, Cause, Control, Duty, Reach, Service},
};

use crate::world::{
    MONITORS,
    Node::{Monitor, Server},
    World,
};

#[track_caller]
fn done(world: &mut World, action: Action) {
    assert_eq!(world.act(action), AdminResponse::Done);
}

#[track_caller]
fn refused(world: &mut World, action: Action, why: &str) {
    let before = world.status().map_version;
    let response = world.act(action);
    assert!(matches!(&response, AdminResponse::Refused(reason) if reason.contains(why)), "{response:?}");
    assert_eq!(world.status().map_version, before);
}

#[test]
fn repeating_an_action_does_nothing_more() {
    let mut world = World::new(1, 4);
    for _ in 0..2 {
        done(&mut world, Action::Grow { serving: 2 });
        done(&mut world, Action::Fail { rank: 0, epoch: 1 });
        done(&mut world, Action::Balancer { on: true });
        done(&mut world, Action::Revoke { credential: "node7".into() });
        world.run(1000);
    }
    let status = world.status();
    assert_eq!((world.epochs(), status.balancer, status.revoked), (vec![2, 1], true, vec!["node7".into()]));
}

#[test]
fn impossible_actions_are_refused_with_a_reason() {
    let mut world = World::new(2, 2);
    refused(&mut world, Action::Grow { serving: 2000 }, "at most");
    refused(&mut world, Action::Fail { rank: 9, epoch: 1 }, "no rank 9");
    refused(&mut world, Action::Fail { rank: 0, epoch: 5 }, "only at epoch 1");
    refused(&mut world, Action::Fail { rank: 0, epoch: 1 }, "no standby");
    refused(&mut world, Action::HandOver { rank: 0, epoch: 1 }, "no standby");
    for vital in ["monitor0", "server", "visitor"] {
        refused(&mut world, Action::Revoke { credential: vital.into() }, "lock out");
    }
}

#[test]
fn a_rank_retires_once_its_holder_has_drained_it() {
    let mut world = World::new(3, 3);
    refused(&mut world, Action::Drain { rank: 0, heir: 1 }, "root");
    refused(&mut world, Action::Drain { rank: 2, heir: 2 }, "cannot be the heir");
    done(&mut world, Action::Drain { rank: 2, heir: 1 });
    done(&mut world, Action::Drain { rank: 2, heir: 1 });
    refused(&mut world, Action::Drain { rank: 2, heir: 0 }, "already has");
    refused(&mut world, Action::Drain { rank: 1, heir: 0 }, "draining into");
    refused(&mut world, Action::Drain { rank: 1, heir: 2 }, "cannot be the heir");
    world.run(3000);
    assert_eq!(world.status().ranks[2].service, Service::Draining { heir: 1 });

    let holder = world.holder(2);
    world.server(holder).standing.duty = Duty::Holding { rank: 2, epoch: 1, active: true, drained: true };
    world.run(100);
    assert_eq!(
        (world.status().ranks[2].service, world.followers(1)),
        (Service::Retired { heir: 1 }, vec![holder])
    );
    refused(&mut world, Action::Fail { rank: 2, epoch: 1 }, "retired");
    done(&mut world, Action::Drain { rank: 1, heir: 0 });
}

#[test]
fn a_handover_waits_for_a_standby_to_be_warm() {
    let mut world = World::new(2, 3);
    assert_eq!(world.followers(1), [2]);
    world.server(2).slow = true;
    done(&mut world, Action::HandOver { rank: 0, epoch: 1 });
    world.run(3000);
    assert_eq!((world.followers(0), world.status().ranks[0].handing_over), (vec![2], true));
    assert!(world.server(0).standing.duty.holds(0, 1));

    world.server(2).slow = false;
    world.run_until(|world| !world.servers[&0].standing.duty.holds(0, 1));
    assert!(world.await_holder(0, 2) < 10);
    assert_eq!((world.holder(0), world.last_cause()), (2, Cause::HandedOver));
}

#[test]
fn a_handover_outlasts_a_stall_of_the_standbys_store() {
    let mut world = World::new(2, 3);
    world.server(2).slow = true;
    done(&mut world, Action::HandOver { rank: 0, epoch: 1 });
    world.server(2).standing.store = Reach::Faltering;
    world.run(2000);
    assert!(world.status().ranks[0].handing_over);

    world.server(2).standing.store = Reach::Steady;
    world.server(2).slow = false;
    world.await_holder(0, 2);
    assert_eq!((world.holder(0), world.last_cause()), (2, Cause::HandedOver));
}

#[test]
fn a_handover_is_called_off_when_the_last_standby_dies() {
    let mut world = World::new(2, 3);
    assert_eq!(world.followers(1), [2]);
    world.server(2).slow = true;
    done(&mut world, Action::HandOver { rank: 0, epoch: 1 });
    world.kill(Server(2));
    world.run(3000);
    assert!(!world.status().ranks[0].handing_over && world.server(0).standing.duty.holds(0, 1));
}

#[test]
fn a_holder_that_is_stopping_hands_over_and_is_given_nothing_more() {
    let mut world = World::new(1, 2);
    world.server(0).standing.stopping = true;
    assert!(world.await_holder(0, 2) < 20);
    world.server(1).standing.stopping = true;
    world.run(3000);
    assert!(matches!(world.server(1).standing.duty, Duty::Released { .. }));
    assert_eq!(world.epochs(), [2]);
}

#[test]
fn a_request_outlives_the_leader_that_it_was_forwarded_to() {
    let mut world = World::new(1, 1);
    let leader = world.leader();
    world.paused.insert(Monitor(leader));
    let request = AdminRequest::Act(Action::Balancer { on: true });
    assert_eq!(world.ask((leader + 2) % 3, Role::Admin, request), AdminResponse::Done);
}

#[test]
fn without_the_store_actions_time_out_and_status_still_answers() {
    let mut world = World::new(1, 1);
    world.stalled.extend(MONITORS);
    assert!(matches!(world.act(Action::Balancer { on: true }), AdminResponse::Unavailable(_)));
    assert!(matches!(world.ask(2, Role::Client, AdminRequest::Status), AdminResponse::Status(_)));
}

/// Returns once the leader has found the holder silent, but not yet the store slow.
fn with_a_deposal_waiting_for_the_store() -> World {
    let mut world = World::new(1, 2);
    world.paused.insert(Server(0));
    world.run(800);
    world.stalled.extend(MONITORS);
    world.run(500);
    world
}

#[test]
fn a_request_takes_no_deposal_with_it_into_a_stalled_store() {
    let mut world = with_a_deposal_waiting_for_the_store();
    assert!(matches!(world.act(Action::Balancer { on: true }), AdminResponse::Unavailable(_)));
    world.paused.clear();
    world.run(27_000);
    world.stalled.clear();
    world.run(10_000);
    assert_eq!(world.epochs(), [1]);
}

#[test]
fn a_request_that_waited_with_a_deposal_is_carried_out_with_it() {
    let mut world = with_a_deposal_waiting_for_the_store();
    let end = world.visit(world.leader(), Role::Admin, "visitor");
    world.send(
        end,
        Control::AdminRequest { id: 9, request: AdminRequest::Act(Action::Balancer { on: true }) },
    );
    world.run(200);
    assert_eq!(world.inbox, []);
    world.stalled.clear();
    world.run_until(|world| !world.inbox.is_empty());
    assert_eq!(world.inbox[0].2, Some(Control::AdminResponse { id: 9, response: AdminResponse::Done }));
    assert_eq!((world.epochs(), world.status().balancer), (vec![2], true));
}

#[test]
fn each_role_may_say_only_its_own_part() {
    let mut world = World::new(1, 2);
    for role in [Role::Client, Role::Server] {
        let response = world.ask(0, role, AdminRequest::Act(Action::Fail { rank: 0, epoch: 1 }));
        assert!(matches!(response, AdminResponse::Refused(_)));
    }
    let later = world.now + std::time::Duration::from_secs(1);
    let beacon = Control::Beacon(world.server(1).beacon(later).unwrap().into());
    for (role, accepted) in [(Role::Client, false), (Role::Admin, false), (Role::Server, true)] {
        let end = world.visit(0, role, "visitor");
        assert_eq!(world.exchange(end, beacon.clone()).is_some(), accepted);
    }
    for role in [Role::Client, Role::Server, Role::Monitor] {
        let end = world.visit(0, role, "visitor");
        assert_eq!(world.exchange(end, Control::Gossip("garbage".into())), None);
    }
    assert_eq!(world.epochs(), [1]);
}

#[test]
fn a_revoked_credential_is_dropped_and_stays_out() {
    let mut world = World::new(1, 1);
    let (kept, dropped) = (world.visit(2, Role::Client, "node6"), world.visit(2, Role::Client, "node7"));
    done(&mut world, Action::Revoke { credential: "node7".into() });
    world.run(10);
    assert!(world.inbox.iter().any(|(_, conn, control)| *conn == dropped.1 && control.is_none()));
    let again = world.visit(1, Role::Client, "node7");
    world.send(again, Control::Subscribe);
    world.run(10);
    let heard = world.inbox.iter().filter(|(_, conn, _)| *conn == again.1).map(|(.., control)| control);
    assert_eq!(heard.collect::<Vec<_>>(), [&Some(Control::Revoked), &None]);
    assert!(matches!(world.exchange(kept, Control::Subscribe), Some(Control::Map(_))));
}

#[test]
fn over_a_thousand_credentials_can_be_revoked_and_no_client_is_sent_the_list() {
    let mut world = World::new(1, 1);
    let admin = world.visit(world.leader(), Role::Admin, "admin");
    for id in 0..1500 {
        let request = AdminRequest::Act(Action::Revoke { credential: format!("node{id}") });
        world.send(admin, Control::AdminRequest { id, request });
        world.run(u64::from(id % 100 == 99) * 10);
    }
    assert_eq!(world.status().revoked.len(), 1500);
    let client = world.visit(0, Role::Client, "another");
    assert!(
        matches!(world.exchange(client, Control::Subscribe), Some(Control::Map(map)) if map.revoked.is_empty())
    );
}

#[test]
fn no_running_monitors_credential_can_be_revoked_whichever_is_asked() {
    let mut world = World::new(1, 1);
    for (asked, victim) in (0..9).map(|pair| (pair / 3, pair % 3)) {
        let request = AdminRequest::Act(Action::Revoke { credential: format!("monitor{victim}") });
        let response = world.ask(asked, Role::Admin, request);
        assert!(matches!(response, AdminResponse::Refused(_)), "{asked} of {victim}: {response:?}");
    }
}
