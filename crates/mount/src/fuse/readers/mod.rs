//! Which threads read the kernel's requests, on which cores, and whether they sleep.
//!
//! Waking a thread on another core costs far more than a request that the cache can answer. The kernel gives each
//! request to the reader that has slept longest, so the readers that are not needed must wait here, out of its sight.
//! A reader is in one of three states, of which the [`roster`] keeps count.
//!
//! - **On duty:** it serves any caller, from any core. The last one spins for a moment before it sleeps.
//! - **A [`follower`]:** it shares the core of one busy caller. [`following`] is what it does, and who supervises it.
//! - **Spare:** it waits for an order to be one of those.
//!
//! While followers serve all the callers, nobody is on duty: that reader would be woken for every request, only to find
//! it gone. A new caller's first request then waits until a follower next reads, or for two ticks of the supervisor.
//!
//! The FUSE library owns these threads and their loop. It calls us with each request, and reads the next when we return.

mod arrivals;
mod follower;
mod following;
mod roster;
mod scheduling;

use std::{
    cell::{Cell, OnceCell},
    io,
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed},
    },
    thread::{self, Thread},
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rankfs_net::Spinner;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::{
    arrivals::Arrivals,
    following::{Following, Stint},
    roster::{Order, Roster},
};

/// Enough for a program to wake, and to make its next call.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// Another reader is called when more than this many requests in a row have found the next one waiting.
const BACKLOG: u32 = 3;
const MAX_FOLLOWERS: usize = 64;

pub struct Readers {
    device: OwnedFd,
    roster: Mutex<Roster>,
    ordered: Condvar,
    /// How many readers on duty are in the kernel's `read`, or about to be.
    reading: AtomicUsize,
    backlog: AtomicU32,
    spinner: Spinner,
    following: Following,
    registered: AtomicUsize,
    arrivals: Arrivals,
    supervisor: OnceLock<Thread>,
}

/// What a thread must give back when its `read` has returned.
#[derive(Clone, Copy)]
enum Claim {
    None,
    /// Its place in [`Readers::reading`].
    Reading,
    /// The followers' turn to read.
    Turn,
}

thread_local! {
    /// The readers that this thread is one of, and its index among them.
    static OWN: OnceCell<(Arc<Readers>, usize)> = const { OnceCell::new() };
    static STINT: Cell<Option<Stint>> = const { Cell::new(None) };
    static CLAIM: Cell<Claim> = const { Cell::new(Claim::Reading) };
}

/// Call this before an operation starts a thread or a process, which would inherit a follower's class and core.
pub fn stop_following() {
    OWN.with(|own| own.get().map(|(readers, index)| readers.following.leave(*index)));
}

/// Runs work that may block on a thread that serves no requests.
#[allow(clippy::disallowed_methods, reason = "this is the replacement")]
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> tokio::task::JoinHandle<T> {
    stop_following();
    tokio::task::spawn_blocking(work)
}

impl Readers {
    /// How many threads should read: one for each core, which may have a caller to follow, and two more.
    pub fn wanted() -> usize {
        thread::available_parallelism().map_or(1, usize::from).min(MAX_FOLLOWERS) + 2
    }

    /// `count` threads must be about to read from the device.
    pub fn start(device: impl AsFd, count: usize, may_follow: bool) -> io::Result<Arc<Readers>> {
        let readers = Arc::new(Readers {
            device: device.as_fd().try_clone_to_owned()?,
            roster: Mutex::new(Roster::new(count)),
            ordered: Condvar::new(),
            reading: count.into(),
            backlog: 0.into(),
            spinner: Spinner::new(LONGEST_SPIN),
            following: Following::new(count, may_follow),
            registered: 0.into(),
            arrivals: Arrivals::new(count),
            supervisor: OnceLock::new(),
        });
        let supervised = readers.clone();
        let supervisor =
            thread::Builder::new().name("supervisor".into()).spawn(move || supervised.supervise())?;
        readers.supervisor.get_or_init(|| supervisor.thread().clone());
        Ok(readers)
    }

