//! `flock` and `fcntl` locks. Waiting for one is the only call that a harmless signal interrupts.

pub mod directory_locks;
pub mod handover;
pub mod jobs;
pub mod shared_memory;
pub mod stale_files;
pub mod unmapped_jobs;

use std::{
    convert::Infallible,
    future::pending,
    sync::{Arc, Weak},
    time::{Duration, Instant, SystemTime},
};

use parking_lot::Mutex;
use rankfs_client::saving::ages;
use rankfs_client::{file::Job, machine::LockNews};
use rankfs_fuse::{FileHandle, RequestId};
use rankfs_proto::{
    Errno,
    lock::{FileLock, LockFamily, LockMode, WaitMark},
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use self::{
    directory_locks::circles,
    handover::{Leaving, Tenures},
};
use super::OpenFile;
use crate::succession::Parts;
use crate::{
    callers, convert,
    fuse::readers::spawn_blocking,
    kernel_cache::PATIENCE_UNDER_A_LOCK,
    live::locks::jobs::{Closer, Process, Tenure},
    serve::{Call, Result, Shared},
};

/// How long a wait for a record lock lasts before it looks for a circle, and between its looks.
pub(super) const SEND_MARK_EVERY: Duration = Duration::from_millis(500);
/// Linux follows ten owners. The mark of one who waits outside a circle would go round for ever.
const MAX_HOPS: u8 = 16;
/// For a signal's handler to run. A thread that asks for the same lock within this time goes on with its wait.
const REPEATED_WITHIN: Duration = Duration::from_secs(2);

pub enum Locked {
    Yes,
    Interrupted,
    /// Its owner would wait for one that waits for it.
    Deadlock,
    /// The mount is being replaced, and the wait is to begin again from these bytes of its request.
    PutAside(Vec<u8>),
}

/// The requests that wait for a lock.
#[derive(Default)]
pub struct LockWaits {
    open: Mutex<FxHashMap<RequestId, Waiter>>,
    /// By thread, the waits that a signal has just ended. After `SA_RESTART` the kernel makes each again, as a new request.
    interrupted: Mutex<FxHashMap<u32, Interrupted>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Interrupted {
    wanted: (FileHandle, FileLock),
    age: Age,
    #[serde(with = "ages")]
    at: Instant,
}

/// What a wait keeps when it is repeated, or a job with an interval timer would never be first in a queue or find a circle.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Age {
    #[serde(with = "ages")]
    began: Instant,
    mark: WaitMark,
}

struct Waiter {
    open: Arc<OpenFile>,
    lock: FileLock,
    is_interrupted: bool,
    /// Once it is known to be a process's wait for a record lock.
    mark: Option<WaitMark>,
    is_in_circle: bool,
}

impl LockWaits {
    pub fn pass(&self, parts: &mut Parts) {
        let LockWaits { interrupted, open: _ } = self;
        parts.table("interrupted waits", interrupted);
    }

    /// False if the request is not among them, or not yet.
    pub fn interrupt(&self, request: RequestId) -> bool {
        self.open.lock().get_mut(&request).map(|waiter| waiter.is_interrupted = true).is_some()
    }

    fn begin(&self, request: RequestId, open: Arc<OpenFile>, lock: FileLock) -> LockWait<'_> {
        let waiter = Waiter { open, lock, is_interrupted: false, mark: None, is_in_circle: false };
        self.open.lock().insert(request, waiter);
        LockWait { waits: self, request }
    }

    fn age_of(&self, thread: u32, wanted: (FileHandle, FileLock)) -> Age {
        let last = self.interrupted.lock().remove(&thread);
        last.filter(|it| it.wanted == wanted && it.at.elapsed() < REPEATED_WITHIN)
            .map(|it| it.age)
            .unwrap_or_else(|| Age { began: Instant::now(), mark: new_mark() })
    }

    fn note_interrupted(&self, thread: u32, wanted: (FileHandle, FileLock), age: Age) {
        let mut interrupted = self.interrupted.lock();
        interrupted.retain(|_, it| it.at.elapsed() < REPEATED_WITHIN);
        interrupted.insert(thread, Interrupted { wanted, age, at: Instant::now() });
    }

    /// Somebody waits for this owner. See [`WaitMark`].
    fn on_mark(&self, owner: u64, mark: WaitMark, hops: u8) {
        for waiter in self.open.lock().values_mut().filter(|it| it.lock.owner == owner) {
            waiter.is_in_circle |= waiter.mark == Some(mark);
            if waiter.mark.is_some_and(|own| own < mark) {
                relay_mark(waiter.open.clone(), waiter.lock, mark, hops);
            }
        }
    }
}

