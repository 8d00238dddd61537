//! The objects of all the backups in some folders, for a repair to put single ones back.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bytes::Bytes;
use rankfs_proto::snapshot::Snapshot;
use rankfs_store::Turn;

use super::{Destination, contents::mender::Mender, folder::Folder};

#[derive(Default)]
pub struct Copies {
    folders: Vec<Source>,
    pub contents: Mender,
}

struct Source {
    folder: Folder,
    /// Of its tables and ledgers.
    hashes: BTreeMap<String, u64>,
    /// Oldest first.
    snapshots: Vec<Snapshot>,
}

impl Copies {
    pub fn add(&mut self, path: &Destination, cluster: &str, turn: &Turn) -> Result<()> {
        let folder = Folder::open_to_read(path)?.for_giving_up(turn);
        let backups = folder.backups_of(cluster)?;
        ensure!(!backups.is_empty(), "it has no finished backup");
        self.contents.add(folder.clone(), backups.iter().filter_map(|it| it.index.contents.as_ref()));
        self.folders.push(Source {
            folder,
            snapshots: backups.iter().map(|backup| backup.index.snapshot.clone()).collect(),
            hashes: backups.into_iter().flat_map(|backup| backup.index.objects).collect(),
        });
        Ok(())
    }

    pub fn is_empty(&self) -> bool {
        self.folders.is_empty()
    }

    pub fn snapshots(&self) -> impl Iterator<Item = &Snapshot> {
        self.folders.iter().flat_map(|it| &it.snapshots)
    }

    /// A table or a ledger. None if every folder has answered that it does not have it whole.
    pub fn get(&self, object: &str) -> Result<Option<Bytes>> {
        for Source { folder, hashes, .. } in &self.folders {
            if let Some(&hash) = hashes.get(object)
                && let Ok(bytes) = folder.read_object(object, hash)?
            {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    /// Fails if a folder has gone, or has given up a backup. A file that was missing there then proves nothing.
    pub fn ensure_unchanged(&self) -> Result<()> {
        self.folders.iter().try_for_each(|it| it.folder.ensure_it_still_has(&it.snapshots[0].name))
    }
}
