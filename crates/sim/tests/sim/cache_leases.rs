//! A silent client holds up a change for about a second, and never reads what that has changed.

use std::time::Duration;

use rankfs_client::machine::Read;
use rankfs_proto::{Caller, Identity, Kind, Name, Role, control::Action, ops::Change};
use rankfs_sim::{
    check::history::CallId,
    cluster::{Fault, Shape},
    dice::{millis, seconds},
    world::Barrier,
};

use crate::{absent_clients::cache_absence, scene::*};

/// `A` tries its cache all along, and for a while after the change has been answered. Returns how long that took.
pub fn read_throughout(scene: &mut Scene, read: &Read, change: CallId) -> Duration {
    let (began, mut after) = (scene.history.records[change].began.time, 0);
    while after < 10 && scene.now() - began < seconds(60) {
        scene.peek(A, &Caller::root(), read);
        scene.run_for(millis(20));
        after += usize::from(scene.is_answered(change));
    }
    scene.history.records[change].reply.as_ref().expect("the change still waits").0.time - began
}

pub fn is_cached(scene: &mut Scene, read: &Read) -> bool {
    scene.peek(A, &Caller::root(), read).is_some()
}

pub fn return_to_the_same_holder() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let [changed, kept] = ["f", "g"].map(|name| cache_absence(&mut scene, A, dir, name));
    let away = scene.cut_off(A);
    let change = scene.begin(B, create(dir, "f"));
    let took = read_throughout(&mut scene, &changed, change);
    assert!(took < millis(1300), "{took:?}");
    // Long enough for its connection to break.
    scene.run_for(seconds(20));
    scene.lift(away);
    scene.run_for(seconds(2));
    let is_found = scene.exists(A, dir, "f");
    let is_warm = is_cached(&mut scene, &kept);
    scene.end();
    assert!(is_found && is_warm);
}

#[test]
fn a_client_that_returns_loses_only_what_was_revoked() {
    return_to_the_same_holder();
}

pub fn return_to_a_successor() {
    for takeovers_before in [0, 1] {
        let mut scene = Scene::new(1, 2);
        let dir = scene.dirs[0];
        let read = cache_absence(&mut scene, A, dir, "f");
        let away = scene.cut_off(A);
        (0..takeovers_before).for_each(|_| scene.fail_over(0));
        let change = scene.begin(B, create(dir, "f"));
        scene.finish(change);
        scene.fail_over(0);
        scene.lift(away);
        scene.run_for(seconds(2));
        scene.exists(A, dir, "other");
        scene.peek(A, &Caller::root(), &read);
        scene.end();
    }
}

#[test]
fn a_successor_empties_the_cache_of_a_client_that_a_change_has_passed() {
    return_to_a_successor();
}

/// The record would be lost with the holder, and the change replayed.
#[test]
fn no_change_passes_a_silent_client_until_that_is_durable() {
    let mut scene = Scene::new(1, 1);
    let own = scene.own_dir(B, 0);
    let read = cache_absence(&mut scene, A, own, "f");
    scene.cut_off(A);
    scene.run_for(millis(1200));
    scene.early(B, create(own, "g"));
    scene.stall_journal(0);
    let change = scene.begin(B, create(own, "f"));
    scene.stays_blocked(change, millis(480));
    scene.fail_over(0);
    read_throughout(&mut scene, &read, change);
    scene.end();
}

pub fn die_with_the_holder() {
    for is_slow in [false, true] {
        let mut scene = Scene::new(1, 1);
        let dir = scene.dirs[0];
        let read = cache_absence(&mut scene, A, dir, "f");
        if is_slow {
            let slowness = scene.inflict(Fault::StoreSlow(seconds(1)));
            scene.run_for(seconds(15));
            scene.lift(slowness);
        } else {
            scene.exists(A, dir, "renews");
        }
        assert!(is_cached(&mut scene, &read));
        scene.cut_off(A);
        scene.kill(0);
        let change = scene.begin(B, create(dir, "f"));
        let took = read_throughout(&mut scene, &read, change);
        assert!(took < if is_slow { seconds(13) } else { seconds(2) }, "{took:?}");
        scene.end();
    }
}

