//! The object store: the only durable part of rankfs, and the part that does the fencing.
//!
//! [`Store`] is the contract, and [`conformance`] tests it. [`RadosStore`] keeps it on a Ceph pool,
//! [`LocalStore`] in a directory, and [`MemoryStore`] for tests.
//! A cluster opens its stores through [`Pools`], which checks that they are its own.

mod config;
pub mod conformance;
mod label;
mod layer;
mod local;
pub mod locks;
mod memory;
pub mod osds;
mod per_process;
mod pools;
mod rados;
mod remains;
pub mod room;
mod settings;
mod turn;
mod watch;
mod writes;

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::runtime::{Builder, Runtime};

pub use config::StoreConfig;
pub use label::PoolState;
pub use layer::{Layer, Layered};
pub use local::LocalStore;
pub use memory::MemoryStore;
pub use per_process::PerProcess;
pub use pools::{Places, Pools};
pub use rados::{
    CephOsds, Cluster, DataUser, EXIT_HELPER_COMMAND, Login, RadosStore, begin_exit, expect_any_exit,
    has_shut_down, run_exit_helper,
};
pub use remains::{read_around, remains};
pub use settings::{replace_file, replace_secret};
pub use turn::Turn;
pub use watch::{OpenOperation, Unanswered, Watch};
pub use writes::{create_exactly, overwrite, version_if_any};

/// An operation's result. Nothing happens until the future is first polled. If it is dropped after
/// that, the operation may still take effect.
pub type Pending<T> = BoxFuture<'static, Result<T, StoreError>>;

pub type SharedStore = Arc<dyn Store>;

pub type NameFilter = Box<dyn Fn(&str) -> bool + Send + Sync>;

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, serde::Serialize, serde::Deserialize)]
pub enum StoreError {
    #[error("no such object")]
    Missing,
    #[error("the object already exists")]
    Exists,
    /// The object's epoch or position is not the one that the caller named. Nothing was written.
    #[error("the object has changed: its epoch or position is not the expected one")]
    Refused,
    #[error("the object store is full: add space or delete files")]
    Full,
    /// A write that fails like this may have taken effect, or may yet.
    #[error("the object store gave no answer: {0}")]
    Unknown(String),
    /// The store has answered that it cannot read the object. Trying again is of no use until somebody restores it.
    #[error("{0}")]
    Damaged(String),
    /// The pool is not this cluster's. Nothing was sent.
    #[error("{0}")]
    Foreign(String),
}

/// A store could not be opened or started. The text says what to do about it.
#[derive(Debug, Clone, thiserror::Error)]
pub enum SetupError {
    #[error("{0}")]
    Wrong(String),
    /// Ceph has no pool of that name.
    #[error("{0}")]
    NoPool(String),
    /// Nothing answered, as during an outage. Trying again may work.
    #[error("{0}")]
    Silent(String),
}

/// What guards an object against stale writers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Guard {
    pub epoch: u64,
    /// Starts at 0. `append` adds the length written, and `swap` adds one. An object that an administrator has put in
    /// the place of a deleted one starts with its length, and with epoch 0.
    pub position: u64,
}

/// One state of one object. Unlike a [`Guard`] it never comes again, even if the object is deleted and made anew.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Version(u64);

impl Version {
    fn of(state: impl Hash) -> Version {
        Version(BuildHasherDefault::<DefaultHasher>::default().hash_one(state))
    }
}

/// What becomes of an object in [`Store::change_version`].
#[derive(Debug, Clone)]
pub enum Change {
    Delete,
    /// It is then as if it had been created with this epoch and these bytes.
    Replace(u64, Bytes),
}

