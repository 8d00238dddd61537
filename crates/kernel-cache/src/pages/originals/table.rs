//! Where each original is, and which are to be evicted or spilled next. It has no clock and does no I/O of its own.
//!
//! An original is *young* at first. Beyond a bound the oldest become *old*: their pages are to be evicted, and they are forgotten
//! once those have been seen to be gone. If old ones gather, as they do for a mapping, they are spilled. If that lags, jobs wait.
//!
//! The pages of one long request are kept together, as a [run](runs). What goes to the spill and comes back is in [`spilled`].

mod runs;
mod spilled;

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroU32,
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;
use rankfs_fuse::INodeNo;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

pub use self::spilled::{Batch, Fetched, Spill};

/// For each page that is to be evicted, this many of those that have stayed are looked for again.
const LOOKS_PER_EVICTION: usize = 4;
/// How many of a file's pages that have stayed are tried again at once.
const RETRIED_AT_ONCE: usize = 1 << 16;
/// What it takes to keep a page in memory, apart from its bytes.
const OVERHEAD: usize = 128;
const WINDOW_PAGES: u64 = u64::BITS as u64;
pub const MANY_PAGES: usize = 16;

/// In bytes of memory.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bounds {
    pub young: usize,
    /// Old ones are spilled beyond this. Beyond twice as much their files' jobs wait, and beyond four times so do those jobs' users.
    pub old: usize,
    /// How much becomes old, or is spilled, at once.
    pub batch: usize,
    /// So much of one request makes a run.
    #[serde(skip, default = "usual_run")]
    pub run: usize,
}

pub const fn usual_run() -> usize {
    128 << 10
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Originals {
    page_bytes: u64,
    bounds: Bounds,
    files: FxHashMap<INodeNo, Mappable>,
    /// The files that have had any since they were opened.
    with_pages: BTreeSet<INodeNo>,
    last_serial: u64,
    young: Queue,
    /// Only those in memory.
    old: Queue,
    slots: Slots,
    #[serde(skip)]
    is_spilling: bool,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Queue {
    /// By serial number, each one's file and page number.
    pages: BTreeMap<u64, (INodeNo, u64)>,
    bytes: usize,
}

/// The spill's room, in pieces for one window each.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Slots {
    count: u64,
    free: Vec<u64>,
    /// A batch may still be writing to these. The next one erases them.
    used_up: Vec<u64>,
}

/// A file that is open for reading and writing.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Mappable {
    #[serde(skip)]
    openings: u32,
    /// Who has opened it last.
    #[serde(skip)]
    user: u32,
    /// By page number.
    in_memory: BTreeMap<u64, Original>,
    /// By their first pages. Those are in no other place.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    runs: BTreeMap<u64, runs::Run>,
    /// Those that have an old page.
    windows: BTreeMap<u64, Window>,
    /// The old pages whose eviction has yet to be tried.
    due: PageSet,
    /// Those of the present round that the kernel has not been given again since it began.
    #[serde(skip)]
    tried: PageSet,
    /// The window at which the next look for pages that have stayed begins.
    next_look: u64,
    #[serde(skip)]
    is_evicting: bool,
}

/// A run of pages with a bit for each, so that a mapping of any size takes little memory once it is spilled.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Window {
    old: u64,
    spilled: u64,
    slot: Option<u64>,
    /// Of each page as it was last spilled. They stay in memory, since a disk that loses a write would lose its checksum too.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    checksums: Vec<Option<NonZeroU32>>,
}

/// By window, a bit for each page.
#[derive(Default, Serialize, Deserialize)]
struct PageSet(BTreeMap<u64, u64>);

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Original {
    serial: u64,
    /// Without the zeros at its end. None if it has been lost to an error of the spill's.
    #[serde(with = "page")]
    bytes: Option<Arc<[u8]>>,
}

/// One file's share of the work of getting rid of old pages. Both lists are in order.
pub struct Round {
    pub evicted: Vec<Range<u64>>,
    /// The kernel does not say when it has reclaimed a page.
    pub looked_for: Vec<Range<u64>>,
}

impl Originals {
    pub fn new(page_bytes: usize, bounds: Bounds) -> Originals {
        let (files, with_pages, young, old, slots) = Default::default();
        let page_bytes = page_bytes as u64;
        Originals {
            page_bytes,
            bounds,
            files,
            with_pages,
            last_serial: 0,
            young,
            old,
            slots,
            is_spilling: false,
        }
    }

    /// Says whether it is the file's first opening.
    pub fn open(&mut self, id: INodeNo) -> bool {
        let file = self.files.entry(id).or_default();
        file.openings += 1;
        file.openings == 1
    }

