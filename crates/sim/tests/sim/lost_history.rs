//! The store has lost something that was durable. Whoever has evidence of that stops, and deletes nothing.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use rankfs_database::{
    Tuning,
    inspect::{Consent, Inspector},
};
use rankfs_monitor::Monitor;
use rankfs_proto::{
    Kind,
    control::{Action, MAP_OBJECT},
    lock::{FileLock, LockFamily, LockMode},
    ops::{Change, Outcome},
};
use rankfs_rank::Edit;
use rankfs_sim::{
    cluster::{Fault, FaultId, Shape},
    dice::{millis, seconds},
    world::{NodeId, Objects},
};
use rankfs_store::Store;

use crate::scene::*;

/// Its journal stays in one segment, and its manifest does not hear how far that has come.
fn one_segment(standbys: usize, witnesses: usize) -> Scene {
    let mut scene = Scene::with(Shape { witnesses, tuning: Tuning::default(), ..Shape::new(1, standbys) }, 0);
    scene.run_for(seconds(1));
    scene
}

fn segment(scene: &Scene) -> String {
    scene.objects("rank.0.journal").remove(0)
}

/// Returns the fault that would take the journal back to before a safe change.
fn move_on(scene: &mut Scene) -> Fault {
    let (object, dir) = (segment(scene), scene.dirs[0]);
    let copy = scene.copy_of(&object).unwrap();
    // The bookmark would make good a single frame.
    for name in ["safe", "safe too"] {
        let call = scene.begin(A, create(dir, name));
        scene.finish(call);
    }
    Fault::Older { object, copy, readers: scene.servers.clone() }
}

fn kill_all(scene: &mut Scene, nodes: Vec<NodeId>) -> Vec<FaultId> {
    nodes.into_iter().map(|node| scene.inflict(Fault::Kill(node))).collect()
}

fn restart(scene: &mut Scene, killed: Vec<FaultId>) {
    killed.into_iter().for_each(|fault| scene.lift(fault));
}

fn damage(scene: &mut Scene) -> String {
    scene.run_for(seconds(10));
    scene.status().ranks[0].damage.clone().expect("the rank serves")
}

fn try_again(scene: &mut Scene) {
    let epoch = scene.epoch(0);
    scene.order(Action::Fail { rank: 0, epoch });
}

/// It stays stopped however often it is tried, and loses nothing once the latest copy is back.
fn stops_until_restored(mut scene: Scene, older: FaultId) {
    for _ in 0..2 {
        let damage = damage(&mut scene);
        assert!(damage.contains(&segment(&scene)) && damage.contains("older copy"), "{damage}");
        try_again(&mut scene);
    }
    damage(&mut scene);
    scene.lift(older);
    try_again(&mut scene);
    let dir = scene.dirs[0];
    assert!(scene.exists(B, dir, "safe"));
}

#[test]
fn a_segment_that_goes_back_under_its_holder_loses_nothing() {
    for standbys in [0, 2] {
        let mut scene = one_segment(standbys, 0);
        let older = move_on(&mut scene);
        scene.inflict(older);
        scene.run_for(seconds(2));
        let (servers, dir) = (scene.servers.clone(), scene.dirs[0]);
        let killed = kill_all(&mut scene, servers);
        restart(&mut scene, killed);
        assert!(scene.exists(B, dir, "safe"));
    }
}

#[test]
fn a_journal_that_goes_back_with_its_bookmark_under_its_holder_stops_the_rank() {
    for standbys in [0, 2] {
        let mut scene = one_segment(standbys, 0);
        let slots = scene.objects("rank.0.bookmark.");
        let copies = Vec::from_iter(slots.iter().map(|slot| scene.copy_of(slot).unwrap()));
        let older = move_on(&mut scene);
        slots.iter().zip(copies).for_each(|(slot, copy)| scene.metadata.put_back(slot, copy));
        let older = scene.inflict(older);
        stops_until_restored(scene, older);
    }
}

#[test]
fn the_monitors_remember_how_far_dead_servers_had_come() {
    let mut scene = one_segment(1, 0);
    let older = move_on(&mut scene);
    scene.run_for(millis(500));
    let servers = scene.servers.clone();
    let killed = kill_all(&mut scene, servers);
    let older = scene.inflict(older);
    restart(&mut scene, killed);
    stops_until_restored(scene, older);
}

