//! Where work runs. Clients' connections use a driver's [`Threads`]. Two more runtimes are shared by the
//! whole process, and start on first use.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread::available_parallelism,
};

use tokio::runtime::{Builder, Handle, Runtime};

/// A third of a normal thread's share: heavy jobs give way to requests, but a replay still finishes
/// on a busy machine.
const HEAVY_NICENESS: i32 = 5;

/// Runtimes among which connections are dealt out.
pub struct Threads {
    runtimes: Arc<[Handle]>,
    dealt: AtomicUsize,
}

/// A clone deals the same threads, from the first.
impl Clone for Threads {
    fn clone(&self) -> Threads {
        Threads::of(self.runtimes.clone())
    }
}

impl Threads {
    /// Starts threads that last as long as the process. Each is a runtime of its own, which spares the
    /// wake-ups by which one runtime's threads share work.
    pub fn start(count: usize) -> Threads {
        let thread =
            |_| Box::leak(Box::new(start(&mut Builder::new_multi_thread(), "clients", 1))).handle().clone();
        Threads::of((0..count.max(1)).map(thread).collect())
    }

    /// The runtime that the caller is in.
    pub fn current() -> Threads {
        Threads::of([Handle::current()].into())
    }

    fn of(runtimes: Arc<[Handle]>) -> Threads {
        Threads { runtimes, dealt: AtomicUsize::new(0) }
    }

    /// Each in turn.
    pub fn next(&self) -> &Handle {
        &self.runtimes[self.dealt.fetch_add(1, Relaxed) % self.runtimes.len()]
    }
}

/// A daemon's timers, store calls, and connections to other daemons. Its liveness is judged by these,
/// so they never queue behind clients.
pub fn urgent() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> =
        LazyLock::new(|| start(&mut Builder::new_multi_thread(), "urgent", 1));
    RUNTIME.handle()
}

pub fn heavy() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let threads = available_parallelism().map_or(2, usize::from).clamp(2, 8);
        // On Linux this affects the calling thread alone.
        let lower = || _ = rustix::process::nice(HEAVY_NICENESS);
        start(Builder::new_multi_thread().on_thread_start(lower), "heavy", threads)
    });
    RUNTIME.handle()
}

fn start(builder: &mut Builder, name: &str, threads: usize) -> Runtime {
    builder.worker_threads(threads).thread_name(name).enable_all().build().expect("threads can be started")
}
