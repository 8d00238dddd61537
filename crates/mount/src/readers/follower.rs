//! A reader that serves one busy caller on that caller's own core.
//!
//! A trip between two cores costs two wake-ups of a sleeping core. On one core it costs two context switches, about a
//! fifth as much. Pinning the reader is not enough for that: when it replies, Linux sees that the caller's core is in
//! use and wakes the caller on an idle one. So a follower runs in the idle scheduling class, which makes its core count
//! as idle. The caller is woken there and runs at once, and the follower runs again when the caller next sleeps.
//!
//! A thread of that class can be starved by any other, while it holds a request or a lock. So each tick of the
//! supervisor [checks](Follower::check) every follower, and evicts one that has served nothing since the last.

use std::sync::atomic::{AtomicBool, AtomicI32, AtomicU64, AtomicUsize, Ordering::SeqCst};

use rustix::thread::{Pid, gettid};

use super::scheduling::{Cores, current_core};
use crate::process;

/// Linux may move the caller, so its core is looked up again after this many requests.
const LOCATE_EVERY: u64 = 128;

/// One reader's state as a follower. It has no lock, since the supervisor must never wait for a starved thread.
#[derive(Default)]
#[repr(align(128))]
pub struct Follower {
    /// The reader's thread id for as long as it may be in the idle class, and otherwise zero.
    thread: AtomicI32,
    core: AtomicUsize,
    /// How many requests of its caller it has served since it began.
    served: AtomicU64,
    served_at_last_check: AtomicU64,
    is_evicted: AtomicBool,
}

/// What the supervisor found.
#[derive(PartialEq, Eq)]
pub enum Check {
    Off,
    Serving,
    /// It has just been evicted, after this many requests.
    Stalled(u64),
    /// It was evicted before, and has yet to notice.
    Leaving,
}

impl Follower {
    /// Moves the calling thread to the caller's core, if it can.
    pub fn begin(&self, cores: &Cores, caller: u32) -> bool {
        let Some(core) = process::last_core(caller).filter(|&core| cores.move_to(core)) else { return false };
        self.core.store(core, SeqCst);
        self.served.store(0, SeqCst);
        self.served_at_last_check.store(u64::MAX, SeqCst);
        self.is_evicted.store(false, SeqCst);
        self.thread.store(gettid().as_raw_pid(), SeqCst);
        true
    }

    pub fn note_served(&self, cores: &Cores, caller: u32) {
        if (self.served.fetch_add(1, SeqCst) % LOCATE_EVERY) != 3 || self.is_evicted() {
            return;
        }
        match process::last_core(caller) {
            Some(core) if core == current_core() => {}
            Some(core) if cores.move_to(core) => self.core.store(core, SeqCst),
            _ => self.is_evicted.store(true, SeqCst),
        }
    }

    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(SeqCst)
    }

    /// Makes its own thread an ordinary one at once.
    pub fn leave(&self, cores: &Cores) {
        self.is_evicted.store(true, SeqCst);
        if self.thread.load(SeqCst) != 0 {
            cores.restore();
            self.thread.store(0, SeqCst);
        }
    }

    /// An eviction is repeated until the thread has left, because the thread may undo it if it was just moving.
    pub fn check(&self, cores: &Cores) -> Check {
        let Some(thread) = Pid::from_raw(self.thread.load(SeqCst)) else { return Check::Off };
        let served = self.served.load(SeqCst);
        if self.served_at_last_check.swap(served, SeqCst) != served && !self.is_evicted() {
            return Check::Serving;
        }
        let was_evicted = self.is_evicted.swap(true, SeqCst);
        cores.evict(thread, self.core.load(SeqCst));
        if was_evicted { Check::Leaving } else { Check::Stalled(served) }
    }
}
