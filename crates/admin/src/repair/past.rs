//! Finds the damage that costs only snapshots, for `check` too. Nothing changes a snapshot, so a repair can only name those
//! that have lost something, and mark that as given up.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::{
    inspect::Past,
    salvage::{Salvage, Sources},
};
use rankfs_namespace::{
    audit::BlocksInUse,
    rows::{BlockIds, Purge, Table, decode},
};
use rankfs_proto::{
    RankId,
    control::{RANK_OBJECTS, RankMap},
    snapshot::SnapshotId,
};
use rankfs_rank::{Edit, Ledger};
use rankfs_store::{SharedStore, create_exactly};

use super::contents::{Scope, Verifier};
use crate::{backup::in_parallel, contents::Look};

/// Each retired rank comes with the snapshots that may have a part there.
pub fn read_estates(
    sources: Sources,
    retired: impl Iterator<Item = (RankId, BTreeSet<SnapshotId>)>,
) -> Result<BTreeMap<RankId, Salvage<Ledger>>> {
    let read = |(rank, mut needing): (RankId, BTreeSet<_>)| loop {
        let estate = block_on(Salvage::read_estate(sources, rank, &needing));
        let estate = estate.with_context(|| format!("cannot read what rank {rank} has left"))?;
        // Its heir deletes the tables of a snapshot that has been removed meanwhile.
        let left =
            if estate.harm.is_empty() { needing.clone() } else { &needing & &existing(sources.store)? };
        if left == needing {
            return Ok((rank, estate));
        }
        needing = left;
    };
    retired.map(read).collect()
}

/// Rank 0 has a part in every snapshot, and is the first to drop it.
fn existing(store: &SharedStore) -> Result<BTreeSet<SnapshotId>> {
    Ok(block_on(Past::open(store.clone(), 0))?.iter().flat_map(Past::snapshots).collect())
}

/// An empty object of this name says that an administrator has accepted what snapshots have lost in a pack or a block.
fn mark_of(object: &str) -> String {
    format!("{RANK_OBJECTS}0.lost.{object}")
}

pub fn give_up(store: &SharedStore, object: &str) -> Result<()> {
    Ok(block_on(create_exactly(store, &mark_of(object), 0, Bytes::new()))?)
}

pub struct Search<'a> {
    pub store: &'a SharedStore,
    pub data: &'a SharedStore,
    pub map: &'a RankMap,
    pub look: Look,
}

impl Search<'_> {
    /// Each pack or block in which these ranks' snapshots have lost bytes, with those snapshots. What the present has
    /// too is not read again, unless it is among the `suspects`, which count even if they have been given up before.
    pub fn lost_contents(
        &self,
        ranks: &[RankId],
        mut suspects: BTreeSet<String>,
    ) -> Result<BTreeMap<String, BTreeSet<SnapshotId>>> {
        let mut lost = BTreeMap::<_, BTreeSet<_>>::new();
        if existing(self.store)?.is_empty() {
            return Ok(lost);
        }
        let kept = self.blocks_kept_for_snapshots()?;
        let mut found = in_parallel("snapshots", ranks, |&rank| self.suspects(rank, &kept))?.concat();
        if !found.is_empty() {
            let marks = block_on(self.store.list(&mark_of("")))?;
            found.retain(|object| marks.binary_search(&mark_of(object)).is_err());
        }
        suspects.extend(found);
        // Only now is it worth reading each snapshot by itself.
        if !suspects.is_empty() {
            let found = in_parallel("snapshots", ranks, |&rank| self.losses(rank, &suspects))?.concat();
            let left = existing(self.store)?;
            for (object, id) in found.into_iter().filter(|(_, id)| left.contains(id)) {
                lost.entry(object).or_default().insert(id);
            }
        }
        Ok(lost)
    }

    fn open(&self, rank: RankId) -> Result<Option<Past>> {
        let mut opened = block_on(Past::open(self.store.clone(), rank))?;
        if let Some(past) = opened.as_mut().filter(|_| self.map.resolve(rank) == rank) {
            block_on(past.read_journal::<Edit>())?;
        }
        Ok(opened)
    }

    /// Those that files have let go of, and that no rank has deleted.
    fn blocks_kept_for_snapshots(&self) -> Result<BlockIds> {
        let freed = in_parallel("freed blocks", &self.map.living().collect_vec(), |&rank| {
            let mut freed = Vec::new();
            let see =
                |row: &[u8]| freed.extend(decode(row).and_then(Purge::into_blocks).map(|(it, _)| it.ids));
            if let Some(past) = self.open(rank)? {
                block_on(past.present(Table::Freed.start(), Table::Freed.end(), see))?;
            }
            Ok(freed)
        })?;
        Ok(BlockIds::union(freed.iter().flatten()))
    }

    fn suspects(&self, rank: RankId, kept: &BlockIds) -> Result<Vec<String>> {
        let Some(past) = self.open(rank)? else { return Ok(Vec::new()) };
        let mut verifier =
            Verifier::new(self.data, self.look, past.packs(self.data.clone()), Scope::PacksAnd(kept));
        block_on(
            past.rows_of_all(self.map.resolve(rank) != rank, |key, head, tail| verifier.see(key, head, tail)),
        )?;
        Ok(verifier.finish()?.into_iter().map(|lack| lack.object).collect())
    }

    fn losses(&self, rank: RankId, suspects: &BTreeSet<String>) -> Result<Vec<(String, SnapshotId)>> {
        let (Some(past), mut found) = (self.open(rank)?, Vec::new()) else { return Ok(Vec::new()) };
        for id in past.snapshots() {
            let mut verifier =
                Verifier::new(self.data, self.look, past.packs(self.data.clone()), Scope::Only(suspects));
            let mut in_use = BlocksInUse::default();
            block_on(past.rows_of(id, |key, head, tail| {
                if in_use.see(key, head).is_some() {
                    verifier.see(key, head, tail);
                }
            }))?;
            found.extend(verifier.finish()?.into_iter().map(|lack| (lack.object, id)));
        }
        Ok(found)
    }
}
