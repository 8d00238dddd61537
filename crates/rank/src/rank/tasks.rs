//! Running tasks, and putting aside those that must wait.

use rankfs_namespace::{
    Plan, RemoteRows, Stop, View,
    maintenance::{Cast, Closure},
};
use rankfs_proto::{Instant, mark, probe::Breach};

use super::Rank;
use crate::{
    context::Proposal,
    host::{Actor, operate},
    quarantine::Suspect,
    tasks::{Goal, Interrupt, Progress, Task, Wait, Work},
};

/// A task that has waited for more blocks than this may be losing them as fast as it gets them.
const USUAL_MISSES: u32 = 32;
/// A rename between ranks waits for the end of about ten turns, one after another. So a credential that is not
/// trusted to leave the rank to others may fill only part of each.
const LIMITED_TURNS_IN_A_TURN: usize = 2;

impl Rank {
    pub(super) fn run_tasks(&mut self) {
        let serving =
            self.is_serving() && !(Breach::StallWithPeer.planted() && self.txns.lacks_a_peer(&mut self.cx));
        self.cx.tasks.begin_turn();
        let mut left_for_limited = self.cx.budget.limits().turn.div_ceil(LIMITED_TURNS_IN_A_TURN);
        while !self.cx.budget.turn_is_over() && left_for_limited > 0 {
            let Some(task) = self.cx.tasks.pop(serving) else { return };
            let (is_limited, spent_before) = (task.tenant.is_limited(), self.cx.budget.spent_in_turn());
            self.cx.budget.count_request(task.goal.request_bytes());
            self.cx.budget.begin_task();
            let one = if let Goal::Prepare(txn) = task.goal {
                self.txns.name_of_incoming(txn)
            } else {
                task.goal.one_request()
            };
            let by_itself = one.map(Suspect::One);
            match by_itself.filter(|&it| self.cx.quarantine.holds(it)).or(task.goal.suspect()).or(by_itself) {
                Some(suspect) if self.cx.quarantine.begin(suspect) => {
                    one.into_iter().for_each(|request| self.cx.quarantine.record(request));
                    self.run(task);
                    self.cx.quarantine.end();
                }
                Some(suspect) => self.skip(task, self.cx.quarantine.is_set_aside(suspect)),
                None => self.run(task),
            }
            let spent = self.cx.budget.spent_in_turn();
            self.cx.tasks.charge(spent);
            if is_limited {
                left_for_limited = left_for_limited.saturating_sub(spent - spent_before);
            }
        }
    }

    /// For a task in quarantine. A request that is set aside fails, or its job could never be rid of it.
    fn skip(&mut self, task: Task, is_set_aside: bool) {
        match &task.goal {
            Goal::Background(_) => self.background.skip(&mut self.cx, task),
            _ if !is_set_aside => self.cx.tasks.park(Wait::Quarantine, task),
            Goal::Query(query) => self.refuse(query),
            _ => self.cx.tasks.fail_for_damage(self.cx.now, task),
        }
    }

    fn run(&mut self, mut task: Task) {
        self.txns.take_place(&mut self.cx, &mut task);
        match self.attempt(&mut task.goal, task.began, &mut task.remote) {
            Ok(Some(proposal)) => self.propose(task, proposal),
            Ok(None) => {
                if let Goal::Background(task) = task.goal {
                    self.background.step_ended(&mut self.cx, task);
                }
            }
            Err(interrupt) => self.suspend(task, interrupt),
        }
    }

    fn attempt(
        &mut self,
        goal: &mut Goal,
        began: Instant,
        remote: &mut RemoteRows,
    ) -> Progress<Option<Proposal>> {
        let serving = self.is_serving();
        let Rank { cx, coherence, txns, sessions, background, .. } = self;
        match *goal {
            Goal::Change(ref mut change) => return self.attempt_change(change, began, remote),
            Goal::Background(ref mut task) => {
                return background.attempt((cx, coherence, txns.locks()), &mut task.work, remote);
            }
            Goal::Query(ref mut query) => self.answer(query, began, remote)?,
            Goal::Welcome(no, _) if coherence.has_untracked_capabilities(no) => {
                return Err(Wait::Session(no).into());
            }
            Goal::Welcome(no, conn) => {
                if sessions.settle(cx, coherence, no, conn) {
                    self.welcome(no, conn, self.cx.now.instant);
                }
            }
            Goal::RunRelayed(no) => sessions.run_relayed(cx, no)?,
            Goal::Evict(no) => {
                if sessions.evict_if_overdue(cx, coherence, no)? {
                    background.session_ended(no);
                }
            }
            Goal::PeerRead(ref read) => {
                self.await_evictions_for_peer(&read.keys)?;
                self.txns.serve_rows(&mut self.cx, &mut self.coherence, read, remote)?
            }
            Goal::Prepare(txn) => {
                if txns.brings_names(txn) && !cx.db.throttled() {
                    background.reopen_for_migration();
                }
                let is_closed = background.is_closed()
                    && !(txns.is_about_stubs(txn) && background.closure(cx) == Closure::HeldUp);
                txns.prepare((cx, coherence, &mut self.callers), txn, is_closed)?;
            }
            Goal::Commit(txn) => self.decide(txn)?,
            Goal::Finish { txn, commit } => txns.finish(cx, coherence, txn, commit, serving)?,
            Goal::Acknowledge(txn) => txns.acknowledge(cx, txn),
        }
        Ok(None)
    }

    pub(super) fn suspend(&mut self, mut task: Task, interrupt: Interrupt) {
        let cx = &mut self.cx;
        match interrupt {
            Interrupt::Wait(wait) => {
                match wait {
                    Wait::Block(block) => {
                        task.misses = task.misses.saturating_add(1);
                        if task.misses > USUAL_MISSES {
                            mark!("rank: a task that keeps missing the cache holds it still");
                            cx.db.insist(block);
                        }
                    }
                    Wait::Session(no) => _ = self.sessions.demand(cx, &self.coherence, no),
                    Wait::LockSweep(file) => self.background.sweep_locks(cx, file),
                    Wait::Throttle | Wait::RoomForContents => cx.counters.throttled_total += 1,
                    _ => {}
                }
                self.txns.keep_place(cx, &mut task, wait);
                cx.tasks.park(wait, task);
            }
            Interrupt::Stop(Stop::Fetch(rank)) => self.txns.fetch(cx, rank, task),
            Interrupt::Stop(Stop::NeedsShadows(dir, ranks)) => {
                task.remote = RemoteRows::default();
                cx.tasks.park(Wait::Shadows(dir.ino), task);
                cx.spawn(Goal::background(Work::Cast(Cast::new(dir, ranks)), None));
            }
            Interrupt::Stop(Stop::Yield) => cx.tasks.push(task),
            Interrupt::Stop(Stop::Damaged) => cx.tasks.fail_for_damage(cx.now, task),
            // Requests turn a failure into their result. For anything else it came from stale rows, or
            // from deleted ones that a compaction will drop. If it lasts, the task is reported as stuck.
            Interrupt::Stop(_) => cx.retry(task),
        }
    }

    pub(super) fn operate<T>(
        &mut self,
        actor: Actor,
        remote: &mut RemoteRows,
        operation: impl FnOnce(&mut View) -> T,
    ) -> (T, Plan) {
        operate((&mut self.cx, &mut self.coherence, self.txns.locks()), actor, remote, operation)
    }
}
