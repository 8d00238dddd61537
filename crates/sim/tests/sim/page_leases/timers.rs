//! A node that is not itself held up for a second keeps no old page, whatever holds up its rank or its monitor.

use rankfs_proto::control::Action;
use rankfs_sim::world::Objects;

use super::*;

/// A move of a directory that it has read ends all its read grants, for which a successor would wait too.
fn with_only_pages(scene: &mut Scene, file: Handle) -> Node {
    let client = scene.add_client(1000);
    let (mut node, dir) =
        (Node::new(client, file), scene.by(C).make(Handle::ROOT, &format!("of {client}"), Kind::Directory));
    node.cache(scene);
    scene.run_for(seconds(3));
    scene.exists(client, dir, "absent");
    scene.by(C).change(Change::Move { dir, to: 1, pinned: true });
    scene.by(C).await_move(dir, 1);
    node
}

fn scene_with_a_file() -> (Scene, Handle) {
    let mut scene = Scene::new(2, 2);
    let dir = scene.dirs[0];
    let file = long_file(&mut scene, dir, "f");
    (scene, file)
}

fn hand_over(scene: &mut Scene) {
    let epoch = scene.epoch(0);
    scene.order(Action::HandOver { rank: 0, epoch });
}

/// Serves the nodes until the change has been answered, and judges them at that moment.
fn judge(scene: &mut Scene, nodes: &mut [Node], change: CallId) {
    let began = scene.now();
    while !scene.is_answered(change) {
        promise!(scene.now() - began < seconds(60), "a change waits for ever");
        nodes.iter_mut().for_each(|node| node.serve(scene, millis(50)));
        scene.run_for(millis(1));
    }
    nodes.iter().for_each(|node| node.check_pages(version_made_by(scene, change)));
}

pub fn handover_beside_a_short_pause() {
    let (mut scene, file) = scene_with_a_file();
    let (mut node, holder) = (with_only_pages(&mut scene, file), scene.server(0));
    let pause = Fault::Pause(scene.clients[node.client]);
    let pause = scene.inflict(pause);
    hand_over(&mut scene);
    scene.await_successor(0, holder);
    let change = scene.begin(B, erase(file));
    scene.promptly(B, create(Handle::ROOT, "name"), millis(100));
    scene.run_for(millis(700));
    scene.lift(pause);
    judge(&mut scene, std::slice::from_mut(&mut node), change);
    scene.end();
}

#[test]
fn a_successor_waits_for_the_hellos_after_a_handover_too() {
    handover_beside_a_short_pause();
}

/// The successor takes the hellos one at a time, for over a second.
pub fn storm_of_hellos() {
    let (mut scene, file) = scene_with_a_file();
    let mut nodes: Vec<_> = (0..30).map(|_| with_only_pages(&mut scene, file)).collect();
    let (holder, servers) = (scene.server(0), scene.servers.clone());
    // By then each has its spare connection.
    scene.run_for(seconds(10));
    for (place, node) in (0..).zip(&nodes) {
        let client = scene.clients[node.client];
        servers.iter().for_each(|&server| scene.world.set_queue(client, server, millis(60) * place));
    }
    scene.kill(0);
    scene.await_successor(0, holder);
    for node in &nodes {
        let client = scene.clients[node.client];
        servers.iter().for_each(|&server| scene.world.set_queue(client, server, Duration::ZERO));
    }
    let change = scene.begin(B, erase(file));
    judge(&mut scene, &mut nodes, change);
    scene.end();
}

#[test]
fn a_successor_waits_for_as_long_as_hellos_pour_in() {
    storm_of_hellos();
}

pub fn takeover_beside_a_silent_monitor() {
    for silent in 0..3 {
        let (mut scene, file) = scene_with_a_file();
        let mut nodes: Vec<_> = (0..8).map(|_| with_only_pages(&mut scene, file)).collect();
        scene.run_for(seconds(100));
        for node in [scene.server(0), scene.monitors[silent]] {
            scene.inflict(Fault::PowerCut(node));
        }
        let change = scene.begin(B, erase(file));
        judge(&mut scene, &mut nodes, change);
        scene.end();
    }
}

#[test]
fn a_node_with_pages_finds_a_successor_though_its_monitor_is_silent() {
    takeover_beside_a_silent_monitor();
}

/// The recall waits at the rank, behind an answer that waits for the store.
pub fn recall_behind_a_stalled_store() {
    let (mut scene, file) = scene_with_a_file();
    let mut node = with_only_pages(&mut scene, file);
    let stall = scene.inflict(Fault::StoreStall(Objects::Named("")));
    scene.run_for(seconds(1));
    scene.begin_read(node.client, Read::GetAttr { node: Handle::ROOT });
    scene.run_for(millis(10));
    let change = scene.begin(B, erase(file));
    scene.run_for(seconds(2));
    scene.lift(stall);
    judge(&mut scene, std::slice::from_mut(&mut node), change);
    scene.end();
}

#[test]
fn a_recalls_second_begins_when_it_leaves_the_rank() {
    recall_behind_a_stalled_store();
}

#[test]
fn a_node_that_has_missed_one_recall_is_waited_for_again_on_its_next_connection() {
    let (mut scene, file) = scene_with_a_file();
    let mut node = with_only_pages(&mut scene, file);
    let away = scene.cut_off(node.client);
    break_connections(&mut scene, node.client);
    scene.by(B).change(erase(file));
    scene.lift(away);
    node.open(&mut scene);
    scene.run_for(millis(1500));
    let change = scene.begin(B, erase(file));
    judge(&mut scene, std::slice::from_mut(&mut node), change);
    scene.end();
}

#[test]
fn a_successor_waits_for_a_paused_process_and_the_one_that_replaces_it() {
    let (mut scene, file) = scene_with_a_file();
    let mut node = with_only_pages(&mut scene, file);
    for hands_over in [false, true] {
        scene.run_for(seconds(1));
        if hands_over {
            hand_over(&mut scene);
        }
        scene.replace_process(node.client);
        let change = scene.begin(B, erase(file));
        judge(&mut scene, std::slice::from_mut(&mut node), change);
        node.open(&mut scene);
    }
    scene.end();
}

#[test]
fn a_dead_node_holds_contents_up_for_a_second_at_one_takeover_only() {
    let (mut scene, file) = scene_with_a_file();
    let node = with_only_pages(&mut scene, file);
    scene.cut_off(node.client);
    let [first, second] = [(); 2].map(|()| {
        let holder = scene.server(0);
        hand_over(&mut scene);
        scene.await_successor(0, holder);
        let began = scene.now();
        scene.by(B).change(erase(file));
        let took = scene.now() - began;
        scene.run_for(seconds(15));
        took
    });
    assert!((millis(900)..millis(1100)).contains(&first) && second < millis(100), "{first:?}, {second:?}");
    scene.end();
}
