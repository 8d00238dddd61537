//! Getting the bytes that extents name, through a cache. Blocks never change, so nothing in it goes stale.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rankfs_blocks::{Index, ReadError, SEGMENT_BYTES};
use rankfs_proto::{
    BlockId, Ino,
    block::Block,
    content::{Data, Extent},
    mark,
};

use super::{
    OpId, Output, Settings, Transfer,
    lru::ByteLru,
    outbox::Outbox,
    shares::{Lines, Pool, Share},
    transfer::{Fetch, Job},
};

/// What an entry of the cache costs beside its bytes.
const ENTRY_COST: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reader {
    Op(OpId),
    Compaction(Ino),
}

/// Sorted, inline extents.
pub type Gathered = Result<Vec<Extent>, ReadError>;

/// A block, and where in it an entry begins.
type Key = (BlockId, u32);

pub struct Fetcher {
    settings: Settings,
    /// Those of one block do not overlap.
    entries: BTreeMap<Key, Entry>,
    /// The cost of each entry that has its bytes.
    by_age: ByteLru<Key>,
    running: Pool,
    waiting: Lines<Fetch>,
    gathers: BTreeMap<u64, Gather>,
    last_gather: u64,
}

struct Entry {
    end: u32,
    state: State,
}

enum State {
    Coming(Vec<Want>),
    Here(Bytes, Option<Index>),
}

/// A part of an entry that a gather lacks.
struct Want {
    gather: u64,
    /// In the file.
    offset: u64,
    /// In the entry.
    range: Range<usize>,
}

struct Gather {
    reader: Reader,
    found: Vec<Extent>,
    lacking: usize,
}

impl Gather {
    fn finish(mut self) -> (Reader, Gathered) {
        self.found.sort_unstable_by_key(|extent| extent.offset);
        (self.reader, Ok(self.found))
    }
}

impl Fetcher {
    pub fn new(settings: Settings) -> Fetcher {
        Fetcher {
            settings,
            entries: BTreeMap::new(),
            by_age: ByteLru::new(settings.cache_bytes),
            running: Pool::new(settings.fetch_bytes),
            waiting: Lines::default(),
            gathers: BTreeMap::new(),
            last_gather: 0,
        }
    }

    /// The bytes of `extents`, if all are at hand. Otherwise they come from [`on_fetched`](Fetcher::on_fetched).
    /// For a reader that is not `streaming`, no more is read than it takes to verify them.
    pub fn gather(
        &mut self,
        reader: Reader,
        share: Share,
        extents: &[Extent],
        streaming: bool,
    ) -> Option<Gathered> {
        self.last_gather += 1;
        let mut gather = Gather { reader, found: Vec::new(), lacking: 0 };
        let step = self.settings.fetch_step_bytes as u32;
        for extent in extents {
            let Data::Block { block, skip, length } = extent.data else {
                gather.found.push(extent.clone());
                continue;
            };
            let Some(end) = skip.checked_add(length).filter(|&end| end <= block.size) else {
                return Some(Err(ReadError::Damaged(block.name)));
            };
            let mut at = skip;
            while at < end {
                let held = self.entry_for(
                    &block,
                    at..end,
                    if streaming { step } else { step.min(SEGMENT_BYTES) },
                    share,
                );
                let (key, offset) = ((block.name.id, held.start), extent.offset + u64::from(at - skip));
                let range = (at - held.start) as usize..(end.min(held.end) - held.start) as usize;
                match &mut self.entries.get_mut(&key).expect("it was just found or made").state {
                    State::Here(bytes, _) => {
                        self.by_age.note_use(&key);
                        gather.found.push(Extent { offset, data: Data::Inline(bytes.slice(range)) });
                    }
                    State::Coming(wants) => {
                        wants.push(Want { gather: self.last_gather, offset, range });
                        gather.lacking += 1;
                    }
                }
                at = held.end;
            }
        }
        if gather.lacking == 0 {
            return Some(gather.finish().1);
        }
        self.gathers.insert(self.last_gather, gather);
        None
    }

    /// Begins to fetch what will soon be read, as far as the share has room. Returns the offset where it stopped.
    /// A long way ahead it takes whole blocks, each of which is one read of the store in place of seven.
    pub fn prefetch(
        &mut self,
        outbox: &mut Outbox,
        share: Share,
        extents: &[Extent],
        is_far: bool,
    ) -> Option<u64> {
        let step = if is_far { self.settings.block_bytes } else { self.settings.fetch_step_bytes };
        for extent in extents {
            let Data::Block { block, skip, length } = extent.data else { continue };
            let (mut at, end) = (skip, skip.saturating_add(length).min(block.size));
            while at < end {
                self.start_fetches(outbox);
                if !self.running.admits(share) {
                    mark!("contents: reading ahead stops at its share");

                    return Some(extent.offset + u64::from(at - skip));
                }
                at = self.entry_for(&block, at..end, step as u32, share).end;
            }
        }
        None
    }

