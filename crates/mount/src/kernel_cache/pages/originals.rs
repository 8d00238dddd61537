//! What each page held when the kernel got it, for the files that may be stored to through a mapping.
//!
//! The kernel writes a dirty page back whole, with the bytes that nobody stored to and the zeros after the file's old
//! end. Others may have written those since. So only the bytes that differ from the page's *original* are committed.
//!
//! An original must last as long as its page. Beyond a bound, the pages that the kernel has had longest are
//! [evicted](super::evictions), unless they are in use.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::{Arc, LazyLock, Weak},
};

use rankfs_fuse::INodeNo;
use rustc_hash::FxHashMap;

use super::{Kernel, PATIENCE_UNDER_A_LOCK, Pages};
use crate::kernel_cache::release;

const MAX_BYTES: usize = 256 << 20;
const DROPPED_AT_ONCE: usize = 8 << 20;
/// For each page that is to be evicted, this many of those that have stayed are looked for again.
const LOOKS_PER_EVICTION: usize = 4;
/// How many of a file's pages that have stayed are tried again at once.
const RETRIED_AT_ONCE: usize = 1 << 16;
/// What it takes to keep a page, apart from its bytes.
const OVERHEAD: usize = 128;
const MANY_PAGES: usize = 16;

/// Before Linux 6.16, a page counts as written back once it has been copied.
pub static DROPS_WAIT_FOR_WRITE_BACKS: LazyLock<bool> = LazyLock::new(|| release::is_at_least([6, 16]));

pub struct Originals {
    page_bytes: u64,
    files: FxHashMap<INodeNo, Mappable>,
    /// By serial number, each page's file and offset. Those that the kernel has been asked to drop are left out.
    by_age: BTreeMap<u64, (INodeNo, u64)>,
    last_serial: u64,
    /// What those in `by_age` take.
    bytes: usize,
    /// How many there are in all the files.
    count: usize,
    /// The files that have any.
    with_pages: BTreeSet<INodeNo>,
}

/// A file that is open for reading and writing.
#[derive(Default)]
struct Mappable {
    openings: u32,
    /// By offset.
    pages: BTreeMap<u64, Original>,
    /// How many write-backs in a row have been of one page, each beyond the last, and where they ended.
    single_pages: usize,
    written_to: u64,
    /// It is alive while the helper has the file's pages written back.
    errand: Weak<()>,
    /// Those beyond the bound that have yet to be evicted, and those that were in use when that was tried.
    due: Vec<Page>,
    stayed: VecDeque<Page>,
    is_evicting: bool,
    is_retry_due: bool,
}

/// Its offset, and the serial number of its original.
pub(super) type Page = (u64, u64);

/// One file's share of the work of getting back within the bound. Both lists are in order.
pub(super) struct Round {
    pub evicted: Vec<Page>,
    /// The kernel does not say when it has reclaimed a page.
    pub looked_for: Vec<Page>,
    /// Its pages were in use at the last try.
    pub is_retry: bool,
}

struct Original {
    serial: u64,
    /// Without the zeros at its end.
    bytes: Box<[u8]>,
}

impl Pages {
    /// For the answer to a read of whole pages into the cache.
    pub(super) async fn note_served(&self, range: Range<u64>, bytes: &[u8]) {
        self.kernel().note_pages_served(self.id, range, bytes).await;
        self.review_storing();
        self.keep_within_bound();
    }

    /// For bytes of the kernel's own pages that have been written to the file.
    pub(super) fn note_written(&self, offset: u64, bytes: &[u8]) {
        self.kernel().originals.lock().amend(self.id, offset, bytes);
        self.review_storing();
        self.keep_within_bound();
    }

    fn keep_within_bound(&self) {
        let files = self.kernel().originals.lock().excess(MAX_BYTES);
        // Each file by itself, and with nobody waiting, because its rank may be down.
        files.into_iter().for_each(|id| drop(self.cache.runtime.spawn(self.cache.of(id).evict())));
    }
}

