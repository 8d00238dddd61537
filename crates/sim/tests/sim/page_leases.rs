//! Nodes keep a file's pages under its lease, while others change it, and ranks and nodes come and go.
//!
//! The promises:
//! - When a change has been answered, no node that is in touch can still read an older page.
//! - When a truncation has been answered, no node that is in touch can still go by an older size.
//! - If its programs may store to the pages, that holds too while it has been out of touch for less time than an eviction takes.
//! - A node that has opened the file keeps no page that is older than a change which was answered before, whatever has failed.

pub mod timers;

use std::time::Duration;

use rankfs_client::machine::{ClientMachine, PageNews, Read, Value};
use rankfs_proto::{
    Handle, Instant, Kind,
    ops::{Change, Outcome, SetAttr, Write, WriteKind},
    time::{EVICT_AFTER, RECALL_PATIENCE},
};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    cluster::{Fault, Shape},
    dice::{Dice, millis, seconds},
    promise,
};

use crate::scene::*;

/// A mount and its kernel, as far as one file's pages go.
struct Node {
    client: ClientId,
    file: Handle,
    /// The version of the pages that programs can read.
    pages: Option<u64>,
    taking: Option<CallId>,
    /// When the pages that have been recalled will be gone.
    swept_at: Option<Instant>,
    is_doubted: bool,
    /// The version of the size that programs can go by.
    size: Option<u64>,
    /// When it will have the file's lock, for a size that has been recalled.
    locked_at: Option<Instant>,
    is_truncating: bool,
    /// How often [`change_beside`] has shortened the file.
    cuts: u64,
}

impl Node {
    fn new(client: ClientId, file: Handle) -> Node {
        Node {
            client,
            file,
            pages: None,
            taking: None,
            swept_at: None,
            is_doubted: false,
            size: None,
            locked_at: None,
            is_truncating: false,
            cuts: 0,
        }
    }

