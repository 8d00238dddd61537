//! A folder of backups. It has each table and ledger under its own name, the files' [contents](super::contents), and an index
//! for each backup, which is put there last. So a backup that is interrupted leaves those before it whole, and objects that
//! several share are copied once.

use std::{collections::BTreeSet, path::Path, sync::Arc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use itertools::Itertools;
use rankfs_proto::snapshot::BACKUP_PREFIX;
use rankfs_store::SharedStore;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    contents::CONTENTS,
    index::Index,
    medium::{Destination, Medium, WHOLE, as_store},
};

/// An index has this name, a dot and its snapshot's. One of version 3 has just this, and was its folder's only one.
const INDEX: &str = "rankfs-backup";
const DRAFT: &str = "rankfs-backup.draft";
/// An empty file, which asks the next backup to read all that it would otherwise take on trust.
const DAMAGED: &str = "rankfs-backup.damaged";
/// An empty file whose name begins so stands for the snapshot of a backup that may not have been finished.
const BEGUN: &str = "rankfs-backup.begun";
/// An empty file. The first release knows only one index, and would delete every object that the others need. But it refuses
/// a folder with a name that it does not know.
const MARK: &str = "several-backups";
const OBJECT_PREFIX: &str = "rank.";

/// One of those in a folder.
pub struct Backup {
    file: String,
    pub index: Index,
}

/// While it is open, no other process changes it.
pub struct Folder {
    pub medium: Arc<dyn Medium>,
}

impl Folder {
    pub fn open_to_write(destination: &Destination) -> Result<Folder> {
        let is_ours = |name: &String| {
            name.starts_with(OBJECT_PREFIX)
                || name.starts_with(INDEX)
                || [MARK, CONTENTS, "lost+found"].contains(&&**name)
        };
        let medium = destination.open_to_write(|names| match names.iter().find(|name| !is_ours(name)) {
            Some(stranger) => bail!("it has {stranger}, which is no part of a backup: name a new folder"),
            None => Ok(()),
        })?;
        medium.write(MARK, Bytes::new())?;
        Ok(Folder { medium })
    }

    pub fn open_to_read(destination: &Destination) -> Result<Folder> {
        Ok(Folder { medium: destination.open_to_read()? })
    }

    pub fn path(&self) -> &Path {
        self.medium.path()
    }

    /// Its tables and ledgers.
    pub fn as_store(&self) -> SharedStore {
        let medium = self.medium.clone();
        as_store(move |name, range| medium.read(name, range))
    }

    /// The files that hold its indexes.
    pub fn indexes(&self) -> Result<Vec<String>> {
        let is_index = |name: &String| name == INDEX || name.starts_with(&index_of(BACKUP_PREFIX));
        Ok(self.medium.names()?.into_iter().filter(is_index).sorted().collect())
    }

    /// Oldest first. It fails if any is unreadable: that could be the latest, and nothing says which objects it needs.
    pub fn backups(&self) -> Result<Vec<Backup>> {
        let mut backups: Vec<_> =
            self.indexes()?.into_iter().map(|file| self.read_index(file)).try_collect()?;
        backups.sort_by_key(|backup| backup.index.age());
        Ok(backups)
    }

    /// The same, and it fails unless all are of this cluster.
    pub fn backups_of(&self, cluster: &str) -> Result<Vec<Backup>> {
        let backups = self.backups()?;
        backups.iter().try_for_each(|backup| backup.index.ensure_of(cluster))?;
        Ok(backups)
    }

    /// The one of this snapshot, whatever has become of the others, or else the latest.
    pub fn backup(&self, snapshot: Option<&str>) -> Result<Index> {
        let Some(name) = snapshot else {
            return Ok(self.backups()?.pop().context("it has no finished backup")?.index);
        };
        let files = self.indexes()?;
        let file = [index_of(name), INDEX.to_owned()].into_iter().find(|file| files.contains(file));
        let found = file.map(|file| self.read_index(file)).transpose()?.map(|backup| backup.index);
        found
            .filter(|index| index.snapshot.name == name)
            .with_context(|| format!("it has no backup {name:?}: see `rankfs backup --list`"))
    }

    pub fn read_index(&self, file: String) -> Result<Backup> {
        let bytes = self.medium.read(&file, WHOLE).with_context(|| format!("cannot read its file {file}"))?;
        let index = Index::decode(&bytes).map_err(|why| {
            anyhow!("cannot use its file {file}, for {why}. To do without that backup, move the file out of the folder")
        })?;
        Ok(Backup { file, index })
    }

