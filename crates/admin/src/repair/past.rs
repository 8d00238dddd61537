//! Finds the damage that costs only snapshots, for `check` too. Nothing changes a snapshot, so a repair can only name those
//! that have lost something, and mark that as given up.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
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
use rankfs_store::{SharedStore, StoreError, overwrite, version_if_any};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    contents::{Flaw, Scope, Verifier},
    unindexed::Unindexed,
};
use crate::{
    backup::{Mender, in_parallel, omissions},
    contents::{Flaws, Look, Lost},
};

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

/// Each object whose name begins so has the [`Flaws`] that one repair has given up.
fn given_up_prefix() -> String {
    format!("{RANK_OBJECTS}0.lost.")
}

pub fn give_up(store: &SharedStore, flaws: &Flaws) -> Result<()> {
    if flaws.is_empty() {
        return Ok(());
    }
    let bytes = postcard::to_extend(flaws, Vec::new())?;
    let name = name_of(&bytes);
    // A damaged one may have that name.
    let seen = block_on(version_if_any(store, &name))?;
    Ok(block_on(overwrite(store, &name, seen, 0, bytes.into()))?)
}

/// It is also their checksum.
fn name_of(flaws: &[u8]) -> String {
    format!("{}{:016x}", given_up_prefix(), xxh3_64(flaws))
}

/// What a damaged list had is reported again.
fn given_up(store: &SharedStore) -> Result<Flaws> {
    let mut all = Flaws::new();
    for name in block_on(store.list(&given_up_prefix()))? {
        let (bytes, _) = match block_on(store.load(&name)) {
            Err(StoreError::Missing | StoreError::Damaged(_)) => continue,
            loaded => loaded?,
        };
        let flaws = postcard::from_bytes::<Flaws>(&bytes).ok().filter(|_| name_of(&bytes) == name);
        flaws.into_iter().flatten().for_each(|(object, lost)| all.entry(object).or_default().extend(lost));
    }
    Ok(all)
}

pub struct Found {
    /// Each pack or block in which snapshots have lost bytes, with those snapshots.
    pub needed_by: BTreeMap<String, BTreeSet<SnapshotId>>,
    /// All the damage that has not been given up, whether or not it costs any.
    pub new_flaws: Flaws,
}

pub struct Search<'a> {
    pub store: &'a SharedStore,
    pub data: &'a SharedStore,
    pub map: &'a RankMap,
    pub look: Look,
    /// None for a check, to which such a block is as bad as any.
    pub unindexed: Option<&'a Unindexed>,
    /// What it can put back is noted there, and is not lost.
    pub mender: Option<&'a Mender>,
}

impl Search<'_> {
    /// Searches these ranks' snapshots. What the present has too is not read again, so `seen` is the damage in that.
    /// Damage that files still suffer counts though it has been given up, since each new snapshot shares it.
    pub fn lost_contents(
        &self,
        ranks: &[RankId],
        mut seen: Flaws,
        of_files: &BTreeSet<String>,
    ) -> Result<Found> {
        if !existing(self.store)?.is_empty() {
            let kept = self.blocks_kept_for_snapshots()?;
            for flaw in
                in_parallel("snapshots", ranks, |&rank| self.flaws(rank, &kept))?.into_iter().flatten()
            {
                seen.entry(flaw.object).or_default().extend(flaw.lost);
            }
        }
        let known = if seen.is_empty() { Flaws::new() } else { given_up(self.store)? };
        let is_new = |object: &String, lost: &Lost| {
            let known = known.get(object).filter(|_| !of_files.contains(object)).map_or(&[][..], |it| it);
            !lost
                .iter()
                .all(|lost| known.iter().any(|known| known.start <= lost.start && lost.end <= known.end))
        };
        seen.retain(|object, lost| is_new(object, lost));
        let mut needed_by = BTreeMap::<_, BTreeSet<_>>::new();
        // Only now is it worth reading each snapshot by itself.
        if !seen.is_empty() {
            let suspects = seen.keys().cloned().collect();
            let losses =
                in_parallel("snapshots", ranks, |&rank| self.losses(rank, &suspects))?.into_iter().flatten();
            let left = existing(self.store)?;
            seen.retain(|object, _| !self.mender.is_some_and(|it| it.has_planned(object)));
            // A snapshot has not lost what a restored backup never had.
            let omitted = omissions::load(self.data)?;
            let losses = losses.filter(|(it, _)| !it.block.is_some_and(|block| omitted.has(block.name.id)));
            for (flaw, id) in losses.filter(|(it, id)| left.contains(id) && is_new(&it.object, &it.lost)) {
                seen.entry(flaw.object.clone()).or_default().extend(flaw.lost);
                needed_by.entry(flaw.object).or_default().insert(id);
            }
        }
        seen.values_mut().for_each(|lost| *lost = lost.drain(..).unique().collect());
        Ok(Found { needed_by, new_flaws: seen })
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

    fn flaws(&self, rank: RankId, kept: &BlockIds) -> Result<Vec<Flaw>> {
        let Some(past) = self.open(rank)? else { return Ok(Vec::new()) };
        let mut verifier =
            Verifier::new(self.data, self.look, past.packs(self.data.clone()), Scope::PacksAnd(kept))
                .saving(self.unindexed, None);
        block_on(
            past.rows_of_all(self.map.resolve(rank) != rank, |key, head, tail| verifier.see(key, head, tail)),
        )?;
        verifier.finish()
    }

    fn losses(&self, rank: RankId, suspects: &BTreeSet<String>) -> Result<Vec<(Flaw, SnapshotId)>> {
        let (Some(past), mut found) = (self.open(rank)?, Vec::new()) else { return Ok(Vec::new()) };
        for id in past.snapshots() {
            let mut verifier =
                Verifier::new(self.data, self.look, past.packs(self.data.clone()), Scope::Only(suspects))
                    .saving(None, self.mender);
            let mut in_use = BlocksInUse::default();
            block_on(past.rows_of(id, |key, head, tail| {
                if in_use.see(key, head).is_some() {
                    verifier.see(key, head, tail);
                }
            }))?;
            found.extend(verifier.finish()?.into_iter().filter(|it| it.is_needed).map(|it| (it, id)));
        }
        Ok(found)
    }
}
