//! The notices that wait for a page's lock, each sent by a thread of its own.
//!
//! The page may belong to a request that is waiting for the notice. Nothing says so, but the thread then sleeps in the kernel.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use rankfs_fuse::{INodeNo, Notifier};
use tokio::sync::oneshot;

use super::{Kernel, sweeps::ALL};
use crate::{
    callers,
    reserve::{self, Purpose},
};

const LOOK_EVERY: Duration = Duration::from_millis(1);
const LOOKS_AT_A_SLEEPER: u32 = 3;
/// Enough for a thread to wake and reach the page. A timer's shortest sleep is several times as long.
const WATCHED_FOR: Duration = Duration::from_micros(300);

/// It goes on if this is dropped.
pub(super) struct Notice {
    sending: oneshot::Receiver<()>,
    /// Once it has one.
    thread: Arc<OnceLock<u32>>,
    looks_asleep: u32,
}

impl Notice {
    /// Dirty pages are written back first.
    pub fn drop_pages(kernel: &Kernel, id: INodeNo, range: Range<u64>) -> Notice {
        let notifier = kernel.waiting_notifier();
        Notice::send(id, move || {
            notifier.into_iter().for_each(|notifier| drop_pages(&notifier, id, range.clone()))
        })
    }

    /// Returns once the kernel has at least this size. It also discards the attributes that it has asked for.
    ///
    /// The kernel takes the size first, and then waits for the last page, which the fill that asks for this has often locked.
    pub async fn raise_size(kernel: &Kernel, id: INodeNo, size: u64) {
        let (notifier, began) = (kernel.waiting_notifier(), Instant::now());
        let notice = Notice::send(id, move || {
            notifier.into_iter().for_each(|notifier| notifier.begin_to_store(id, size - 1))
        });
        while began.elapsed() < WATCHED_FOR {
            let waits = |&thread| callers::waits_for_a_page(thread) == Ok(true);
            if !notice.sending.is_empty() || notice.thread.get().is_some_and(waits) {
                return;
            }
            // The notice's thread may have been woken on this very core.
            std::thread::yield_now();
            tokio::task::yield_now().await;
        }
        notice.done_or_blocked(|| false).await
    }

    fn send(id: INodeNo, send: impl FnOnce() + Send + 'static) -> Notice {
        let thread = Arc::new(OnceLock::new());
        let own_thread = thread.clone();
        let sending = reserve::run(Purpose::Notice(id), move || {
            own_thread.get_or_init(|| rustix::thread::gettid().as_raw_pid() as u32);
            send();
        });
        Notice { sending, thread, looks_asleep: 0 }
    }

    pub async fn done(self) {
        _ = self.sending.await;
    }

    /// Waits a moment, and says whether it is done. It must not be called again then.
    pub async fn is_done_soon(&mut self) -> bool {
        tokio::time::timeout(LOOK_EVERY, &mut self.sending).await.is_ok()
    }

    /// Waits until it is done, or has been asleep at several looks in a row at which nothing else `explains` that.
    pub async fn done_or_blocked(mut self, explains: impl Fn() -> bool) {
        while self.looks_asleep < LOOKS_AT_A_SLEEPER && !self.is_done_soon().await {
            let is_asleep =
                self.thread.get().is_some_and(|&thread| callers::is_runnable(thread) == Ok(false));
            self.looks_asleep = if is_asleep && !explains() { self.looks_asleep + 1 } else { 0 };
        }
    }
}

/// It waits for write-backs and for reads of those pages, which the runtime must answer. It fails only if the kernel has
/// forgotten the inode or the mount, and then there are no pages.
pub(super) fn drop_pages(notifier: &Notifier, id: INodeNo, range: Range<u64>) {
    let length = if range.end == ALL.end { 0 } else { range.end - range.start };
    _ = notifier.inval_inode(id, range.start as i64, length as i64);
}
