//! A store in a directory, shared by the processes of one machine.
//!
//! A process that is stopped or killed at any point holds nobody up, apart from a restore. An object's
//! guard is the *name* of an empty file, and a change commits by renaming that file: the rename fails if
//! anyone else got there first. The bytes go beforehand to a file that only their writer ever writes,
//! so a stale writer has nothing to overwrite.
//!
//! ```text
//! 3f/NAME                                    the object as created; most never have more than this
//! 3f/NAME~ID/head.EPOCH.POSITION.LENGTH.EXTENT   made by its first change
//! 3f/NAME~ID/extent.EXTENT                   the bytes of one swap, or of one writer's run of appends
//! drafts/                                    what is about to be linked or renamed into place
//! format.1/                                  the version of this layout
//! ```

mod extent;
mod folder;
mod head;
mod object;
mod scavenge;

use std::{collections::HashMap, io, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

use self::{
    folder::Folder,
    object::{Swapped, Tail},
};
use crate::{
    Change, Guard, Pending, PerProcess, Reserve, SetupError, Space, Store, StoreError, Version, locks::Mutex,
    on_threads_of, sleep,
};

/// How many journals' files stay open between appends.
const MAX_TAILS: usize = 64;
/// A caller that asks for more bytes does not know how many there are.
const LONGEST_BUFFER: usize = 8 << 20;

/// The allocator keeps a megabyte or more for each thread, and a pool that stays busy only ever gains threads. So
/// their number is small, and further operations wait their turn.
static WORKERS: PerProcess<Runtime> = PerProcess::new(|| pool("store-local", 64));
/// Deletions come by the million. They have threads of their own, so that no append waits behind them.
static DELETERS: PerProcess<Runtime> = PerProcess::new(|| pool("store-delete", 32));

fn pool(name: &str, threads: usize) -> Runtime {
    crate::pool(Builder::new_current_thread().thread_name(name).max_blocking_threads(threads))
}

#[derive(Clone)]
pub struct LocalStore(Arc<Shared>);

struct Shared {
    folder: Folder,
    reserve: Reserve,
    /// An append takes its tail out of here, so two at once never write the same file.
    tails: Mutex<HashMap<String, Tail>>,
    swapped: Mutex<HashMap<String, Swapped>>,
}

impl LocalStore {
    /// Makes the directory if it is missing.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self, SetupError> {
        Self::open_with(dir, Reserve::Spared)
    }

    pub fn open_with(dir: impl AsRef<Path>, reserve: Reserve) -> Result<Self, SetupError> {
        let dir = dir.as_ref();
        let folder = Folder::open(dir).map_err(|error| {
            SetupError::Wrong(format!("cannot keep the object store in {}: {error}", dir.display()))
        })?;
        // By their first use, the process may be at its limit on threads.
        _ = (WORKERS.get(), DELETERS.get());
        Ok(Self(Arc::new(Shared { folder, reserve, tails: Mutex::default(), swapped: Mutex::default() })))
    }

    fn run<T: Send + 'static>(
        &self,
        name: &str,
        operation: impl FnOnce(&Shared, &str) -> Result<T, StoreError> + Send + 'static,
    ) -> Pending<T> {
        self.run_on(&WORKERS, name, operation)
    }

    fn run_on<T: Send + 'static>(
        &self,
        pool: &'static PerProcess<Runtime>,
        name: &str,
        operation: impl FnOnce(&Shared, &str) -> Result<T, StoreError> + Send + 'static,
    ) -> Pending<T> {
        let (shared, name) = (self.0.clone(), name.to_owned());
        on_threads_of(pool, move || {
            shared.folder.check_reachable()?;
            // Objects that went away with their whole folder are not missing, nor have they changed.
            operation(&shared, &name).or_else(|error| shared.folder.check_reachable().and(Err(error)))
        })
    }
}

impl Shared {
    fn ensure_room(&self, bytes: usize) -> Result<(), StoreError> {
        if self.reserve == Reserve::Used {
            return Ok(());
        }
        // Some file systems do not tell their size.
        let Space { total_bytes, free_bytes, .. } = self.folder.space()?;
        if total_bytes == 0 || free_bytes > bytes as u64 { Ok(()) } else { Err(StoreError::Full) }
    }

    fn create(&self, name: &str, epoch: u64, data: &[u8]) -> Result<(), StoreError> {
        self.ensure_room(data.len())?;
        self.folder.create(name, epoch, data)?;
        // Many writers may have counted on the same room.
        if self.ensure_room(0) == Err(StoreError::Full) {
            return self.folder.delete(name).and(Err(StoreError::Full));
        }
        Ok(())
    }

