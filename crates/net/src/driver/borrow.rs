//! A thread that has sent a request reads the answer itself.
//!
//! Otherwise the answer would wake the connection's own thread, which would wake the one that waits. Each of those takes longer
//! than a round trip on a good network, and the code then runs with cold caches. So the sender *borrows* the connection for a
//! moment. It delivers whatever arrives there, in order, just as the connection's task would.

use std::{
    cell::{Cell, RefCell},
    pin::Pin,
    sync::{
        Arc,
        atomic::{
            AtomicBool,
            Ordering::{Acquire, Release},
        },
    },
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use rankfs_proto::machine::Machine;
use rankfs_spinner::Spinner;

use super::{connection, link::Link, shared::Shared};

/// A change takes two round trips. This is enough for those at 0.3 ms each.
const LONGEST_WAIT: Duration = Duration::from_micros(800);
/// Delivering an answer and going on with its call takes less than this.
const LOST_CORE: Duration = Duration::from_micros(300);

thread_local! {
    /// Whether this thread wants to know where it sends.
    static IS_WATCHING: Cell<bool> = const { Cell::new(false) };
    static LAST_USED: RefCell<Option<Used>> = const { RefCell::new(None) };
    static WAITER: (Arc<Woken>, Spinner) = (Arc::default(), Spinner::new(LONGEST_WAIT).with_lost_core(LOST_CORE));
}

pub fn prepare_thread() {
    LAST_USED.with(|_| ());
    WAITER.with(|_| ());
}

#[derive(Default)]
struct Woken(AtomicBool);

impl Wake for Woken {
    fn wake(self: Arc<Self>) {
        self.0.store(true, Release);
    }
}

/// A connection, with the driver to which it belongs. One call may use several drivers.
#[derive(Clone)]
pub struct Used {
    pub driver: Arc<dyn Lender>,
    pub link: Arc<Link>,
}

pub trait Lender: Send + Sync {
    /// Says whether anything had arrived.
    fn receive(self: Arc<Self>, link: &Arc<Link>) -> bool;
}

impl<M: Machine + Send + 'static> Lender for Shared<M> {
    fn receive(self: Arc<Self>, link: &Arc<Link>) -> bool {
        connection::receive_as_borrower(&self, link)
    }
}

/// For a turn that is about to write to a connection.
pub fn note_use(used: impl FnOnce() -> Used) {
    if IS_WATCHING.get() {
        LAST_USED.set(Some(used()));
    }
}

/// Polls the work. If that sends a request through a driver, the calling thread waits for the answer, for less than a millisecond
/// and only while such waits pay. None if the work must go on elsewhere, which then has to poll it anew.
pub fn await_here<T>(
    mut work: Pin<&mut impl Future<Output = T>>,
    is_wanted_elsewhere: impl Fn() -> bool,
) -> Option<T> {
    WAITER.with(|(woken, spinner)| {
        let waker = Waker::from(woken.clone());
        // With no connection if it had better go on as a task. Work that has woken itself asks for that, as it must to start a thread.
        let mut advance = || {
            woken.0.swap(false, Acquire);
            IS_WATCHING.set(true);
            let polled = work.as_mut().poll(&mut Context::from_waker(&waker));
            IS_WATCHING.set(false);
            (polled, LAST_USED.take().filter(|_| !woken.0.load(Acquire)))
        };
        let mut used = match advance() {
            (Poll::Ready(done), _) => return Some(done),
            (Poll::Pending, used) => used.filter(|_| !is_wanted_elsewhere())?,
        };
        let mut borrowed = None;
        // The inner None ends the wait with no result.
        let look = || {
            if borrowed.is_none() {
                borrowed = Borrowed::new(&used);
            }
            _ = borrowed.as_ref().map(Borrowed::receive);
            if !woken.0.load(Acquire) {
                return is_wanted_elsewhere().then_some(None);
            }
            match advance() {
                (Poll::Ready(done), _) => Some(Some(done)),
                (Poll::Pending, None) => Some(None),
                (Poll::Pending, Some(next)) => {
                    borrowed.take_if(|_| !Arc::ptr_eq(&used.link, &next.link));
                    used = next;
                    None
                }
            }
        };
        spinner.spin(look).flatten()
    })
}

/// While it lasts, small arrivals do not wake the connection's own thread.
pub struct Borrowed(Used);

impl Borrowed {
    /// None if another thread has it.
    pub fn new(used: &Used) -> Option<Borrowed> {
        let wire = used.link.wire().filter(|_| !used.link.is_borrowed.swap(true, Acquire))?;
        wire.set_quiet(true);
        Some(Borrowed(used.clone()))
    }

    /// Says whether anything had arrived.
    pub fn receive(&self) -> bool {
        self.0.driver.clone().receive(&self.0.link)
    }
}

impl Drop for Borrowed {
    /// The kernel wakes the connection's own thread for whatever is left.
    fn drop(&mut self) {
        self.0.link.wire().inspect(|wire| wire.set_quiet(false));
        self.0.link.is_borrowed.store(false, Release);
    }
}
