//! Everything that a rank does on request or by itself is a task: it runs to its end at once, or says
//! what it waits for and is run again from the start when that has changed.

mod fair_queue;
mod lanes;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use rankfs_database::Cold;
use rankfs_proto::{Ino, Instant, RankId, Timestamp, Topic, machine::Conn, mark, probe::Breach};
use rustc_hash::FxHashMap;

use self::lanes::{Lane, Lanes};
use crate::{
    Rank,
    changes::ChangeTask,
    chores::Chore,
    namespace::{Plan, RemoteRows, Step, Stop, View},
    queries::QueryTask,
    rows::SessionNo,
    txn::{PeerRead, TxnId},
};

/// Tasks run until they have touched this many rows, a few milliseconds' worth. Then the driver gets its turn,
/// so that beacons go out however costly the requests are.
const ROWS_PER_TURN: usize = 4096;
/// A task that has waited for more blocks than this may be losing them as fast as it gets them.
const USUAL_MISSES: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Wait {
    Block(Cold),
    Unlock(Topic),
    /// For every client that was told to drop this topic.
    Revoked(Topic),
    /// For a session to come back, to empty its cache, or to end.
    Session(SessionNo),
    /// For every client to lose its grant in a directory that is to leave.
    Vacated(Ino),
    Peer(RankId),
    Throttle,
    Until(Instant),
}

pub enum Goal {
    Query(QueryTask),
    Change(ChangeTask),
    Welcome(SessionNo, Conn),
    Chore(Chore),
    PeerRead(PeerRead),
    Prepare(TxnId),
    Commit(TxnId),
    Finish { txn: TxnId, commit: bool },
    Acknowledge(TxnId),
}

pub struct Task {
    pub goal: Goal,
    pub remote: RemoteRows,
    /// Kept across retries. Of two transactions in each other's way, the older waits and the younger gives up.
    pub born: Timestamp,
    pub retries: u32,
    /// How often it has waited for a block.
    pub misses: u32,
    /// The lock that it last waited for, and whether that is being kept for it.
    queued_for: Option<Topic>,
    reserved: bool,
}

#[derive(Default)]
pub struct Tasks {
    /// These reveal nothing until they are durable, so they need no lease.
    settling: VecDeque<Task>,
    ready: Lanes,
    parked: FxHashMap<Wait, Vec<Task>>,
    alarms: BTreeSet<(Instant, Wait)>,
    rows_touched: usize,
}

impl Tasks {
    pub fn push(&mut self, task: Task) {
        let lane = match &task.goal {
            Goal::Commit(_) | Goal::Finish { .. } => return self.settling.push_back(task),
            Goal::Query(QueryTask { session, .. })
            | Goal::Change(ChangeTask { session, .. })
            | Goal::Welcome(session, _) => Lane::Sessions(Some(*session)),
            Goal::Chore(chore) if chore.sheds_load() => Lane::Migration,
            Goal::Chore(_) => Lane::Sessions(None),
            Goal::PeerRead(_) | Goal::Prepare(_) | Goal::Acknowledge(_) => Lane::Peers,
        };
        self.ready.push(lane, task);
    }

    pub fn park(&mut self, wait: Wait, task: Task) {
        if let Wait::Until(time) = wait {
            self.alarms.insert((time, wait));
        }
        self.parked.entry(wait).or_default().push(task);
    }

    pub fn wake(&mut self, wait: Wait) {
        if self.parked.is_empty() {
            return;
        }
        let woken = self.parked.remove(&wait).into_iter().flatten();
        if let Wait::Unlock(_) = wait {
            // In the order in which they came, or a stream of peers would always get the lock first.
            woken.rev().for_each(|task| self.ready.push(Lane::First, task));
        } else {
            woken.for_each(|task| self.push(task));
        }
    }

    pub fn wake_at(&mut self, time: Instant, wait: Wait) {
        self.alarms.insert((time, wait));
    }

    pub fn ring_alarms(&mut self, now: Instant) {
        while let Some(&(_, wait)) = self.alarms.first().filter(|(time, _)| *time <= now) {
            self.alarms.pop_first();
            self.wake(wait);
        }
    }

    pub fn next_alarm(&self) -> Instant {
        self.alarms.first().map_or(Instant::NEVER, |&(time, _)| time)
    }

    pub fn has_work(&self, serving: bool) -> bool {
        !self.settling.is_empty() || (serving && !self.ready.is_empty())
    }

    pub fn discard_queries(&mut self, session: SessionNo) {
        let wanted = |task: &Task| !matches!(&task.goal, Goal::Query(query) if query.session == session);
        self.ready.retain(session, wanted);
        self.parked.retain(|_, tasks| {
            tasks.retain(wanted);
            !tasks.is_empty()
        });
    }

    pub fn parked(&self) -> impl Iterator<Item = (Wait, &Task)> {
        self.parked.iter().flat_map(|(&wait, tasks)| tasks.iter().map(move |task| (wait, task)))
    }
}

