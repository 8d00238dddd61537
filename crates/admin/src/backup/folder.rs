//! A folder of backups. It has each table and ledger under its own name, the files' [contents](super::contents), and an index
//! for each backup, which is put there last. So a backup that is interrupted leaves those before it whole, and objects that
//! several share are copied once.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use itertools::Itertools;
use rankfs_proto::snapshot::BACKUP_PREFIX;
use rankfs_store::{SharedStore, Turn};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    contents::CONTENTS,
    index::Index,
    medium::{Answer, Answers, Destination, Lack, WHOLE},
};

/// An index has this name, a dot and its snapshot's. One of version 3 has just this, and was its folder's only one.
const INDEX: &str = "rankfs-backup";
/// An index that is not in force yet has this name, a dot and its snapshot's.
const DRAFT: &str = "rankfs-backup.draft";
/// An empty file, which asks the next backup to read all that it would otherwise take on trust.
const DAMAGED: &str = "rankfs-backup.damaged";
/// It has that name once a backup has begun to act on it, so that a later finding makes a new one.
const MENDING: &str = "rankfs-backup.mending";
/// And this name once that backup is whole. Files that it did not need may still be damaged.
const WAS_DAMAGED: &str = "rankfs-backup.was-damaged";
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
#[derive(Clone)]
pub struct Folder {
    files: Answers,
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
        let folder = Folder { files: Answers::new(medium) };
        // In a bucket that is over its quota, even an empty object cannot be written again.
        if folder.length(MARK)?.is_none() {
            folder.write(MARK, Bytes::new())?;
        }
        Ok(folder)
    }

    pub fn open_to_read(destination: &Destination) -> Result<Folder> {
        Ok(Folder { files: Answers::new(destination.open_to_read()?) })
    }

    /// For a command that may give up files which the folder lacks.
    pub fn for_giving_up(self, turn: &Turn) -> Folder {
        Folder { files: self.files.for_giving_up(turn.clone()) }
    }

    pub fn path(&self) -> &Path {
        self.files.path()
    }

    /// Fails if any read has had no answer. What has been concluded since then is not to be believed.
    pub fn ensure_answered(&self) -> Result<()> {
        self.files.medium().map(drop)
    }

    /// Its tables and ledgers.
    pub fn as_store(&self) -> SharedStore {
        self.files.as_store(|name| Some(name.to_owned()))
    }

    /// Other files, under the names that they have in a pool.
    pub fn as_store_of(
        &self,
        file_of: impl Fn(&str) -> Option<String> + Send + Sync + 'static,
    ) -> SharedStore {
        self.files.as_store(file_of)
    }

    /// The files that hold its indexes.
    pub fn indexes(&self) -> Result<Vec<String>> {
        let is_index = |name: &String| name == INDEX || name.starts_with(&index_of(BACKUP_PREFIX));
        Ok(self.files.names()?.into_iter().filter(is_index).sorted().collect())
    }

    /// Oldest first. It fails if any is unreadable: that could be the latest, and nothing says which objects it needs.
    pub fn backups(&self) -> Result<Vec<Backup>> {
        let mut backups: Vec<_> =
            self.indexes()?.into_iter().map(|file| self.read_index(file)?).try_collect()?;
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
        let found = file.map(|file| self.read_index(file)?).transpose()?.map(|backup| backup.index);
        found
            .filter(|index| index.snapshot.name == name)
            .with_context(|| format!("it has no backup {name:?}: see `rankfs backup --list`"))
    }

    /// The inner error says why a file that has been read is of no use.
    pub fn read_index(&self, file: String) -> Result<Result<Backup>> {
        let index = self.read(&file)?.map_err(anyhow::Error::new).and_then(|bytes| Index::decode(&bytes));
        let unusable = |why| {
            anyhow!(
                "cannot use its file {file}, for {why}. To do without that backup, move the file out of the folder"
            )
        };
        Ok(index.map_err(unusable).map(|index| Backup { file: file.clone(), index }))
    }

    /// For a reader that has found a file missing. S3 has no lock for readers, and a disk may have been emptied.
    pub fn ensure_it_still_has(&self, snapshot: &str) -> Result<()> {
        let found = self.backup(Some(snapshot)).map(drop);
        found
            .with_context(|| format!("{} has changed while {snapshot} was being read", self.path().display()))
    }

    /// Comes before a snapshot is asked for, so that the next backup removes it if this one is interrupted.
    pub fn note_begun(&self, snapshot: &str) -> Result<()> {
        self.write(&(self.begun_prefix()? + snapshot), Bytes::new())?;
        self.sync()
    }

    /// The names of those snapshots, each with whether this very folder has begun it, and not one that it is a copy of.
    pub fn begun(&self) -> Result<Vec<(String, bool)>> {
        let (prefix, names) = (self.begun_prefix()?, self.files.names()?);
        let notes = names.iter().filter(|name| name.starts_with(BEGUN));
        Ok(notes
            .filter_map(|it| Some((it.get(prefix.len()..)?.to_owned(), it.starts_with(&prefix))))
            .collect())
    }

    pub fn forget_begun(&self) -> Result<()> {
        self.files
            .names()?
            .iter()
            .filter(|name| name.starts_with(BEGUN))
            .try_for_each(|name| self.remove(name))
    }

    /// It differs in a copy of the folder, since the original may have finished that backup since.
    fn begun_prefix(&self) -> Result<String> {
        Ok(format!("{BEGUN}.{:016x}.", self.files.medium()?.identity()?))
    }

    pub fn note_damage(&self) -> Result<()> {
        self.write(DAMAGED, Bytes::new())
    }

    /// Says whether damage has been found that no backup has mended yet.
    pub fn begin_mending(&self) -> Result<bool> {
        if self.length(DAMAGED)?.is_some() {
            self.rename(DAMAGED, MENDING)?;
        }
        Ok(self.length(MENDING)?.is_some())
    }

    pub fn end_mending(&self) -> Result<()> {
        self.length(MENDING)?.map_or(Ok(()), |_| self.rename(MENDING, WAS_DAMAGED))
    }

    pub fn has_had_damage(&self) -> Result<bool> {
        Ok(self.length(WAS_DAMAGED)?.is_some())
    }

    /// The last step that takes room.
    pub fn write_draft(&self, index: &Index) -> Result<()> {
        self.write(&draft_of(index), index.encode()?.into())?;
        self.sync()
    }

    /// Makes the draft of this index one of the folder's backups.
    pub fn commit(&self, index: Index) -> Result<Backup> {
        let file = index_of(&index.snapshot.name);
        self.rename(&draft_of(&index), &file)?;
        self.sync()?;
        Ok(Backup { file, index })
    }

    /// Its objects stay until [`keep_only`](Self::keep_only).
    pub fn forget(&self, backup: &Backup) -> Result<()> {
        self.remove(&backup.file)
    }

    /// Deletes the tables and ledgers that none of the folder's backups needs.
    pub fn keep_only(&self, backups: &[Backup]) -> Result<()> {
        self.ensure_it_has_only(backups)?;
        self.leftovers(backups)?.par_iter().try_for_each(|name| self.remove(name))
    }

    /// The tables, ledgers and drafts that none of these needs.
    pub fn leftovers(&self, backups: &[Backup]) -> Result<Vec<String>> {
        let (needed, mut names) = (objects_of(backups), self.files.names()?);
        names.retain(|it| (it.starts_with(OBJECT_PREFIX) || it.starts_with(DRAFT)) && !needed.contains(it));
        Ok(names)
    }

    pub fn metadata_bytes(&self, backups: &[Backup]) -> Result<u64> {
        objects_of(backups).par_iter().map(|name| Ok(self.length(name)?.unwrap_or_default())).sum()
    }

    /// Deletes the chosen files among the contents. `backups` are all that the folder has.
    pub fn remove_contents(&self, backups: &[Backup], choose: &(dyn Fn(&str) -> bool + Sync)) -> Result<()> {
        self.ensure_it_has_only(backups)?;
        Ok(self.files.medium()?.remove_below(CONTENTS, choose)?)
    }

    /// Comes before any deletion.
    fn ensure_it_has_only(&self, backups: &[Backup]) -> Result<()> {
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
        self.files.medium()?.sync().with_context(|| format!("cannot write to {}", self.path().display()))
    }

    pub fn shown(&self, name: &str) -> String {
        self.files.shown(name)
    }

    pub fn length(&self, name: &str) -> Result<Option<u64>> {
        self.files.length(name)
    }

    pub fn read(&self, name: &str) -> Result<Answer<Bytes>> {
        self.files.read(name, WHOLE)
    }

    pub fn read_object(&self, name: &str, hash: u64) -> Result<Answer<Bytes>> {
        let check = |bytes: Bytes| {
            if xxh3_64(&bytes) == hash { Ok(bytes) } else { Err(Lack::Damaged(self.shown(name))) }
        };
        Ok(self.read(name)?.and_then(check))
    }

    /// The same, for one that the command cannot do without.
    pub fn need_object(&self, name: &str, hash: u64) -> Result<Bytes> {
        self.read_object(name, hash)?.map_err(|lack| anyhow!("{lack}: use another copy of the backup"))
    }

    pub fn write(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.files.medium()?.write(name, bytes).with_context(|| format!("cannot write {}", self.shown(name)))
    }

    fn rename(&self, from: &str, to: &str) -> Result<()> {
        self.files.medium()?.rename(from, to).with_context(|| format!("cannot write {}", self.shown(to)))
    }

    fn remove(&self, name: &str) -> Result<()> {
        self.files.medium()?.remove(name).with_context(|| format!("cannot delete {}", self.shown(name)))
    }
}

fn objects_of(backups: &[Backup]) -> BTreeSet<&String> {
    backups.iter().flat_map(|backup| backup.index.objects.keys()).collect()
}

fn index_of(snapshot: &str) -> String {
    format!("{INDEX}.{snapshot}")
}

fn draft_of(index: &Index) -> String {
    format!("{DRAFT}.{}", index.snapshot.name)
}