/// Every write is atomic, and durable once it returns. Every operation is linearizable.
///
/// An object is either a journal (created empty, then appended to) or a document (swapped, or never
/// changed). The name of a deleted object is not used again.
///
/// Keep objects small: RADOS refuses a write of over 90 MiB, and an object of over 128 MiB.
pub trait Store: Send + Sync + 'static {
    /// Up to `length` bytes from `offset`; fewer, or none, at the object's end.
    fn read(&self, name: &str, offset: u64, length: usize) -> Pending<Bytes>;

    /// The whole object and its guard, as of one instant.
    fn load(&self, name: &str) -> Pending<(Bytes, Guard)>;

    /// For a damaged object, of which [`read`](Self::read) may give nothing: what the store finds of it without trusting
    /// its own records, with zeros for the rest. None if it has no such way.
    fn scavenge(&self, _name: &str) -> Pending<Option<Bytes>> {
        Box::pin(async { Ok(None) })
    }

    /// For a damaged object: why it may yet become readable, in words. None if the store has tried all that it has of it.
    fn hope_for(&self, _name: &str) -> Pending<Option<String>> {
        Box::pin(async { Ok(None) })
    }

    /// The object's guard alone.
    fn guard(&self, name: &str) -> Pending<Guard>;

    /// Makes an object with this epoch and position 0, unless it exists. A journal starts empty, so
    /// that its position is its length. With a [`DataUser`]'s key the position is the length of `data`, and it may
    /// also succeed if the object exists with the same contents.
    fn create(&self, name: &str, epoch: u64, data: Bytes) -> Pending<()>;

    /// Writes `data` at `expected.position`, if the guard is exactly `expected`.
    fn append(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()>;

    /// Replaces the contents, if the guard is exactly `expected`.
    fn swap(&self, name: &str, expected: Guard, data: Bytes) -> Pending<()>;

    /// Raises the epoch, so that no earlier one writes again. `Refused` if it is already higher.
    fn seal(&self, name: &str, epoch: u64) -> Pending<()>;

    /// Succeeds if the object is missing, too.
    fn delete(&self, name: &str) -> Pending<()> {
        self.delete_up_to(name, u64::MAX)
    }

    /// The same, but it succeeds and does nothing if the object's epoch is higher. That fences a deletion which a frozen
    /// process has yet to send. On the local store, whoever counts on that must [hold deletions](Pools::hold_deletions).
    fn delete_up_to(&self, name: &str, epoch: u64) -> Pending<()>;

    /// A damaged object has one too. Only restores and repairs need versions, since only they use a name again.
    fn version(&self, _name: &str) -> Pending<Version> {
        Box::pin(async { Err(StoreError::Foreign("this store has no versions".into())) })
    }

    /// `Refused` unless the object still has this version, and `Missing` if it has gone.
    fn change_version(&self, _name: &str, _expected: Version, _change: Change) -> Pending<()> {
        Box::pin(async { Err(StoreError::Foreign("this store has no versions".into())) })
    }

    /// Sorted names. It may cost as much as the whole pool is large: never call it during a takeover.
    fn list(&self, prefix: &str) -> Pending<Vec<String>>;

    /// The names that `wanted` accepts, in any order. It is for a pool whose names would not all fit in memory.
    fn list_where(&self, wanted: NameFilter) -> Pending<Vec<String>> {
        let all = self.list("");
        Box::pin(async move { Ok(all.await?.into_iter().filter(|name| wanted(name)).collect()) })
    }

    fn space(&self) -> Pending<Space>;

    /// Waits between retries. It is here so that a job needs no clock of its own.
    fn pause(&self, duration: Duration) -> BoxFuture<'static, ()>;
}

/// Where a store limits the number of objects, what each that it still allows is taken to hold: a whole block.
const BYTES_PER_OBJECT: u64 = 4 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Space {
    pub total_bytes: u64,
    pub free_bytes: u64,
    /// The size of the [`Reserve`], which is in neither of those. It is 0 if there is none.
    pub reserve_bytes: u64,
}

impl Space {
    /// What is left for new writes. The rest of `free_bytes` is a margin for those that clients have accepted, and have
    /// yet to upload.
    pub fn writable_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub((self.reserve_bytes / 4).min(self.total_bytes / 32))
    }

    /// Whether an administrator should be told.
    pub fn is_low(&self) -> bool {
        self.reserve_bytes > 0 && self.free_bytes <= (self.total_bytes / 10).min(4 * self.reserve_bytes)
    }
}

/// Deleting a file takes room: for a session, the journal and a compaction. So a store calls itself full while it still
/// has some, and keeps that for the daemons, which then take on nothing that makes the file system larger.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Reserve {
    #[default]
    Spared,
    Used,
}

/// The threads behind [`off_thread`] and [`sleep`], so that a store's futures need no particular executor.
static THREADS: PerProcess<Runtime> = PerProcess::new(|| {
    pool(Builder::new_multi_thread().worker_threads(1).thread_name("store").enable_time())
});

/// Starts what would otherwise start on first use, when the process may be at its limit on threads.
pub fn start_threads() {
    THREADS.get();
}

/// A pool that has no thread and cannot start one panics, where one that has any makes do. So it starts with one, and keeps
/// those that are idle.
fn pool(builder: &mut Builder) -> Runtime {
    let pool = builder.thread_keep_alive(Duration::from_secs(u32::MAX.into())).build();
    let pool = pool.expect("a runtime can be started");
    pool.spawn_blocking(|| ());
    pool
}

/// Runs `work` on a pool of threads, once the future is polled.
fn off_thread<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> BoxFuture<'static, T> {
    on_threads_of(&THREADS, work)
}

fn on_threads_of<T: Send + 'static>(
    pool: &'static PerProcess<Runtime>,
    work: impl FnOnce() -> T + Send + 'static,
) -> BoxFuture<'static, T> {
    Box::pin(async {
        let done = pool.get().spawn_blocking(work).await;
        done.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
    })
}

fn sleep(duration: Duration) -> BoxFuture<'static, ()> {
    let begin = move || {
        let _timers = THREADS.get().enter();
        tokio::time::sleep(duration)
    };
    Box::pin(async move { begin().await })
}
