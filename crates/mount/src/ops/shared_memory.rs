//! Keeps the databases that share memory through a mapped file to one node at a time.
//!
//! LMDB, and SQLite in WAL mode, read what other processes have stored with no system call between. LMDB also keeps
//! mutexes there, whose waiters only their own kernel can wake. Across nodes both would lose commits silently, and FUSE
//! tells a mount of no `mmap` that it could refuse. But before a process uses such memory, it looks whether it can lock
//! one byte of the file exclusively, and then keeps a shared lock on that byte. The second node is refused that lock.
//!
//! The calls alone do not tell these from programs that elect a leader, so the file's name must match too (journal 178).

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rankfs_proto::{
    Errno,
    lock::{FileLock, LockFamily, LockMode},
};

use super::OpenFile;
use crate::serve::Call;

/// The byte that shows who uses the memory, and how the file's path ends.
const SHARED_MEMORIES: [(u64, &str); 3] = [
    // SQLite's index of its write-ahead log.
    (128, "-shm"),
    // LMDB's table of readers, and the same with `MDB_NOSUBDIR`.
    (0, "/lock.mdb"),
    (0, "-lock"),
];

/// SQLite tries a hundred times, and the log needs to say so only once.
static LAST_REFUSED: AtomicU64 = AtomicU64::new(0);

impl Call {
    /// For before a lock is tested or asked for.
    pub(super) fn recognise_shared_memory(&self, open: &OpenFile, lock: FileLock) {
        let is_probe =
            (lock.family, lock.mode, lock.last) == (LockFamily::Fcntl, LockMode::Exclusive, lock.first);
        let mut endings = SHARED_MEMORIES.iter().filter(|&&(byte, _)| is_probe && byte == lock.first);
        if endings.any(|(_, ending)| self.mount.kernel.path(open.id).ends_with(ending)) {
            open.file.share_only_on_this_client(lock);
        }
    }

    /// Both programs hide the error behind words of their own, so the log has the reason.
    pub(super) fn explain_refusal(&self, open: &OpenFile, errno: Errno) {
        if errno == Errno::Busy && LAST_REFUSED.swap(open.id.0, Relaxed) != open.id.0 {
            tracing::warn!(
                "{} is in use on another node, and is refused here: LMDB, and SQLite in WAL mode, work on one node at a time",
                self.mount.kernel.path(open.id)
            );
        }
    }
}
