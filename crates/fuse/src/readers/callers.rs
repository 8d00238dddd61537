//! On which core each caller runs, and whether it is busy.
//!
//! A request does not say, and asking `/proc` costs as much as two trips. So the answer is kept until enough has cast doubt on
//! it. Threads may overwrite each other's entries and updates, which costs only time.

use std::{
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::{Duration, Instant},
};

use crossbeam_utils::CachePadded;

use crate::{Filesystem, Opcode, Request, WriteFlags, wire};

const ENTRIES: usize = 1024;
const NO_CORE: u32 = u32::MAX;
/// A caller is busy once so many of its requests in a row have each come this soon after the last.
const BUSY_REQUESTS: u32 = 2;
const BUSY_GAP: Duration = Duration::from_micros(500);

/// How much each event adds to the doubt. The core is looked up again at `ENOUGH`.
pub mod doubt {
    pub const ENOUGH: u32 = 480;
    /// Any request, so that a move which nothing else shows is noticed in the end.
    pub const TIME: u32 = 1;
    /// On its caller's core a poller runs only when a request is waiting. This one had to wait for the request.
    pub const LATE: u32 = ENOUGH / 2;
    /// The poller on the supposed core did not collect the request.
    pub const UNCOLLECTED: u32 = ENOUGH / 2;
    /// A poller is about to be armed on the strength of it.
    pub const ARMING: u32 = ENOUGH;
}

pub struct Callers {
    entries: Box<[CachePadded<Caller>]>,
    began: Instant,
}

#[derive(Default)]
pub struct Caller {
    thread: AtomicU32,
    core: AtomicU32,
    doubt: AtomicU32,
    /// In microseconds, which wrap. Neither is kept up while it has a poller.
    last_request_at: AtomicU32,
    quick_requests: AtomicU32,
}

impl Callers {
    pub fn new() -> Callers {
        Callers { entries: (0..ENTRIES).map(|_| CachePadded::default()).collect(), began: Instant::now() }
    }

    pub fn of(&self, thread: u32) -> &Caller {
        let caller = &self.entries[thread as usize % ENTRIES];
        if caller.thread.load(Relaxed) != thread {
            caller.thread.store(thread, Relaxed);
            caller.core.store(NO_CORE, Relaxed);
            caller.doubt.store(doubt::ENOUGH, Relaxed);
            caller.quick_requests.store(0, Relaxed);
        }
        caller
    }

    /// Counts a request, and says whether its caller is worth a poller.
    pub fn is_busy(&self, caller: &Caller) -> bool {
        let now = self.began.elapsed().as_micros() as u32;
        let is_quick =
            now.wrapping_sub(caller.last_request_at.swap(now, Relaxed)) < BUSY_GAP.as_micros() as u32;
        let count = if is_quick { caller.quick_requests.load(Relaxed).saturating_add(1) } else { 0 };
        caller.quick_requests.store(count, Relaxed);
        count >= BUSY_REQUESTS
    }
}

impl Caller {
    pub fn doubt(&self, more: u32) {
        self.doubt.store(doubt::ENOUGH.min(self.doubt.load(Relaxed) + more), Relaxed);
    }

    pub fn known_core(&self) -> Option<usize> {
        Some(self.core.load(Relaxed)).filter(|&core| core != NO_CORE).map(|core| core as usize)
    }

    /// The same, after a new look if that is due, and safe during this request.
    pub fn core(&self, filesystem: &dyn Filesystem, request: &Request) -> Option<usize> {
        if self.doubt.load(Relaxed) >= doubt::ENOUGH && is_safe_to_look(request) {
            self.core.store(filesystem.core_of(request.pid()).map_or(NO_CORE, |core| core as u32), Relaxed);
            self.doubt.store(0, Relaxed);
        }
        self.known_core()
    }
}

/// A thread's file in `/proc` blocks while `execve` drops the old program's mappings and closes its files. That can wait for the
/// very request in hand. It makes none of these then.
fn is_safe_to_look(request: &Request) -> bool {
    use Opcode::*;
    let is_callers_own =
        |write: wire::TransferIn| write.transfer_flags & WriteFlags::FUSE_WRITE_CACHE.bits() == 0;
    match request.opcode() {
        Lookup | Getattr | Getxattr | Access | Readlink | Statfs | Open | Opendir | Create | Readdir
        | Readdirplus | Read => true,
        Write => request.arguments().next().is_ok_and(is_callers_own),
        _ => false,
    }
}
