//! A server's life: standing by, taking over, holding connections meanwhile, and letting go.

mod censuses;
mod crowding;
mod crowds;
mod deadlines;
mod delayed;
mod rig;

use std::{sync::Arc, time::Duration};

use rankfs_proto::{
    Caller, Instant, Resource, Role,
    control::{Control, Duty, Phase, Reach, Release},
    machine::Event,
    ops::{Change, MAX_RESERVED_BLOCKS, Outcome},
    session::{MAX_RESOURCES, Request, ToClient, ToRank},
};
use rankfs_store::MemoryStore;
use rig::Rig;

fn released(why: Release) -> Duty {
    Duty::Released { rank: 0, epoch: 1, why }
}

#[test]
fn a_change_is_not_taken_from_a_connection_that_has_long_been_silent() {
    for (silence, is_taken) in [(30_000, true), (41_000, false)] {
        let mut rig = Rig::holder(&MemoryStore::new());
        let conn = rig.join(0, 1);
        rig.run(silence);
        // A renewal that was waiting to leave as well proves nothing.
        rig.say(conn, ToRank::Renew { sent: Instant(0), acked: <_>::default() });
        let (id, acked, released, kept, proviso) = Default::default();
        let (caller, change) = (Caller::root(), Change::ReserveBlocks { rank: 0, count: 1 });
        rig.say(conn, ToRank::Change(Request { id, acked, caller, change, released, kept, proviso }));
        rig.run(1000);
        assert_eq!(rig.told[&conn].iter().any(|told| matches!(told, ToClient::Reply { .. })), is_taken);
        assert_eq!(rig.closed.contains(&conn), !is_taken);

        let again = rig.rejoin(conn);
        rig.run(2000);
        assert!(rig.is_welcome(again));
    }
}

#[test]
fn a_holder_serves_on_with_no_monitor() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.handle(Event::Closed { conn: rig.dialed[0] });
    rig.run(60_000);
    let client = rig.join(0, 1);
    rig.run(100);
    assert!(rig.is_welcome(client));
}

#[test]
fn a_client_that_is_ahead_of_the_map_waits_through_the_replay() {
    let store = MemoryStore::new();
    Rig::holder(&store);
    let mut rig = Rig::new("new", &store);
    rig.order("old", 1, |_| {});
    rig.run(500);
    assert_eq!(rig.duty(), Duty::Standby { following: Some(0), warm: true });

    let client = rig.join(0, 2);
    rig.run(1000);
    rig.stalled = true;
    rig.order("new", 2, |_| {});
    rig.run(40_000);
    rig.say(client, ToRank::Renew { sent: Instant(5), acked: Default::default() });
    assert_eq!(rig.told[&client], [ToClient::Renewed { sent: Instant(5), lease: None }]);
    assert_eq!(rig.beacons.last().unwrap().status.as_ref().unwrap().phase, Phase::Replay);
    rig.stalled = false;
    rig.run(1000);
    assert!(rig.is_welcome(client));
}

#[test]
fn connections_that_it_will_never_serve_are_closed() {
    let mut rig = Rig::new("new", &MemoryStore::new());
    rig.order("new", 2, |_| {});
    let (old_epoch, no_hello, impostor) =
        (rig.join(0, 1), rig.accept(Role::Client), rig.accept(Role::Client));
    rig.say(no_hello, ToRank::Ready);
    rig.say(impostor, Control::PeerHello { from: 1, from_epoch: 1, to: 0, to_epoch: 2 });
    assert_eq!(rig.closed, [old_epoch, no_hello, impostor]);

    let (overtaken, unknown_rank, mute) = (rig.join(0, 3), rig.join(7, 1), rig.accept(Role::Client));
    rig.run(1000);
    rig.order("other", 3, |_| {});
    assert_eq!(rig.closed[3..], [overtaken]);
    rig.run(31_000);
    assert!(rig.closed.contains(&unknown_rank) && rig.closed.contains(&mute));
}

#[test]
fn a_connection_that_waits_may_keep_no_message_that_the_rank_would_refuse() {
    let mut rig = Rig::new("new", &MemoryStore::new());
    let [patient, hoarder] = [(); 2].map(|()| rig.join(0, 1000));
    rig.say(hoarder, ToClient::Refused { reason: String::new() });
    assert!(rig.closed.contains(&hoarder) && !rig.closed.contains(&patient));
}

/// A census that found eight would take the client for one that has broken the protocol.
#[test]
fn the_rank_hears_only_the_last_of_the_renewals_that_were_answered_for_it() {
    let mut rig = Rig::new("new", &MemoryStore::new());
    let client = rig.join(0, 1);
    for round in 0..10 {
        rig.say(client, ToRank::Renew { sent: rig.now.instant, acked: <_>::default() });
        if round >= 5 {
            // A client that is short of memory says this whether it has been welcomed or not.
            rig.say(client, ToRank::Release(vec![Resource(round)]));
        }
        rig.run(1);
    }
    assert_eq!(rig.told.remove(&client).unwrap().len(), 10);
    rig.order("new", 1, |_| {});
    rig.run(1000);
    assert!(rig.is_welcome(client));
    assert_eq!(rig.told[&client].iter().filter(|told| matches!(told, ToClient::Renewed { .. })).count(), 1);
}