    /// The range of the entry that has the first byte of `wanted`. A new one begins and ends at multiples of `align`.
    fn entry_for(&mut self, block: &Block, wanted: Range<u32>, align: u32, share: Share) -> Range<u32> {
        let id = block.name.id;
        let before = self.entries.range((id, 0)..=(id, wanted.start)).next_back();
        let before = before.map_or(0..0, |(&(_, start), entry)| start..entry.end);
        if before.end > wanted.start {
            return before;
        }
        let next = self.entries.range((id, wanted.start)..=(id, u32::MAX)).next();
        let start = before.end.max(wanted.start - wanted.start % align);
        let longest = align.max(self.settings.fetch_step_bytes as u32);
        let end = wanted.end.min(start.saturating_add(longest)).max(wanted.start + 1);
        let end = end.checked_next_multiple_of(align).unwrap_or(end);
        let end = end.min(next.map_or(block.size, |(&(_, start), _)| start));
        self.entries.insert((id, start), Entry { end, state: State::Coming(Vec::new()) });
        self.waiting.push(share, Fetch { block: *block, range: start..end, share });
        start..end
    }

    pub fn start_fetches(&mut self, outbox: &mut Outbox) {
        for share in self.waiting.shares() {
            while self.running.admits(share)
                && let Some(fetch) = self.waiting.pop(share)
            {
                self.running.take(share, self.cost(&fetch));
                let id = fetch.block.name.id;
                let index =
                    self.entries.range((id, 0)..=(id, u32::MAX)).find_map(|(_, entry)| match &entry.state {
                        State::Here(_, index) => index.clone(),
                        State::Coming(_) => None,
                    });
                outbox.push(Output::Transfer(Transfer(Job::Fetch { fetch, index })));
            }
        }
    }

    /// Returns the gathers that this ends.
    pub fn on_fetched(
        &mut self,
        fetch: &Fetch,
        result: Result<(Bytes, Index), ReadError>,
    ) -> Vec<(Reader, Gathered)> {
        self.running.give_back(fetch.share, self.cost(fetch));
        let (key, mut ended) = ((fetch.block.name.id, fetch.range.start), Vec::new());
        let Some(Entry { state: State::Coming(wants), .. }) = self.entries.remove(&key) else { return ended };
        for Want { gather: id, offset, range } in wants {
            let Some(mut gather) = self.gathers.remove(&id) else { continue };
            match &result {
                Err(ReadError::Damaged(_)) if fetch.range.len() > SEGMENT_BYTES as usize => {
                    gather.lacking += self.fetch_by_segment(fetch, Want { gather: id, offset, range }) - 1;
                    self.gathers.insert(id, gather);
                }
                Err(error) => ended.push((gather.reader, Err(error.clone()))),
                Ok((bytes, _)) => {
                    gather.found.push(Extent { offset, data: Data::Inline(bytes.slice(range)) });
                    gather.lacking -= 1;
                    if gather.lacking == 0 {
                        ended.push(gather.finish())
                    } else {
                        _ = self.gathers.insert(id, gather)
                    }
                }
            }
        }
        if let Ok((bytes, index)) = result {
            self.keep(key, bytes, Some(index));
        }
        ended
    }

    /// For a want whose fetch has met damage, which may lie in bytes that it does not need. Returns how many wants take its place.
    fn fetch_by_segment(&mut self, Fetch { block, range: fetched, share }: &Fetch, want: Want) -> usize {
        let [start, end] = [want.range.start, want.range.end].map(|at| fetched.start + at as u32);
        let (mut at, mut count) = (start, 0);
        while at < end {
            let first = fetched.start.max(at - at % SEGMENT_BYTES);
            let last = fetched.end.min((at + 1).next_multiple_of(SEGMENT_BYTES));
            let entry = self.entries.entry((block.name.id, first)).or_insert_with(|| {
                self.waiting.push(*share, Fetch { block: *block, range: first..last, share: *share });
                Entry { end: last, state: State::Coming(Vec::new()) }
            });
            let State::Coming(wants) = &mut entry.state else {
                unreachable!("the failed fetch had this place")
            };
            let range = (at - first) as usize..(end.min(last) - first) as usize;
            wants.push(Want { gather: want.gather, offset: want.offset + u64::from(at - start), range });
            (at, count) = (last, count + 1);
        }
        count
    }

    /// Keeps a block that was just written, since the next step of a pipeline often reads it back. Of a long stream it keeps only
    /// the beginning, or that would push out what is being read ahead.
    pub fn keep_written(&mut self, stored: &[Extent], written: &[Extent]) {
        let [Extent { data: Data::Block { block, .. }, .. }] = stored else { return };
        let is_small = block.size as usize <= self.settings.fetch_step_bytes;
        let is_early = stored[0].end() <= self.settings.cache_bytes as u64 / 3;
        for extent in written.iter().filter(|_| is_small || is_early) {
            if let Data::Inline(bytes) = &extent.data {
                self.keep((block.name.id, (extent.offset - stored[0].offset) as u32), bytes.clone(), None);
            }
        }
    }

    fn keep(&mut self, key: Key, bytes: Bytes, index: Option<Index>) {
        let cost = bytes.len() + index.as_ref().map_or(0, Index::bytes) + ENTRY_COST;
        self.entries.insert(key, Entry { end: key.1 + bytes.len() as u32, state: State::Here(bytes, index) });
        self.by_age.insert(key, cost);
        while let Some(oldest) = self.by_age.evict() {
            mark!("contents: bytes leave the cache");
            self.entries.remove(&oldest);
        }
    }

    fn cost(&self, fetch: &Fetch) -> usize {
        fetch.range.len().max(self.settings.min_transfer_bytes)
    }

    pub fn memory(&self) -> usize {
        self.by_age.bytes() + self.running.used()
    }

    pub fn is_idle(&self) -> bool {
        self.running.used() == 0
    }
}