pub(super) fn new_mark() -> WaitMark {
    WaitMark { began: convert::timestamp(SystemTime::now()), secret: rand::random() }
}

/// Passes another waiter's mark on to whoever is in the way of this lock.
pub(super) fn relay_mark(open: Arc<OpenFile>, lock: FileLock, mark: WaitMark, hops: u8) {
    if hops < MAX_HOPS {
        tokio::spawn(timeout(
            SEND_MARK_EVERY,
            async move { open.file.pass_mark(lock, mark, hops + 1).await },
        ));
    }
}

impl Shared {
    pub async fn follow_lock_news(mount: Weak<Shared>) {
        let Some(mut all_news) = mount.upgrade().map(|mount| mount.client.lock_news()) else { return };
        while let Some(news) = all_news.recv().await
            && let Some(mount) = mount.upgrade()
        {
            match news {
                LockNews::Awaited { owner, mark, hops } => {
                    mount.lock_waits.on_mark(owner, mark, hops);
                    mount.directory_locks.waits.on_mark(owner, mark, hops);
                }
                LockNews::Wanted(inquiry) => drop(tokio::spawn(async move {
                    // A `close` waits for its owner's last request too, and a caller may leave meanwhile.
                    mount.files.hasten_withdrawal(&inquiry);
                    mount.finish_closes(inquiry.file).await;
                    mount.files.hasten_withdrawal(&inquiry);
                    mount.files.finish_withdrawal(inquiry.file).await;
                    mount.client.confirm_locks(inquiry);
                })),
            }
        }
    }
}

/// One request's place in the table, which it leaves however its call ends.
struct LockWait<'a> {
    waits: &'a LockWaits,
    request: RequestId,
}

impl LockWait<'_> {
    fn with<T>(&self, look: impl FnOnce(&mut Waiter) -> T) -> T {
        look(self.waits.open.lock().get_mut(&self.request).expect("it is there until this is dropped"))
    }

    /// For as long as the thread waits.
    async fn look_for_circles(&self, pid: u32, Age { began, mark }: Age) -> Infallible {
        let (open, lock) = self.with(|it| (it.open.clone(), it.lock));
        sleep(SEND_MARK_EVERY.saturating_sub(began.elapsed())).await;
        // Linux looks for none among the locks of open file descriptions, which threads may share. If it is unknown whose
        // this is, EDEADLK loses nothing, while a process's wait would never end.
        if lock.family == LockFamily::Flock
            || callers::fcntl_arguments(pid).await.is_ok_and(|(_, it)| it == libc::F_OFD_SETLKW)
        {
            return pending().await;
        }
        self.with(|it| it.mark = Some(mark));
        loop {
            open.file.pass_mark(lock, mark, 0).await;
            sleep(SEND_MARK_EVERY).await;
        }
    }
}

impl Drop for LockWait<'_> {
    fn drop(&mut self) {
        self.waits.open.lock().remove(&self.request);
    }
}

impl Call {
    pub async fn test_lock(self, file: FileHandle, lock: FileLock) -> Result<Option<FileLock>> {
        let open = self.mount.open_files.get(file)?;
        self.note_probe(&open, lock);
        let found = open.file.test_lock(lock).await?;
        // Another machine's process number would name a stranger here.
        Ok(found.map(|it| if open.file.is_held_here(it) { it } else { FileLock { pid: 0, ..it } }))
    }

