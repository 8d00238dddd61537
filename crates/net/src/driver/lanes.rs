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

use super::vigil;

/// A third of a normal thread's share: heavy jobs give way to requests, but a replay still finishes
/// on a busy machine.
const HEAVY_NICENESS: i32 = 5;
const CONNECTIONS_PER_THREAD: usize = 6;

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
        Threads::of((0..count.max(1)).map(|_| start_thread("clients")).collect())
    }

    /// The runtime that the caller is in.
    pub fn current() -> Threads {
        Threads::of([Handle::current()].into())
    }

    fn of(runtimes: Arc<[Handle]>) -> Threads {
        Threads { runtimes, dealt: AtomicUsize::new(0) }
    }

    pub fn are_several(&self) -> bool {
        self.runtimes.len() > 1
    }

    /// For one more of this many connections. A few share a thread and keep it awake, which serves them
    /// sooner than waking a thread each.
    pub fn next_for(&self, connections: usize) -> &Handle {
        let in_use = connections.div_ceil(CONNECTIONS_PER_THREAD).clamp(1, self.runtimes.len());
        &self.runtimes[self.dealt.fetch_add(1, Relaxed) % in_use]
    }

    /// Each in turn.
    pub fn next(&self) -> &Handle {
        &self.runtimes[self.dealt.fetch_add(1, Relaxed) % self.runtimes.len()]
    }
}

/// A daemon's timers, store calls, and connections to other daemons. Its liveness is judged by these,
/// so they never queue behind clients.
pub fn urgent() -> &'static Handle {
    static RUNTIME: LazyLock<Handle> = LazyLock::new(|| start_thread("urgent"));
    &RUNTIME
}

pub fn heavy() -> &'static Handle {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let threads = available_parallelism().map_or(2, usize::from).clamp(2, 8);
        // On Linux this affects the calling thread alone.
        let lower = || _ = rustix::process::nice(HEAVY_NICENESS);
        build(Builder::new_multi_thread().worker_threads(threads).on_thread_start(lower), "heavy")
    });
    RUNTIME.handle()
}

/// This kind of runtime serves its tasks in order. The work-stealing kind neglects all beyond the first
/// 256, which under overload makes some connections wait ten times as long as the rest.
fn start_thread(name: &str) -> Handle {
    let mut builder = Builder::new_current_thread();
    let vigil = vigil::keep(&mut builder);
    // What other threads send, such as a finished commit's replies, gets every other turn.
    let runtime = build(builder.global_queue_interval(2), name);
    let handle = runtime.handle().clone();
    handle.spawn(vigil);
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || runtime.block_on(std::future::pending::<()>())).expect("a thread can be started");
    handle
}

fn build(builder: &mut Builder, name: &str) -> Runtime {
    builder.thread_name(name).enable_all().build().expect("a runtime can be started")
}
