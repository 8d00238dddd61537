//! Keeping a file lock for an owner that takes it again and again, as SQLite does for each query.
//!
//! An owner that has several times come back within [`KEPT_FOR`] gets its next locks marked as *keepable*. Giving up such a lock
//! sends nothing: the rank's row stays, and the owner takes it again with no request. The lock is given back when its owner has
//! stayed away for that long, closes the file, or is in anybody's way.
//!
//! No answer changes, by four rules:
//! 1. A rank neither refuses nor shows a keepable lock until its client has answered an inquiry, and that answer waits until all
//!    that was kept has been given back.
//! 2. A request from this client waits in the same way for the kept locks that it meets.
//! 3. A lock is kept or taken again only under its session's cache lease, in which no eviction can come.
//! 4. No mark lasts for more than [`MARKED_FOR`]. So a rank that cannot ask, as after the file has moved, need only wait.
//!
//! A lock that is only kept is nobody's, so its loss stops nothing. But a rank cannot tell whether a silent client has taken
//! it again, and must wait for the eviction. That is why the time is so short (journal 206).

mod strides;

use std::{collections::BTreeMap, mem, time::Duration};

use rankfs_proto::{
    Caller, Errno, Handle, Ino, Instant,
    lock::{FileLock, KEPT_FOR, LockFamily, LockMode, MARKED_FOR, MAX_LOCKS_REPLACED},
    machine::Conn,
    mark,
    ops::{Change, Outcome},
    probe::Breach,
};

use self::strides::Stride;
use super::{Call, ClientMachine, Read, SessionId, Ticket, Value, env::OWN_TICKETS};
use crate::{Result, lock_set::LockSet};

const RETURNS_BEFORE_KEEPING: u32 = 3;
/// None of a file's locks is kept for this long after one has been in somebody's way. A waiter asks more often.
const WANTED_FOR: Duration = Duration::from_millis(500);
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// For one file.
const MOST_KEPT: usize = 512;

pub type LockOwner = (LockFamily, u64);

#[derive(Default)]
pub(super) struct KeptLocks {
    /// Those that were locked or unlocked lately.
    files: BTreeMap<Ino, File>,
    /// Every request for a lock or an unlock that has yet to be answered.
    open: BTreeMap<Ticket, (Ino, FileLock)>,
    waiting: Vec<(Ticket, Call)>,
    /// The tests that are with a rank.
    tests: BTreeMap<Ticket, Ino>,
    /// A lock has been given back since those were looked at.
    has_news: bool,
}

struct File {
    handle: Handle,
    owners: BTreeMap<LockOwner, Habit>,
    /// Parts of the rank's locks, each with the lesser mode that its owner really has there.
    kept: LockSet<LockMode>,
    wanted_until: Instant,
    retry_at: Instant,
    inquiries: Vec<(Conn, u64)>,
}

struct Habit {
    caller: Caller,
    returns: u32,
    is_away: bool,
    /// When it counts as gone, unless it has unlocked again or had an answer by then.
    until: Instant,
    /// Set while any of its locks may be marked.
    marks_end: Option<Instant>,
    stride: Stride,
}

fn owner(lock: &FileLock) -> LockOwner {
    (lock.family, lock.owner)
}

impl KeptLocks {
    /// For the end of any call. Says whether it was one of our own, of which no caller knows.
    pub fn on_finish(&mut self, ticket: Ticket, result: &Result<Value>, now: Instant) -> bool {
        self.tests.remove(&ticket);
        let Some((ino, lock)) = self.open.remove(&ticket) else { return false };
        if ticket < OWN_TICKETS.start {
            // The time that its rank took is no absence.
            let habit = self.files.get_mut(&ino).and_then(|file| file.owners.get_mut(&owner(&lock)));
            habit.into_iter().for_each(|habit| habit.until = now + KEPT_FOR);
            return false;
        }
        self.has_news = true;
        self.files.entry(ino).and_modify(|file| match result {
            Ok(Value::Changed { outcome: Outcome::Done, .. }) if lock.is_ahead() => {}
            _ if lock.is_ahead() => {
                file.forget(lock);
                file.wanted_until = now + WANTED_FOR;
            }
            Ok(Value::Changed { outcome: Outcome::Done, .. }) => file.forget(lock),
            Ok(Value::Changed { outcome: Outcome::Error(Errno::Stale), .. }) => {
                file.forget(lock);
                file.owners.entry(owner(&lock)).and_modify(|habit| habit.marks_end = None);
            }
            _ => file.retry_at = now + RETRY_AFTER,
        });
        true
    }