    /// With `waiting`, it waits until it has the lock or that request is interrupted. The request comes with its bytes.
    pub async fn lock(
        self,
        file: FileHandle,
        lock: FileLock,
        waiting: Option<(RequestId, Vec<u8>)>,
    ) -> Result<Locked> {
        let open = self.mount.open_files.get(file)?;
        if lock.mode != LockMode::Unlock {
            self.note_locking(file, &open, lock);
        }
        let job = self.leaving(&open, |it| (it.lock.family, it.lock.owner) == (lock.family, lock.owner));
        let joining = self.admit_to_memory(&open, &job, lock, waiting.is_some()).await?;
        if let Some((request, bytes)) = waiting {
            let wait = self.mount.lock_waits.begin(request, open.clone(), lock);
            let age = self.mount.lock_waits.age_of(self.pid, (file, lock));
            let gives_up =
                || wait.with(|it| it.is_interrupted || it.is_in_circle) || self.mount.gate().is_closed();
            let outcome = tokio::select! {
                biased;
                outcome = open.file.lock_for(&job, lock, age.began.into(), gives_up) => outcome,
                never = wait.look_for_circles(self.pid, age) => match never {},
            };
            match outcome {
                Err(Errno::Again) if wait.with(|it| it.is_in_circle) => return Ok(Locked::Deadlock),
                Err(Errno::Again) => {
                    self.mount.lock_waits.note_interrupted(self.pid, (file, lock), age);
                    return Ok(if wait.with(|it| it.is_interrupted) {
                        Locked::Interrupted
                    } else {
                        Locked::PutAside(bytes)
                    });
                }
                outcome => outcome?,
            }
        } else {
            // The rank asks other mounts for this.
            if lock.mode != LockMode::Unlock && open.file.has_rival_here(lock) {
                self.mount.finish_closes(open.file.handle().ino).await;
            }
            open.file.try_lock_for(&job, lock).await?;
        }
        if lock.mode == LockMode::Unlock {
            return Ok(Locked::Yes);
        }
        if let Some(joining) = joining {
            joining.confirm().await?;
        }
        if lock.family == LockFamily::Fcntl && self.has_closed_descriptor(&open, lock.owner).await {
            open.file.unlock_owner_for(&job, lock.owner).await?;
            return Err(Errno::BadDescriptor);
        }
        // A close by another thread may have ended the tenure meanwhile.
        self.note_locking(file, &open, lock);
        let own = async { if open.is_sealed { Ok(()) } else { self.pages(open.id).renew(self.pid).await } };
        let takers = self.takers(&open, lock);
        futures::join!(own, self.refresh_others(open.id, &takers)).0.map(|()| Locked::Yes)
    }

    /// For the rank's copy of a [directory's lock](self::directory_locks). It fails with `Again` after `patience`.
    pub(super) async fn lock_directory(
        &self,
        opening: FileHandle,
        mode: LockMode,
        takers: Vec<Process>,
        patience: Duration,
        waiter: circles::Waiter,
    ) -> Result<()> {
        let (open, began) = (self.mount.open_files.get(opening)?, Instant::now());
        let lock = FileLock { family: LockFamily::Flock, mode, owner: 0, pid: 0, first: 0, last: u64::MAX };
        let tenure = Tenure::new(opening, lock, takers.clone());
        self.mount.jobs.note_locking(open.file.handle().ino, tenure, open.file.owner_holds_any(lock));
        let job = self.leaving(&open, |it| it.opening == opening);
        let wait = self.mount.directory_locks.waits.begin(waiter, open.clone(), lock);
        let gives_up = || began.elapsed() > patience || wait.is_in_circle();
        let locked = tokio::select! {
            biased;
            locked = open.file.lock_for(&job, lock, began.into(), gives_up) => locked,
            never = wait.send_marks() => match never {},
        };
        locked.map_err(|errno| if wait.is_in_circle() { Errno::Deadlock } else { errno })?;
        // The request that waits for this may hold a file's lock in the kernel, which that file's renewal needs.
        let call = self.clone();
        let renewing = tokio::spawn(async move { call.refresh_others(open.id, &takers).await });
        _ = timeout(PATIENCE_UNDER_A_LOCK, renewing).await;
        Ok(())
    }

    /// For a `close`, which ends its process's record locks.
    pub(super) async fn unlock_owner(&self, open: &Arc<OpenFile>, owner: u64) -> Result<()> {
        open.locking.closers.lock().note(owner);
        let job = self.ending(open, |it| (it.lock.family, it.lock.owner) == (LockFamily::Fcntl, owner));
        let _awaiting = job.locks.await_end();
        open.file.unlock_owner_for(&job, owner).await
    }

