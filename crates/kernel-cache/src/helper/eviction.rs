//! The helper's side of an [eviction](crate::pages).

use std::{fmt, ops::Range, os::fd::OwnedFd};

use rustix::{
    fs::{Advice, fadvise},
    io::{Errno, Result},
    mm::{MapFlags, ProtFlags, mmap, munmap},
};

const NAME: &str = "evict:";
/// In the answer, which has a character for each page.
pub const GONE: char = '0';

/// Ranges of whole pages.
pub struct Eviction {
    pub evicted: Vec<Range<u64>>,
    pub looked_for: Vec<Range<u64>>,
}

/// As the name of an errand.
impl fmt::Display for Eviction {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let list =
            |runs: &[Range<u64>]| runs.iter().map(|run| format!("{run:?}")).collect::<Vec<_>>().join(",");
        write!(f, "{NAME}{};{}", list(&self.evicted), list(&self.looked_for))
    }
}

impl Eviction {
    pub fn parse(errand: &str) -> Option<Eviction> {
        let run = |text: &str| {
            text.split_once("..").and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?))
        };
        let list = |text: &str| text.split_terminator(',').map(run).collect::<Option<_>>();
        let (evicted, looked_for) = errand.strip_prefix(NAME)?.split_once(';')?;
        Some(Eviction { evicted: list(evicted)?, looked_for: list(looked_for)? })
    }

    /// Returns which pages of both lists the kernel has afterwards.
    #[allow(unsafe_code, reason = "a mapping, and a call that neither rustix nor nix binds")]
    pub fn run(&self, file: &OwnedFd) -> Result<String> {
        for run in &self.evicted {
            fadvise(file, run.start, (run.end - run.start).try_into().ok(), Advice::DontNeed)?;
        }
        let runs = || self.evicted.iter().chain(&self.looked_for);
        let start = runs().map(|run| run.start).min().unwrap_or(0);
        let length = (runs().map(|run| run.end).max().unwrap_or(0) - start) as usize;
        // SAFETY: the mapping is new, and is never read.
        let mapping =
            unsafe { mmap(std::ptr::null_mut(), length, ProtFlags::empty(), MapFlags::SHARED, file, start)? };
        let look = |run: &Range<u64>| {
            let bytes = (run.end - run.start) as usize;
            let mut states = vec![0; bytes.div_ceil(rustix::param::page_size())];
            let at = mapping.wrapping_byte_add((run.start - start) as usize);
            // SAFETY: the kernel checks the address, and `states` has a byte for each page.
            match unsafe { libc::mincore(at, bytes, states.as_mut_ptr()) } {
                0 => {
                    Ok(states.iter().map(|state| if state & 1 == 0 { GONE } else { '1' }).collect::<String>())
                }
                _ => Err(Errno::AGAIN),
            }
        };
        let found = runs().map(look).collect();
        // SAFETY: nothing points into it any more.
        unsafe { munmap(mapping, length)? };
        found
    }
}
