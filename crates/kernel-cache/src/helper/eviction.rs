//! The helper's side of an [eviction](crate::pages).
//!
//! The helper itself never maps the file. Unmapping it would write its dirty pages back with the address space locked, and no thread
//! could start until their rank had answered.

use std::{
    ops::Range,
    os::fd::{AsRawFd, OwnedFd},
    ptr::null_mut,
};

use nix::{
    sched::{CloneFlags, clone},
    sys::wait::{WaitStatus, waitpid},
};
use rustix::{
    fs::{Advice, fadvise},
    io::{Errno, Result},
    mm::{MapFlags, ProtFlags, mmap, mmap_anonymous, munmap},
    param::page_size,
};
use serde::{Deserialize, Serialize};

/// It is the same on every architecture.
const SYS_CACHESTAT: libc::c_long = 451;
const CHILDS_STACK_BYTES: usize = 64 << 10;

/// Ranges of whole pages.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Eviction {
    pub evicted: Vec<Range<u64>>,
    pub looked_for: Vec<Range<u64>>,
}

impl Eviction {
    /// Returns which pages of both lists the kernel has afterwards.
    pub fn run(&self, file: &OwnedFd) -> Result<Vec<bool>> {
        for run in &self.evicted {
            fadvise(file, run.start, (run.end - run.start).try_into().ok(), Advice::DontNeed)?;
        }
        let mut resident = Vec::new();
        match self.runs().try_for_each(|run| look_by_counts(file, run.clone(), &mut resident)) {
            Ok(()) => Ok(resident),
            Err(_) => self.look_in_a_child(file),
        }
    }

    fn runs(&self) -> impl Iterator<Item = &Range<u64>> {
        self.evicted.iter().chain(&self.looked_for)
    }

    /// Before Linux 6.5 only a mapping shows which pages are there.
    #[allow(unsafe_code, reason = "mappings, a child process, and a call that neither rustix nor nix binds")]
    fn look_in_a_child(&self, file: &OwnedFd) -> Result<Vec<bool>> {
        let (page_bytes, bytes_of) = (page_size(), |run: &Range<u64>| (run.end - run.start) as usize);
        let start = self.runs().map(|run| run.start).min().unwrap_or(0);
        let length = bytes_of(&(start..self.runs().map(|run| run.end).max().unwrap_or(0)));
        let count = self.runs().map(bytes_of).sum::<usize>() / page_bytes;
        // SAFETY: the mapping is new.
        let states = unsafe {
            mmap_anonymous(null_mut(), count, ProtFlags::READ | ProtFlags::WRITE, MapFlags::SHARED)?
        };
        let look = || {
            // SAFETY: the mapping is new, and is never read.
            let mapping =
                unsafe { mmap(null_mut(), length, ProtFlags::empty(), MapFlags::SHARED, file, start) };
            let (Ok(mapping), mut next) = (mapping, states.cast::<u8>()) else { return 1 };
            for run in self.runs() {
                let at = mapping.wrapping_byte_add((run.start - start) as usize);
                // SAFETY: the kernel checks the address, and `states` has a byte for each page of each run.
                if unsafe { libc::mincore(at, bytes_of(run), next) } != 0 {
                    return 1;
                }
                next = next.wrapping_add(bytes_of(run) / page_bytes);
            }
            0
        };
        // With copies of the descriptors, the child would keep other errands' files open.
        let (mut stack, flags) = (vec![0; CHILDS_STACK_BYTES], CloneFlags::CLONE_FILES);
        // SAFETY: the child has its own copy of the memory, and makes only system calls, which take no lock of this process's.
        let child = unsafe { clone(Box::new(look), &mut stack, flags, Some(libc::SIGCHLD)) };
        let resident = match child.and_then(|child| waitpid(child, None)) {
            // SAFETY: the child has ended, so nothing else uses these bytes.
            Ok(WaitStatus::Exited(_, 0)) => {
                Ok(unsafe { std::slice::from_raw_parts(states.cast::<u8>(), count) }
                    .iter()
                    .map(|state| state & 1 != 0)
                    .collect())
            }
            _ => Err(Errno::NOMEM),
        };
        // SAFETY: nothing points into it any more.
        unsafe { munmap(states, count)? };
        resident
    }
}

/// `cachestat` only counts the pages in a range. Most runs have all or none, and any other is halved.
#[allow(unsafe_code, reason = "neither rustix nor nix binds this call")]
fn look_by_counts(file: &OwnedFd, run: Range<u64>, resident: &mut Vec<bool>) -> nix::Result<()> {
    let (page_bytes, range, mut counts) = (page_size() as u64, [run.start, run.end - run.start], [0u64; 5]);
    // SAFETY: the two arrays are laid out as `struct cachestat_range` and `struct cachestat` are.
    nix::errno::Errno::result(unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), range.as_ptr(), counts.as_mut_ptr(), 0)
    })?;
    let (pages, cached) = (range[1] / page_bytes, counts[0]);
    if cached == 0 || cached >= pages {
        resident.extend(std::iter::repeat_n(cached > 0, pages as usize));
        return Ok(());
    }
    let middle = run.start + pages / 2 * page_bytes;
    look_by_counts(file, run.start..middle, resident)?;
    look_by_counts(file, middle..run.end, resident)
}

#[test]
fn a_child_and_the_counts_find_the_pages_that_are_there() {
    use std::os::unix::fs::FileExt;
    // In memory, a hole has no page, and advice drops none.
    let file = rustix::fs::memfd_create("pages", rustix::fs::MemfdFlags::CLOEXEC).unwrap();
    let (file, page) = (std::fs::File::from(file), page_size() as u64);
    let has = |number: &u64| [2, 3, 6, 11, 15].contains(number);
    (0..16).filter(has).for_each(|number| file.write_all_at(b"x", number * page).unwrap());
    let eviction = Eviction {
        evicted: vec![5 * page..8 * page, 10 * page..16 * page],
        looked_for: vec![page..4 * page, 8 * page..9 * page],
    };
    let wanted: Vec<_> = (5..8).chain(10..16).chain(1..4).chain(8..9).map(|number| has(&number)).collect();
    let file = OwnedFd::from(file);
    assert_eq!([eviction.run(&file), eviction.look_in_a_child(&file)], [Ok(wanted.clone()), Ok(wanted)]);
}