    fn machine<'a>(&self, scene: &'a mut Scene) -> &'a mut ClientMachine {
        let node = scene.clients[self.client];
        scene.world.machine_mut(node).expect("it is running")
    }

    /// Does what a mount does by itself. Dropping the pages, with or without the lock, takes `sweep`.
    fn serve(&mut self, scene: &mut Scene, sweep: Duration) {
        if let Some(call) = self.taking.take_if(|call| scene.is_answered(*call)) {
            let Some(Ok(Value::Core(core))) = scene.history.records[call].result() else {
                panic!("no lease")
            };
            (self.pages, self.size) = (Some(core.version), Some(core.version));
        }
        while let Some(news) = self.machine(scene).next_page_news() {
            match news {
                PageNews::Recalled(_) => self.swept_at = Some(scene.now() + sweep),
                PageNews::SizeRecalled(_) => self.locked_at = Some(scene.now() + sweep),
                PageNews::Doubted(_) => self.is_doubted = true,
                PageNews::Lost(_) => unreachable!("it writes nothing"),
            }
        }
        if self.swept_at.take_if(|at| *at <= scene.now()).is_some() {
            self.drop_pages(scene);
        }
        if self.is_settled_but_for_lock()
            && !self.is_truncating
            && self.locked_at.take_if(|at| *at <= scene.now()).is_some()
        {
            self.release(scene);
        }
        if std::mem::take(&mut self.is_doubted) {
            self.read(scene);
        }
    }

    fn read(&mut self, scene: &mut Scene) {
        if self.is_settled_but_for_lock() && !self.machine(scene).has_page_lease(self.file.ino) {
            self.taking = Some(scene.begin_read(self.client, Read::Pages { file: self.file, alone: false }));
        }
    }

    fn drop_pages(&mut self, scene: &mut Scene) {
        self.pages = None;
        let (node, file) = (scene.clients[self.client], self.file.ino);
        scene.world.with(node, |machine: &mut ClientMachine, _, out| machine.keep_only_size(file, out));
    }

    fn release(&mut self, scene: &mut Scene) {
        (self.pages, self.size) = (None, None);
        let (node, file) = (scene.clients[self.client], self.file.ino);
        scene.world.with(node, |machine: &mut ClientMachine, _, out| machine.release_pages(file, out));
    }

    fn note_storing(&self, scene: &mut Scene, may_store: bool) {
        let (node, file) = (scene.clients[self.client], self.file.ino);
        scene
            .world
            .with(node, |machine: &mut ClientMachine, _, out| machine.note_storing(file, may_store, out));
        scene.run_for(millis(20));
    }

    fn is_settled(&self) -> bool {
        self.is_settled_but_for_lock() && self.locked_at.is_none()
    }

    fn is_settled_but_for_lock(&self) -> bool {
        self.taking.is_none() && self.swept_at.is_none()
    }

    fn serve_until(&mut self, scene: &mut Scene, sweep: Duration, done: impl Fn(&Scene, &Node) -> bool) {
        let began = scene.now();
        loop {
            self.serve(scene, sweep);
            if done(scene, self) {
                return;
            }
            promise!(scene.now() - began < seconds(60), "a lease or a change waits for ever");
            scene.run_for(millis(1));
        }
    }

    fn cache(&mut self, scene: &mut Scene) {
        self.read(scene);
        self.serve_until(scene, Duration::ZERO, |_, node| node.is_settled());
    }

    /// An `open` reads the file's core, and keeps the pages if there is still a lease.
    fn open(&mut self, scene: &mut Scene) {
        let core = scene.begin_read(self.client, Read::Core { node: self.file });
        self.serve_until(scene, Duration::ZERO, |scene, node| scene.is_answered(core) && node.is_settled());
        self.cache(scene);
    }

    /// After a truncation.
    fn check(&self, version: u64) {
        let Node { client, size, .. } = self;
        promise!(
            size.is_none_or(|size| size >= version),
            "client {client} has the size of version {size:?}, after {version}"
        );
        self.check_pages(version);
    }

    fn check_pages(&self, version: u64) {
        let Node { client, pages, .. } = self;
        promise!(
            pages.is_none_or(|pages| pages >= version),
            "client {client} has pages of version {pages:?}, after {version}"
        );
    }
}

fn resize(file: Handle, size: u64) -> Change {
    Change::SetAttr { node: file, set: SetAttr { size: Some(size), ..SetAttr::default() } }
}

fn erase(file: Handle) -> Change {
    Change::Write { file, write: Write { kind: WriteKind::Erase(0..1), ..Write::default() } }
}

fn version_made_by(scene: &Scene, change: CallId) -> u64 {
    match scene.history.records[change].outcome() {
        Some(Outcome::Node(attr)) => attr.core.version,
        other => panic!("a change gave {other:?}"),
    }
}

/// Each truncation is to shorten it.
fn long_file(scene: &mut Scene, dir: Handle, name: &str) -> Handle {
    let file = scene.by(B).make(dir, name, Kind::File);
    scene.by(B).change(resize(file, 100));
    file
}

fn cached_file(ranks: u16) -> (Scene, Node) {
    let mut scene = Scene::new(ranks, 2);
    let dir = scene.dirs[0];
    let mut node = Node::new(A, long_file(&mut scene, dir, "f"));
    node.cache(&mut scene);
    (scene, node)
}

/// Returns how long it took.
fn change_beside(scene: &mut Scene, node: &mut Node, sweep: Duration) -> Duration {
    node.cuts += 1;
    let (began, change) = (scene.now(), scene.begin(B, resize(node.file, 100 - node.cuts)));
    node.serve_until(scene, sweep, |scene, _| scene.is_answered(change));
    node.check(version_made_by(scene, change));
    scene.now() - began
}

#[test]
fn a_change_waits_for_a_slow_sweep_and_no_longer() {
    let (mut scene, mut node) = cached_file(1);
    let took = change_beside(&mut scene, &mut node, millis(600));
    assert!((millis(600)..millis(700)).contains(&took), "{took:?}");
    scene.end();
}

