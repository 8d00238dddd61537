//! `flock` and `fcntl` locks. Waiting for one is the only call that a harmless signal interrupts.

use fuser::{FileHandle, RequestId};
use parking_lot::Mutex;
use rankfs_proto::{
    Errno,
    lock::{FileLock, LockMode},
};
use rustc_hash::FxHashMap;

use crate::serve::{Call, Result};

pub enum Locked {
    Yes,
    Interrupted,
}

/// The requests that wait for a lock, and whether each has been interrupted.
#[derive(Default)]
pub struct LockWaits(Mutex<FxHashMap<RequestId, bool>>);

impl LockWaits {
    pub fn interrupt(&self, request: RequestId) {
        self.0.lock().entry(request).and_modify(|interrupted| *interrupted = true);
    }
}

impl Call {
    pub async fn test_lock(self, file: FileHandle, lock: FileLock) -> Result<Option<FileLock>> {
        self.mount.open_files.get(file)?.file.test_lock(lock).await
    }

    /// With `waiting`, it waits until it has the lock or that request is interrupted.
    pub async fn lock(self, file: FileHandle, lock: FileLock, waiting: Option<RequestId>) -> Result<Locked> {
        let open = self.mount.open_files.get(file)?;
        open.lock_owners.lock().insert(lock.owner);
        if let Some(request) = waiting {
            let waits = &self.mount.lock_waits.0;
            waits.lock().insert(request, false);
            let outcome = open.file.lock(lock, || waits.lock()[&request]).await;
            waits.lock().remove(&request);
            match outcome {
                Err(Errno::Again) => return Ok(Locked::Interrupted),
                outcome => outcome?,
            }
        } else {
            open.file.try_lock(lock).await?;
        }
        if !open.lock_owners.lock().contains(&lock.owner) {
            // The owner was killed meanwhile, and has closed the file already.
            open.file.unlock_all(lock.owner).await?;
        } else if lock.mode != LockMode::Unlock {
            self.refresh(&open).await?;
        }
        Ok(Locked::Yes)
    }
}
