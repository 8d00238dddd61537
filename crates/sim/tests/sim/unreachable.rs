//! A server whose beacons arrive, and that others cannot connect to.

use rankfs_client::machine::Read;
use rankfs_database::Tuning;
use rankfs_proto::{
    Handle, Identity, Role,
    control::{Action, Cause, Phase},
};
use rankfs_sim::{
    check::history::ClientId,
    cluster::{Fault, FaultId, Shape, Ways},
    dice::seconds,
    promise,
    world::{Barrier, NodeId},
};

use crate::scene::*;

/// Every way in which `from` can lose its path to `node`.
fn cuts(node: NodeId, from: &[NodeId]) -> impl Iterator<Item = Fault> {
    let isolate = |ways| Fault::Isolate { node, from: from.to_vec(), ways };
    let shut = |barrier| Fault::Shut { node, from: from.to_vec(), barrier };
    [Ways::Both, Ways::In, Ways::Out]
        .map(isolate)
        .into_iter()
        .chain([Barrier::Drops, Barrier::Refuses].map(shut))
}

/// Each client has a session with each rank, and the servers know each other well.
fn settled(ranks: u16, standbys: usize) -> Scene {
    let mut scene = Scene::new(ranks, standbys);
    scene.world.weather.paths_time_out = true;
    for (client, dir) in
        [A, B, C].into_iter().flat_map(|it| scene.dirs.iter().map(move |dir| (it, *dir))).collect::<Vec<_>>()
    {
        scene.exists(client, dir, "absent");
    }
    scene.run_for(seconds(15));
    scene
}

fn nodes(scene: &Scene, clients: &[ClientId]) -> Vec<NodeId> {
    clients.iter().map(|&client| scene.clients[client]).collect()
}

fn standbys(scene: &Scene) -> Vec<NodeId> {
    scene.status().standbys.iter().map(|standby| standby.pid as NodeId).collect()
}

fn in_every_way(stage: impl Fn() -> (Scene, NodeId, Vec<NodeId>), then: impl Fn(&mut Scene)) {
    for way in 0..cuts(0, &[]).count() {
        let (mut scene, node, from) = stage();
        scene.inflict(cuts(node, &from).nth(way).unwrap());
        then(&mut scene);
        scene.end();
    }
}

#[test]
fn a_holder_that_most_clients_cannot_reach_is_replaced_once() {
    for cut_off in [&[A, B, C][..], &[A, B]] {
        let stage = || {
            let scene = settled(1, 2);
            let (holder, from) = (scene.server(0), nodes(&scene, cut_off));
            (scene, holder, from)
        };
        in_every_way(stage, |scene| {
            let dir = scene.dirs[0];
            scene.promptly(A, create(dir, "f"), seconds(30));
            assert_eq!(scene.status().takeovers.pop().unwrap().cause, Cause::Unreachable);
            scene.run_for(seconds(100));
            assert_eq!(scene.epoch(0), 2);
        });
    }
}

#[test]
fn a_holder_that_no_client_reaches_and_that_has_no_standby_evicts_nobody() {
    for paths_time_out in [true, false] {
        let stage = || {
            let mut scene = settled(1, 0);
            scene.world.weather.paths_time_out = paths_time_out;
            let (holder, from) = (scene.server(0), scene.clients.clone());
            (scene, holder, from)
        };
        in_every_way(stage, |scene| {
            scene.run_for(seconds(100));
            assert_eq!(evictions(scene), 0);
        });
    }
}

#[test]
fn a_holder_that_keeps_only_the_store_evicts_nobody() {
    let mut scene = settled(1, 0);
    let node = scene.server(0);
    let from = scene.others(node, false);
    scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    scene.run_for(seconds(100));
    scene.heal();
    scene.run_for(seconds(10));
    assert_eq!(evictions(&scene), 0);
    scene.end();
}

fn evictions(scene: &Scene) -> u64 {
    scene.status().ranks[0].status.as_ref().unwrap().counters.evictions_total
}