#[test]
fn a_write_waits_for_the_pages_and_leaves_the_size_leased() {
    let (mut scene, mut node) = cached_file(1);
    let change = scene.begin(B, erase(node.file));
    node.serve_until(&mut scene, millis(600), |scene, _| scene.is_answered(change));
    assert!(node.pages.is_none() && node.size.is_some());
    change_beside(&mut scene, &mut node, millis(50));
    scene.end();
}

#[test]
fn only_a_change_of_contents_by_another_client_recalls() {
    let (mut scene, node) = cached_file(1);
    let dir = scene.dirs[0];
    scene.by(B).change(chmod(node.file, 0o600));
    scene.by(B).change(link(node.file, dir, "g"));
    scene.by(B).change(rename((dir, "g"), (dir, "h")));
    scene.by(A).change(resize(node.file, 7));
    assert!(node.machine(&mut scene).has_page_lease(node.file.ino));
    scene.end();
}

#[test]
fn an_appender_gets_its_lease_once_the_others_have_given_theirs_up() {
    let (mut scene, mut node) = cached_file(1);
    let taking = scene.begin_read(B, Read::Pages { file: node.file, alone: true });
    node.serve_until(&mut scene, millis(300), |scene, _| scene.is_answered(taking));
    assert_eq!(node.pages, None);
    scene.end();
}

pub fn truncation_beside_a_kept_size() {
    let (mut scene, mut node) = cached_file(1);
    node.drop_pages(&mut scene);
    change_beside(&mut scene, &mut node, millis(300));
    scene.end();
}

#[test]
fn a_truncation_waits_for_a_node_that_has_only_the_size() {
    truncation_beside_a_kept_size();
}

#[test]
fn a_node_gets_pages_while_it_waits_for_its_lock() {
    let (mut scene, mut node) = cached_file(1);
    node.drop_pages(&mut scene);
    let change = scene.begin(B, resize(node.file, 7));
    node.serve_until(&mut scene, millis(500), |_, node| node.locked_at.is_some());
    node.read(&mut scene);
    node.serve_until(&mut scene, millis(500), |_, node| node.pages.is_some());
    assert!(!scene.is_answered(change));
    node.serve_until(&mut scene, millis(500), |scene, _| scene.is_answered(change));
    node.check(version_made_by(&scene, change));
    scene.end();
}

#[test]
fn two_nodes_that_truncate_do_not_wait_for_each_others_locks() {
    let (mut scene, node) = cached_file(1);
    let mut nodes = [Node::new(B, node.file), node];
    nodes[0].cache(&mut scene);
    scene.run_for(millis(100));
    let began = scene.now();
    let changes = [0, 1].map(|it| scene.begin(nodes[it].client, resize(nodes[it].file, 7 + it as u64)));
    while !changes.iter().all(|&change| scene.is_answered(change)) {
        assert!(scene.now() - began < RECALL_PATIENCE / 2);
        scene.run_for(millis(1));
        // A truncation holds its node's lock until it has been answered.
        for (node, change) in nodes.iter_mut().zip(changes) {
            node.is_truncating = !scene.is_answered(change);
            node.serve(&mut scene, Duration::ZERO);
        }
    }
    scene.end();
}

/// B2002. The node's own truncation answers its recall, and must go on counting while the rank asks the program.
#[test]
fn a_confirmed_truncation_keeps_its_turn_until_it_is_made() {
    let (mut scene, mut node) = cached_file(1);
    let program = scene.add_library_client();
    scene.promptly(program, resize(node.file, 100), seconds(5));
    node.is_truncating = true;
    let first = scene.begin(program, resize(node.file, 8));
    node.serve_until(&mut scene, Duration::ZERO, |_, node| node.locked_at.is_some());
    let (second, began) = (scene.begin(A, resize(node.file, 7)), scene.now());
    while !(scene.is_answered(first) && scene.is_answered(second)) {
        assert!(scene.now() - began < millis(100), "the two truncations wait for each other");
        scene.run_for(millis(1));
        node.serve(&mut scene, Duration::ZERO);
    }
}