    /// Comes before a snapshot is asked for, so that the next backup removes it if this one is interrupted.
    pub fn note_begun(&self, snapshot: &str) -> Result<()> {
        self.write(&(self.begun_prefix()? + snapshot), Bytes::new())?;
        self.sync()
    }

    /// The names of those snapshots.
    pub fn begun(&self) -> Result<Vec<String>> {
        let prefix = self.begun_prefix()?;
        Ok(self.medium.names()?.iter().filter_map(|it| Some(it.strip_prefix(&prefix)?.to_owned())).collect())
    }

    pub fn forget_begun(&self) -> Result<()> {
        let mut notes = self.medium.names()?.into_iter().filter(|name| name.starts_with(BEGUN));
        Ok(notes.try_for_each(|name| self.medium.remove(&name))?)
    }

    /// It differs in a copy of the folder, since the original may have finished that backup since.
    fn begun_prefix(&self) -> Result<String> {
        Ok(format!("{BEGUN}.{:016x}.", self.medium.identity()?))
    }

    pub fn note_damage(&self) -> Result<()> {
        self.write(DAMAGED, Bytes::new())
    }

    pub fn has_damage(&self) -> Result<bool> {
        Ok(self.length(DAMAGED)?.is_some())
    }

    pub fn forget_damage(&self) -> Result<()> {
        if self.has_damage()? {
            self.medium.remove(DAMAGED)?;
        }
        Ok(())
    }

    /// The last step that takes room.
    pub fn write_draft(&self, index: &Index) -> Result<()> {
        self.write(DRAFT, index.encode()?.into())?;
        self.sync()
    }

    /// Makes the draft of this index one of the folder's backups.
    pub fn commit(&self, index: Index) -> Result<Backup> {
        let file = index_of(&index.snapshot.name);
        self.medium.rename(DRAFT, &file).with_context(|| format!("cannot write {}", self.shown(&file)))?;
        self.sync()?;
        Ok(Backup { file, index })
    }

    /// Its objects stay until [`keep_only`](Self::keep_only).
    pub fn forget(&self, backup: &Backup) -> Result<()> {
        Ok(self.medium.remove(&backup.file)?)
    }

    /// Deletes the tables and ledgers that none of the folder's backups needs. Returns the size of the rest.
    pub fn keep_only(&self, backups: &[Backup]) -> Result<u64> {
        self.ensure_it_has_only(backups)?;
        let needed: BTreeSet<_> = backups.iter().flat_map(|backup| backup.index.objects.keys()).collect();
        let mut names = self.medium.names()?;
        names.retain(|name| name.starts_with(OBJECT_PREFIX) || name.starts_with(DRAFT));
        let size = |name: &String| match needed.contains(name) {
            true => Ok(self.length(name)?.unwrap_or_default()),
            false => Ok(self.medium.remove(name).map(|()| 0)?),
        };
        names.par_iter().map(size).sum()
    }

    /// Comes before any deletion.
    pub fn ensure_it_has_only(&self, backups: &[Backup]) -> Result<()> {
        // Otherwise a crash could bring back an older index, which needs what is deleted.
        self.sync()?;
        let known = backups.iter().map(|backup| &backup.file).sorted();
        ensure!(
            known.eq(&self.indexes()?),
            "the backups in {} have changed meanwhile",
            self.path().display()
        );
        Ok(())
    }

    fn sync(&self) -> Result<()> {
        self.medium.sync().with_context(|| format!("cannot write to {}", self.path().display()))
    }

    pub fn shown(&self, name: &str) -> String {
        self.path().join(name).display().to_string()
    }

    pub fn length(&self, name: &str) -> Result<Option<u64>> {
        self.medium.length(name).with_context(|| format!("cannot look for {}", self.shown(name)))
    }

    pub fn read(&self, name: &str) -> Result<Bytes> {
        self.medium.read(name, WHOLE).with_context(|| format!("cannot read {}", self.shown(name)))
    }

    pub fn read_object(&self, name: &str, hash: u64) -> Result<Bytes> {
        let bytes = self.read(name)?;
        ensure!(xxh3_64(&bytes) == hash, "{} is damaged: use another copy of the backup", self.shown(name));
        Ok(bytes)
    }

    pub fn write(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.medium.write(name, bytes).with_context(|| format!("cannot write {}", self.shown(name)))
    }
}

fn index_of(snapshot: &str) -> String {
    format!("{INDEX}.{snapshot}")
}
