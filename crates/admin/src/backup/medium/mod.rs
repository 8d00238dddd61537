//! Where backups are kept: named files, each of which is written whole or not at all.

mod answers;
mod bucket;
mod cipher;
mod disk;
mod s3;
mod s3_lock;

use std::{
    io,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use rankfs_store::{Guard, Pending, SharedStore, Space, Store, StoreError};

pub use self::answers::{Answer, Answers, Lack};
use self::{disk::Disk, s3::S3};
use super::contents::CONTENTS;

pub const WHOLE: Range<u64> = 0..u64::MAX;
pub const LOCK: &str = "rankfs-backup.lock";

/// A folder, or `s3://BUCKET/FOLDER`.
#[derive(Clone)]
pub struct Destination {
    path: PathBuf,
    /// Only S3 needs it.
    key_file: PathBuf,
}

impl Destination {
    /// By default the key is in the cluster's folder.
    pub fn new(path: PathBuf, key_file: Option<PathBuf>, cluster_dir: &Path) -> Result<Destination> {
        let destination =
            Destination { path, key_file: key_file.clone().unwrap_or(cluster_dir.join("backup.key")) };
        let first_name = destination.path.iter().next().unwrap_or_default().to_string_lossy();
        match destination.in_s3() {
            None if first_name.ends_with(':') => {
                bail!("{destination} is neither a folder nor s3://BUCKET/FOLDER")
            }
            None if key_file.is_some() => bail!("--key is for S3: a folder is not encrypted"),
            _ => Ok(destination),
        }
    }

    fn in_s3(&self) -> Option<&str> {
        self.path.to_str()?.strip_prefix("s3://")
    }

    /// The key, or else the folder and what in it could be a link to elsewhere.
    pub fn local_paths(&self) -> Vec<PathBuf> {
        self.key_file()
            .map_or_else(|| vec![self.path.clone(), self.path.join(CONTENTS)], |key| vec![key.into()])
    }

    pub fn key_file(&self) -> Option<&Path> {
        self.in_s3().map(|_| &*self.key_file)
    }

    /// It is left as it is unless `may_have` accepts all the names there.
    pub(super) fn open_to_write(
        &self,
        may_have: impl Fn(Vec<String>) -> Result<()>,
    ) -> Result<Arc<dyn Medium>> {
        let Some(place) = self.in_s3() else {
            let disk = Disk::make(&self.path)?;
            may_have(disk.names()?)?;
            return Ok(Arc::new(disk.lock_to_write()?));
        };
        let s3 = S3::open(place, &self.key_file)?;
        may_have(s3.names()?)?;
        Ok(Arc::new(s3.lock_to_write()?))
    }

    pub(super) fn open_to_read(&self) -> Result<Arc<dyn Medium>> {
        Ok(match self.in_s3() {
            Some(place) => Arc::new(S3::open(place, &self.key_file)?),
            None => Arc::new(Disk::open(&self.path)?.lock_to_read()?),
        })
    }
}

impl std::fmt::Display for Destination {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.path.display().fmt(f)
    }
}

/// A name may have slashes. Every method blocks the thread.
pub trait Medium: Send + Sync {
    /// As its backups record it.
    fn path(&self) -> &Path;

    /// It differs in a copy.
    fn identity(&self) -> io::Result<u64>;

    /// Fewer bytes, or none, at the file's end. Only [`Answers`] calls it.
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// None if there is no such file. One that exists is durable after the next [`sync`](Self::sync).
    fn length(&self, name: &str) -> io::Result<Option<u64>>;

    fn write(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// The files and folders at its top.
    fn names(&self) -> io::Result<Vec<String>>;

    /// Shows `choose` the full name of every file below a folder, and deletes those for which that is true.
    fn remove_below(&self, folder: &str, choose: &(dyn Fn(&str) -> bool + Sync)) -> io::Result<()>;

    /// Makes all changes so far durable. It fails if this process no longer has the medium to itself.
    fn sync(&self) -> io::Result<()>;
}

/// Reads block the thread.
fn as_store(
    read: impl Fn(&str, Range<u64>) -> Result<Bytes, StoreError> + Send + Sync + 'static,
) -> SharedStore {
    Arc::new(OnlyReads(read))
}

struct OnlyReads<F>(F);

impl<F: Fn(&str, Range<u64>) -> Result<Bytes, StoreError> + Send + Sync + 'static> Store for OnlyReads<F> {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        ready(self.0(name, offset..offset.saturating_add(length as u64))).boxed()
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
