//! Which file locks were taken through which session, and what follows from their loss. The ranks enforce them.
//!
//! A change to a locked file's contents must not land once the lock has gone. If it goes through the lock's own
//! session, it ends with that. Otherwise the file has moved, and the request names the lock, for the rank to check.
//! One that has not been sent when the loss is learnt fails with [`Error::SessionEnded`](crate::Error::SessionEnded).
//!
//! A lock also guards other files, whose ranks know nothing of it. Its job's calls are checked before they are accepted,
//! but one may then be held up for any time. So its [`Standing`] is looked at again whenever it could be sent, and
//! one that waits at its rank is withdrawn.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_proto::{
    Caller, Handle, Ino, Instant,
    access::Job,
    lock::{FileLock, LockFamily, LockMode, MAX_LOCKS_NAMED, WaitMark},
    machine::Conn,
    mark,
    ops::{Change, SetAttr, WriteKind},
    session::ToRank,
};

use super::{ClientMachine, Out, SessionId, lulls::Silence, window::Order};
use crate::{Error, lock_set::LockSet};

/// Well before a rank may evict a silent session, so that what was buffered by then has been committed.
const DOUBTED_AFTER: Duration = Duration::from_secs(30);

/// What may have become of the exclusive locks that their owners believe in, by file.
#[derive(Default)]
pub struct LockTroubles {
    pub lost: Vec<(Ino, FileLock)>,
    /// Their rank may have evicted this client, and be unable to say so.
    pub doubted: Vec<(Ino, FileLock)>,
}

/// How things are with the exclusive locks of a change's job.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Sure,
    /// It waits, unless its rank has it already.
    Doubted,
    /// It fails, unless its rank has it already.
    Lost,
}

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
    /// When the client last learnt of an eviction. An administrator's is by all ranks at once.
    pub evicted_at: Instant,
    /// Each is one row at the rank, with the same range.
    held: BTreeMap<Ino, LockSet<Grant>>,
    /// For files that are open.
    lost: BTreeMap<Ino, LostLocks>,
}

#[derive(Clone, Copy, PartialEq)]
struct Grant {
    session: SessionId,
    opener: Opener,
}

/// Who opened the file that was locked.
#[derive(Clone, Copy, PartialEq)]
struct Opener {
    uid: u32,
    process_group: Option<u32>,
    process: Option<u32>,
}

impl Opener {
    fn of(caller: &Caller) -> Opener {
        let process = caller.lineage.as_ref().and_then(|lineage| lineage.first().copied());
        Opener { uid: caller.uid, process_group: caller.process_group, process }
    }

    fn caller(self) -> Caller {
        let Opener { uid, process_group, process } = self;
        Caller { uid, process_group, lineage: process.map(|id| [id].into()), ..Caller::root() }
    }

    /// Whether the change is by the lock's holder, or by a descendant in its process group. It may be, if
    /// its processes are not known.
    fn guards(self, lock: FileLock, order: &Order) -> bool {
        let job = self.process_group.map(|process_group| Job { uid: self.uid, process_group });
        let is_holder =
            |&id: &u32| id == lock.pid || (lock.family == LockFamily::Flock && Some(id) == self.process);
        order.jobs().any(|its| Some(its) == job)
            && match &order.caller.lineage {
                Some(lineage) => lineage.iter().any(is_holder),
                None => order.processes.as_ref().is_none_or(|all| all.iter().any(is_holder)),
            }
    }
}

/// An exclusive lock that is not sure.
struct Trouble {
    file: Ino,
    lock: FileLock,
    opener: Opener,
    standing: Standing,
}

fn standing_of(order: &Order, troubles: &[Trouble]) -> Standing {
    let is_named =
        |it: &Trouble| order.caller.locks.as_ref().is_some_and(|all| all.contains(&(it.file, it.lock.owner)));
    let its = troubles
        .iter()
        .filter(|it| order.alters_files() && (is_named(it) || it.opener.guards(it.lock, order)));
    its.map(|it| it.standing).fold(order.standing, Standing::max)
}

/// The locks that one open file has lost.
#[derive(Default)]
pub struct LostLocks {
    /// With their users, until their owners let go of them too.
    believed_held: LockSet<Opener>,
    /// How often the file has lost any.
    pub losses: u64,
    /// How many unlocks have found that they came too late.
    pub late_unlocks: u64,
}

impl LostLocks {
    pub fn any_of(&self, uid: u32) -> bool {
        self.believed_held.iter().any(|(_, opener)| opener.uid == uid)
    }

    /// Those that the owner of `range` had in it.
    pub fn within(&self, range: FileLock) -> impl Iterator<Item = FileLock> {
        self.believed_held.within(range).map(|(lock, _)| lock)
    }
}