impl Kernel {
    /// For an opening that reads and writes. Says whether it is the first, and so whether the file's pages lack originals.
    pub(super) fn begin_keeping_originals(&self, id: INodeNo) -> bool {
        let mut originals = self.originals.lock();
        let file = originals.files.entry(id).or_default();
        file.openings += 1;
        file.openings == 1
    }

    /// Those that are open for reading and writing, and have had a page since.
    pub fn mappable_files_with_pages(&self) -> Vec<INodeNo> {
        self.originals.lock().with_pages.iter().copied().collect()
    }

    /// For its release, which comes after its mappings have ended and have been written back.
    pub(super) fn end_keeping_originals(&self, id: INodeNo) {
        self.originals.lock().release(id);
    }

    async fn note_pages_served(&self, id: INodeNo, range: Range<u64>, bytes: &[u8]) {
        let had_many = self.may_have_many_stores(id);
        self.originals.lock().serve(id, range, bytes);
        if !had_many && self.may_have_many_stores(id) {
            self.helper.prepare();
        }
        // The helper is to be such a file's fence, and by then a call that waits for another rank may have locked the top.
        if self.may_have_stores(id) {
            self.helper.prepare_once().await;
        }
    }

    /// The parts of a write-back that were stored to, counted from its start.
    pub(super) fn stored_parts(&self, id: INodeNo, offset: u64, bytes: &[u8]) -> Vec<Range<usize>> {
        self.originals.lock().differences(id, offset, bytes)
    }

    pub fn may_have_any_stores(&self) -> bool {
        self.originals.lock().count > 0
    }

    pub fn may_have_stores(&self, id: INodeNo) -> bool {
        self.originals.lock().files.get(&id).is_some_and(|file| !file.pages.is_empty())
    }

    /// Before the answer to a write-back. To drop pages, the kernel sends the dirty ones
    /// in order, and waits for each one's commit. Once it seems to be doing that, the helper has it send the rest in bulk.
    pub(super) async fn write_the_rest_back(&self, id: INodeNo, written: Range<u64>) {
        let errand = self.originals.lock().note_write_back(id, &written);
        if let Some(errand) = errand.filter(|_| *DROPS_WAIT_FOR_WRITE_BACKS) {
            let writing = self.helper.write_back(id, written.end);
            let writing = tokio::spawn(async move { (writing.await, drop(errand)) });
            // Without it the pages only come more slowly.
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, writing).await;
        }
    }

    fn may_have_many_stores(&self, id: INodeNo) -> bool {
        self.originals.lock().files.get(&id).is_some_and(|file| file.pages.len() >= MANY_PAGES)
    }
}

impl Originals {
    pub fn new(page_bytes: usize) -> Originals {
        let (files, by_age, with_pages) = Default::default();
        Originals {
            page_bytes: page_bytes as u64,
            files,
            by_age,
            last_serial: 0,
            bytes: 0,
            count: 0,
            with_pages,
        }
    }

    fn release(&mut self, id: INodeNo) {
        let Some(file) = self.files.get_mut(&id) else { return };
        file.openings -= 1;
        if file.openings == 0 {
            let pages = self.files.remove(&id).unwrap_or_default().pages;
            self.count -= pages.len();
            self.with_pages.remove(&id);
            pages.values().for_each(|original| self.stop_counting(original));
        }
    }

    /// Returns something to keep while the helper has the rest written back, if it should.
    fn note_write_back(&mut self, id: INodeNo, written: &Range<u64>) -> Option<Arc<()>> {
        let file = self.files.get_mut(&id)?;
        let goes_on = written.end - written.start == self.page_bytes
            && written.start >= file.written_to
            && file.errand.strong_count() == 0;
        (file.single_pages, file.written_to) = (if goes_on { file.single_pages + 1 } else { 0 }, written.end);
        let errand = (file.single_pages == MANY_PAGES).then(Arc::default)?;
        (file.single_pages, file.errand) = (0, Arc::downgrade(&errand));
        Some(errand)
    }

