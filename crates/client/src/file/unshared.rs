//! A shared lock that only the owners of one client may share.
//!
//! Some programs keep memory in a mapped file, which is coherent on one node only, and hold a shared lock on one byte
//! of it for as long as they use it. No rank need know of that. A client gets such a lock only
//! - from an exclusive lock of its own on that byte, which shows that no other client has any, or
//! - beside another of its owners, whose unlock waits meanwhile.
//!
//! So its holders are always on one client. The first of them must also have found the byte free, or held by this
//! client, when it looked. Otherwise it takes the memory to be in use, and does not initialise it. But if another node
//! used it and has died since, the file may lack that node's last stores.

use rankfs_proto::{
    Caller, Errno,
    lock::{FileLock, LockMode},
};
use tokio::{sync::MutexGuard, time::Instant};

use super::{File, Result, inode::Inode};

/// An opening's look at whether anybody has the byte.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    lock: FileLock,
    at: Instant,
}

impl Probe {
    pub fn governs(&self, lock: FileLock) -> bool {
        lock.mode == LockMode::Shared && lock.overlaps(&self.lock)
    }
}

impl File {
    /// For before this exclusive lock is tested or tried. From now on this opening's shared lock on its bytes fails
    /// with `Busy` if another client has one, or had one at this time.
    pub fn share_only_on_this_client(&self, lock: FileLock) {
        *self.locker.probe.lock() = Some(Probe { lock, at: Instant::now() });
    }
}

impl Inode {
    /// For one who has the turn, and is about to ask for the shared lock. No other client can have it while the result
    /// is kept. The flag says whether the owner has been given an exclusive lock to that end.
    pub(super) async fn shut_others_out(
        &self,
        caller: &Caller,
        (lock, opening): (FileLock, u64),
        probe: Probe,
    ) -> Result<(MutexGuard<'_, ()>, bool)> {
        let no_unlocks = self.locks.unlock_turn.lock().await;
        if self.locks.holds_any(lock) {
            return Ok((no_unlocks, false));
        }
        if !self.locks.has_unlocked_since(probe.at) {
            return Err(Errno::Busy);
        }
        // The probe met one of our own owners, who has left since.
        let exclusive = self.ask(caller, FileLock { mode: LockMode::Exclusive, ..lock }, opening).await;
        exclusive.map_err(|errno| if errno == Errno::Again { Errno::Busy } else { errno })?;
        Ok((no_unlocks, true))
    }
}
