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

/// If no change has got one of the locks for so long, their holder is stuck.
const STUCK_AFTER: Duration = Duration::from_millis(500);
const LONGEST: Duration = Duration::from_secs(3);
/// Some of those who are held would never have met the lock. So after a pause in vain there is none for so long.
const REST: Duration = Duration::from_secs(2);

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
    last_in_vain_at: Option<Instant>,
}

struct State {
    old_parents: Vec<INodeNo>,
    last_change_at: Instant,
}

/// It ends when this is dropped.
pub struct Pause<'a> {
    pauses: &'a Pauses,
    serial: u64,
    began: Instant,
}

impl Pauses {
    /// None if one has just been in vain.
    pub fn begin(&self) -> Option<Pause<'_>> {
        let (mut all, began) = (self.all.lock(), Instant::now());
        if all.last_in_vain_at.is_some_and(|at| at.elapsed() < REST) {
            return None;
        }
        all.last_serial += 1;
        let serial = all.last_serial;
        all.by_serial.insert(serial, State { old_parents: Vec::new(), last_change_at: began });
        self.has_any.store(true, SeqCst);
        Some(Pause { pauses: self, serial, began })
    }

    /// For a change that has reached the mount, with the locks of both directories. If they differ it has the lock for renames too.
    pub fn note_change(&self, dir: INodeNo, other: INodeNo) {
        if self.has_any() {
            let mut all = self.all.lock();
            let concerned =
                all.by_serial.values_mut().filter(|it| dir != other || it.old_parents.contains(&dir));
            concerned.for_each(|it| it.last_change_at = Instant::now());
        }
    }

    pub fn has_any(&self) -> bool {
        self.has_any.load(SeqCst)
    }
}

impl Pause<'_> {
    /// Renames between directories are always held, and from now on so are all changes that walk through these.
    pub fn cover(&self, old_parents: Vec<INodeNo>) {
        if let Some(state) = self.pauses.all.lock().by_serial.get_mut(&self.serial) {
            state.old_parents = old_parents;
        }
    }

    pub fn age(&self) -> Duration {
        self.began.elapsed()
    }

    /// If so, it must end.
    pub fn is_in_vain(&self) -> bool {
        let mut all = self.pauses.all.lock();
        let is_in_vain =
            all.by_serial[&self.serial].last_change_at.elapsed() > STUCK_AFTER || self.age() > LONGEST;
        if is_in_vain {
            all.last_in_vain_at = Some(Instant::now());
        }
        is_in_vain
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
        let glance = Glance::at(thread);
        if !pauses.has_any()
            || glance.only_looks()
            || !pauses.all.lock().by_serial.values().any(covers) && glance.only_passes()
            || self.is_the_helper(thread)
        {
            return;
        }
        // Any other check may be made under the very lock.
        let Some(stack) = callers::stack(thread).await.filter(|stack| stack.walks()) else { return };
        let locks_the_mount = stack.is_in_any(&["rename"])
            && callers::paths_of_rename(thread).await.is_none_or(|[old, new]| old.dir != new.dir);
        let holds = |(&serial, state): (&u64, &State)| (locks_the_mount || covers(state)).then_some(serial);
        let awaited: Vec<_> = pauses.all.lock().by_serial.iter().filter_map(holds).collect();
        let lasts = || awaited.iter().any(|serial| pauses.all.lock().by_serial.contains_key(serial));
        while let (ended, true) = (pauses.ended.notified(), lasts()) {
            ended.await;
        }
    }
}