    pub fn note_user(&mut self, id: INodeNo, user: u32) {
        self.files.entry(id).and_modify(|file| file.user = user);
    }

    pub fn release(&mut self, id: INodeNo) {
        let Some(file) = self.files.get_mut(&id) else { return };
        file.openings -= 1;
        if file.openings == 0 {
            self.forget_file(id);
        }
    }

    /// For a successor, once it has counted its openings. Its predecessor may have been about to release some others.
    pub fn forget_closed_files(&mut self) {
        let closed: Vec<_> =
            self.files.iter().filter(|(_, it)| it.openings == 0).map(|(&id, _)| id).collect();
        closed.into_iter().for_each(|id| self.forget_file(id));
    }

    fn forget_file(&mut self, id: INodeNo) {
        let file = self.files.remove(&id).unwrap_or_default();
        self.with_pages.remove(&id);
        file.in_memory.values().for_each(|original| self.dequeue(original));
        file.runs.values().for_each(|run| self.dequeue_run(run));
        self.slots.used_up.extend(file.windows.values().filter_map(|window| window.slot));
    }

    pub fn is_spilling(&self) -> bool {
        self.is_spilling
    }

    pub fn files_with_pages(&self) -> impl Iterator<Item = INodeNo> {
        self.with_pages.iter().copied()
    }

    pub fn has_any(&self, id: INodeNo) -> bool {
        self.files.get(&id).is_some_and(|file| {
            !file.in_memory.is_empty() || !file.windows.is_empty() || !file.runs.is_empty()
        })
    }

    pub fn has_many(&self, id: INodeNo) -> bool {
        self.files.get(&id).is_some_and(|file| {
            file.in_memory.len() >= MANY_PAGES || !file.windows.is_empty() || !file.runs.is_empty()
        })
    }

    /// Whether the kernel may be given more of this file's pages now.
    pub fn has_room_for(&self, id: INodeNo) -> bool {
        let Some(file) = self.files.get(&id) else { return true };
        if !file.windows.is_empty() {
            return self.old.bytes <= 2 * self.bounds.old;
        }
        // Or a job could map any amount, in files that are each too small to become old.
        self.old.bytes <= 4 * self.bounds.old
            || !self.files.values().any(|other| other.user == file.user && !other.windows.is_empty())
    }

    /// Whether so many bytes of this file may be kept as they are given. They should then have an allocation of their own.
    pub fn may_share(&self, id: INodeNo, length: usize) -> bool {
        length >= self.bounds.run && self.files.contains_key(&id)
    }

    /// For whole pages that the kernel has read. Those beyond the bytes are zeros.
    pub fn serve(&mut self, id: INodeNo, range: Range<u64>, bytes: &Bytes) {
        if self.files.contains_key(&id) {
            let kept = self.keep_as_run(id, range.start, bytes).end;
            let mut pages = bytes[kept..].chunks(self.page_bytes as usize);
            for offset in (range.start + kept as u64..range.end).step_by(self.page_bytes as usize) {
                self.keep(id, offset / self.page_bytes, Some(pages.next().unwrap_or_default()));
            }
        }
    }

    /// For bytes of the kernel's own pages that have been written to the file. `fetched` has the pages that they fill only in part.
    /// Returns the pages whose originals have [come out of the spill](Self::batch_to_put_back).
    pub fn amend(&mut self, id: INodeNo, offset: u64, bytes: &Bytes, fetched: &Fetched) -> Vec<u64> {
        if !self.files.contains_key(&id) {
            return Vec::new();
        }
        let kept = self.keep_as_run(id, offset, bytes);
        let rest = [(offset, &bytes[..kept.start]), (offset + kept.end as u64, &bytes[kept.end..])];
        rest.into_iter().flat_map(|(offset, bytes)| self.amend_pages(id, offset, bytes, fetched)).collect()
    }

    fn amend_pages(&mut self, id: INodeNo, offset: u64, bytes: &[u8], fetched: &Fetched) -> Vec<u64> {
        let mut unspilled = Vec::new();
        for (number, skip, part) in by_page(self.page_bytes, offset, bytes) {
            let page = if part.len() as u64 == self.page_bytes {
                Cow::Borrowed(part)
            } else {
                let mut page = match self.original(id, number, fetched) {
                    Ok(Some(original)) => original.to_vec(),
                    // The kernel need not read a page that a write through its cache fills.
                    Ok(None) if skip == 0 => Vec::new(),
                    Ok(None) => continue,
                    Err(_) => {
                        self.keep(id, number, None);
                        continue;
                    }
                };
                page.resize(self.page_bytes as usize, 0);
                page[skip..skip + part.len()].copy_from_slice(part);
                Cow::Owned(page)
            };
            if self.place_of(id, number).is_some() {
                self.unspill(id, number, &page);
                unspilled.push(number);
            } else {
                self.keep(id, number, Some(&page));
            }
        }
        unspilled
    }

