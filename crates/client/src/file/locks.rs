//! File locks. The rank only ever says yes or no, so waiting is polling.
//!
//! A lock ends in one of three ways: it is unlocked, its owner closes any descriptor of the file, or the opening
//! through which it was taken ends. The last must go by the opening and not by the owner. The kernel names some
//! owners by an address, which it gives to a new opening before it has told us that the old one has ended.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rankfs_proto::{
    Caller, Errno,
    lock::{FileLock, LockFamily, LockMode, MAX_LOCKS_REPLACED},
};

use super::{File, Result, inode::Inode};
use crate::{Error, lock_set::LockSet};

const FIRST_PAUSE: Duration = Duration::from_millis(1);
const MAX_PAUSE: Duration = Duration::from_millis(100);

/// What this client has locked of one file.
#[derive(Default)]
pub struct Locks {
    /// A rank may run one client's requests in any order, so only the holder of the turn sends one.
    turn: Arc<tokio::sync::Mutex<()>>,
    /// Apart from the turn, so that a `close` by someone who has no lock waits for nobody.
    table: Mutex<Table>,
}

#[derive(Default)]
struct Table {
    /// Tagged with the opening through which each was taken.
    held: LockSet<u64>,
    /// The lock that the rank is being asked for, and its opening.
    asked: Option<(FileLock, u64)>,
}

/// An opening's part in locking.
pub struct Locker {
    id: u64,
    ended: AtomicBool,
}

impl Default for Locker {
    fn default() -> Locker {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        Locker { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), ended: AtomicBool::new(false) }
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
        let lock = self.with_true_owner(lock);
        if lock.mode == LockMode::Unlock {
            if !self.inode.locks.table.lock().may_hold(Selection::Range(lock)) {
                return Ok(());
            }
            // The lock goes whatever became of the writes, but its holder must not think that it has passed them on.
            self.unlock(Selection::Range(lock)).await?;
            return self.flush().await;
        }
        let turn = self.inode.locks.turn.clone().lock_owned().await;
        self.inode.commit().await;
        let (inode, caller, opening) = (self.inode.clone(), self.caller.clone(), self.locker.id);
        {
            // Under one guard, so that the opening's end either sees the request or is seen by it.
            let mut table = inode.locks.table.lock();
            if self.locker.ended.load(Ordering::SeqCst) {
                return Err(Errno::BadDescriptor);
            }
            table.asked = Some((lock, opening));
        }
        let session = run_to_completion(async move {
            let granted = inode.shared.client.lock(&caller, inode.handle, lock).await;
            let mut table = inode.locks.table.lock();
            table.asked = None;
            let session = granted?.session;
            table.held.apply(&lock, opening);
            drop((table, turn));
            Ok(session)
        })
        .await?;
        // The grant may have waited in a socket, or come from the tombstone, while the client was evicted. Unless
        // the lease rules that out, any answer from the rank will tell.
        let client = &self.inode.shared.client;
        if !client.is_surely_live(session) {
            self.test_lock(lock).await?;
        }
        if client.is_live(session) { Ok(()) } else { Err(Errno::Io) }
    }

    /// Waits for a lock, until `give_up` says to stop: then the error is `Again`.
    pub async fn lock(&self, lock: FileLock, give_up: impl Fn() -> bool) -> Result<()> {
        let mut pause = FIRST_PAUSE;
        loop {
            match self.try_lock(lock).await {
                Err(Errno::Again) => {}
                outcome => return outcome,
            }
            if lock.family == LockFamily::Flock {
                // As on Linux, or two holders of a shared lock that both upgrade would wait for ever.
                self.unlock(Selection::Range(
                    self.with_true_owner(FileLock { mode: LockMode::Unlock, ..lock }),
                ))
                .await?;
            }
            // Asking whether it is free costs the rank no journal record.
            loop {
                tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
                pause = MAX_PAUSE.min(pause * 2);
                let in_the_way = self.test_lock(lock).await?;
                if give_up() {
                    return Err(Errno::Again);
                }
                if in_the_way.is_none() || self.locker.ended.load(Ordering::SeqCst) {
                    break;
                }
            }
        }
    }

    /// A lock that is in the way of this one, if any.
    pub async fn test_lock(&self, lock: FileLock) -> Result<Option<FileLock>> {
        let lock = self.with_true_owner(lock);
        Ok(self.inode.shared.client.test_lock(&self.caller, self.handle(), lock).await?)
    }

    /// Drops this owner's `fcntl` locks, as each `close` must. It is free if there are none.
    pub async fn unlock_owner(&self, owner: u64) -> Result<()> {
        let (family, mode) = (LockFamily::Fcntl, LockMode::Unlock);
        self.unlock(Selection::Range(FileLock { family, mode, owner, pid: 0, first: 0, last: u64::MAX }))
            .await
    }

    /// Drops every lock that was taken through this opening, which can take no more.
    pub async fn unlock_opening(&self) -> Result<()> {
        self.locker.ended.store(true, Ordering::SeqCst);
        self.unlock(Selection::Opening(self.locker.id)).await
    }

    fn with_true_owner(&self, lock: FileLock) -> FileLock {
        if lock.family == LockFamily::Flock { FileLock { owner: self.locker.id, ..lock } } else { lock }
    }

    async fn unlock(&self, selection: Selection) -> Result<()> {
        if !self.inode.locks.table.lock().may_hold(selection) {
            return Ok(());
        }
        run_to_completion(unlock(self.inode.clone(), self.caller.clone(), selection)).await
    }
}

