//! File locks. The rank only ever says yes or no, so waiting is polling.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{
    Caller, Errno,
    lock::{FileLock, LockFamily, LockMode},
};

use super::{Result, inode::Inode};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// The owners that may hold a lock on the file, each with whether it is an `flock`.
#[derive(Default)]
pub struct Locks(BTreeSet<(u64, bool)>);

impl Inode {
    pub async fn try_lock(&self, caller: &Caller, lock: FileLock) -> Result<()> {
        self.change_lock(&mut *self.locks.lock().await, caller, lock).await
    }

    pub async fn lock(&self, caller: &Caller, lock: FileLock, give_up: impl Fn() -> bool) -> Result<()> {
        let mut pause = FIRST_PAUSE;
        loop {
            match self.try_lock(caller, lock).await {
                Err(Errno::Again) => {}
                outcome => return outcome,
            }
            if lock.family == LockFamily::Flock {
                // As on Linux, or two holders of a shared lock that both upgrade would wait for ever.
                self.try_lock(caller, FileLock { mode: LockMode::Unlock, ..lock }).await?;
            }
            // Asking whether it is free costs the rank no journal record.
            loop {
                tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
                pause = MAX_PAUSE.min(pause * 2);
                let in_the_way = self.shared.client.test_lock(caller, self.handle, lock).await?;
                if give_up() {
                    return Err(Errno::Again);
                }
                if in_the_way.is_none() {
                    break;
                }
            }
        }
    }

    pub async fn unlock_all(&self, caller: &Caller, owner: u64) -> Result<()> {
        let mut locks = self.locks.lock().await;
        for family in [LockFamily::Fcntl, LockFamily::Flock] {
            let unlock = FileLock { family, mode: LockMode::Unlock, owner, pid: 0, first: 0, last: u64::MAX };
            self.change_lock(&mut locks, caller, unlock).await?;
        }
        Ok(())
    }

    async fn change_lock(&self, locks: &mut Locks, caller: &Caller, lock: FileLock) -> Result<()> {
        let owner = (lock.owner, lock.family == LockFamily::Flock);
        if lock.mode == LockMode::Unlock && !locks.0.contains(&owner) {
            return Ok(());
        }
        self.commit().await;
        self.shared.client.lock(caller, self.handle, lock).await?;
        if lock.mode != LockMode::Unlock {
            locks.0.insert(owner);
        } else if (lock.first, lock.last) == (0, u64::MAX) {
            locks.0.remove(&owner);
        }
        Ok(())
    }
}
