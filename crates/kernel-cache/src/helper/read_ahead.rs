//! The helper's side of reading ahead.

use std::{
    fmt,
    ops::Range,
    os::fd::OwnedFd,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
};

use rustix::fs::{Advice, fadvise};

use crate::READ_AHEAD_BYTES;

const NAME: &str = "read-ahead:";
/// Each fills about a GB a second.
const THREADS: usize = 4;

pub struct ReadAhead(pub Range<u64>);

/// As the name of an errand.
impl fmt::Display for ReadAhead {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{NAME}{:?}", self.0)
    }
}

impl ReadAhead {
    pub fn parse(errand: &str) -> Option<ReadAhead> {
        let (start, end) = errand.strip_prefix(NAME)?.split_once("..")?;
        Some(ReadAhead(start.parse().ok()?..end.parse().ok()?))
    }

    /// The kernel heeds one piece of advice only as far as it would read ahead by itself.
    pub fn run(&self, file: &OwnedFd) {
        let (next, step) = (AtomicU64::new(self.0.start), u64::from(READ_AHEAD_BYTES));
        let advise = || {
            while let at = next.fetch_add(step, Relaxed)
                && at < self.0.end
            {
                _ = fadvise(file, at, step.min(self.0.end - at).try_into().ok(), Advice::WillNeed);
            }
        };
        thread::scope(|scope| {
            (1..THREADS).for_each(|_| _ = thread::Builder::new().spawn_scoped(scope, advise));
            advise();
        });
    }
}