impl Rank {
    pub(crate) fn spawn(&mut self, goal: Goal) {
        self.tasks.push(Task {
            goal,
            remote: RemoteRows::default(),
            born: self.now.wall,
            retries: 0,
            misses: 0,
            queued_for: None,
            reserved: false,
        });
    }

    pub(crate) fn run_tasks(&mut self) {
        let serving = self.is_serving() && !(Breach::StallWithPeer.planted() && self.lacks_a_peer());
        self.tasks.rows_touched = 0;
        self.tasks.ready.begin_turn();
        while self.tasks.rows_touched < ROWS_PER_TURN {
            self.tasks.rows_touched += 1;
            let next = self.tasks.settling.pop_front();
            let Some(task) =
                next.or_else(|| serving.then(|| self.tasks.ready.pop(self.tasks.rows_touched))?)
            else {
                return;
            };
            self.run(task);
        }
    }

    fn run(&mut self, mut task: Task) {
        if let Some(topic) = task.queued_for.filter(|_| std::mem::take(&mut task.reserved)) {
            self.locks.end_reservation(topic);
            self.tasks.wake(Wait::Unlock(topic));
        }
        let remote = &mut task.remote;
        let proposal = match &mut task.goal {
            Goal::Change(change) => self.attempt_change(change, remote),
            Goal::Chore(chore) => self.attempt_chore(chore, remote),
            Goal::Query(query) => self.answer(query, remote).map(|()| None),
            Goal::Welcome(session, conn) => return self.settle_session(*session, *conn),
            Goal::Acknowledge(txn) => return self.acknowledge(*txn),
            Goal::PeerRead(read) => self.serve_rows(read, remote).map(|()| None),
            Goal::Prepare(txn) => self.prepare(*txn, remote).map(|()| None),
            Goal::Commit(txn) => self.commit_transaction(*txn).map(|()| None),
            Goal::Finish { txn, commit } => self.finish(*txn, *commit).map(|()| None),
        };
        match proposal {
            Ok(Some(proposal)) => self.propose(task, proposal),
            Ok(None) => {}
            Err(stop) => self.suspend(task, stop),
        }
    }

    pub(crate) fn suspend(&mut self, mut task: Task, stop: Stop) {
        match stop {
            Stop::Wait(wait) => {
                match wait {
                    Wait::Block(block) => self.await_block(&mut task, block),
                    Wait::Unlock(topic) => self.await_lock(&mut task, topic),
                    Wait::Throttle => self.counters.throttled_total += 1,
                    _ => {}
                }
                self.tasks.park(wait, task);
            }
            Stop::Fetch(rank) => self.fetch(rank, task),
            // Requests turn a failure into their result. For anything else it came from stale rows.
            Stop::Retry | Stop::Fail(_) | Stop::Moved(_) => self.retry(task),
        }
    }

    fn await_block(&mut self, task: &mut Task, block: Cold) {
        task.misses = task.misses.saturating_add(1);
        if task.misses > USUAL_MISSES {
            mark!("rank: a task that keeps missing the cache holds it still");
            self.db.insist(block);
        }
        if let Some(topic) = task.queued_for
            && let Some(lapses) = self.locks.reserve(topic, self.now.instant)
        {
            mark!("rank: keeps a lock free for a waiter that needs a block");
            task.reserved = true;
            self.tasks.wake_at(lapses, Wait::Unlock(topic));
        }
    }

    fn await_lock(&mut self, task: &mut Task, topic: Topic) {
        task.queued_for = Some(topic);
        if let Some(again) = self.locks.close_gate(topic, self.now.instant) {
            self.tasks.wake_at(again, Wait::Unlock(topic));
        }
    }

    /// Runs the task afresh after a pause that doubles each time, up to a quarter of a second.
    pub(crate) fn retry(&mut self, mut task: Task) {
        let pause = 250 << task.retries.min(10);
        let jitter = (u64::from(task.born.nanos) ^ self.now.instant.0) % pause;
        task.remote = RemoteRows::default();
        task.retries = task.retries.saturating_add(1);
        self.tasks.park(Wait::Until(self.now.instant + Duration::from_micros((pause + jitter) / 2)), task);
    }

    pub(crate) fn view<'a>(&'a mut self, actor: Option<SessionNo>, remote: &'a mut RemoteRows) -> View<'a> {
        View {
            rank: self.id,
            time: self.now.wall,
            now: self.now.instant,
            map: &self.map,
            actor,
            closed: self.chores.is_closed(),
            db: &mut self.db,
            locks: &self.locks,
            undurable: &self.undurable,
            inherited: &self.inherited,
            capabilities: &mut self.capabilities,
            vacating: &mut self.vacating,
            rows_touched: &mut self.tasks.rows_touched,
            remote,
            plan: Plan::default(),
            recent: Default::default(),
        }
    }

    /// Holds back new changes while the journal or the tables are behind.
    pub(crate) fn admit(&self) -> Step<()> {
        if self.db.throttled() { Err(Wait::Throttle.into()) } else { Ok(()) }
    }
}
