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

    fn begin(&self, request: RequestId) -> LockWait<'_> {
        self.0.lock().insert(request, false);
        LockWait { waits: self, request }
    }
}

/// One request's place in the table, which it leaves however its call ends.
struct LockWait<'a> {
    waits: &'a LockWaits,
    request: RequestId,
}

impl LockWait<'_> {
    fn is_interrupted(&self) -> bool {
        self.waits.0.lock()[&self.request]
    }
}

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        self.waits.0.lock().remove(&self.request);
    }
}

impl Call {
    pub async fn test_lock(self, file: FileHandle, lock: FileLock) -> Result<Option<FileLock>> {
        self.mount.open_files.get(file)?.file.test_lock(lock).await
    }

    /// With `waiting`, it waits until it has the lock or that request is interrupted.
    pub async fn lock(self, file: FileHandle, lock: FileLock, waiting: Option<RequestId>) -> Result<Locked> {
        let open = self.mount.open_files.get(file)?;
        if let Some(request) = waiting {
            let wait = self.mount.lock_waits.begin(request);
            match open.file.lock(lock, || wait.is_interrupted()).await {
                Err(Errno::Again) => return Ok(Locked::Interrupted),
                outcome => outcome?,
            }
        } else {
            open.file.try_lock(lock).await?;
        }
        if lock.mode != LockMode::Unlock && !open.is_sealed {
            self.refresh(&open).await?;
        }
        Ok(Locked::Yes)
    }
}