/// B2420. The move's recall crosses the release of the pages, so the news of the move finds the node answering that.
#[test]
fn a_lease_on_the_size_follows_a_file_that_moves_as_its_pages_are_released() {
    let (mut scene, mut node) = cached_file(2);
    let (client, holder) = (scene.clients[A], scene.server(0));
    let delay = scene.block(client, &[holder]);
    node.drop_pages(&mut scene);
    let renaming = scene.begin(B, rename((scene.dirs[0], "f"), (scene.dirs[1], "f")));
    scene.run_for(millis(5));
    scene.lift(delay);
    let end = scene.now() + seconds(1);
    node.serve_until(&mut scene, millis(500), |scene, _| scene.is_answered(renaming) && scene.now() > end);
    change_beside(&mut scene, &mut node, millis(50));
    scene.end();
}

#[test]
fn a_lease_on_the_size_follows_its_file_to_another_rank() {
    let (mut scene, mut node) = cached_file(2);
    node.drop_pages(&mut scene);
    let renaming = scene.begin(B, rename((scene.dirs[0], "f"), (scene.dirs[1], "f")));
    let end = scene.now() + seconds(1);
    node.serve_until(&mut scene, millis(50), |scene, _| scene.is_answered(renaming) && scene.now() > end);
    change_beside(&mut scene, &mut node, millis(50));
    scene.end();
}

#[test]
fn a_successor_knows_the_leases_before_it_serves() {
    let (mut scene, mut node) = cached_file(1);
    scene.kill(0);
    change_beside(&mut scene, &mut node, millis(300));
    scene.end();
}

#[test]
fn a_successor_knows_a_confined_clients_leases_too() {
    let mut scene = Scene::new(1, 2);
    let (tenant, dir) = (crate::confined::tenant(&mut scene), scene.dirs[0]);
    let file = scene.by(tenant).make(dir, "f", Kind::File);
    scene.by(B).change(resize(file, 100));
    let mut node = Node::new(tenant, file);
    node.cache(&mut scene);
    scene.kill(0);
    change_beside(&mut scene, &mut node, millis(300));
    scene.end();
}

#[test]
fn a_file_leaves_no_lease_behind_when_it_moves() {
    let (mut scene, mut node) = cached_file(2);
    let renaming = scene.begin(B, rename((scene.dirs[0], "f"), (scene.dirs[1], "f")));
    node.serve_until(&mut scene, millis(50), |scene, _| scene.is_answered(renaming));
    node.cache(&mut scene);
    change_beside(&mut scene, &mut node, millis(50));
    scene.end();
}

#[test]
fn a_dead_node_costs_one_second_for_all_its_files() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let files = ["f", "g", "h", "i"].map(|name| long_file(&mut scene, dir, name));
    files.iter().for_each(|&file| Node::new(A, file).cache(&mut scene));
    scene.cut_off(A);
    let began = scene.now();
    files.iter().for_each(|&file| _ = scene.by(B).change(resize(file, 7)));
    let took = scene.now() - began;
    assert!((RECALL_PATIENCE..millis(1400)).contains(&took), "{took:?}");
    scene.end();
}

pub fn changes_beside_a_silent_storer() {
    let (mut scene, mut node) = cached_file(1);
    node.note_storing(&mut scene, true);
    for round in 0..6 {
        let pause = Fault::Pause(scene.clients[A]);
        let away = if round < 2 { scene.inflict(pause) } else { scene.cut_off(A) };
        let change =
            scene.begin(B, if round % 2 == 0 { erase(node.file) } else { resize(node.file, 50 - round) });
        scene.run_for(seconds(20));
        if scene.is_answered(change) {
            node.check_pages(version_made_by(&scene, change));
        }
        if round >= 4 {
            break_connections(&mut scene, A);
        }
        scene.lift(away);
        node.serve_until(&mut scene, millis(300), |scene, _| scene.is_answered(change));
        node.check_pages(version_made_by(&scene, change));
        node.open(&mut scene);
        scene.run_for(millis(20));
    }
    scene.end();
}

