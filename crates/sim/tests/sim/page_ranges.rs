//! Three nodes read and write back single pages of one file, each through a model of its kernel.
//!
//! The promises:
//! - When a write has been synced, no other node that is in touch has an older copy of that page, even if it was writing that back.
//! - While nothing fails, no node loses a page that nobody has changed, and nothing waits for a lapse.
//! - A node that has opened the file has no page that is older than a write which was synced before, whatever has failed.

use std::{ops::Range, time::Duration};

use rankfs_client::machine::{ClientMachine, Read, Value};
use rankfs_proto::{
    Handle, Instant, Kind,
    ops::{Change, Outcome, SetAttr, Write, WriteKind},
    session::RecallNo,
    time::RECALL_PATIENCE,
};
use rankfs_sim::{
    check::history::{CallId, ClientId},
    cluster::Shape,
    dice::{Dice, millis, seconds},
    promise,
};

use crate::scene::*;

const PAGE_BYTES: u64 = 4096;
/// The last one never changes.
const PAGES: usize = 5;
const SLOW_WRITE_BACK: Duration = Duration::from_millis(20);

struct Node {
    client: ClientId,
    file: Handle,
    /// The file's version when each was read.
    pages: [Option<u64>; PAGES],
    /// That of the last grant, and the one for which all the pages are known to be right.
    granted: u64,
    checked: u64,
    taking: Option<CallId>,
    /// The kernel drops no page while it is being written back.
    writing: Option<(usize, CallId, Instant)>,
    /// The page and the version of a write whose sync has yet to return.
    syncing: Option<(usize, u64)>,
    let_pass: Vec<RecallNo>,
}

impl Node {
    fn new(client: ClientId, file: Handle) -> Node {
        let (pages, taking, writing, syncing, let_pass) = Default::default();
        Node { client, file, pages, granted: 0, checked: 0, taking, writing, syncing, let_pass }
    }

    fn machine<'a>(&self, scene: &'a mut Scene) -> &'a mut ClientMachine {
        let node = scene.clients[self.client];
        scene.world.machine_mut(node).expect("it is running")
    }

    /// Returns the page and the version of a write whose sync returns now.
    fn serve(&mut self, scene: &mut Scene) -> Option<(usize, u64)> {
        let ino = self.file.ino;
        while self.machine(scene).next_page_news().is_some() {}
        if let Some(call) = self.taking.take_if(|call| scene.is_answered(*call)) {
            let Some(Ok(Value::Core(core))) = scene.history.records[call].result() else {
                panic!("no lease")
            };
            self.granted = core.version;
            if !self.machine(scene).is_page_lease_unbroken(ino) && self.checked != self.granted {
                self.pages = Default::default();
            }
            self.checked = self.granted;
            // Those who have waited get their pages, even if the next recall is here.
            self.fill();
        }
        if let Some((page, call, _)) = self.writing.take_if(|it| scene.is_answered(it.1)) {
            let Some(Outcome::Node(attr)) = scene.history.records[call].outcome() else { panic!("no write") };
            self.syncing = Some((page, attr.core.version));
        } else if self.taking.is_none() {
            self.answer_recalls(scene);
        }
        let machine = self.machine(scene);
        let has_passed =
            machine.may_lack_passed_recalls(Some(self.file)) || !machine.passed_recalls(Some(ino)).is_empty();
        self.syncing.take_if(|_| !has_passed)
    }

    fn answer_recalls(&mut self, scene: &mut Scene) {
        let (node, ino) = (scene.clients[self.client], self.file.ino);
        let Some(recalls) = self.machine(scene).recalled_ranges(ino).map(<[_]>::to_vec) else {
            self.pages = Default::default();
            return scene.world.with(node, |it: &mut ClientMachine, _, out| it.keep_only_size(ino, out));
        };
        for recall in recalls {
            let covers =
                |page: usize| recall.ranges.iter().any(|range| range.contains(&bytes_of(page).start));
            if let Some((_, _, began)) = self.writing.filter(|it| covers(it.0)) {
                if scene.now() - began > SLOW_WRITE_BACK && !self.let_pass.contains(&recall.no) {
                    self.let_pass.push(recall.no);
                    scene.world.with(node, |it: &mut ClientMachine, _, out| {
                        it.let_changes_pass(ino, recall.no, out)
                    });
                }
            } else {
                (0..PAGES).filter(|&page| covers(page)).for_each(|page| self.pages[page] = None);
                self.let_pass.retain(|&no| no != recall.no);
                scene
                    .world
                    .with(node, |it: &mut ClientMachine, _, out| it.note_ranges_dropped(ino, recall.no, out));
            }
        }
    }

    fn fill(&mut self) {
        self.pages.iter_mut().for_each(|page| _ = page.get_or_insert(self.granted));
    }

    fn read(&mut self, scene: &mut Scene) {
        let (machine, ino) = (self.machine(scene), self.file.ino);
        if self.taking.is_none() && !machine.has_page_lease(ino) && !machine.are_pages_recalled(ino) {
            self.taking = Some(scene.begin_read(self.client, Read::Pages { file: self.file, alone: false }));
        }
    }

    fn write_back(&mut self, scene: &mut Scene, page: usize) {
        let write = Write { kind: WriteKind::Erase(bytes_of(page)), ..Write::default() };
        let call = scene.begin(self.client, Change::Write { file: self.file, write });
        self.writing = Some((page, call, scene.now()));
    }

    fn is_busy(&self) -> bool {
        self.writing.is_some() || self.syncing.is_some()
    }

    fn open(&mut self, scene: &mut Scene) {
        let (core, began) = (scene.begin_read(self.client, Read::Core { node: self.file }), scene.now());
        while !scene.is_answered(core)
            || self.taking.is_some()
            || !self.machine(scene).has_page_lease(self.file.ino)
        {
            promise!(scene.now() - began < seconds(60), "a lease waits for ever");
            self.read(scene);
            scene.run_for(millis(1));
            self.serve(scene);
        }
    }

    fn check(&self, (author, page, version): (ClientId, usize, u64)) {
        let (client, found) = (self.client, self.pages[page]);
        promise!(
            client == author || found.is_none_or(|found| found >= version),
            "client {client} has page {page} of version {found:?}, after {version}"
        );
    }
}