#[test]
fn a_client_with_a_broken_link_deposes_nobody_however_many_it_poses_as() {
    let mut scene = settled(2, 2);
    let (dir, holder) = (scene.dirs[0], scene.server(0));
    for _ in 0..10 {
        let client = scene.add_client_as(Identity::unrestricted(Role::Client, "one-node"), 0);
        scene.exists(client, dir, "absent");
        let node = scene.clients[client];
        scene.inflict(Fault::Isolate { node, from: vec![holder], ways: Ways::Both });
    }
    scene.run_for(seconds(100));
    assert_eq!((scene.epoch(0), evictions(&scene)), (1, 0));
    scene.end();
}

#[test]
fn a_ranks_only_client_gets_it_moved_only_if_the_servers_bear_it_out() {
    let mut scene = Scene::new(1, 1);
    let (node, mut from) = (scene.server(0), nodes(&scene, &[A]));
    scene.inflict(Fault::Shut { node, from: from.clone(), barrier: Barrier::Drops });
    let dir = scene.dirs[0];
    let made = scene.begin(A, create(dir, "f"));
    scene.stays_blocked(made, seconds(60));
    from.extend(standbys(&scene));
    scene.inflict(Fault::Shut { node, from, barrier: Barrier::Drops });
    scene.expect("a reply", seconds(25), |cluster| cluster.history.records[made].is_finished());
    scene.end();
}

/// G680.
#[test]
fn a_standby_and_a_client_that_come_back_together_depose_nobody() {
    for length in [14, 20, 30] {
        let mut scene = Scene::new(1, 1);
        scene.world.weather.paths_time_out = true;
        scene.run_for(seconds(15));
        let (dir, together) = (scene.dirs[0], [standbys(&scene)[0], scene.clients[A]]);
        for node in together {
            let from = scene.others(node, false).into_iter().filter(|it| !together.contains(it)).collect();
            scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        }
        let made = scene.begin(A, create(dir, "f"));
        scene.stays_blocked(made, seconds(length));
        scene.heal();
        scene.run_for(seconds(30));
        assert_eq!(scene.epoch(0), 1);
        scene.end();
    }
}

#[test]
fn nothing_moves_if_the_clients_reach_no_standby_either() {
    let mut scene = settled(1, 2);
    for node in scene.servers.clone() {
        let from = scene.clients.clone();
        scene.inflict(Fault::Shut { node, from, barrier: Barrier::Refuses });
    }
    scene.run_for(seconds(100));
    assert_eq!((scene.epoch(0), evictions(&scene)), (1, 0));
    scene.end();
}

#[test]
fn a_holder_that_its_peers_cannot_reach_is_replaced_and_they_are_not() {
    for (sick, spared_standbys) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        let stage = || {
            let scene = settled(2, 2);
            let mut from = standbys(&scene).split_off(spared_standbys);
            from.push(scene.server(1 - sick));
            let holder = scene.server(sick);
            (scene, holder, from)
        };
        in_every_way(stage, |scene| {
            scene.run_for(seconds(20));
            let (dir, other) = (scene.dirs[0], scene.dirs[1]);
            let file = scene.by(A).make(dir, "f", rankfs_proto::Kind::File);
            scene.promptly(A, link(file, other, "g"), seconds(5));
            scene.run_for(seconds(100));
            assert_eq!([scene.epoch(sick), scene.epoch(1 - sick)], [2, 1]);
        });
    }
}

#[test]
fn a_rank_stays_with_its_clients_if_no_server_suits_both_them_and_its_peers() {
    let mut scene = settled(2, 1);
    let (first, peer, standby) = (scene.server(0), scene.server(1), standbys(&scene)[0]);
    let from = scene.clients.clone();
    scene.inflict(Fault::Shut { node: first, from, barrier: Barrier::Drops });
    scene.inflict(Fault::Partition(vec![standby], vec![peer], Ways::Both));
    scene.run_for(seconds(300));
    assert_eq!([scene.epoch(0), scene.epoch(1)], [2, 1]);
    scene.end();
}

