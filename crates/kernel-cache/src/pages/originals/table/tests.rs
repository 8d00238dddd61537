//! The table beside a model of the kernel's pages, and a disk that is slow, full or broken at times.

use std::cell::{Cell, RefCell};

use rand::{Rng, SeedableRng, rngs::StdRng};

use super::*;

const PAGE: usize = 4;
const COST: usize = PAGE + OVERHEAD;
const BOUNDS: Bounds = Bounds { young: 12 * COST, old: 4 * COST, batch: 2 * COST, run: 3 * PAGE };
const FILE: INodeNo = INodeNo(7);

#[derive(Default)]
struct Disk {
    bytes: RefCell<BTreeMap<u64, u8>>,
    is_full: Cell<bool>,
    is_broken: Cell<bool>,
}

impl Spill for Disk {
    fn read(&self, at: u64, page: &mut [u8]) -> io::Result<()> {
        if self.is_broken.get() {
            return Err(io::ErrorKind::Other.into());
        }
        (at..).zip(page).for_each(|(at, byte)| *byte = self.bytes.borrow()[&at]);
        Ok(())
    }

    fn write(&self, at: u64, pages: &[u8]) -> io::Result<()> {
        let mut bytes = self.bytes.borrow_mut();
        for (at, &byte) in (at..).zip(pages) {
            if self.is_full.get() && !bytes.contains_key(&at) {
                return Err(io::ErrorKind::StorageFull.into());
            }
            bytes.insert(at, byte);
        }
        Ok(())
    }
}

fn copy(bytes: &[u8]) -> Bytes {
    Bytes::copy_from_slice(bytes)
}

struct Page {
    bytes: [u8; PAGE],
    /// What it had when it was last read or written.
    clean: [u8; PAGE],
    is_mapped: bool,
}

struct Node {
    table: Originals,
    disk: Disk,
    kernel: BTreeMap<(INodeNo, u64), Page>,
    evicting: BTreeSet<INodeNo>,
    /// With what the helper has seen, once it has looked.
    rounds: BTreeMap<INodeNo, (Round, Option<Vec<bool>>)>,
    is_spilling: bool,
    /// With whether it has been written, once that has been tried.
    batch: Option<(Batch, Option<bool>)>,
}

impl Node {
    fn new(files: &[INodeNo]) -> Node {
        let mut table = Originals::new(PAGE, BOUNDS);
        files.iter().for_each(|&id| _ = table.open(id));
        let (disk, kernel, evicting, rounds) = Default::default();
        Node { table, disk, kernel, evicting, rounds, is_spilling: false, batch: None }
    }

    fn fill(&mut self, id: INodeNo, number: u64, bytes: [u8; PAGE], is_mapped: bool) -> bool {
        if self.kernel.contains_key(&(id, number)) || !self.table.has_room_for(id) {
            return false;
        }
        self.table.serve(id, number * PAGE as u64..(number + 1) * PAGE as u64, &copy(&bytes));
        self.kernel.insert((id, number), Page { bytes, clean: bytes, is_mapped });
        self.keep_within_bounds();
        true
    }

    /// One request for several pages, which is a fill if the kernel has none of them, and otherwise a write.
    fn transfer(&mut self, id: INodeNo, first: u64, pages: &[[u8; PAGE]], is_mapped: bool) {
        if !self.table.has_room_for(id) {
            return;
        }
        let (numbers, offset, bytes) =
            (first..first + pages.len() as u64, first * PAGE as u64, copy(&pages.concat()));
        if numbers.clone().any(|number| self.kernel.contains_key(&(id, number))) {
            self.amend(id, offset, &bytes);
        } else {
            self.table.serve(id, offset..offset + bytes.len() as u64, &bytes);
        }
        self.kernel.extend(
            numbers
                .zip(pages)
                .map(|(number, &bytes)| ((id, number), Page { bytes, clean: bytes, is_mapped })),
        );
        self.keep_within_bounds();
    }

    fn fetch(&self, id: INodeNo, offset: u64, bytes: &[u8]) -> Fetched {
        let range = offset..offset + bytes.len() as u64;
        self.table.fetch(id, &[range]).map(|fetch| fetch.read_from(&self.disk)).unwrap_or_default()
    }

    fn differences(&self, id: INodeNo, offset: u64, bytes: &[u8]) -> io::Result<Vec<Range<usize>>> {
        self.table.differences(id, offset, bytes, &self.fetch(id, offset, bytes))
    }

