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
    /// It is walking again, and has come to the name that it means to remove.
    AtTheName,
}

#[derive(Default)]
pub(super) struct StandIns {
    /// By thread, from the refusal of its removal until its next removal.
    refused: Mutex<FxHashMap<u32, Refusal>>,
    refusals: AtomicUsize,
}

enum Refusal {
    /// The thread is walking its path again, to remove this name.
    Retrying(INodeNo, Name),
    /// It has had an error since, so it may be in another call by now.
    MayHaveEnded,
}

impl StandIns {
    pub fn expect(&self, pid: u32, (dir, name): Place) {
        let mut refused = self.refused.lock();
        if self.refusals.fetch_add(1, Relaxed).is_multiple_of(SWEEP_EVERY) {
            refused.retain(|&pid, _| process::exists(pid));
        }
        refused.insert(pid, Refusal::Retrying(dir, Name::new(name)));
    }

    pub fn walk(&self, pid: u32, place: Place) -> Walk {
        match self.refused.lock().get(&pid) {
            None => Walk::First,
            Some(Refusal::Retrying(dir, name)) if (*dir, &**name) == place => Walk::AtTheName,
            Some(_) => Walk::Second,
        }
    }

    /// After an error we no longer know where the thread is. Its call may have ended, and then a stand-in would go to
    /// some later call that needs the real file, so it gets none. Or the kernel may still be on its second walk, as it
    /// is when a name that it had cached fails. It would not walk a third time, so we must not refuse it again either.
    pub fn note_error(&self, pid: u32) {
        self.refused.lock().entry(pid).and_modify(|refusal| *refusal = Refusal::MayHaveEnded);
    }

    /// The thread's removal has come. Says whether this may be its second walk.
    pub fn end(&self, pid: u32) -> bool {
        self.refused.lock().remove(&pid).is_some()
    }
}

/// The kernel walks no third time, so on a second walk a directory that has been purged is simply gone.
pub(super) fn errno(errno: Errno, is_second_walk: bool) -> Errno {
    if errno == Errno::Stale && is_second_walk { Errno::NotFound } else { errno }
}