    fn serve(&mut self, id: INodeNo, range: Range<u64>, bytes: &[u8]) {
        if self.files.contains_key(&id) {
            let mut pages = bytes.chunks(self.page_bytes as usize);
            for offset in range.step_by(self.page_bytes as usize) {
                self.keep(id, offset, pages.next().unwrap_or_default());
            }
        }
    }

    fn keep(&mut self, id: INodeNo, offset: u64, page: &[u8]) {
        let Some(file) = self.files.get_mut(&id) else { return };
        self.last_serial += 1;
        self.with_pages.insert(id);
        let original = Original { serial: self.last_serial, bytes: without_last_zeros(page) };
        self.by_age.insert(original.serial, (id, offset));
        self.bytes += original.cost();
        match file.pages.insert(offset, original) {
            Some(older) => self.stop_counting(&older),
            None => self.count += 1,
        }
    }

    fn amend(&mut self, id: INodeNo, offset: u64, bytes: &[u8]) {
        for (start, skip, part) in by_page(self.page_bytes, offset, bytes) {
            let Some(file) = self.files.get_mut(&id) else { return };
            let Some(original) = file.pages.get_mut(&start) else {
                // The kernel need not read a page that a write through its cache fills.
                if skip == 0 {
                    self.keep(id, start, part);
                }
                continue;
            };
            let (cost, mut page) = (original.cost(), original.bytes.to_vec());
            page.resize(self.page_bytes as usize, 0);
            page[skip..skip + part.len()].copy_from_slice(part);
            if self.by_age.contains_key(&original.serial) {
                original.bytes = without_last_zeros(&page);
                self.bytes = self.bytes - cost + original.cost();
            } else {
                // It may just have been seen to be gone, and be back by this write.
                self.keep(id, start, &page);
            }
        }
    }

    /// A page with no original differs all over.
    fn differences(&self, id: INodeNo, offset: u64, bytes: &[u8]) -> Vec<Range<usize>> {
        let (mut runs, mut at) = (Vec::<Range<usize>>::new(), 0);
        for (start, skip, part) in by_page(self.page_bytes, offset, bytes) {
            let file = self.files.get(&id);
            let original = file.and_then(|file| file.pages.get(&start));
            for (index, byte) in (skip..).zip(part) {
                if original.is_none_or(|original| original.differs(index, *byte)) {
                    match runs.last_mut() {
                        Some(run) if run.end == at => run.end += 1,
                        _ => runs.push(at..at + 1),
                    }
                }
                at += 1;
            }
        }
        runs
    }

    /// Makes the oldest pages due. Returns the files for which somebody must now begin to take [rounds](Self::next_round).
    fn excess(&mut self, most: usize) -> Vec<INodeNo> {
        let (mut files, is_over) = (Vec::new(), self.bytes > most);
        while is_over
            && self.bytes > most.saturating_sub(DROPPED_AT_ONCE)
            && let Some((serial, (id, offset))) = self.by_age.pop_first()
        {
            let file = self.files.get_mut(&id).expect("it has a page");
            self.bytes -= file.pages[&offset].cost();
            file.due.push((offset, serial));
            files.extend((!std::mem::replace(&mut file.is_evicting, true)).then_some(id));
        }
        files
    }

    /// The same for some of the pages that were in use when they were last due.
    pub(super) fn retry_stayed(&mut self) -> Vec<INodeNo> {
        let is_to_retry = |id: &INodeNo| {
            let file = self.files.get_mut(id).expect("it has had a page");
            if file.is_evicting {
                return false;
            }
            file.due = file.take_stayed(RETRIED_AT_ONCE);
            file.is_evicting = !file.due.is_empty();
            file.is_retry_due = file.is_evicting;
            file.is_evicting
        };
        self.with_pages.iter().copied().filter(is_to_retry).collect()
    }

    pub(super) fn next_round(&mut self, id: INodeNo) -> Option<Round> {
        let file = self.files.get_mut(&id)?;
        let mut evicted = std::mem::take(&mut file.due);
        let mut looked_for = file.take_stayed(LOOKS_PER_EVICTION * evicted.len());
        evicted.sort_unstable();
        looked_for.sort_unstable();
        file.is_evicting = !evicted.is_empty();
        file.is_evicting.then_some(Round {
            evicted,
            looked_for,
            is_retry: std::mem::take(&mut file.is_retry_due),
        })
    }

