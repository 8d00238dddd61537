//! A folder of backups. It has each object under its own name, and an index for each backup, which is put there last. So a
//! backup that is interrupted leaves those before it whole, and objects that several share are copied once.

use std::{
    collections::BTreeSet,
    fs::{self, DirBuilder, File},
    io::{self, Read, Seek, SeekFrom, Write},
    os::unix::{
        ffi::OsStrExt,
        fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::Duration,
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use itertools::Itertools;
use rankfs_monitor::backup::LEAP_OF_AN_UNDOING;
use rankfs_proto::snapshot::BACKUP_PREFIX;
use rankfs_store::{Guard, Pending, Space, Store, StoreError};
use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::index::Index;

/// An index has this name, a dot and its snapshot's. One of version 3 has just this, and was its folder's only one.
const INDEX: &str = "rankfs-backup";
const DRAFT: &str = "rankfs-backup.draft";
const LOCK: &str = "rankfs-backup.lock";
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
    path: PathBuf,
    _lock: Option<File>,
}

impl Folder {
    pub fn open_to_write(path: &Path) -> Result<Folder> {
        // Tables have the keys of all blocks.
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let is_ours = |name: &String| {
            name.starts_with(OBJECT_PREFIX)
                || name.starts_with(INDEX)
                || [MARK, "lost+found"].contains(&&**name)
        };
        if let Some(stranger) = names_in(path)?.iter().find(|name| !is_ours(name)) {
            bail!("it has {stranger}, which is no part of a backup: name a new folder");
        }
        let lock = create(&path.join(LOCK))?;
        flock(&lock, FlockOperation::NonBlockingLockExclusive).map_err(explain_lock)?;
        create(&path.join(MARK))?;
        Ok(Folder { path: path.canonicalize()?, _lock: Some(lock) })
    }

    /// It may be a copy on a medium that has no locks, and that no backup writes to.
    pub fn open_to_read(path: &Path) -> Result<Folder> {
        let lock = File::open(path.join(LOCK)).ok();
        let locked = lock.as_ref().map(|lock| flock(lock, FlockOperation::NonBlockingLockShared));
        if let Some(Err(busy @ Errno::WOULDBLOCK)) = locked {
            return Err(explain_lock(busy));
        }
        Ok(Folder { path: path.to_owned(), _lock: lock })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Oldest first. It fails if any is unreadable: that could be the latest, and nothing says which objects it needs.
    pub fn backups(&self, cluster: &str) -> Result<Vec<Backup>> {
        let is_index = |name: &String| name == INDEX || name.starts_with(&index_of(BACKUP_PREFIX));
        let files = names_in(&self.path)?.into_iter().filter(is_index);
        let mut backups: Vec<_> = files.map(|file| self.read_index(file, cluster)).try_collect()?;
        // Snapshots' ids go back when a restore is undone, and only the map's version leaps ahead.
        backups
            .sort_by_key(|Backup { index, .. }| (index.map.version / LEAP_OF_AN_UNDOING, index.snapshot.id));
        Ok(backups)
    }

    /// The one of this snapshot, whatever has become of the others, or else the latest.
    pub fn backup(&self, cluster: &str, snapshot: Option<&str>) -> Result<Index> {
        let Some(name) = snapshot else {
            return Ok(self.backups(cluster)?.pop().context("it has no finished backup")?.index);
        };
        let file = [index_of(name), INDEX.to_owned()].into_iter().find(|file| self.path.join(file).exists());
        let found = file.map(|file| self.read_index(file, cluster)).transpose()?.map(|backup| backup.index);
        found
            .filter(|index| index.snapshot.name == name)
            .with_context(|| format!("it has no backup {name:?}: see `rankfs backup --list`"))
    }

    fn read_index(&self, file: String, cluster: &str) -> Result<Backup> {
        let bytes =
            fs::read(self.path.join(&file)).with_context(|| format!("cannot read its file {file}"))?;
        let index = Index::decode(&bytes).map_err(|why| {
            anyhow!("cannot use its file {file}, for {why}. To do without that backup, move the file out of the folder")
        })?;
        ensure!(
            index.cluster == cluster,
            "its backup is of the cluster {}, and this is {cluster}",
            index.cluster
        );
        Ok(Backup { file, index })
    }

    /// Comes before a snapshot is asked for, so that the next backup removes it if this one is interrupted.
    pub fn note_begun(&self, snapshot: &str) -> Result<()> {
        let path = self.path.join(self.begun_prefix()? + snapshot);
        create(&path).with_context(|| format!("cannot write {}", path.display()))?;
        self.sync()
    }

    /// The names of those snapshots.
    pub fn begun(&self) -> Result<Vec<String>> {
        let prefix = self.begun_prefix()?;
        Ok(names_in(&self.path)?.iter().filter_map(|it| Some(it.strip_prefix(&prefix)?.to_owned())).collect())
    }

    pub fn forget_begun(&self) -> Result<()> {
        let mut notes = names_in(&self.path)?.into_iter().filter(|name| name.starts_with(BEGUN));
        Ok(notes.try_for_each(|name| fs::remove_file(self.path.join(name)))?)
    }

    /// It differs in a copy of the folder, since the original may have finished that backup since.
    fn begun_prefix(&self) -> Result<String> {
        let folder = fs::metadata(&self.path)?;
        // On another machine a copy can have the same path and number, above all as the top of a disk.
        let birth = folder.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let seed = folder.ino() ^ birth.unwrap_or_default().as_nanos() as u64;
        let place = xxh3_64_with_seed(self.path.as_os_str().as_bytes(), seed);
        Ok(format!("{BEGUN}.{place:016x}."))
    }

    /// The last step that takes room.
    pub fn write_draft(&self, index: &Index) -> Result<()> {
        self.write_object(DRAFT, &index.encode()?)?;
        self.sync()
    }

    /// Makes the draft of this index one of the folder's backups.
    pub fn commit(&self, index: Index) -> Result<Backup> {
        let file = index_of(&index.snapshot.name);
        fs::rename(self.path.join(DRAFT), self.path.join(&file))?;
        self.sync()?;
        Ok(Backup { file, index })
    }

    /// Its objects stay until [`keep_only`](Self::keep_only).
    pub fn forget(&self, backup: &Backup) -> Result<()> {
        Ok(fs::remove_file(self.path.join(&backup.file))?)
    }

    /// Deletes the objects that none of the folder's backups needs. Returns the size of the rest.
    pub fn keep_only(&self, backups: &[Backup]) -> Result<u64> {
        // Otherwise a crash could bring back an older index, which needs the others.
        self.sync()?;
        let needed: BTreeSet<_> = backups.iter().flat_map(|backup| backup.index.objects.keys()).collect();
        let mut size = 0;
        for name in
            names_in(&self.path)?.into_iter().filter(|name| name.starts_with(OBJECT_PREFIX) || name == DRAFT)
        {
            match needed.contains(&name) {
                true => size += fs::metadata(self.path.join(name))?.len(),
                false => fs::remove_file(self.path.join(name))?,
            }
        }
        Ok(size)
    }

    fn sync(&self) -> Result<()> {
        Ok(File::open(&self.path)?.sync_all()?)
    }

    pub fn read_object(&self, name: &str, hash: u64) -> Result<Vec<u8>> {
        let path = self.path.join(name);
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        ensure!(xxh3_64(&bytes) == hash, "{} is damaged: use another copy of the backup", path.display());
        Ok(bytes)
    }

    /// Returns its hash.
    pub fn write_object(&self, name: &str, bytes: &[u8]) -> Result<u64> {
        let path = self.path.join(name);
        let written = create(&path).and_then(|mut file| file.write_all(bytes).and_then(|()| file.sync_all()));
        written.map(|()| xxh3_64(bytes)).with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_part(&self, name: &str, offset: u64, length: usize) -> io::Result<Bytes> {
        let (mut file, mut bytes) = (File::open(self.path.join(name))?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        file.take(length as u64).read_to_end(&mut bytes)?;
        Ok(bytes.into())
    }
}

/// So that the code which reads a rank's tables and ledger can verify their copies. Reads block the thread.
impl Store for Folder {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        let read = self.read_part(name, offset, length);
        ready(read.map_err(|error| StoreError::Unknown(format!("{name} in the backup: {error}")))).boxed()
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.read(name, 0, usize::MAX).map_ok(|bytes| (bytes, Guard { epoch: 0, position: 0 })).boxed()
    }

    fn guard(&self, _: &str) -> Pending<Guard> {
        only_reads()
    }

    fn create(&self, _: &str, _: u64, _: Bytes) -> Pending<()> {
        only_reads()
    }

    fn append(&self, _: &str, _: Guard, _: Bytes) -> Pending<()> {
        only_reads()
    }

    fn swap(&self, _: &str, _: Guard, _: Bytes) -> Pending<()> {
        only_reads()
    }

    fn seal(&self, _: &str, _: u64) -> Pending<()> {
        only_reads()
    }

    fn delete_up_to(&self, _: &str, _: u64) -> Pending<()> {
        only_reads()
    }

    fn list(&self, _: &str) -> Pending<Vec<String>> {
        only_reads()
    }

    fn space(&self) -> Pending<Space> {
        only_reads()
    }

    fn pause(&self, _: Duration) -> BoxFuture<'static, ()> {
        ready(()).boxed()
    }
}

fn only_reads<T: Send + 'static>() -> Pending<T> {
    ready(Err(StoreError::Foreign("a backup's objects can only be read".into()))).boxed()
}

fn explain_lock(error: Errno) -> anyhow::Error {
    match error {
        Errno::WOULDBLOCK => anyhow!("another backup or restore is using it"),
        error => anyhow!("cannot lock its file {LOCK}: {error}"),
    }
}

fn index_of(snapshot: &str) -> String {
    format!("{INDEX}.{snapshot}")
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}
