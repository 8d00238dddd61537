//! Where backups are kept: named files, each of which is written whole or not at all.

mod disk;

use std::{io, ops::Range, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, ready},
};
use rankfs_store::{Guard, Pending, SharedStore, Space, Store, StoreError};

pub use self::disk::Disk;

pub const WHOLE: Range<u64> = 0..u64::MAX;
pub const LOCK: &str = "rankfs-backup.lock";

/// A name may have slashes. Every method blocks the thread.
pub trait Medium: Send + Sync {
    /// As its backups record it.
    fn path(&self) -> &Path;

    /// It differs in a copy.
    fn identity(&self) -> io::Result<u64>;

    /// Fewer bytes, or none, at the file's end.
    fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes>;

    /// None if there is no such file. One that exists is durable after the next [`sync`](Self::sync).
    fn length(&self, name: &str) -> io::Result<Option<u64>>;

    fn write(&self, name: &str, bytes: Bytes) -> io::Result<()>;

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    fn remove(&self, name: &str) -> io::Result<()>;

    /// The files and folders at its top.
    fn names(&self) -> io::Result<Vec<String>>;

    /// Shows `choose` the full name and the length of every file below a folder, and deletes those for which that is true.
    fn remove_below(&self, folder: &str, choose: &(dyn Fn(&str, u64) -> bool + Sync)) -> io::Result<()>;

    /// Makes all changes so far durable. It fails if this process no longer has the medium to itself.
    fn sync(&self) -> io::Result<()>;
}

/// So that the code which reads tables, packs and blocks from a pool can read their copies. Reads block the thread.
pub fn as_store(read: impl Fn(&str, Range<u64>) -> io::Result<Bytes> + Send + Sync + 'static) -> SharedStore {
    Arc::new(OnlyReads(read))
}

struct OnlyReads<F>(F);

impl<F: Fn(&str, Range<u64>) -> io::Result<Bytes> + Send + Sync + 'static> Store for OnlyReads<F> {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        let read = self.0(name, offset..offset.saturating_add(length as u64));
        ready(read.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => StoreError::Missing,
            _ => StoreError::Unknown(format!("{name} in the backup: {error}")),
        }))
        .boxed()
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
