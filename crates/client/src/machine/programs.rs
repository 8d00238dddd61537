//! The two hidden locks by which no client writes a program that another runs, or starts one that another writes.
//!
//! A client has one lock of each kind for a file, for all its runs or openings. When the last has ended it tells the rank that the
//! lock is *idle*. The rank may then take it away unasked, so a dead client is in nobody's way, and the next use must first
//! resume it by a query. A lock that has stayed idle for a while is given back.
//!
//! A lock that is in use goes only with its session. The client then takes it anew, and [stops](super::stop) only if a program has
//! changed as it ran. A writer never stops for its lock, since a rank refuses each change beside a run.
//!
//! The requests are the machine's own, one at a time for each lock, and no caller sees their answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    time::Duration,
};

use rankfs_proto::{
    Caller, Errno, Handle, Ino, Instant, RankId,
    lock::{HOLDERS_TIME, MAX_IDLE_PROGRAMS, RIVALS_TIME},
    mark,
    ops::{Change, Outcome, ProgramUse, UseStep},
    probe::Breach,
    session::{RequestId, ToRank},
    time::CACHE_LEASE,
};
use serde::{Deserialize, Serialize};

use super::{Call, ClientMachine, Read, SessionId, TICK, Ticket, Value, endings::Life, window::Order};
use crate::{Error, Result};

/// So that starts cost the journal little, however many nodes make them.
const RUN_KEPT_FOR: Duration = Duration::from_secs(30);
/// A successor does not know which locks are idle, and the next thing that a new program meets is a start.
const WRITE_KEPT_FOR: Duration = Duration::from_millis(50);
/// Locks are given back together, so that installing many programs does not keep the journal appending for each.
const GIVEN_BACK_EVERY_NANOS: u64 = 50_000_000;
/// A program that is started again within this time stays in use for as long, so that a loop asks nothing. A slower one has to
/// renew its cache lease anyway.
const LOOP: Duration = CACHE_LEASE;
/// For the opening of a file that has just been made.
const OPENED_WITHIN: Duration = Duration::from_millis(100);
const LOOK_AT_A_DRAIN_EVERY: Duration = Duration::from_secs(1);

type Key = (Ino, ProgramUse);

