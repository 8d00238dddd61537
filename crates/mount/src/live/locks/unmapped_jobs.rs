//! Sparing an unlock the write-back of files that its job has never mapped.
//!
//! FUSE tells of no `mmap`, so any file that is open for reading and writing may have stores. Having the kernel write those back
//! takes milliseconds, and SQLite unlocks twice for each query. But most such jobs are one process with no mapping at all. Once
//! that has been seen, and all has been written back, it can store nothing without a page fault or a child, and `/proc` counts both.

use std::sync::Arc;

use parking_lot::Mutex;

use crate::{
    callers,
    fuse::readers::spawn_blocking,
    kernel_cache::DROPS_WAIT_FOR_WRITE_BACKS,
    live::{
        OpenFile,
        locks::jobs::{self, Process},
        open_files::Group,
    },
    serve::Shared,
};

/// A job that unlocks no more often than this is not worth the look.
const UNLOCKS_BEFORE_A_LOOK: u32 = 4;
/// Each thread has a list of children of its own, which is read at every unlock.
const MOST_THREADS: usize = 64;

/// What is known of the job that unlocks through one opening.
#[derive(Default)]
pub(in crate::live) struct JobWatch(Mutex<(u32, Option<Arc<Unmapped>>)>);

/// A process that was its whole job, and had none of the mount's files mapped to store to.
pub(in crate::live) struct Unmapped {
    pid: u32,
    threads: Vec<u32>,
    counts: Counts,
}

#[derive(Clone, Copy, PartialEq)]
struct Counts {
    faults: u64,
    /// Those of the children that it has waited for.
    childrens_faults: u64,
    threads: u64,
    started: u64,
}

pub(in crate::live) enum Stores {
    None,
    /// With what to [note](JobWatch::note) once they have been written back.
    Possible(Option<Unmapped>),
}

impl JobWatch {
    pub fn note(&self, seen: Option<Unmapped>) {
        self.0.lock().1 = seen.map(Arc::new);
    }
}

impl Shared {
    pub(in crate::live) async fn stores_of_job(&self, open: &OpenFile, holders: &[Process]) -> Stores {
        let files = self.kernel.mappable_files_with_pages();
        if files.is_empty() {
            return Stores::None;
        }
        let watch = &open.locking.job;
        let (unlocks, known) = {
            let mut watched = watch.0.lock();
            watched.0 = watched.0.saturating_add(1);
            watched.clone()
        };
        // Whoever has closed a copy of a descriptor may have left its file to a process that no longer shows as the job's.
        let mut openings = files.into_iter().flat_map(|id| self.open_files.all_in(Group::Mappers(id.0)));
        let pid = holders.first().and_then(Process::id).filter(|&pid| {
            unlocks > UNLOCKS_BEFORE_A_LOOK
                && holders.iter().all(|holder| holder.id() == Some(pid))
                && openings
                    .all(|it| !it.locking.was_opened_to_store_by(holders) || it.locking.is_only_of(pid))
                && callers::has_no_code(pid) == Ok(false)
        });
        let Some(pid) = pid else { return Stores::Possible(None) };
        let known = known.filter(|known| known.pid == pid);
        let new_faults = known.as_ref().and_then(|known| known.new_faults());
        if new_faults == Some(0) {
            return Stores::None;
        }
        // Finding a job's members reads the children of all its ancestors' threads.
        let (holders, device) =
            (new_faults.is_none().then(|| holders.to_vec()), self.kernel.device().to_owned());
        let seen =
            spawn_blocking(move || Unmapped::look(pid, holders.as_deref(), &device)).await.ok().flatten();
        // Any mapping in between has been ended by the thread that now unlocks, which waited there for its write-back.
        let has_only_faulted = known.zip(seen.as_ref()).is_some_and(|(then, now)| {
            now.counts.threads == 1 && now.counts == Counts { faults: now.counts.faults, ..then.counts }
        });
        if has_only_faulted && *DROPS_WAIT_FOR_WRITE_BACKS {
            watch.note(seen);
            return Stores::None;
        }
        Stores::Possible(seen)
    }
}

impl Unmapped {
    /// With no `holders`, it is known to be alone.
    fn look(pid: u32, holders: Option<&[Process]>, device: &str) -> Option<Unmapped> {
        let (counts, threads) = (Counts::of(pid)?, callers::threads(pid).ok()?);
        let is_alone = threads.len() <= MOST_THREADS
            && holders.is_none_or(|it| jobs::members(it).is_ok_and(|job| job.len() == 1));
        // One that is read-only now may have been writable.
        let is_unmapped =
            is_alone && callers::read_shared_mappings(pid).ok()?.iter().all(|it| it.device != device);
        is_unmapped.then_some(Unmapped { pid, threads, counts })
    }

    /// None if anything else has changed. It never blocks. A child that ends between the two looks shows in the second.
    fn new_faults(&self) -> Option<u64> {
        let is_childless = |&thread: &u32| callers::is_surely_childless(self.pid, thread);
        let now = self.threads.iter().all(is_childless).then(|| Counts::of(self.pid))??;
        now.faults
            .checked_sub(self.counts.faults)
            .filter(|_| now == Counts { faults: now.faults, ..self.counts })
    }
}

impl Counts {
    /// None also if its children could end uncounted, or its first thread has ended, after which `/proc` shows no mappings.
    fn of(pid: u32) -> Option<Counts> {
        let mut line = [0; 1024];
        let length = callers::read_stat(pid, &mut line)?;
        let after_name = line[..length].rsplit(|&byte| byte == b')').next()?;
        let fields: Vec<_> = str::from_utf8(after_name).ok()?.split_ascii_whitespace().collect();
        // As proc_pid_stat(5) numbers them.
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let is_hidden = field(33)? & 1 << (libc::SIGCHLD - 1) != 0 || field(23)? == 0;
        let counts = Counts {
            faults: field(10)? + field(12)?,
            childrens_faults: field(11)? + field(13)?,
            threads: field(20)?,
            started: field(22)?,
        };
        (!is_hidden).then_some(counts)
    }
}
