//! What goes with a request for a file lock, apart from its rows.

use std::time::Duration;

use rankfs_namespace::{
    FileLocks, RemoteRows, View,
    rows::{HeldLock, SessionNo},
};
use rankfs_proto::{
    Errno, Ino, Instant,
    lock::{FileLock, HOLDERS_TIME, LockMode},
    mark,
    ops::Query,
    probe::Breach,
    session::ToClient,
    time::RENEW_EVERY,
};

use super::Rank;
use crate::{
    host::Actor,
    lock_holders::Holder,
    lock_waiters::Waiter,
    tasks::{Progress, QueryTask, Wait},
};

const FIRST_PAUSE: Duration = Duration::from_micros(500);
const LONGEST_PAUSE: Duration = Duration::from_millis(100);
const LOOK_FOR_THE_CALLED_EVERY: Duration = Duration::from_millis(2);
const LOOK_AT_A_NEW_QUEUE_EVERY: Duration = Duration::from_millis(20);
/// After one unlock. The others find out when they renew their places.
const MAX_WAITERS_TRIED: usize = 32;

/// For a client that neither answers nor takes its mark off, and is not evicted. None of ours does that.
const KEEPERS_TIME: Duration = Duration::from_secs(120);

/// The error to give in place of an answer, if it cannot be known whether a lock is held.
type Doubt = Option<Errno>;

/// A file, a client and the lock that it asks for.
type Wanted<'a> = (Ino, u64, &'a FileLock);

impl Rank {
    /// A client asks for one of a file's locks at a time, so its own waiter could not come while this request waits.
    pub(super) fn yield_to_waiter(
        &mut self,
        file: Ino,
        session: SessionNo,
        &lock: &FileLock,
    ) -> Progress<()> {
        let now = self.cx.now.instant;
        if lock.mode != LockMode::Unlock {
            self.await_whole_queue(file)?;
            // Nobody was called while the queue was being made anew.
            self.call_waiters(file, &lock);
        }
        if self
            .lock_waiters
            .called_before(file, Waiter { session, lock }, now)
            .any(|it| it.session != session)
        {
            return Err(Wait::Until(now + LOOK_FOR_THE_CALLED_EVERY).into());
        }
        Ok(())
    }

    /// After a takeover or a move, the longest waiter need not be the first to come back.
    fn await_whole_queue(&self, file: Ino) -> Progress<()> {
        let now = self.cx.now.instant;
        let has_arrived = self.coherence.arrivals.may_lack_waiters(file, now);
        if Breach::QueueIsPassed.planted() {
            return Ok(());
        } else if has_arrived || self.lock_waiters.may_lack_waiters(file, now) {
            return Err(Wait::Until(now + LOOK_AT_A_NEW_QUEUE_EVERY).into());
        }
        self.coherence.hellos.await_waiters(now)
    }

    /// For a lock or an unlock that has been applied. It need not be durable, since a call promises nothing.
    pub(super) fn on_locks_changed(&mut self, file: Ino, session: SessionNo, lock: &FileLock) {
        self.lock_waiters.note_granted(file, Waiter { session, lock: lock.unmarked() });
        if lock.mode != LockMode::Exclusive {
            self.call_waiters(file, lock);
        }
    }

    pub(super) fn leave_lock_queue(&mut self, file: Ino, session: SessionNo, lock: FileLock) {
        if self.lock_waiters.leave(file, Waiter { session, lock }) {
            self.cx.budget.begin_task();
            self.call_waiters(file, &lock);
        }
    }

    fn call_waiters(&mut self, file: Ino, freed: &FileLock) {
        let (now, mut tried) = (self.cx.now.instant, Vec::new());
        while tried.len() < MAX_WAITERS_TRIED
            && self.cx.budget.has_room()
            && self.await_whole_queue(file).is_ok()
            && let Some(waiter) = self.lock_waiters.next_to_call(file, freed, &tried, now)
        {
            tried.push(waiter);
            let Waiter { session, lock } = waiter;
            let Some((client, conn)) = self.client_of(session).zip(self.sessions.welcomed_conn(session))
            else {
                continue;
            };
            let test = |view: &mut View| FileLocks::open(view, file)?.conflicts(client, &lock);
            if let Ok(Ok(_)) = self.operate(Actor::Rank, &mut RemoteRows::default(), test).0 {
                mark!("rank: calls the next who waits for a lock");
                self.lock_waiters.note_called(file, waiter, now);
                self.cx.send_without_lease(conn, ToClient::LockFree { file, lock });
            }
        }
    }