    /// The parts of a write-back that were stored to, counted from its start. A page with no original differs all over.
    pub fn differences(
        &self,
        id: INodeNo,
        offset: u64,
        bytes: &[u8],
        fetched: &Fetched,
    ) -> io::Result<Vec<Range<usize>>> {
        let (mut runs, mut at) = (Vec::<Range<usize>>::new(), 0);
        for (number, skip, part) in by_page(self.page_bytes, offset, bytes) {
            let original = self.original(id, number, fetched)?;
            for (index, &byte) in (skip..).zip(part) {
                if original.is_none_or(|it| byte != it.get(index).copied().unwrap_or(0)) {
                    match runs.last_mut() {
                        Some(run) if run.end == at => run.end += 1,
                        _ => runs.push(at..at + 1),
                    }
                }
                at += 1;
            }
        }
        Ok(runs)
    }

    fn original<'a>(
        &'a self,
        id: INodeNo,
        number: u64,
        fetched: &'a Fetched,
    ) -> io::Result<Option<&'a [u8]>> {
        if let Some(original) = self.files.get(&id).and_then(|file| file.in_memory.get(&number)) {
            let bytes = original.bytes.as_deref().ok_or(io::Error::other("it could not be read earlier"))?;
            return Ok(Some(bytes));
        }
        if let Some(page) = self.page_in_run(id, number) {
            return Ok(Some(page));
        }
        self.place_of(id, number).map(|_| fetched.page(number)).transpose()
    }

    fn keep(&mut self, id: INodeNo, number: u64, page: Option<&[u8]>) {
        self.forget_all(id, number..number + 1);
        self.last_serial += 1;
        let original = Original { serial: self.last_serial, bytes: page.map(without_last_zeros) };
        self.young.push(original.serial, (id, number), original.cost());
        self.with_pages.insert(id);
        self.files.get_mut(&id).expect("it is open").in_memory.insert(number, original);
    }

    fn dequeue(&mut self, original: &Original) {
        for queue in [&mut self.young, &mut self.old] {
            queue.bytes -= queue.pages.remove(&original.serial).map_or(0, |_| original.cost());
        }
    }

    /// Makes the oldest pages old. Returns the files for which somebody must now begin to take [rounds](Self::next_round).
    pub fn age(&mut self) -> Vec<INodeNo> {
        let (mut files, is_over) = (Vec::new(), self.young.bytes > self.bounds.young);
        while is_over
            && self.young.bytes > self.bounds.young.saturating_sub(self.bounds.batch)
            && let Some((serial, (id, number))) = self.young.pages.pop_first()
        {
            let file = self.files.get_mut(&id).expect("it has a page");
            let (cost, pages) = match file.runs.get(&number) {
                Some(run) => (run.cost(), run.pages(self.page_bytes)),
                None => (file.in_memory[&number].cost(), 1),
            };
            self.young.bytes -= cost;
            self.old.push(serial, (id, number), cost);
            for (window, bits) in by_window(number..number + pages) {
                file.windows.entry(window).or_default().old |= bits;
                *file.due.0.entry(window).or_default() |= bits;
            }
            files.extend((!std::mem::replace(&mut file.is_evicting, true)).then_some(id));
        }
        files
    }

    /// The same for some of the pages that were in use when they were last due.
    pub fn retry_stayed(&mut self) -> Vec<INodeNo> {
        let is_to_retry = |id: &INodeNo| {
            let file = self.files.get_mut(id).expect("it has had a page");
            if file.is_evicting {
                return false;
            }
            file.due = file.next_stayed(RETRIED_AT_ONCE, &PageSet::default());
            file.is_evicting = !file.due.0.is_empty();
            file.is_evicting
        };
        self.with_pages.iter().copied().filter(is_to_retry).collect()
    }

    pub fn next_round(&mut self, id: INodeNo) -> Option<Round> {
        let file = self.files.get_mut(&id)?;
        let evicted = std::mem::take(&mut file.due);
        let looked_for = file.next_stayed(LOOKS_PER_EVICTION * evicted.pages().count(), &evicted);
        let round =
            Round { evicted: evicted.runs(self.page_bytes), looked_for: looked_for.runs(self.page_bytes) };
        (file.is_evicting, file.tried) = (!round.evicted.is_empty(), evicted);
        looked_for.0.into_iter().for_each(|(window, bits)| *file.tried.0.entry(window).or_default() |= bits);
        file.is_evicting.then_some(round)
    }

    /// For each page of the round, in its order, whether the kernel had it afterwards.
    pub fn end_round(&mut self, id: INodeNo, round: &Round, are_resident: &[bool]) {
        let page_bytes = self.page_bytes;
        let runs = round.evicted.iter().chain(&round.looked_for);
        let pages = runs.flat_map(|run| run.start / page_bytes..run.end / page_bytes);
        let Some(file) = self.files.get_mut(&id) else { return };
        let gone = pages
            .zip(are_resident)
            .filter(|&(number, is_resident)| !is_resident && file.tried.remove(number));
        let gone: Vec<_> = gone.map(|(number, _)| number).collect();
        for run in gone.chunk_by(|one, next| one + 1 == *next) {
            self.forget_all(id, run[0]..run[run.len() - 1] + 1);
        }
    }
}

