//! Keeping the kernel's pages true beside a write that goes through them.
//!
//! The kernel copies the bytes into its pages, unlocks those, and only then sends the write. If a page is dropped and read again
//! before we have the bytes, it lacks them. So a written page that has been read lately is dropped before the answer.
//!
//! But if the write fills only a part of a page that the kernel did not have, that page stays locked until the answer. It needs no
//! drop, and one would wait for ever. Nothing in the request says so.

use std::{
    fs::File,
    mem,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use fuser::INodeNo;
use rankfs_proto::Errno;

use super::{Kernel, pages};

const MAX_RANGES: usize = 64;
const LOOK_AT_DROP_EVERY: Duration = Duration::from_millis(5);
const LOOKS_AT_A_SLEEPING_DROP: u32 = 3;

/// Covers what the kernel has begun to read into its cache.
#[derive(Default)]
pub struct RecentReads {
    ranges: Vec<Range<u64>>,
    /// One of them also covers pages that were not read.
    are_merged: bool,
}

impl RecentReads {
    pub(super) fn add(&mut self, mut range: Range<u64>) {
        if self.ranges.len() == MAX_RANGES {
            range = self.ranges.drain(..).fold(range, hull);
            self.are_merged = true;
        }
        if !self.ranges.contains(&range) {
            self.ranges.push(range);
        }
    }

    fn within(&self, bytes: &Range<u64>) -> Option<Range<u64>> {
        let parts = self.ranges.iter().map(|read| read.start.max(bytes.start)..read.end.min(bytes.end));
        parts.filter(|part| !part.is_empty()).reduce(hull)
    }
}

fn hull(one: Range<u64>, other: Range<u64>) -> Range<u64> {
    one.start.min(other.start)..one.end.max(other.end)
}

impl Kernel {
    /// Those since it was last asked. The kernel sends a file's writes through the cache one at a time.
    pub fn take_recent_reads(&self, id: INodeNo) -> RecentReads {
        self.inodes.with(id, |known| mem::take(&mut known.pages.recent_reads))
    }

    /// Before the answer, once a read would find the bytes. `earlier` has the reads from before the write arrived.
    pub async fn finish_cached_write(
        &self,
        id: INodeNo,
        offset: u64,
        bytes: &[u8],
        earlier: RecentReads,
    ) -> Result<(), Errno> {
        let (written, later) = (offset..offset + bytes.len() as u64, self.take_recent_reads(id));
        self.note_cached_write(id);
        // The kernel has put zeros between its size and the write, perhaps over another client's bytes. They are no stores.
        let size = self.inodes.with(id, |known| known.size.settled);
        if size < offset && self.was_served_bytes_beyond(id, size) {
            self.note_zeroing_from(id, size);
        }
        // If the page was read before those bytes came, it has zeros in their place too.
        let page = size - size % rustix::param::page_size() as u64;
        if size < offset && self.inodes.with(id, |known| known.pages.has_padding_in(page + 1..size + 1)) {
            self.drop_unless_locked(id, size..size + 1).await;
        }
        match later.within(&written) {
            // The locked page is the last, and cannot have been read since the write arrived.
            Some(reread) if !later.are_merged => self.drop_overwritten_pages(id, reread).await?,
            Some(reread) => self.drop_unless_locked(id, reread).await,
            None => {}
        }
        if let Some(read) = earlier.within(&written) {
            self.drop_unless_locked(id, read).await;
        }
        self.note_pages_written(id, offset, bytes);
        Ok(())
    }

    /// Stops waiting once the drop has been asleep for a while. It then ends after the answer.
    async fn drop_unless_locked(&self, id: INodeNo, range: Range<u64>) {
        let Some(notifier) = self.waiting_notifier() else { return };
        let state = Arc::new(OnceLock::new());
        let own_state = state.clone();
        let mut dropping = crate::readers::spawn_blocking(move || {
            own_state.get_or_init(|| File::open("/proc/thread-self/stat"));
            pages::drop_pages(&notifier, id, range)
        });
        let mut looks = 0;
        while looks < LOOKS_AT_A_SLEEPING_DROP
            && tokio::time::timeout(LOOK_AT_DROP_EVERY, &mut dropping).await.is_err()
        {
            let is_asleep = state.get().is_some_and(|state| !state.as_ref().is_ok_and(is_runnable));
            looks = if is_asleep { looks + 1 } else { 0 };
        }
    }
}

fn is_runnable(state: &File) -> bool {
    let mut line = [0; 64];
    state.read_at(&mut line, 0).is_ok() && line.windows(3).any(|it| it == b") R")
}
