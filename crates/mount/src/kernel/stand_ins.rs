//! Lets the kernel remove a name without counting that against its file.
//!
//! No notice sets the kernel's link count, so one that [may be too low](super::links) cannot be raised. Instead
//! the removal is refused with ESTALE, at which the kernel walks the path again. This time it is given a *stand-in*
//! for the file: a node id that is good for nothing else, and whose count does not matter.

use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_proto::{Errno, Name};
use rustc_hash::FxHashMap;

use super::Place;
use crate::process;

/// Beyond this many, those of threads that have gone are dropped.
const MAX_DUE: usize = 4096;

/// How far a thread is with the paths of its call.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Walk {
    First,
    /// It may be walking again, after its removal was refused.
    Second,
    /// It surely is, and has come to the name that it means to remove.
    AtTheName,
}

/// For each thread that may be walking again, the name that it means to remove, if it surely is.
#[derive(Default)]
pub(super) struct StandIns(Mutex<FxHashMap<u32, Option<(INodeNo, Name)>>>);

impl StandIns {
    pub fn expect(&self, pid: u32, (dir, name): Place) {
        let mut due = self.0.lock();
        if due.len() >= MAX_DUE {
            due.retain(|&pid, _| process::exists(pid));
        }
        due.insert(pid, Some((dir, Name::new(name))));
    }

    pub fn walk(&self, pid: u32, place: Place) -> Walk {
        match self.0.lock().get(&pid) {
            None => Walk::First,
            Some(Some((dir, name))) if (*dir, &**name) == place => Walk::AtTheName,
            Some(_) => Walk::Second,
        }
    }

    /// An error may end the thread's call, so it gets no stand-in. But the kernel goes on after some, such as
    /// that of a name which it had cached, so its next removal cannot be refused either.
    pub fn note_error(&self, pid: u32) {
        self.0.lock().entry(pid).and_modify(|due| *due = None);
    }

    /// The thread's removal has come. Says whether this may be its second walk.
    pub fn end(&self, pid: u32) -> bool {
        self.0.lock().remove(&pid).is_some()
    }
}

/// The kernel walks no third time, so on a second walk a directory that has been purged is simply gone.
pub(super) fn errno(errno: Errno, is_second_walk: bool) -> Errno {
    if errno == Errno::Stale && is_second_walk { Errno::NotFound } else { errno }
}
