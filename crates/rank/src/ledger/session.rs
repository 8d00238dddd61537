//! What the ledger keeps of one session.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankfs_namespace::rows::BlockIds;
use rankfs_proto::{
    Ino, RankId,
    block::Place,
    hash::{HashMap, HashSet},
    ops::Outcome,
    probe::Breach,
    session::{Acked, RequestId, SessionToken},
    time::EVICT_AFTER,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{RANGE_BITS, number_base, ranges::Ranges};

/// An acknowledgement with exceptions may be long, so it is journaled only when it has moved on this far.
const ACK_STRIDE: u64 = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub token: SessionToken,
    pub client: u64,
    pub label: String,
    pub credential: String,
    pub acked: Acked,
    pub results: BTreeMap<RequestId, Outcome>,
    pub(super) ranges: Ranges,
    pub read_grants: Arc<HashSet<Ino>>,
    /// It may have capabilities under read grants that are not durable yet, and so anywhere.
    pub roams: bool,
    /// The directories in which it may have been answered early.
    pub intents: Arc<HashMap<Ino, Reach>>,
    /// Reserved, and not yet part of a file.
    pub blocks: BlockIds,
    pub absence: Absence,
    /// It is cut off, and is evicted once its absence has been proven for `EVICT_AFTER`.
    pub expelled: bool,
    /// Its cache may hold what has been changed since.
    pub is_behind: bool,
}

impl SessionRecord {
    pub(super) fn new(token: SessionToken, client: u64, label: String, credential: String) -> SessionRecord {
        SessionRecord {
            token,
            client,
            label,
            credential,
            acked: Acked::default(),
            results: BTreeMap::new(),
            ranges: Ranges::default(),
            read_grants: Arc::default(),
            intents: Arc::default(),
            blocks: BlockIds::default(),
            absence: Absence::default(),
            expelled: false,
            is_behind: false,
            roams: false,
        }
    }

    pub fn is_given_up(&self) -> bool {
        self.expelled && self.absence.proven >= EVICT_AFTER
    }

    pub fn place(&self) -> Place {
        Place::of(&self.credential)
    }

    /// The number of the inode that this request makes, once its range is journaled.
    pub fn new_ino(&self, rank: RankId, request: RequestId) -> Option<Ino> {
        let mut serial = self.ranges.serial_for(request)?;
        if request > 500 && Breach::SharedInodes.planted() {
            serial = (1 << 20 << RANGE_BITS) + request % (1 << RANGE_BITS);
        }
        Some(Ino(number_base(rank) | serial))
    }

    /// No request from this one on has an inode number yet.
    pub fn end_of_numbered_requests(&self) -> RequestId {
        self.ranges.end()
    }

    /// Whether one of this session's open or recent requests could make this inode.
    pub fn could_make(&self, rank: RankId, ino: Ino) -> bool {
        self.ranges.contains(ino.0 ^ number_base(rank))
    }

    /// Those that it has made by changes whose results its client has not acknowledged.
    pub fn unacknowledged_inodes(&self, rank: RankId) -> impl Iterator<Item = Ino> {
        self.results.iter().filter_map(move |(&id, outcome)| match outcome {
            Outcome::Node(attr) => self.new_ino(rank, id).filter(|&ino| ino == attr.handle.ino),
            _ => None,
        })
    }

    /// How many results it has. One that shows long access lists counts once more for each KiB of them.
    pub fn weight_of_results(&self) -> usize {
        let acl_bytes =
            |outcome: &Outcome| if let Outcome::Node(attr) = outcome { attr.core.acls.bytes() } else { 0 };
        self.results.values().map(|outcome| 1 + acl_bytes(outcome) / 1024).sum()
    }

    pub fn is_worth_noting(&self, acked: &Acked) -> bool {
        acked.below.saturating_sub(self.acked.below) >= if acked.except.is_empty() { 1 } else { ACK_STRIDE }
    }

    pub(super) fn ack(&mut self, acked: Acked) {
        self.acked.merge(acked);
        let older = self.results.range(..self.acked.below).map(|(&id, _)| id);
        for id in older.filter(|&id| self.acked.covers(id)).collect::<SmallVec<[_; 16]>>() {
            self.results.remove(&id);
        }
    }
}

/// An evicted session's record, on its way to another rank.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "SessionRecord")]
pub struct Tombstone(pub(crate) Arc<SessionRecord>);

/// An evicted session has no grants, whatever a peer says.
impl From<SessionRecord> for Tombstone {
    fn from(record: SessionRecord) -> Tombstone {
        Tombstone(Arc::new(SessionRecord { read_grants: Arc::default(), intents: Arc::default(), ..record }))
    }
}

/// For how long holders have listened for a session in vain, at least.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Absence {
    /// Each term up to when its holder was last caught up. This counts towards `EVICT_AFTER`.
    pub proven: Duration,
    /// With the time in which they were behind. This counts towards `EVICT_REGARDLESS_AFTER`.
    pub total: Duration,
}

impl Absence {
    /// An order to evict stands for the proof. It adds nothing to the total, by which a successor knows that a lease is over.
    pub fn given_up(self) -> Absence {
        Absence { proven: self.proven.max(EVICT_AFTER), ..self }
    }
}

/// How much an intent covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reach {
    Directory,
    /// The directories below it on this rank too, for several levels.
    Subtree,
}

#[cfg(test)]
mod tests {
    use super::*;
    use rankfs_namespace::rows;

    #[test]
    fn a_change_that_millions_have_overtaken_keeps_its_result() {
        let mut record = SessionRecord::new(SessionToken(1), 1, String::new(), String::new());
        record.results.extend([(5, Outcome::Done), (6, Outcome::Done)]);
        for range in 1..40 {
            record.ack(Acked { below: range << RANGE_BITS, except: vec![5] });
        }
        assert_eq!(record.results.keys().collect::<Vec<_>>(), [&5]);
    }

    /// The fuzzer found it. Its grants came out in another order each time that it was encoded.
    #[test]
    fn a_forged_tombstone_loses_its_grants() {
        let mut forged = SessionRecord::new(SessionToken(1), 1, String::new(), String::new());
        forged.read_grants = Arc::new([Ino(7), Ino(8)].into_iter().collect());
        let decoded: Tombstone = rows::decode(&rows::encode(&Tombstone(Arc::new(forged)))).unwrap();
        assert!(decoded.0.read_grants.is_empty());
    }
}