#[test]
fn a_standby_that_nobody_reaches_is_reported_and_passed_over() {
    let mut scene = settled(1, 2);
    for _ in 0..2 {
        let mut all = standbys(&scene);
        let (node, from) = (all.remove(0), [scene.clients.clone(), scene.servers.clone()].concat());
        let shut = scene.inflict(Fault::Shut { node, from, barrier: Barrier::Drops });
        scene.run_for(seconds(15));
        assert!(scene.status().standbys[0].trouble.as_ref().unwrap().contains("cannot connect"));
        let killed = scene.kill(0);
        let dir = scene.dirs[0];
        scene.promptly(A, create(dir, &format!("f{shut}")), seconds(3));
        assert_eq!((scene.server(0), scene.phase(0)), (all[0], Some(Phase::Active)));
        [shut, killed].into_iter().for_each(|fault| scene.lift(fault));
        scene.run_for(seconds(15));
    }
    scene.end();
}

/// Names break the last tie, so more than one server takes its turn as the one that is turned out.
#[test]
fn a_server_that_clients_turned_out_long_ago_is_passed_over_for_one_that_is_as_warm() {
    for handovers in 0..3 {
        let mut scene = settled(1, 2);
        for _ in 0..handovers {
            let epoch = scene.epoch(0);
            scene.order(Action::HandOver { rank: 0, epoch });
            scene.run_for(seconds(15));
        }
        let (dir, node, from) = (scene.dirs[0], scene.server(0), scene.clients.clone());
        scene.inflict(Fault::Shut { node, from, barrier: Barrier::Drops });
        scene.run_for(seconds(700));
        scene.kill(0);
        scene.promptly(A, create(dir, "f"), seconds(3));
        scene.end();
    }
}

#[test]
fn a_drain_ends_although_no_client_reaches_its_holder_or_its_heirs() {
    for sick in [0, 1] {
        let stage = || {
            let scene = settled(2, 2);
            let (holder, from) = (scene.server(sick), scene.clients.clone());
            (scene, holder, from)
        };
        in_every_way(stage, |scene| {
            scene.order(Action::Drain { rank: 1, heir: 0 });
            scene.expect("the rank retires", seconds(70), |cluster| !cluster.live_ranks().contains(&1));
            let dir = scene.dirs[1];
            scene.promptly(A, create(dir, "f"), seconds(30));
            assert_eq!(evictions(scene), 0);
        });
    }
}

/// Until a standby has heard of a new holder, neither calls on the other, so neither has a complaint.
#[test]
fn a_sound_holder_stays_when_its_peer_is_succeeded_by_one_of_two_standbys_that_nobody_reaches() {
    let mut scene = settled(2, 2);
    for node in standbys(&scene) {
        let from = [scene.clients.clone(), scene.servers.clone()].concat();
        scene.inflict(Fault::Shut { node, from, barrier: Barrier::Drops });
    }
    scene.run_for(seconds(15));
    scene.kill(1);
    scene.run_for(seconds(60));
    assert_eq!(scene.epoch(0), 1);
    scene.end();
}

#[test]
fn a_holder_with_no_standby_does_not_evict_a_majority_that_is_spread_over_the_monitors() {
    let mut scene = settled(1, 0);
    let (dir, node) = (scene.dirs[0], scene.server(0));
    let more: Vec<_> = (0..30).map(|_| scene.add_client(0)).collect();
    more.iter().for_each(|&client| _ = scene.exists(client, dir, "absent"));
    let from = nodes(&scene, &more[..18]);
    scene.inflict(Fault::Shut { node, from, barrier: Barrier::Drops });
    scene.run_for(seconds(100));
    assert_eq!(evictions(&scene), 0);
    scene.end();
}

/// One read-only credential, at more addresses than the rank has other nodes.
fn add_hecklers(scene: &mut Scene) -> Vec<NodeId> {
    let (dir, reader) = (scene.dirs[0], Identity::unrestricted(Role::Client, "heckler"));
    let at = |host| Identity { read_only: true, host: Some([10, 0, 0, host].into()), ..reader.clone() };
    let hecklers: Vec<_> = (0..5).map(|host| scene.add_client_as(at(host), 0)).collect();
    hecklers.iter().for_each(|&client| _ = scene.exists(client, dir, "absent"));
    nodes(scene, &hecklers)
}

