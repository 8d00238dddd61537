//! Pushing the map to clients.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{
    Role,
    control::{Control, Published},
};

use crate::world::{
    MONITORS,
    Node::{Monitor, Server},
    World,
};

fn subscribe(world: &mut World, monitor: usize, count: usize) -> Published {
    for _ in 0..count {
        let end = world.visit(monitor, Role::Client, "client");
        world.send(end, Control::Subscribe);
    }
    world.run(10);
    assert_eq!(world.inbox.len(), count);
    let Some((.., Some(Control::Map(map)))) = world.inbox.drain(..).next() else {
        panic!("a map comes first")
    };
    map.into()
}

#[test]
fn twelve_thousand_hear_of_a_takeover_at_once_in_slices() {
    let mut world = World::new(1, 2);
    let first = subscribe(&mut world, 2, 12_000);
    world.kill(Server(0));
    world.await_holder(0, 2);
    world.run(2);
    let news = |control: &Option<Control>| {
        let (Some(Control::MapUpdate(update)), mut known) = (control, first.clone()) else { return false };
        update.apply(&mut known);
        known.map.ranks[0].epoch == 2
    };
    let told: BTreeSet<_> = world.inbox.iter().filter(|mail| news(&mail.2)).map(|mail| mail.1).collect();
    assert_eq!(told.len(), 12_000);
    assert!(world.largest_burst < 600);
}

#[test]
fn repeats_are_spread_out_even_if_all_subscribed_together() {
    let mut world = World::new(1, 1);
    subscribe(&mut world, 0, 12_000);
    world.run(4100);
    let (mut by_tenth, mut by_client) = (BTreeMap::<_, usize>::new(), BTreeMap::<_, usize>::new());
    for (at, conn, _) in &world.inbox {
        *by_tenth.entry(at.0 / 100_000_000).or_default() += 1;
        *by_client.entry(conn).or_default() += 1;
    }
    assert!(by_tenth.values().all(|sent| *sent <= 1500));
    assert!(by_client.len() == 12_000 && by_client.values().all(|sent| (2..=3).contains(sent)));
}

#[test]
fn a_monitor_falls_silent_only_when_it_can_learn_of_no_new_map() {
    let mut world = World::new(1, 1);
    subscribe(&mut world, 2, 1);
    let speaks = |world: &mut World| {
        world.run(2000);
        world.inbox.clear();
        world.run(2100);
        !world.inbox.is_empty()
    };
    MONITORS.into_iter().for_each(|other| world.sever(Monitor(2), Monitor(other)));
    assert!(speaks(&mut world));
    world.stalled.insert(2);
    assert!(!speaks(&mut world));
    world.cut.clear();
    assert!(speaks(&mut world));
}

#[test]
fn a_subscriber_is_told_who_will_take_over() {
    let mut world = World::new(1, 4);
    let mut known = subscribe(&mut world, 2, 1);
    world.run(2100);
    for (.., control) in world.inbox.drain(..) {
        let Some(Control::MapUpdate(update)) = control else { panic!("only the first map is whole") };
        update.apply(&mut known);
    }
    world.kill(Server(0));
    world.await_holder(0, 2);
    assert_eq!(known.successors, [world.status().ranks[0].address.clone()]);
}
