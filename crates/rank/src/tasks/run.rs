//! Running tasks, and putting aside those that must wait.

use std::time::Duration;

use rankfs_database::Cold;
use rankfs_proto::{Resource, mark, probe::Breach};

use super::{Goal, Task, Wait};
use crate::{
    Rank,
    chores::{Cast, Chore},
    namespace::{Plan, RemoteRows, Step, Stop, View},
    rows::SessionNo,
    sessions::Tenant,
};

/// A task that has waited for more blocks than this may be losing them as fast as it gets them.
const USUAL_MISSES: u32 = 32;
const CAST_RETRIES: u32 = 4;

impl Rank {
    pub(crate) fn spawn(&mut self, goal: Goal) {
        self.spawn_for(Tenant::default(), goal);
    }

    pub(crate) fn spawn_for(&mut self, tenant: Tenant, goal: Goal) {
        self.tasks.push(Task {
            goal,
            tenant,
            remote: RemoteRows::default(),
            born: self.now.wall,
            began: self.now.instant,
            retries: 0,
            misses: 0,
            queued_for: None,
            reserved: false,
        });
    }

    pub(crate) fn run_tasks(&mut self) {
        let serving = self.is_serving() && !(Breach::StallWithPeer.planted() && self.lacks_a_peer());
        self.tasks.ready.begin_turn();
        while !self.budget.turn_is_over() {
            let next = self.tasks.settling.pop_front();
            let Some(task) = next.or_else(|| serving.then(|| self.tasks.ready.pop())?) else {
                return;
            };
            self.budget.begin_task();
            match &task.goal {
                Goal::Chore(chore) if self.quarantine.begin(chore.name()) => {
                    self.run(task);
                    self.quarantine.end();
                }
                Goal::Chore(_) => self.skip_chore(task),
                _ => self.run(task),
            }
            self.tasks.ready.charge(self.budget.spent_in_turn());
        }
    }

    /// Drops the parked requests that nobody waits for any more. Those that are ready find out when they run.
    pub(crate) fn drop_orphans(&mut self) {
        if std::mem::take(&mut self.tasks.may_have_orphans) {
            self.tasks.retain_parked(|goal| match goal {
                Goal::Query(query) => {
                    self.sessions.get(&query.session).is_some_and(|it| it.conn == Some(query.conn))
                }
                Goal::Change(change) => self.sessions.contains_key(&change.session),
                _ => true,
            });
        }
    }

    fn run(&mut self, mut task: Task) {
        if let Some(resource) = task.queued_for.filter(|_| std::mem::take(&mut task.reserved)) {
            self.locks.end_reservation(resource);
            self.tasks.wake(Wait::Unlock(resource));
        }
        let remote = &mut task.remote;
        let proposal = match &mut task.goal {
            Goal::Change(change) => self.attempt_change(change, remote),
            Goal::Chore(chore) => self.attempt_chore(chore, remote),
            Goal::Query(query) => self.answer(query, remote).map(|()| None),
            Goal::Welcome(session, conn) => return self.settle_session(*session, *conn),
            Goal::Evict(session) => self.evict_if_overdue(*session).map(|()| None),
            Goal::Acknowledge(txn) => return self.acknowledge(*txn),
            Goal::PeerRead(read) => self.serve_rows(read, remote).map(|()| None),
            Goal::Prepare(txn) => self.prepare(*txn, remote).map(|()| None),
            Goal::Commit(txn) => self.commit_transaction(*txn).map(|()| None),
            Goal::Finish { txn, commit } => self.finish(*txn, *commit).map(|()| None),
        };
        match proposal {
            Ok(Some(proposal)) => self.propose(task, proposal),
            Ok(None) => {
                if let Goal::Chore(chore) = task.goal {
                    self.finish_chore(chore);
                }
            }
            Err(stop) => self.suspend(task, stop),
        }
    }

    pub(crate) fn suspend(&mut self, mut task: Task, stop: Stop) {
        match stop {
            Stop::Wait(wait) => {
                match wait {
                    Wait::Block(block) => self.await_block(&mut task, block),
                    Wait::Unlock(resource) => self.await_lock(&mut task, resource),
                    Wait::LockSweep(file) => self.sweep_locks(file),
                    Wait::Throttle => self.counters.throttled_total += 1,
                    _ => {}
                }
                self.tasks.park(wait, task);
            }
            Stop::Fetch(rank) => self.fetch(rank, task),
            Stop::NeedsShadows(dir, ranks) => {
                task.remote = RemoteRows::default();
                self.tasks.park(Wait::Shadows(dir.ino), task);
                self.spawn(Goal::Chore(Chore::Cast(Cast::new(dir, ranks))));
            }
            Stop::Yield => self.tasks.push(task),
            // Requests turn a failure into their result. For anything else it came from stale rows, or
            // from deleted ones that a compaction will drop. If it lasts, the task is reported as stuck.
            Stop::Retry | Stop::Fail(_) | Stop::Moved(_) | Stop::OverBudget => self.retry(task),
        }
    }

    fn await_block(&mut self, task: &mut Task, block: Cold) {
        task.misses = task.misses.saturating_add(1);
        if task.misses > USUAL_MISSES {
            mark!("rank: a task that keeps missing the cache holds it still");
            self.db.insist(block);
        }
        if let Some(resource) = task.queued_for
            && let Some(lapses) = self.locks.reserve(resource, self.now.instant)
        {
            mark!("rank: keeps a lock free for a waiter that needs a block");
            task.reserved = true;
            self.tasks.wake_at(lapses, Wait::Unlock(resource));
        }
    }

    fn await_lock(&mut self, task: &mut Task, resource: Resource) {
        task.queued_for = Some(resource);
        if let Some(again) = self.locks.close_gate(resource, self.now.instant) {
            self.tasks.wake_at(again, Wait::Unlock(resource));
        }
    }

    /// Runs the task afresh after a pause that doubles each time, up to a quarter of a second.
    pub(crate) fn retry(&mut self, mut task: Task) {
        if let Goal::Chore(Chore::Evacuate { inodes, .. }) = &mut task.goal {
            self.halve_evacuation(inodes);
        }
        if let Goal::Chore(Chore::Cast(cast)) = &task.goal
            && task.retries >= CAST_RETRIES
        {
            // What it was asked for may no longer be wanted, so the operation itself tries again.
            let waiting = self.tasks.parked.remove(&Wait::Shadows(cast.dir()));
            return waiting.into_iter().flatten().for_each(|task| self.retry(task));
        }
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
            migrating: self.chores.is_migrating(),
            db: &mut self.db,
            locks: &self.locks,
            undurable: &self.undurable,
            inherited: &self.inherited,
            capabilities: &mut self.capabilities,
            quarantine: &self.quarantine,
            vacating: &mut self.vacating,
            budget: &mut self.budget,
            ready_pages: &mut self.ready_pages,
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