/// They shut themselves off from whichever server has the rank.
#[test]
fn limited_credentials_cannot_keep_a_rank_moving() {
    let mut scene = settled(1, 2);
    let from = add_hecklers(&mut scene);
    for _ in 0..10 {
        let node = scene.server(0);
        let shut = scene.inflict(Fault::Shut { node, from: from.clone(), barrier: Barrier::Refuses });
        scene.run_for(seconds(20));
        scene.lift(shut);
    }
    assert_eq!(scene.epoch(0), 3, "each standby may have one turn");
    scene.end();
}

#[test]
#[should_panic(expected = "H1751 is open")]
fn limited_credentials_cannot_move_a_rank_at_all() {
    let mut scene = settled(1, 2);
    let (node, from) = (scene.server(0), add_hecklers(&mut scene));
    scene.inflict(Fault::Shut { node, from, barrier: Barrier::Refuses });
    scene.run_for(seconds(20));
    assert_eq!(scene.epoch(0), 1, "H1751 is open");
}

#[test]
fn limited_credentials_cannot_keep_a_dead_clients_session_alive() {
    let mut scene = settled(1, 0);
    let (node, from) = (scene.server(0), add_hecklers(&mut scene));
    scene.inflict(Fault::Shut { node, from, barrier: Barrier::Refuses });
    let dead = scene.clients[A];
    scene.inflict(Fault::Death(dead));
    scene.run_for(seconds(60));
    assert_eq!(evictions(&scene), 1);
}

#[test]
fn a_minority_that_cannot_reach_the_holder_keeps_its_sessions() {
    for paths_time_out in [true, false] {
        let stage = || {
            let mut scene = settled(1, 1);
            scene.world.weather.paths_time_out = paths_time_out;
            let (holder, from) = (scene.server(0), nodes(&scene, &[A]));
            (scene, holder, from)
        };
        in_every_way(stage, |scene| {
            scene.run_for(seconds(100));
            assert_eq!((scene.epoch(0), evictions(scene)), (1, 0));
        });
    }
}

#[test]
fn a_client_that_reaches_only_a_standby_is_kept_through_takeovers_and_until_it_dies() {
    let mut scene = settled(1, 2);
    let (node, spared) = (scene.clients[A], scene.add_server());
    scene.run_for(seconds(15));
    let from = scene.others(node, false).into_iter().filter(|it| *it != spared).collect();
    let cut = scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
    for _ in 0..2 {
        scene.run_for(seconds(350));
        assert_eq!(evictions(&scene), 0);
        scene.fail_over(0);
        assert_ne!(scene.server(0), spared);
    }
    scene.inflict(Fault::Death(node));
    scene.lift(cut);
    scene.run_for(seconds(60));
    assert_eq!(evictions(&scene), 1);
    scene.end();
}

/// `A` makes a file, and then reaches the monitors and no server. Rank 0's holder dies, and has no witness.
fn lose_a_tail_that_is_out_of_reach(is_safe: bool) -> (Scene, Handle, FaultId) {
    let mut scene = settled(2, 1);
    let own = scene.own_dir(A, 0);
    if is_safe {
        scene.by(A).change(create(own, "f"));
    } else {
        scene.stall_journal(0);
        scene.early(A, create(own, "f"));
    }
    let (cut, holder) = (scene.cut_from_servers(&[A]), scene.server(0));
    scene.inflict(Fault::PowerCut(holder));
    scene.await_successor(0, holder);
    assert_eq!(crate::bounds::status(&scene, 0).counters.sessions_owing_replays, 1);
    (scene, own, cut)
}

#[test]
fn nobody_waits_for_the_replays_of_a_client_that_appeals_and_has_none() {
    let (mut scene, own, _) = lose_a_tail_that_is_out_of_reach(true);
    scene.promptly(B, unlink(own, "f"), seconds(15));
    scene.run_for(seconds(60));
    assert_eq!(evictions(&scene), 0);
    scene.end();
}

