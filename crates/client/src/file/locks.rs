//! File locks. The rank only ever says yes or no. A waiter takes a place in its queue, and asks again when it is called.
//!
//! A lock ends in one of three ways: it is unlocked, its owner closes any descriptor of the file, or the opening
//! through which it was taken ends. The last must go by the opening and not by the owner. The kernel names some
//! owners by an address, which it gives to a new opening before it has told us that the old one has ended.
//!
//! A lock often guards other files than its own, so before one is given up, its [`Job`] passes on all that it wrote.

use std::{
    collections::BTreeSet,
    pin::Pin,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{
    FutureExt,
    future::{self, BoxFuture, OptionFuture, join_all},
};
use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Caller, Errno, Ino,
    lock::{FileLock, LockFamily, LockMode, MAX_LOCKS_REPLACED, WaitMark},
    ops::Query,
};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::OwnedMutexGuard,
    time::{Instant, sleep},
};

use super::{File, Files, Result, Shared, inode::Inode};
use crate::saving::ages;
use crate::{Error, SessionId, lock_set::LockSet, machine::Inquiry};

/// After a wait for one of a file's locks, the next goes straight to the queue for this long. A refusal would cost a journal record.
const CONTENDED_FOR: Duration = Duration::from_millis(100);
/// Between a waiter's renewals of its place.
const MAX_PAUSE: Duration = Duration::from_millis(100);
/// A wait is given up in the middle of a request only after this long, since a lock that is free should be had.
const ANSWER_PATIENCE: Duration = Duration::from_millis(200);
const LOOK_FOR_DRAINS_EVERY: Duration = Duration::from_secs(1);

/// Those whose writes a lock may guard.
pub trait Job: Clone + Send + Sync + 'static {
    /// Makes all that they have written visible everywhere.
    fn pass_on(&self) -> impl Future<Output = Result<()>> + Send;

    /// The one that gives the lock up, if the client serves several.
    fn process(&self) -> Option<u32> {
        None
    }
}

/// A program that has a client to itself is one job.
impl Job for Files {
    async fn pass_on(&self) -> Result<()> {
        let written: Vec<_> = self.0.client.contents(|contents| contents.written().collect());
        let passed_on = written.into_iter().map(async |ino| {
            self.hand_over(ino, None).await;
            // That goes on without bytes whose writer has had an error, and the unlock must not hide it.
            self.commit_to_name(&Caller::root(), ino).await
        });
        join_all(passed_on).await.into_iter().collect()
    }
}

impl Files {
    /// For before any wait that delays the answer to a rank. If the file's request for a lock has lost its caller,
    /// the rank is told to keep that for no other node's answer, which may be delayed in the same way.
    pub fn hasten_withdrawal(&self, inquiry: &Inquiry) {
        let Some(inode) = self.0.open.lock().get(&inquiry.file).and_then(Weak::upgrade) else { return };
        // The guard is kept, so that a request whose caller waits cannot leave meanwhile.
        let table = inode.locks.table.lock();
        if table.asked.is_none() && table.withdrawal.is_some() {
            self.0.client.give_up_lock_request(inquiry);
        }
    }

    /// Returns once this file has no lock that was granted to a caller who had already stopped waiting.
    pub async fn finish_withdrawal(&self, file: Ino) {
        let inode = self.0.open.lock().get(&file).and_then(Weak::upgrade);
        OptionFuture::from(inode.and_then(|inode| inode.locks.table.lock().withdrawal.clone())).await;
    }
}

type Turn = tokio::sync::Mutex<()>;
type Owner = (LockFamily, u64);

