//! What the manifest keeps of snapshots.
//!
//! Tables and packs never change, so a snapshot copies nothing. It is a checkpoint whose list of tables is remembered,
//! and whose objects outlive the compactions that replace them.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::snapshot::SnapshotId;
use serde::{Deserialize, Serialize};

use crate::{
    manifest::Checkpoint,
    objects::{Id, Object},
    pack::PackId,
    table::{StoredTable, TableId},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StoredSnapshot {
    /// Only a backup reads its ledger.
    pub checkpoint: Checkpoint,
    pub tables: Vec<StoredTable>,
    /// No later job wrote a pack that it points into.
    pub last_writer: Id,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Snapshots {
    pub all: BTreeMap<SnapshotId, StoredSnapshot>,
    /// Packs that only snapshots may point into, each with the newest snapshot that there was when it was emptied.
    /// A list of packs for each snapshot would be exact, but far longer.
    retained: BTreeMap<PackId, SnapshotId>,
}

impl StoredSnapshot {
    /// Those in the metadata pool.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.tables.iter().flat_map(StoredTable::objects).chain(self.checkpoint.ledger.objects())
    }
}

impl Snapshots {
    /// Those in the metadata pool.
    pub fn objects(&self) -> BTreeSet<Object> {
        self.all.values().flat_map(StoredSnapshot::objects).collect()
    }

    /// A compaction may have trimmed one between two snapshots, so the oldest one's entry counts.
    pub fn tables(&self) -> BTreeMap<TableId, &StoredTable> {
        self.all.values().rev().flat_map(|snapshot| &snapshot.tables).map(|table| (table.id, table)).collect()
    }

    pub fn has_pack(&self, pack: PackId) -> bool {
        self.retained.contains_key(&pack)
    }

    /// For a pack that the rank's own tables have just let go of. Says whether a snapshot may still need it.
    pub fn retain_pack(&mut self, pack: PackId) -> bool {
        let newest = self.all.last_key_value().filter(|(_, newest)| pack.writer <= newest.last_writer);
        newest.map(|(&id, _)| self.retained.insert(pack, id)).is_some()
    }

    /// Returns the packs that no snapshot needs any more.
    pub fn remove(&mut self, id: SnapshotId) -> Vec<PackId> {
        self.all.remove(&id);
        let is_needed = |(pack, newest): &(PackId, SnapshotId)| {
            self.all.range(..=*newest).any(|(_, snapshot)| pack.writer <= snapshot.last_writer)
        };
        let needless: BTreeMap<_, _>;
        (self.retained, needless) = std::mem::take(&mut self.retained).into_iter().partition(is_needed);
        needless.into_keys().collect()
    }
}
