//! Where work runs. Clients' connections use the runtime that started the driver. Two more runtimes
//! are shared by the whole process, and start on first use.

use std::{sync::LazyLock, thread::available_parallelism};

use tokio::runtime::{Builder, Handle, Runtime};

/// A third of a normal thread's share: heavy jobs give way to requests, but a replay still finishes
/// on a busy machine.
const HEAVY_NICENESS: i32 = 5;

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
