//! Where work runs. Clients' connections use a driver's [`Threads`]. Two more runtimes are shared by the
//! whole process, and start on first use.

mod lane;
mod load;

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread::available_parallelism,
};

use rankfs_proto::machine::Conn;
use tokio::runtime::{Builder, Handle, Runtime};

pub use self::lane::{Lane, Post, keep_vigil, note_work};
use crate::PerProcess;

/// A third of a normal thread's share: heavy jobs give way to requests, but a replay still finishes
/// on a busy machine.
const HEAVY_NICENESS: i32 = 5;

/// Runtimes for connections.
pub struct Threads {
    homes: Homes,
    dealt: AtomicUsize,
}

enum Homes {
    Lanes(Box<[&'static Lane]>),
    /// Somebody else's runtime, which spreads the work as it sees fit.
    Borrowed(Handle),
}

impl Threads {
    /// Starts threads that last as long as the process. Each is a runtime of its own, which spares the
    /// wake-ups by which one runtime's threads share work.
    pub fn start(count: usize) -> Threads {
        let lanes = (0..count.max(1)).map(|_| start_thread("clients")).collect();
        Threads { homes: Homes::Lanes(lanes), dealt: AtomicUsize::new(0) }
    }

    /// The runtime that the caller is in.
    pub fn current() -> Threads {
        Threads { homes: Homes::Borrowed(Handle::current()), dealt: AtomicUsize::new(0) }
    }

    pub fn are_several(&self) -> bool {
        matches!(&self.homes, Homes::Lanes(lanes) if lanes.len() > 1)
    }

    /// Each in turn.
    pub fn next(&self) -> &Handle {
        self.pick(|lanes| self.dealt.fetch_add(1, Relaxed) % lanes.len())
    }

    /// Where a new connection starts. Few busy threads serve sooner than many that sleep between requests.
    pub(crate) fn first_with_room(&self) -> &Handle {
        self.pick(|lanes| load::first_with_room(&loads(lanes)))
    }

    /// Where a connection that the calling thread has just served had better go on.
    pub(crate) fn better_home(&self, conn: Conn) -> Option<&Handle> {
        let Homes::Lanes(lanes) = &self.homes else { return None };
        let own = Lane::offer_to_move(conn)?;
        let index = lanes.iter().position(|lane| std::ptr::eq(*lane, own.lane))?;
        let better = load::better_than(index, &loads(lanes), own.is_shared);
        if better.is_none() {
            Lane::stop_moving();
        }
        Some(&lanes[better?].runtime)
    }

    fn pick(&self, index_among: impl FnOnce(&[&Lane]) -> usize) -> &Handle {
        match &self.homes {
            Homes::Lanes(lanes) => &lanes[index_among(lanes)].runtime,
            Homes::Borrowed(runtime) => runtime,
        }
    }
}

fn loads(lanes: &[&Lane]) -> Vec<load::Percent> {
    lanes.iter().map(|lane| lane.load()).collect()
}

/// A daemon's timers, store calls, and connections to other daemons. Its liveness is judged by these,
/// so they never queue behind clients.
pub fn urgent() -> &'static Handle {
    static LANE: PerProcess<&Lane> = PerProcess::new(|| start_thread("urgent"));
    &LANE.get().runtime
}

pub fn heavy() -> &'static Handle {
    static RUNTIME: PerProcess<Runtime> = PerProcess::new(|| {
        let threads = available_parallelism().map_or(2, usize::from).clamp(2, 8);
        // On Linux this affects the calling thread alone.
        let lower = || _ = rustix::process::nice(HEAVY_NICENESS);
        build(Builder::new_multi_thread().worker_threads(threads).on_thread_start(lower), "heavy")
    });
    RUNTIME.get().handle()
}

/// This kind of runtime serves its tasks in order. The work-stealing kind neglects all beyond the first
/// 256, which under overload makes some connections wait ten times as long as the rest.
fn start_thread(name: &str) -> &'static Lane {
    // What other threads send, such as a job to start, gets every other turn.
    let runtime = build(Builder::new_current_thread().global_queue_interval(2), name);
    let lane = Lane::new(runtime.handle().clone());
    let attend = lane.attend();
    let thread = std::thread::Builder::new().name(name.to_owned());
    thread.spawn(move || runtime.block_on(runtime.spawn(attend))).expect("a thread can be started");
    lane
}

fn build(builder: &mut Builder, name: &str) -> Runtime {
    builder.thread_name(name).enable_all().build().expect("a runtime can be started")
}
