//! Running requests. One that the cache can answer is finished on the thread that read it. Any other
//! becomes a task, so a takeover can hold up any number of calls and no thread. The runtime should have one
//! thread: that reads the rank's answer and replies to the kernel.

use std::{
    future::ready,
    pin::Pin,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicUsize, Ordering::SeqCst},
        mpsc,
    },
    time::Duration,
};

use futures::{FutureExt, future::Either};
use parking_lot::Mutex;
use rankfs_client::{Client, file::Files};
use rankfs_fuse::{Gate, INodeNo, Opcode, Request};
use rankfs_net::Threads;
use rankfs_proto::{Caller, Core, Errno, Handle, Kind, access::READ, load::Thread};
use tokio::sync::oneshot;

use crate::{
    Options, Traits,
    callers::{
        self,
        kills::{Fate, Kills},
        mount_points::MountPoints,
    },
    fuse::{
        answer::{Answer, Fail},
        attach::canary::Canary,
    },
    groups::{Groups, RecentGroups},
    handles::Handles,
    kernel_cache::{Kernel, PageCache, Pages, names::loans::Loans},
    live::{
        BoundEntries, Closings, DirectoryLocks, KilledWrites, ListingShares, LockWaits, LostStores,
        OpenDirectory, OpenFiles, Rehearsals, Streams, WriteBackTurns,
        leavers::{Writers, is_a_step},
        locks::jobs::Jobs,
    },
    options::Atimes,
    outsiders::Shortcomings,
    rate_limits::Turns,
    sealed::Sealed,
    snapshots::{Past, is_past},
    succession::{Intake, Parts},
};

pub type Result<T> = std::result::Result<T, Errno>;

const BULK_BYTES: u32 = 128 << 10;
const BULK_THREADS: usize = 4;

/// What becomes of a waiting operation if its caller is killed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum IfKilled {
    /// It runs to its end before it is answered, because it is not that process's own. A process whose mapped pages
    /// are being written back must stay, or they could land on top of what its rerun writes.
    Finish,
    /// The caller is let go and the operation is dropped, which tells the client to let nothing of it land on top of
    /// what others write later. If it has sent a change, the caller stays until that is answered or can no longer be made.
    Abandon,
}

impl IfKilled {
    /// The fates of its thread at which an operation is dropped. An exit or an `execve` ends a program's other threads, but its job
    /// lives, and counts on all that it has written. So what may be passing bytes on is dropped only if the whole job is killed.
    fn lets_go(self, opcode: Opcode) -> &'static [Fate] {
        use Opcode::{Fallocate, Flush, Fsync, Setlk, Setlkw, Write};
        match (self, opcode) {
            (IfKilled::Finish, _) => &[],
            (_, Write | Fallocate | Flush | Fsync | Setlk | Setlkw) => &[Fate::IsKilled],
            _ => &[Fate::IsKilled, Fate::IsCutShort],
        }
    }
}

/// All that a mount knows.
pub struct Shared {
    pub client: Client,
    pub files: Files,
    pub kernel: Arc<Kernel>,
    pub canary: Canary,
    pub page_cache: Arc<PageCache>,
    /// The kernel's checks of permissions go by access control lists.
    pub kernel_checks_acls: bool,
    pub hides_groups: bool,
    pub is_root_squashed: bool,
    pub open_files: OpenFiles,
    pub streams: Streams,
    pub open_directories: Handles<OpenDirectory>,
    pub listing_shares: ListingShares,
    pub lock_waits: LockWaits,
    pub jobs: Jobs,
    pub writers: Writers,
    pub turns: Turns,
    pub rehearsals: Rehearsals,
    pub bound_entries: BoundEntries,
    pub closings: Closings,
    pub write_back_turns: WriteBackTurns,
    pub lost_stores: LostStores,
    pub killed_writes: KilledWrites,
    pub directory_locks: DirectoryLocks,
    pub mount_points: MountPoints,
    pub sealed: Sealed,
    pub past: Past,
    pub loans: Option<Arc<Loans>>,
    pub atimes: Atimes,
    pub shortcomings: Shortcomings,
    pub intake: OnceLock<Intake>,
    pub recent_groups: RecentGroups,
    /// Whom to tell that the mount is ending. It drops what it is sent once all changes are safe.
    pub on_unmount: Mutex<Option<oneshot::Sender<mpsc::Sender<()>>>>,
    /// How many requests have become tasks, and have yet to end.
    waiting: AtomicUsize,
    pub kills: Kills,
    runtime: tokio::runtime::Handle,
    bulk: Threads,
}

/// One request.
#[derive(Clone)]
pub struct Call {
    pub mount: Arc<Shared>,
    pub caller: Caller,
    pub pid: u32,
}

