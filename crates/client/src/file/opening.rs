//! What a descriptor stands for.

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering},
};

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_proto::{Caller, Errno, Handle};

use super::{Result, inode::Inode, locks::Locker, read::ReadAhead};

/// One opening of a file. [`File::flush`] before dropping it, to learn whether the writes worked.
pub struct File {
    pub(super) inode: Arc<Inode>,
    pub(super) caller: Caller,
    pub(super) locker: Locker,
    failures_seen: AtomicU64,
    /// Counted apart: closing any copy of a descriptor flushes, as after a fork, and nobody looks at that error.
    failures_synced: AtomicU64,
    read_ahead: Mutex<ReadAhead>,
}

impl File {
    pub(super) fn new(inode: Arc<Inode>, caller: Caller) -> File {
        let [failures_seen, failures_synced] = [inode.failures().0; 2].map(AtomicU64::new);
        File {
            inode,
            caller,
            locker: Locker::default(),
            failures_seen,
            failures_synced,
            read_ahead: Mutex::default(),
        }
    }

    pub fn handle(&self) -> Handle {
        self.inode.handle
    }

    /// Up to `length` bytes; fewer only at the end of the file.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes> {
        let ahead = self.read_ahead.lock().advance(offset, length, self.inode.shared.blocks.cache());
        self.inode.read(&self.caller, offset, length, ahead).await
    }

    pub async fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        self.inode.write(&self.caller, Some(offset), data).await
    }

    /// Writes at wherever the end of the file is at the commit, so appenders on different machines
    /// never overwrite each other.
    pub async fn append(&self, data: &[u8]) -> Result<()> {
        self.inode.write(&self.caller, None, data).await
    }

    /// Makes the file at least `min_size` long, and the bytes in `zero` read as zeros.
    pub async fn allocate(&self, min_size: u64, zero: std::ops::Range<u64>) -> Result<()> {
        self.inode.allocate(&self.caller, min_size, zero).await
    }

    /// Makes the writes visible everywhere, and reports each failure once to each opening.
    pub async fn flush(&self) -> Result<()> {
        self.inode.commit().await;
        self.take_failure(&self.failures_seen)
    }

    /// Returns once the writes, and the changes that made and named the file, are safe.
    pub async fn fsync(&self) -> Result<()> {
        self.inode.commit().await;
        let synced = self.inode.shared.client.sync_rank(self.inode.rank()).await;
        self.inode.await_safety().await;
        _ = self.take_failure(&self.failures_seen);
        self.take_failure(&self.failures_synced).and(synced.map_err(Errno::from))
    }

    fn take_failure(&self, seen: &AtomicU64) -> Result<()> {
        let (failures, errno) = self.inode.failures();
        if seen.swap(failures, Ordering::Relaxed) == failures { Ok(()) } else { Err(errno) }
    }
}