#[test]
fn a_standby_remembers_how_far_it_had_read() {
    let mut scene = one_segment(1, 0);
    let (holder, monitors) = (scene.server(0), scene.monitors.clone());
    let killed = kill_all(&mut scene, monitors);
    let older = move_on(&mut scene);
    scene.run_for(millis(500));
    scene.inflict(Fault::Kill(holder));
    let older = scene.inflict(older);
    restart(&mut scene, killed);
    stops_until_restored(scene, older);
}

#[test]
fn a_holder_that_stops_leaves_word_in_the_manifest() {
    let mut scene = one_segment(0, 0);
    let (holder, monitors) = (scene.server(0), scene.monitors.clone());
    let mut killed = kill_all(&mut scene, monitors);
    let older = move_on(&mut scene);
    scene.ask_to_stop(holder);
    scene.run_for(seconds(1));
    killed.push(scene.inflict(Fault::Kill(holder)));
    let older = scene.inflict(older);
    restart(&mut scene, killed);
    stops_until_restored(scene, older);
}

/// Every daemon dies so long after a safe change, and the journal then goes back to before it.
fn go_back_after_all_have_died(after: Duration) {
    let mut scene = one_segment(1, 0);
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "so that the bookmark has just moved", Kind::File);
    let older = move_on(&mut scene);
    scene.run_for(after);
    let everybody = [scene.servers.clone(), scene.monitors.clone()].concat();
    let killed = kill_all(&mut scene, everybody);
    let older = scene.inflict(older);
    restart(&mut scene, killed);
    stops_until_restored(scene, older);
}

#[test]
fn the_store_remembers_how_far_the_journal_had_come_when_every_daemon_died() {
    go_back_after_all_have_died(millis(200));
}

#[test]
fn the_store_remembers_a_change_from_the_instant_in_which_every_daemon_died() {
    go_back_after_all_have_died(Duration::ZERO);
}

#[test]
fn a_change_from_that_instant_comes_back_from_the_bookmark_if_the_journal_lacks_no_more() {
    let mut scene = one_segment(1, 0);
    let (object, dir) = (segment(&scene), scene.dirs[0]);
    let file = scene.by(A).make(dir, "f", Kind::File);
    scene.run_for(seconds(5));
    let copy = scene.copy_of(&object).unwrap();
    let call = scene.begin(A, link(file, dir, "safe"));
    scene.finish(call);
    let everybody = [scene.servers.clone(), scene.monitors.clone()].concat();
    let killed = kill_all(&mut scene, everybody);
    scene.metadata.put_back(&object, copy);
    restart(&mut scene, killed);
    assert!(scene.exists(B, dir, "safe"));
}

fn lose_while_down(scene: &mut Scene, prefix: &str) {
    let everybody = [scene.servers.clone(), scene.monitors.clone()].concat();
    let killed = kill_all(scene, everybody);
    scene.run_for(seconds(1));
    for object in scene.objects(prefix) {
        scene.metadata.delete(&object).now_or_never().unwrap().unwrap();
    }
    restart(scene, killed);
}

#[test]
fn a_rank_that_has_served_is_not_formatted_even_if_nothing_of_it_is_left() {
    let mut scene = one_segment(1, 0);
    lose_while_down(&mut scene, "rank.0.");
    assert!(damage(&mut scene).contains("rank.0.manifest is missing"));
    assert!(scene.objects("rank.0.manifest").is_empty());
}

#[test]
fn a_lost_rank_map_is_not_made_afresh() {
    let mut scene = one_segment(1, 0);
    lose_while_down(&mut scene, MAP_OBJECT);
    scene.run_for(seconds(5));
    assert!(scene.objects(MAP_OBJECT).is_empty());
    assert!(monitors_trouble(&scene).contains("`rank-map` is missing"));
}

fn monitors_trouble(scene: &Scene) -> String {
    let node = scene.monitors[0];
    let status = scene.world.machine::<Monitor>(node).unwrap().status(scene.world.clock(node).instant);
    status.monitors[0].trouble.clone().unwrap_or_default()
}

/// Runs `change`, stops every daemon, and puts back the rank map from before.
fn put_back_an_older_map(scene: &mut Scene, change: impl FnOnce(&mut Scene)) {
    let store = scene.metadata.clone();
    let (older, guard) = store.load(MAP_OBJECT).now_or_never().unwrap().unwrap();
    change(scene);
    let everybody = [scene.servers.clone(), scene.monitors.clone()].concat();
    let killed = kill_all(scene, everybody);
    scene.run_for(seconds(1));
    store.delete(MAP_OBJECT).now_or_never().unwrap().unwrap();
    store.create(MAP_OBJECT, guard.epoch, older).now_or_never().unwrap().unwrap();
    restart(scene, killed);
    scene.run_for(seconds(10));
}