#[test]
fn no_change_goes_past_a_silent_storer() {
    changes_beside_a_silent_storer();
}

#[test]
fn a_dead_storer_costs_one_evictions_time_for_all_its_files_and_a_former_one_a_second() {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let mut nodes = ["f", "g", "h"].map(|name| Node::new(A, long_file(&mut scene, dir, name)));
    for node in &mut nodes {
        node.cache(&mut scene);
        node.note_storing(&mut scene, true);
    }
    nodes[0].note_storing(&mut scene, false);
    scene.cut_off(A);
    let [former, first, second] = nodes.map(|node| {
        let (began, change) = (scene.now(), scene.begin(B, erase(node.file)));
        while !scene.is_answered(change) && scene.now() - began < 2 * EVICT_AFTER {
            scene.run_for(millis(10));
        }
        scene.now() - began
    });
    assert!(former.max(second) < millis(1400), "{former:?}, {second:?}");
    assert!((seconds(38)..EVICT_AFTER).contains(&first), "{first:?}");
    scene.end();
}

#[test]
fn a_storer_that_is_in_touch_and_cannot_drop_its_pages_costs_a_second() {
    let (mut scene, mut node) = cached_file(1);
    node.note_storing(&mut scene, true);
    let (began, change) = (scene.now(), scene.begin(B, erase(node.file)));
    node.serve_until(&mut scene, seconds(600), |scene, _| scene.is_answered(change));
    assert!(scene.now() - began < millis(1400));
    scene.end();
}

pub fn break_connections(scene: &mut Scene, client: ClientId) {
    let (node, with) = (scene.clients[client], scene.servers.clone());
    let reset = scene.inflict(Fault::Reset { node, with });
    scene.lift(reset);
}

#[test]
fn a_recall_that_is_lost_with_its_connection_is_made_up_for() {
    let (mut scene, mut node) = cached_file(1);
    for _ in 0..3 {
        change_beside(&mut scene, &mut node, Duration::ZERO);
        node.cache(&mut scene);
    }
    let away = scene.cut_off(A);
    let change = scene.begin(B, resize(node.file, 8));
    scene.run_for(seconds(3));
    break_connections(&mut scene, A);
    scene.lift(away);
    node.open(&mut scene);
    node.check(version_made_by(&scene, change));
    scene.end();
}

/// The node has nothing else of the file cached, so no lapsed revoke makes the rank doubt its next claim.
pub fn only_a_recall_is_lost() {
    let (mut scene, mut node) = cached_file(1);
    scene.by(B).change(chmod(node.file, 0o600));
    let away = scene.cut_off(A);
    break_connections(&mut scene, A);
    let change = scene.begin(B, erase(node.file));
    scene.run_for(seconds(3));
    scene.lift(away);
    node.open(&mut scene);
    node.check_pages(version_made_by(&scene, change));
    scene.end();
}

#[test]
fn a_node_doubts_its_pages_on_a_new_connection() {
    only_a_recall_is_lost();
}

