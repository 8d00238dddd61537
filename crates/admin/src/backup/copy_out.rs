//! Copies one snapshot into a folder, as far as the draft of its index.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, ensure};
use futures::{TryFutureExt, executor::block_on};
use itertools::Itertools;
use rankfs_database::{
    Failure,
    inspect::{Inspector, RankImage},
};
use rankfs_monitor::backup::stored_map;
use rankfs_proto::{
    control::{RankMap, Service},
    snapshot::{Snapshot, SnapshotId},
};
use rankfs_rank::Ledger;
use rankfs_store::{Pools, SharedStore, StoreError};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Options,
    contents::{
        Catalog,
        copy::{Base, Copier, Outcome, Unreadable},
    },
    folder::{Backup, Folder},
    in_parallel,
    index::Index,
    lineage,
    meter::Meter,
};
use crate::repair::silence::{self, Then};

/// A backup builds on the last one, and takes it on trust that the folder still has what that one needs. After so long, one
/// looks for all of it again.
const TRUST_SECONDS: u64 = 7 * 24 * 3600;
/// So few bytes of tables are read again in no time.
const SMALL_TABLE_BYTES: u64 = 16 << 20;

pub struct CopyOut<'a> {
    pub folder: &'a Folder,
    pub pools: &'a Pools,
    pub snapshot: &'a Snapshot,
    /// From before the snapshot.
    pub lineage: u64,
    /// The folder's backups, oldest first.
    pub earlier: &'a [Backup],
    pub options: &'a Options,
}

pub struct Draft {
    pub index: Index,
    pub new_bytes: u64,
    /// What files need, and the data pool has lost.
    pub lost: BTreeSet<String>,
    /// It has read every table, so doing that once more costs little beside it.
    pub has_read_all: bool,
}

impl CopyOut<'_> {
    fn earlier(&self) -> impl DoubleEndedIterator<Item = &Index> {
        self.earlier.iter().map(|backup| &backup.index)
    }

    pub fn run(self) -> Result<Draft> {
        let CopyOut { folder, pools, snapshot, options, .. } = self;
        let store = silence::open_metadata(pools, Then::Wait)?;
        let (map, ranks) = images(&store, snapshot.id)?;
        let mut index = Index {
            folder: folder.path().to_owned(),
            pools: pools.places(),
            cluster: pools.cluster.clone(),
            snapshot: snapshot.clone(),
            map,
            ranks,
            keep: options.keep,
            objects: BTreeMap::new(),
            contents: None,
        };
        let meter = Meter::new("copying", options.bytes_per_second);
        let (mut lost, mut has_read_all, has_damage) = (BTreeSet::new(), true, folder.begin_mending()?);
        if options.metadata_only {
            self.copy_tables(&store, &mut index, &meter, |_| Ok(None))?;
            // The copies are verified, since the originals may have been read differently, or have changed since.
            index.ranks = verified(&index.ranks, &folder.as_store())?;
        } else {
            let ranks = index.ranks.clone();
            (lost, has_read_all) = match self.copy_all(&store, &mut index, &meter, has_damage) {
                Err(error) if !has_damage && !self.earlier.is_empty() && error.is::<Unreadable>() => {
                    folder.ensure_answered()?;
                    eprintln!(
                        "rankfs: nothing in {} is taken on trust, since {error:#}",
                        folder.path().display()
                    );
                    index.ranks = ranks;
                    self.copy_all(&store, &mut index, &meter, true)?
                }
                copied => copied?,
            };
        }
        folder.write_draft(&index)?;
        Ok(Draft { index, new_bytes: meter.copied(), lost, has_read_all })
    }

    fn copy_all(
        &self,
        store: &SharedStore,
        index: &mut Index,
        meter: &Meter,
        rereads: bool,
    ) -> Result<(BTreeSet<String>, bool)> {
        let CopyOut { folder, snapshot, lineage, options, .. } = *self;
        if let Some(later) = self.earlier().rfind(|it| it.contents.is_some() && it.age() > index.age()) {
            anyhow::bail!(
                "{} is of a later restore of this file system than this one: name a new folder",
                later.snapshot.name
            );
        }
        // After a repair beside the snapshot, nobody can say on which side of it that lies.
        let lineage = if lineage::present(store) == lineage { lineage } else { rand::random() };
        let last = self.earlier().rev().find_map(|index| {
            let catalog = index.contents.as_ref().filter(|it| it.lineage == lineage && it.lost == 0)?;
            Some((index, catalog))
        });
        // After a restore it may need files that no backup has looked at since they were found damaged.
        let rereads = rereads || (last.is_none() && folder.has_had_damage()?);
        // A new number may give up every older backup at once, and costs a reading of all tables anyway.
        let keeps_as_before = self.earlier().next_back().is_some_and(|latest| latest.keep == options.keep);
        let trusted = last.filter(|(_, catalog)| {
            keeps_as_before
                && !rereads
                && snapshot.time.seconds.abs_diff(catalog.begun_afresh.seconds) < TRUST_SECONDS
        });
        let reads_all = trusted.is_none()
            || index.ranks.iter().map(RankImage::table_bytes).sum::<u64>() < SMALL_TABLE_BYTES;
        let lengths = self.copy_tables(store, index, meter, |name| {
            let known = last.and_then(|(last, it)| Some((*last.objects.get(name)?, *it.lengths.get(name)?)));
            let Some((hash, length)) = known else { return Ok(None) };
            let is_there = folder.length(name)? == Some(length);
            Ok((is_there && (!reads_all || folder.read_object(name, hash)?.is_ok()))
                .then_some((hash, length)))
        })?;
        for image in &index.ranks {
            block_on(image.ledger::<Ledger>(folder.as_store()))
                .with_context(|| format!("rank {} is damaged, so the earlier backups stay", image.rank))?;
        }

        let (_, data) = silence::watch_both(self.pools, (store.clone(), self.pools.open_data()?), Then::Wait);
        let base = last.map(|(last, catalog)| Base { ranks: trusted.map_or(&[], |_| &last.ranks), catalog });
        let copied =
            Copier { folder, data: &data, meter, rereads }.copy(&mut index.ranks, base, &options.left_out);
        let Outcome { packs, left_out, lost } = copied?;
        let left_out = (!options.left_out.is_empty() || !left_out.is_empty())
            .then(|| left_out.write(folder))
            .transpose()?;
        index.contents = Some(Catalog {
            lineage,
            begun_afresh: trusted.map_or(snapshot.time, |(_, catalog)| catalog.begun_afresh),
            lengths,
            packs,
            left_out: left_out.map(|hash| (options.left_out.clone(), hash)),
            lost: lost.len() as u64,
        });
        Ok((lost, reads_all))
    }

    /// Copies the tables and ledgers, but for those of which `known` gives the hash and the length. Returns all their lengths.
    fn copy_tables(
        &self,
        store: &SharedStore,
        index: &mut Index,
        meter: &Meter,
        known: impl Fn(&String) -> Result<Option<(u64, u64)>> + Sync,
    ) -> Result<BTreeMap<String, u64>> {
        let present: BTreeMap<_, _> = self.earlier().flat_map(|index| &index.objects).collect();
        let keys: BTreeSet<_> = index.ranks.iter().flat_map(RankImage::keys).collect();
        let names = index.ranks.iter().flat_map(RankImage::objects).chain(keys.iter().cloned()).collect_vec();
        let copy = |name: &String| {
            if let known @ Some(_) = known(name)? {
                return Ok(known);
            }
            let sound_copy = match present.get(name) {
                Some(&&hash) => {
                    self.folder.read_object(name, hash)?.ok().map(|bytes| (hash, bytes.len() as u64))
                }
                None => None,
            };
            if sound_copy.is_some() && self.options.metadata_only {
                return Ok(sound_copy);
            }
            let bytes = match block_on(store.load(name)) {
                Ok((bytes, _)) => bytes,
                Err(StoreError::Missing | StoreError::Damaged(_)) if keys.contains(name) => return Ok(None),
                Err(error) => return Err(error).context(format!("cannot read {name}")),
            };
            let (hash, length) = (xxh3_64(&bytes), bytes.len() as u64);
            meter.expect(length);
            meter.await_turn(length);
            meter.advance(length, sound_copy.is_none());
            if present.get(name).is_some_and(|&&earlier| earlier != hash) {
                ensure!(
                    keys.contains(name),
                    "{name} differs from the one in the earlier backups. If `rankfs check` finds no damage, those are of \
                     another restore of this file system: name a new folder"
                );
                return Ok(None);
            }
            if sound_copy.is_none() {
                self.folder.write(name, bytes)?;
            }
            Ok(Some((hash, length)))
        };
        let copies: Vec<_> = names.par_iter().with_max_len(1).map(copy).collect::<Result<_>>()?;
        let copies =
            names.into_iter().zip(copies).filter_map(|(name, copy)| Some((name, copy?))).collect_vec();
        index.objects = copies.iter().map(|(name, (hash, _))| (name.clone(), *hash)).collect();
        Ok(copies.into_iter().map(|(name, (_, length))| (name, length)).collect())
    }
}