#[test]
fn an_older_rank_map_undoes_no_change_of_ranks_and_no_revocation() {
    let mut scene = Scene::new(1, 2);
    put_back_an_older_map(&mut scene, |scene| {
        scene.order(Action::Grow { serving: 2 });
        scene.run_for(seconds(2));
    });
    assert_eq!(scene.status().ranks.len(), 2);
    put_back_an_older_map(&mut scene, |scene| {
        scene.order(Action::Revoke { credential: "thief".into() });
        scene.run_for(seconds(1));
    });
    assert_eq!(scene.status().revoked, ["thief"]);
    put_back_an_older_map(&mut scene, |scene| {
        scene.order(Action::Drain { rank: 1, heir: 0 });
        scene.run_for(seconds(60));
    });
    assert!(scene.status().ranks[1].service.is_retired());
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "afterwards", Kind::File);
}

#[test]
fn clients_follow_a_rank_map_that_has_gone_back_past_takeovers_which_they_saw() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    put_back_an_older_map(&mut scene, |scene| {
        // Each new standby makes a new version, and no new epoch.
        for name in ["a", "b", "c", "d", "e", "f"] {
            scene.add_server();
            scene.run_for(seconds(1));
            scene.by(A).make(dir, name, Kind::File);
        }
        for name in ["g", "h", "i"] {
            let (holder, killed) = (scene.server(0), scene.kill(0));
            scene.await_successor(0, holder);
            scene.lift(killed);
            scene.by(A).make(dir, name, Kind::File);
        }
    });
    scene.by(A).make(dir, "afterwards", Kind::File);
    assert!(scene.exists(B, dir, "i"));
}

/// Each rank gets so many holders that never reach its objects. Then the map goes back, and forgets them.
fn clients_follow_a_map_without(unserved: [usize; 2], unreachable_monitors: usize) -> bool {
    let mut scene = Scene::new(2, 1);
    let (node, monitors) = (scene.clients[A], scene.monitors.clone());
    scene.block(node, &monitors[..unreachable_monitors]);
    let dirs = scene.dirs.clone();
    put_back_an_older_map(&mut scene, |scene| {
        for name in ["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"] {
            scene.add_server();
            scene.run_for(seconds(1));
            dirs.iter().for_each(|&dir| _ = scene.by(A).make(dir, name, Kind::File));
        }
        let silence = scene.inflict(Fault::StoreStall(Objects::Named("rank.")));
        scene.run_for(millis(100));
        let untouched = Vec::from_iter(scene.objects("rank.").into_iter().map(|it| (scene.copy_of(&it), it)));
        for rank in (0..).zip(unserved).flat_map(|(rank, count)| vec![rank; count]) {
            let killed = scene.kill(rank);
            scene.run_for(seconds(2));
            scene.lift(killed);
        }
        let everybody = [scene.servers.clone(), scene.monitors.clone()].concat();
        let killed = kill_all(scene, everybody);
        scene.lift(silence);
        scene.run_for(seconds(1));
        // What they had sent is lost.
        untouched.into_iter().for_each(|(copy, name)| scene.metadata.put_back(&name, copy.unwrap()));
        restart(scene, killed);
    });
    let calls = Vec::from_iter(dirs.into_iter().map(|dir| scene.begin(A, create(dir, "afterwards"))));
    scene.run_for(seconds(10));
    calls.into_iter().all(|call| scene.is_answered(call))
}

#[test]
fn clients_follow_a_rank_map_that_has_gone_back_past_a_holder_which_never_served() {
    for unserved in [[1, 1], [0, 3], [3, 1]] {
        assert!(clients_follow_a_map_without(unserved, 0), "{unserved:?}");
    }
}

#[test]
fn clients_follow_a_rank_map_that_has_gone_back_past_two_such_holders_of_every_rank() {
    for unreachable_monitors in [0, 1] {
        assert!(clients_follow_a_map_without([2, 2], unreachable_monitors));
    }
}

fn put_back_both_maps(actions: Vec<Action>, and_then: impl FnOnce(&Scene)) -> Scene {
    let mut scene = Scene::new(1, 2);
    let older = scene.copy_of("map-copy").unwrap();
    put_back_an_older_map(&mut scene, |scene| {
        for action in actions {
            let is_drain = matches!(action, Action::Drain { .. });
            scene.order(action);
            scene.run_for(seconds(if is_drain { 60 } else { 2 }));
        }
        scene.metadata.put_back("map-copy", older);
        and_then(scene);
    });
    scene
}