#[test]
fn the_early_replies_of_a_client_that_appeals_are_hidden_from_nobody() {
    let (mut scene, own, cut) = lose_a_tail_that_is_out_of_reach(false);
    let look = scene.begin_lookup(C, own, "f");
    scene.expect("an answer", seconds(15), |cluster| cluster.history.records[look].is_finished());
    scene.answer(look).unwrap();
    scene.run_for(seconds(100));
    scene.lift(cut);
    assert!(scene.exists(C, own, "f") && evictions(&scene) == 0);
    scene.end();
}

#[test]
fn a_client_that_appeals_against_two_holders_loses_nothing_and_returns_to_no_stale_cache() {
    for dies_again in [0, 1] {
        let mut scene = settled(2, 3);
        let [settled, owing] = [0, 1].map(|rank| scene.own_dir(A, rank));
        let file = scene.by(A).make(settled, "f", rankfs_proto::Kind::File);
        scene.run_for(seconds(1));
        assert!(scene.exists(A, settled, "f") && !scene.exists(A, settled, "g"));
        scene.by(A).open(file);
        scene.stall_journal(1);
        scene.early(A, create(owing, "e"));
        let cut = scene.cut_from_servers(&[A]);
        for rank in [0, 1] {
            let holder = scene.server(rank);
            scene.inflict(Fault::PowerCut(holder));
            scene.await_successor(rank, holder);
        }
        scene.promptly(B, rename((settled, "f"), (settled, "g")), seconds(15));
        let look = scene.begin_lookup(C, owing, "e");
        scene.fail_over(dies_again);
        scene.run_for(seconds(60));
        scene.answer(look).unwrap();
        scene.lift(cut);
        assert!(!scene.exists(A, settled, "f") && scene.exists(A, settled, "g"));
        scene.end();
    }
}

/// Its three changes are known only to itself. They run once, whenever it comes back and whoever dies meanwhile.
#[test]
fn nobody_waits_over_a_minute_for_a_client_that_appeals_and_reaches_another_rank() {
    for (cut_for, dies_again) in [(10, false), (46, false), (46, true), (50, true), (60, false), (60, true)] {
        let mut scene = settled(2, 2);
        let (own, holder) = (scene.own_dir(A, 0), scene.server(0));
        scene.stall_journal(0);
        for change in [create(own, "e"), rename((own, "e"), (own, "f")), create(own, "g")] {
            scene.early(A, change);
        }
        let others = scene.servers.iter().copied().filter(|&it| it != scene.server(1)).collect();
        let from = nodes(&scene, &[A]);
        let cut = scene.inflict(Fault::Partition(from, others, Ways::Both));
        scene.inflict(Fault::PowerCut(holder));
        scene.await_successor(0, holder);
        let removal = scene.begin(B, unlink(own, "f"));
        scene.run_for(seconds(cut_for));
        assert!(cut_for < 60 || scene.is_answered(removal));
        if dies_again {
            scene.fail_over(0);
        }
        scene.lift(cut);
        scene.answer(removal).unwrap();
        assert_eq!(["e", "f", "g"].map(|name| scene.exists(A, own, name)), [false, false, true]);
        assert_eq!(evictions(&scene), 0);
        scene.end();
    }
}

/// G29. `A` reaches only the monitors, or only a standby. Its replays take several parts, and each builds on the last.
pub fn replay_round_a_broken_path() {
    const CHANGES: usize = 300;
    for (through_monitors, dies_after) in
        [None, Some(1), Some(200)].into_iter().flat_map(|it| [(true, it), (false, it)])
    {
        let mut scene = Scene::with(Shape { tuning: Tuning::default(), ..Shape::new(1, 3) }, 0);
        scene.world.weather.paths_time_out = true;
        scene.run_for(seconds(15));
        let (own, holder) = (scene.own_dir(A, 0), scene.server(0));
        scene.by(A).change(create(own, "0"));
        scene.stall_journal(0);
        for n in 0..CHANGES {
            scene.early(A, rename((own, &n.to_string()), (own, &(n + 1).to_string())));
        }
        let everything = scene.cut_off(A);
        scene.inflict(Fault::PowerCut(holder));
        scene.await_successor(0, holder);
        let (node, standby) = (scene.clients[A], *standbys(&scene).last().unwrap());
        let mut from = scene.others(node, false);
        from.retain(|it| if through_monitors { scene.servers.contains(it) } else { *it != standby });
        let cut = scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        scene.lift(everything);
        let look = scene.begin_lookup(C, own, &CHANGES.to_string());
        if let Some(replays) = dies_after {
            for _ in 0..300_000 {
                if crate::bounds::status(&scene, 0).counters.changes_total >= replays {
                    break;
                }
                scene.run_for(seconds(1) / 10_000);
            }
            scene.fail_over(0);
        }
        scene.run_for(seconds(30));
        promise!(scene.is_answered(look) && scene.answer(look).is_ok(), "an early reply is hidden");
        scene.lift(cut);
        scene.run_for(seconds(10));
        assert_eq!(evictions(&scene), 0);
        scene.end();
    }
}

