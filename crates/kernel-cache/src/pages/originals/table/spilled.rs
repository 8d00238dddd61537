//! What goes to the spill, and what comes back from it.
//!
//! The table only says what to write and to read, so that nobody waits for the disk with its lock held. Its owner must carry out one
//! [`Batch`] or [`Fetch`] at a time, and use what it has fetched before the next batch.

use std::{collections::BTreeMap, io, num::NonZeroU32, ops::Range, sync::Arc};

use rankfs_fuse::INodeNo;

use super::{Original, Originals, Slots, WINDOW_PAGES, bit_of, window_of, without_last_zeros};

/// Where spilled originals are kept.
pub trait Spill {
    fn read(&self, at: u64, page: &mut [u8]) -> io::Result<()>;
    fn write(&self, at: u64, pages: &[u8]) -> io::Result<()>;
}

/// Pages to write.
pub struct Batch {
    /// To come first.
    pub erased: Vec<Range<u64>>,
    /// In the order of their places.
    pages: Vec<Spilling>,
    page_bytes: u64,
}

struct Spilling {
    place: u64,
    serial: u64,
    bytes: Arc<[u8]>,
    /// Once it has been written.
    checksum: Option<NonZeroU32>,
}

/// Pages of one file to read: each one's number, place and checksum. One that release 0.3.0 has spilled has no checksum.
pub struct Fetch {
    pages: Vec<(u64, u64, Option<NonZeroU32>)>,
    page_bytes: u64,
}

/// By page number.
#[derive(Default)]
pub struct Fetched(BTreeMap<u64, io::Result<Vec<u8>>>);

impl Originals {
    /// What must be read to know the originals of the pages that have these bytes. None if nothing must.
    pub fn fetch(&self, id: INodeNo, ranges: &[Range<u64>]) -> Option<Fetch> {
        let windows = &self.files.get(&id).filter(|file| !file.windows.is_empty())?.windows;
        let ranges = ranges.iter().filter(|range| !range.is_empty());
        let numbers = ranges.flat_map(|it| it.start / self.page_bytes..it.end.div_ceil(self.page_bytes));
        let checksum =
            |number| *windows[&window_of(number)].checksums.get((number % WINDOW_PAGES) as usize)?;
        let pages: Vec<_> = numbers
            .filter_map(|number| Some((number, self.place_of(id, number)?, checksum(number))))
            .collect();
        (!pages.is_empty()).then_some(Fetch { pages, page_bytes: self.page_bytes })
    }

    /// None unless it has been spilled.
    pub(super) fn place_of(&self, id: INodeNo, number: u64) -> Option<u64> {
        let window = self.files.get(&id)?.windows.get(&window_of(number))?;
        let slot = window.slot.filter(|_| window.spilled & bit_of(number) != 0)?;
        Some(place(slot, number, self.page_bytes))
    }

    /// Replaces a spilled original by one in memory. That stays old, and so keeps its place in the spill.
    pub(super) fn unspill(&mut self, id: INodeNo, number: u64, page: &[u8]) {
        self.last_serial += 1;
        let original = Original { serial: self.last_serial, bytes: Some(without_last_zeros(page)) };
        self.old.push(original.serial, (id, number), original.cost());
        let file = self.files.get_mut(&id).expect("it has a page");
        file.windows.get_mut(&window_of(number)).expect("it is old").spilled &= !bit_of(number);
        // Its page may just have been seen to be gone.
        file.tried.remove(number);
        file.in_memory.insert(number, original);
    }

    /// Whether old originals gather faster than they are spilled.
    pub fn is_spill_behind(&self) -> bool {
        self.old.bytes > 2 * self.bounds.old
    }

    /// For originals that have just come out of the spill. A write-back cannot wait for room, and these need none: they go back
    /// to where they were.
    pub fn batch_to_put_back(&self, id: INodeNo, numbers: &[u64]) -> Batch {
        let spilling = |&number: &u64| {
            let file = self.files.get(&id)?;
            let original =
                file.in_memory.get(&number).filter(|it| self.old.pages.contains_key(&it.serial))?;
            Spilling::of(original, place(file.windows[&window_of(number)].slot?, number, self.page_bytes))
        };
        Batch::new(numbers.iter().filter_map(spilling).collect(), Vec::new(), self.page_bytes)
    }

    /// Says whether somebody must now begin to take [batches](Self::next_batch).
    pub fn begin_spilling(&mut self) -> bool {
        let has_work = self.old.bytes > self.bounds.old || !self.slots.used_up.is_empty();
        has_work && !std::mem::replace(&mut self.is_spilling, true)
    }

