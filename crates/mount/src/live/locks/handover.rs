//! What goes with a file lock from one holder to the next: all that its [job](crate::live::locks::jobs) wrote.

use std::{
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::{
    future::{BoxFuture, FusedFuture, FutureExt, MaybeDone, join_all, maybe_done, ready},
    stream::{self, StreamExt},
};
use parking_lot::Mutex;
use rankfs_client::file::{Access, Job};
use rankfs_fuse::INodeNo;
use rankfs_proto::{Caller, Ino, lock::HOLDERS_TIME, time::EVICT_AFTER};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use super::shared_memory::SavedUse;
use super::{
    Closers,
    shared_memory::MemoryUse,
    stale_files::StaleFile,
    unmapped_jobs::{JobWatch, Stores},
};
use crate::{
    callers::{self, Known, Unknown},
    fuse::readers::spawn_blocking,
    kernel_cache::DROPS_WAIT_FOR_WRITE_BACKS,
    live::{
        OpenFile,
        locks::jobs::{self, Process, Tenure, Writing},
        mappings::turns::WRITE_BACKS_FOR_A_RANK,
        open_files::Group,
    },
    serve::{Call, Result, Shared},
};

/// How long a grant waits for all files, before it finds out which of them its job uses.
const RENEWAL_PATIENCE: Duration = Duration::from_millis(50);
const PATIENCE_FOR_A_WRITER: Duration = Duration::from_millis(1500);
/// A grant renews no more than this for other jobs. Hundreds of grants at once would keep the mount from all other calls.
const MANY_FILES: usize = 64;
/// For one unlock. More would only take memory while they wait for their turns.
const HANDED_OVER_AT_ONCE: usize = 128;
/// For where a guess costs only a short wait.
const PROC_PATIENCE: Duration = Duration::from_millis(100);
/// For where a guess would hold up a job for strangers' files, or lose their stores.
const LONG_PROC_PATIENCE: Duration = Duration::from_secs(2);
/// For the kernel to tell of the end of an opening that nobody seems to have any more.
const RELEASE_PATIENCE: Duration = Duration::from_secs(1);
const LOOK_AT_CLOSES_EVERY: Duration = Duration::from_millis(1);
const LOOK_AT_MAPPERS_EVERY: Duration = Duration::from_millis(500);

/// What locks, on whatever file, need to know of an opening.
pub(in crate::live) struct Locking {
    pub opener_thread: u32,
    pub opener_uid: u32,
    pub closers: Mutex<Closers>,
    pub memory: MemoryUse,
    pub job: JobWatch,
    pub(in crate::live) is_writable: bool,
    /// Who opened it, if it can have a mapping that writes.
    pub mapper: Option<Process>,
    /// The file's, as it was opened.
    pub version: Option<u64>,
}

impl Locking {
    pub fn new(opener: &Call, access: Access) -> Locking {
        Locking {
            opener_thread: opener.pid,
            opener_uid: opener.caller.uid,
            closers: Mutex::default(),
            memory: MemoryUse::default(),
            job: JobWatch::default(),
            is_writable: access.write,
            mapper: (access.read && access.write).then(|| opener.process()),
            version: None,
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(in crate::live) struct SavedLocking {
    opener_thread: u32,
    opener_uid: u32,
    closers: Closers,
    memory: SavedUse,
    is_writable: bool,
    mapper: Option<Process>,
    version: Option<u64>,
}

impl Locking {
    pub fn save(&self) -> SavedLocking {
        let &Locking {
            opener_thread,
            opener_uid,
            ref closers,
            ref memory,
            is_writable,
            ref mapper,
            version,
            job: _,
        } = self;
        let (closers, memory, mapper) = (closers.lock().clone(), memory.save(), mapper.clone());
        SavedLocking { opener_thread, opener_uid, closers, memory, is_writable, mapper, version }
    }

    pub fn resume(saved: SavedLocking) -> Locking {
        let SavedLocking { opener_thread, opener_uid, closers, memory, is_writable, mapper, version } = saved;
        let (closers, memory, job) = (closers.into(), MemoryUse::resume(memory), JobWatch::default());
        Locking { opener_thread, opener_uid, closers, memory, job, is_writable, mapper, version }
    }
}

/// The job that gives up some locks.
#[derive(Clone)]
pub(in crate::live) struct Leaving {
    pub call: Call,
    pub locks: Arc<Tenures>,
}

/// Some of one file's tenures.
pub(in crate::live) struct Tenures {
    pub open: Arc<OpenFile>,
    pub tenures: Vec<Tenure>,
    /// Some call that ends them has yet to return, so nobody can count on their end.
    pub is_awaited: AtomicBool,
}

/// For as long as a `close` waits for the end of these.
pub(in crate::live) struct Awaiting<'a>(&'a Tenures);

impl Tenures {
    pub fn await_end(&self) -> Awaiting<'_> {
        self.is_awaited.store(true, Relaxed);
        Awaiting(self)
    }
}

impl Drop for Awaiting<'_> {
    fn drop(&mut self) {
        self.0.is_awaited.store(false, Relaxed);
    }
}

/// Those that a `close` has ended, for as long as their jobs are passing on.
#[derive(Default)]
pub struct Closings(Mutex<Vec<Weak<Tenures>>>);

impl Closings {
    pub(in crate::live) fn note(&self, locks: &Arc<Tenures>) {
        if !locks.tenures.is_empty() {
            let mut closings = self.0.lock();
            closings.retain(|it| it.strong_count() > 0);
            closings.push(Arc::downgrade(locks));
        }
    }

    pub(in crate::live) fn is_empty(&self) -> bool {
        self.all().is_empty()
    }

    fn all(&self) -> Vec<Arc<Tenures>> {
        self.0.lock().iter().filter_map(Weak::upgrade).collect()
    }
}

/// For one file, after a grant.
struct Renewal {
    open: Arc<OpenFile>,
    work: MaybeDone<BoxFuture<'static, ()>>,
}

impl Renewal {
    /// Lets it go on with nobody waiting, unless another of that file does so already.
    fn set_aside(self, mount: &Arc<Shared>) {
        let (mount, file) = (mount.clone(), self.open.file.handle().ino);
        if mount.open_files.stale.set_renewed_aside(file, true) == Some(false) {
            tokio::spawn(async move {
                self.work.await;
                mount.open_files.stale.set_renewed_aside(file, false);
            });
        }
    }
}

impl Leaving {
    /// A job that ends gives all its locks up at once, and each of those comes here with all its files. So many files take turns.
    /// A few do not, and so never wait behind another job's.
    async fn hand_over_stores_to(&self, files: FxHashSet<INodeNo>) -> Result<()> {
        let Shared { kernel, write_back_turns, .. } = &*self.call.mount;
        let are_many = files.len() > WRITE_BACKS_FOR_A_RANK;
        let hand_over = |id| async move {
            let turn = match kernel.handle(id) {
                Ok(file) if are_many => write_back_turns.take(file.rank).await,
                _ => None,
            };
            kernel.write_back_unlocked(id).await?;
            drop(turn);
            self.call.hand_over_stores(id).await
        };
        let outcomes = stream::iter(files).map(hand_over).buffer_unordered(HANDED_OVER_AT_ONCE);
        outcomes.fold(Ok(()), |all, one| ready(all.and(one))).await
    }
}

impl Job for Leaving {
    async fn pass_on(&self) -> Result<()> {
        let (mount, tenures) = (&self.call.mount, &self.locks.tenures);
        // The kernel tells of an opening's end in nobody's name.
        let caller = Some(self.call.process()).filter(|caller| caller.id().is_some());
        let holders: Vec<_> = tenures.iter().flat_map(Tenure::all_holders).chain(caller.clone()).collect();
        mount.killed_writes.outwait(&holders).await;
        // Stores through a mapping are in the kernel alone.
        let (open, mut written_back) = (&self.locks.open, Ok(()));
        if let Stores::Possible(seen) = mount.stores_of_job(open, &holders).await {
            written_back = self.hand_over_stores_to(mount.mapped_by(&holders).await).await;
            open.locking.job.note(seen.filter(|_| written_back.is_ok()));
        }

        let since = tenures.iter().map(|tenure| tenure.since).min();
        let is_under_lock = |writing: &Writing| since.is_some_and(|since| since <= writing.last_at);
        let writings = mount.jobs.writings(|writing| holders.iter().any(|it| writing.may_be_by_job_of(it)));
        let committed =
            join_all(writings.iter().map(async |writing| match mount.open_files.get(writing.opening) {
                Ok(open) if is_under_lock(writing) => {
                    mount.files.hand_over(writing.file, self.process()).await;
                    open.file.flush_by(self.process()).await
                }
                _ => {
                    mount.files.hand_over(writing.file, self.process()).await;
                    Ok(())
                }
            }));
        committed
            .await
            .into_iter()
            .collect::<Result<()>>()
            .and(written_back)
            .and(mount.lost_stores.check(tenures, &holders))
    }

    fn process(&self) -> Option<u32> {
        self.call.process().id()
    }
}

impl Call {
    pub(in crate::live) fn process(&self) -> Process {
        self.mount.jobs.process(self.pid, self.caller.uid)
    }

    /// For a call through a descriptor, which other processes may share.
    pub(in crate::live) fn name_process(&mut self) {
        self.caller.process = self.process().id();
    }

    /// For a `close`. If the writes are held, it waits unless its program will hear of that.
    pub(in crate::live) async fn flush_writes(&self, open: &OpenFile) -> Result<()> {
        let process = open.locking.is_writable.then(|| self.process().id()).flatten();
        let hears = async {
            (callers::is_in_close(self.pid).await && self.is_listening().await)
                || self.fails_for_room(self.pid, process).await
        };
        let flushed = self.finish_writings(open, open.file.close_by(process, hears)).await;
        if flushed.is_err() {
            self.mount.writers.note_refused(open.file.handle().ino, process);
        }
        flushed
    }

    /// Runs a flush of the opening, after which no unlock or step need wait for what its file was written so far.
    pub(in crate::live) async fn finish_writings(
        &self,
        open: &OpenFile,
        flush: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (began, flushed) = (Instant::now(), flush.await);
        let Shared { jobs, files, writers, .. } = &*self.mount;
        if flushed.is_err() && files.has_uncommitted_writes(open.file.handle().ino) {
            // Its bytes are held, and an unlock must still wait for them. No flush will come when they have landed.
            jobs.forget_writings_unless(|file| files.is_open(file) || files.has_uncommitted_writes(file));
        } else if open.locking.is_writable {
            jobs.note_flushed(open.file.handle().ino, began);
            writers.note_committed(open.file.handle().ino, began);
        }
        flushed
    }

    /// For a grant. The job may go on to read any file that it has open or mapped, and it may have had that from
    /// anybody. Few have changed, and those are soon renewed. Otherwise it is asked what it uses.
    pub(in crate::live) async fn refresh_others(&self, locked: INodeNo, holders: &[Process]) {
        let mount = &self.mount;
        let mut untried = mount.stale_files(RENEWAL_PATIENCE).await;
        untried.retain(|it| it.id != locked);
        // The kernel writes dirty pages back one by one to drop them, for as long as their job goes on storing.
        let has_strangers_stores = |id: INodeNo| {
            mount.kernel.may_have_stores(id)
                && !mount
                    .open_files
                    .all_in(Group::Mappers(id.0))
                    .iter()
                    .any(|it| it.locking.was_opened_to_store_by(holders))
        };
        let is_worth_a_try = |it: &mut StaleFile| !it.is_renewed_aside && !has_strangers_stores(it.id);
        let are_many = untried.len() > MANY_FILES;
        let tried = untried.extract_if(.., |it| !are_many && is_worth_a_try(it));
        let mut renewals: Vec<_> = tried.filter_map(|it| self.renewal(it.ino)).collect();
        if !renewals.is_empty() {
            _ = timeout(RENEWAL_PATIENCE, join_all(renewals.iter_mut().map(|it| &mut it.work))).await;
            renewals.retain(|it| !it.work.is_terminated());
        }
        if renewals.is_empty() && untried.is_empty() {
            return;
        }
        let used = look_at_job(holders, LONG_PROC_PATIENCE, callers::files_in_use).await;
        let used: Option<FxHashSet<_>> = used.ok().map(|files| files.into_iter().collect());
        let is_used = |ino: Ino, id: INodeNo| {
            used.as_ref().is_none_or(|it| it.contains(&ino.shown()) || it.contains(&id.0))
        };
        renewals
            .extract_if(.., |it| !is_used(it.open.file.handle().ino, it.open.id))
            .for_each(|it| it.set_aside(mount));
        renewals.extend(
            untried.extract_if(.., |it| is_used(it.ino, it.id)).filter_map(|it| self.renewal(it.ino)),
        );
        // So that later grants are spared the look.
        let others = untried.extract_if(.., is_worth_a_try).take(MANY_FILES);
        others.filter_map(|it| self.renewal(it.ino)).for_each(|it| it.set_aside(mount));
        join_all(renewals.into_iter().map(|it| self.finish_renewal(it, holders))).await;
    }

    /// None if the file has been closed.
    fn renewal(&self, file: Ino) -> Option<Renewal> {
        let (call, open) = (self.clone(), self.mount.open_files.any_in(Group::Renewed(file))?);
        let (file, id) = (open.file.handle(), open.id);
        let work = async move {
            let Shared { client, kernel, open_files, .. } = &*call.mount;
            let renewing = async {
                let version = client.core(&Caller::root(), file).await?.version;
                let pages = call.pages(id);
                if kernel.has_readers(id) {
                    pages.renew(call.pid).await
                } else {
                    pages.rule_out_old_ends().await
                }
                .map(|()| version)
            };
            match renewing.await {
                Ok(version) => open_files.stale.note_renewed(file, version),
                Err(_) if kernel.has_readers(id) => _ = kernel.drop_all_pages(id).await,
                Err(_) => {}
            }
        };
        Some(Renewal { open, work: maybe_done(work.boxed()) })
    }

    /// A job that merely has the file open need not wait for a rank that is down: once the pages are gone, each of its reads would.
    /// But a mapping ends at the size that the kernel has, and asks nothing beyond that.
    async fn finish_renewal(&self, mut renewal: Renewal, holders: &[Process]) {
        let (mount, open) = (&self.mount, renewal.open.clone());
        // For a file that is only written, it merely spares io_uring an EAGAIN. A silent rank may still count as connected.
        if !mount.kernel.has_readers(open.id) {
            _ = timeout(PATIENCE_FOR_A_WRITER, &mut renewal.work).await;
            return;
        }
        while mount.client.is_connected_for(open.file.handle()) {
            if timeout(RENEWAL_PATIENCE, &mut renewal.work).await.is_ok() {
                return;
            }
        }
        if mount.kernel.may_have_pages(open.id) {
            if mount.inodes_mapped_by(holders).await.is_none_or(|mapped| open.is_among(&mapped)) {
                return renewal.work.await;
            }
            self.pages(open.id).sweep_all().await;
        }
        renewal.set_aside(mount);
    }
}

impl Locking {
    /// Whether that process opened it to store to, and nobody has closed a descriptor of it.
    pub fn is_only_of(&self, pid: u32) -> bool {
        self.mapper.as_ref().is_some_and(|mapper| mapper.id() == Some(pid)) && self.closers.lock().is_empty()
    }

    pub fn was_opened_to_store_by(&self, holders: &[Process]) -> bool {
        self.mapper.as_ref().is_some_and(|mapper| holders.iter().any(|holder| mapper.is_in_job_of(holder)))
    }
}

impl OpenFile {
    /// `/proc` may show either of its numbers.
    pub(in crate::live) fn is_among(&self, inodes: &FxHashSet<u64>) -> bool {
        [self.file.handle().ino.shown(), self.id.0].iter().any(|ino| inodes.contains(ino))
    }
}

/// What `look` finds in each of the job's processes. It is unknown if that cannot be had from one of them in time, however
/// many they are.
async fn look_at_job<T: Send + 'static>(
    holders: &[Process],
    patience: Duration,
    look: impl Fn(u32) -> Known<Vec<T>> + Send + 'static,
) -> Known<Vec<T>> {
    let holders = holders.to_vec();
    let (tell, mut told) = mpsc::unbounded_channel();
    let looking = spawn_blocking(move || {
        let look_at = |pid| tell.send(look(callers::living_thread(pid)?)?).map_err(|_| Unknown::Failed);
        jobs::members(&holders)?.into_iter().try_for_each(look_at)
    });
    let mut found = Vec::new();
    while let Some(more) = timeout(patience, told.recv()).await.map_err(|_| Unknown::Failed)? {
        found.extend(more);
    }
    looking.await.map_err(|_| Unknown::Failed)?.map(|()| found)
}

