//! Which file locks were taken through which session. The ranks enforce them, and the loss of one [stops](super::stop)
//! the client.
//!
//! A change to a locked file's contents must not land once the lock has gone. If it goes through the lock's own
//! session, it ends with that. Otherwise the file has moved, and the request names the lock, for the rank to check.
//!
//! A lock also guards other files, whose ranks know nothing of it, and a client that is cut off from the lock's rank
//! cannot hear of its loss. So well before that rank could evict it, the client is *in doubt*: it sends no change, and
//! withdraws those that wait at a rank. They are all made once the doubt has passed.
//!
//! A withdrawal travels behind its change, which may be in a long queue. So while the client has a lock, each change also has a
//! [deadline](super::deadlines) that its rank checks, before any lock's rank could evict the client.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    Caller, Handle, Ino, Instant,
    lock::{FileLock, LockMode, MAX_LOCKS_NAMED, WaitMark},
    machine::Conn,
    mark,
    ops::{Change, SetAttr, WriteKind},
    probe::Breach,
    session::ToRank,
    time::{DRIFT_PERCENT, EVICT_AFTER},
};
use serde::{Deserialize, Serialize};

use super::{ClientMachine, Ending, Out, SessionId, kept_locks::KeptLocks, session::Session, window::Order};
use crate::lock_set::LockSet;

/// Well before a rank may evict a silent session, so that what was buffered by then has been committed.
const DOUBTED_AFTER: Duration = Duration::from_secs(30);

/// No change is made after this much silence of a lock's rank. That is short of an eviction however the clocks drift.
const SAFE_FOR: Duration = Duration::from_secs(38);
const _: () = assert!(SAFE_FOR.as_secs() * (100 + DRIFT_PERCENT as u64) < EVICT_AFTER.as_secs() * 100);

/// What a rank says of a lock that this client holds.
pub enum LockNews {
    /// Answer with [`confirm_locks`](ClientMachine::confirm_locks), once no lock on the file is left over from a `close`.
    Wanted(Inquiry),
    /// Somebody waits for this owner.
    Awaited { owner: u64, mark: WaitMark, hops: u8 },
}

pub struct Inquiry {
    pub file: Ino,
    conn: Conn,
    number: u64,
}

#[derive(Default)]
pub(super) struct Locks {
    /// For the machine's owner, if it has asked for them.
    news: Option<VecDeque<LockNews>>,
    /// The waits whose turn has come.
    pub calls: VecDeque<(Ino, FileLock)>,
    /// When the client last learnt of an eviction. An administrator's is by all ranks at once.
    evicted_at: Instant,
    /// Each is one row at the rank, with the same range.
    held: BTreeMap<Ino, LockSet<Grant>>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Grant {
    session: SessionId,
    /// Who opened the file that was locked.
    uid: u32,
}

impl Locks {
    /// A rank has granted this lock or unlock, which replaces whatever its owner had in the range.
    pub fn granted(&mut self, file: Ino, lock: &FileLock, session: SessionId, caller: &Caller) {
        let held = self.held.entry(file).or_default();
        // The rank joins it to its neighbours.
        let around =
            FileLock { first: lock.first.saturating_sub(1), last: lock.last.saturating_add(1), ..*lock };
        let alike = held.within(around).filter(|(old, by)| (old.mode, by.session) == (lock.mode, session));
        let joined = alike.fold(lock.granted(), |new, (old, _)| FileLock {
            first: new.first.min(old.first),
            last: new.last.max(old.last),
            ..new
        });
        held.apply(&joined, Grant { session, uid: caller.uid });
        if held.is_empty() {
            self.held.remove(&file);
        }
    }

    /// The rank's locks that the owner of `range` has in it, each with its session.
    pub fn within(&self, file: Ino, range: FileLock) -> impl Iterator<Item = (FileLock, SessionId)> {
        let held = self.held.get(&file).into_iter().flat_map(move |held| held.within(range));
        held.map(|(lock, by)| (lock, by.session))
    }

    pub fn covers(&self, file: Ino, range: FileLock) -> bool {
        self.held.get(&file).is_some_and(|held| held.covers(range))
    }

    pub fn any_through(&self, session: SessionId) -> bool {
        self.held.values().flat_map(LockSet::iter).any(|(_, by)| by.session == session)
    }

    /// The locks that a change through `session` must name. Each session that has one is among them.
    pub fn grounds(&self, change: &Change, session: SessionId, kept: &KeptLocks) -> Box<[FileLock]> {
        let Some(held) = self.held.get(&change.home().ino) else { return Box::default() };
        let is_foreign = |(lock, by): &(FileLock, Grant)| {
            by.session != session && kept.true_mode(change.home().ino, *lock) != LockMode::Unlock
        };
        let mut grounds: Vec<_> = match change {
            Change::Lock { lock, .. } => held.within(*lock).filter(is_foreign).collect(),
            _ if alters_contents(change) => held.iter().filter(is_foreign).collect(),
            _ => Vec::new(),
        };
        let mut sessions = BTreeSet::new();
        grounds.sort_by_cached_key(|(_, by)| !sessions.insert(by.session));
        grounds.into_iter().take(MAX_LOCKS_NAMED).map(|(lock, _)| lock).collect()
    }