#[test]
fn an_empty_name_above_a_path_is_refused_like_any_other_read_of_a_sealed_directory() {
    use rankfs_proto::{Caller, Errno, Identity, Ino, Name, Role, ops, seal::Span};

    let mut rig = Rig::holder(&MemoryStore::new());
    let lab =
        rig.join_as(Identity { path: Some("/lab".into()), ..Identity::unrestricted(Role::Client, "lab") });
    rig.run(100);
    let query = ops::Query::Sealed { dir: Ino::ROOT, span: Span::Only(Name::default()) };
    rig.say(lab, ToRank::Query { id: 0, caller: Caller::root(), query, snapshot: None });
    rig.run(100);
    let refusal = ToClient::Answer { id: 0, answer: ops::Answer::Error(Errno::Denied) };
    assert!(rig.told[&lab].contains(&refusal), "{:?}", rig.told[&lab]);
}

#[test]
fn a_revoked_client_is_told_so() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.order("old", 1, |orders| Arc::make_mut(&mut orders.map).revoked.extend(["client".into()]));
    let client = rig.join(0, 1);
    assert!(matches!(rig.told[&client][..], [ToClient::Refused { .. }]) && rig.closed.contains(&client));
}

#[test]
fn a_storm_is_fed_in_slices_and_a_flood_is_cut_off() {
    let mut rig = Rig::new("new", &MemoryStore::new());
    rig.stalled = true;
    rig.order("new", 1, |_| {});
    let rejoin = |count| ToRank::Rejoin((0..count as u64).map(Resource).collect());
    let flood = rig.greet(0, 1);
    (0..300).for_each(|_| rig.say(flood, rejoin(MAX_RESOURCES)));
    assert_eq!(rig.closed, [flood]);

    let clients: Vec<_> = (0..6000).map(|_| rig.greet(0, 1)).collect();
    for client in &clients {
        rig.say(*client, rejoin(2000));
        rig.say(*client, ToRank::Ready);
    }
    rig.stalled = false;
    rig.run(200);
    assert!(rig.is_welcome(clients[0]) && !rig.is_welcome(clients[5999]));
    rig.run(2000);
    assert!(clients.iter().all(|client| rig.is_welcome(*client)));
}

#[test]
fn a_deposed_holder_drops_its_clients_and_stands_by() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let client = rig.join(0, 1);
    rig.run(100);
    rig.order("new", 2, |_| {});
    // A monitor that lags cannot undo it.
    rig.order("old", 1, |orders| orders.version = 1);
    rig.run(500);
    assert!(rig.closed.contains(&client));
    assert_eq!(rig.duty(), Duty::Standby { following: Some(0), warm: true });
}

#[test]
fn a_fenced_holder_lets_go_by_itself_and_can_hold_again() {
    let store = MemoryStore::new();
    let (mut old, mut new) = (Rig::holder(&store), Rig::new("new", &store));
    new.order("new", 2, |_| {});
    new.run(100);
    old.run(500);
    assert_eq!(old.duty(), released(Release::Fenced));
    old.order("old", 3, |_| {});
    let client = old.join(0, 3);
    old.run(1000);
    assert!(old.is_welcome(client));
}

#[test]
fn a_stopping_holder_serves_until_it_is_told_to_hand_over() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.server.stop();
    let client = rig.join(0, 1);
    rig.run(500);
    assert!(rig.is_welcome(client) && rig.beacons.last().unwrap().standing.stopping);
    rig.order("old", 1, |orders| orders.hand_over = true);
    rig.run(20);
    assert!(rig.closed.contains(&client));
    assert_eq!(rig.duty(), released(Release::HandedOver));
    // Its last beacon may not have left yet, and the monitors would then take the handover for a crash.
    assert!(!rig.server.is_stopped());
    rig.order("new", 2, |_| {});
    rig.run(1);
    assert!(rig.server.is_stopped());
}

#[test]
fn a_holder_that_has_handed_over_stops_though_it_hears_of_no_successor() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.server.stop();
    rig.order("old", 1, |orders| orders.hand_over = true);
    rig.run(1500);
    assert!(rig.server.is_stopped());
}

#[test]
fn stopping_needs_neither_monitors_nor_the_store() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.handle(Event::Closed { conn: rig.dialed[0] });
    rig.server.stop();
    rig.run(20);
    assert!(rig.server.is_stopped());
    assert_eq!(rig.duty(), released(Release::HandedOver));

    let mut rig = Rig::holder(&MemoryStore::new());
    rig.stalled = true;
    rig.server.stop();
    rig.run(9000);
    assert!(rig.server.is_stopped());
}

