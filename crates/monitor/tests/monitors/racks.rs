//! Standbys and witnesses are placed where they outlive their holder.

use itertools::Itertools;
use rankfs_proto::control::Reach;

use crate::world::{Node::Server, World};

fn assert_protected(world: &World, racks: &[&str], ranks: u16) {
    for rank in 0..ranks {
        let holder = world.holder(rank);
        let orders = world.servers[&holder].orders.as_ref().unwrap();
        let witness: usize = orders.witnesses[0].rsplit_once(':').unwrap().1.parse().unwrap();
        assert_ne!(racks[witness], racks[holder], "rank {rank} in {racks:?}");
        assert!(world.followers(rank).contains(&witness), "rank {rank} in {racks:?}");
    }
}

#[test]
fn in_every_layout_that_allows_it_each_rank_has_its_standby_and_witness_in_another_rack() {
    let layouts =
        (0..5).map(|_| ["a", "b", "c"]).multi_cartesian_product().map(|rest| [vec!["a"], rest].concat());
    for racks in layouts.filter(|racks| racks.iter().counts().values().all(|count| *count <= 3)) {
        let mut world = World::in_racks(3, &racks);
        assert_protected(&world, &racks, 3);
        let version = |world: &World| world.servers[&0].orders.as_ref().unwrap().version;
        let settled = version(&world);
        world.run(500);
        assert_eq!(version(&world), settled, "standbys keep moving in {racks:?}");
    }
}

#[test]
fn racks_fall_silent_in_turn_and_each_rank_goes_to_its_own_standby() {
    let racks = ["a", "b", "c", "a", "b", "c", "a", "b"];
    let mut world = World::in_racks(4, &racks);
    for silent in ["a", "b", "c", "b", "a", "c"] {
        let heir = |rank| {
            Some(world.holder(rank)).filter(|it| racks[*it] != silent).unwrap_or(world.followers(rank)[0])
        };
        let expected = (0..4).map(heir).collect_vec();
        world.paused.extend(racks.iter().positions(|rack| *rack == silent).map(Server));
        world.run(1500);
        assert_eq!((0..4).map(|rank| world.holder(rank)).collect_vec(), expected);
        world.paused.clear();
        world.run(2000);
        assert_protected(&world, &racks, 4);
    }
}

#[test]
fn a_rank_with_far_more_clients_gets_the_standby_of_the_one_with_fewest() {
    let mut world = World::in_racks(3, &["a", "b", "c", "d", "e"]);
    let bare = |world: &World| (0..3).find(|&rank| world.followers(rank).is_empty());
    assert_eq!(bare(&world), Some(2));
    for (sessions, left_bare) in [([9, 3, 90], 2), ([9000, 3000, 5000], 2), ([9000, 3000, 7000], 1)] {
        for (rank, count) in (0..).zip(sessions) {
            world.server(world.holder(rank)).sessions = count;
            world.run(500);
        }
        world.run(2000);
        assert_eq!(bare(&world), Some(left_bare), "{sessions:?}");
    }
}

#[test]
fn after_an_outage_of_the_store_the_warm_standby_gets_a_moment_to_recover_too() {
    for outcome in [Reach::Recovering, Reach::Lost] {
        let mut world = World::new(2, 4);
        let (warm, cold) = (world.followers(0)[0], world.followers(1)[0]);
        world.server(warm).standing.store = Reach::Faltering;
        world.server(cold).standing.store = Reach::Recovering;
        world.paused.insert(Server(0));
        world.run(1500);
        world.server(warm).standing.store = outcome;
        assert!(world.await_holder(0, 2) < 200);
        assert_eq!(world.holder(0), if outcome == Reach::Lost { cold } else { warm });
    }
}

#[test]
fn the_ranks_of_one_host_have_their_standbys_on_different_hosts() {
    for (hosts, servers_each) in [(4, 4), (4, 6), (5, 4), (8, 4)] {
        let ranks = (hosts * servers_each / 2) as u16;
        let mut world = World::on_hosts(ranks, &vec![""; hosts * servers_each], hosts);
        let pairs = (0..ranks).map(|rank| (world.holder(rank) % hosts, world.followers(rank)[0] % hosts));
        assert!(pairs.clone().all(|(holder, standby)| holder != standby), "{hosts} hosts");
        assert!(pairs.clone().all_unique(), "{:?}", pairs.collect_vec());
        let version = |world: &World| world.servers[&0].orders.as_ref().unwrap().version;
        let settled = version(&world);
        world.run(500);
        assert_eq!(version(&world), settled, "standbys keep moving on {hosts} hosts");
    }
}