#[test]
fn a_successor_outwaits_the_leases_that_it_inherits_whatever_their_length() {
    die_with_the_holder();
}

#[test]
fn leases_are_short_again_once_the_store_is_quick() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let read = cache_absence(&mut scene, A, dir, "f");
    let slowness = scene.inflict(Fault::StoreSlow(seconds(1)));
    scene.run_for(seconds(15));
    scene.lift(slowness);
    scene.run_for(seconds(15));
    scene.cut_off(A);
    scene.kill(0);
    let change = scene.begin(B, create(dir, "f"));
    assert!(read_throughout(&mut scene, &read, change) < seconds(2));
    scene.end();
}

#[test]
fn a_cache_stays_warm_through_a_minute_with_no_holder() {
    let mut scene = Scene::new(1, 0);
    let dir = scene.dirs[0];
    let read = cache_absence(&mut scene, A, dir, "f");
    let down = scene.kill(0);
    scene.run_for(seconds(60));
    scene.lift(down);
    scene.exists(A, dir, "other");
    assert!(is_cached(&mut scene, &read));
    scene.end();
}

#[test]
fn a_dead_client_holds_up_no_change_of_a_directory_for_long() {
    for kind in 0..3 {
        let mut scene = Scene::new(2, 0);
        let (parent, elsewhere) = (scene.dirs[0], scene.dirs[1]);
        let dir = scene.by(C).make(parent, "dir", Kind::Directory);
        cache_absence(&mut scene, A, dir, "f");
        let read = cache_absence(&mut scene, A, parent, "dir");
        scene.cut_off(A);
        let changes = [
            chmod(dir, 0o700),
            rename((parent, "dir"), (elsewhere, "dir")),
            Change::rmdir(parent, Name::new("dir")),
        ];
        let change = scene.begin(B, changes[kind].clone());
        assert!(read_throughout(&mut scene, &read, change) < millis(1300));
        scene.end();
    }
}

/// `A` walks through many directories, and caches in the last under a grant that is then lost with the holder.
pub fn lose_a_roamers_grant() {
    let mut scene = Scene::new(1, 1);
    let top = scene.own_dir(C, 0);
    let dirs: Vec<_> = (0..12).map(|n| scene.by(C).make(top, &format!("{n}"), Kind::Directory)).collect();
    // C is to keep nothing that the change would have to wait for.
    scene.run_for(seconds(4));
    let (&last, walked) = dirs.split_last().expect("there are some");
    for &dir in walked {
        scene.exists(A, dir, "f");
    }
    scene.exists(B, last, "warms the holder's cache");
    scene.run_for(millis(30));
    scene.stall_journal(0);
    scene.exists(A, last, "f");
    let read = Read::Lookup { dir: last, name: Name::new("f") };
    assert!(is_cached(&mut scene, &read), "its first answer there was not cached");
    let away = scene.cut_off(A);
    scene.kill(0);
    let change = scene.begin(B, create(last, "f"));
    let took = read_throughout(&mut scene, &read, change);
    assert!(took < seconds(3), "{took:?}");
    scene.lift(away);
    scene.run_for(seconds(2));
    scene.exists(A, last, "f");
    scene.end();
}

#[test]
fn a_client_that_walks_a_tree_caches_its_first_answers_and_is_not_stale_if_the_grants_are_lost() {
    lose_a_roamers_grant();
}

/// `A` has just been granted a long lease, and has gone since. The store is quick again.
fn leave_with_a_long_lease(phase: Duration) -> (Scene, Read) {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let read = cache_absence(&mut scene, A, dir, "f");
    let slowness = scene.inflict(Fault::StoreSlow(millis(510)));
    scene.run_for(seconds(15) + phase);
    let (node, with) = (scene.clients[A], vec![scene.server(0)]);
    // The holder hears of the reset, and nothing more.
    scene.block(with[0], &[node]);
    scene.inflict(Fault::Reset { node, with });
    scene.run_for(millis(250));
    scene.cut_off(A);
    scene.lift(slowness);
    (scene, read)
}