    /// For a `close` by the holder of a lock that ends with the opening, since it may be the last. Nobody waits for that
    /// end, so if the job passed on only then, the lock would outlast the `close` for as long as that takes.
    pub(super) async fn pass_on_before_the_end(&self, file: FileHandle, open: &Arc<OpenFile>, owner: u64) {
        let outlasts = move |it: &Tenure| {
            it.opening == file && (it.lock.family, it.lock.owner) != (LockFamily::Fcntl, owner)
        };
        let (mount, ino) = (self.mount.clone(), open.file.handle().ino);
        if !mount.jobs.tenures(ino, outlasts).iter().any(|it| open.file.owner_holds_any(it.lock)) {
            return;
        }
        let closer = Closer { thread: self.pid, process: self.process(), opener: self.opener(open) };
        _ = spawn_blocking(move || mount.jobs.note_close(ino, outlasts, closer)).await;
        let job = self.leaving(open, outlasts);
        let is_callers = |it: &Tenure| {
            open.file.owner_holds_any(it.lock) && it.takers.iter().any(|taker| taker.is(&self.process()))
        };
        if job.locks.tenures.iter().any(is_callers) {
            // Apart from this call, whose caller may be killed while the others live. Each writer hears of its own loss.
            _ = tokio::spawn(async move { job.pass_on().await }).await;
        }
    }

    pub(super) async fn unlock_opening(&self, file: FileHandle, open: &Arc<OpenFile>) -> Result<()> {
        open.file.unlock_opening_for(&self.ending(open, |it| it.opening == file)).await
    }

    fn opener(&self, open: &OpenFile) -> Process {
        self.mount.jobs.process(open.locking.opener_thread, open.locking.opener_uid)
    }

    fn takers(&self, open: &OpenFile, lock: FileLock) -> Vec<Process> {
        // A shell opens the file, and a child that exits at once takes the lock for it.
        let opener = (lock.family == LockFamily::Flock).then(|| self.opener(open));
        let caller = self.process();
        let opener = opener.filter(|opener| opener.id().is_some() && !opener.is(&caller));
        [caller].into_iter().chain(opener).collect()
    }

    fn note_locking(&self, opening: FileHandle, open: &OpenFile, lock: FileLock) {
        let tenure = Tenure::new(opening, lock, self.takers(open, lock));
        self.mount.jobs.note_locking(open.file.handle().ino, tenure, open.file.owner_holds_any(lock));
    }

    fn leaving(&self, open: &Arc<OpenFile>, is_meant: impl Fn(&Tenure) -> bool) -> Leaving {
        let tenures = self.mount.jobs.tenures(open.file.handle().ino, is_meant);
        Leaving {
            call: self.clone(),
            locks: Arc::new(Tenures { open: open.clone(), tenures, is_awaited: false.into() }),
        }
    }

    fn ending(&self, open: &Arc<OpenFile>, is_meant: impl Fn(&Tenure) -> bool) -> Leaving {
        let job = self.leaving(open, &is_meant);
        self.mount.closings.note(&job.locks);
        self.mount.jobs.end_tenures(open.file.handle().ino, is_meant);
        job
    }

    /// Whether another thread has closed the descriptor that this call came through. The kernel then fails the call,
    /// and does not tell us to drop the lock. A copy that was closed is no reason to, nor is a doubt.
    async fn has_closed_descriptor(&self, open: &OpenFile, owner: u64) -> bool {
        if !open.locking.closers.lock().has(owner) {
            return false;
        }
        let Ok((descriptor, _)) = callers::fcntl_arguments(self.pid).await else { return false };
        callers::has_closed(self.pid, descriptor, [open.id.0, open.file.handle().ino.shown()]).await
            == Ok(true)
    }
}

/// The owners that have closed a descriptor of one opening.
#[derive(Default, Clone, Serialize, Deserialize)]
pub(super) struct Closers(Vec<u64>);

impl Closers {
    const MOST: usize = 16;

    fn note(&mut self, owner: u64) {
        if !self.has(owner) {
            self.0.push(owner);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Once it is full, anybody may have.
    fn has(&self, owner: u64) -> bool {
        self.0.len() == Closers::MOST || self.0.contains(&owner)
    }
}