    /// The strongest mode that the owner of one of the rank's locks really has in it.
    pub fn true_mode(&self, file: Ino, lock: FileLock) -> LockMode {
        let Some(file) = self.files.get(&file).filter(|file| file.kept.covers(lock)) else {
            return lock.mode;
        };
        let is_shared = file.kept.within(lock).any(|(_, mode)| mode == LockMode::Shared);
        if is_shared { LockMode::Shared } else { LockMode::Unlock }
    }

    pub fn has_part_of(&self, file: Ino, lock: FileLock) -> bool {
        self.files.get(&file).is_some_and(|file| file.kept.within(lock).next().is_some())
    }

    /// For a lock that has gone with its session.
    pub fn on_lost(&mut self, file: Ino, lock: FileLock) {
        self.files.entry(file).and_modify(|file| file.forget(lock));
        self.has_news = true;
    }

    /// Whether the rank may be changing this owner's locks in this range.
    fn is_changing(&self, file: Ino, lock: &FileLock) -> bool {
        self.open.values().any(|(ino, open)| *ino == file && open.owner == lock.owner && open.overlaps(lock))
    }
}

impl Habit {
    fn is_losing_marks(&self, now: Instant) -> bool {
        // A mark mostly ends before the lease does, so that breach must undo both rules.
        self.marks_end.is_some_and(|end| now >= end) && !Breach::KeptWithoutLease.planted()
    }
}

impl File {
    fn forget(&mut self, range: FileLock) {
        self.kept.apply(&FileLock { mode: LockMode::Unlock, ..range }, LockMode::Unlock);
    }

    fn keeps_any_for(&self, whom: LockOwner) -> bool {
        self.kept.iter().any(|(kept, _)| owner(&kept) == whom)
    }

    fn may_keep_for(&self, whom: LockOwner, now: Instant) -> bool {
        let is_regular =
            |it: &Habit| it.returns >= RETURNS_BEFORE_KEEPING && now < it.until && !it.is_losing_marks(now);
        now >= self.wanted_until && self.owners.get(&whom).is_some_and(is_regular)
    }
}

