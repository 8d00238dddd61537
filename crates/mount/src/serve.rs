//! Running requests. One that the cache can answer is finished on the thread that read it. Any other
//! becomes a task, so a takeover can hold up any number of calls and no thread. The runtime should have one
//! thread: that reads the rank's answer and replies to the kernel.

use std::{
    path::PathBuf,
    pin::Pin,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

use fuser::{INodeNo, Notifier, Request};
use futures::FutureExt;
use parking_lot::Mutex;
use rankfs_client::{Client, file::Files};
use rankfs_net::Threads;
use rankfs_proto::{Caller, Errno, Handle};
use rustc_hash::FxHashMap;

use crate::{
    answer::Answer,
    convert,
    handles::Handles,
    inodes::Inodes,
    ops::{LockWaits, OpenDirectory, OpenFile},
    process::{self, Callers},
    readers::Readers,
    stand_ins::StandIns,
    unlinks::LastLookups,
};

pub type Result<T> = std::result::Result<T, Errno>;

/// How often a waiting call looks whether its process has been killed.
const WATCH_EVERY: Duration = Duration::from_millis(200);
/// The kernel repeats a path walk after ESTALE well within this.
const REPEAT_WITHIN: Duration = Duration::from_secs(1);
const BULK_BYTES: u32 = 128 << 10;
const BULK_THREADS: usize = 4;
const COMMIT_PATIENCE: Duration = Duration::from_secs(60);

/// All that a mount knows.
pub struct Shared {
    pub mount_point: PathBuf,
    pub client: Client,
    pub files: Files,
    pub inodes: Inodes,
    pub open_files: Handles<OpenFile>,
    pub open_directories: Handles<OpenDirectory>,
    pub lock_waits: LockWaits,
    pub last_lookups: LastLookups,
    pub stand_ins: StandIns,
    pub notifier: OnceLock<Notifier>,
    pub readers: OnceLock<Readers>,
    callers: Callers,
    /// The threads that were just told ESTALE.
    told_stale: Mutex<FxHashMap<u32, Instant>>,
    runtime: tokio::runtime::Handle,
    bulk: OnceLock<Threads>,
}

/// One request.
pub struct Call {
    pub mount: Arc<Shared>,
    pub caller: Caller,
    pub pid: u32,
}

impl Call {
    pub fn handle(&self, id: INodeNo) -> Result<Handle> {
        self.mount.inodes.handle(id)
    }
}

impl Shared {
    pub fn new(client: Client, root: Handle, mount_point: PathBuf) -> Shared {
        Shared {
            mount_point,
            files: Files::new(client.clone()),
            client,
            inodes: Inodes::new(root),
            open_files: Handles::new(),
            open_directories: Handles::new(),
            lock_waits: LockWaits::default(),
            last_lookups: LastLookups::new(),
            stand_ins: StandIns::default(),
            notifier: OnceLock::new(),
            readers: OnceLock::new(),
            callers: Callers::default(),
            told_stale: Mutex::default(),
            runtime: tokio::runtime::Handle::current(),
            bulk: OnceLock::new(),
        }
    }

    pub async fn close(&self) -> Result<()> {
        let synced = tokio::time::timeout(COMMIT_PATIENCE, self.files.sync()).await.unwrap_or(Err(Errno::Io));
        synced.and(self.client.close().await.map_err(Errno::from))
    }

    pub fn serve<R, T, F>(self: &Arc<Self>, request: &Request, reply: R, operation: impl FnOnce(Call) -> F)
    where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.serve_on(&self.runtime, request, reply, operation);
    }

    /// Where to wait for an answer of this size. Copying a large one would hold up the sockets.
    pub fn runtime_for(&self, bytes: u32) -> &tokio::runtime::Handle {
        if bytes < BULK_BYTES {
            &self.runtime
        } else {
            self.bulk.get_or_init(|| Threads::start(BULK_THREADS)).next()
        }
    }

    pub fn serve_on<R, T, F>(
        self: &Arc<Self>,
        runtime: &tokio::runtime::Handle,
        request: &Request,
        reply: R,
        operation: impl FnOnce(Call) -> F,
    ) where
        R: Answer<T>,
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let _runtime = runtime.enter();
        let pid = request.pid();
        let caller =
            self.callers.get(pid, request.uid().unwrap_or(u32::MAX), request.gid().unwrap_or(u32::MAX));
        let mut work = Box::pin(operation(Call { mount: self.clone(), caller, pid }));
        match (&mut work).now_or_never() {
            Some(result) => self.finish(pid, reply, result),
            None => drop(tokio::spawn(self.clone().wait(pid, reply, work))),
        }
        self.pause();
    }

    /// Ends every request's time on the thread that read it.
    pub fn pause(&self) {
        self.readers.get().inspect(|readers| readers.pause());
    }

    /// A signal that the process survives does not end the wait, because after EINTR it would make
    /// the change again. A killed process is let go, and its change still happens once.
    async fn wait<T>(
        self: Arc<Self>,
        pid: u32,
        reply: impl Answer<T>,
        mut work: Pin<Box<impl Future<Output = Result<T>>>>,
    ) {
        loop {
            if let Ok(result) = tokio::time::timeout(WATCH_EVERY, &mut work).await {
                return self.finish(pid, reply, result);
            }
            if process::is_dying(pid) {
                reply.fail(fuser::Errno::EINTR);
                return drop(work.await);
            }
        }
    }

    fn finish<T>(&self, pid: u32, reply: impl Answer<T>, result: Result<T>) {
        match result {
            Ok(value) => reply.answer(self, value),
            Err(errno) => {
                self.stand_ins.note_error(pid);
                reply.fail(if errno == Errno::Stale {
                    self.stale_or_gone(pid)
                } else {
                    convert::errno(errno)
                });
            }
        }
    }

    /// Whether the kernel would walk this thread's path again after ESTALE, and we would know it when it came.
    pub fn can_repeat(&self, pid: u32) -> bool {
        process::runs_a_program(pid)
            && self.told_stale.lock().get(&pid).is_none_or(|at| at.elapsed() >= REPEAT_WITHIN)
    }

    /// An inode was purged between a lookup and its use. ESTALE makes the kernel walk the path again,
    /// which finds whatever has the name now, but it does so only once.
    fn stale_or_gone(&self, pid: u32) -> fuser::Errno {
        let mut told = self.told_stale.lock();
        told.retain(|_, at| at.elapsed() < REPEAT_WITHIN);
        if told.remove(&pid).is_some() {
            return fuser::Errno::ENOENT;
        }
        told.insert(pid, Instant::now());
        fuser::Errno::ESTALE
    }
}
