//! Keeps the kernel from counting one unlink twice.
//!
//! When an unlink returns, the kernel takes one from its own link count, and at zero it refuses to link to the
//! file. If a `stat` has just told it the new count, a file that had two names ends with none. So around an
//! unlink, the kernel is made to pass that file's attributes on without keeping them.

use std::{
    sync::atomic::{AtomicU64, Ordering},
    time::{Duration, Instant},
};

use fuser::INodeNo;

/// The kernel does its counting when the calling thread next runs, which is taken to be within this.
const COUNTED_WITHIN: Duration = Duration::from_secs(1);
const THREADS: usize = 4096;

/// What each thread last looked up. An unlink names no inode, but comes right after the lookup of its victim.
pub struct LastLookups(Box<[AtomicU64]>);

impl LastLookups {
    pub fn new() -> LastLookups {
        LastLookups((0..THREADS).map(|_| AtomicU64::new(0)).collect())
    }

    pub fn set(&self, pid: u32, id: INodeNo) {
        self.0[pid as usize % THREADS].store(id.0, Ordering::Relaxed);
    }

    pub fn get(&self, pid: u32) -> INodeNo {
        INodeNo(self.0[pid as usize % THREADS].load(Ordering::Relaxed))
    }
}

/// This mount's unlinks of one file.
#[derive(Default)]
pub struct Unlinks {
    under_way: u32,
    last_ended: Option<Instant>,
}

impl Unlinks {
    pub fn begin(&mut self) {
        self.under_way += 1;
    }

    pub fn end(&mut self) {
        (self.under_way, self.last_ended) = (self.under_way.saturating_sub(1), Some(Instant::now()));
    }

    pub fn may_be_uncounted(&self) -> bool {
        self.under_way > 0 || self.last_ended.is_some_and(|at| at.elapsed() < COUNTED_WITHIN)
    }
}
