//! Work that belongs to no request, and that must end before the mount can be handed on.

use std::{collections::BTreeMap, time::Instant};

use parking_lot::Mutex;
use tokio::task::JoinHandle;

/// The last number, and when each that is under way began.
static ALL: Mutex<(u64, BTreeMap<u64, Instant>)> = Mutex::new((0, BTreeMap::new()));

/// An errand of the helper's, a notice, or anything else that may be waiting for a lock in the kernel. It lasts until it is dropped.
pub struct Chore(u64);

impl Chore {
    pub fn begin() -> Chore {
        let (last, open) = &mut *ALL.lock();
        *last += 1;
        open.insert(*last, Instant::now());
        Chore(*last)
    }

    /// For a task that would leave the kernel's entries half moved if it never ended.
    pub fn spawn<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
        let chore = Chore::begin();
        tokio::spawn(async move { (work.await, drop(chore)).0 })
    }

    /// When the oldest began.
    pub fn oldest() -> Option<Instant> {
        ALL.lock().1.values().next().copied()
    }
}

impl Drop for Chore {
    fn drop(&mut self) {
        ALL.lock().1.remove(&self.0);
    }
}
