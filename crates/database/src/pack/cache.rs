//! Pages of packs, as they are stored, and the reads that bring them in.
//!
//! It has a bound and reads of its own, so a flood of contents, or a data pool that hangs, leaves the tables' cache
//! alone. It goes by that cache's clock, because a task needs its rows and their tails in memory at the same time.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{Epoch, Instant, machine::Job};

use super::{PackId, PackStore, Pointer, stored::tail_of};
use crate::{
    Cold, Miss, Tuning,
    failure::Fallible,
    objects::Objects,
    table::{MAX_OVERSHOOT, PROTECTED_TICKS, Tick},
    waits::Waits,
};

const MAX_READS: usize = 32;
/// A miss next to any of this many earlier ones reads ahead.
const REMEMBERED_MISSES: usize = 64;
const PAGES_SWEPT_AT_ONCE: usize = 1024;
/// What a page costs besides its bytes.
const PAGE_OVERHEAD: usize = 96;

/// A pack, and the number of a page in it.
type PageId = (PackId, u32);
pub type Page = (PageId, Box<[u8]>);

/// Pages of one pack that are being fetched.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ColdPages {
    pack: PackId,
    first: u32,
    last: u32,
}

pub struct FetchedPages {
    cold: ColdPages,
    pages: Fallible<Vec<Page>>,
}

pub struct PageCache {
    store: PackStore,
    tuning: Tuning,
    /// Each with the tick of its last use.
    pages: BTreeMap<PageId, (Box<[u8]>, Tick)>,
    /// Every page, with its last use when it joined the line. One that has been used since goes round again.
    line: VecDeque<(PageId, Tick)>,
    bytes: usize,
    pub waits: Waits<ColdPages>,
    running: usize,
    /// Where the latest misses were, in windows of `read_ahead_bytes`.
    misses: VecDeque<(PackId, u32)>,
    /// For each pack that has any, an entry that could not be opened.
    pub damaged: BTreeMap<PackId, Pointer>,
    /// When the pages of those are next dropped, in case the packs have been restored.
    reread_at: Instant,
    /// The last value that was put together.
    value: Vec<u8>,
}

pub fn pages_of(pack: PackId, first: u32, bytes: &[u8], page_bytes: usize) -> impl Iterator<Item = Page> {
    (first..).zip(bytes.chunks(page_bytes)).map(move |(number, page)| ((pack, number), page.into()))
}

