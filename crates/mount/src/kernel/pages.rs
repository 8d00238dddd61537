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
    /// The opening that made the file is still there, and writes round the cache.
    is_being_made: bool,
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

    /// Whether a new file can be written round the cache. Its other openings must then go round too, or they could
    /// read zeros at its end, and older kernels could not map it through those.
    pub fn may_make_directly(&self) -> bool {
        self.maps_direct_files.load(Relaxed)
    }

    pub fn set_being_made(&self, id: INodeNo, is_being_made: bool) {
        self.inodes.with(id, |known| known.pages.is_being_made = is_being_made);
    }

    pub fn is_being_made(&self, id: INodeNo) -> bool {
        self.inodes.with(id, |known| known.pages.is_being_made)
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

    async fn drop_pages_from(&self, id: INodeNo, offset: u64) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.get().cloned() else { return Ok(()) };
        // It waits for reads of those pages, which this runtime must answer.
        let dropped =
            crate::readers::spawn_blocking(move || notifier.inval_inode(id, offset as i64, 0)).await;
        dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)
    }
}