    fn any_exclusive_through(&self, session: SessionId, kept: &KeptLocks) -> bool {
        self.held.iter().any(|(&file, held)| {
            held.iter()
                .any(|(lock, by)| by.session == session && kept.true_mode(file, lock) == LockMode::Exclusive)
        })
    }

    /// Forgets the locks that went with the session, and says which files had any that were not merely kept.
    fn take_those_of(&mut self, session: SessionId, kept: &mut KeptLocks) -> Vec<Ino> {
        let mut files = Vec::new();
        self.held.retain(|&file, held| {
            let lost = held.take_where(|by| by.session == session);
            if lost.iter().any(|&(lock, _)| kept.true_mode(file, lock) != LockMode::Unlock) {
                files.push(file);
            }
            lost.into_iter().for_each(|(lock, _)| kept.on_lost(file, lock));
            !held.is_empty()
        });
        files
    }
}

impl ClientMachine {
    /// Whether some rank may have evicted this client and given away an exclusive lock, and be unable to say so.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        let is_unsure = |Session { silence, .. }: &Session| {
            silence.confirmed_at() < self.locks.evicted_at || silence.at_most(now) > DOUBTED_AFTER
        };
        self.sessions
            .values()
            .any(|session| is_unsure(session) && self.locks.any_exclusive_through(session.id, &self.env.kept))
    }

    /// For the changes that are sent from now on. It takes every session to have a lock, which spares a search through them all.
    /// A deadline that is too early only costs a question, whose answer has the [exact one](Self::locks_safe_until).
    pub(super) fn review_locks_deadline(&mut self) {
        self.env.locks_safe_until = self.safe_until(|_| true);
    }

    /// Until when no rank can have given away an exclusive lock. None if there is no such lock.
    pub(super) fn locks_safe_until(&self) -> Option<Instant> {
        self.safe_until(|session| self.locks.any_exclusive_through(session, &self.env.kept))
    }

    fn safe_until(&self, has_a_lock: impl Fn(SessionId) -> bool) -> Option<Instant> {
        if self.locks.held.is_empty() || Breach::ChangeOutlivesLock.planted() {
            return None;
        }
        let sessions = self.sessions.values().filter(|session| has_a_lock(session.id));
        sessions.map(|session| session.silence.reaches(SAFE_FOR)).min()
    }

    /// It must come before any change is sent again.
    pub(super) fn review_doubt(&mut self) {
        self.review_locks_deadline();
        if self.is_in_doubt(self.env.now) {
            self.withdraw_changes();
        }
    }

    /// Lets no change that is without an answer happen, unless its rank has committed it. The others come back refused, and
    /// are placed again.
    pub(super) fn withdraw_changes(&mut self) {
        for session in self.sessions.values_mut() {
            // Its rank may be holding it up. On a new connection, its proviso says the same.
            for (id, sent) in session.window.unanswered().filter(|_| session.link.is_welcomed()) {
                if sent.order.alters_files() && !sent.order.is_withdrawn {
                    session.link.send(ToRank::Withdraw(id), &mut self.env);
                }
            }
            session.window.change_unanswered(|order| order.is_withdrawn |= order.alters_files());
        }
    }

    /// For a session that has ended, once its last locks and unlocks have been settled.
    pub(super) fn end_locks(&mut self, session: SessionId, why: &Ending) {
        let files = self.locks.take_those_of(session, &mut self.env.kept);
        if *why != Ending::Closed {
            files.into_iter().for_each(|file| self.stop_for_lost_lock(file));
        }
        if *why == Ending::Evicted {
            self.locks.evicted_at = self.env.now;
            self.review_doubt();
        }
    }

    /// Asks the monitors about each rank that has some of our locks, and has long been silent.
    pub(super) fn ask_after_locks(&mut self) {
        for session in self.sessions.values_mut() {
            if session.silence.is_long(self.env.now) && self.locks.any_through(session.id) {
                session.silence.ask_for_lulls(session.host, &mut self.monitors, &mut self.env);
            }
        }
    }

    /// Whether the inode's rank has taken our session in, on a connection that still stands.
    pub fn is_connected_for(&self, node: Handle) -> bool {
        self.sessions.get(&self.rank_of(node)).is_some_and(|session| session.link.is_welcomed())
    }

    /// For an owner that hears of a `close` late, or has several processes. It must take each
    /// [`next_lock_news`](Self::next_lock_news).
    pub fn refer_lock_news(&mut self) {
        self.locks.news.get_or_insert_default();
    }

    pub fn next_lock_news(&mut self) -> Option<LockNews> {
        self.locks.news.as_mut()?.pop_front()
    }

    /// A lock that [is queued for](super::Read::QueueForLock), and should now be asked for.
    pub fn next_lock_call(&mut self) -> Option<(Ino, FileLock)> {
        self.locks.calls.pop_front()
    }

    pub fn leave_lock_queue(&mut self, file: Handle, lock: FileLock, out: &mut Out) {
        if let Some(session) = self.sessions.get(&self.rank_of(file)).filter(|it| it.link.is_welcomed()) {
            session.link.send(ToRank::WaitsNoMore { file: file.ino, lock }, &mut self.env);
            out.append(&mut self.env.out);
        }
    }

    pub fn confirm_locks(&mut self, Inquiry { file, conn, number }: Inquiry, out: &mut Out) {
        if self.sessions.values().any(|session| session.link.is(conn)) {
            self.env.send(conn, ToRank::LocksKept { file, number });
            out.append(&mut self.env.out);
        }
    }

    /// Tells the rank that has asked that nobody waits for the request for a lock which this file has there, if any.
    pub fn give_up_lock_request(&mut self, &Inquiry { file, conn, .. }: &Inquiry, out: &mut Out) {
        let Some(session) = self.sessions.values_mut().find(|session| session.link.is(conn)) else { return };
        for (request, sent) in session.window.unanswered() {
            if let Change::Lock { file: locked, lock } = &sent.order.change
                && locked.ino == file
                && lock.mode != LockMode::Unlock
            {
                self.env.send(conn, ToRank::LockGivenUp { file, request });
            }
        }
        out.append(&mut self.env.out);
    }

    pub(super) fn on_lock_wanted(&mut self, conn: Conn, file: Ino, number: u64) {
        if self.put_off_inquiry(conn, file, number) {
            return;
        }
        match &mut self.locks.news {
            Some(news) => news.push_back(LockNews::Wanted(Inquiry { file, conn, number })),
            None => self.env.send(conn, ToRank::LocksKept { file, number }),
        }
    }

    pub(super) fn on_lock_awaited(&mut self, file: Ino, lock: FileLock, mark: WaitMark, hops: u8) {
        // If its owner has given up or weakened any of it, the waiter may be about to get what it wants. Otherwise its mark comes again.
        if self.locks.covers(file, lock)
            && self.locks.within(file, lock).all(|(held, _)| held.mode == lock.mode)
            && !self.env.kept.has_part_of(file, lock)
            && let Some(news) = &mut self.locks.news
        {
            news.push_back(LockNews::Awaited { owner: lock.owner, mark, hops });
        }
    }

    /// The files with locks that keep a session with a rank that has asked it to leave.
    pub fn files_with_locks_to_move(&self) -> Vec<Ino> {
        let is_any_leaving = self.sessions.values().any(|session| session.leaving);
        let files = self.locks.held.keys().copied().take_while(|_| is_any_leaving);
        files.filter(|&file| self.locks_to_move(file).next().is_some()).collect()
    }

    /// Those locks, each with its user.
    pub fn locks_to_move(&self, file: Ino) -> impl Iterator<Item = (FileLock, Caller)> {
        let is_leaving =
            |id: SessionId| self.sessions.get(&id.rank).is_some_and(|it| it.id == id && it.leaving);
        let held = self.locks.held.get(&file).into_iter().flat_map(LockSet::iter);
        // One that is kept is about to be given back, and must not be taken anew.
        held.filter(move |(lock, by)| is_leaving(by.session) && !self.env.kept.has_part_of(file, *lock))
            .map(|(lock, by)| (lock, Caller { uid: by.uid, ..Caller::root() }))
    }

    /// The rank of `session` lacks a lock that the order named.
    pub(super) fn on_lock_missing(&mut self, session: SessionId, order: Order) {
        let file = order.change.home().ino;
        let mut open = self.sessions.values_mut().flat_map(|session| session.window.unanswered());
        let is_changing = open.any(
            |(_, sent)| matches!(sent.order.change, Change::Lock { file: locked, .. } if locked.ino == file),
        );
        drop(open);
        // Otherwise this client may have changed that lock itself, after the order had left.
        if !is_changing && self.locks.grounds(&order.change, session, &self.env.kept) == order.grounds {
            mark!("client: a rank refused a change under a lost lock");
            self.stop_for_lost_lock(file);
        }
        // It then fails, or names the locks that the client has by then.
        self.rest(order, super::TICK);
    }
}

fn alters_contents(change: &Change) -> bool {
    match change {
        Change::Write { write, .. } => !matches!(write.kind, WriteKind::Compact { .. }),
        _ => matches!(change, Change::SetAttr { set: SetAttr { size: Some(_), .. }, .. }),
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SavedLocks {
    evicted_at: Instant,
    held: Vec<(Ino, Vec<(FileLock, Grant)>)>,
}

impl Locks {
    pub fn save(&self) -> SavedLocks {
        // Ranks ask and call again.
        let Locks { news: _, calls: _, evicted_at, held } = self;
        let held = held.iter().map(|(&file, locks)| (file, locks.iter().collect())).collect();
        SavedLocks { evicted_at: *evicted_at, held }
    }

    pub fn resume(&mut self, SavedLocks { evicted_at, held }: SavedLocks) {
        self.evicted_at = evicted_at;
        self.held = held.into_iter().map(|(file, locks)| (file, locks.into_iter().collect())).collect();
    }
}