    /// Puts every reader on duty for good. Only by reading does one learn that the mount has ended, and the FUSE library
    /// passes on no unmount while any is waiting here.
    pub fn release_all(&self) {
        self.roster.lock().end();
        self.ordered.notify_all();
    }

    /// For a reader that has got a request. It may be called more than once.
    pub fn begin(&self) {
        match CLAIM.replace(Claim::None) {
            Claim::None => {}
            Claim::Reading => _ = self.reading.fetch_sub(1, Relaxed),
            Claim::Turn => self.following.end_turn(),
        }
    }

    /// Sends an answer to the thread `caller`, from that thread's own core if its follower can take it.
    pub fn reply(&self, caller: u32, send: impl FnOnce() + Send + 'static) {
        self.begin();
        match STINT.get().filter(|stint| stint.caller != caller).and_then(|_| self.following.of(caller)) {
            Some(follower) => follower.post(caller, Box::new(send)).unwrap_or_else(|send| send()),
            None => send(),
        }
    }

    /// For a reader that has dealt with a request of the thread `caller`. It returns when that reader should read another.
    pub fn pause(self: &Arc<Self>, caller: u32) {
        self.begin();
        let index =
            OWN.with(|own| own.get_or_init(|| (self.clone(), self.registered.fetch_add(1, Relaxed))).1);
        let _rest = self.arrivals.rest(index);
        let mut stint = match STINT.take() {
            Some(stint) => Some(self.note_served(stint, caller)),
            None if self.stays_on_duty(caller) => None,
            None => self.wait_for_order(index),
        };
        while let Some(own) = &mut stint {
            if self.wait_for_turn(own) {
                STINT.set(stint);
                return CLAIM.set(Claim::Turn);
            }
            self.end_stint(*own);
            stint = self.wait_for_order(index);
        }
        self.reading.fetch_add(1, Relaxed);
        CLAIM.set(Claim::Reading);
    }

    fn stays_on_duty(&self, caller: u32) -> bool {
        let has_request = self.has_request();
        let mut roster = self.roster.lock();
        self.consider_following(&mut roster, caller);
        // A follower needs no help with its own caller.
        let is_followed = self.following.of(caller).is_some();
        if has_request && !is_followed {
            if self.backlog.fetch_add(1, Relaxed) >= BACKLOG {
                self.backlog.store(0, Relaxed);
                self.notify_if(roster.call_another());
            }
            return true;
        }
        self.backlog.store(0, Relaxed);
        if roster.relieve(is_followed) {
            return false;
        }
        drop(roster);
        self.spinner.spin(|| self.has_request().then_some(()));
        true
    }

    /// For a spare reader. None: it is on duty.
    fn wait_for_order(&self, index: usize) -> Option<Stint> {
        let mut roster = self.roster.lock();
        loop {
            match roster.next_order() {
                Some(Order::Duty) => return None,
                Some(Order::Follow(caller)) => {
                    match MutexGuard::unlocked(&mut roster, || self.following.move_to(index, caller)) {
                        Some(stint) => {
                            drop(roster);
                            return Some(self.begin_stint(stint));
                        }
                        None => roster.end_following(caller),
                    }
                }
                None => self.ordered.wait(&mut roster),
            }
        }
    }

    fn notify_if(&self, has_new_order: bool) {
        if has_new_order {
            self.ordered.notify_one();
        }
    }

    /// The mount's end counts too, so that the reader goes and finds it.
    fn has_request(&self) -> bool {
        self.poll(PollFlags::IN)
    }

    fn has_ended(&self) -> bool {
        self.poll(PollFlags::empty())
    }

    fn poll(&self, wanted: PollFlags) -> bool {
        poll(&mut [PollFd::new(&self.device, wanted)], Some(&Timespec::default())) == Ok(1)
    }
}