impl ClientMachine {
    /// Answers a call about locks, or puts it off, or returns it as its rank is to get it.
    pub(super) fn offer_to_kept_locks(&mut self, ticket: Ticket, mut call: Call) -> Option<Call> {
        let (handle, lock) = match call {
            Call::Change { change: Change::Lock { file, lock }, ref caller, .. } => {
                self.note_habit(file, &lock, caller);
                if let Some(session) = self.change_kept(file.ino, lock) {
                    self.env
                        .finish(ticket, Ok(Value::Changed { outcome: Outcome::Done, early: false, session }));
                    if lock.mode != LockMode::Unlock {
                        self.lock_ahead(file.ino, lock);
                    }
                    return None;
                }
                (file, lock)
            }
            Call::Read {
                read: Read::TestLock { file, lock } | Read::QueueForLock { file, lock, .. },
                ..
            } => {
                self.env.kept.tests.insert(ticket, file.ino);
                (file, lock)
            }
            _ => return Some(call),
        };
        let (ino, now) = (handle.ino, self.env.now);
        // One of our own unlocks can outlive its lock's session, and must not land on a new lock.
        let mut giving_back = self.env.kept.open.range(OWN_TICKETS.start..).map(|(_, open)| open);
        if giving_back.any(|(of, open)| *of == ino && open.owner == lock.owner && open.overlaps(&lock)) {
            self.env.kept.waiting.push((ticket, call));
            return None;
        }
        let Some(file) = self.env.kept.files.get_mut(&ino) else { return Some(call) };
        let is_rival = |other: &FileLock| other.owner != lock.owner && other.excludes(&lock);
        let mut regulars =
            file.owners.keys().filter(|&&it| it.0 == lock.family && file.may_keep_for(it, now));
        if file.kept.iter().any(|(kept, _)| is_rival(&kept))
            || regulars.any(|&(_, owner)| {
                self.locks.within(ino, FileLock { owner, ..lock }).any(|it| is_rival(&it.0))
            })
        {
            file.wanted_until = now + WANTED_FOR;
        }
        // A test is answered with one of the rank's rows, whose kept parts may lie outside the bytes that it asks about.
        let is_a_test = matches!(call, Call::Read { read: Read::TestLock { .. }, .. });
        let has_a_rival_row = |&(_, owner): &LockOwner| {
            is_a_test && self.locks.within(ino, FileLock { owner, ..lock }).any(|it| is_rival(&it.0))
        };
        let shown: Vec<_> = file.owners.keys().copied().filter(has_a_rival_row).collect();
        // An owner's request must not overtake the giving back of what it had in that range.
        let is_met = |kept: &FileLock| {
            is_rival(kept)
                || shown.contains(&owner(kept))
                || (kept.owner == lock.owner && kept.overlaps(&lock))
        };
        if file.kept.iter().any(|(kept, _)| is_met(&kept)) {
            mark!("client: a request waits for a kept lock to be given back");
            self.env.kept.waiting.push((ticket, call));
            self.give_back_kept(ino, |_, kept| is_met(kept));
            return None;
        }
        if let Call::Change { change: Change::Lock { lock, .. }, .. } = &mut call {
            // The rank may join it to a neighbour that is kept, and the mark must stay on that.
            if file.may_keep_for(owner(lock), now) || file.keeps_any_for(owner(lock)) {
                *lock = lock.keepable();
                file.owners
                    .entry(owner(lock))
                    .and_modify(|it| _ = it.marks_end.get_or_insert(now + MARKED_FOR));
            }
            self.env.kept.open.insert(ticket, (ino, *lock));
            if lock.mode != LockMode::Unlock {
                self.lock_ahead(ino, *lock);
            }
        }
        Some(call)
    }

    fn note_habit(&mut self, handle: Handle, lock: &FileLock, caller: &Caller) {
        let now = self.env.now;
        if !self.env.kept.files.contains_key(&handle.ino) {
            // Its last descriptor may be closed before its locks are given back.
            self.hold(handle.ino);
        }
        let file = self.env.kept.files.entry(handle.ino).or_insert_with(|| File {
            handle,
            owners: BTreeMap::new(),
            kept: LockSet::default(),
            wanted_until: now,
            retry_at: now,
            inquiries: Vec::new(),
        });
        let new = || Habit {
            caller: caller.clone(),
            returns: 0,
            is_away: false,
            until: now,
            marks_end: None,
            stride: Stride::default(),
        };
        let habit = file.owners.entry(owner(lock)).or_insert_with(new);
        let was_away = mem::replace(&mut habit.is_away, lock.mode == LockMode::Unlock);
        if habit.is_away {
            habit.until = now + KEPT_FOR;
        } else {
            habit.stride.note(*lock);
            if was_away {
                habit.returns = if now < habit.until { habit.returns.saturating_add(1) } else { 0 };
            }
        }
        self.env.wake_by(now + KEPT_FOR);
    }