impl Shared {
    /// Returns once the file has no lock that a `close` has ended. The kernel tells of that only after the `close` has
    /// returned, but `/proc` shows at once that the descriptor has gone.
    pub(in crate::live) async fn finish_closes(&self, file: Ino) {
        let began = Instant::now();
        for tenure in self.jobs.tenures(file, |it| it.closed_at.is_some()) {
            if self.is_still_open(&tenure).await {
                continue;
            }
            let is_it = |it: &Tenure| it.opening == tenure.opening && it.closed_at.is_some();
            while began.elapsed() < RELEASE_PATIENCE && !self.jobs.tenures(file, is_it).is_empty() {
                sleep(LOOK_AT_CLOSES_EVERY).await;
            }
            // Somebody has it whom the mount cannot find.
            self.jobs.change_tenures(file, is_it, |it| _ = it.closed_at.take_if(|at| *at < began));
        }
        let mut closings = self.closings.all();
        // A `close` that is still under way may be waiting for its owner's request, and that for the asker's answer.
        closings.retain(|it| it.open.file.handle().ino == file && !it.is_awaited.load(Relaxed));
        let closings: Vec<_> = closings.into_iter().map(|it| Arc::downgrade(&it)).collect();
        while began.elapsed() < HOLDERS_TIME && closings.iter().any(|it| it.strong_count() > 0) {
            sleep(LOOK_AT_CLOSES_EVERY).await;
        }
    }