/// A successor takes a session's absence off the longest lease, so that must not shrink while a long one runs.
#[test]
fn a_handover_outwaits_the_last_moments_of_a_long_lease() {
    // The gap was there only if a renewal came just after an append, and the holder's upkeep soon after that.
    for phase in (60..68).map(|n| millis(n * 1003)) {
        let (mut scene, read) = leave_with_a_long_lease(phase);
        let left = scene.now();
        while is_cached(&mut scene, &read) {
            scene.run_for(millis(10));
        }
        let lasted = scene.now() - left;
        let (mut scene, read) = leave_with_a_long_lease(phase);
        scene.run_for(lasted - millis(150));
        scene.order(Action::HandOver { rank: 0, epoch: 1 });
        let dir = scene.dirs[0];
        let change = scene.begin(B, create(dir, "f"));
        read_throughout(&mut scene, &read, change);
        scene.end();
    }
}

#[test]
fn a_client_whose_capabilities_a_successor_has_no_room_for_is_waited_for_until_it_has_dropped_them() {
    let mut was_refused = false;
    for delay in (0..50).map(|n| Duration::from_micros(n * 100)) {
        let mut shape = Shape::new(1, 1);
        shape.limits.memory.unconfined = 128 << 10;
        let mut scene = Scene::with(shape, 0);
        let dir = scene.dirs[0];
        let read = cache_absence(&mut scene, A, dir, "f");
        // Two more sessions leave its credential no room for capabilities.
        for _ in 0..2 {
            let sharer = scene.add_client_as(Identity::unrestricted(Role::Admin, "c0"), 0);
            scene.exists(sharer, dir, "f");
        }
        scene.exists(A, dir, "renews");
        let (predecessor, node) = (scene.server(0), scene.clients[A]);
        let pause = scene.inflict(Fault::Pause(node));
        scene.order(Action::HandOver { rank: 0, epoch: 1 });
        scene.await_successor(0, predecessor);
        scene.lift(pause);
        scene.run_for(delay);
        let successor = scene.server(0);
        scene.block(successor, &[node]);
        was_refused |= !is_cached(&mut scene, &read);
        let change = scene.begin(B, create(dir, "f"));
        read_throughout(&mut scene, &read, change);
        scene.end();
    }
    assert!(was_refused);
}

#[test]
fn a_reader_whose_hellos_alone_arrive_holds_a_change_up_no_longer_than_a_dead_one() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let read = cache_absence(&mut scene, A, dir, "f");
    for node in scene.servers.clone() {
        let from = vec![scene.clients[A]];
        scene.inflict(Fault::Shut { node, from, barrier: Barrier::Truncates });
    }
    scene.fail_over(0);
    let change = scene.begin(B, create(dir, "f"));
    let took = read_throughout(&mut scene, &read, change);
    assert!(took < seconds(2), "{took:?}");
    scene.end();
}

#[test]
fn a_reader_whose_hellos_alone_arrive_at_two_successors_returns_to_no_stale_cache() {
    let mut scene = Scene::new(1, 2);
    let dir = scene.dirs[0];
    let reads = ["f", "g"].map(|name| (name, cache_absence(&mut scene, A, dir, name)));
    let (servers, from) = (scene.servers.clone(), vec![scene.clients[A]]);
    for node in servers {
        scene.inflict(Fault::Shut { node, from: from.clone(), barrier: Barrier::Truncates });
    }
    for (name, read) in &reads {
        scene.fail_over(0);
        let change = scene.begin(B, create(dir, name));
        let took = read_throughout(&mut scene, read, change);
        assert!(took < seconds(2), "{took:?}");
    }
    scene.heal();
    assert!(scene.exists(A, dir, "f") && scene.exists(A, dir, "g"));
    scene.end();
}