    /// For a query about locks, with the lock that its rows have in the way.
    pub(super) fn finish_lock_query(
        &mut self,
        task: &mut QueryTask,
        in_the_way: &mut Option<FileLock>,
        remote: &mut RemoteRows,
    ) -> Progress<Doubt> {
        let (Some(client), now) = (self.client_of(task.session), self.cx.now.instant) else {
            return Ok(None);
        };
        let (Query::TestLock { file, lock }
        | Query::TestOtherClients { file, lock }
        | Query::AwaitLock { file, lock, .. }
        | Query::QueueForLock { file, lock, .. }) = task.query
        else {
            return Ok(None);
        };
        if let Query::QueueForLock { waited, .. } = task.query {
            let waiter = Waiter { session: task.session, lock };
            // While this query was held up, its waiter may have been called and served. It must not get its old place back.
            let was_held_up = task.met_lock_at.replace(now).is_some();
            if !was_held_up || self.lock_waiters.has(file, waiter) {
                self.lock_waiters.join(file, waiter, waited, now);
            }
            if in_the_way.is_none() {
                self.await_whole_queue(file)?;
                self.call_waiters(file, &lock);
                *in_the_way = self.lock_waiters.called_before(file, waiter, now).next().map(|it| it.lock);
                return Ok(None);
            }
        }
        let only_others = matches!(task.query, Query::TestOtherClients { .. });
        let Some(held) =
            in_the_way.and_then(|_| self.lock_in_the_way((file, client, &lock), only_others, remote))
        else {
            return Ok(None);
        };
        let may_be_kept = held.lock.is_keepable() && held.client != client;
        match (&task.query, self.holder_of(&held)?) {
            (&Query::AwaitLock { mark, hops, .. }, Some(holder)) => {
                let awaited = ToClient::LockAwaited { file, held: held.lock, mark, hops };
                self.lock_holders.pass_mark(&mut self.cx, holder, awaited);
            }
            // The question alone makes it give the lock back.
            (Query::QueueForLock { .. }, Some(holder)) if may_be_kept => {
                self.lock_holders.confirms(&mut self.cx, file, holder, now, true);
            }
            (Query::TestLock { .. } | Query::TestOtherClients { .. }, holder) if may_be_kept => {
                return self.await_confirmation(file, &held, holder, &mut task.met_lock_at, remote);
            }
            _ => {}
        }
        Ok(None)
    }

    /// For before a refusal. A client knows about its own openings, and could not unlock while its request is open.
    pub(super) fn ask_holder(
        &mut self,
        wanted @ (file, client, _): Wanted,
        since: &mut Option<Instant>,
        remote: &mut RemoteRows,
    ) -> Progress<Doubt> {
        let Some(held) = self.lock_in_the_way(wanted, false, remote) else { return Ok(None) };
        let holder = self.holder_of(&held)?;
        if held.client == client {
            Ok(None)
        } else {
            self.await_confirmation(file, &held, holder, since, remote)
        }
    }

    /// A holder that has missed a renewal would not answer. It is taken to have its lock, unless it may only be keeping that:
    /// then no answer is right until it is back or has been evicted.
    fn await_confirmation(
        &mut self,
        file: Ino,
        held: &HeldLock,
        holder: Option<Holder>,
        since: &mut Option<Instant>,
        remote: &mut RemoteRows,
    ) -> Progress<Doubt> {
        let (now, may_be_kept) = (self.cx.now.instant, held.lock.is_keepable());
        let since = since.get_or_insert(now);
        let is_in_touch = |no| {
            self.sessions.contact(no, now).is_some_and(|(_, silence)| silence < RENEW_EVERY + HOLDERS_TIME)
        };
        let is_confirmed = match holder {
            Some(holder) if is_in_touch(holder.0) => {
                self.lock_holders.confirms(&mut self.cx, file, holder, *since, may_be_kept)
            }
            _ if !may_be_kept => true,
            Some(_) => {
                *since = now;
                return Err(Wait::Until(now + LONGEST_PAUSE).into());
            }
            // The file has come here since, and its holder cannot be asked. It takes the mark off by itself, or is evicted.
            None => false,
        };
        if is_confirmed || now >= *since + KEEPERS_TIME {
            return Ok((!is_confirmed).then_some(Errno::NoLocks));
        }
        // They may say that the holder's session lives.
        *remote = RemoteRows::default();
        let pause = ((now - *since) / 2).clamp(FIRST_PAUSE, LONGEST_PAUSE);
        Err(Wait::Until(now + pause).into())
    }

    fn client_of(&self, session: SessionNo) -> Option<u64> {
        self.cx.db.ledger().sessions.get(&session).map(|record| record.client)
    }

    /// With `only_others`, all of that client's locks are passed over, whoever owns them.
    fn lock_in_the_way(
        &mut self,
        (file, client, lock): Wanted,
        only_others: bool,
        remote: &mut RemoteRows,
    ) -> Option<HeldLock> {
        let is_own =
            |held: &HeldLock| held.client == client && (only_others || held.lock.owner == lock.owner);
        let test = |view: &mut View| FileLocks::open(view, file)?.conflicts_but(lock, is_own);
        self.operate(Actor::Rank, remote, test).0.ok()?.err()
    }

    /// If that holder has long been silent, the request waits for its eviction instead.
    fn holder_of(&mut self, held: &HeldLock) -> Progress<Option<Holder>> {
        let no = if held.rank == self.cx.id {
            self.await_eviction(held.session)?;
            Some(held.session)
        } else {
            // It took the lock before the file came here.
            let sessions = self.cx.db.ledger().sessions.iter();
            sessions.filter(|(_, record)| record.client == held.client).map(|(&no, _)| no).max()
        };
        Ok(no.map(|no| (no, self.sessions.welcomed_conn(no))))
    }
}