/// What this client has locked of one file.
#[derive(Default)]
pub struct Locks {
    /// A rank may run one client's requests in any order, so only the holder of the turn asks for a lock.
    turn: Arc<Turn>,
    /// An unlock must not wait for another owner's request. The rank may keep that until another client has unlocked,
    /// whose own unlock would be waiting in the same way.
    unlock_turn: Turn,
    /// Apart from the turn, so that a `close` by someone who has no lock waits for nobody.
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Tagged with the opening through which each was taken.
    held: LockSet<u64>,
    /// The lock that the rank is being asked for, and its opening, for as long as its caller waits.
    asked: Option<(FileLock, u64)>,
    /// The last request whose caller did not wait. It ends when what it was granted has been given back.
    withdrawal: Option<future::Shared<BoxFuture<'static, ()>>>,
    /// These keep each owner's requests in order. It keeps its turn while its job passes on, which may take long and
    /// must hold up no other owner.
    owners_turns: FxHashMap<Owner, Weak<Turn>>,
    /// The locks that callers are waiting for.
    waits: Vec<Weak<FileLock>>,
    last_wait: Option<Instant>,
    last_unlock: Option<Instant>,
}

/// An opening's part in locking.
pub struct Locker {
    id: u64,
    ended: AtomicBool,
}

static NEXT_LOCKER: AtomicU64 = AtomicU64::new(0);

impl Default for Locker {
    fn default() -> Locker {
        Locker::numbered(NEXT_LOCKER.fetch_add(1, Ordering::Relaxed))
    }
}

impl Locker {
    fn numbered(id: u64) -> Locker {
        Locker { id, ended: AtomicBool::new(false) }
    }

