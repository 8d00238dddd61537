//! What each page held when the kernel got it, for the files that may be stored to through a mapping.
//!
//! The kernel writes a dirty page back whole, with the bytes that nobody stored to and the zeros after the file's old
//! end. Others may have written those since. So only the bytes that differ from the page's *original* are committed.
//!
//! An original must last as long as its page. Beyond a bound, the pages that the kernel has had longest are
//! [evicted](super::evictions). The originals of those that are in use are [spilled](spill) instead. The [`table`] decides.

mod spill;
mod table;

use std::{
    ops::Range,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rankfs_proto::Errno;

pub use self::spill::SpillFile;
use self::table::{Bounds, MANY_PAGES};
use super::{Kernel, PATIENCE_UNDER_A_LOCK, Pages, Result, sweeps::page_bytes};
use crate::parts::Table;
use crate::release;

const BOUNDS: Bounds = Bounds { young: 256 << 20, old: 64 << 20, batch: 8 << 20, run: table::usual_run() };
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(5);

/// Before Linux 6.16, a page counts as written back once it has been copied.
pub static DROPS_WAIT_FOR_WRITE_BACKS: LazyLock<bool> = LazyLock::new(|| release::is_at_least([6, 16]));

pub struct Originals {
    pub(super) table: Mutex<table::Originals>,
    pub spill: SpillFile,
    turns_at_the_spill: Arc<tokio::sync::Mutex<()>>,
}

/// The write-backs in a row that have been of one page, each beyond the last.
#[derive(Default)]
pub(super) struct Trickle {
    pages: usize,
    end: u64,
    /// It is alive while the helper has the file's pages written back.
    errand: std::sync::Weak<()>,
}

impl Originals {
    pub fn as_table(&self) -> &dyn Table {
        &self.table
    }

    pub fn is_at_rest(&self) -> bool {
        !self.table.lock().is_spilling()
    }

    pub fn new(spill: SpillFile) -> Originals {
        Originals {
            table: table::Originals::new(page_bytes() as usize, BOUNDS).into(),
            spill,
            turns_at_the_spill: Arc::default(),
        }
    }
}

impl Pages {
    /// For the answer to a read of whole pages into the cache.
    pub(super) async fn note_served(&self, range: Range<u64>, bytes: &Bytes) {
        self.kernel().note_pages_served(self.id, range, bytes).await;
        self.review_storing();
        self.keep_within_bound();
    }

    /// For bytes of the kernel's own pages that have been written to the file.
    pub(super) async fn note_written(&self, offset: u64, bytes: &Bytes) {
        let (kernel, end) = (&self.cache.kernel, offset + bytes.len() as u64);
        let filled_in_part =
            [offset - offset % page_bytes()..offset, end..end.next_multiple_of(page_bytes())];
        let amend = |table: &mut table::Originals, fetched: &_| table.amend(self.id, offset, bytes, fetched);
        let unspilled = kernel.with_originals(self.id, &filled_in_part, amend).await;
        self.review_storing();
        self.keep_within_bound();
        kernel.put_back(self.id, &unspilled).await;
    }

    /// The parts of a write-back that were stored to, counted from its start.
    pub(super) async fn stored_parts(&self, offset: u64, bytes: &[u8]) -> Result<Vec<Range<usize>>> {
        let (kernel, range) = (&self.cache.kernel, offset..offset + bytes.len() as u64);
        let compare =
            |table: &mut table::Originals, fetched: &_| table.differences(self.id, offset, bytes, fetched);
        kernel.with_originals(self.id, &[range], compare).await.map_err(|error| {
            tracing::error!(
                "stores to {} are lost, as a page's copy cannot be read: {error}",
                kernel.path(self.id)
            );
            Errno::Io
        })
    }

    /// Before the kernel gets more pages.
    pub(super) async fn await_room(&self) {
        while !self.kernel().originals.table.lock().has_room_for(self.id) {
            tokio::time::sleep(LOOK_FOR_ROOM_EVERY).await;
        }
    }

    pub(super) fn keep_within_bound(&self) {
        let mut table = self.kernel().originals.table.lock();
        let (files, spills) = (table.age(), table.begin_spilling());
        drop(table);
        // Each file by itself, and with nobody waiting, because its rank may be down.
        files.into_iter().for_each(|id| drop(self.cache.runtime.spawn(self.cache.of(id).evict())));
        if spills {
            self.cache.runtime.spawn(self.cache.kernel.clone().spill());
        }
    }
}

impl Kernel {
    /// For an opening that reads and writes. Says whether it is the first, and so whether the file's pages lack originals.
    pub(super) fn begin_keeping_originals(&self, id: INodeNo) -> bool {
        self.originals.table.lock().open(id)
    }

    /// Those that are open for reading and writing, and have had a page since.
    pub fn mappable_files_with_pages(&self) -> Vec<INodeNo> {
        self.originals.table.lock().files_with_pages().collect()
    }

    /// For its release, which comes after its mappings have ended and have been written back.
    pub(super) fn end_keeping_originals(&self, id: INodeNo) {
        self.originals.table.lock().release(id);
    }

    async fn note_pages_served(&self, id: INodeNo, range: Range<u64>, bytes: &Bytes) {
        let had_many = self.may_have_many_stores(id);
        // They may be a small part of a block, all of which they would keep in memory.
        let is_shared = self.originals.table.lock().may_share(id, bytes.len());
        let own = is_shared.then(|| Bytes::copy_from_slice(bytes));
        self.originals.table.lock().serve(id, range, own.as_ref().unwrap_or(bytes));
        if !had_many && self.may_have_many_stores(id) {
            self.helper.prepare();
        }
        // The helper is to be such a file's fence, and by then a call that waits for another rank may have locked the top.
        if self.may_have_stores(id) {
            self.helper.prepare_once().await;
        }
    }

    pub fn may_have_any_stores(&self) -> bool {
        let table = self.originals.table.lock();
        table.files_with_pages().any(|id| table.has_any(id))
    }

    pub fn may_have_stores(&self, id: INodeNo) -> bool {
        self.originals.table.lock().has_any(id)
    }

    /// Before the answer to a write-back. To drop pages, the kernel sends the dirty ones
    /// in order, and waits for each one's commit. Once it seems to be doing that, the helper has it send the rest in bulk.
    pub(super) async fn write_the_rest_back(&self, id: INodeNo, written: Range<u64>) {
        let errand = self.inodes.with(id, |known| known.pages.writes.trickle.note(&written));
        if let Some(errand) = errand.filter(|_| *DROPS_WAIT_FOR_WRITE_BACKS) {
            let writing = self.helper.write_back(id, written.end);
            let writing = tokio::spawn(async move { (writing.await, drop(errand)) });
            // Without it the pages only come more slowly.
            _ = tokio::time::timeout(PATIENCE_UNDER_A_LOCK, writing).await;
        }
    }

    fn may_have_many_stores(&self, id: INodeNo) -> bool {
        self.originals.table.lock().has_many(id)
    }
}

impl Trickle {
    /// Returns something to keep while the helper has the rest written back, if it should.
    fn note(&mut self, written: &Range<u64>) -> Option<Arc<()>> {
        let goes_on = written.end - written.start == page_bytes()
            && written.start >= self.end
            && self.errand.strong_count() == 0;
        (self.pages, self.end) = (if goes_on { self.pages + 1 } else { 0 }, written.end);
        let errand = (self.pages == MANY_PAGES).then(Arc::default)?;
        (self.pages, self.errand) = (0, Arc::downgrade(&errand));
        Some(errand)
    }
}
