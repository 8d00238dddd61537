//! When the kernel may keep a file's pages, and when a reader must do without them.
//!
//! A read through the page cache ends at the size that the kernel has. The kernel asks us first, but drops the
//! answer if a write on this mount overlaps the question, and so misses what another client has added or cut off.
//! So while a file may be written here, the reads of a new opening come straight to us.

use std::sync::Arc;

use fuser::FopenFlags;
use rankfs_client::file::Access;
use tokio::sync::Mutex;

/// What a file's cached pages are good for. The kernel keeps the pages of a write that fails at `close`,
/// which leaves the file's own version as it was.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version {
    pub losses: u64,
    pub file: u64,
}

#[derive(Default)]
pub struct Pages {
    /// The kernel has no page of the file from before this version.
    since: Option<Version>,
    writers: u32,
    dropping: Option<Arc<Mutex<()>>>,
}

impl Pages {
    /// Counts an opening that is about to be answered, and says how the kernel should treat it.
    pub fn open(&mut self, access: Access, version: Version) -> FopenFlags {
        self.writers += u32::from(access.write);
        let mut flags = FopenFlags::empty();
        flags.set(FopenFlags::FOPEN_KEEP_CACHE, self.are_of(version));
        flags.set(FopenFlags::FOPEN_DIRECT_IO, access.read && self.writers > 0);
        flags
    }

    pub fn release(&mut self, access: Access) {
        self.writers -= u32::from(access.write);
    }

    pub fn are_of(&self, version: Version) -> bool {
        self.since == Some(version)
    }

    /// Only once the kernel has surely dropped older pages: another opening may rely on it at once.
    pub fn note_none_before(&mut self, version: Version) {
        self.since = self.since.max(Some(version));
    }

    /// To be held while dropping them. A second, needless drop would overlap the first reader as a write does.
    pub fn dropping(&mut self) -> Arc<Mutex<()>> {
        self.dropping.get_or_insert_default().clone()
    }
}