    /// Whether it needs no waiting for, since it has no lock or one of its job's processes surely has its opening.
    async fn is_still_open(&self, tenure: &Tenure) -> bool {
        let Ok(open) = self.open_files.get(tenure.opening) else { return false };
        if !open.file.owner_holds_any(tenure.lock) {
            return true;
        }
        let is_jobs = |it: &OpenFile| {
            tenure.speaks_for(&self.jobs.process(it.locking.opener_thread, it.locking.opener_uid))
        };
        let openings = self.open_files.all_in(Group::File(open.file.handle().ino));
        let others = openings.iter().filter(|it| !Arc::ptr_eq(it, &open) && is_jobs(it)).count();
        let (device, shown) = (self.kernel.device().to_owned(), self.kernel.id(open.file.handle().ino).0);
        let count = move |pid| Ok(vec![callers::uses_of(pid, &device, shown)?]);
        let holders: Vec<_> = tenure.all_holders().collect();
        let uses = timeout(PROC_PATIENCE, look_at_job(&holders, PROC_PATIENCE, count)).await;
        uses.into_iter().flatten().flatten().any(|uses| uses > others)
    }

    /// After `umount -f` every request fails, but a job can still read the pages that the kernel has. So its locks stay while it
    /// has any of the mount's files. If that is unknown, they stay as long as a dead node's would.
    pub async fn outwait_mappers(&self) {
        let began = Instant::now();
        while self.open_files.unsealed().into_iter().any(|id| self.kernel.may_have_pages(id)) {
            let mut tenures = self.jobs.all_tenures();
            tenures.retain(|it| {
                self.open_files.get(it.opening).is_ok_and(|open| open.file.owner_holds_any(it.lock))
            });
            let holders: Vec<_> = tenures.iter().flat_map(Tenure::all_holders).collect();
            let device = self.kernel.device().to_owned();
            let look = move |pid| Ok(vec![callers::has_a_file_on(pid, &device)?]);
            match look_at_job(&holders, Duration::MAX, look).await {
                Ok(have_files) if !have_files.contains(&true) => return,
                Err(Unknown::Hidden) if began.elapsed() > EVICT_AFTER => return,
                _ => sleep(LOOK_AT_MAPPERS_EVERY).await,
            }
        }
    }

