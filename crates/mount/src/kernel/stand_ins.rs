//! Lets the kernel remove a name without counting that against its file.
//!
//! No notice sets the kernel's link count, so one that [may be too low](super::links) cannot be raised. Instead
//! the removal is refused with ESTALE, at which the kernel walks the path again. This time it is given a *stand-in*
//! for the file: a node id that is good for nothing else, and whose count does not matter.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Errno, Name};
use rustc_hash::FxHashMap;

use super::Place;
use crate::process;

/// Each time that this many removals have been refused, threads that have gone are forgotten.
const SWEEP_EVERY: usize = 4096;

/// How far a thread is with the paths of its call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Walk {
    First,
    /// It may be walking again, after its removal was refused.
    Second,
    /// It surely is, and has come to the name that it means to remove.
    AtTheName,
}

#[derive(Default)]
pub(super) struct StandIns {
    /// For each thread that may be walking again, the name that it means to remove, if it surely is.
    due: Mutex<FxHashMap<u32, Option<(INodeNo, Name)>>>,
    refusals: AtomicUsize,
}

impl StandIns {
    pub fn expect(&self, pid: u32, (dir, name): Place) {
        let mut due = self.due.lock();
        if self.refusals.fetch_add(1, Relaxed).is_multiple_of(SWEEP_EVERY) {
            due.retain(|&pid, _| process::exists(pid));
        }
        due.insert(pid, Some((dir, Name::new(name))));
    }

    pub fn walk(&self, pid: u32, place: Place) -> Walk {
        match self.due.lock().get(&pid) {
            None => Walk::First,
            Some(Some((dir, name))) if (*dir, &**name) == place => Walk::AtTheName,
            Some(_) => Walk::Second,
        }
    }

    /// An error may end the thread's call, so it gets no stand-in. But the kernel goes on after some, such as
    /// that of a name which it had cached, so its next removal cannot be refused either.
    pub fn note_error(&self, pid: u32) {
        self.due.lock().entry(pid).and_modify(|due| *due = None);
    }

    /// The thread's removal has come. Says whether this may be its second walk.
    pub fn end(&self, pid: u32) -> bool {
        self.due.lock().remove(&pid).is_some()
    }
}

/// The kernel walks no third time, so on a second walk a directory that has been purged is simply gone.
pub(super) fn errno(errno: Errno, is_second_walk: bool) -> Errno {
    if errno == Errno::Stale && is_second_walk { Errno::NotFound } else { errno }
}