async fn unlock(inode: Arc<Inode>, caller: Caller, selection: Selection) -> Result<()> {
    let _turn = inode.locks.turn.lock().await;
    inode.commit().await;
    let unlocks = inode.locks.table.lock().unlocks(selection);
    for unlock in unlocks {
        loop {
            match inode.shared.client.lock(&caller, inode.handle, unlock).await {
                // If the file has moved, the lock may belong to another session than the one that has ended.
                Err(Error::Lost(_)) => continue,
                outcome => outcome?,
            };
            break;
        }
        inode.locks.table.lock().held.apply(&unlock, 0);
    }
    Ok(())
}

impl Table {
    fn may_hold(&self, selection: Selection) -> bool {
        match selection {
            Selection::Range(range) => {
                let same_owner =
                    |(lock, _): (FileLock, _)| lock.owner == range.owner && lock.overlaps(&range);
                self.asked.is_some_and(same_owner) || self.held.within(range).next().is_some()
            }
            Selection::Opening(id) => self.asked.into_iter().chain(self.held.iter()).any(|(_, by)| by == id),
        }
    }

    /// The requests that give up the selected locks and no others, none of them too large for the rank.
    fn unlocks(&self, selection: Selection) -> Vec<FileLock> {
        // None stands for a lock that stays, which no request may span.
        let selected: Vec<Option<FileLock>> = match selection {
            Selection::Range(range) => {
                let clip = |(lock, _): (FileLock, _)| {
                    Some(FileLock {
                        first: lock.first.max(range.first),
                        last: lock.last.min(range.last),
                        ..lock
                    })
                };
                self.held.within(range).map(clip).collect()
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
    RunToCompletion(Some(work.boxed()))
}

struct RunToCompletion<T: Send + 'static>(Option<BoxFuture<'static, Result<T>>>);

impl<T: Send> Future for RunToCompletion<T> {
    type Output = Result<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Result<T>> {
        let result = ready!(self.0.as_mut().expect("it is not polled after its end").poll_unpin(context));
        self.0 = None;
        Poll::Ready(result)
    }
}

impl<T: Send> Drop for RunToCompletion<T> {
    fn drop(&mut self) {
        if let (Some(rest), Ok(runtime)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            runtime.spawn(rest);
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