    /// Carries out a lock or an unlock with no request, if the rank's locks can stay as they are. Returns their session.
    fn change_kept(&mut self, ino: Ino, lock: FileLock) -> Option<SessionId> {
        let (now, file) = (self.env.now, self.env.kept.files.get(&ino)?);
        // A request of this owner's for a lock with no mark may take that from a neighbouring one.
        let may_unmark = |(of, open): &(Ino, FileLock)| {
            (*of, owner(open)) == (ino, owner(&lock)) && open.mode != LockMode::Unlock && !open.is_keepable()
        };
        if !file.may_keep_for(owner(&lock), now)
            || lock.first > lock.last
            || self.env.kept.is_changing(ino, &lock)
            || self.env.kept.open.values().any(may_unmark)
        {
            return None;
        }
        let session = self.sessions.get(&self.rank_of(file.handle))?;
        let granted: Vec<_> = self.locks.within(ino, lock).take(MOST_KEPT).collect();
        let will_do = |(held, through): &(FileLock, SessionId)| {
            held.is_keepable()
                && *through == session.id
                && (lock.mode != LockMode::Exclusive || held.mode == lock.mode)
        };
        let is_possible = !session.leaving
            && (session.cache.has_lease(now) || Breach::KeptWithoutLease.planted())
            && (1..MOST_KEPT.saturating_sub(file.kept.len())).contains(&granted.len())
            && granted.iter().all(will_do)
            && (lock.mode == LockMode::Unlock || self.locks.covers(ino, lock));
        let file = self.env.kept.files.get_mut(&ino).filter(|_| is_possible)?;
        mark!("client: a lock is kept, or taken again");
        file.forget(lock);
        for (held, _) in granted.into_iter().filter(|(held, _)| held.mode != lock.mode) {
            file.kept.apply(&held.clipped_to(&lock), lock.mode);
        }
        Some(session.id)
    }

    fn give_back_kept(&mut self, ino: Ino, is_meant: impl Fn(&File, &FileLock) -> bool) {
        let (kept_locks, now) = (&self.env.kept, self.env.now);
        let Some(file) = kept_locks.files.get(&ino).filter(|file| now >= file.retry_at) else { return };
        let due =
            file.kept.iter().filter(|(kept, _)| is_meant(file, kept) && !kept_locks.is_changing(ino, kept));
        let due: Vec<_> = due.map(|(kept, mode)| FileLock { mode, ..kept }).collect();
        // One unlock does for several, if their owner has nothing between them.
        let go_together = |one: &FileLock, next: &FileLock| {
            let between = || FileLock { first: one.last + 1, last: next.first - 1, ..*one };
            owner(one) == owner(next)
                && [one.mode, next.mode] == [LockMode::Unlock; 2]
                && one.last + 1 < next.first
                && self.locks.within(ino, between()).next().is_none()
                && !kept_locks.is_changing(ino, &between())
        };
        let runs = due.chunk_by(go_together).flat_map(|run| run.chunks(MAX_LOCKS_REPLACED));
        self.ask_for_owners(
            ino,
            runs.map(|run| FileLock { last: run[run.len() - 1].last, ..run[0] }).collect(),
        );
    }

    /// Asks anew for the marked locks that their owners still hold, once nothing is kept for them.
    fn take_marks_off(&mut self, ino: Ino) {
        let (KeptLocks { files, open, .. }, now) = (&mut self.env.kept, self.env.now);
        let Some(file) = files.get_mut(&ino).filter(|file| now >= file.retry_at) else { return };
        let mut due = Vec::new();
        for (&whom, habit) in file.owners.iter_mut().filter(|(_, habit)| habit.is_losing_marks(now)) {
            let asked = || open.values().filter(|(of, lock)| (*of, owner(lock)) == (ino, whom));
            if file.kept.iter().any(|(kept, _)| owner(&kept) == whom) || asked().any(|it| it.1.is_keepable())
            {
                continue;
            }
            let ((family, owner), mode) = (whom, LockMode::Unlock);
            let held =
                self.locks.within(ino, FileLock { family, mode, owner, pid: 0, first: 0, last: u64::MAX });
            let mut marked = held.map(|(lock, _)| lock).filter(FileLock::is_keepable).peekable();
            habit.marks_end.take_if(|_| marked.peek().is_none());
            if asked().next().is_none() {
                due.extend(marked.take(MOST_KEPT).map(FileLock::unmarked));
            }
        }
        self.ask_for_owners(ino, due);
    }