/// Each round is either calm, or has a fault after which only an `open` promises anything.
fn race(seed: u64) {
    let mut scene = Scene::with(Shape::new(2, 3), seed);
    let (mut dice, dirs) = (Dice::new(seed), scene.dirs.clone());
    let file = long_file(&mut scene, dirs[0], "f");
    let mut nodes = [A, C].map(|client| Node::new(client, file));
    let mut home = 0;
    for round in 0..40 {
        let victim = dice.below(nodes.len());
        let fault = match dice.below(8) {
            0 | 2 => Some(scene.cut_off(nodes[victim].client)),
            1 => Some(scene.kill(home as u16)),
            _ => None,
        };
        let mut calls = Vec::new();
        if dice.chance(0.2) {
            calls.push(scene.begin(B, rename((dirs[home], "f"), (dirs[1 - home], "f"))));
            home = 1 - home;
        }
        let truncates = round % 2 == 1;
        let change = if truncates { resize(file, 99 - round) } else { erase(file) };
        let (change, began) = (scene.begin(B, change), scene.now());
        calls.push(change);
        while !calls.iter().all(|&call| scene.is_answered(call)) {
            promise!(scene.now() - began < seconds(20), "readers hold a change up for ever");
            scene.run_for(dice.any_scale(Duration::from_micros(20), millis(5)));
            for node in &mut nodes {
                node.serve(&mut scene, dice.any_scale(Duration::from_micros(20), millis(300)));
                if dice.chance(0.5) {
                    node.read(&mut scene);
                }
                if fault.is_none() && scene.is_answered(change) {
                    node.check_pages(version_made_by(&scene, change));
                    // A file that has just moved has no leases until its readers have followed it.
                    if truncates && calls.len() == 1 {
                        node.check(version_made_by(&scene, change));
                    }
                }
            }
        }
        if let Some(fault) = fault {
            if dice.chance(0.5) {
                break_connections(&mut scene, nodes[victim].client);
            }
            scene.lift(fault);
            scene.run_for(seconds(3));
        }
        for node in &mut nodes {
            node.open(&mut scene);
            node.check_pages(version_made_by(&scene, change));
            if dice.chance(0.2) {
                node.release(&mut scene);
            } else if dice.chance(0.3) {
                node.drop_pages(&mut scene);
            }
        }
    }
    scene.end();
}

pub fn races() {
    (0..30).for_each(race);
}

#[test]
fn no_page_is_older_than_it_may_be() {
    races();
}

/// The store is silent too, so every lease and cache has run out before the takeover. The reader is slow to come back.
#[test]
fn after_a_silent_holder_names_are_served_at_once_and_contents_wait_for_the_hellos() {
    let (mut scene, mut node) = cached_file(1);
    let (dir, holder, reader) = (scene.dirs[0], scene.server(0), scene.clients[node.client]);
    scene.run_for(seconds(5));
    scene.inflict(Fault::PowerCut(holder));
    let pause = scene.inflict(Fault::Pause(reader));
    let silence = scene.inflict(Fault::StoreStall(rankfs_sim::world::Objects::Named("")));
    let change = scene.begin(B, resize(node.file, 9));
    scene.run_for(seconds(3));
    scene.lift(silence);
    scene.promptly(B, create(dir, "name"), millis(300));
    scene.stays_blocked(change, millis(150));
    scene.lift(pause);
    node.serve_until(&mut scene, millis(5), |scene, _| scene.is_answered(change));
    node.check(version_made_by(&scene, change));
    scene.end();
}

/// Each takes its lease again at once, and the two are never without one at the same time by themselves.
#[test]
fn slow_readers_of_two_files_do_not_keep_their_directory_from_moving() {
    let mut scene = Scene::new(2, 0);
    let dir = scene.own_dir(C, 0);
    let mut nodes = [(A, "one"), (B, "other")].map(|(client, name)| {
        let file = scene.by(C).make(dir, name, Kind::File);
        scene.exists(client, dir, name);
        Node::new(client, file)
    });
    for step in 0..2000 {
        // At the start of a turn, so that its node has the time to take its lease again.
        if step == 120 {
            scene.begin(C, Change::Move { dir, to: 1, pinned: true });
        }
        // They are at work in turn, for 0.3 s each.
        let node = &mut nodes[step / 60 % 2];
        node.serve(&mut scene, Duration::ZERO);
        node.read(&mut scene);
        scene.run_for(millis(5));
    }
    for node in [dir, nodes[0].file, nodes[1].file] {
        let look = scene.begin_read(C, Read::GetAttr { node });
        scene.run_for(millis(20));
        let found = scene.history.records[look].result();
        assert!(matches!(found, Some(Ok(Value::Attr(attr))) if attr.handle.rank == 1), "{found:?}");
    }
}