    /// With the number that it had in another process.
    pub(super) fn resumed(id: u64) -> Locker {
        NEXT_LOCKER.fetch_max(id + 1, Ordering::Relaxed);
        Locker::numbered(id)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedLocks {
    held: Vec<(FileLock, u64)>,
    #[serde(with = "ages")]
    last_unlock: Option<std::time::Instant>,
}

impl Locks {
    /// Each request for a lock or an unlock has a turn, even once its caller has gone.
    pub(super) fn is_at_rest(&self) -> bool {
        self.turn.try_lock().is_ok()
            && self.table.lock().owners_turns.values().all(|it| it.strong_count() == 0)
    }

    pub(super) fn save(&self) -> SavedLocks {
        let Table { held, last_unlock, asked: _, withdrawal: _, owners_turns: _, waits: _, last_wait: _ } =
            &*self.table.lock();
        SavedLocks { held: held.iter().collect(), last_unlock: last_unlock.map(Instant::into_std) }
    }
}

impl Inode {
    pub(super) fn resume_locks(&self, SavedLocks { held, last_unlock }: SavedLocks) {
        if !held.is_empty() {
            self.follow_drains();
        }
        let mut table = self.locks.table.lock();
        (table.held, table.last_unlock) = (held.into_iter().collect(), last_unlock.map(Instant::from_std));
    }

    fn follow_drains(&self) {
        self.shared
            .follows_drains
            .call_once(|| drop(tokio::spawn(follow_drains(Arc::downgrade(&self.shared)))));
    }
}

/// Which locks to give up.
#[derive(Clone, Copy)]
enum Selection {
    Range(FileLock),
    Opening(u64),
}

impl File {
    /// Takes, changes or drops a lock, or fails with `Again`. Writes made under a lock are seen by whoever takes
    /// it next, or else the unlock fails.
    /// An `flock` belongs to the opening, whatever owner it names.
    pub async fn try_lock(&self, lock: FileLock) -> Result<()> {
        self.try_lock_for(&self.whole_client(), lock).await
    }

    /// Waits for a lock, until `give_up` says to stop: then the error is `Again`.
    pub async fn lock(&self, lock: FileLock, give_up: impl Fn() -> bool) -> Result<()> {
        self.lock_for(&self.whole_client(), lock, Instant::now(), give_up).await
    }

    /// Drops every lock that was taken through this opening, which can take no more.
    pub async fn unlock_opening(&self) -> Result<()> {
        self.unlock_opening_for(&self.whole_client()).await
    }

    /// Like [`try_lock`](File::try_lock), for a client that several jobs share. If the future is dropped, no lock is taken.
    pub async fn try_lock_for(&self, job: &impl Job, lock: FileLock) -> Result<()> {
        let lock = self.with_true_owner(lock);
        if lock.mode == LockMode::Unlock {
            if self.inode.locks.table.lock().owners(Selection::Range(lock)).is_empty() {
                return Ok(());
            }
            // The lock goes whatever became of the writes, but its holder must not think that it has passed them on.
            self.unlock(job, Selection::Range(lock)).await?;
            return self.flush_by(job.process()).await;
        }
        self.inode.follow_drains();
        let owners_turn = self.inode.owners_turn((lock.family, lock.owner)).await;
        if self.inode.locks.table.lock().is_downgrade(lock) {
            job.pass_on().await?;
        }
        let turn = self.inode.locks.turn.clone().lock_owned().await;
        self.inode.commit(job.process()).await;
        let (inode, caller, opening) = (self.inode.clone(), self.caller.clone(), self.locker.id);
        {
            // Under one guard, so that the opening's end either sees the request or is seen by it.
            let mut table = inode.locks.table.lock();
            if self.locker.ended.load(Ordering::SeqCst) {
                return Err(Errno::BadDescriptor);
            }
            table.asked = Some((lock, opening));
        }
        let mut taking = run_to_completion(async move {
            let _turns = (owners_turn, turn);
            inode.take(&caller, lock, opening).await
        });
        taking.withdraws_from = Some(self.inode.clone());
        let taken = taking.await;
        if lock.family == LockFamily::Flock && taken == Err(Errno::Again) {
            // As on Linux, or two holders of a shared lock that both upgrade would wait for ever.
            self.unlock(job, Selection::Range(FileLock { mode: LockMode::Unlock, ..lock })).await?;
        }
        taken
    }

    /// Like [`lock`](File::lock). It heeds `give_up` even while the rank is down. Its place in the queue is that of a
    /// wait which `began` then.
    pub async fn lock_for(
        &self,
        job: &impl Job,
        lock: FileLock,
        began: Instant,
        give_up: impl Fn() -> bool,
    ) -> Result<()> {
        let lock = self.with_true_owner(lock);
        if lock.mode == LockMode::Unlock {
            return self.try_lock_for(job, lock).await;
        }
        let (wait, mut place) = (Arc::new(lock), None);
        let mut may_be_free = self.inode.locks.table.lock().begin_wait(&wait);
        loop {
            if may_be_free {
                // It could not be taken back.
                let is_downgrade = self.inode.locks.table.lock().is_downgrade(lock);
                match unless(|| !is_downgrade && give_up(), self.try_lock_for(job, lock)).await? {
                    Err(Errno::Again) => {}
                    outcome => return outcome,
                }
            }
            let place =
                place.get_or_insert_with(|| self.client().queue_place(self.inode.handle, lock, began));
            let renewing = async {
                while !unless(&give_up, place.renew(&self.caller)).await??
                    && !self.locker.ended.load(Ordering::SeqCst)
                {
                    if give_up() {
                        return Err(Errno::Again);
                    }
                    self.inode.locks.table.lock().last_wait = Some(Instant::now());
                    sleep(MAX_PAUSE.mul_f64(rand::random_range(0.5..1.0))).await;
                }
                Ok(())
            };
            tokio::select! {
                biased;
                renewed = renewing => renewed?,
                () = place.called() => {}
            }
            if std::mem::replace(&mut may_be_free, true) && give_up() {
                return Err(Errno::Again);
            }
        }
    }

    /// A lock that is in the way of this one, if any.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<FileLock>> {
        self.inode.test(&self.caller, self.with_true_owner(lock)).await
    }

    /// A lock of another client's that is in the way of this one, if any.
    pub async fn test_other_clients(&self, lock: FileLock) -> Result<Option<FileLock>> {
        Ok(self.inode.shared.client.test_other_clients(&self.caller, self.inode.handle, lock).await?)
    }

    /// Whether a lock that a test has found is this client's.
    pub fn is_held_here(&self, lock: FileLock) -> bool {
        let table = self.inode.locks.table.lock();
        table.held.iter().any(|(held, _)| held.pid == lock.pid && held.overlaps(&lock))
    }

    /// The mode of the first record lock that this one's owner has in its range.
    pub fn owners_mode(&self, range: FileLock) -> Option<LockMode> {
        self.inode.locks.table.lock().held.within(range).next().map(|(held, _)| held.mode)
    }

    /// Whether any owner on this client has a lock in this range, or has given up any of the file's since then.
    pub fn was_locked_here_since(&self, range: FileLock, since: Instant) -> bool {
        let table = self.inode.locks.table.lock();
        table.last_unlock >= Some(since) || table.held.iter().any(|(held, _)| held.overlaps(&range))
    }

    /// Drops this owner's `fcntl` locks, as each `close` must. It is free if there are none.
    pub async fn unlock_owner_for(&self, job: &impl Job, owner: u64) -> Result<()> {
        let all = all_of((LockFamily::Fcntl, owner));
        self.unlock_for_good(job, Selection::Range(all), all).await
    }

    /// It also gives back whatever the client keeps of `all`.
    async fn unlock_for_good(&self, job: &impl Job, selection: Selection, all: FileLock) -> Result<()> {
        let has_unlocked = self.inode.locks.table.lock().last_unlock.is_some();
        let keeps_any = has_unlocked && self.client().stop_keeping(self.inode.handle.ino, all);
        let unlocked = self.unlock(job, selection).await;
        if keeps_any {
            let (inode, caller) = (self.inode.clone(), self.caller.clone());
            run_to_completion(async move { inode.give_back_kept(&caller, all).await }).await?;
        }
        unlocked
    }

    pub async fn unlock_opening_for(&self, job: &impl Job) -> Result<()> {
        self.locker.ended.store(true, Ordering::SeqCst);
        let id = self.locker.id;
        self.unlock_for_good(job, Selection::Opening(id), all_of((LockFamily::Flock, id))).await
    }

    /// Whether the owner of this lock has any of its family on the file.
    pub fn owner_holds_any(&self, like: FileLock) -> bool {
        self.inode.locks.table.lock().held.within(whole_file(self.with_true_owner(like))).next().is_some()
    }

    /// Whether another owner on this client has a lock that is in the way of this one.
    pub fn has_rival_here(&self, wanted: FileLock) -> bool {
        let wanted = self.with_true_owner(wanted);
        self.inode.locks.table.lock().held.iter().any(|(held, _)| clash(held, wanted))
    }

    /// For one who waits for this lock. Whoever is in its way may hear of the mark.
    pub async fn pass_mark(&self, lock: FileLock, mark: WaitMark, hops: u8) {
        let (client, file) = (&self.inode.shared.client, self.inode.handle);
        let rank = client.machine(|machine| machine.rank_of(file));
        _ = client.query(rank, Query::AwaitLock { file: file.ino, lock, mark, hops }).await;
    }

    /// The owner that ranks know for this opening's `flock`.
    pub fn flock_owner(&self) -> u64 {
        self.locker.id
    }

    fn whole_client(&self) -> Files {
        Files(self.inode.shared.clone())
    }

    /// As the client and the rank know it.
    fn with_true_owner(&self, lock: FileLock) -> FileLock {
        if lock.family == LockFamily::Flock { FileLock { owner: self.locker.id, ..lock } } else { lock }
    }

    async fn unlock(&self, job: &impl Job, selection: Selection) -> Result<()> {
        let owners = self.inode.locks.table.lock().owners(selection);
        if owners.is_empty() {
            return Ok(());
        }
        let (inode, caller, job) = (self.inode.clone(), self.caller.clone(), job.clone());
        run_to_completion(async move {
            let mut owners_turns = Vec::new();
            for owner in owners {
                owners_turns.push(inode.owners_turn(owner).await);
            }
            let passed_on = job.pass_on().await;
            inode.unlock(&caller, job.process(), selection).await.and(passed_on)
        })
        .await
    }
}

/// A lock ends with its session, which a rank that is being drained must wait for. So each is taken again through the
/// session with its file's new rank, which replaces it in one step.
async fn follow_drains(shared: Weak<Shared>) {
    loop {
        sleep(LOOK_FOR_DRAINS_EVERY).await;
        let Some(shared) = shared.upgrade() else { return };
        let files = shared.client.machine(|machine| machine.files_with_locks_to_move());
        let inodes: Vec<_> =
            files.iter().filter_map(|file| shared.open.lock().get(file)?.upgrade()).collect();
        join_all(inodes.iter().map(|inode| inode.move_locks())).await;
    }
}

impl Inode {
    async fn move_locks(&self) {
        let client = &self.shared.client;
        let next = || client.machine(|machine| machine.locks_to_move(self.handle.ino).next());
        loop {
            let _turns = (self.locks.turn.lock().await, self.locks.unlock_turn.lock().await);
            let Some((lock, opener)) = next() else { return };
            _ = client.lock(&opener, self.handle, lock).await;
            if next() == Some((lock, opener)) {
                return;
            }
        }
    }

