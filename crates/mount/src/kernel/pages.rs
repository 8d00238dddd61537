//! When the kernel may keep a file's pages.
//!
//! It fills a file's last page up with zeros, takes a new size before it drops that page, and may ignore that a read
//! was short. So we drop that page before any answer that has a larger size, and make the kernel take a smaller size
//! before a short answer. That is enough for a mapping. But a `read` looks at the size after it has found the page, and
//! can be held up in between. So from Linux 6.6 on, programs read and write round the cache, and it serves only mappings,
//! `splice`, programs that are being run, and those whose reads the mount [could not see](crate::process::Reading).

use std::{
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use fuser::{INodeNo, Notifier};
use rankfs_proto::Errno;

use super::{Kernel, cached_writes::RecentReads};

/// As the end of a range, the end of the file.
const END: u64 = u64::MAX;

/// What a file's cached pages are good for. The kernel keeps the pages of a write that fails at `close`,
/// which leaves the file's own version as it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub losses: u64,
    pub file: u64,
}

#[derive(Default)]
pub(super) struct Pages {
    /// The kernel has no page of the file from before this version.
    oldest: Option<Version>,
    /// It has read or written through its cache at some time.
    pub may_have_any: bool,
    /// From where on it may have zeros that stand for no bytes, each with the number of the read that left them.
    paddings: Vec<(u64, u64)>,
    reads: u64,
    pub recent_reads: RecentReads,
    pub openings: u32,
    /// How many of those can read.
    readers: u32,
}

impl Kernel {
    /// Whether an opening that goes round the cache can still have a shared mapping.
    pub fn maps_direct_files(&self) -> bool {
        self.maps_direct_files.load(Relaxed)
    }

    pub fn note_opening(&self, id: INodeNo, reads: bool) {
        self.inodes.with(id, |known| {
            known.pages.openings += 1;
            known.pages.readers += u32::from(reads);
        });
    }

    pub fn note_release(&self, id: INodeNo, reads: bool) {
        self.inodes.with(id, |known| {
            known.pages.openings = known.pages.openings.saturating_sub(1);
            known.pages.readers = known.pages.readers.saturating_sub(reads.into());
        });
    }

    pub fn has_readers(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.readers > 0)
    }

    pub fn is_open_only_to_write(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.openings > known.pages.readers)
    }

    pub fn has_only_pages_of(&self, id: INodeNo, version: Version) -> bool {
        self.inodes.with(id, |known| known.pages.oldest == Some(version))
    }

    /// Only once the kernel has surely dropped older pages: another opening may rely on it at once.
    pub fn note_no_pages_before(&self, id: INodeNo, version: Version) {
        self.inodes.with(id, |known| known.pages.oldest = known.pages.oldest.max(Some(version)));
    }

    /// The caller has the file's [turn](Kernel::turn_to_renew).
    pub async fn drop_pages_before(&self, id: INodeNo, version: Version) -> Result<(), Errno> {
        if !self.has_only_pages_of(id, version) {
            self.drop_all_pages(id).await?;
            self.note_no_pages_before(id, version);
        }
        Ok(())
    }

    /// Before the bytes are read, so that the read either has an append or is noticed by it.
    pub fn note_cached_read(&self, id: INodeNo, range: Range<u64>) {
        self.note_pages(id);
        self.inodes.with(id, |known| {
            known.pages.recent_reads.add(range.clone());
            let size = known.attr.core.size.max(known.size.least());
            if range.end > size {
                known.pages.note_padding(size.max(range.start));
            }
        });
    }

    pub(super) fn note_cached_write(&self, id: INodeNo) {
        self.note_pages(id);
    }

    fn note_pages(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.pages.may_have_any = true);
        self.note_pages_if_mappable(id);
    }

    /// Before any answer that gives the kernel this size. It makes the kernel discard the attributes that it has asked for,
    /// so unless those answer a change, see [`show_size`](Kernel::show_size).
    pub async fn drop_padding_within(&self, id: INodeNo, size: u64) -> Result<(), Errno> {
        let first = |pages: &Pages| Some((pages.first_padding()?, pages.reads));
        if let Some((at, reads)) = self.inodes.with(id, |known| first(&known.pages))
            && at < size
        {
            self.drop_pages_from(id, at).await?;
            self.inodes.with(id, |known| known.pages.paddings.retain(|&(_, read)| read > reads));
        }
        Ok(())
    }

    pub fn may_have_pages(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.may_have_any)
    }

    /// The kernel writes back those that are dirty first.
    pub async fn drop_all_pages(&self, id: INodeNo) -> Result<(), Errno> {
        self.drop_pages_from(id, 0).await
    }

    /// For a change that went round the page cache, before its answer. Not every kernel drops the pages that it has
    /// made wrong, or those that were read while it was on its way.
    pub async fn drop_overwritten_pages(&self, id: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        if !range.is_empty() && self.inodes.with(id, |known| known.pages.may_have_any) {
            self.drop_pages_in(id, range).await?;
        }
        Ok(())
    }

    /// For an append through the cache, before its answer. The kernel keeps it in this range, where another client's
    /// may have come first. Until that answer it may hold a last page that is partly written, and before Linux 6.6 we
    /// do not count on its having let go of the others.
    pub async fn drop_appended_pages(self: &Arc<Self>, id: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        let page_bytes = rustix::param::page_size() as u64;
        let last_page = range.end - range.end % page_bytes;
        let only_ends_a_page = last_page == range.end && range.end - range.start < page_bytes;
        let held_from = if self.maps_direct_files() && !only_ends_a_page {
            last_page.max(range.start)
        } else {
            range.start
        };
        self.drop_overwritten_pages(id, range.start..held_from).await?;
        let kernel = self.clone();
        tokio::spawn(async move { kernel.drop_overwritten_pages(id, held_from..range.end).await });
        Ok(())
    }

    async fn drop_pages_from(&self, id: INodeNo, offset: u64) -> Result<(), Errno> {
        self.drop_pages_in(id, offset..END).await
    }

    async fn drop_pages_in(&self, id: INodeNo, range: Range<u64>) -> Result<(), Errno> {
        let Some(notifier) = self.waiting_notifier() else { return Ok(()) };
        let dropped = crate::readers::spawn_blocking(move || drop_pages(&notifier, id, range)).await;
        dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)
    }
}

impl Pages {
    pub fn first_padding(&self) -> Option<u64> {
        self.paddings.first().map(|&(at, _)| at)
    }

    pub fn has_padding_in(&self, range: Range<u64>) -> bool {
        self.paddings.iter().any(|(at, _)| range.contains(at))
    }

    pub fn note_padding(&mut self, at: u64) {
        self.reads += 1;
        self.paddings.retain(|&(other, _)| other < at);
        self.paddings.push((at, self.reads));
    }
}

/// Dirty pages are written back first. It waits for that and for reads of those pages, which the runtime must answer.
pub(super) fn drop_pages(notifier: &Notifier, id: INodeNo, range: Range<u64>) -> std::io::Result<()> {
    let length = if range.end == END { 0 } else { range.end - range.start };
    notifier.inval_inode(id, range.start as i64, length as i64)
}