impl Call {
    pub fn handle(&self, id: INodeNo) -> Result<Handle> {
        // Only changes come here with such a node.
        if is_past(id) {
            return Err(Errno::ReadOnly);
        }
        self.mount.kernel.sealed(id).inspect(|node| self.restore_token(node));
        self.mount.kernel.handle(id)
    }

    pub fn pages(&self, id: INodeNo) -> Pages {
        self.mount.page_cache.of(id)
    }

    /// For a wait that may last for hours, before anything of a write, a sync or a lock has been done. Nobody could kill an exit
    /// that waited for it.
    pub async fn unless_cut_short(&self, wait: impl Future<Output = Result<()>>) -> Result<()> {
        tokio::select! {
            biased;
            outcome = wait => outcome,
            _ = self.mount.kills.until(self.pid, |fate| fate == Fate::IsCutShort) => Err(Errno::Io),
        }
    }

    /// Whether an answer that is given now will reach the program. To a thread that the mount may not see, giving it is all
    /// that can be done.
    pub async fn is_listening(&self) -> bool {
        !self.mount.kills.fate(self.pid).await.is_ok_and(Fate::is_dying)
    }
}

impl Shared {
    pub fn new(client: Client, kernel: Kernel, options: &Options, traits: Traits) -> Shared {
        // Threads that a reader started later could inherit its scheduling class and its core.
        Client::start_transfer_threads();
        client.name_jobs_by(callers::scheduler_job);
        let (files, kernel) = (Files::new(client.clone()), Arc::new(kernel));
        let is_root_squashed = client.may(&Caller::root(), READ, &Core::new(Kind::File, 0)).is_err();
        Shared {
            loans: options.lends().then(|| Loans::new(client.clone(), kernel.clone())),
            is_root_squashed,
            past: Past::new(client.clone(), options),
            page_cache: PageCache::new(kernel.clone(), client.clone(), files.clone()),
            files,
            client,
            kernel,
            kernel_checks_acls: traits.kernel_checks_acls,
            hides_groups: options.hides_groups(),
            open_files: OpenFiles::new(),
            streams: Streams::default(),
            open_directories: Handles::new(),
            listing_shares: ListingShares::default(),
            lock_waits: LockWaits::default(),
            jobs: Jobs::default(),
            writers: Writers::default(),
            turns: Turns::default(),
            rehearsals: Rehearsals::default(),
            bound_entries: BoundEntries::default(),
            closings: Closings::default(),
            write_back_turns: WriteBackTurns::default(),
            lost_stores: LostStores::default(),
            killed_writes: KilledWrites::default(),
            directory_locks: DirectoryLocks::default(),
            mount_points: MountPoints::default(),
            sealed: Sealed::new(traits.kernel_decides, traits.guards_access),
            atimes: options.atimes(),
            shortcomings: Shortcomings::default(),
            intake: OnceLock::new(),
            recent_groups: RecentGroups::new(),
            canary: Canary::default(),
            on_unmount: Mutex::default(),
            waiting: AtomicUsize::new(0),
            kills: Kills::default(),
            runtime: tokio::runtime::Handle::current(),
            bulk: Threads::start(BULK_THREADS),
        }
    }

    pub fn gate(&self) -> &Gate {
        &self.intake.get().expect("it is connected").gate
    }

    /// Saves every table for a [successor](crate::succession), or loads them.
    pub fn pass(self: &Arc<Self>, parts: &mut Parts) {
        #[rustfmt::skip]
        let Shared {
            client, files, kernel, page_cache, open_files, lock_waits, jobs, turns, bound_entries, mount_points, past, loans,
            lost_stores,
            // These are passed below, by way of the whole mount.
            sealed: _, open_directories: _, listing_shares: _, directory_locks: _, shortcomings: _,
            // It is among the open requests.
            canary: _,
            // The successor has its own from its start.
            kernel_checks_acls: _, hides_groups: _, is_root_squashed: _, atimes: _, intake: _, on_unmount: _, runtime: _, bulk: _,
            // These are empty at rest, or only save time.
            waiting: _, closings: _, write_back_turns: _, killed_writes: _, rehearsals: _, recent_groups: _, kills: _, streams: _, writers: _,
        } = &**self;
        kernel.pass(parts, client);
        self.pass_sealed(parts);
        loans.iter().for_each(|loans| loans.pass(parts));
        open_files.pass(parts, self);
        page_cache.pass(parts);
        self.pass_open_directories(parts);
        self.pass_directory_locks(parts);
        lock_waits.pass(parts);
        jobs.pass(parts);
        lost_stores.pass(parts);
        bound_entries.pass(parts);
        parts.table("turns", &turns.0);
        parts.pass(
            "lost binds",
            || mount_points.lost.read().clone(),
            |saved| *mount_points.lost.write() = saved,
        );
        past.pass(parts);
        self.pass_shortcomings(parts);
        // Last, once all that it holds is held.
        parts.pass("client", || files.save(), |saved| files.resume(saved));
    }