    async fn owners_turn(&self, owner: Owner) -> OwnedMutexGuard<()> {
        let turn = {
            let turns = &mut self.locks.table.lock().owners_turns;
            turns.retain(|_, turn| turn.strong_count() > 0);
            let known = turns.entry(owner).or_default();
            let turn = known.upgrade().unwrap_or_default();
            *known = Arc::downgrade(&turn);
            turn
        };
        turn.lock_owned().await
    }

    async fn test(&self, caller: &Caller, lock: FileLock) -> Result<Option<FileLock>> {
        let parts = self.locks.table.lock().parts(lock);
        for part in parts {
            if let Some(found) = self.shared.client.test_lock(caller, self.handle, part).await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The caller has the turn. The owner is left with what it had, unless it gets all of the lock and is still waiting.
    async fn take(&self, caller: &Caller, lock: FileLock, opening: u64) -> Result<()> {
        let had: Vec<_> = self.locks.table.lock().held.within(lock).collect();
        let mut has_changed = false;
        let taken = async {
            let parts = self.locks.table.lock().parts(lock);
            if parts.len() > 1 && self.test(caller, lock).await?.is_some() {
                return Err(Errno::Again);
            }
            // An exclusive lock that has been made a shared one may never be had again, so those come last.
            let exclusive = had.iter().map(|(old, _)| *old).filter(|old| old.mode == LockMode::Exclusive);
            let firsts = if parts.len() > 1 && lock.mode == LockMode::Shared {
                let table = self.locks.table.lock();
                gaps(lock, exclusive).into_iter().flat_map(|gap| table.parts(gap)).collect()
            } else {
                Vec::new()
            };
            for part in firsts {
                self.ask(caller, part, opening).await?;
                has_changed = true;
            }
            let (parts, mut sessions) = (self.locks.table.lock().parts(lock), Vec::new());
            for part in parts {
                sessions.push(self.ask(caller, part, opening).await?);
                has_changed = true;
            }
            // The grant may have waited in a socket, or come from the tombstone, while the client was evicted. Unless
            // the lease rules that out, any answer from the rank will tell.
            let client = &self.shared.client;
            if !sessions.iter().all(|&session| client.is_surely_live(session)) {
                self.test(caller, lock).await?;
            }
            Ok(client.check_not_stopped()?)
        }
        .await;
        let is_awaited = self.locks.table.lock().asked.take().is_some();
        if has_changed && !(is_awaited && taken.is_ok()) {
            let freed = gaps(FileLock { mode: LockMode::Unlock, ..lock }, had.iter().map(|(old, _)| *old));
            let changed = had.iter().filter(|(old, _)| old.mode != lock.mode);
            let restored = changed.map(|&(old, by)| (old.clipped_to(&lock), by));
            for (undo, by) in freed.into_iter().map(|gap| (gap, 0)).chain(restored).collect::<Vec<_>>() {
                _ = self.ask(caller, undo, by).await;
            }
        }
        taken
    }

    async fn unlock(&self, caller: &Caller, by: Option<u32>, selection: Selection) -> Result<()> {
        let _turn = self.locks.unlock_turn.lock().await;
        self.commit(by).await;
        let unlocks = self.locks.table.lock().unlocks(selection);
        for unlock in unlocks {
            self.ask(caller, unlock, 0).await?;
        }
        Ok(())
    }

    /// So that a job which has ended leaves nothing for which its node's death would make others wait.
    async fn give_back_kept(&self, caller: &Caller, all: FileLock) -> Result<()> {
        let _turn = self.owners_turn((all.family, all.owner)).await;
        // Another of its threads may have locked the file anew.
        if self.locks.table.lock().held.within(all).next().is_none() {
            self.ask(caller, all, 0).await?;
        }
        Ok(())
    }

    /// One request. The caller has its owner's turn.
    async fn ask(&self, caller: &Caller, lock: FileLock, opening: u64) -> Result<SessionId> {
        loop {
            match self.shared.client.lock(caller, self.handle, lock).await {
                // If the file has moved, the lock may belong to another session than the one that has ended.
                Err(Error::Lost(_)) if lock.mode == LockMode::Unlock => {}
                reply => {
                    let session = reply?.session;
                    let mut table = self.locks.table.lock();
                    table.held.apply(&lock, opening);
                    if lock.mode == LockMode::Unlock {
                        table.last_unlock = Some(Instant::now());
                    }
                    return Ok(session);
                }
            }
        }
    }
}

/// For two locks of one client.
fn clash(one: FileLock, other: FileLock) -> bool {
    one.owner != other.owner && one.excludes(&other)
}

/// The unlock of all that this owner has.
fn all_of((family, owner): Owner) -> FileLock {
    FileLock { family, mode: LockMode::Unlock, owner, pid: 0, first: 0, last: u64::MAX }
}

fn whole_file(lock: FileLock) -> FileLock {
    FileLock { first: 0, last: u64::MAX, ..lock }
}

/// The parts of `range` outside these locks of its owner, which are in order.
fn gaps(range: FileLock, locks: impl Iterator<Item = FileLock>) -> Vec<FileLock> {
    locks.fold(vec![range], |mut gaps, lock| {
        let rest = gaps.pop();
        gaps.extend(rest.into_iter().flat_map(|rest| rest.left_after(&lock)));
        gaps
    })
}

/// Fails with `Again` if the work is slow and its caller gives up.
async fn unless<T>(give_up: impl Fn() -> bool, work: impl Future<Output = T>) -> Result<T> {
    let given_up = async {
        sleep(ANSWER_PATIENCE).await;
        while !give_up() {
            sleep(MAX_PAUSE).await;
        }
    };
    tokio::select! {
        biased;
        done = work => Ok(done),
        () = given_up => Err(Errno::Again),
    }
}

impl Table {
    /// Says whether to ask for the lock before queueing. The rank would let that request overtake this client's own waiters.
    fn begin_wait(&mut self, lock: &Arc<FileLock>) -> bool {
        self.waits.retain(|wait| wait.strong_count() > 0);
        let is_contended = self.waits.iter().filter_map(Weak::upgrade).any(|wanted| clash(**lock, *wanted))
            || self.last_wait.is_some_and(|at| at.elapsed() < CONTENDED_FOR);
        self.waits.push(Arc::downgrade(lock));
        !is_contended || self.held.within(**lock).next().is_some()
    }

    fn is_downgrade(&self, lock: FileLock) -> bool {
        lock.mode == LockMode::Shared
            && self.held.within(lock).any(|(held, _)| held.mode == LockMode::Exclusive)
    }

    /// The lock, cut so that no part covers more of its owner's than the rank deals with at once.
    fn parts(&self, lock: FileLock) -> Vec<FileLock> {
        let cuts = self.held.within(lock).map(|(held, _)| held.first).step_by(MAX_LOCKS_REPLACED).skip(1);
        let firsts: Vec<_> = [lock.first].into_iter().chain(cuts).collect();
        let lasts = firsts[1..].iter().map(|next| next - 1).chain([lock.last]);
        firsts.iter().zip(lasts).map(|(&first, last)| FileLock { first, last, ..lock }).collect()
    }

    /// Those who have any of these locks, or are asking for one.
    fn owners(&self, selection: Selection) -> BTreeSet<Owner> {
        let owner = |(lock, _): (FileLock, u64)| (lock.family, lock.owner);
        match selection {
            Selection::Range(range) => {
                let asked = self.asked.filter(|(lock, _)| lock.owner == range.owner && lock.overlaps(&range));
                asked.or(self.held.within(range).next()).into_iter().map(owner).collect()
            }
            Selection::Opening(id) => self
                .asked
                .into_iter()
                .chain(self.held.iter())
                .filter(|&(_, by)| by == id)
                .map(owner)
                .collect(),
        }
    }

    /// The requests that give up the selected locks and no others, none of them too large for the rank.
    fn unlocks(&self, selection: Selection) -> Vec<FileLock> {
        // None stands for a lock that stays, which no request may span.
        let selected: Vec<Option<FileLock>> = match selection {
            Selection::Range(range) => {
                self.held.within(range).map(|(lock, _)| Some(lock.clipped_to(&range))).collect()
            }
            Selection::Opening(id) => self.held.iter().map(|(lock, by)| (by == id).then_some(lock)).collect(),
        };
        let owner = |lock: &Option<FileLock>| lock.map(|lock| (lock.family, lock.owner));
        let runs = selected.chunk_by(|one, next| owner(one) == owner(next));
        let spanning = |run: &[Option<FileLock>]| {
            Some(FileLock { mode: LockMode::Unlock, last: (*run.last()?)?.last, ..run[0]? })
        };
        runs.flat_map(|run| run.chunks(MAX_LOCKS_REPLACED)).filter_map(spanning).collect()
    }
}

/// A caller that is killed stops waiting, but what the rank did must still reach the table, and its locks must end.
fn run_to_completion<T: Send>(work: impl Future<Output = Result<T>> + Send + 'static) -> RunToCompletion<T> {
    RunToCompletion { work: Some(work.boxed()), withdraws_from: None }
}

struct RunToCompletion<T: Send + 'static> {
    work: Option<BoxFuture<'static, Result<T>>>,
    /// The file whose lock the work asks for, and must give back if its caller has gone.
    withdraws_from: Option<Arc<Inode>>,
}

impl<T: Send> Future for RunToCompletion<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<T>> {
        let result = ready!(self.work.as_mut().expect("it is not polled after its end").poll_unpin(context));
        self.work = None;
        Poll::Ready(result)
    }
}

impl<T: Send> Drop for RunToCompletion<T> {
    fn drop(&mut self) {
        if let (Some(rest), Ok(runtime)) = (self.work.take(), tokio::runtime::Handle::try_current()) {
            let table = self.withdraws_from.as_ref().map(|inode| inode.locks.table.lock());
            let rest = runtime.spawn(rest);
            if let Some(mut table) = table {
                (table.asked, table.withdrawal) = (None, Some(rest.map(drop).boxed().shared()));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(owner: u64, first: u64, last: u64) -> FileLock {
        FileLock { family: LockFamily::Fcntl, mode: LockMode::Exclusive, owner, pid: 0, first, last }
    }

    fn spans(table: &Table, selection: Selection) -> Vec<(u64, u64, u64)> {
        table.unlocks(selection).iter().map(|unlock| (unlock.owner, unlock.first, unlock.last)).collect()
    }

    #[test]
    fn an_opening_that_ends_spares_what_a_later_one_took_under_the_same_owner() {
        let mut table = Table::default();
        table.held.apply(&record(7, 0, 99), 1);
        table.held.apply(&record(7, 40, 59), 2);
        table.held.apply(&record(8, 200, 299), 1);
        assert_eq!(spans(&table, Selection::Opening(1)), [(7, 0, 39), (7, 60, 99), (8, 200, 299)]);
        assert_eq!(spans(&table, Selection::Range(record(7, 10, 1000))), [(7, 10, 99)]);
    }

    #[test]
    fn a_long_list_is_given_up_in_parts() {
        let (mut table, most) = (Table::default(), MAX_LOCKS_REPLACED as u64);
        (0..=most).for_each(|n| table.held.apply(&record(7, 2 * n, 2 * n), 1));
        assert_eq!(spans(&table, Selection::Opening(1)), [(7, 0, 2 * most - 2), (7, 2 * most, 2 * most)]);
    }
}
