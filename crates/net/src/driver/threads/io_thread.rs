//! One thread that serves connections.
//!
//! When it runs out of work it spins for a moment before it sleeps (see [`Spinner`]). While it is awake, other threads can leave it connections
//! to write to without a system call.

use std::{
    cell::RefCell,
    mem, ptr,
    sync::{
        Arc,
        atomic::{
            AtomicBool, AtomicU32, AtomicU64,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use rankfs_proto::{Instant, machine::Conn, prefetch::prefetch_shared};
use rankfs_spinner::{Spin, Spinner};
use rankfs_store::locks::Mutex;
use smallvec::{SmallVec, smallvec};
use tokio::{
    runtime::Handle,
    sync::{Notify, Semaphore},
    task::yield_now,
};

use super::{
    load::{Meter, Percent, WINDOW},
    long_spin::LongSpin,
};
use crate::{
    clock,
    driver::{
        borrow::{self, Borrowed, Used},
        link::Link,
    },
};

const LONGEST_SPIN: Duration = Duration::from_micros(60);
/// For an answer on a borrowed connection. If answers take longer, a hand-over adds little to them.
const LONGEST_LISTENING: Duration = Duration::from_micros(500);
const LISTENERS_LOST_CORE: Duration = Duration::from_micros(200);
/// How many connections may have bulk work done between two looks at all the sockets.
const BULK_PER_ROUND: usize = 4;

pub struct IoThread {
    pub runtime: Handle,
    /// Connections that have something to send.
    to_flush: Mutex<Vec<Arc<Link>>>,
    has_flushes: AtomicBool,
    /// It will look at `to_flush` before it sleeps.
    awake: AtomicBool,
    wakeup: Notify,
    bulk: Semaphore,
    load: AtomicU32,
    measured_at: AtomicU64,
}

/// What only the thread itself knows.
struct Local {
    thread: &'static IoThread,
    idle_since: Option<Instant>,
    spinner: Spinner,
    spin: Option<Spin>,
    long_spin: LongSpin,
    listener: Spinner,
    listening: Option<Listening>,
    meter: Meter,
    last_served: Option<Conn>,
}

struct Listening {
    borrowed: Borrowed,
    spin: Spin,
}

thread_local! {
    static OWN: RefCell<Option<Local>> = const { RefCell::new(None) };
}

/// Makes now all the variables of this thread that a call through a driver can need.
pub fn prepare_caller() {
    OWN.with(|_| ());
    borrow::prepare_thread();
    crate::transport::wire::prepare_thread();
}

fn with_own<R>(act: impl FnOnce(&mut Local) -> R) -> Option<R> {
    OWN.with_borrow_mut(|own| own.as_mut().map(act))
}

type Links = SmallVec<[Arc<Link>; 4]>;

/// Connections for their own threads to flush, which have their keys and sockets in cache.
#[derive(Default)]
pub struct FlushBatch(Vec<(&'static IoThread, Links)>);

impl FlushBatch {
    pub fn add(&mut self, thread: &'static IoThread, link: Arc<Link>) {
        match self.0.iter_mut().find(|(other, _)| ptr::eq(*other, thread)) {
            Some((_, links)) => links.push(link),
            None => self.0.push((thread, smallvec![link])),
        }
    }

    pub fn send(self) {
        self.0.into_iter().for_each(|(thread, links)| thread.queue_flushes(links));
    }
}

/// While one is written to, the next is prefetched.
pub fn flush_all(links: &[Arc<Link>]) {
    let mut ahead = links.iter().map(prefetch_shared);
    ahead.next();
    for link in links {
        ahead.next();
        link.flush();
    }
}

pub struct MoveOffer {
    pub thread: &'static IoThread,
    /// The thread serves other connections too.
    pub is_shared: bool,
}

/// Has the caller's runtime, which must be of one thread, spin briefly for replies before it sleeps.
pub fn spin_before_sleeping() {
    tokio::spawn(IoThread::new(Handle::current()).run());
}

/// Has the calling thread read a [borrowed](crate::driver::borrow) connection until an answer comes there, or other work does.
/// Nothing is borrowed if such waits have not paid lately, or if the caller is the connection's own thread.
pub fn listen(home: &'static IoThread, used: &Used) {
    with_own(|own| {
        if !ptr::eq(own.thread, home) && own.listening.is_none() {
            let begin = |spin| Some(Listening { borrowed: Borrowed::new(used)?, spin });
            own.listening = own.listener.begin().and_then(begin);
            own.thread.wake();
        }
    });
}

/// Says whether the thread was listening.
fn go_on_listening() -> bool {
    // What it receives is delivered at once, and that may want to listen again.
    let Some(mut listening) = with_own(|own| own.listening.take()).flatten() else { return false };
    let has_answer = listening.borrowed.receive();
    with_own(|own| {
        if own.listener.goes_on(&mut listening.spin, has_answer) {
            own.listening = Some(listening);
        } else if has_answer {
            own.end_wait();
        }
    });
    true
}

/// Says that a socket has had something for this thread.
pub fn note_work() {
    with_own(|own| {
        // The answer must not wait behind that work.
        own.listening = None;
        own.end_wait();
        if !own.thread.awake.load(Relaxed) {
            own.thread.wake();
        }
        own.thread.flush_queued();
    });
}

/// Thousands of connections may want bulk work at once. They wait here, and not in the runtime's queue ahead of all others.
pub async fn await_turn_for_bulk() {
    if let Some(thread) = IoThread::current() {
        let _turn = thread.bulk.acquire().await;
        yield_now().await;
    }
}

impl Local {
    fn end_wait(&mut self) {
        let now = clock::instant();
        let waited = self.idle_since.take().map_or(Duration::ZERO, |since| now - since);
        if let Some(mut spin) = self.spin.take() {
            self.spinner.goes_on(&mut spin, true);
        }
        self.long_spin.note_work();
        if let Some(load) = self.meter.count(now, waited) {
            self.thread.load.store(load, Relaxed);
            self.thread.measured_at.store(now.0, Relaxed);
        }
    }

    /// Flushes the connections that are queued, and says whether to stay awake.
    fn poll(&mut self) -> bool {
        if self.thread.has_flushes.load(Relaxed) {
            self.end_wait();
            self.thread.flush_queued();
        }
        if self.idle_since.is_none() {
            (self.idle_since, self.spin) = (Some(clock::instant()), self.spinner.begin());
        } else {
            self.spin.take_if(|spin| !self.spinner.goes_on(spin, false));
        }
        self.spin.is_some() || self.long_spin.goes_on()
    }
}

impl IoThread {
    /// It lasts as long as the process, so that naming it costs no shared count.
    pub fn new(runtime: Handle) -> &'static IoThread {
        Box::leak(Box::new(IoThread {
            runtime,
            to_flush: Mutex::default(),
            has_flushes: AtomicBool::new(false),
            awake: AtomicBool::new(false),
            wakeup: Notify::new(),
            bulk: Semaphore::new(BULK_PER_ROUND),
            load: AtomicU32::new(0),
            measured_at: AtomicU64::new(0),
        }))
    }

    /// The calling thread's, if it is one.
    pub fn current() -> Option<&'static IoThread> {
        with_own(|own| own.thread)
    }

    /// Runs for ever on the thread that this stands for.
    pub async fn run(&'static self) {
        let meter = Meter::default();
        OWN.set(Some(Local {
            thread: self,
            idle_since: None,
            spinner: Spinner::new(LONGEST_SPIN),
            spin: None,
            long_spin: LongSpin::new(),
            listener: Spinner::new(LONGEST_LISTENING).with_lost_core(LISTENERS_LOST_CORE),
            listening: None,
            meter,
            last_served: None,
        }));
        loop {
            while go_on_listening() | (with_own(Local::poll) == Some(true)) {
                // This makes the runtime look at its sockets without blocking.
                yield_now().await;
            }
            self.awake.store(false, SeqCst);
            if !self.has_flushes.load(SeqCst) {
                self.wakeup.notified().await;
            }
            self.awake.store(true, SeqCst);
        }
    }

    fn queue_flushes(&self, links: Links) {
        self.to_flush.lock().extend(links);
        self.has_flushes.store(true, SeqCst);
        if !self.awake.load(SeqCst) {
            self.wake();
        }
    }

    fn wake(&self) {
        if !self.awake.swap(true, SeqCst) {
            self.wakeup.notify_one();
        }
    }

    fn flush_queued(&self) {
        if self.has_flushes.load(Relaxed) && self.has_flushes.swap(false, SeqCst) {
            let links = mem::take(&mut *self.to_flush.lock());
            flush_all(&links);
        }
    }

    pub fn load(&self) -> Percent {
        let is_old = clock::instant() - Instant(self.measured_at.load(Relaxed)) > 2 * WINDOW;
        if is_old && !self.awake.load(Relaxed) { 0 } else { self.load.load(Relaxed) }
    }

    /// Now and then, the calling thread may let go of a connection that it has just served.
    pub fn offer_to_move(conn: Conn) -> Option<MoveOffer> {
        with_own(|own| {
            let is_shared = own.last_served.replace(conn).is_some_and(|last| last != conn);
            own.meter.moves = own.meter.moves.checked_sub(1)?;
            Some(MoveOffer { thread: own.thread, is_shared })
        })?
    }

    /// Makes no more offers until the load has been measured again.
    pub fn stop_moving() {
        with_own(|own| own.meter.moves = 0);
    }
}
