//! Holds other callers back while the kernel is to [move](super::moves) a directory's entry.
//!
//! For that it needs the old parent's lock and the mount's lock for renames, and it only tries them. Jobs hold those for whole
//! trips to a rank, and queue for them, so on a busy node every try would fail. A change that has reached the mount has its
//! lock already. But each begins with a walk, whose checks come with no lock. Those wait during a *pause*, until the queues have
//! run dry and the try has succeeded. See journal 690.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_fuse::INodeNo;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use crate::{
    Kernel,
    callers::{self, Glance},
};

/// Jobs that leave a queue come back, and are held. If none has for so long, the lock's holder is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(2);
const LONGEST: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Pauses {
    all: Mutex<All>,
    /// The fast path asks this at every request.
    has_any: AtomicBool,
    ended: Notify,
}

#[derive(Default)]
struct All {
    by_serial: FxHashMap<u64, State>,
    last_serial: u64,
}

struct State {
    old_parents: Vec<INodeNo>,
    last_held_at: Instant,
}

/// It ends when this is dropped.
pub struct Pause<'a> {
    pauses: &'a Pauses,
    serial: u64,
    began: Instant,
}

impl Pauses {
    pub fn begin(&self) -> Pause<'_> {
        let (mut all, began) = (self.all.lock(), Instant::now());
        all.last_serial += 1;
        let serial = all.last_serial;
        all.by_serial.insert(serial, State { old_parents: Vec::new(), last_held_at: began });
        self.has_any.store(true, SeqCst);
        Pause { pauses: self, serial, began }
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(SeqCst)
    }
}

impl Pause<'_> {
    /// Renames are always held, and from now on so are all walks through these directories.
    pub fn cover(&self, old_parents: Vec<INodeNo>) {
        if let Some(state) = self.pauses.all.lock().by_serial.get_mut(&self.serial) {
            state.old_parents = old_parents;
        }
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    pub fn is_in_vain(&self) -> bool {
        self.pauses.all.lock().by_serial[&self.serial].last_held_at.elapsed() > STUCK_AFTER
            || self.age() > LONGEST
    }
}

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        let mut all = self.pauses.all.lock();
        all.by_serial.remove(&self.serial);
        self.pauses.has_any.store(!all.by_serial.is_empty(), SeqCst);
        self.pauses.ended.notify_waiters();
    }
}

impl Kernel {
    pub fn pauses(&self) -> &Pauses {
        &self.inodes.pauses
    }

    /// For the check of a directory. It waits for no pause that begins later, so a stream of moves starves nobody.
    pub async fn await_pauses(&self, thread: u32, dir: INodeNo) {
        let pauses = self.pauses();
        let covers = |state: &State| state.old_parents.contains(&dir);
        if !pauses.has_any()
            || self.is_the_helper(thread)
            || !pauses.all.lock().by_serial.values().any(covers) && Glance::at(thread).only_passes()
        {
            return;
        }
        // Any other check may be made under the very lock.
        let Some(stack) = callers::stack(thread).await.filter(|stack| stack.walks()) else { return };
        let renames = stack.is_in_any(&["rename"]);
        let hold = |(&serial, state): (&u64, &mut State)| {
            (renames || covers(state)).then(|| {
                state.last_held_at = Instant::now();
                serial
            })
        };
        let awaited: Vec<_> = pauses.all.lock().by_serial.iter_mut().filter_map(hold).collect();
        let lasts = || awaited.iter().any(|serial| pauses.all.lock().by_serial.contains_key(serial));
        while let (ended, true) = (pauses.ended.notified(), lasts()) {
            ended.await;
        }
    }
}
