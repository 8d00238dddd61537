//! Calls run on their callers' threads, which also write to the sockets. A caller reads its own reply if that comes soon.
//! Otherwise a few threads read the sockets of all of a process's clients, and hand it over.

use std::{
    cell::Cell,
    future::poll_fn,
    io,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, available_parallelism},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use rankfs_client::Client;
use rankfs_net::{PerProcess, Spinner, Threads, room};
use rankfs_proto::probe::Breach;
use tokio::{runtime::Handle, time::timeout};

use crate::interruptions::{Bell, Deferral, without_signals};

const CORES_PER_READER: usize = 4;
const MAX_READERS: usize = 8;
/// More than its runtime opens.
const DESCRIPTORS_PER_THREAD: usize = 5;
/// For a reply that another thread reads. It is enough for a rank nearby to answer.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// A call that ends within this need not find out which signals it may let through.
const LONGEST_DEFERRAL: Duration = Duration::from_millis(50);

static READERS: PerProcess<Threads> = PerProcess::new(|| Threads::start(readers()));
/// For timers and for transfers of contents.
static BACKGROUND: PerProcess<Handle> = PerProcess::new(|| READERS.get().next().clone());

thread_local! {
    static REPLIES: Spinner = const { Spinner::new(LONGEST_SPIN) };
    static IS_PREPARED: Cell<bool> = const { Cell::new(false) };
}

/// Starts all threads of the library's own, so that no later call can find the program at its limits.
pub fn start() -> io::Result<()> {
    static HAVE_STARTED: PerProcess<AtomicBool> = PerProcess::new(AtomicBool::default);
    if !HAVE_STARTED.get().load(Relaxed) {
        let count = readers() + Client::TRANSFER_THREADS;
        room::for_threads(count)?;
        room::for_descriptors(count * DESCRIPTORS_PER_THREAD)?;
        READERS.get();
        Client::start_transfer_threads();
        HAVE_STARTED.get().store(true, Relaxed);
    }
    Ok(())
}

fn readers() -> usize {
    available_parallelism().map_or(1, |cores| cores.get() / CORES_PER_READER).clamp(1, MAX_READERS)
}

pub fn run<T: Send>(call: impl Future<Output = T>) -> T {
    let deferral = Deferral::begin();
    // Exit handlers and static destructors run when the thread's own variables are gone.
    if !Handle::try_current().is_err_and(|error| error.is_missing_context()) {
        let call = SendCall(call);
        let joined = thread::scope(|scope| {
            let thread = scope.spawn(|| call.run());
            deferral.with_default_actions(|| thread.join())
        });
        return joined.expect("a call does not panic");
    }
    run_here(call, &deferral)
}

/// For a wait that may have no end, during which handlers must run. If it lasts, it goes on as a task of the library's
/// threads, so that its caller holds nothing that a handler's call could need. It is told when a signal interrupts it.
pub fn run_beside_handlers<T: Send + 'static>(
    begin: impl FnOnce(Arc<AtomicBool>) -> BoxFuture<'static, T>,
) -> T {
    let deferral = Deferral::begin();
    let is_interrupted = Arc::new(AtomicBool::new(false));
    let mut call = begin(is_interrupted.clone());
    if let Ok(outcome) = run(async { timeout(LONGEST_DEFERRAL, &mut call).await }) {
        return outcome;
    }
    let bell = Arc::new(Bell::default());
    let ringer = bell.clone();
    let task = BACKGROUND.get().spawn(call.inspect(move |_| ringer.ring()));
    while !bell.has_rung() {
        is_interrupted.fetch_or(deferral.is_interrupted_before(&bell), Relaxed);
    }
    run(task).expect("a call does not panic")
}

struct SendCall<F>(F);

// SAFETY: a call is tied to its thread only by the caller's pointers, and the caller waits for it.
unsafe impl<F> Send for SendCall<F> {}

impl<F: Future> SendCall<F> {
    fn run(self) -> F::Output {
        run_here(self.0, &Deferral::begin())
    }
}

fn run_here<T>(call: impl Future<Output = T>, deferral: &Deferral) -> T {
    let background = BACKGROUND.get();
    if !IS_PREPARED.replace(true) {
        make_thread_variables(background);
    }
    let (_context, mut call) = (background.enter(), pin!(call));
    let quick = rankfs_net::await_here(call.as_mut(), || false)
        .or_else(|| REPLIES.with(|replies| replies.spin(|| call.as_mut().now_or_never())));
    quick.or_else(|| background.block_on(timeout(LONGEST_DEFERRAL, call.as_mut())).ok()).unwrap_or_else(
        || {
            // Any step may start a thread.
            let steps = poll_fn(|cx| without_signals(|| call.as_mut().poll(cx)));
            deferral.with_default_actions(|| background.block_on(steps))
        },
    )
}

/// A thread's variables go in the reverse order of their first use. If ours are made together, no destructor of the
/// program's can run while only some of them are gone.
fn make_thread_variables(background: &Handle) {
    crate::exit::watch_for_exit();
    background.block_on(async {});
    rankfs_net::prepare_caller();
    _ = (rand::rng(), Breach::NoRevoke.planted(), crate::client::CONNECT_ERROR.with(|_| ()));
}

pub fn spawn(work: impl Future<Output = ()> + Send + 'static) {
    BACKGROUND.get().spawn(work);
}

/// A client's sockets are read by the thread that connected it.
pub async fn on_next_reader<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    READERS.get().next().spawn(work).await.expect("the readers never stop")
}