impl Locks {
    /// A rank has granted this lock or unlock, which replaces whatever its owner had in the range.
    pub fn granted(&mut self, file: Ino, lock: &FileLock, session: SessionId, caller: &Caller) {
        let (held, opener) = (self.held.entry(file).or_default(), Opener::of(caller));
        // The rank joins it to its neighbours.
        let around =
            FileLock { first: lock.first.saturating_sub(1), last: lock.last.saturating_add(1), ..*lock };
        let alike = held.within(around).filter(|(old, by)| (old.mode, by.session) == (lock.mode, session));
        let joined = alike.fold(*lock, |new, (old, _)| FileLock {
            first: new.first.min(old.first),
            last: new.last.max(old.last),
            ..new
        });
        held.apply(&joined, Grant { session, opener });
        if held.is_empty() {
            self.held.remove(&file);
        }
        if let Some(lost) = self.lost.get_mut(&file).filter(|_| lock.mode == LockMode::Unlock) {
            lost.late_unlocks += u64::from(lost.within(*lock).count() > 0);
            lost.believed_held.apply(lock, opener);
        }
    }

    pub fn any_through(&self, session: SessionId) -> bool {
        self.held.values().flat_map(LockSet::iter).any(|(_, by)| by.session == session)
    }

    /// The users who believe that they have some exclusive lock.
    pub fn exclusive_users(&self) -> BTreeSet<u32> {
        let held = self.held.values().flat_map(LockSet::iter).map(|(lock, by)| (lock, by.opener));
        let all = held.chain(self.lost.values().flat_map(|lost| lost.believed_held.iter()));
        all.filter(|(lock, _)| lock.mode == LockMode::Exclusive).map(|(_, opener)| opener.uid).collect()
    }

    /// How often the file whose contents this changes has lost a lock.
    pub fn losses_under(&self, change: &Change) -> u64 {
        self.lost.get(&change.home().ino).filter(|_| alters_contents(change)).map_or(0, |lost| lost.losses)
    }

    /// The locks that a change through `session` must name. Each session that has one is among them.
    pub fn grounds(&self, change: &Change, session: SessionId) -> Box<[FileLock]> {
        let Some(held) = self.held.get(&change.home().ino) else { return Box::default() };
        let is_foreign = |(_, by): &(FileLock, Grant)| by.session != session;
        let mut grounds: Vec<_> = match change {
            Change::Lock { lock, .. } => held.within(*lock).filter(is_foreign).collect(),
            _ if alters_contents(change) => held.iter().filter(is_foreign).collect(),
            _ => Vec::new(),
        };
        let mut sessions = BTreeSet::new();
        grounds.sort_by_cached_key(|(_, by)| !sessions.insert(by.session));
        grounds.into_iter().take(MAX_LOCKS_NAMED).map(|(lock, _)| lock).collect()
    }

    pub fn session_ended(&mut self, session: SessionId, is_open: impl Fn(Ino) -> bool) {
        for file in self.held.keys().copied().collect::<Vec<_>>() {
            self.lose(file, is_open(file), |through| through == session);
        }
    }

    fn lose(&mut self, file: Ino, is_open: bool, has_ended: impl Fn(SessionId) -> bool) {
        let Some(held) = self.held.get_mut(&file) else { return };
        let gone = held.take_where(|by| has_ended(by.session));
        if held.is_empty() {
            self.held.remove(&file);
        }
        if is_open && !gone.is_empty() {
            let lost = self.lost.entry(file).or_default();
            lost.losses += 1;
            gone.iter().for_each(|(lock, by)| lost.believed_held.apply(lock, by.opener));
        }
    }

    pub fn closed(&mut self, file: Ino) {
        self.lost.remove(&file);
    }
}

impl ClientMachine {
    /// None unless the file has lost a lock since it was first held open.
    pub fn lost_locks(&self, file: Ino) -> Option<&LostLocks> {
        self.locks.lost.get(&file)
    }

    /// The open files whose owners still believe in a lock that has gone.
    pub fn files_with_lost_locks(&self) -> impl Iterator<Item = Ino> {
        self.locks.lost.iter().filter(|(_, lost)| !lost.believed_held.is_empty()).map(|(&file, _)| file)
    }

    /// Only the locked file is guarded by its rank. So a change to any other, by the job of one of these locks, must fail
    /// or wait.
    pub fn lock_troubles(&self, now: Instant) -> LockTroubles {
        let mut troubles = LockTroubles::default();
        for Trouble { file, lock, standing, .. } in self.troubles(now) {
            if standing == Standing::Lost { &mut troubles.lost } else { &mut troubles.doubted }
                .push((file, lock));
        }
        troubles
    }

    fn troubles(&self, now: Instant) -> Vec<Trouble> {
        let mut troubles = Vec::new();
        for (&file, lost) in &self.locks.lost {
            let trouble = |(lock, opener)| Trouble { file, lock, opener, standing: Standing::Lost };
            troubles.extend(lost.believed_held.iter().map(trouble));
        }
        let is_unsure =
            |it: &Silence| it.confirmed_at() < self.locks.evicted_at || it.at_most(now) > DOUBTED_AFTER;
        for session in self.sessions.values().filter(|session| is_unsure(&session.silence)) {
            for (&file, held) in &self.locks.held {
                let through_it = held.iter().filter(|(_, by)| by.session == session.id);
                let trouble = |(lock, by): (_, Grant)| Trouble {
                    file,
                    lock,
                    opener: by.opener,
                    standing: Standing::Doubted,
                };
                troubles.extend(through_it.map(trouble));
            }
        }
        troubles.retain(|it| it.lock.mode == LockMode::Exclusive);
        troubles
    }

