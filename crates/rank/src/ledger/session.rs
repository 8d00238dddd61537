//! What the ledger keeps of one session.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_proto::{
    Ino, RankId,
    block::Place,
    ops::Outcome,
    probe::Breach,
    session::{RequestId, SessionToken},
};
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use super::{RANGE_BITS, number_base};
use crate::{rows::BlockIds, sessions::Absence};

/// A session is known as the maker of the inodes in this many of its latest ranges.
const RANGES_KEPT: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SessionRecord {
    pub token: SessionToken,
    pub client: u64,
    pub label: String,
    pub credential: String,
    pub acked: RequestId,
    pub results: BTreeMap<RequestId, Outcome>,
    /// By the high bits of the request ids that they serve.
    ranges: BTreeMap<u64, u64>,
    pub read_grants: Arc<FxHashSet<Ino>>,
    /// Reserved, and not yet part of a file.
    pub blocks: BlockIds,
    pub absence: Absence,
}

impl SessionRecord {
    pub(super) fn new(
        token: SessionToken,
        client: u64,
        label: String,
        credential: String,
        first_range: u64,
    ) -> SessionRecord {
        SessionRecord {
            token,
            client,
            label,
            credential,
            acked: 0,
            results: BTreeMap::new(),
            ranges: BTreeMap::from([(0, first_range)]),
            read_grants: Arc::default(),
            blocks: BlockIds::default(),
            absence: Absence::default(),
        }
    }

    pub fn place(&self) -> Place {
        Place::of(&self.credential)
    }

    /// The number of the inode that this request makes, once its range is journaled.
    pub fn new_ino(&self, rank: RankId, request: RequestId) -> Option<Ino> {
        let range = self.ranges.get(&(request >> RANGE_BITS))?;
        let range = if request > 500 && Breach::SharedInodes.planted() { 1 << 20 } else { *range };
        Some(Ino(number_base(rank) | range << RANGE_BITS | request & ((1 << RANGE_BITS) - 1)))
    }

    /// Whether one of this session's open or recent requests could make this inode.
    pub fn could_make(&self, rank: RankId, ino: Ino) -> bool {
        self.ranges.values().any(|range| (number_base(rank) >> RANGE_BITS | range) == ino.0 >> RANGE_BITS)
    }

    pub(super) fn ack(&mut self, below: RequestId) {
        self.acked = self.acked.max(below);
        while let Some(first) = self.results.first_entry().filter(|first| *first.key() < self.acked) {
            first.remove();
        }
    }

    /// Old ranges go here, not with an acknowledgement, so that no replay takes a file from under the next.
    pub(super) fn add_range(&mut self, request: RequestId, range: u64) {
        self.ranges.insert(request >> RANGE_BITS, range);
        if self.ranges.len() > RANGES_KEPT {
            self.ranges.pop_first();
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
        Tombstone(Arc::new(SessionRecord { read_grants: Arc::default(), ..record }))
    }
}

#[cfg(test)]
mod tests {
    use crate::PeerMessage;

    /// The fuzzer found it. Its grants came out in another order each time that it was encoded.
    #[test]
    fn a_forged_tombstone_loses_its_grants() {
        let mut forged = b"\x04\x0c\x01\r\0\0\0\0\0\0\0\x01\0\0\0\0\x0c\0\0\x0c\0\0\x080\0'\0\0\x7f".to_vec();
        forged.resize(42, 0);
        let Some(PeerMessage::Prepare { part, .. }) = PeerMessage::decode(&forged) else { panic!() };
        assert!(part.tombstones[0].0.read_grants.is_empty());
    }
}
