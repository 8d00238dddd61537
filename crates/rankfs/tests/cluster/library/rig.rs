//! A cluster with clients that can be frozen, and what the tests of the library share.

use std::{
    fmt::Debug,
    ops::Deref,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc,
    },
    thread,
    time::Duration,
};

use futures::future::join_all;
use rankfs_admin::subtree;
use rankfs_client::{Client, Options, Paths, Result};
use rankfs_proto::{
    Caller, Errno, Handle, RankId,
    control::{ClusterStatus, RankCounters},
    lock::{FileLock, LockFamily, LockMode},
};
use rankfs_testbed::Plan;
use tokio::{runtime, sync::oneshot, task::JoinHandle, time};

use crate::harness::{Harness, small_plan, within};

pub struct Rig {
    /// Root, with an administrator's credential and no cache.
    pub admin: Paths,
    harness: Harness,
}

impl Deref for Rig {
    type Target = Harness;
    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl Rig {
    pub async fn start(ranks: u16, standbys: u16) -> Rig {
        let harness = Harness::start(Plan { ranks, standbys, ..small_plan() }).await;
        let options = Options { credential: "admin".into(), cache_entries: 0, ..Options::default() };
        let admin = Client::connect(harness.dir(), options).await.unwrap().paths(Caller::root());
        Rig { admin, harness }
    }

    /// Makes a directory that anybody may write, on this rank.
    pub async fn dir_on(&self, path: &str, rank: RankId) -> Handle {
        let dir = self.admin.mkdir_all(path, 0o777).await.unwrap();
        if dir.rank != rank {
            soon(subtree::pin(&self.admin, path, rank)).await.unwrap();
        }
        self.admin.client().sync().await.unwrap();
        Handle { rank, ..dir }
    }

    /// Kills these ranks' holders at once, and returns their names.
    pub async fn kill_holders(&self, ranks: &[RankId]) -> Vec<String> {
        let names = join_all(ranks.iter().map(|&rank| async move { self.holder(rank).await.unwrap() })).await;
        join_all(names.iter().map(|name| self.kill(name))).await;
        names
    }

    /// Kills the holders, starts them again as standbys, and waits until the ranks are active.
    pub async fn crash(&self, ranks: &[RankId]) {
        self.kill_holders(ranks).await;
        self.heal().await;
    }

    /// Waits until the rank's counters are as wanted.
    pub async fn wait_for_counters(&self, rank: RankId, wanted: impl Fn(&RankCounters) -> bool) {
        let check = |status: &ClusterStatus| {
            wanted(&status.ranks[usize::from(rank)].status.as_ref()?.counters).then_some(())
        };
        self.wait_for(check).await.unwrap();
    }
}

/// A client on a thread of its own. While that is frozen the client sends and hears nothing, and closes
/// no socket, but its cache can still be read.
pub struct Freezable {
    pub paths: Paths,
    pub runtime: runtime::Handle,
    _stop: oneshot::Sender<()>,
}

impl Freezable {
    pub async fn connect(rig: &Rig) -> Freezable {
        let own = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let (runtime, (stop, stopped)) = (own.handle().clone(), oneshot::channel());
        thread::spawn(move || own.block_on(stopped));
        let client =
            runtime.spawn(Client::connect(rig.dir().to_owned(), Options::default())).await.unwrap().unwrap();
        Freezable { paths: client.paths(Caller::root()), runtime, _stop: stop }
    }

    /// It thaws when the result is dropped.
    pub async fn freeze(&self) -> mpsc::Sender<()> {
        let ((frozen, is_frozen), (thaw, thawed)) = (oneshot::channel(), mpsc::channel());
        self.runtime.spawn(async move { frozen.send(()).map(|()| thawed.recv()) });
        is_frozen.await.unwrap();
        thaw
    }
}

/// Work that goes round and round in the background.
pub struct Job<T> {
    running: Running,
    task: JoinHandle<T>,
}

#[derive(Clone)]
pub struct Running(Arc<AtomicBool>);

impl Running {
    /// Pauses a little, so that the load leaves the machine to the cluster.
    pub async fn still(&self) -> bool {
        time::sleep(Duration::from_millis(1)).await;
        self.0.load(Ordering::Relaxed)
    }
}

impl<T: Send + 'static> Job<T> {
    pub fn start<F: Future<Output = T> + Send + 'static>(work: impl FnOnce(Running) -> F) -> Job<T> {
        Job::start_on(&runtime::Handle::current(), work)
    }

    pub fn start_on<F>(runtime: &runtime::Handle, work: impl FnOnce(Running) -> F) -> Job<T>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let running = Running(Arc::new(AtomicBool::new(true)));
        Job { task: runtime.spawn(work(running.clone())), running }
    }

    /// Lets the round in hand finish, and passes on a panic.
    pub async fn stop(self) -> T {
        self.running.0.store(false, Ordering::Relaxed);
        soon(self.task).await.unwrap()
    }
}

#[track_caller]
pub fn soon<T>(work: impl Future<Output = T>) -> impl Future<Output = T> {
    let caller = std::panic::Location::caller();
    async move { within(&format!("the call at {caller} returns"), work).await }
}

pub async fn pause(millis: u64) {
    time::sleep(Duration::from_millis(millis)).await;
}

#[track_caller]
pub fn errno<T: Debug>(result: Result<T>) -> Errno {
    match result {
        Err(rankfs_client::Error::Errno(errno)) => errno,
        other => panic!("expected an error of the file system, and got {other:?}"),
    }
}

pub async fn exists(paths: &Paths, path: &str) -> bool {
    paths.lstat(path).await.map_err(|error| assert_eq!(error, Errno::NotFound.into(), "{path}")).is_ok()
}

pub async fn names(paths: &Paths, path: &str) -> Vec<String> {
    paths.list(path, false).await.unwrap().iter().map(|entry| entry.name.to_string()).collect()
}

pub fn whole_file(mode: LockMode) -> FileLock {
    FileLock { family: LockFamily::Fcntl, mode, owner: 1, pid: 1, first: 0, last: u64::MAX }
}

/// Whether the client got an exclusive lock on the whole file.
pub async fn try_lock(paths: &Paths, file: Handle) -> bool {
    let locked = paths.client().lock(paths.caller(), file, whole_file(LockMode::Exclusive)).await;
    locked.map_err(|error| assert_eq!(error, Errno::Again.into())).is_ok()
}
