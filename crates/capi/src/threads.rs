//! Calls run on their callers' threads, which also write to the sockets. A few threads read the sockets of all
//! of a process's clients, so a call that reaches a rank has one hand-off, for its reply.

use std::{
    pin::pin,
    thread::{self, available_parallelism},
    time::Duration,
};

use futures::FutureExt;
use rankfs_net::{PerProcess, Threads, Vigil};
use tokio::runtime::Handle;

const CORES_PER_READER: usize = 4;
const MAX_READERS: usize = 8;
/// Enough for a rank nearby to answer.
const VIGIL: Duration = Duration::from_micros(150);

static READERS: PerProcess<Threads> = PerProcess::new(|| {
    Threads::start(available_parallelism().map_or(1, |cores| cores.get() / CORES_PER_READER).min(MAX_READERS))
});
/// For timers and for transfers of contents.
static CHORES: PerProcess<Handle> = PerProcess::new(|| READERS.get().next().clone());

thread_local! {
    static REPLIES: Vigil = const { Vigil::new(VIGIL) };
}

pub fn run<T: Send>(call: impl Future<Output = T>) -> T {
    // Exit handlers and static destructors run when the thread's own variables are gone.
    if Handle::try_current().is_err_and(|error| error.is_thread_local_destroyed()) {
        let call = Lent(call);
        return thread::scope(|scope| scope.spawn(|| call.run()).join()).expect("a call does not panic");
    }
    run_here(call)
}

struct Lent<F>(F);

// SAFETY: a call is tied to its thread only by the caller's pointers, and the caller waits for it.
unsafe impl<F> Send for Lent<F> {}

impl<F: Future> Lent<F> {
    fn run(self) -> F::Output {
        run_here(self.0)
    }
}

fn run_here<T>(call: impl Future<Output = T>) -> T {
    let chores = CHORES.get();
    let (_context, mut call) = (chores.enter(), pin!(call));
    let mut look = || (&mut call).now_or_never();
    look().or_else(|| REPLIES.with(|replies| replies.watch(look))).unwrap_or_else(|| chores.block_on(call))
}

/// A client's sockets are read by the thread that connected it.
pub async fn on_next_reader<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    READERS.get().next().spawn(work).await.expect("the readers never stop")
}
