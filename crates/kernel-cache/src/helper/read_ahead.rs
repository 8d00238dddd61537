//! The helper's side of reading ahead.

use std::{
    ops::Range,
    os::fd::OwnedFd,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use rustix::fs::{Advice, fadvise};

use crate::READ_AHEAD_BYTES;

/// Each fills about a GB a second.
const THREADS: usize = 4;

/// The kernel heeds one piece of advice only as far as it would read ahead by itself.
pub fn run(file: &OwnedFd, range: &Range<u64>) {
    let (next, step) = (AtomicU64::new(range.start), u64::from(READ_AHEAD_BYTES));
    let advise = || {
        while let at = next.fetch_add(step, Relaxed)
            && at < range.end
        {
            _ = fadvise(file, at, step.min(range.end - at).try_into().ok(), Advice::WillNeed);
        }
    };
    thread::scope(|scope| {
        (1..THREADS).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, advise));
        advise();
    });
}