#[test]
fn two_older_copies_of_the_rank_map_do_not_pass_beside_a_rank_that_they_lack() {
    let scene = put_back_both_maps(vec![Action::Grow { serving: 2 }], |scene| {
        for sequel in scene.objects("map-after.") {
            scene.metadata.delete(&sequel).now_or_never().unwrap().unwrap();
        }
    });
    assert!(monitors_trouble(&scene).contains("the store has rank.1.manifest"));
}

#[test]
fn two_older_copies_of_the_rank_map_undo_no_revocation_and_no_drain() {
    let revoke = |name: &str| Action::Revoke { credential: name.into() };
    let (grow, drain) = (Action::Grow { serving: 2 }, Action::Drain { rank: 1, heir: 0 });
    let mut scene = put_back_both_maps(vec![revoke("thief"), grow, drain, revoke("vandal")], |_| {});
    assert_eq!(scene.status().revoked, ["thief", "vandal"]);
    assert!(scene.status().ranks[1].service.is_retired());
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "afterwards", Kind::File);
}

#[test]
fn a_second_copy_of_the_rank_map_that_is_lost_or_damaged_is_made_again() {
    let mut scene = Scene::new(1, 1);
    let copy = |scene: &Scene| scene.copy_of("map-copy").expect("it is there").0;
    lose_while_down(&mut scene, "map-copy");
    scene.run_for(seconds(10));
    assert!(copy(&scene).len() > 5);
    scene.metadata.tamper("map-copy", |bytes| bytes.truncate(5)).unwrap();
    lose_while_down(&mut scene, "nothing");
    scene.run_for(seconds(10));
    assert!(copy(&scene).len() > 5);
    let dir = scene.dirs[0];
    scene.by(A).make(dir, "afterwards", Kind::File);
}

/// The tail, which takes a lock and reserves blocks, is given up. The monitors have heard of it, and so has a witness.
#[test]
fn after_an_abandoned_tail_no_session_lives_on_and_no_number_is_given_again() {
    let mut scene = one_segment(1, 1);
    let dir = scene.dirs[0];
    let file = scene.by(A).make(dir, "f", Kind::File);
    scene.exists(B, dir, "so that it has a session");
    scene.run_for(seconds(1));
    let (name, holder) = (segment(&scene), scene.server(0));
    let sound = scene.copy_of(&name).unwrap().0.len();
    let lock = FileLock {
        family: LockFamily::Fcntl,
        mode: LockMode::Exclusive,
        owner: 1,
        pid: 1,
        first: 0,
        last: 9,
    };
    assert_eq!(scene.by(A).change(Change::Lock { file, lock }), Outcome::Done);
    let issue = |scene: &mut Scene, client, name| {
        let reserve = Change::ReserveBlocks { rank: 0, count: 10 };
        let Outcome::Blocks { first, .. } = scene.by(client).change(reserve) else { panic!() };
        (first, scene.by(client).make(dir, name, Kind::File).ino)
    };
    let lost = issue(&mut scene, B, "lost");
    scene.run_for(seconds(1));
    // A standby that had read all of it would lose nothing, so the damage comes just after one more append.
    let length = |scene: &Scene| scene.copy_of(&name).unwrap().0.len();
    let read = length(&scene);
    while length(&scene) == read {
        let limit = scene.now() + seconds(1);
        scene.step(limit);
    }

    let servers = scene.servers.clone();
    let readers = scene.inflict(Fault::Rot { object: String::new(), readers: servers });
    scene.inflict(Fault::Kill(holder));
    scene.metadata.tamper(&name, |bytes| bytes.truncate(sound + 5)).unwrap();
    assert!(damage(&mut scene).contains("abandon-tail"));
    let inspector = Inspector::open(Arc::new(scene.metadata.clone()), 0).now_or_never().unwrap().unwrap();
    inspector
        .unwrap()
        .abandon_tail::<Edit>(Consent::AnyLength, async { Ok(()) })
        .now_or_never()
        .unwrap()
        .unwrap();
    scene.lift(readers);
    [A, B].into_iter().for_each(|client| scene.excuse_eviction(client, 0));
    try_again(&mut scene);
    scene.run_for(seconds(5));

    assert_eq!(scene.status().ranks[0].status.as_ref().unwrap().counters.evictions_total, 2);
    let new = issue(&mut scene, C, "new");
    assert!(new.0 > lost.0 && new.1 > lost.1, "{lost:?} and then {new:?}");
}
