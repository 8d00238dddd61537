//! When the kernel may keep a file's pages.

use std::{mem, sync::atomic::Ordering::Relaxed};

use fuser::INodeNo;
use rankfs_proto::Errno;

use super::Kernel;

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
    /// It has read since the last append, so it may have the last page, filled up with zeros.
    has_read: bool,
    /// It has read or written through its cache at some time.
    may_have_any: bool,
    /// How many openings write round the cache: the one that made the file, and those that append.
    direct_writers: u32,
}

impl Kernel {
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
            self.drop_pages_from(id, 0).await?;
            self.note_no_pages_before(id, version);
        }
        Ok(())
    }

    /// Before the bytes are read, so that the read either has an append or is noticed by it.
    pub fn note_read(&self, id: INodeNo) {
        self.inodes.with(id, |known| (known.pages.has_read, known.pages.may_have_any) = (true, true));
    }

    pub fn note_cached_write(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.pages.may_have_any = true);
    }

    /// Whether a file's other openings can go round the cache while one writes round it. Older kernels could not
    /// map the file through those.
    pub fn may_share_directly(&self) -> bool {
        self.maps_direct_files.load(Relaxed)
    }

    pub fn add_direct_writer(&self, id: INodeNo) {
        self.inodes.with(id, |known| known.pages.direct_writers += 1);
    }

    pub fn remove_direct_writer(&self, id: INodeNo) {
        self.inodes
            .with(id, |known| known.pages.direct_writers = known.pages.direct_writers.saturating_sub(1));
    }

    /// The kernel takes a direct write's size without its bytes. If that write is then lost, or a read overlaps it,
    /// a read through the cache can show zeros in their place.
    pub fn has_direct_writer(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.direct_writers > 0)
    }

    /// For a write that went round the page cache, before its answer. Up to Linux 6.5 the kernel keeps the pages
    /// that such a write has made wrong, so whoever follows a log would read the zeros after its old end.
    pub async fn drop_overwritten_pages(
        &self,
        id: INodeNo,
        offset: u64,
        appended: bool,
    ) -> Result<(), Errno> {
        let has_some =
            |pages: &mut Pages| if appended { mem::take(&mut pages.has_read) } else { pages.may_have_any };
        if self.inodes.with(id, |known| has_some(&mut known.pages)) {
            self.drop_pages_from(id, offset).await?;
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

    async fn drop_pages_from(&self, id: INodeNo, offset: u64) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.get().cloned() else { return Ok(()) };
        // It waits for reads of those pages, which this runtime must answer.
        let dropped =
            crate::readers::spawn_blocking(move || notifier.inval_inode(id, offset as i64, 0)).await;
        dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)
    }
}