    fn amend(&mut self, id: INodeNo, offset: u64, bytes: &[u8]) {
        let unspilled = self.table.amend(id, offset, &copy(bytes), &self.fetch(id, offset, bytes));
        if !unspilled.is_empty() && self.table.is_spill_behind() {
            // It takes its turn after the batch that is under way.
            while self.batch.is_some() {
                self.spill();
            }
            let mut batch = self.table.batch_to_put_back(id, &unspilled);
            batch.write_to(&self.disk).expect("putting pages back needs no room");
            self.table.note_spilled(&batch);
        }
    }

    fn keep_within_bounds(&mut self) {
        self.evicting.extend(self.table.age());
        self.is_spilling |= self.table.begin_spilling();
    }

    fn write_back(&mut self, id: INodeNo, number: u64) {
        let Some(page) = self.kernel.get(&(id, number)) else { return };
        let (offset, bytes) = (number * PAGE as u64, page.bytes);
        let found = self.differences(id, offset, &bytes).unwrap();
        let stored = (0..PAGE).filter(|&at| page.bytes[at] != page.clean[at]);
        assert!(found.into_iter().flatten().eq(stored), "page {number} has a wrong original, or none");
        self.amend(id, offset, &bytes);
        self.kernel.entry((id, number)).and_modify(|page| page.clean = bytes);
        self.keep_within_bounds();
    }

    /// Each of the three steps of a round can be overtaken by anything else.
    fn evict(&mut self, id: INodeNo) {
        match self.rounds.remove(&id) {
            None if !self.evicting.contains(&id) => {}
            None => match self.table.next_round(id) {
                Some(round) => _ = self.rounds.insert(id, (round, None)),
                None => _ = self.evicting.remove(&id),
            },
            Some((round, None)) => {
                let pages = |runs: &[Range<u64>]| -> Vec<_> {
                    runs.iter().cloned().flatten().step_by(PAGE).map(|at| (id, at / PAGE as u64)).collect()
                };
                let evicted = pages(&round.evicted);
                self.kernel.retain(|key, it| it.is_mapped || it.bytes != it.clean || !evicted.contains(key));
                let asked = [evicted, pages(&round.looked_for)].concat();
                self.rounds
                    .insert(id, (round, Some(asked.iter().map(|it| self.kernel.contains_key(it)).collect())));
            }
            Some((round, Some(seen))) => self.table.end_round(id, &round, &seen),
        }
    }

    fn spill(&mut self) {
        match self.batch.take() {
            None if !self.is_spilling => {}
            None => {
                self.batch = self.table.next_batch().map(|batch| (batch, None));
                self.is_spilling = self.batch.is_some();
            }
            Some((mut batch, None)) => {
                self.disk.bytes.borrow_mut().retain(|at, _| !batch.erased.iter().any(|it| it.contains(at)));
                let is_written = batch.write_to(&self.disk).is_ok();
                self.batch = Some((batch, Some(is_written)));
            }
            Some((batch, Some(true))) => self.table.note_spilled(&batch),
            Some((_, Some(false))) => {}
        }
    }

    fn map_pages(&mut self, count: u64) -> u64 {
        let map = |number: &u64| {
            (0..3).for_each(|_| self.spill());
            self.fill(FILE, *number, [1; PAGE], true)
        };
        (0..count).take_while(map).count() as u64
    }
}

#[test]
fn every_page_that_the_kernel_has_keeps_its_original_within_the_bounds() {
    race(false);
}

#[test]
fn so_do_those_of_runs() {
    race(true);
}

