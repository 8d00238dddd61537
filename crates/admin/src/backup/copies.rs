//! The objects of all the backups in a folder, for putting single ones back.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rankfs_proto::{block::Block, snapshot::Snapshot};

use super::{
    Destination,
    contents::{block_file, pack_file},
    folder::Folder,
};

pub struct Copies {
    folder: Folder,
    hashes: BTreeMap<String, u64>,
    packs: BTreeMap<String, u64>,
    pub snapshots: Vec<Snapshot>,
}

impl Copies {
    pub fn open(path: &Destination, cluster: &str) -> Result<Copies> {
        let folder = Folder::open_to_read(path)?;
        let backups = folder.backups_of(cluster)?;
        ensure!(!backups.is_empty(), "it has no finished backup");
        let snapshots = backups.iter().map(|backup| backup.index.snapshot.clone()).collect();
        // One that has lost something may have copied a pack that was damaged already.
        let whole =
            backups.iter().filter_map(|backup| backup.index.contents.as_ref()).filter(|it| it.lost == 0);
        Ok(Copies {
            packs: whole.flat_map(|catalog| catalog.packs.clone()).collect(),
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
        let hash = *self.packs.get(object)?;
        self.folder.read_object(&pack_file(object, hash), hash).ok()
    }

    pub fn block(&self, block: &Block) -> Option<Bytes> {
        let all = 0..block.size;
        self.folder.read(&block_file(block)).ok().filter(|it| rankfs_blocks::is_sound(block, &[all], it))
    }
}
