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

/// The kernel has no page of the file from before this version.
#[derive(Default)]
pub(super) struct Pages(Option<Version>);

impl Kernel {
    pub fn has_only_pages_of(&self, id: INodeNo, version: Version) -> bool {
        self.inodes.with(id, |known| known.pages.0 == Some(version))
    }

    /// Only once the kernel has surely dropped older pages: another opening may rely on it at once.
    pub fn note_no_pages_before(&self, id: INodeNo, version: Version) {
        self.inodes.with(id, |known| known.pages.0 = known.pages.0.max(Some(version)));
    }

    /// The caller has the file's [turn](Kernel::turn_to_renew).
    pub async fn drop_pages_before(&self, id: INodeNo, version: Version) -> Result<(), Errno> {
        if !self.has_only_pages_of(id, version)
            && let Some(notifier) = self.notifier.get().cloned()
        {
            // It waits for reads of those pages, which this runtime must answer.
            let dropped = tokio::task::spawn_blocking(move || notifier.inval_inode(id, 0, 0)).await;
            dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)?;
            self.note_no_pages_before(id, version);
        }
        Ok(())
    }
}
