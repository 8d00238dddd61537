//! When the kernel may keep a file's pages.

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
        self.inodes.with(id, |known| known.pages.has_read = true);
    }

    /// For a write that went round the page cache, before its answer. Up to Linux 6.5 the kernel keeps the pages
    /// that such a write has made wrong, so whoever follows a log would read the zeros after its old end.
    pub async fn drop_overwritten_pages(
        &self,
        id: INodeNo,
        offset: u64,
        appended: bool,
    ) -> Result<(), Errno> {
        if !appended || self.inodes.with(id, |known| std::mem::take(&mut known.pages.has_read)) {
            self.drop_pages_from(id, offset).await?;
        }
        Ok(())
    }

    async fn drop_pages_from(&self, id: INodeNo, offset: u64) -> Result<(), Errno> {
        let Some(notifier) = self.notifier.get().cloned() else { return Ok(()) };
        // It waits for reads of those pages, which this runtime must answer.
        let dropped = tokio::task::spawn_blocking(move || notifier.inval_inode(id, offset as i64, 0)).await;
        dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)
    }
}
