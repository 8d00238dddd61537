//! What goes with a file lock from one holder to the next: all that its [job](crate::jobs) wrote, and nothing once it is lost.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use fuser::INodeNo;
use futures::future::join_all;
use parking_lot::Mutex;
use rankfs_client::file::{Access, Job};
use rankfs_proto::Errno;
use rustc_hash::FxHashSet;
use tokio::{
    sync::broadcast::error::RecvError,
    time::{sleep, timeout},
};

use super::{OpenFile, locks::Closers};
use crate::{
    jobs::{Process, Tenure, Writing},
    process,
    serve::{Call, Result, Shared},
};

/// How long a grant waits for the rank of a file that its job may never have used.
const RANK_PATIENCE: Duration = Duration::from_millis(50);
/// And then for the kernel to drop that file's pages, which it cannot while somebody waits to read one.
const DROP_PATIENCE: Duration = Duration::from_millis(150);
/// A process's mappings cannot be read while it is in `execve`, which may be waiting for this very unlock.
const PROC_PATIENCE: Duration = Duration::from_millis(100);

/// What locks, on whatever file, need to know of an opening.
pub(super) struct Locking {
    pub opener_thread: u32,
    pub opener_uid: u32,
    pub closers: Mutex<Closers>,
    is_readable: bool,
    is_writable: bool,
    /// Who opened it, if it can have a mapping that writes.
    mapper: Option<Process>,
    is_dropping_pages: AtomicBool,
}

impl Locking {
    pub fn new(opener: &Call, access: Access) -> Locking {
        Locking {
            opener_thread: opener.pid,
            opener_uid: opener.caller.uid,
            closers: Mutex::default(),
            is_readable: access.read,
            is_writable: access.write,
            mapper: (access.read && access.write).then(|| opener.process()),
            is_dropping_pages: AtomicBool::new(false),
        }
    }
}

/// The job that gives up some locks.
#[derive(Clone)]
pub(super) struct Leaving {
    pub call: Call,
    pub locks: Arc<Tenures>,
}

/// Some of one file's tenures.
pub(super) struct Tenures {
    pub open: Arc<OpenFile>,
    pub tenures: Vec<Tenure>,
}

/// Those that a `close` has ended, for as long as their jobs are passing on.
#[derive(Default)]
pub struct Closings(Mutex<Vec<Weak<Tenures>>>);

impl Closings {
    pub(super) fn note(&self, locks: &Arc<Tenures>) {
        if !locks.tenures.is_empty() {
            let mut closings = self.0.lock();
            closings.retain(|it| it.strong_count() > 0);
            closings.push(Arc::downgrade(locks));
        }
    }

    fn holders_of_lost_locks(&self) -> Vec<Process> {
        let closings: Vec<_> = self.0.lock().iter().filter_map(Weak::upgrade).collect();
        let lost = closings.iter().flat_map(|it| {
            it.tenures.iter().filter(|tenure| it.open.file.owner_has_lost_exclusive(tenure.lock))
        });
        lost.flat_map(|tenure| tenure.holders.clone()).collect()
    }
}

impl Job for Leaving {
    async fn pass_on(&self) -> Result<()> {
        let (mount, tenures) = (&self.call.mount, &self.locks.tenures);
        let mut holders: Vec<_> = tenures.iter().flat_map(|it| it.holders.iter().cloned()).collect();
        // The kernel tells of an opening's end in nobody's name.
        holders.extend(Some(self.call.process()).filter(|caller| caller.id().is_some()));
        // Stores through a mapping are in the kernel alone, which writes a page back before it drops it.
        let drops = mount.mapped_by(&holders).await.into_iter().map(|id| mount.kernel.drop_all_pages(id));
        let written_back: Result<()> = join_all(drops).await.into_iter().collect();

        let since = tenures.iter().map(|tenure| tenure.since).min();
        let is_under_lock = |writing: &Writing| since.is_some_and(|since| since <= writing.last_at);
        // A scheduler with a lock of its own must not wait for what its tasks wrote before.
        let writings = mount.jobs.writings(|writing| {
            let is_in_job = if is_under_lock(writing) { Process::is_or_descends_from } else { Process::is };
            holders.iter().any(|holder| is_in_job(&writing.writer, holder))
        });
        let committed =
            join_all(writings.iter().map(async |writing| match mount.open_files.get(writing.opening) {
                Ok(open) if is_under_lock(writing) => open.file.flush().await,
                _ => {
                    mount.files.commit(writing.file).await;
                    Ok(())
                }
            }));
        committed.await.into_iter().collect::<Result<()>>().and(written_back)
    }
}

impl Call {
    pub(super) fn process(&self) -> Process {
        self.mount.jobs.process(self.pid, self.caller.uid)
    }

    /// For a call through a descriptor, which other processes may share.
    pub(super) fn name_process(&mut self) {
        self.caller.process = self.process().id();
    }

    /// Flushes the opening, after which no unlock need wait for what its file was written so far.
    pub(super) async fn flush_writes(&self, open: &OpenFile) -> Result<()> {
        let process = open.locking.is_writable.then(|| self.process().id()).flatten();
        let (began, flushed) = (Instant::now(), open.file.flush_by(process).await);
        if open.locking.is_writable {
            self.mount.jobs.note_flushed(open.file.handle().ino, began);
        }
        flushed
    }

    /// Refuses a change by a job that believes in an exclusive lock which has gone, whatever file that lock is on.
    pub fn check_job(&self) -> Result<()> {
        let is_callers = |holder| self.process().is_or_descends_from(holder);
        if self.mount.holders_of_lost_locks().iter().any(is_callers) { Err(Errno::Io) } else { Ok(()) }
    }

