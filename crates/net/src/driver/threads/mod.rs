//! Where work runs. Clients' connections use a driver's [`Threads`]. The other runtimes are shared by the
//! whole process, and start on first use.

mod io_thread;
mod load;
mod long_spin;

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread::available_parallelism,
};

use rankfs_proto::machine::Conn;
use rustix::{
    process::{getpid, getpriority_process, setpriority_process},
    thread::gettid,
};
use tokio::runtime::{Builder, Handle, Runtime};

pub use self::{
    io_thread::{
        FlushBatch, IoThread, await_turn_for_bulk, flush_all, listen, note_work, prepare_caller,
        spin_before_sleeping,
    },
    long_spin::{spin_as_a_server, time_spun},
};
use crate::PerProcess;

/// A third of a normal thread's share: heavy jobs give way to requests, but a checkpoint still finishes
/// on a busy machine.
const HEAVY_NICENESS: i32 = 5;
/// Three times that share, for the two threads that every request and every commit must pass. When cores are short they
/// would otherwise wait their turn among a dozen threads that only feed them.
pub const URGENT_NICENESS: i32 = -5;
const MAX_HANDSHAKE_THREADS: usize = 12;
const MAX_REPLAY_THREADS: usize = 16;

/// Runtimes for connections.
pub struct Threads {
    runtimes: Runtimes,
    turn: AtomicUsize,
}

enum Runtimes {
    Own(Box<[&'static IoThread]>),
    /// Somebody else's runtime, which spreads the work as it sees fit.
    Borrowed(Handle),
}

impl Threads {
    /// Starts threads that last as long as the process. Each is a runtime of its own, which spares the
    /// wake-ups by which one runtime's threads share work.
    pub fn start(count: usize) -> Threads {
        let threads = (0..count.max(1)).map(|_| start_thread("clients", 0)).collect();
        Threads { runtimes: Runtimes::Own(threads), turn: AtomicUsize::new(0) }
    }

    /// The runtime that the caller is in.
    pub fn current() -> Threads {
        Threads { runtimes: Runtimes::Borrowed(Handle::current()), turn: AtomicUsize::new(0) }
    }

    pub(crate) fn are_own(&self) -> bool {
        matches!(self.runtimes, Runtimes::Own(_))
    }

    pub fn are_several(&self) -> bool {
        matches!(&self.runtimes, Runtimes::Own(threads) if threads.len() > 1)
    }

    /// Each in turn.
    pub fn next(&self) -> &Handle {
        self.pick(|threads| self.turn.fetch_add(1, Relaxed) % threads.len())
    }

    /// Where a new connection starts. Few busy threads serve sooner than many that sleep between requests.
    pub(crate) fn first_with_room(&self) -> &Handle {
        self.pick(|threads| load::first_with_room(&loads(threads)))
    }

    /// Where a connection that the calling thread has just served had better go on.
    pub(crate) fn better_home(&self, conn: Conn) -> Option<&Handle> {
        let Runtimes::Own(threads) = &self.runtimes else { return None };
        let own = IoThread::offer_to_move(conn)?;
        let index = threads.iter().position(|thread| std::ptr::eq(*thread, own.thread))?;
        let better = load::better_than(index, &loads(threads), own.is_shared);
        if better.is_none() {
            IoThread::stop_moving();
        }
        Some(&threads[better?].runtime)
    }

    fn pick(&self, index_among: impl FnOnce(&[&IoThread]) -> usize) -> &Handle {
        match &self.runtimes {
            Runtimes::Own(threads) => &threads[index_among(threads)].runtime,
            Runtimes::Borrowed(runtime) => runtime,
        }
    }
}

fn loads(threads: &[&IoThread]) -> Vec<load::Percent> {
    threads.iter().map(|thread| thread.load()).collect()
}

/// A daemon's timers, store calls, and connections to other daemons. Its liveness is judged by these,
/// so they never queue behind clients.
pub fn urgent() -> &'static Handle {
    static THREAD: PerProcess<&IoThread> = PerProcess::new(|| start_thread("urgent", URGENT_NICENESS));
    &THREAD.get().runtime
}

/// Gives the calling thread the priority of those that every request must pass.
pub fn run_ahead_of_other_threads() {
    set_niceness(URGENT_NICENESS);
}

/// A storm of new clients is seconds of cryptography, which those who are connected must not queue behind.
/// These threads watch no sockets themselves, so they start even in a process that has no descriptor left.
pub fn for_handshake() -> &'static Handle {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new(|| {
        let threads = available_parallelism().map_or(1, usize::from).min(MAX_HANDSHAKE_THREADS);
        let mut builder = Builder::new_multi_thread();
        builder.worker_threads(threads).thread_name("handshakes").on_thread_start(|| set_niceness(0));
        builder.enable_time().build().expect("a runtime can be started")
    });
    RUNTIME.get().handle()
}

/// For a daemon, which may be at its limit on threads by the time that it needs them.
pub fn start_threads_for_jobs() {
    heavy();
    rankfs_store::start_threads();
}

/// The same for a server, which alone replays.
pub fn start_threads_for_replay() {
    for_replay();
}

/// A thread that has lowered its priority may not raise it again, so the heavy ones cannot do this too.
pub fn for_replay() -> &'static Handle {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new(|| {
        let threads = available_parallelism().map_or(2, usize::from).clamp(2, MAX_REPLAY_THREADS);
        build(
            Builder::new_multi_thread().worker_threads(threads).on_thread_start(|| set_niceness(0)),
            "replay",
        )
    });
    RUNTIME.get().handle()
}

pub fn heavy() -> &'static Handle {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new(|| {
        let threads = available_parallelism().map_or(2, usize::from).clamp(2, 8);
        let lower = || set_niceness(HEAVY_NICENESS);
        build(Builder::new_multi_thread().worker_threads(threads).on_thread_start(lower), "heavy")
    });
    RUNTIME.get().handle()
}

/// Of the calling thread, relative to its process. A thread that may not go below zero, for lack of `RLIMIT_NICE`,
/// stays as it is.
pub fn set_niceness(relative: i32) {
    let usual = getpriority_process(Some(getpid())).unwrap_or_default();
    _ = setpriority_process(Some(gettid()), usual + relative);
}

/// This kind of runtime serves its tasks in order. The work-stealing kind neglects all beyond the first
/// 256, which under overload makes some connections wait ten times as long as the rest.
fn start_thread(name: &str, niceness: i32) -> &'static IoThread {
    // What other threads send, such as a job to start, gets every other turn.
    let runtime = build(Builder::new_current_thread().global_queue_interval(2), name);
    let thread = IoThread::new(runtime.handle().clone());
    let main_loop = thread.run();
    let builder = std::thread::Builder::new().name(name.to_owned());
    let run = move || {
        set_niceness(niceness);
        runtime.block_on(runtime.spawn(main_loop))
    };
    builder.spawn(run).expect("a thread can be started");
    thread
}

fn build(builder: &mut Builder, name: &str) -> Runtime {
    builder.thread_name(name).enable_all().build().expect("a runtime can be started")
}
