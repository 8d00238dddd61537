//! A transaction that gives a file on another rank a name, or takes one, shows first in that file's link count.
//!
//! Readers of the count wait for nobody, so readers of the names must. The coordinator keeps its own locked past
//! the commit, and tells the other participants nothing, until the file's rank has applied it.

use rankfs_proto::{RankId, Resource, Timestamp};
use serde::{Deserialize, Serialize};

use super::TxnId;
use crate::{
    Rank,
    namespace::{Mode, Plan},
    rows::Key,
    tasks::Wait,
};

/// It is journaled with the decision, so a successor draws it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Veil {
    /// The file's rank.
    pub until: RankId,
    born: Timestamp,
    /// On the coordinator's changed names, and the listings that they are in.
    locks: Vec<(Resource, Mode)>,
}

impl Veil {
    pub fn over(plan: &Plan, born: Timestamp) -> Option<Veil> {
        let until = plan.counts_links_on?;
        let mut locks = Vec::new();
        for key in plan.local.writes.keys() {
            if let Key::Entry(dir, _) = *key {
                locks.extend([(key.resource(), Mode::Exclusive), (Resource::counts(dir), Mode::Intent)]);
            }
        }
        Some(Veil { until, born, locks })
    }
}

impl Rank {
    pub(super) fn draw_veil(&mut self, txn: TxnId, veil: Veil) {
        self.locks.take((veil.born, txn), &veil.locks);
        self.txns.veils.insert(txn, veil);
    }

    pub(super) fn lift_veil(&mut self, txn: TxnId) {
        let Some(veil) = self.txns.veils.remove(&txn) else { return };
        self.unlock(txn, &veil.locks);
        self.repeat_commit(txn);
    }

    /// Whether this participant must not hear of the commit yet.
    pub(super) fn is_veiled_from(&self, txn: TxnId, rank: RankId) -> bool {
        self.txns.veils.get(&txn).is_some_and(|veil| veil.until != rank)
    }

    /// Nothing that touches a locked resource is answered early. So if a replay finds one veiled, the predecessor
    /// had lifted that veil, and the session need not wait for a rank that may be down. Returns whether it did.
    pub(crate) fn lift_veils_for_replay(&mut self, wait: Wait) -> bool {
        let in_the_way = |veil: &Veil| veil.locks.iter().any(|&(resource, _)| wait == Wait::Unlock(resource));
        let stale = self.txns.veils.iter().filter(|(txn, veil)| txn.epoch < self.epoch && in_the_way(veil));
        let stale: Vec<_> = stale.map(|(&txn, _)| txn).collect();
        stale.iter().for_each(|&txn| self.lift_veil(txn));
        !stale.is_empty()
    }
}