    /// The same for a write-back, which comes in nobody's name.
    pub(super) async fn check_mappers(&self, open: &OpenFile) -> Result<()> {
        let holders =
            [self.mount.holders_of_lost_locks(), self.mount.closings.holders_of_lost_locks()].concat();
        if holders.is_empty() || !self.mount.mapped_by(&holders).await.contains(&open.id) {
            return Ok(());
        }
        tracing::warn!(ino = %open.file.handle().ino, "stores through a mapping were lost with their job's lock");
        Err(Errno::Io)
    }

    /// For a grant. The job may go on to read any file that it has open, and it may have inherited that from its
    /// user's other processes, or from root's.
    pub(super) async fn refresh_others(&self, locked: &OpenFile) {
        let mut files = self.mount.open_files.filter(|open| {
            open.locking.is_readable
                && !open.is_sealed
                && open.id != locked.id
                && [0, self.caller.uid].contains(&open.locking.opener_uid)
        });
        files.sort_unstable_by_key(|open| open.id);
        join_all(files.chunk_by(|one, next| one.id == next.id).map(|openings| self.refresh_other(openings)))
            .await;
    }

    /// The file's rank may be down, and the job may have nothing to do with it. Then the kernel drops the pages without
    /// asking, so that only those who do read it wait.
    async fn refresh_other(&self, openings: &[Arc<OpenFile>]) {
        let (mount, open) = (&self.mount, &openings[0]);
        let silence = async {
            while timeout(RANK_PATIENCE, mount.client.core(&self.caller, open.file.handle())).await.is_ok() {
                sleep(RANK_PATIENCE).await;
            }
            let caller = self.process();
            if openings.iter().any(|open| {
                mount.jobs.process(open.locking.opener_thread, open.locking.opener_uid).is(&caller)
            }) {
                std::future::pending().await
            }
        };
        let is_fresh = tokio::select! {
            biased;
            refreshed = self.refresh(open) => refreshed.is_ok(),
            () = silence => false,
        };
        if !is_fresh {
            _ = timeout(DROP_PATIENCE, mount.drop_pages_aside(open.clone())).await;
        }
    }
}

impl Shared {
    /// Those who believe in an exclusive lock that has gone.
    fn holders_of_lost_locks(&self) -> Vec<Process> {
        let is_lost = |tenure: &Tenure| {
            self.open_files
                .get(tenure.opening)
                .is_ok_and(|open| open.file.owner_has_lost_exclusive(tenure.lock))
        };
        let tenures =
            self.files.with_lost_locks().into_iter().flat_map(|file| self.jobs.tenures(file, |_| true));
        tenures.filter(is_lost).flat_map(|tenure| tenure.holders).collect()
    }

    /// The files that these holders' job may have stored to: those that it opened, which any of its processes may have
    /// mapped, and those that it is seen to have mapped.
    async fn mapped_by(&self, holders: &[Process]) -> FxHashSet<INodeNo> {
        let mut files = self.open_files.filter(|open| open.locking.mapper.is_some());
        files.retain(|open| self.kernel.may_have_pages(open.id));
        let is_in_job = |it: &Process| holders.iter().any(|holder| it.is_or_descends_from(holder));
        let (own, mut others): (Vec<_>, Vec<_>) =
            files.into_iter().partition(|open| open.locking.mapper.as_ref().is_some_and(is_in_job));
        let openers = own.iter().filter_map(|open| open.locking.mapper.as_ref());
        let processes: FxHashSet<_> = holders.iter().chain(openers).map(Process::id).collect();
        let (mut mapped, mut is_unsure) = (FxHashSet::default(), false);
        for id in processes.into_iter().filter(|_| !others.is_empty()) {
            match timeout(PROC_PATIENCE, process::shared_mappings(id)).await {
                Ok(Some(mappings)) => {
                    let here = mappings.iter().filter(|mapping| mapping.device == self.kernel.device());
                    mapped.extend(here.map(|mapping| mapping.ino));
                }
                _ => is_unsure = true,
            }
        }
        let is_users = |open: &OpenFile| holders.iter().any(|holder| holder.uid == open.locking.opener_uid);
        others.retain(|open| {
            [open.file.handle().ino.0, open.id.0].iter().any(|ino| mapped.contains(ino))
                || (is_unsure && is_users(open))
        });
        own.iter().chain(&others).map(|open| open.id).collect()
    }

    /// It goes on if nobody waits for it. It takes a thread, so an opening has only one at a time.
    fn drop_pages_aside(self: &Arc<Self>, open: Arc<OpenFile>) -> tokio::task::JoinHandle<()> {
        let mount = self.clone();
        tokio::spawn(async move {
            if !open.locking.is_dropping_pages.swap(true, Relaxed) {
                _ = mount.kernel.drop_all_pages(open.id).await;
                open.locking.is_dropping_pages.store(false, Relaxed);
            }
        })
    }

    /// A read under a lost lock must fail, and one that the kernel can answer by itself would not.
    pub fn drop_pages_of_lost_locks(self: &Arc<Self>) {
        let (mount, mut ends): (Weak<Shared>, _) = (Arc::downgrade(self), self.client.session_ends());
        tokio::spawn(async move {
            while !matches!(ends.recv().await, Err(RecvError::Closed))
                && let Some(mount) = mount.upgrade()
            {
                let lost: FxHashSet<_> = mount.files.with_lost_locks().into_iter().collect();
                let files = mount.open_files.filter(|open| lost.contains(&open.file.handle().ino));
                files.into_iter().for_each(|open| drop(mount.drop_pages_aside(open)));
            }
        });
    }
}