/// The map as a restore needs it, and each rank's part of the snapshot.
fn images(store: &SharedStore, snapshot: SnapshotId) -> Result<(RankMap, Vec<RankImage>)> {
    let mut map = RankMap::clone(&*block_on(stored_map(store)).map_err(anyhow::Error::msg)?);
    for rank in map.living().flat_map(|heir| map.wards_of(heir)) {
        let part =
            block_on(Inspector::open(store.clone(), rank)).map(|it| it.and_then(|it| it.image(snapshot)));
        match part {
            Ok(Some(_)) => anyhow::bail!("rank {rank} has retired meanwhile: back up again"),
            Err(outage @ Failure::Store(_)) => return Err(outage.into()),
            _ => {}
        }
    }
    let images = map.living().map(|rank| {
        let inspector = block_on(Inspector::open(store.clone(), rank))
            .with_context(|| format!("cannot read the manifest of rank {rank}"))?;
        Ok(inspector.and_then(|inspector| inspector.image(snapshot)))
    });
    // A rank that was added after the snapshot has no part in it, and a drain that was ordered since has not begun.
    let ranks: Vec<RankImage> = images.flatten_ok().collect::<Result<_>>()?;
    let is_new = |rank| ranks.iter().all(|image| image.rank != rank);
    let first_new = map.living().find(|&rank| is_new(rank)).map_or(map.ranks.len(), usize::from);
    if let Some(later) = ranks.iter().find(|image| usize::from(image.rank) > first_new) {
        anyhow::bail!("rank {} has its part of the snapshot, and rank {first_new} has none", later.rank);
    }
    map.ranks.truncate(first_new);
    map.ranks
        .iter_mut()
        .filter(|slot| !slot.service.is_retired())
        .for_each(|slot| slot.service = Service::Serving);

    Ok((map, ranks))
}

pub fn verified(images: &[RankImage], objects: &SharedStore) -> Result<Vec<RankImage>> {
    in_parallel("verifying", images, |image| {
        block_on(image.clone().verify::<Ledger>(objects.clone(), |_, _| {}).map_ok(|(image, _)| image))
            .with_context(|| format!("rank {} is damaged, so the earlier backups stay", image.rank))
    })
}