#[test]
fn a_quiet_connection_to_a_monitor_is_closed_only_once_another_works() {
    let mut rig = Rig::holder(&MemoryStore::new());
    rig.run(10_000);
    assert!(rig.dialed.len() > 2 && !rig.closed.contains(&rig.dialed[0]));
    assert!(!rig.beacons.last().unwrap().standing.hears_monitors);
    rig.order("old", 1, |_| {});
    assert!(rig.closed.contains(&rig.dialed[0]));
}

#[test]
fn it_reports_a_silent_store_but_not_its_own_pause() {
    let mut rig = Rig::holder(&MemoryStore::new());
    let reports = |rig: &mut Rig, millis| {
        rig.beacons.clear();
        rig.run(millis);
        let mut reports: Vec<_> = rig.beacons.iter().map(|beacon| beacon.standing.store).collect();
        reports.dedup();
        reports
    };
    assert_eq!(reports(&mut rig, 4000), [Reach::Recovering, Reach::Steady]);
    rig.now.instant = rig.now.instant + Duration::from_secs(60);
    // It has no complaint, but cannot vouch for the time that it missed.
    assert_eq!(reports(&mut rig, 4000), [Reach::Recovering, Reach::Steady]);
    rig.stalled = true;
    assert_eq!(reports(&mut rig, 30_000), [Reach::Steady, Reach::Faltering, Reach::Lost]);
    rig.stalled = false;
    assert_eq!(reports(&mut rig, 2900), [Reach::Recovering]);
}

#[test]
fn ending_a_session_costs_the_same_however_many_blocks_it_reserved() {
    let journaled = |count| {
        let mut rig = Rig::holder(&MemoryStore::new());
        let conn = rig.join(0, 1);
        rig.run(100);
        let (caller, change) = (Caller::root(), Change::ReserveBlocks { rank: 0, count });
        let request = Request {
            id: 0,
            acked: <_>::default(),
            caller,
            change,
            released: <_>::default(),
            kept: <_>::default(),
            proviso: <_>::default(),
        };
        rig.say(conn, ToRank::Change(request));
        rig.run(100);
        let is_reserved =
            |told: &ToClient| matches!(told, ToClient::Reply { outcome: Outcome::Blocks { .. }, .. });
        assert!(rig.told[&conn].iter().any(is_reserved));
        rig.handle(Event::Closed { conn });
        for _ in 0..60 {
            // A holder that hears no monitor evicts nobody.
            rig.order("old", 1, |_| {});
            rig.run(1000);
        }
        let counters = rig.beacons.last().unwrap().status.as_ref().unwrap().counters;
        assert_eq!(counters.evictions_total, 1);
        counters.journal_bytes
    };
    let (few, most) = (journaled(1), journaled(MAX_RESERVED_BLOCKS as u32));
    assert!(most < few + 1000, "{most} bytes against {few}");
}

#[test]
fn a_standby_stops_counting_the_appeals_of_a_credential_that_is_revoked() {
    let mut rig = Rig::new("new", &MemoryStore::new());
    rig.order("old", 1, |_| {});
    let conn = rig.accept(Role::Client);
    let appeal = |rig: &mut Rig| {
        for _ in 0..8 {
            rig.say(conn, Control::Appeal { seats: vec![(0, 1)], secret: 0, settled: Vec::new() });
            rig.run(1000);
        }
        (rig.beacons.last().unwrap().paths.appeals.len(), rig.closed.contains(&conn))
    };
    assert_eq!(appeal(&mut rig), (1, false));
    rig.order("old", 1, |orders| Arc::make_mut(&mut orders.map).revoked.extend(["client".to_owned()]));
    assert_eq!(appeal(&mut rig), (0, true));
}

/// A rank at the end of a drain turns newcomers away for up to 16 s, and they appeal.
#[test]
fn whoever_may_appeal_counts_as_reaching_a_server_once_it_has_connected() {
    for role in [Role::Client, Role::Admin] {
        let mut rig = Rig::new("new", &MemoryStore::new());
        rig.order("old", 1, |_| {});
        rig.accept(role);
        rig.run(2000);
        assert_eq!(rig.beacons.last().unwrap().paths.audience, 1, "{role:?}");
    }
}

#[test]
fn a_standby_keeps_a_spare_connection_until_it_has_the_rank() {
    let mut rig = Rig::new("standby", &MemoryStore::new());
    let [spare, mute] = [Role::Client; 2].map(|role| rig.accept(role));
    rig.say(spare, Control::Spare);
    rig.run(120_000);
    assert!(rig.closed.contains(&mute));
    // The client may be the first to hear of the takeover.
    rig.greet_as(spare, 1, 0, 1);
    rig.say(spare, ToRank::Ready);
    rig.run(1000);
    rig.order("standby", 1, |_| {});
    rig.run(2000);
    assert!(rig.is_welcome(spare));
}