    fn append(&self, name: &str, expected: Guard, data: &[u8]) -> Result<(), StoreError> {
        if data.is_empty() {
            return self.folder.object(name)?.expect(expected).map(drop);
        }
        self.ensure_room(data.len())?;
        let kept = self.tails.lock().remove(name).filter(|tail| tail.guard() == expected);
        let tail = match kept {
            Some(tail) => tail.append(data)?,
            None => self.folder.object(name)?.append(expected, data)?,
        };
        let mut tails = self.tails.lock();
        if tails.len() >= MAX_TAILS {
            // Most are of journals that were rolled over. One that is still in use starts a new extent.
            tails.clear();
        }
        tails.insert(name.to_owned(), tail);
        Ok(())
    }

    fn swap(&self, name: &str, expected: Guard, data: &[u8]) -> Result<(), StoreError> {
        self.ensure_room(data.len())?;
        let last = self.swapped.lock().remove(name);
        let outcome = self.folder.object(name)?.swap(expected, data, last)?;
        let mut swapped = self.swapped.lock();
        if swapped.len() >= MAX_TAILS {
            swapped.clear();
        }
        swapped.insert(name.to_owned(), outcome);
        Ok(())
    }
}

impl Store for LocalStore {
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        // The allocator would keep tens of MiB for each worker that had ever made a stream's buffers.
        let buffer = Vec::with_capacity(if length <= LONGEST_BUFFER { length } else { 0 });
        self.run(name, move |shared, name| Ok(shared.folder.object(name)?.read(offset, length, buffer)?.0))
    }

    fn load(&self, name: &str) -> Pending<(Bytes, Guard)> {
        self.run(name, |shared, name| shared.folder.durable_object(name)?.read(0, usize::MAX, Vec::new()))
    }

    fn scavenge(&self, name: &str) -> Pending<Option<Bytes>> {
        self.run(name, |shared, name| {
            let bytes = found(scavenge::scavenge(&shared.folder.path(name)))?;
            Ok(Some(bytes.ok_or(StoreError::Missing)?.into()))
        })
    }

    fn guard(&self, name: &str) -> Pending<Guard> {
        self.run(name, |shared, name| Ok(shared.folder.durable_object(name)?.head()?.guard))
    }

    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()> {
        self.run(name, move |shared, name| shared.create(name, epoch, &data))
    }

    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.run(name, move |shared, name| shared.append(name, expected, &data))
    }

    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()> {
        self.run(name, move |shared, name| {
            shared
                .swap(name, expected, &data)
                .or_else(|error| shared.folder.ensure_writable().and(Err(error)))
        })
    }

    fn seal(&self, name: &str, epoch: u64) -> Pending<()> {
        self.run(name, move |shared, name| shared.folder.durable_object(name)?.seal(epoch))
    }

    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()> {
        self.run_on(&DELETERS, name, move |shared, name| {
            // An open file would keep its space.
            shared.tails.lock().remove(name);
            if epoch == u64::MAX {
                shared.folder.delete(name)
            } else {
                shared.folder.delete_up_to(name, epoch)
            }
        })
    }

    fn version(&self, name: &str) -> Pending<Version> {
        self.run(name, |shared, name| shared.folder.version(name))
    }

    fn change_version(&self, name: &str, expected: Version, change: Change) -> Pending<()> {
        self.run(name, move |shared, name| {
            if let Change::Replace(_, data) = &change {
                shared.ensure_room(data.len())?;
            }
            shared.tails.lock().remove(name);
            shared.folder.change_version(name, expected, change)
        })
    }

    fn list(&self, prefix: &str) -> Pending<Vec<String>> {
        self.run(prefix, |shared, prefix| Ok(shared.folder.list(prefix)?))
    }

    fn space(&self) -> Pending<Space> {
        self.run("", |shared, _| Ok(shared.folder.space()?))
    }

    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()> {
        sleep(duration)
    }
}

/// For failures before a change's commit point. After it, even a full disk leaves the outcome unknown.
impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            io::ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => unknown(error),
        }
    }
}

fn unknown(error: io::Error) -> StoreError {
    StoreError::Unknown(error.to_string())
}

/// Turns "no such file" into `None`.
fn found<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

fn sync_dir(dir: &Path) -> io::Result<()> {
    std::fs::File::open(dir)?.sync_all()
}
