//! A backup's folder. It has each object under its own name, and an index, which is replaced last. So a backup that is
//! interrupted leaves the one before it whole, and objects that the two share are copied once.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use rankfs_database::inspect::RankImage;
use rankfs_proto::{control::RankMap, snapshot::Snapshot};
use rankfs_store::{Guard, Pending, Places, Space, Store, StoreError};
use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

const INDEX: &str = "rankfs-backup";
const DRAFT: &str = "rankfs-backup.draft";
const LOCK: &str = "rankfs-backup.lock";
/// Begins the index, and is followed by the version of the objects' format.
const MAGIC: &[u8] = b"rankfs backup 3\n";
const OBJECT_PREFIX: &str = "rank.";

#[derive(Serialize, Deserialize)]
pub struct Index {
    pub cluster: String,
    /// Where the backup was made. If the index is found elsewhere, it may be a copy.
    pub folder: PathBuf,
    pub pools: Places,
    pub snapshot: Snapshot,
    pub map: RankMap,
    pub ranks: Vec<RankImage>,
    /// Each with its hash.
    pub objects: BTreeMap<String, u64>,
}

/// While it is open, no other process changes it.
pub struct Folder {
    path: PathBuf,
    _lock: Option<File>,
}

impl Folder {
    /// Also returns the backup that is there, if any.
    pub fn open_to_write(path: &Path, cluster: &str) -> Result<(Folder, Option<Index>)> {
        // Tables have the keys of all blocks.
        DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        let is_ours = |name: &String| {
            name.starts_with(OBJECT_PREFIX) || name.starts_with(INDEX) || name == "lost+found"
        };
        if let Some(stranger) = names_in(path)?.iter().find(|name| !is_ours(name)) {
            bail!("it has {stranger}, which is no part of a backup: name a new folder");
        }
        let lock = create(&path.join(LOCK))?;
        flock(&lock, FlockOperation::NonBlockingLockExclusive).map_err(explain_lock)?;
        let folder = Folder { path: path.canonicalize()?, _lock: Some(lock) };
        let earlier = path.join(INDEX).try_exists()?.then(|| folder.read_index(cluster)).transpose()?;
        Ok((folder, earlier))
    }

    /// It may be a copy on a medium that has no locks, and that no backup writes to.
    pub fn open_to_read(path: &Path, cluster: &str) -> Result<(Folder, Index)> {
        let lock = File::open(path.join(LOCK)).ok();
        let locked = lock.as_ref().map(|lock| flock(lock, FlockOperation::NonBlockingLockShared));
        if let Some(Err(busy @ Errno::WOULDBLOCK)) = locked {
            return Err(explain_lock(busy));
        }
        let folder = Folder { path: path.to_owned(), _lock: lock };
        let index = folder.read_index(cluster)?;
        Ok((folder, index))
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    fn read_index(&self, cluster: &str) -> Result<Index> {
        let bytes = fs::read(self.path.join(INDEX)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => anyhow!("it has no finished backup"),
            _ => error.into(),
        })?;
        let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
        let (body, _) = sound.with_context(|| format!("its file {INDEX} is damaged"))?;
        let index = match body.strip_prefix(MAGIC) {
            Some([format, fields @ ..]) if rankfs_database::READABLE_FORMATS.contains(format) => {
                postcard::from_bytes::<Index>(fields).ok()
            }
            _ => None,
        };
        let index = index.context("its backup was made by another version of rankfs")?;
        ensure!(
            index.cluster == cluster,
            "its backup is of the cluster {}, and this is {cluster}",
            index.cluster
        );
        Ok(index)
    }

    /// The last step that takes room.
    pub fn write_draft(&self, index: &Index) -> Result<()> {
        let mut bytes = postcard::to_extend(index, header())?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        self.write_object(DRAFT, &bytes)?;
        Ok(File::open(&self.path)?.sync_all()?)
    }

    /// Makes the draft of this index the folder's backup, and deletes what only others had. Returns its size.
    pub fn commit(&self, index: &Index) -> Result<u64> {
        fs::rename(self.path.join(DRAFT), self.path.join(INDEX))?;
        self.keep_only(&index.objects)
    }

    /// `objects` must be those of the folder's index. Returns their size.
    pub fn keep_only(&self, objects: &BTreeMap<String, u64>) -> Result<u64> {
        // Otherwise a crash could bring back an older index, which needs the others.
        File::open(&self.path)?.sync_all()?;
        let mut size = 0;
        for name in
            names_in(&self.path)?.into_iter().filter(|name| name.starts_with(OBJECT_PREFIX) || name == DRAFT)
        {
            match objects.contains_key(&name) {
                true => size += fs::metadata(self.path.join(name))?.len(),
                false => fs::remove_file(self.path.join(name))?,
            }
        }
        Ok(size)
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

fn header() -> Vec<u8> {
    [MAGIC, &[rankfs_database::FORMAT_VERSION]].concat()
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn create(path: &Path) -> io::Result<File> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)
}

#[cfg(test)]
mod tests {
    use rankfs_proto::control::{RankSlot, ServerId, Service};

    use super::*;

    /// The index has no names for its fields, so one with another layout could be misread.
    #[test]
    fn the_version_of_the_index_follows_the_layout_of_the_rank_map() {
        let empty_map = postcard::to_extend(&RankMap::default(), Vec::new()).unwrap();
        assert_eq!(
            (MAGIC, empty_map.len()),
            (&b"rankfs backup 3\n"[..], 6),
            "raise the version with the layout"
        );
        let slot = RankSlot {
            epoch: 1,
            holder: Some(ServerId { name: String::new(), incarnation: 0, address: String::new() }),
            service: Service::Retired { heir: 4 },
        };
        let slot = postcard::to_extend(&slot, Vec::new()).unwrap();
        assert_eq!(slot, [1, 1, 0, 0, 0, 2, 4], "raise the version with the layout");
    }
}