    /// For a change that is open at no rank. A doubt may have passed, but a loss is for good.
    pub(super) fn renew_standing(&self, order: &mut Order) {
        if order.standing != Standing::Lost {
            order.standing = Standing::Sure;
            order.standing = standing_of(order, &self.troubles(self.env.now));
        }
    }

    /// For all others that have no answer. It must come before any is sent again, and before a lost lock can be let go.
    pub(super) fn review_standings(&mut self) {
        let troubles = self.troubles(self.env.now);
        if troubles.is_empty() {
            return;
        }
        let review = |order: &mut Order| order.standing = standing_of(order, &troubles);
        for session in self.sessions.values_mut() {
            // Its rank may be holding it up. On a new connection, its proviso says the same.
            for (id, sent) in session.window.unanswered().filter(|_| session.link.is_welcomed()) {
                if sent.order.standing == Standing::Sure
                    && standing_of(&sent.order, &troubles) != Standing::Sure
                {
                    session.link.send(ToRank::Withdraw(id), &mut self.env);
                }
            }
            session.window.change_unanswered(review);
        }
        self.resting.iter_mut().for_each(|(_, order)| review(order));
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
        match &mut self.locks.news {
            Some(news) => news.push_back(LockNews::Wanted(Inquiry { file, conn, number })),
            None => self.env.send(conn, ToRank::LocksKept { file, number }),
        }
    }

    pub(super) fn on_lock_awaited(&mut self, file: Ino, lock: FileLock, mark: WaitMark, hops: u8) {
        // If it has gone since, the waiter is about to get it.
        if self.locks.held.get(&file).is_some_and(|held| held.within(lock).next().is_some())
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
        held.filter(move |(_, by)| is_leaving(by.session)).map(|(lock, by)| (lock, by.opener.caller()))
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
        if !is_changing && self.locks.grounds(&order.change, session) == order.grounds {
            mark!("client: a rank refused a change under a lost lock");
            self.locks.lose(file, self.held.contains_key(&file), |through| through != session);
            self.review_standings();
        }
        match order.change {
            Change::Lock { .. } => self.rest(order, super::TICK),
            _ => self.env.finish(order.ticket, Err(Error::SessionEnded)),
        }
    }

    /// Fails the unsent and the resting changes of these users. Nothing says which files a lock guards, or which job a change is of.
    pub(super) fn fail_unguarded(&mut self, unsent: &mut Vec<Order>, users: &BTreeSet<u32>) {
        let is_unguarded = |order: &mut Order| {
            let is_harmless = matches!(
                order.change,
                Change::Lock { .. } | Change::ReserveBlocks { .. } | Change::ReleaseBlocks { .. }
            );
            !is_harmless && users.contains(&order.caller.uid)
        };
        let resting = self.resting.extract_if(.., |(_, order)| is_unguarded(order)).map(|(_, order)| order);
        for order in unsent.extract_if(.., is_unguarded).chain(resting) {
            self.env.finish(order.ticket, Err(Error::SessionEnded));
        }
    }
}

fn alters_contents(change: &Change) -> bool {
    match change {
        Change::Write { write, .. } => !matches!(write.kind, WriteKind::Compact { .. }),
        _ => matches!(change, Change::SetAttr { set: SetAttr { size: Some(_), .. }, .. }),
    }
}

#[test]
fn a_lost_lock_counts_until_all_of_it_is_let_go_even_if_it_is_taken_again() {
    let [first, second, third] = [1, 2, 3].map(|serial| SessionId { rank: 0, serial });
    let family = rankfs_proto::lock::LockFamily::Fcntl;
    let range = |mode, first, last| FileLock { family, mode, owner: 1, pid: 0, first, last };
    let (mut locks, file) = (Locks::default(), Ino(7));
    let any_lost = |locks: &Locks| locks.lost.get(&file).is_some_and(|lost| lost.any_of(0));
    locks.granted(file, &range(LockMode::Shared, 0, 9), first, &Caller::root());
    locks.granted(file, &range(LockMode::Exclusive, 0, 9), second, &Caller::root());
    locks.session_ended(first, |_| true);
    assert!(!any_lost(&locks));
    locks.session_ended(second, |_| true);
    for (mode, from, to) in [(LockMode::Exclusive, 0, 9), (LockMode::Unlock, 0, 4), (LockMode::Unlock, 5, 9)]
    {
        assert!(any_lost(&locks));
        locks.granted(file, &range(mode, from, to), third, &Caller::root());
    }
    assert!(!any_lost(&locks));
}
