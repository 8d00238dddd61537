//! A transaction that gives a file on another rank a name, or takes one, shows first in that file's link count.
//!
//! Readers of the count wait for nobody, so readers of the names must. The coordinator keeps its own locked past
//! the commit, and tells the other participants nothing, until the file's rank has applied it.

use rankfs_namespace::{Mode, Plan, rows::Key};
use rankfs_proto::{Instant, RankId, Resource, Timestamp, TxnId};

use super::Transactions;
use crate::{context::Context, ledger::NameLock, tasks::Wait};

pub fn needed_for(plan: &Plan, born: Timestamp) -> Option<NameLock> {
    let until = plan.counts_links_on?;
    let mut locks = Vec::new();
    for key in plan.local.writes.keys() {
        if let Key::Entry(dir, _) = *key {
            locks.extend([(key.resource(), Mode::Exclusive), (Resource::counts(dir), Mode::Adjusting)]);
        }
    }
    Some(NameLock { until, born, locks })
}

impl Transactions {
    pub(super) fn lock_names(&mut self, now: Instant, txn: TxnId, name_lock: NameLock) {
        self.locks.take((name_lock.born, txn), &name_lock.locks, now);
        self.name_locks.insert(txn, name_lock);
    }

    pub(super) fn unlock_names(&mut self, cx: &mut Context, txn: TxnId) {
        let Some(name_lock) = self.name_locks.remove(&txn) else { return };
        self.unlock(cx, txn, &name_lock.locks);
        self.repeat_commit(cx, txn);
    }

    /// Whether this participant must not hear of the commit yet.
    pub(super) fn must_not_tell(&self, txn: TxnId, rank: RankId) -> bool {
        self.name_locks.get(&txn).is_some_and(|name_lock| name_lock.until != rank)
    }

    /// Nothing that touches a locked resource is answered early. So if a replay finds one locked, the predecessor
    /// had unlocked that name, and the session need not wait for a rank that may be down. Returns whether it did.
    pub fn unlock_names_for_replay(&mut self, cx: &mut Context, wait: Wait) -> bool {
        let in_the_way = |name_lock: &NameLock| {
            name_lock.locks.iter().any(|&(resource, _)| wait == Wait::Unlock(resource))
        };
        let stale =
            self.name_locks.iter().filter(|(txn, name_lock)| txn.epoch < cx.epoch && in_the_way(name_lock));
        let stale: Vec<_> = stale.map(|(&txn, _)| txn).collect();
        stale.iter().for_each(|&txn| self.unlock_names(cx, txn));
        !stale.is_empty()
    }
}