fn race(has_runs: bool) {
    let (files, mut spilled, mut in_any_runs) = ([FILE, INodeNo(8)], 0, 0);
    for seed in 0..60 {
        let (mut dice, mut node) = (StdRng::seed_from_u64(seed), Node::new(&files));
        for _ in 0..4000 {
            // The pages lie in three windows.
            let (id, number) = (files[dice.random_range(0..2)], dice.random_range(0..30) * 5);
            let number = if has_runs { 54 + number / 5 } else { number };
            if has_runs && dice.random_bool(0.15) {
                let pages = [(); 6].map(|()| [(); PAGE].map(|()| dice.random_range(0..3)));
                node.transfer(id, number, &pages[..dice.random_range(2..=6)], dice.random_bool(0.3));
            }
            let (at, bytes) = (dice.random_range(0..PAGE), [(); PAGE].map(|()| dice.random_range(0..3)));
            match (dice.random_range(0..100), node.kernel.get_mut(&(id, number))) {
                (0..30, None) => _ = node.fill(id, number, bytes, dice.random_bool(0.7)),
                (0..10, Some(page)) => page.bytes[at] = bytes[0],
                (10..15, Some(page)) => {
                    (page.bytes[at], page.clean[at]) = (bytes[0], bytes[0]);
                    node.amend(id, number * PAGE as u64 + at as u64, &bytes[..1]);
                    node.keep_within_bounds();
                }
                (15..20, Some(page)) => page.is_mapped = false,
                (20..40, Some(_)) => node.write_back(id, number),
                // A recall, or the kernel's own reclaim.
                (40..50, Some(_)) => {
                    node.write_back(id, number);
                    node.kernel.remove(&(id, number));
                }
                (50..70, _) => node.evict(id),
                (70..94, _) => node.spill(),
                (94..97, _) => node.evicting.extend(node.table.retry_stayed()),
                (97, _) => node.disk.is_full.set(dice.random_bool(0.3)),
                (98, _) if dice.random_bool(0.1) => {
                    node.table.release(id);
                    node.kernel.retain(|key, _| key.0 != id);
                    node.table.open(id);
                }
                _ => {}
            }
            let in_memory = node.table.files.values().flat_map(|file| file.in_memory.values());
            let runs = node.table.files.values().flat_map(|file| file.runs.values());
            let in_runs: usize = runs.clone().map(|run| run.pages(PAGE as u64) as usize).sum();
            let bytes: usize = in_memory.map(Original::cost).chain(runs.map(runs::Run::cost)).sum();
            assert_eq!(bytes, node.table.young.bytes + node.table.old.bytes);
            // These pages are so small that a run costs far less than they do once it is split.
            let most = BOUNDS.young + 4 * BOUNDS.old + BOUNDS.batch + COST;
            assert!(bytes <= if has_runs { 6 * most } else { most }, "seed {seed}");
            in_any_runs += in_runs;
        }
        spilled += node.disk.bytes.borrow().len();
        files.iter().for_each(|&id| node.table.release(id));
        node.keep_within_bounds();
        (0..9).for_each(|_| node.spill());
        assert!(node.disk.bytes.borrow().is_empty() && node.table.young.bytes + node.table.old.bytes == 0);
    }
    assert!(spilled > 0 && (in_any_runs > 0) == has_runs);
}

#[test]
fn a_full_disk_stops_the_job_that_maps_much_and_not_its_neighbour() {
    let mut node = Node::new(&[FILE, INodeNo(8)]);
    node.disk.is_full.set(true);
    assert!(node.map_pages(1000) < 30);
    assert!(node.table.has_room_for(INodeNo(8)));
    node.disk.is_full.set(false);
    (0..6).for_each(|_| node.spill());
    assert!(node.table.has_room_for(FILE));
}

#[test]
fn an_original_that_cannot_be_read_is_never_guessed() {
    let mut node = Node::new(&[FILE]);
    assert_eq!(node.map_pages(1000), 1000);
    node.disk.is_broken.set(true);
    assert!(node.differences(FILE, 0, &[2; PAGE]).is_err());
    node.amend(FILE, 1, &[3]);
    node.disk.is_broken.set(false);
    assert!(node.differences(FILE, 0, &[1; PAGE]).is_err());
    assert_eq!(node.differences(FILE, 4, &[1, 0, 0, 1, 2]).unwrap(), [1..3, 4..5]);
}

#[test]
fn an_original_that_the_disk_has_changed_is_never_believed() {
    let mut node = Node::new(&[FILE]);
    assert_eq!(node.map_pages(1000), 1000);
    node.disk.bytes.borrow_mut().values_mut().for_each(|byte| *byte = 0);
    assert!(node.differences(FILE, 0, &[0; PAGE]).is_err());
}

#[test]
fn a_full_disk_stops_a_user_who_maps_many_small_files_and_no_other_user() {
    let mut node = Node::new(&[FILE]);
    node.disk.is_full.set(true);
    let mut map_a_file = |&number: &u64| {
        node.table.open(INodeNo(number));
        node.table.note_user(INodeNo(number), 1);
        node.fill(INodeNo(number), 0, [1; PAGE], true)
    };
    assert!((100..1100).take_while(|number| map_a_file(number)).count() < 40);
    assert!(node.table.has_room_for(FILE));
}