#[derive(Default)]
pub(super) struct Programs {
    locks: BTreeMap<Key, Lock>,
    /// How often each file is open to be run.
    runs: BTreeMap<Ino, usize>,
    requests: BTreeMap<Ticket, Key>,
    answers: Vec<(Key, Result<Value>)>,
    to_review: BTreeSet<Key>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Lock {
    file: Handle,
    /// The one through which the rank has it.
    session: Option<SessionId>,
    /// The [serial](super::env::Env::next_serial) at which the rank was told that it is idle.
    idle_since: Option<u64>,
    /// The file's, when the lock was last known to stand.
    version: u64,
    #[serde(skip)]
    request: Option<Request>,
    /// The starts or openings that wait for it.
    #[serde(skip)]
    calls: Vec<(Ticket, Patience)>,
    /// A program has been started under it, and has not ended.
    is_running: bool,
    /// Changes of the file wait for it, since the rank has refused one beside a runner's lock.
    #[serde(skip)]
    barred_changes: Option<Patience>,
    /// It is in somebody's way, or one too many, and goes as soon as its use has ended.
    is_wanted: bool,
    /// If its use goes on, the file's rank must be told so.
    must_renew: bool,
    renewed_at: Instant,
    was_in_use: bool,
    is_in_a_loop: bool,
    ended_at: Option<Instant>,
    idle_at: Instant,
}

/// For how long a caller has met a rival that is known to be using the file. A mount hears of a program's end, or of a `close`,
/// only after the parent does, so such a rival gets some time.
#[derive(Clone, Default)]
struct Patience(Duration);

impl Patience {
    /// For each refusal.
    fn runs_out(&mut self, error: &Error) -> bool {
        self.0 += RIVALS_TIME;
        self.0 >= HOLDERS_TIME || error.errno() != Errno::TextBusy
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Request {
    Step(UseStep),
    /// A `Begin` that the rank has granted, and has yet to make durable.
    Promised,
    Resume,
}

impl Programs {
    /// For the end of any call. It keeps the answers to its own requests, and returns all others.
    pub fn on_finish(&mut self, ticket: Ticket, result: Result<Value>) -> Option<Result<Value>> {
        let Some(key) = self.requests.remove(&ticket) else { return Some(result) };
        self.answers.push((key, result));
        None
    }

    /// Says whether there is such a lock.
    pub fn review_soon(&mut self, key: Key) -> bool {
        let has_lock = self.locks.contains_key(&key);
        self.to_review.extend(has_lock.then_some(key));
        has_lock
    }

    pub fn review_all_soon(&mut self) {
        self.to_review.extend(self.locks.keys());
    }

    fn lock(&mut self, file: Handle, how: ProgramUse) -> &mut Lock {
        self.to_review.insert((file.ino, how));
        self.locks.entry((file.ino, how)).or_insert_with(|| Lock::new(file))
    }

    fn through(&mut self, session: SessionId) -> impl Iterator<Item = &mut Lock> {
        let locks = self.locks.iter_mut().filter(move |(_, lock)| lock.session == Some(session));
        locks.map(|(&key, lock)| {
            self.to_review.insert(key);
            lock
        })
    }

    /// For a session that has ended. Those that are in use are taken anew.
    pub fn end_session(&mut self, session: SessionId) {
        for lock in self.through(session) {
            (lock.session, lock.idle_since, lock.must_renew) = (None, None, true);
        }
    }

    /// Says whether any lock rests on this session, whose rank is being drained. Each is given back, or follows its file.
    pub fn move_from(&mut self, session: SessionId, now: Instant) -> bool {
        let moving = self.through(session).map(|lock| {
            lock.is_wanted = true;
            lock.must_renew |= now >= lock.renewed_at + LOOK_AT_A_DRAIN_EVERY;
        });
        moving.count() > 0
    }

    /// For the first answer to any change, which may have taken the writer's lock in passing. Its session may have ended since.
    pub fn note_answer(
        &mut self,
        order: &Order,
        outcome: &Outcome,
        session: Option<SessionId>,
        now: Instant,
    ) {
        let Some(written) = order.change.written_program(outcome) else { return };
        let own_run = self.locks.get_mut(&(written.handle.ino, ProgramUse::Run));
        own_run.filter(|run| !run.is_running).into_iter().for_each(|run| run.version = written.core.version);
        let lock = self.lock(written.handle, ProgramUse::Write);
        (lock.session, lock.must_renew) = (session, session.is_none());
        // If that was said after the change had left, the rank may have heard it last.
        lock.idle_since.take_if(|said| *said < order.serial);
        lock.idle_at = if matches!(order.change, Change::Make { .. }) { now + OPENED_WITHIN } else { now };
    }

    /// Says whether this was a call that waited for a lock.
    pub fn abandon(&mut self, ticket: Ticket) -> bool {
        self.locks.values_mut().any(|lock| lock.calls.extract_if(.., |(call, _)| *call == ticket).count() > 0)
    }

    /// Whether a run must not see its program at this version, until the rank has said that nobody passed its lock.
    pub fn doubts_run(&mut self, file: Ino, version: u64) -> bool {
        let key = (file, ProgramUse::Run);
        let lock = self.locks.get_mut(&key).filter(|lock| lock.is_running && lock.version < version);
        let Some(lock) = lock.filter(|_| !Breach::RunReadsAnyVersion.planted()) else { return false };
        mark!("client: a running program has another version");
        lock.must_renew = true;
        self.review_soon(key)
    }

    /// A change must not overtake the giving back of the lock that it takes.
    pub fn holds_up(&self, change: &Change) -> bool {
        change.alters_contents()
            && (self.locks.get(&(change.home().ino, ProgramUse::Write))).is_some_and(|lock| {
                lock.barred_changes.is_some() || lock.request == Some(Request::Step(UseStep::End))
            })
    }
}

impl Lock {
    fn new(file: Handle) -> Lock {
        Lock {
            file,
            session: None,
            idle_since: None,
            version: 0,
            request: None,
            calls: Vec::new(),
            is_running: false,
            barred_changes: None,
            is_wanted: false,
            must_renew: false,
            renewed_at: Instant(0),
            was_in_use: false,
            is_in_a_loop: false,
            ended_at: None,
            idle_at: Instant(0),
        }
    }

    fn is_held(&self) -> bool {
        (self.session.is_some() && (self.idle_since.is_none() || Breach::StartsUnderAnIdleLock.planted()))
            || self.request == Some(Request::Promised)
    }

    fn note_use(&mut self, how: ProgramUse, is_in_use: bool, now: Instant) {
        match (mem::replace(&mut self.was_in_use, is_in_use), is_in_use) {
            (false, true) => self.is_in_a_loop = self.ended_at.is_some_and(|ended| now < ended + LOOP),
            (true, false) => {
                let stays = how == ProgramUse::Run && self.is_in_a_loop;
                (self.ended_at, self.idle_at) = (Some(now), if stays { now + LOOP } else { now });
                self.is_running = false;
            }
            _ => {}
        }
    }

    fn kept_until(&self, how: ProgramUse) -> Instant {
        let earliest = self.idle_at + if how == ProgramUse::Run { RUN_KEPT_FOR } else { WRITE_KEPT_FOR };
        Instant(earliest.0.next_multiple_of(GIVEN_BACK_EVERY_NANOS))
    }

    fn next_request(&self, how: ProgramUse, now: Instant) -> Option<Request> {
        let goes_on = if how == ProgramUse::Run { self.is_running } else { self.was_in_use };
        let is_over = !self.was_in_use && self.session.is_some() && now >= self.kept_until(how);
        Some(if self.barred_changes.is_some() {
            Request::Step(UseStep::Begin)
        } else if goes_on && self.must_renew && (self.is_running || self.calls.is_empty()) {
            Request::Step(UseStep::GoOn { version: self.version })
        } else if !self.calls.is_empty() {
            if self.session.is_some() { Request::Resume } else { Request::Step(UseStep::Begin) }
        } else if is_over || (self.is_wanted && !goes_on) {
            Request::Step(UseStep::End)
        } else {
            return None;
        })
    }
}

impl ClientMachine {
    /// The file counts as run until as many calls of `end_run`. It may be started once a [`Call::UseProgram`] has succeeded.
    pub fn begin_run(&mut self, file: Ino) {
        *self.env.programs.runs.entry(file).or_default() += 1;
    }

    /// Whether the file is open for writing.
    pub fn is_writing(&self, file: Ino) -> bool {
        self.writing.contains_key(&file)
    }

    /// Says whether a poll must follow.
    pub fn end_run(&mut self, file: Ino) -> bool {
        let programs = &mut self.env.programs;
        if let Some(runs @ 2..) = programs.runs.remove(&file) {
            programs.runs.insert(file, runs - 1);
            return false;
        }
        programs.review_soon((file, ProgramUse::Run))
    }

    pub(super) fn use_program(&mut self, ticket: Ticket, file: Handle, how: ProgramUse) {
        self.env.programs.lock(file, how).calls.push((ticket, Patience::default()));
        self.env.waits.sent(ticket, self.routes.rank_of(file));
    }

    pub(super) fn on_program_wanted(&mut self, file: Handle, how: ProgramUse) {
        let lock = self.env.programs.lock(file, how);
        (lock.is_wanted, lock.must_renew) = (true, true);
    }

    /// An opening need not wait until its lock is durable, since each change of the file takes that again.
    pub(super) fn on_may_write_program(&mut self, rank: RankId, id: RequestId) {
        let ticket = self.sessions.get(&rank).and_then(|it| it.window.get(id)).map(|sent| sent.order.ticket);
        let programs = &mut self.env.programs;
        if let Some(&key) = ticket.and_then(|ticket| programs.requests.get(&ticket)) {
            programs.locks.entry(key).and_modify(|lock| lock.request = Some(Request::Promised));
            programs.review_soon(key);
        }
    }

    /// The rank has refused this change beside a runner's lock, which may be idle.
    pub(super) fn bar_change(&mut self, order: Order) {
        self.env.programs.lock(order.change.home(), ProgramUse::Write).barred_changes.get_or_insert_default();
        self.rest(order, TICK);
    }

    /// A successor takes every lock to be in use.
    pub(super) fn repeat_idle_programs(&mut self, session: SessionId) {
        let idle = self.env.programs.locks.iter().filter(|(_, lock)| {
            lock.session == Some(session) && lock.idle_since.is_some() && lock.request.is_none()
        });
        for key in idle.map(|(&key, _)| key).collect::<Vec<_>>() {
            if !self.is_program_in_use(key) {
                self.say_idle(key, session);
            }
        }
    }

    /// Acts on all that has happened to the locks since the last poll.
    pub(super) fn follow_programs(&mut self) {
        loop {
            if let Some((key, answer)) = self.env.programs.answers.pop() {
                self.on_program_answer(key, answer);
            } else if let Some(key) = self.env.programs.to_review.pop_first() {
                self.review_program(key);
            } else {
                return;
            }
        }
    }

    fn has_resting_change(&self, (file, how): Key) -> bool {
        how == ProgramUse::Write && self.resting.iter().any(|(_, order)| order.alters_contents_of(file))
    }

    fn is_program_in_use(&self, key @ (file, how): Key) -> bool {
        let openings = if how == ProgramUse::Run { &self.env.programs.runs } else { &self.writing };
        openings.contains_key(&file) || self.has_resting_change(key)
    }

    fn review_program(&mut self, key @ (_, how): Key) {
        let (now, is_in_use) = (self.env.now, self.is_program_in_use(key));
        let Some(mut lock) = self.env.programs.locks.remove(&key) else { return };
        if let Some(error) = self.why_no_requests() {
            return lock.calls.into_iter().for_each(|(call, _)| self.env.finish(call, Err(error.clone())));
        }
        lock.note_use(how, is_in_use, now);
        lock.barred_changes.take_if(|_| !self.has_resting_change(key));
        if lock.is_held() && !lock.calls.is_empty() {
            lock.is_running = how == ProgramUse::Run && is_in_use;
            lock.calls.drain(..).for_each(|(call, _)| self.env.finish(call, Ok(Value::Done)));
        }
        let has_no_room = lock.idle_since.is_none() && self.env.programs.locks.len() >= MAX_IDLE_PROGRAMS;
        lock.is_wanted |= has_no_room && !is_in_use && lock.session.is_some() && now >= lock.idle_at;
        let next = lock.next_request(how, now).filter(|_| lock.request.is_none());
        let is_needless = lock.session.is_none() && lock.request.is_none() && next.is_none();
        let unused = lock.session.filter(|_| !is_in_use && lock.request.is_none() && next.is_none());
        let becomes_idle = unused.filter(|_| lock.idle_since.is_none() && self.env.is_due(lock.idle_at));
        if unused.is_some() {
            self.env.wake_by(lock.kept_until(how));
        }
        if !is_needless {
            self.env.programs.locks.insert(key, lock);
        }
        if let Some(request) = next {
            self.request_for_program(key, request);
        } else if let Some(session) = becomes_idle {
            self.say_idle(key, session);
        }
    }

    fn why_no_requests(&self) -> Option<Error> {
        let is_closed = !matches!(self.life, Life::Open);
        is_closed
            .then_some(Error::Closed)
            .or(self.shut_out.clone())
            .or(self.has_stopped().then_some(Error::Stopped))
    }

    fn say_idle(&mut self, key @ (file, how): Key, session: SessionId) {
        let serial = self.env.next_serial();
        self.env.programs.locks.entry(key).and_modify(|lock| lock.idle_since = Some(serial));
        if let Some(session) = self.sessions.get(&session.rank).filter(|it| it.link.is_welcomed()) {
            session.link.send(ToRank::ProgramIdle(file, how), &mut self.env);
        }
    }

    fn request_for_program(&mut self, key @ (_, how): Key, request: Request) {
        let (ticket, now) = (self.env.own_ticket(), self.env.now);
        self.env.programs.requests.insert(ticket, key);
        let lock = self.env.programs.locks.get_mut(&key).expect("it has a request to make");
        let (file, caller) = (lock.file, Caller::root());
        (lock.request, lock.renewed_at) = (Some(request), now);
        let Request::Step(step) = request else {
            return self.start(Call::Read { caller, read: Read::ResumeProgram { file, how } }, ticket);
        };
        if step == UseStep::End {
            (lock.session, lock.idle_since) = (None, None);
        }
        let change = Change::UseProgram { file, how, step };
        self.start(Call::Change { caller, change, session: None }, ticket);
    }

    fn on_program_answer(&mut self, key @ (file, how): Key, answer: Result<Value>) {
        let Some(mut lock) = self.env.programs.locks.remove(&key) else { return };
        let request = lock.request.take();
        let answer = match answer {
            Ok(Value::Changed { outcome: Outcome::Error(errno), .. }) => Err(errno.into()),
            answer => answer,
        };
        match (request, answer) {
            // A change that had left earlier may have taken the lock just before that, or just after.
            (Some(Request::Step(UseStep::End)), _) => {
                (lock.is_wanted, lock.must_renew) = (false, lock.session.is_some());
            }
            (_, Ok(Value::Changed { outcome: Outcome::Node(attr), session, .. })) => {
                lock.session = self.is_live(session).then_some(session);
                (lock.file, lock.version, lock.idle_since) = (attr.handle, attr.core.version, None);
                (lock.barred_changes, lock.must_renew) = (None, lock.session.is_none());
            }
            (_, Ok(Value::Resumed(Some(version)))) => (lock.version, lock.idle_since) = (version, None),
            // Its row may still be there, under a session with a rank that the file has left.
            (_, Ok(_)) => (lock.session, lock.idle_since, lock.is_wanted) = (None, None, true),
            (_, Err(Error::Lost(_))) => lock.must_renew = true,
            // It is asked for again. "Perhaps" is never an error, however long it lasts.
            (_, Err(error)) if error.errno() == Errno::Again => {}
            (Some(Request::Step(UseStep::GoOn { .. })), Err(error)) => {
                if how == ProgramUse::Run && lock.is_running && error.errno() == Errno::TextBusy {
                    self.stop_for_lost_lock(file);
                }
                (lock.session, lock.idle_since, lock.is_running, lock.must_renew) =
                    (None, None, false, false);
            }
            (_, Err(error)) => {
                let changes_fail = lock.barred_changes.take_if(|it| it.runs_out(&error)).is_some();
                let changes =
                    self.resting.extract_if(.., |(_, order)| changes_fail && order.alters_contents_of(file));
                let calls = lock.calls.extract_if(.., |(_, patience)| patience.runs_out(&error));
                for ticket in changes.map(|(_, order)| order.ticket).chain(calls.map(|(call, _)| call)) {
                    self.env.finish(ticket, Err(error.clone()));
                }
            }
        }
        self.env.programs.locks.insert(key, lock);
        self.env.programs.review_soon(key);
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct SavedPrograms(BTreeMap<Key, Lock>);

impl Programs {
    pub fn is_at_rest(&self) -> bool {
        let is_at_rest =
            |it: &Lock| it.request.is_none() && it.calls.is_empty() && it.barred_changes.is_none();
        self.answers.is_empty() && self.locks.values().all(is_at_rest)
    }

    pub fn save(&self) -> SavedPrograms {
        // Each run is counted again as its file is resumed, and every lock is reviewed at the first tick.
        let Programs { locks, runs: _, requests: _, answers: _, to_review: _ } = self;
        SavedPrograms(locks.clone())
    }

    pub fn resume(&mut self, SavedPrograms(locks): SavedPrograms) {
        self.locks = locks;
    }
}