fn bytes_of(page: usize) -> Range<u64> {
    page as u64 * PAGE_BYTES..(page as u64 + 1) * PAGE_BYTES
}

fn race(seed: u64, has_faults: bool) {
    let (mut scene, mut dice) = (Scene::with(Shape::new(1, 3), seed), Dice::new(seed));
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "f", Kind::File);
    let set = SetAttr { size: Some(PAGES as u64 * PAGE_BYTES), ..SetAttr::default() };
    scene.by(B).change(Change::SetAttr { node: file, set });
    let mut nodes = [A, B, C].map(|client| Node::new(client, file));
    nodes.iter_mut().for_each(|node| node.open(&mut scene));
    let untouched = nodes.each_ref().map(|node| node.pages[PAGES - 1]);
    for _ in 0..25 {
        let fault = match dice.below(6) {
            0 | 1 if has_faults => Some(scene.cut_off(C)),
            2 if has_faults => Some(scene.kill(0)),
            _ => None,
        };
        let (began, mut synced) = (scene.now(), Vec::new());
        let mut writes = [3, 3, if fault.is_some() { 0 } else { 3 }];
        while writes != [0; 3] || nodes.iter().any(Node::is_busy) {
            let patience = if fault.is_some() { seconds(30) } else { RECALL_PATIENCE };
            promise!(scene.now() - began < patience, "writes wait for each other");
            scene.run_for(dice.any_scale(Duration::from_micros(20), millis(5)));
            let at = dice.below(nodes.len());
            if let Some((page, version)) = nodes[at].serve(&mut scene) {
                let write = (nodes[at].client, page, version);
                nodes.iter().filter(|_| fault.is_none()).for_each(|node| node.check(write));
                synced.push(write);
            }
            if writes[at] > 0 && !nodes[at].is_busy() {
                writes[at] -= 1;
                nodes[at].write_back(&mut scene, dice.below(PAGES - 1));
            } else if dice.chance(0.3) {
                nodes[at].read(&mut scene);
            }
        }
        if let Some(fault) = fault {
            if dice.chance(0.5) {
                crate::page_leases::break_connections(&mut scene, C);
            }
            scene.lift(fault);
            scene.run_for(seconds(3));
        }
        for node in &mut nodes {
            node.open(&mut scene);
            synced.iter().for_each(|&write| node.check(write));
        }
    }
    let kept = nodes.each_ref().map(|node| node.pages[PAGES - 1]);
    promise!(has_faults || kept == untouched, "a page that nobody changed was dropped");
    scene.end();
}

#[test]
fn a_sync_waits_for_a_passed_page_through_a_new_connection() {
    sync_beside_a_passed_page(|scene| crate::page_leases::break_connections(scene, C));
}

#[test]
fn a_sync_waits_for_a_passed_page_through_a_new_process() {
    sync_beside_a_passed_page(|scene| scene.replace_process(C));
}

fn sync_beside_a_passed_page(interrupt_its_author: fn(&mut Scene)) {
    let mut scene = Scene::new(1, 1);
    let dir = scene.dirs[0];
    let file = scene.by(B).make(dir, "f", Kind::File);
    let set = SetAttr { size: Some(PAGES as u64 * PAGE_BYTES), ..SetAttr::default() };
    scene.by(B).change(Change::SetAttr { node: file, set });
    let [mut slow, mut author] = [A, C].map(|client| Node::new(client, file));
    slow.open(&mut scene);
    author.write_back(&mut scene, 0);
    scene.run_for(millis(50));
    let (node, ino) = (scene.clients[A], file.ino);
    let recall = slow.machine(&mut scene).recalled_ranges(ino).expect("it is for one page")[0].no;
    scene.world.with(node, |it: &mut ClientMachine, _, out| it.let_changes_pass(ino, recall, out));
    scene.run_for(millis(50));
    assert!(author.serve(&mut scene).is_none() && author.syncing.is_some(), "the change has not passed");

    interrupt_its_author(&mut scene);
    for _ in 0..500 {
        scene.run_for(millis(1));
        assert!(
            author.serve(&mut scene).is_none(),
            "the sync has returned while another node has the old page"
        );
    }
    slow.serve(&mut scene);
    scene.run_for(millis(50));
    assert!(author.serve(&mut scene).is_some());
    scene.end();
}

pub fn calm_races() {
    (0..30).for_each(|seed| race(seed, false));
}

#[test]
fn only_the_pages_that_change_go_and_they_are_gone_by_the_sync() {
    calm_races();
}

#[test]
fn no_fault_leaves_an_old_page_beyond_an_open() {
    (0..20).for_each(|seed| race(seed, true));
}
