//! Where requests' time goes: totals by cause for the metrics, and a line in the log for what has waited over a second.

use std::{mem::discriminant, time::Duration};

use itertools::Itertools;
use rankfs_proto::SLOW_LOG;

use super::{Rank, TICK};
use crate::tasks::{Goal, Task, Wait};

const LOGGED_FROM: Duration = Duration::from_secs(1);
const TICKS_PER_LOG: u64 = 10;
/// What has waited this long is logged only this often.
const LASTING: Duration = Duration::from_secs(10);

impl Rank {
    /// For each tick, with the time since the last.
    pub(super) fn review_waits(&mut self, elapsed: Duration) {
        self.count_waits(elapsed.as_millis() as u64);
        if self.ticks.is_multiple_of(TICKS_PER_LOG) {
            let logs_all = self.ticks.is_multiple_of(LASTING.div_duration_f64(TICK) as u64);
            for (age, what) in self.long_waits() {
                if age < LASTING || logs_all {
                    tracing::info!(target: SLOW_LOG, rank = self.cx.id, "after {:.1} s, {what}", age.as_secs_f64());
                }
            }
        }
    }

    fn count_waits(&mut self, millis: u64) {
        let (mut waited, replies) = (self.cx.counters.waited_ms_total, self.cx.outbox.waiting_replies());
        waited.turn += millis * self.cx.tasks.ready() as u64;
        waited.journal += millis * replies.for_journal as u64;
        waited.witness += millis * replies.in_lines as u64;
        waited.other_rank += millis * replies.for_participants as u64;
        for (wait, _) in self.waiting_requests() {
            *match wait {
                Wait::Block(_) => &mut waited.cold_read,
                Wait::Unlock(_) | Wait::Until(_) => &mut waited.conflict,
                Wait::Revoked(_)
                | Wait::Recalled(_)
                | Wait::Log(_)
                | Wait::Session(_)
                | Wait::Deposits(_)
                | Wait::Vacated(_)
                | Wait::Caller(..) => &mut waited.client,
                Wait::Peer(_) | Wait::Shadows(_) => &mut waited.other_rank,
                Wait::Throttle | Wait::RoomForContents => &mut waited.journal,
                Wait::LockSweep(_) | Wait::Quarantine | Wait::Snapshot => &mut waited.upkeep,
            } += millis;
        }
        self.cx.counters.waited_ms_total = waited;
    }

    /// The oldest task for each kind of wait, and the oldest replies that are held back.
    fn long_waits(&self) -> Vec<(Duration, String)> {
        let now = self.cx.now.instant;
        let on_peers = self.txns.awaiting_peers().map(|(rank, task)| (Wait::Peer(rank), task));
        let old =
            self.cx.tasks.parked().chain(on_peers).filter(|(_, task)| {
                now - task.began >= LOGGED_FROM && !matches!(task.goal, Goal::Background(_))
            });
        let kinds = old.into_group_map_by(|(wait, _)| discriminant(wait)).into_values();
        let tasks = kinds.filter_map(|alike| {
            let &(wait, task) = alike.iter().min_by_key(|(_, task)| task.began)?;
            Some((now - task.began, format!("{} ({} such)", self.tell_of(wait, task), alike.len())))
        });
        let held =
            self.cx.outbox.oldest_held().map(|made| (now - made, "a reply waits for the journal".to_owned()));
        let unapplied = self.txns.oldest_unapplied().map(|(since, txn, rank)| {
            (now - since, format!("a reply waits for rank {rank} to apply transaction {txn}"))
        });
        tasks.chain(held).chain(unapplied).filter(|(age, _)| *age >= LOGGED_FROM).collect()
    }

    fn tell_of(&self, wait: Wait, task: &Task) -> String {
        let (who, waits_for) = match (self.describe(wait, task), &task.goal) {
            // The request itself is left out, since it has files' names.
            (Some(it), Goal::Change(_)) => (format!("a change from {}", it.from), it.waits_for),
            (Some(it), _) => (format!("a query from {}", it.from), it.waits_for),
            (None, Goal::Prepare(txn) | Goal::Commit(txn) | Goal::Finish { txn, .. }) => {
                (format!("transaction {txn}"), self.explain(wait))
            }
            (None, Goal::PeerRead(_)) => ("another rank's read".to_owned(), self.explain(wait)),
            (None, _) => ("a session's arrival or end".to_owned(), self.explain(wait)),
        };
        format!("{who} waits for {waits_for}, with {} retries and {} cold reads", task.retries, task.misses)
    }
}
