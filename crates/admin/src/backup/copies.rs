//! The objects of all the backups in a folder, for putting single ones back.

use std::{collections::BTreeMap, path::Path};

use anyhow::{Result, ensure};
use bytes::Bytes;
use rankfs_proto::snapshot::Snapshot;

use super::folder::Folder;

pub struct Copies {
    folder: Folder,
    hashes: BTreeMap<String, u64>,
    pub snapshots: Vec<Snapshot>,
}

impl Copies {
    pub fn open(path: &Path, cluster: &str) -> Result<Copies> {
        let folder = Folder::open_to_read(path)?;
        let backups = folder.backups_of(cluster)?;
        ensure!(!backups.is_empty(), "it has no finished backup");
        let snapshots = backups.iter().map(|backup| backup.index.snapshot.clone()).collect();
        Ok(Copies {
            folder,
            snapshots,
            hashes: backups.into_iter().flat_map(|backup| backup.index.objects).collect(),
        })
    }

    /// None unless the folder has it whole.
    pub fn get(&self, object: &str) -> Option<Bytes> {
        self.folder.read_object(object, *self.hashes.get(object)?).ok()
    }
}