    fn ask_for_owners(&mut self, ino: Ino, locks: Vec<FileLock>) {
        for lock in locks {
            let file = &self.env.kept.files[&ino];
            let (caller, file) = (file.owners[&owner(&lock)].caller.clone(), file.handle);
            let ticket = self.env.own_ticket();
            self.env.kept.open.insert(ticket, (ino, lock));
            self.start(Call::Change { caller, change: Change::Lock { file, lock }, session: None }, ticket);
        }
    }

    pub(super) fn is_giving_back(&self, ticket: Ticket) -> bool {
        ticket >= OWN_TICKETS.start && self.env.kept.open.contains_key(&ticket)
    }

    /// For an owner that closes the file. Says whether any lock is kept for it, which its next unlock then gives back.
    pub fn stop_keeping(&mut self, file: Ino, whom: LockOwner) -> bool {
        let Some(file) = self.env.kept.files.get_mut(&file) else { return false };
        file.owners.entry(whom).and_modify(|habit| habit.returns = 0);
        file.keeps_any_for(whom)
    }

    /// Says whether a rank's inquiry must wait for kept locks to be given back.
    pub(super) fn put_off_inquiry(&mut self, conn: Conn, ino: Ino, number: u64) -> bool {
        let Some(file) = self.env.kept.files.get_mut(&ino) else { return false };
        file.wanted_until = self.env.now + WANTED_FOR;
        if file.kept.is_empty() || Breach::KeptLockRefuses.planted() {
            return false;
        }
        mark!("client: a kept lock is wanted elsewhere");
        file.inquiries.retain(|(other, _)| *other != conn);
        file.inquiries.push((conn, number));
        self.give_back_kept(ino, |_, _| true);
        true
    }

    pub(super) fn tick_kept_locks(&mut self) {
        let now = self.env.now;
        for ino in self.env.kept.files.keys().copied().collect::<Vec<_>>() {
            self.give_back_kept(ino, |file, kept| !file.may_keep_for(owner(kept), now));
            self.take_marks_off(ino);
            let mut file = self.env.kept.files.remove(&ino).expect("it was just there");
            let mut owners = mem::take(&mut file.owners);
            // One whose request is slow is still on its way back.
            let is_asking =
                |whom| self.env.kept.open.values().any(|(of, open)| (*of, owner(open)) == (ino, whom));
            owners.retain(|&whom, habit| {
                now < habit.until || habit.marks_end.is_some() || file.keeps_any_for(whom) || is_asking(whom)
            });
            file.owners = owners;
            if file.owners.is_empty() && file.inquiries.is_empty() {
                self.let_go(ino);
            } else {
                let next = file.owners.values().map(|habit| habit.until).filter(|&until| until > now).min();
                self.env.wake_by(next.unwrap_or(now + KEPT_FOR));
                self.env.kept.files.insert(ino, file);
            }
        }
        self.env.kept.has_news |= !self.env.kept.waiting.is_empty();
    }

    /// Goes on with whatever has waited for a lock to be given back.
    pub(super) fn follow_kept_locks(&mut self) {
        if !mem::take(&mut self.env.kept.has_news) {
            return;
        }
        let files = self.env.kept.files.iter_mut().filter(|(_, file)| file.kept.is_empty());
        let inquiries = files.flat_map(|(&ino, file)| file.inquiries.drain(..).map(move |it| (ino, it)));
        for (ino, (conn, number)) in inquiries.collect::<Vec<_>>() {
            self.on_lock_wanted(conn, ino, number);
        }
        for (ticket, call) in mem::take(&mut self.env.kept.waiting) {
            self.start(call, ticket);
        }
    }
}

impl KeptLocks {
    /// Has all that is kept given back at the next tick, and the marks taken off.
    pub fn wind_down(&mut self, now: Instant) {
        for habit in self.files.values_mut().flat_map(|file| file.owners.values_mut()) {
            (habit.returns, habit.until, habit.marks_end) = (0, now, habit.marks_end.map(|_| now));
        }
    }

    pub fn is_empty(&self) -> bool {
        let KeptLocks { files, open, waiting, tests: _, has_news: _ } = self;
        files.is_empty() && open.is_empty() && waiting.is_empty()
    }
}