impl Queue {
    fn push(&mut self, serial: u64, page: (INodeNo, u64), cost: usize) {
        self.pages.insert(serial, page);
        self.bytes += cost;
    }
}

impl Mappable {
    /// About so many old pages. Each call goes on from where the last ended.
    fn next_stayed(&mut self, most: usize, except: &PageSet) -> PageSet {
        let (mut found, mut count) = (PageSet::default(), 0);
        for (&index, window) in
            self.windows.range(self.next_look..).chain(self.windows.range(..self.next_look))
        {
            if count >= most {
                break;
            }
            let bits = window.old & !except.0.get(&index).unwrap_or(&0);
            found.0.extend((bits != 0).then_some((index, bits)));
            (count, self.next_look) = (count + bits.count_ones() as usize, index + 1);
        }
        found
    }
}

impl PageSet {
    /// Says whether it was there.
    fn remove(&mut self, number: u64) -> bool {
        let Some(bits) = self.0.get_mut(&window_of(number)) else { return false };
        std::mem::replace(bits, *bits & !bit_of(number)) & bit_of(number) != 0
    }

    fn pages(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|(&window, &bits)| {
            (window * WINDOW_PAGES..(window + 1) * WINDOW_PAGES)
                .filter(move |&number| bits & bit_of(number) != 0)
        })
    }

    /// In bytes.
    fn runs(&self, page_bytes: u64) -> Vec<Range<u64>> {
        let pages: Vec<_> = self.pages().collect();
        let runs = pages.chunk_by(|one, next| one + 1 == *next);
        runs.map(|run| run[0] * page_bytes..(run[run.len() - 1] + 1) * page_bytes).collect()
    }
}

impl Original {
    fn cost(&self) -> usize {
        self.bytes.as_ref().map_or(0, |bytes| bytes.len()) + OVERHEAD
    }
}

fn window_of(number: u64) -> u64 {
    number / WINDOW_PAGES
}

fn bit_of(number: u64) -> u64 {
    1 << (number % WINDOW_PAGES)
}

/// The bits of these pages.
fn by_window(pages: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
    (window_of(pages.start)..pages.end.div_ceil(WINDOW_PAGES)).map(move |window| {
        let first = pages.start.max(window * WINDOW_PAGES);
        let count = pages.end.min((window + 1) * WINDOW_PAGES) - first;
        (window, (u64::MAX >> (WINDOW_PAGES - count)) << (first % WINDOW_PAGES))
    })
}

fn without_last_zeros(page: &[u8]) -> Arc<[u8]> {
    page[..page.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].into()
}

/// Each part of the bytes, after the number of its page and its own offset in that.
fn by_page(page_bytes: u64, offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, usize, &[u8])> {
    let skip = (offset % page_bytes) as usize;
    let (first, rest) = bytes.split_at(bytes.len().min(page_bytes as usize - skip));
    let first = Some((skip, first)).filter(|_| !bytes.is_empty());
    let parts = first.into_iter().chain(rest.chunks(page_bytes as usize).map(|part| (0, part)));
    (offset / page_bytes..).zip(parts).map(|(number, (skip, part))| (number, skip, part))
}

/// By itself, serde would write each byte as a number.
mod page {
    use std::sync::Arc;

    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(page: &Option<Arc<[u8]>>, to: S) -> Result<S::Ok, S::Error> {
        page.clone().map(bytes::Bytes::from_owner).serialize(to)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Arc<[u8]>>, D::Error> {
        Ok(Option::<&[u8]>::deserialize(from)?.map(Arc::from))
    }
}

#[cfg(test)]
mod tests;
