//! The originals of one long request, kept in its own buffer and as one entry.
//!
//! A stream's pages are evicted together and are never stored to, so a copy and an entry for each would be most of its cost. A run
//! is split into those only once something happens to a part of it.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use serde::{Deserialize, Serialize};

use super::{OVERHEAD, Original, Originals, by_window, without_last_zeros};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct Run {
    /// Its first page's. The others have the next ones.
    serial: u64,
    /// Whole pages.
    bytes: Bytes,
}

fn take_range<T>(map: &mut BTreeMap<u64, T>, pages: &Range<u64>) -> Vec<(u64, T)> {
    let keys: Vec<_> = map.range(pages.clone()).map(|(&page, _)| page).collect();
    keys.iter().filter_map(|page| map.remove_entry(page)).collect()
}

impl Run {
    pub fn cost(&self) -> usize {
        self.bytes.len() + OVERHEAD
    }

    pub fn pages(&self, page_bytes: u64) -> u64 {
        self.bytes.len() as u64 / page_bytes
    }
}

impl Originals {
    /// Keeps the whole pages among these bytes, if that is worth it. Returns which bytes it has kept, which is `0..0` for none.
    pub(super) fn keep_as_run(&mut self, id: INodeNo, offset: u64, bytes: &Bytes) -> Range<usize> {
        let pages = offset.div_ceil(self.page_bytes)..(offset + bytes.len() as u64) / self.page_bytes;
        if (pages.end.saturating_sub(pages.start) * self.page_bytes) < self.bounds.run as u64 {
            return 0..0;
        }
        let [start, end] =
            [pages.start, pages.end].map(|number| (number * self.page_bytes - offset) as usize);
        // Pages of zeros take no room by themselves, and a spilled original must be replaced where it is.
        let is_empty = |at: usize| bytes[at..][..self.page_bytes as usize].iter().all(|&byte| byte == 0);
        let windows = &self.files[&id].windows;
        let is_spilled = |(window, bits)| windows.get(&window).is_some_and(|it| it.spilled & bits != 0);
        if is_empty(start)
            || is_empty(end - self.page_bytes as usize)
            || by_window(pages.clone()).any(is_spilled)
        {
            return 0..0;
        }
        self.forget_all(id, pages.clone());
        let run = Run { serial: self.last_serial + 1, bytes: bytes.slice(start..end) };
        self.last_serial += pages.end - pages.start;
        self.young.push(run.serial, (id, pages.start), run.cost());
        self.with_pages.insert(id);
        self.files.get_mut(&id).expect("it is open").runs.insert(pages.start, run);
        start..end
    }

    /// Its first page, and the run.
    fn run_at(&self, id: INodeNo, number: u64) -> Option<(u64, &Run)> {
        let (&first, run) = self.files.get(&id)?.runs.range(..=number).next_back()?;
        (number < first + run.pages(self.page_bytes)).then_some((first, run))
    }

    pub(super) fn page_in_run(&self, id: INodeNo, number: u64) -> Option<&[u8]> {
        let (first, run) = self.run_at(id, number)?;
        run.bytes.chunks(self.page_bytes as usize).nth((number - first) as usize)
    }

    /// Its pages are as old as it was, and come in its place in the queue.
    pub(super) fn split_run_at(&mut self, id: INodeNo, number: u64) {
        let Some((first, _)) = self.run_at(id, number) else { return };
        let run =
            self.files.get_mut(&id).and_then(|file| file.runs.remove(&first)).expect("it was just there");
        let is_old = self.old.pages.contains_key(&run.serial);
        self.dequeue_run(&run);
        let file = self.files.get_mut(&id).expect("it is open");
        let queue = if is_old { &mut self.old } else { &mut self.young };
        for (nth, page) in (0..).zip(run.bytes.chunks(self.page_bytes as usize)) {
            let original = Original { serial: run.serial + nth, bytes: Some(without_last_zeros(page)) };
            queue.push(original.serial, (id, first + nth), original.cost());
            file.in_memory.insert(first + nth, original);
        }
    }

    /// Only single pages are spilled. This leaves a batch of those at the front of the old ones.
    pub(super) fn split_oldest_runs(&mut self) {
        let (mut from, mut pages) = (0, 0);
        while self.old.bytes > self.bounds.old
            && pages * (self.page_bytes as usize) < self.bounds.batch
            && let Some((&serial, &(id, number))) = self.old.pages.range(from..).next()
        {
            self.split_run_at(id, number);
            pages += usize::from(self.files[&id].in_memory[&number].bytes.is_some());
            from = serial + 1;
        }
    }

    /// It splits no run that goes whole.
    pub(super) fn forget_all(&mut self, id: INodeNo, pages: Range<u64>) {
        for edge in [pages.start, pages.end] {
            if self.run_at(id, edge).is_some_and(|(first, _)| first < edge) {
                self.split_run_at(id, edge);
            }
        }
        let Some(file) = self.files.get_mut(&id) else { return };
        let (runs, singles) = (take_range(&mut file.runs, &pages), take_range(&mut file.in_memory, &pages));
        for (index, bits) in by_window(pages) {
            let Some(window) = file.windows.get_mut(&index) else { continue };
            (window.old, window.spilled) = (window.old & !bits, window.spilled & !bits);
            if window.old == 0 {
                self.slots.used_up.extend(window.slot);
                file.windows.remove(&index);
            }
            for set in [&mut file.due, &mut file.tried] {
                set.0.entry(index).and_modify(|set| *set &= !bits);
            }
        }
        runs.iter().for_each(|(_, run)| self.dequeue_run(run));
        singles.iter().for_each(|(_, original)| self.dequeue(original));
    }

    pub(super) fn dequeue_run(&mut self, run: &Run) {
        for queue in [&mut self.young, &mut self.old] {
            queue.bytes -= queue.pages.remove(&run.serial).map_or(0, |_| run.cost());
        }
    }
}
