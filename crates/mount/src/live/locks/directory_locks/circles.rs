//! Jobs that each wait for a directory which the other has.
//!
//! On a disk one of them may have been refused, for `LOCK_NB`, or have let go in between. The mount sees neither, so only an
//! error can end such a wait. The circle is found by [marks](WaitMark), as among record locks.

use std::{
    convert::Infallible,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use parking_lot::Mutex;
use rankfs_proto::lock::{FileLock, WaitMark};
use tokio::time::sleep;

use crate::live::{
    OpenFile,
    locks::{SEND_MARK_EVERY, relay_mark},
};

#[derive(Default)]
pub struct Waits(Mutex<Vec<Weak<Wait>>>);

/// What a waiting job has to do with circles.
#[derive(Clone)]
pub struct Waiter {
    pub thread: u32,
    pub mark: WaitMark,
    /// The owners of the ranks' locks that it will keep while it waits.
    pub keeps: Vec<u64>,
}

pub struct Wait {
    waiter: Waiter,
    open: Arc<OpenFile>,
    lock: FileLock,
    is_in_circle: AtomicBool,
}

impl Waits {
    /// It lasts for as long as the result is kept.
    pub fn begin(&self, waiter: Waiter, open: Arc<OpenFile>, lock: FileLock) -> Arc<Wait> {
        let wait = Arc::new(Wait { waiter, open, lock, is_in_circle: false.into() });
        let mut waits = self.0.lock();
        waits.retain(|it| it.strong_count() > 0);
        waits.push(Arc::downgrade(&wait));
        wait
    }

    pub fn has(&self, thread: u32) -> bool {
        self.0.lock().iter().filter_map(Weak::upgrade).any(|it| it.waiter.thread == thread)
    }

    /// Somebody waits for this owner.
    pub fn on_mark(&self, owner: u64, mark: WaitMark, hops: u8) {
        let waits: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        for wait in waits.iter().filter(|it| it.waiter.keeps.contains(&owner)) {
            wait.is_in_circle.fetch_or(wait.waiter.mark == mark, Relaxed);
            if wait.waiter.mark < mark {
                relay_mark(wait.open.clone(), wait.lock, mark, hops);
            }
        }
    }
}

impl Wait {
    pub fn is_in_circle(&self) -> bool {
        self.is_in_circle.load(Relaxed)
    }

    pub async fn send_marks(&self) -> Infallible {
        while !self.waiter.keeps.is_empty() {
            self.open.file.pass_mark(self.lock, self.waiter.mark, 0).await;
            sleep(SEND_MARK_EVERY).await;
        }
        std::future::pending().await
    }
}
