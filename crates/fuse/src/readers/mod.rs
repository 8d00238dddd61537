//! Which threads read the kernel's requests, on which cores, and whether they sleep.
//!
//! Waking a thread on another core costs several times as much as a request that a cache can answer. So a core that has a busy
//! caller gets a [`poller`], which takes turns with that caller and is never woken. The [`sleepers`] are ordinary threads, which
//! read when no poller does. Pollers give way to their callers through a [`group`] of their own.
//! [`callers`] remembers on which core each caller runs. Any other thread can starve a poller, so a
//! [`supervisor`] watches them, and bars them all when the cores are too full for them to pay.
//!
//! Any reader can serve any request. All of this decides only how soon that happens, and never what the answer is.

mod arrivals;
mod callers;
mod group;
mod mailbox;
mod poller;
mod progress;
mod scheduling;
mod sleepers;
mod supervisor;

use std::{
    io,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread::{self, JoinHandle},
};

use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

pub use self::{
    arrivals::Arrivals,
    group::enter_root_cgroup,
    poller::{is_poller, leave_core},
};
use self::{
    callers::Callers, poller::Poller, progress::Progress, scheduling::Cores, sleepers::Sleepers,
    supervisor::Supervisor,
};
use crate::{Connection, connection::Read, session::Server};

/// No request blocks a sleeper, so they need only keep up with the caches.
const MAX_SLEEPERS: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Staffing {
    /// One thread, which a request may block.
    OneThread,
    Sleepers,
    /// There are pollers only if the process has several cores, and the privilege to change a thread's class back and forth.
    SleepersAndPollers,
}

pub struct Readers {
    connection: Connection,
    sleepers: Sleepers,
    /// None if there are never any pollers.
    cores: Option<Cores>,
    /// By the number of its core. Each is made when that core first has a busy caller.
    pollers: Box<[OnceLock<Box<Poller>>]>,
    /// How many of them are not parked.
    armed: CachePadded<AtomicUsize>,
    /// Whether any of them has ever been in the [`group`].
    has_used_group: AtomicBool,
    callers: Callers,
    supervisor: Supervisor,
    has_begun: OnceLock<()>,
    has_ended: AtomicBool,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Readers {
    pub(crate) fn new(connection: Connection, staffing: Staffing) -> Readers {
        let cores = (staffing == Staffing::SleepersAndPollers).then(Cores::if_class_can_change).flatten();
        let sleepers = match staffing {
            Staffing::OneThread => 1,
            _ => thread::available_parallelism().map_or(1, usize::from).clamp(2, MAX_SLEEPERS),
        };
        Readers {
            connection,
            sleepers: Sleepers::new(sleepers),
            pollers: (0..cores.as_ref().map_or(0, Cores::bound)).map(|_| OnceLock::new()).collect(),
            cores,
            armed: CachePadded::default(),
            has_used_group: false.into(),
            callers: Callers::new(),
            supervisor: Supervisor::default(),
            has_begun: OnceLock::new(),
            has_ended: false.into(),
            threads: Mutex::default(),
        }
    }

    /// Whether a request is waiting to be read.
    pub fn has_request(&self) -> bool {
        self.connection.has_request()
    }

    /// How many requests have been served.
    pub fn requests(&self) -> u64 {
        self.progress().map(Progress::requests).sum()
    }

    /// How many of those by a poller on its caller's own core.
    pub fn local_requests(&self) -> u64 {
        self.pollers().map(Poller::local_requests).sum()
    }

    /// They wait until [`begin`](Self::begin).
    pub(crate) fn start(self: &Arc<Self>, server: &Server) -> io::Result<()> {
        if self.cores.is_some() {
            self.spawn("supervisor".into(), server, |readers, server| readers.supervise(&server))?;
        }
        (0..self.sleepers.count()).try_for_each(|index| {
            self.spawn(format!("reader-{index}"), server, move |readers, server| {
                readers.run_sleeper(index, &server)
            })
        })
    }

    pub(crate) fn begin(&self) {
        self.has_begun.get_or_init(|| ());
    }

    pub(crate) fn await_beginning(&self) {
        self.has_begun.wait();
    }

    /// Returns once every thread has ended.
    pub(crate) fn end(&self) {
        self.has_ended.store(true, SeqCst);
        self.threads.lock().iter().for_each(|handle| handle.thread().unpark());
        // The supervisor is the first, and until it has ended it may add pollers.
        let next = || Some(self.threads.lock()).filter(|all| !all.is_empty()).map(|mut all| all.remove(0));
        while let Some(handle) = next() {
            _ = handle.join();
        }
        self.has_used_group.load(SeqCst).then(group::remove);
    }

    fn spawn(
        self: &Arc<Self>,
        name: String,
        server: &Server,
        run: impl FnOnce(Arc<Readers>, Server) + Send + 'static,
    ) -> io::Result<()> {
        let (readers, server) = (self.clone(), server.for_another_thread());
        let handle = thread::Builder::new().name(name).spawn(move || {
            readers.await_beginning();
            run(readers, server)
        })?;
        self.threads.lock().push(handle);
        Ok(())
    }

    fn has_ended(&self) -> bool {
        self.has_ended.load(SeqCst)
    }

    /// The length of the request, if there was one.
    fn read(&self, server: &Server, buffer: &mut [u8]) -> Option<usize> {
        let ended = match self.connection.read(buffer) {
            Read::Request(length) => return Some(length),
            Read::Nothing => return None,
            Read::Ended => Ok(()),
            Read::Failed(error) => Err(error),
        };
        self.has_ended.store(true, SeqCst);
        server.note_end(ended);
        None
    }

    fn new_buffer(&self) -> Vec<u8> {
        vec![0; self.connection.agreed().request_room()]
    }

    fn pollers(&self) -> impl Iterator<Item = &Poller> {
        self.pollers.iter().filter_map(|poller| poller.get().map(Box::as_ref))
    }

    /// Of every reader.
    fn progress(&self) -> impl Iterator<Item = &Progress> {
        self.sleepers.progress().chain(self.pollers().map(|poller| &*poller.progress))
    }
}