#[test]
fn nobody_waits_long_for_the_replays_of_a_client_that_appeals() {
    replay_round_a_broken_path();
}

/// So many nodes of a confined credential are shut out, beside three that are not, and a file outside its path is deleted.
/// Says whether that has been purged after 590 s, and after 680 s.
fn purges_beside_confined_appellants(count: u8) -> [bool; 2] {
    let mut scene = settled(1, 0);
    let (dir, node) = (scene.dirs[0], scene.server(0));
    let lab = Identity { path: Some("/d0".to_owned()), ..Identity::unrestricted(Role::Client, "lab") };
    let at = |host| Identity { host: Some([10, 0, 0, host].into()), ..lab.clone() };
    let confined: Vec<_> = (0..count).map(|host| scene.add_client_as(at(host), 0)).collect();
    confined.iter().for_each(|&client| _ = scene.exists(client, dir, "absent"));
    let from = nodes(&scene, &confined);
    scene.inflict(Fault::Shut { node, from, barrier: Barrier::Refuses });
    let file = scene.by(A).make(Handle::ROOT, "f", rankfs_proto::Kind::File);
    scene.by(A).change(unlink(Handle::ROOT, "f"));
    [590, 90].map(|time| {
        scene.run_for(seconds(time));
        assert_eq!(evictions(&scene), 0);
        scene.by(C).read(Read::GetAttr { node: file }).is_err()
    })
}

#[test]
fn no_purge_passes_over_a_confined_client_that_cannot_reach_the_holder() {
    assert_eq!([1, 5].map(purges_beside_confined_appellants), [[false, false], [false, false]]);
}

#[test]
fn a_client_that_only_appeals_is_named_in_the_status() {
    let mut scene = settled(1, 1);
    scene.cut_from_servers(&[A]);
    for takes_over in [false, true] {
        if takes_over {
            scene.fail_over(0);
        }
        scene.run_for(seconds(15));
        for _ in 0..100 {
            scene.run_for(seconds(1));
            let waits = scene.status().ranks.remove(0).status.unwrap().waiting_for;
            assert!(waits.iter().any(|it| it.contains("may be cut off: 1, among them")), "{waits:?}");
        }
    }
}

/// No client reaches rank 0's holder, and the only standby does not reach rank 1's.
#[test]
fn a_rank_goes_back_to_a_server_that_its_clients_turned_out_only_once_they_reach_it() {
    let mut scene = settled(2, 1);
    let (first, peer, standby) = (scene.server(0), scene.server(1), standbys(&scene)[0]);
    let from = scene.clients.clone();
    let shut = scene.inflict(Fault::Shut { node: first, from, barrier: Barrier::Drops });
    scene.inflict(Fault::Partition(vec![standby], vec![peer], Ways::Both));
    let moves = |scene: &Scene| scene.epoch(0) + scene.epoch(1) - 2;
    scene.run_for(seconds(1400));
    assert_eq!(moves(&scene), 1);

    scene.lift(shut);
    let (dir, other) = (scene.dirs[0], scene.dirs[1]);
    let file = scene.by(A).make(dir, "f", rankfs_proto::Kind::File);
    scene.promptly(A, link(file, other, "g"), seconds(30));
    scene.run_for(seconds(60));
    assert_eq!((moves(&scene), evictions(&scene)), (2, 0));
    scene.end();
}