    pub(super) fn note_stayed(&mut self, id: INodeNo, pages: &[Page]) {
        self.files.entry(id).and_modify(|file| file.stayed.extend(pages));
    }

    /// For pages that the kernel has dropped. It may have read some of them again since.
    pub(super) fn forget(&mut self, id: INodeNo, pages: &[Page]) {
        let Some(file) = self.files.get_mut(&id) else { return };
        for (offset, serial) in pages {
            if file.pages.get(offset).is_some_and(|original| original.serial == *serial) {
                file.pages.remove(offset);
                self.count -= 1;
            }
        }
    }

    fn stop_counting(&mut self, original: &Original) {
        if self.by_age.remove(&original.serial).is_some() {
            self.bytes -= original.cost();
        }
    }
}

impl Mappable {
    /// Leaves out those that have been read again since.
    fn take_stayed(&mut self, most: usize) -> Vec<Page> {
        let is_current =
            |(offset, serial): &Page| self.pages.get(offset).is_some_and(|it| it.serial == *serial);
        self.stayed.drain(..self.stayed.len().min(most)).filter(is_current).collect()
    }
}

impl Original {
    fn differs(&self, index: usize, byte: u8) -> bool {
        byte != self.bytes.get(index).copied().unwrap_or(0)
    }

    fn cost(&self) -> usize {
        self.bytes.len() + OVERHEAD
    }
}

fn without_last_zeros(page: &[u8]) -> Box<[u8]> {
    page[..page.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1)].into()
}

/// Each part of the bytes, after the offset of its page and its own offset in that.
fn by_page(page_bytes: u64, offset: u64, bytes: &[u8]) -> impl Iterator<Item = (u64, usize, &[u8])> {
    let skip = (offset % page_bytes) as usize;
    let (first, rest) = bytes.split_at(bytes.len().min(page_bytes as usize - skip));
    let parts = [(skip, first)].into_iter().chain(rest.chunks(page_bytes as usize).map(|part| (0, part)));
    let starts = (offset - skip as u64..).step_by(page_bytes as usize);
    starts.zip(parts).map(|(start, (skip, part))| (start, skip, part))
}

#[cfg(test)]
mod tests {
    use super::*;

    const FILE: INodeNo = INodeNo(7);

    fn with_pages(bytes: &[u8]) -> Originals {
        let mut originals = Originals::new(4);
        originals.files.entry(FILE).or_default().openings = 1;
        originals.serve(FILE, 0..8, bytes);
        originals
    }

    #[test]
    fn only_what_was_stored_since_the_last_write_back_differs() {
        let mut originals = with_pages(b"abcde");
        assert_eq!(originals.differences(FILE, 0, b"AbcDE\0\0h"), [0..1, 3..5, 7..8]);
        originals.amend(FILE, 0, b"AbcDE\0\0h");
        assert_eq!(originals.differences(FILE, 0, b"abcDE\0\0\0"), [0..1, 7..8]);
        originals.release(FILE);
        assert_eq!((originals.bytes, originals.by_age.len(), originals.count), (0, 0, 0));
    }

    #[test]
    fn an_original_lasts_until_its_page_is_dropped_and_longer_if_that_was_read_again() {
        let mut originals = with_pages(b"abcdefgh");
        assert!(originals.excess(2 * (4 + OVERHEAD)).is_empty());
        assert_eq!(originals.excess(4 + OVERHEAD), [FILE]);
        let dropped = originals.next_round(FILE).unwrap().evicted;
        assert_eq!(originals.differences(FILE, 0, b"aBcdeFgh"), [1..2, 5..6]);
        originals.serve(FILE, 4..8, b"ijkl");
        originals.forget(FILE, &dropped);
        assert_eq!(originals.differences(FILE, 0, b"abcdijKl"), [0..4, 6..7]);
        assert_eq!((originals.bytes, originals.count), (4 + OVERHEAD, 1));
    }
}