    /// The numbers of this mount's files that the holders' job has a shared mapping of. None if that cannot be seen.
    pub(in crate::live) async fn inodes_mapped_by(&self, holders: &[Process]) -> Option<FxHashSet<u64>> {
        let mappings = look_at_job(holders, LONG_PROC_PATIENCE, callers::mappings_of_program).await.ok()?;
        Some(mappings.iter().filter(|it| it.device == self.kernel.device()).map(|it| it.ino).collect())
    }

    /// The files that these holders' job may have stored to: those that it opened, and those that any of its processes is
    /// seen to have mapped.
    async fn mapped_by(&self, holders: &[Process]) -> FxHashSet<INodeNo> {
        let with_pages = self.kernel.mappable_files_with_pages().into_iter();
        let mut files: Vec<_> =
            with_pages.flat_map(|id| self.open_files.all_in(Group::Mappers(id.0))).collect();
        let own = files.iter().filter(|open| open.locking.was_opened_to_store_by(holders));
        let mut found: FxHashSet<_> = own.map(|open| open.id).collect();
        files.retain(|open| !found.contains(&open.id));
        if files.is_empty() {
            return found;
        }
        if let Some(mut mapped) = self.inodes_mapped_by(holders).await {
            // Whoever is reading an exiting process's memory in `/proc` keeps its mappings, which no longer show, beyond its end.
            let has_ended = |holder: &Process| {
                holder.id().is_some_and(|id| !callers::exists(id) || callers::has_no_code(id) != Ok(false))
            };
            if !*DROPS_WAIT_FOR_WRITE_BACKS || holders.iter().any(has_ended) {
                mapped.extend(self.may_have_unmapped(holders, &files).await);
            }
            files.retain(|open| open.is_among(&mapped));
        }
        found.extend(files.iter().map(|open| open.id));
        found
    }

    /// Before Linux 6.16, `munmap` does not wait for its write-backs. So a job's stores may still be on their way to any file
    /// that it has open, or may have inherited and closed.
    async fn may_have_unmapped(&self, holders: &[Process], files: &[Arc<OpenFile>]) -> Vec<u64> {
        let has_open = look_at_job(holders, LONG_PROC_PATIENCE, callers::open_files).await;
        let has_open: Known<FxHashSet<_>> = has_open.map(|files| files.into_iter().collect());
        let is_inherited = |opener: &Process| holders.iter().any(|holder| holder.may_be_in_job_of(opener));
        let may_have = |open: &&Arc<OpenFile>| {
            open.locking.mapper.as_ref().is_some_and(is_inherited)
                || has_open.as_ref().map_or(true, |files| open.is_among(files))
        };
        files.iter().filter(may_have).map(|open| open.id.0).collect()
    }
}