    /// Makes all changes safe, those in mapped pages too, for a caller that may not hear of an error.
    pub async fn save_all_unheard(&self) -> Result<()> {
        self.kernel.write_all_back().await;
        self.files.sync_as(&Caller::root(), ready(false)).await
    }

    pub async fn close(&self) -> Result<()> {
        tokio::join!(self.files.commit_all(), self.files.send_last_reads(), self.past.close());
        let synced = self.files.sync().await;
        // On a mount that has stopped, the first fails at once. This still waits for what can be saved.
        _ = self.client.sync().await;
        synced.and(self.client.close().await.map_err(Errno::from))
    }

    /// For work on a reader's thread that may start a task or a timer.
    pub fn enter_runtime(&self) -> tokio::runtime::EnterGuard<'_> {
        self.runtime.enter()
    }

    /// Refuses an [outsider](crate::outsiders), and gives anybody else's reply back.
    pub fn admit<R: Fail>(self: &Arc<Self>, request: &Request, reply: R) -> Option<R> {
        if !(R::IS_AWAITED && self.is_an_outsider(request.pid())) {
            return Some(reply);
        }
        reply.fail(rankfs_fuse::Errno::EACCES);
        None
    }

    /// For an operation that checks no permission.
    pub fn serve<R, T, F>(self: &Arc<Self>, request: &Request, reply: R, operation: impl FnOnce(Call) -> F)
    where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        if let Some(reply) = self.admit(request, reply) {
            self.serve_anybody(request, reply, operation);
        }
    }

    /// The same, for one that is done for outsiders too.
    pub fn serve_anybody<R, T, F>(
        self: &Arc<Self>,
        request: &Request,
        reply: R,
        operation: impl FnOnce(Call) -> F,
    ) where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.serve_on(&self.runtime, IfKilled::Abandon, request, reply, |call| {
            let is_limited = call.is_over_its_limit();
            let suspects = if is_a_step(request) { call.suspects(None) } else { Vec::new() };
            if !self.directory_locks.may_have_any() && !is_limited && suspects.is_empty() {
                return Either::Left(operation(call));
            }
            let work = Box::pin(operation(call.clone()));
            let outlasts_an_exit = !IfKilled::Abandon.lets_go(request.opcode()).contains(&Fate::IsCutShort);
            Either::Right(Box::pin(async move {
                let turn = async {
                    call.copy_directory_locks().await?;
                    call.follow_leavers(suspects).await
                };
                if outlasts_an_exit { call.unless_cut_short(turn).await } else { turn.await }?;
                if is_limited { call.limited(work).await } else { work.await }
            }))
        });
    }

    /// For one that does, and so may be run again with the caller's [groups](crate::groups).
    pub fn serve_checked<R, T, F>(
        self: &Arc<Self>,
        request: &Request,
        reply: R,
        groups: Groups,
        operation: impl Fn(Call) -> F + Send + 'static,
    ) where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.serve(request, reply, |call| call.with_groups(groups, operation));
    }

    /// Where to wait for an answer of this size. Copying a large one would hold up the sockets.
    pub fn runtime_for(&self, bytes: u32) -> &tokio::runtime::Handle {
        if bytes < BULK_BYTES { &self.runtime } else { self.bulk.next() }
    }

    /// At the limit on threads, a runtime with none for blocking work panics. One that has some queues the work for them,
    /// and tries for another only when more work comes. Idle ones end after 10 s, even while the mount is paused, so each
    /// runtime gets one that never comes free.
    pub fn keep_spare_threads(self: &Arc<Self>) {
        let bulk = (0..BULK_THREADS).map(|_| self.bulk.next());
        let runtimes: Vec<_> = bulk.chain([&self.runtime]).cloned().collect();
        let mount = Arc::downgrade(self);
        let occupy = |runtime: &tokio::runtime::Handle| {
            let (keeper, kept) = mpsc::channel::<()>();
            runtime.spawn_blocking(move || kept.recv());
            keeper
        };
        let keepers: Vec<_> = runtimes.iter().map(occupy).collect();
        tokio::spawn(async move {
            let _keepers = keepers;
            while mount.strong_count() > 0 {
                runtimes.iter().for_each(|runtime| drop(runtime.spawn_blocking(|| ())));
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
        });
    }

    pub fn serve_on<R, T, F>(
        self: &Arc<Self>,
        runtime: &tokio::runtime::Handle,
        if_killed: IfKilled,
        request: &Request,
        reply: R,
        operation: impl FnOnce(Call) -> F,
    ) where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let _runtime = runtime.enter();
        let pid = request.pid();
        if R::IS_AWAITED && self.client.check_not_stopped().is_err() {
            return reply.fail(rankfs_fuse::Errno::EIO);
        }
        let caller = Caller {
            process_group: Some(callers::group_of(pid)),
            thread: Thread(pid),
            ..self.identity_of(request)
        };
        let mut work = Box::pin(operation(Call { mount: self.clone(), caller, pid }));
        let outcome = if R::IS_AWAITED {
            rankfs_net::await_here(work.as_mut(), || {
                self.intake.get().is_none_or(|it| it.readers.has_request())
            })
        } else {
            (&mut work).now_or_never()
        };
        let lets_go = if_killed.lets_go(request.opcode());
        match outcome {
            Some(Err(Errno::Stale)) => {
                self.spawn_wait(pid, lets_go, None, reply, Box::pin(ready(Err(Errno::Stale))))
            }
            Some(result) => self.finish(pid, reply, result),
            None => {
                // A `setattr` has used up its look for capabilities, and a second one would be taken for the kernel's own.
                let may_be_put_back =
                    R::IS_AWAITED && if_killed == IfKilled::Abandon && request.opcode() != Opcode::Setattr;
                let bytes =
                    (may_be_put_back && self.directory_locks.may_have_any()).then(|| request.to_bytes());
                self.spawn_wait(pid, lets_go, bytes, reply, work)
            }
        }
    }

    fn spawn_wait<T: Send + 'static>(
        self: &Arc<Self>,
        pid: u32,
        lets_go: &'static [Fate],
        request: Option<Vec<u8>>,
        reply: impl Answer<T>,
        work: Pin<Box<impl Future<Output = Result<T>> + Send + 'static>>,
    ) {
        self.waiting.fetch_add(1, SeqCst);
        let mount = self.clone();
        tokio::spawn(async move {
            mount.wait(pid, lets_go, request, reply, work).await;
            mount.waiting.fetch_sub(1, SeqCst);
        });
    }

    pub fn has_waiting_requests(&self) -> bool {
        self.waiting.load(SeqCst) > 0
    }

    /// A signal that the process survives does not end the wait, because after EINTR it would make
    /// the change again. A killed process is let go.
    async fn wait<T, R: Answer<T>>(
        &self,
        pid: u32,
        lets_go: &'static [Fate],
        request: Option<Vec<u8>>,
        reply: R,
        mut work: Pin<Box<impl Future<Output = Result<T>>>>,
    ) {
        let mut is_killed = false;
        let errno = tokio::select! {
            biased;
            result = &mut work => {
                if matches!(result, Err(Errno::Stale)) {
                    self.kernel.note_stale(pid).await;
                }
                return self.finish(pid, reply, result);
            }
            // It may hold a lock in the kernel, behind which later calls would wait and not fail.
            () = self.client.until_stopped(), if R::IS_AWAITED => rankfs_fuse::Errno::EIO,
            fate = self.kills.until(pid, |fate| lets_go.contains(&fate)), if !lets_go.is_empty() => {
                is_killed = fate == Fate::IsKilled;
                R::IF_KILLED
            }
            // Nothing of it has been done yet, and its wait may last for hours.
            () = self.until_a_directory_holds_up_a_drain(pid), if request.is_some() => {
                drop(work);
                return reply.put_back(self, request.unwrap_or_default());
            }
        };
        // First, because the job may be run again as soon as it has gone.
        drop(work);
        if is_killed && let Some(process) = self.jobs.process(pid, 0).id() {
            self.writers.note_let_go(process).await;
        }
        self.client.outwait_changes_of(Thread(pid)).await;
        reply.fail(errno);
    }

    fn finish<T>(&self, pid: u32, reply: impl Answer<T>, result: Result<T>) {
        if matches!(result, Err(Errno::NoSpace)) {
            self.jobs.process(pid, 0).id().inspect(|&process| self.client.note_told_of_full_store(process));
        }
        // An operation may have gone on from an error of the stop, or from what it had read before.
        match self.client.check_not_stopped().map_err(Errno::from).and(result) {
            Ok(value) => reply.answer(self, value),
            Err(errno) => reply.fail(self.kernel.answer_error(pid, errno)),
        }
    }
}

pub fn caller_of(request: &Request) -> Caller {
    match (request.uid().unwrap_or(u32::MAX), request.gid().unwrap_or(u32::MAX)) {
        // Groups never matter to root.
        (0, gid) => Caller { gid, ..Caller::root() },
        (uid, gid) => Caller::with_unknown_groups(uid, gid),
    }
}
