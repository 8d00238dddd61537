//! The list of snapshots. Rank 0's ledger has the original, and every other rank's has a copy, which may lag.

use rankfs_namespace::rows::BlockIds;
use rankfs_proto::{
    BlockId, RankId, Timestamp,
    ids::{Generation, MAX_RANKS},
    snapshot::{RESTORED, Schedule, Snapshot, SnapshotId},
};
use serde::{Deserialize, Serialize};

use super::{Ledger, RANK_SHIFT, number_base};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Catalog {
    /// Rises with each change. It is 0 in a cluster that has never had a snapshot.
    pub version: u64,
    /// Oldest first.
    pub taken: Vec<Taken>,
    /// The one that is being taken. Its id is the version that first had it.
    pub attempt: Option<SnapshotId>,
    /// From before store 14. It counts until the ledger has schedules of its own.
    pub schedule: Option<Schedule>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taken {
    pub snapshot: Snapshot,
    /// For each rank that there was, the first block id that it had not issued.
    pub next_blocks: Vec<BlockId>,
}

impl Catalog {
    pub fn is_empty(&self) -> bool {
        self.taken.is_empty() && self.attempt.is_none()
    }

    /// For the catalog in a backup, whose attempt is the backup's own snapshot. Only that one's tables are left. Nothing
    /// here tells which other backups there are, older or newer, so it keeps every block from before the restore.
    pub fn restored(&self, generation: Generation, time: Timestamp) -> Catalog {
        if self.attempt.is_none() {
            return Catalog::default();
        }
        let id = generation.first_version();
        let next_block = |rank| BlockId(number_base(rank) | generation.first_of(RANK_SHIFT));
        let taken = Taken {
            snapshot: Snapshot { id, name: RESTORED.into(), nonce: 0, time },
            next_blocks: (0..MAX_RANKS).map(next_block).collect(),
        };
        Catalog {
            version: generation.first_version(),
            taken: vec![taken],
            attempt: None,
            schedule: self.schedule,
        }
    }

    /// False if the rank had retired before the snapshot, or was added after it.
    pub fn may_have_a_part(&self, id: SnapshotId, rank: RankId) -> bool {
        let Some(Taken { next_blocks, .. }) = self.taken.iter().find(|it| it.snapshot.id == id) else {
            return true;
        };
        let has_cut = |rank| next_blocks.get(usize::from(rank)).is_some_and(|next| next.0 < u64::MAX);
        // Rank 0 has a part in every one. If that is not on record, a repair has recovered the snapshot.
        has_cut(rank) || !has_cut(0)
    }

    /// Whether the snapshot has been removed or given up. That is for good, so any durable copy can tell.
    pub fn has_dropped(&self, id: SnapshotId) -> bool {
        id <= self.version
            && self.attempt != Some(id)
            && self.taken.iter().all(|taken| taken.snapshot.id != id)
    }
}

impl Taken {
    /// Whether the block is old enough for a file in this snapshot to have it.
    pub fn may_have(&self, block: BlockId) -> bool {
        self.next_blocks.get(usize::from(issuer_of(block))).is_some_and(|next| block < *next)
    }
}

impl Ledger {
    /// The ids that have been issued, and that no file has been given.
    pub(crate) fn reserved_blocks(&self) -> BlockIds {
        BlockIds::union(self.sessions.values().map(|record| &record.blocks))
    }

    /// The ids that a file may yet be given: those, and all of this rank's from the second on.
    pub fn blocks_to_come(&self, rank: RankId) -> (BlockIds, BlockId) {
        (self.reserved_blocks(), self.next_block(rank))
    }
}

pub fn issuer_of(block: BlockId) -> RankId {
    (block.0 >> RANK_SHIFT) as RankId
}