    pub fn next_batch(&mut self) -> Option<Batch> {
        let (mut pages, page_bytes) = (Vec::new(), self.page_bytes);
        let erased = std::mem::take(&mut self.slots.used_up);
        self.slots.free.extend(&erased);
        self.split_oldest_runs();
        for &(id, number) in self.old.pages.values().take_while(|_| self.old.bytes > self.bounds.old) {
            let file = self.files.get_mut(&id).expect("it has a page");
            let Some(original) = file.in_memory.get(&number) else { break };
            let window = file.windows.get_mut(&window_of(number)).expect("it is old");
            let slot = *window.slot.get_or_insert_with(|| self.slots.take());
            pages.extend(Spilling::of(original, place(slot, number, page_bytes)));
            if pages.len() * page_bytes as usize >= self.bounds.batch {
                break;
            }
        }
        self.is_spilling = !pages.is_empty() || !erased.is_empty();
        let erased =
            erased.into_iter().map(|slot| place(slot, 0, page_bytes)..place(slot + 1, 0, page_bytes));
        self.is_spilling.then(|| Batch::new(pages, erased.collect(), page_bytes))
    }

    /// Only for one that has been written whole. The originals that have changed meanwhile stay where they are.
    pub fn note_spilled(&mut self, batch: &Batch) {
        for page in &batch.pages {
            let Some(&(id, number)) = self.old.pages.get(&page.serial) else { continue };
            let file = self.files.get_mut(&id).expect("it has a page");
            let window = file.windows.get_mut(&window_of(number)).expect("it is old");
            window.spilled |= bit_of(number);
            window.checksums.resize(WINDOW_PAGES as usize, None);
            window.checksums[(number % WINDOW_PAGES) as usize] = page.checksum;
            file.in_memory.remove(&number).inspect(|original| self.dequeue(original));
        }
    }
}

impl Spilling {
    /// None for an original that has been lost.
    fn of(original: &Original, place: u64) -> Option<Spilling> {
        Some(Spilling { place, serial: original.serial, bytes: original.bytes.clone()?, checksum: None })
    }
}

impl Batch {
    fn new(mut pages: Vec<Spilling>, erased: Vec<Range<u64>>, page_bytes: u64) -> Batch {
        pages.sort_unstable_by_key(|page| page.place);
        Batch { erased, pages, page_bytes }
    }

    pub fn has_pages(&self) -> bool {
        !self.pages.is_empty()
    }

    pub fn write_to(&mut self, spill: &impl Spill) -> io::Result<()> {
        let page_bytes = self.page_bytes;
        self.pages.chunk_by_mut(|one, next| one.place + page_bytes == next.place).try_for_each(|run| {
            let mut bytes = vec![0; run.len() * page_bytes as usize];
            for (whole, page) in bytes.chunks_mut(page_bytes as usize).zip(&mut *run) {
                whole[..page.bytes.len()].copy_from_slice(&page.bytes);
                page.checksum = Some(checksum_of(whole));
            }
            spill.write(run[0].place, &bytes)
        })
    }
}

impl Fetch {
    pub fn read_from(self, spill: &impl Spill) -> Fetched {
        let read = |place, checksum: Option<NonZeroU32>| {
            let mut page = vec![0; self.page_bytes as usize];
            spill.read(place, &mut page)?;
            let is_sound = checksum.is_none_or(|checksum| checksum == checksum_of(&page));
            is_sound.then_some(page).ok_or(io::Error::other("the local disk has given other bytes back"))
        };
        Fetched(self.pages.iter().map(|&(number, place, checksum)| (number, read(place, checksum))).collect())
    }
}

impl Fetched {
    pub(super) fn page(&self, number: u64) -> io::Result<&[u8]> {
        let read = self.0.get(&number).ok_or(io::Error::other("it has not been fetched"))?;
        read.as_deref().map_err(|error| io::Error::other(error.to_string()))
    }
}

impl Slots {
    fn take(&mut self) -> u64 {
        self.free.pop().unwrap_or_else(|| {
            self.count += 1;
            self.count - 1
        })
    }
}

fn checksum_of(page: &[u8]) -> NonZeroU32 {
    NonZeroU32::new(crc32c::crc32c(page)).unwrap_or(NonZeroU32::MAX)
}

fn place(slot: u64, number: u64, page_bytes: u64) -> u64 {
    (slot * WINDOW_PAGES + number % WINDOW_PAGES) * page_bytes
}
