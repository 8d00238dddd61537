//! A caller's place in a rank's queue for a file lock.

use std::sync::Arc;

use rankfs_proto::{Caller, Handle, lock::FileLock};
use tokio::{sync::Notify, time::Instant};

use super::Client;
use crate::Result;

/// It is left when this is dropped.
pub(crate) struct QueuePlace<'a> {
    client: &'a Client,
    file: Handle,
    lock: FileLock,
    since: Instant,
    call: Arc<Notify>,
}

impl Client {
    pub(crate) fn queue_place(&self, file: Handle, lock: FileLock, since: Instant) -> QueuePlace<'_> {
        let call =
            self.0.driver.read(|shell, _| shell.lock_calls.entry((file.ino, lock)).or_default().clone());
        QueuePlace { client: self, file, lock, since, call }
    }
}

impl QueuePlace<'_> {
    /// Takes the place, or renews it. Says whether it is time to ask for the lock.
    pub async fn renew(&self, caller: &Caller) -> Result<bool> {
        Ok(self.client.queue_for_lock(caller, self.file, self.lock, self.since.elapsed()).await?.is_none())
    }

    /// Returns when the rank says by itself that it is time.
    pub async fn called(&self) {
        self.call.notified().await;
    }
}

impl Drop for QueuePlace<'_> {
    fn drop(&mut self) {
        self.client.0.driver.with(|shell, _, out| {
            // One owner's threads may share a place.
            if Arc::strong_count(&std::mem::take(&mut self.call)) == 2 {
                shell.lock_calls.remove(&(self.file.ino, self.lock));
                shell.machine.leave_lock_queue(self.file, self.lock, out);
            }
        });
    }
}
