//! The objects of all the backups in a folder, for putting single ones back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::OnceLock,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rankfs_database::inspect::RankImage;
use rankfs_proto::{block::Block, snapshot::Snapshot};
use rayon::prelude::*;

use super::{
    Destination,
    contents::{block_file, copy::lost_packs, pack_file, packs_as_store},
    folder::Folder,
};
use crate::frozen::{Frozen, everything, with_threads};

pub struct Copies {
    folder: Folder,
    hashes: BTreeMap<String, u64>,
    packs: BTreeMap<String, u64>,
    incomplete: Vec<Incomplete>,
    pub snapshots: Vec<Snapshot>,
}

/// A backup that has lost something. It may have copied a pack that was damaged already.
struct Incomplete {
    ranks: Vec<RankImage>,
    /// Those that no whole backup has, each with its hash.
    packs: BTreeMap<String, u64>,
    /// Finding them reads all its tables. None if those cannot be read.
    damaged: OnceLock<Option<BTreeSet<String>>>,
}

impl Incomplete {
    fn sound_pack(&self, folder: &Folder, pack: &str) -> Option<u64> {
        let hash = *self.packs.get(pack)?;
        let damaged = self.damaged.get_or_init(|| with_threads(|| self.find_damaged(folder)).ok());
        (!damaged.as_ref()?.contains(pack)).then_some(hash)
    }

    fn find_damaged(&self, folder: &Folder) -> Result<BTreeSet<String>> {
        let (rows, copies) =
            (Frozen::open(&self.ranks, &folder.as_store())?, packs_as_store(folder, self.packs.clone()));
        let found = rows.pieces([everything()]).into_par_iter().map(|piece| {
            lost_packs(&rows, &piece, &self.ranks, &copies, |pack| self.packs.contains_key(pack))
        });
        Ok(found.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
    }
}

impl Copies {
    pub fn open(path: &Destination, cluster: &str) -> Result<Copies> {
        let folder = Folder::open_to_read(path)?;
        let backups = folder.backups_of(cluster)?;
        ensure!(!backups.is_empty(), "it has no finished backup");
        let snapshots = backups.iter().map(|backup| backup.index.snapshot.clone()).collect();
        let with_contents =
            backups.iter().filter_map(|it| Some((&it.index.ranks, it.index.contents.as_ref()?)));
        let (whole, others): (Vec<_>, Vec<_>) = with_contents.partition(|(_, catalog)| catalog.lost == 0);
        let packs: BTreeMap<_, _> =
            whole.into_iter().flat_map(|(_, catalog)| catalog.packs.clone()).collect();
        let incomplete = others.into_iter().map(|(ranks, catalog)| Incomplete {
            ranks: ranks.clone(),
            packs: catalog.packs.clone().into_iter().filter(|(pack, _)| !packs.contains_key(pack)).collect(),
            damaged: OnceLock::new(),
        });
        Ok(Copies {
            incomplete: incomplete.collect(),
            packs,
            folder,
            snapshots,
            hashes: backups.into_iter().flat_map(|backup| backup.index.objects).collect(),
        })
    }

    /// None unless the folder has it whole.
    pub fn get(&self, object: &str) -> Option<Bytes> {
        self.folder.read_object(object, *self.hashes.get(object)?).ok()
    }

    pub fn pack(&self, object: &str) -> Option<Bytes> {
        let others = self.incomplete.iter().filter_map(|backup| backup.sound_pack(&self.folder, object));
        let mut hashes = self.packs.get(object).copied().into_iter().chain(others);
        hashes.find_map(|hash| self.folder.read_object(&pack_file(object, hash), hash).ok())
    }

    pub fn block(&self, block: &Block) -> Option<Bytes> {
        let all = 0..block.size;
        self.folder.read(&block_file(block)).ok().filter(|it| rankfs_blocks::is_sound(block, &[all], it))
    }
}
