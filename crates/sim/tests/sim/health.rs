//! Once a call has waited 10 s, the status says so and names the cause.

use rankfs_sim::{
    cluster::{Fault, Ways},
    dice::seconds,
    world::Objects,
};

use crate::scene::*;

fn clients_say(scene: &Scene) -> String {
    scene.status().waiting.map_or(String::new(), |waits| waits.longest.cause)
}

fn rank_says(scene: &Scene) -> String {
    let rank = scene.status().ranks.remove(0);
    rank.trouble.into_iter().chain(rank.status.unwrap().waiting_for).collect()
}

#[test]
fn a_client_that_cannot_reach_a_holder_says_so_until_it_can() {
    for without_monitors in [false, true] {
        let mut scene = Scene::new(1, 1);
        scene.run_for(seconds(5));
        let (dir, node, mut from) = (scene.dirs[0], scene.clients[A], vec![scene.server(0)]);
        from.extend(scene.monitors.iter().filter(|_| without_monitors));
        let cut = scene.inflict(Fault::Isolate { node, from, ways: Ways::Both });
        let made = scene.begin(A, create(dir, "f"));
        scene.run_for(seconds(9));
        for _ in 0..20 {
            scene.stays_blocked(made, seconds(1));
            assert!(clients_say(&scene).contains("holder of rank 0"), "{:?}", scene.status().waiting);
        }
        scene.lift(cut);
        scene.finish(made);
        scene.run_for(seconds(8));
        assert_eq!(scene.status().waiting, None);
        scene.end();
    }
}

#[test]
fn a_client_that_is_cut_off_from_everything_is_named_as_holding_others_up_while_its_lease_is_long() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    crate::absent_clients::cache_absence(&mut scene, A, dir, "f");
    let slowness = scene.inflict(Fault::StoreSlow(seconds(1)));
    scene.run_for(seconds(15));
    scene.cut_off(A);
    scene.lift(slowness);
    let made = scene.begin(B, create(dir, "f"));
    scene.stays_blocked(made, seconds(6));
    assert!(rank_says(&scene).contains("to drop it from its cache"), "{}", rank_says(&scene));
    scene.end();
}

#[test]
fn a_client_that_is_cut_off_from_everything_is_missed() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    (0..3).for_each(|_| assert!(!scene.exists(A, dir, "f")));
    scene.run_for(seconds(1));
    scene.exists(A, dir, "f");
    scene.cut_off(A);
    let made = scene.begin(B, create(dir, "f"));
    scene.run_for(seconds(2));
    assert!(scene.is_answered(made));
    scene.run_for(seconds(8));
    assert!(rank_says(&scene).contains("may be cut off"), "{}", rank_says(&scene));
    scene.end();
}

#[test]
fn a_checkpoint_that_hangs_is_named_before_any_call_waits_for_it() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    scene.inflict(Fault::StoreStall(Objects::Named("table")));
    (0..30).for_each(|n| _ = scene.begin(A, create(dir, &format!("f{n}"))));
    scene.run_for(seconds(10));
    assert!(scene.status().ranks[0].trouble.is_some());
    scene.end();
}

#[test]
fn a_slow_store_is_named_at_every_moment() {
    let mut scene = Scene::new(1, 1);
    scene.inflict(Fault::StoreSlow(seconds(1) * 3 / 4));
    scene.run_for(seconds(3));
    for _ in 0..50 {
        scene.run_for(seconds(1) / 7);
        assert!(rank_says(&scene).contains("the object store is slow"));
    }
    scene.end();
}

/// As when one `rename` looks up two names and then moves one, and each step meets another fault.
#[test]
fn slow_calls_that_follow_each_other_count_as_one_wait() {
    let mut scene = Scene::new(1, 1);
    let (dir, node, from) = (scene.dirs[0], scene.clients[A], vec![scene.server(0)]);
    for step in 0..6 {
        let cut = scene.inflict(Fault::Isolate { node, from: from.clone(), ways: Ways::Both });
        let made = scene.begin(A, create(dir, &format!("f{step}")));
        scene.stays_blocked(made, seconds(2));
        scene.lift(cut);
        scene.finish(made);
        assert!(step < 4 || scene.status().waiting.is_some(), "step {step}");
    }
    scene.run_for(seconds(8));
    assert_eq!(scene.status().waiting, None);
    scene.end();
}