impl PageCache {
    pub fn new(store: PackStore, tuning: Tuning) -> PageCache {
        let (pages, line, bytes, waits, running, misses, damaged, value) = Default::default();
        let reread_at = Instant(0);
        PageCache { store, tuning, pages, line, bytes, waits, running, misses, damaged, reread_at, value }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The value that a table's packed one stands for.
    pub fn whole(&mut self, key: &[u8], packed: &[u8], now: Tick) -> Result<&[u8], Miss> {
        let (pointer, head) = Pointer::split(packed).ok_or(Miss::Damaged)?;
        let mut entry = self.entry(pointer, now).map_err(Cold::Pack)?;
        let opened = self.store.cipher(pointer.pack).open(pointer.offset, &mut entry);
        let Some(tail) = opened.and_then(|opened| tail_of(key, opened)) else {
            self.note_damage(pointer);
            return Err(Miss::Damaged);
        };
        if self.damaged.get(&pointer.pack) == Some(&pointer) {
            self.damaged.remove(&pointer.pack);
        }
        self.value = [head, &tail].concat();
        Ok(&self.value)
    }

    pub fn note_damage(&mut self, pointer: Pointer) {
        if self.damaged.insert(pointer.pack, pointer).is_none() {
            tracing::error!(
                "{} is missing or damaged at offset {}",
                self.store.name(pointer.pack),
                pointer.offset
            );
        }
    }

    /// As much of it as the pack has.
    fn entry(&mut self, pointer: Pointer, now: Tick) -> Result<Vec<u8>, ColdPages> {
        let page_bytes = self.tuning.page_bytes as u32;
        let (first, last) = (pointer.offset / page_bytes, pointer.end().saturating_sub(1) / page_bytes);
        let mut entry = Vec::with_capacity(pointer.length as usize);
        for number in first..=last {
            let Some((page, used)) = self.pages.get_mut(&(pointer.pack, number)) else {
                return Err(self.want(ColdPages { pack: pointer.pack, first: number, last }, now));
            };
            *used = now;
            let within = |offset: u32| page.len().min(offset.saturating_sub(number * page_bytes) as usize);
            entry.extend_from_slice(&page[within(pointer.offset)..within(pointer.end())]);
        }
        Ok(entry)
    }

    /// A lone miss reads only what it needs. A directory is read in the order of its names, which is seldom that of
    /// the pack, so a miss near another reads the whole window around it.
    fn want(&mut self, needed: ColdPages, now: Tick) -> ColdPages {
        let ColdPages { pack, first, last } = needed;
        let covers = |cold: &ColdPages| cold.pack == pack && cold.first <= first && last <= cold.last;
        let earlier = ColdPages { pack, first: 0, last: 0 }..=ColdPages { pack, first, last: u32::MAX };
        if let Some(coming) = self.waits.within(earlier).find(covers) {
            return coming;
        }
        let window_pages = (self.tuning.read_ahead_bytes / self.tuning.page_bytes).max(1) as u32;
        let window = first / window_pages;
        let is_near = self.misses.iter().any(|(other, at)| *other == pack && at.abs_diff(window) <= 1);
        self.misses.truncate(REMEMBERED_MISSES - 1);
        self.misses.push_front((pack, window));
        let around = ColdPages {
            pack,
            first: window * window_pages,
            last: (last + 1).next_multiple_of(window_pages) - 1,
        };
        self.waits.want(if is_near { self.without_cached_ends(around) } else { needed }, now)
    }

    fn without_cached_ends(&self, cold: ColdPages) -> ColdPages {
        let mut lacking =
            (cold.first..=cold.last).filter(|page| !self.pages.contains_key(&(cold.pack, *page)));
        let first = lacking.next().unwrap_or(cold.first);
        ColdPages { first, last: lacking.next_back().unwrap_or(first), ..cold }
    }

    /// `holder` is the rank's objects and its holder's epoch, if a successor of that one may delete these packs.
    pub fn next_job(&mut self, holder: Option<(&Objects, Epoch)>) -> Option<Job<FetchedPages>> {
        let cold = (self.running < MAX_READS).then(|| self.waits.next())??;
        self.running += 1;
        let (ColdPages { pack, first, last }, page_bytes) = (cold, self.tuning.page_bytes);
        let (store, holder) = (self.store.clone(), holder.map(|(objects, epoch)| (objects.clone(), epoch)));
        Some(Job::light(async move {
            let mut read =
                store.read(pack, first * page_bytes as u32, (last + 1 - first) as usize * page_bytes).await;
            if let Some((objects, epoch)) = holder.filter(|_| read.as_ref().is_ok_and(|it| it.is_empty())) {
                read = objects.still_holds(epoch).await.and(read);
            }
            let pages = read.map(|bytes| {
                let mut pages: Vec<_> = pages_of(pack, first, &bytes, page_bytes).collect();
                // Those beyond the end are empty, so that nobody waits for them again.
                pages.extend(
                    (first + pages.len() as u32..=last).map(|number| ((pack, number), Box::default())),
                );
                pages
            });
            FetchedPages { cold, pages }
        }))
    }

    /// A read that failed is made again, unless the pack has been emptied meanwhile.
    pub fn fetched(
        &mut self,
        FetchedPages { cold, pages }: FetchedPages,
        is_in_use: impl Fn(PackId) -> bool,
        now: Tick,
    ) -> Fallible<()> {
        self.running -= 1;
        self.waits.end(cold, pages.is_ok() || !is_in_use(cold.pack));
        pages.map(|pages| self.insert(pages, now))
    }

    pub fn insert(&mut self, pages: Vec<Page>, now: Tick) {
        for (id, page) in pages {
            self.bytes += page.len() + PAGE_OVERHEAD;
            match self.pages.insert(id, (page, now)) {
                Some((replaced, _)) => self.bytes -= replaced.len() + PAGE_OVERHEAD,
                None => self.line.push_back((id, now)),
            }
        }
    }

    /// The tick of the earliest read that is awaited. With far too much cached, the clock need not wait for that.
    pub fn oldest_awaited(&self) -> Option<Tick> {
        self.waits.oldest().filter(|_| self.bytes <= self.tuning.pack_cache_bytes + MAX_OVERSHOOT)
    }

    /// Does a bounded amount of eviction.
    pub fn maintain(&mut self, now: Instant, tick: Tick) {
        if !self.damaged.is_empty() && now >= self.reread_at {
            self.reread_at = now + self.tuning.tidy_after;
            self.evict_damaged();
        }
        for _ in 0..PAGES_SWEPT_AT_ONCE.min(self.line.len()) {
            let is_full = self.bytes > self.tuning.pack_cache_bytes;
            let Some((id, joined)) = is_full.then(|| self.line.pop_front()).flatten() else { break };
            let (_, used) = self.pages[&id];
            if used != joined || tick.wrapping_sub(used) <= PROTECTED_TICKS {
                self.line.push_back((id, used));
            } else {
                self.evict(id);
            }
        }
    }

    /// For when packs have been put back.
    pub fn forget_damage(&mut self) {
        self.evict_damaged();
        self.damaged.clear();
    }

    fn evict_damaged(&mut self) {
        let is_suspect = |((pack, _), _): &(PageId, Tick)| self.damaged.contains_key(pack);
        let (suspect, others): (VecDeque<_>, _) = self.line.drain(..).partition(is_suspect);
        self.line = others;
        suspect.into_iter().for_each(|(id, _)| self.evict(id));
    }

    fn evict(&mut self, id: PageId) {
        self.bytes -= self.pages.remove(&id).map_or(0, |(page, _)| page.len() + PAGE_OVERHEAD);
    }
}
