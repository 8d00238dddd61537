//! What the ledger keeps of open transactions.

use rankfs_namespace::{Mode, Part, rows::SessionNo};
use rankfs_proto::{RankId, Resource, Timestamp, TxnId, session::RequestId};
use serde::{Deserialize, Serialize};

use super::{Ledger, Tombstone};

/// One participant's share of a transaction.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub part: Part,
    /// From a rank that is retiring.
    pub tombstones: Vec<Tombstone>,
}

/// A yes vote, which binds this rank and its successors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    pub born: Timestamp,
    pub locks: Vec<(Resource, Mode)>,
    pub share: Share,
    /// It counts links to a popular file, whose readers must never have to wait for the coordinator.
    /// So this rank does not say that it has applied the commit until its successor would know that too.
    pub acknowledged_durably: bool,
}

/// A commit, as the journal keeps it until every participant has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    pub participants: Vec<RankId>,
    /// None for background work.
    pub request: Option<(SessionNo, RequestId)>,
    pub name_lock: Option<NameLock>,
}

/// It is journaled with the decision, so a successor takes it again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NameLock {
    /// The file's rank.
    pub until: RankId,
    pub born: Timestamp,
    /// On the coordinator's changed names, and the listings that they are in.
    pub locks: Vec<(Resource, Mode)>,
}

/// For those who read a rank from the store.
impl Ledger {
    /// The transactions that it has voted for and not finished, each with its share.
    pub fn prepared_parts(&self) -> impl Iterator<Item = (TxnId, &Part)> {
        self.prepared.iter().map(|(txn, prepared)| (*txn, &prepared.share.part))
    }

    /// Those that it has committed and not forgotten.
    pub fn decided(&self) -> impl Iterator<Item = TxnId> {
        self.decisions.keys().copied()
    }
}
