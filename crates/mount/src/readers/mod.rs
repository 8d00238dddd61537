//! Which threads read the kernel's requests, on which cores, and whether they sleep.
//!
//! Waking a thread on another core costs far more than a request that the cache can answer. The kernel gives each
//! request to the reader that has slept longest, so the readers that are not needed must wait here, out of its sight.
//! A reader is in one of three states, of which the [`roster`] keeps count.
//!
//! - **On duty:** it serves any caller, from any core. The last one spins for a moment before it sleeps.
//! - **A [`follower`]:** it shares the core of one busy caller, and serves mostly that one.
//! - **Spare:** it waits for an order to be one of those.
//!
//! While followers serve all the callers, nobody is on duty: that reader would be woken for every request, only to find
//! it gone. A new caller's first request then waits until a follower next reads, or for two ticks of the supervisor.

mod follower;
mod roster;
mod scheduling;

use std::{
    cell::{Cell, OnceCell},
    io,
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicBool, AtomicU32, AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, Thread},
    time::{Duration, Instant},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rankfs_net::Spinner;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use self::{
    follower::{Check, Follower},
    roster::{Order, Roster},
    scheduling::Cores,
};
use crate::process::UNSEEN;

/// Enough for a program to wake, and to make its next call.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// Another reader is called when more than this many requests in a row have found the next one waiting.
const BACKLOG: u32 = 3;
/// How often the supervisor checks the followers, and how long one of them waits for a request.
const TICK: Duration = Duration::from_millis(1);
/// With no followers, the supervisor only looks whether the mount has ended.
const IDLE_TICK: Duration = Duration::from_millis(100);
/// A stall that keeps a request waiting costs about as much time as following saves on this many requests.
const REQUESTS_WORTH_A_STALL: u64 = 64;
/// After each such loss beyond the first few in a row, following is suspended for twice as many ticks.
const FREE_LOSSES: u32 = 3;
const LONGEST_SUSPENSION: u32 = 512;

pub struct Readers {
    device: OwnedFd,
    roster: Mutex<Roster>,
    ordered: Condvar,
    /// How many readers on duty are in the kernel's `read`, or about to be.
    reading: AtomicUsize,
    backlog: AtomicU32,
    spinner: Spinner,
    /// None if readers never follow.
    cores: Option<Cores>,
    followers: Box<[Follower]>,
    registered: AtomicUsize,
    is_following_suspended: AtomicBool,
    supervisor: OnceLock<Thread>,
    has_ended: AtomicBool,
}

thread_local! {
    /// The readers that this thread is one of, and its index among them.
    static OWN: OnceCell<(Arc<Readers>, usize)> = const { OnceCell::new() };
    static FOLLOWED: Cell<Option<u32>> = const { Cell::new(None) };
    /// Whether this thread is counted in [`Readers::reading`].
    static IS_READING: Cell<bool> = const { Cell::new(true) };
}

/// Call this before an operation starts a thread or a process, which would inherit a follower's class and core.
pub fn stop_following() {
    OWN.with(|own| {
        if let Some((readers, index)) = own.get()
            && let Some(cores) = &readers.cores
        {
            readers.followers[*index].leave(cores);
        }
    });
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
        thread::available_parallelism().map_or(1, usize::from).min(64) + 2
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
            cores: may_follow.then(Cores::if_class_can_change).flatten(),
            followers: (0..count).map(|_| Follower::default()).collect(),
            registered: 0.into(),
            is_following_suspended: false.into(),
            supervisor: OnceLock::new(),
            has_ended: false.into(),
        });
        let supervised = readers.clone();
        let supervisor =
            thread::Builder::new().name("supervisor".into()).spawn(move || supervised.supervise())?;
        readers.supervisor.get_or_init(|| supervisor.thread().clone());
        Ok(readers)
    }

    /// For a reader that has got a request.
    pub fn begin(&self) {
        if IS_READING.replace(false) {
            self.reading.fetch_sub(1, Relaxed);
        }
    }

    /// For a reader that has dealt with a request of the thread `caller`. It returns when that reader should read another.
    pub fn pause(self: &Arc<Self>, caller: u32) {
        self.begin();
        let index =
            OWN.with(|own| own.get_or_init(|| (self.clone(), self.registered.fetch_add(1, Relaxed))).1);
        let follower = &self.followers[index];
        let mut is_spare = match FOLLOWED.get() {
            Some(followed) => {
                self.note_served_by_follower(follower, followed, caller);
                false
            }
            None => !self.stays_on_duty(caller),
        };
        loop {
            if is_spare {
                self.wait_for_order(follower);
            }
            let Some(followed) = FOLLOWED.get() else { break };
            if self.wait_as_follower(follower) {
                return;
            }
            stop_following();
            FOLLOWED.set(None);
            self.roster.lock().end_following(followed);
            is_spare = true;
        }
        IS_READING.set(true);
        self.reading.fetch_add(1, Relaxed);
    }

    fn stays_on_duty(&self, caller: u32) -> bool {
        let has_request = self.has_request();
        let mut roster = self.roster.lock();
        self.count_request(&mut roster, caller);
        // A follower needs no help with its own caller.
        let is_followed = roster.is_followed(caller);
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

    fn note_served_by_follower(&self, follower: &Follower, followed: u32, caller: u32) {
        match &self.cores {
            Some(cores) if caller == followed => follower.note_served(cores, caller),
            // The kernel's own requests, such as releases, keep nobody waiting.
            _ if caller == UNSEEN => {}
            _ => {
                let mut roster = self.roster.lock();
                if !roster.is_followed(caller) {
                    self.notify_if(roster.call_one());
                    self.count_request(&mut roster, caller);
                }
            }
        }
    }

    fn count_request(&self, roster: &mut MutexGuard<Roster>, caller: u32) {
        if self.cores.is_some() && !self.is_following_suspended.load(Relaxed) {
            self.notify_if(roster.count_request(caller, Instant::now()));
        }
    }

    fn notify_if(&self, has_new_order: bool) {
        if has_new_order {
            self.ordered.notify_one();
        }
    }

    /// Returns when the thread is on duty, or has become a follower.
    fn wait_for_order(&self, follower: &Follower) {
        let mut roster = self.roster.lock();
        while !self.has_ended.load(SeqCst) {
            match (roster.next_order(), &self.cores) {
                (Some(Order::Follow(caller)), Some(cores)) => {
                    if MutexGuard::unlocked(&mut roster, || follower.begin(cores, caller)) {
                        roster.note_arrival(caller);
                        drop(roster);
                        FOLLOWED.set(Some(caller));
                        self.supervisor.get().inspect(|supervisor| supervisor.unpark());
                        return cores.enter_idle_class();
                    }
                    roster.end_following(caller);
                }
                (Some(_), _) => return,
                (None, _) => self.ordered.wait(&mut roster),
            }
        }
    }

    /// Says whether there is a request to read. If not, its time as a follower is over.
    ///
    /// It waits in `poll` and not in `read`, because a request wakes every thread in `poll` and only the first in `read`,
    /// which might be the follower of another core.
    fn wait_as_follower(&self, follower: &Follower) -> bool {
        while !follower.is_evicted() && self.wait_for_request(TICK) && !follower.is_evicted() {
            // A reader on duty can become a spare one only by serving a request, so it must have this one.
            if self.reading.load(Relaxed) == 0 {
                return true;
            }
            thread::yield_now();
        }
        false
    }

    fn supervise(&self) {
        let (mut losses, mut suspended_for, mut is_idle) = (0, 0u32, true);
        loop {
            if is_idle {
                thread::park_timeout(IDLE_TICK);
            } else {
                thread::sleep(TICK);
            }
            let (mut is_any_serving, mut is_any_leaving) = (false, false);
            for check in self.cores.iter().flat_map(|cores| self.followers.iter().map(|it| it.check(cores))) {
                match check {
                    Check::Stalled(REQUESTS_WORTH_A_STALL..) => losses = 0,
                    Check::Stalled(_) if self.has_request() => {
                        losses += 1;
                        if losses > FREE_LOSSES {
                            suspended_for = 2u32.saturating_pow(losses - FREE_LOSSES).min(LONGEST_SUSPENSION);
                        }
                    }
                    _ => {}
                }
                is_any_serving |= check == Check::Serving;
                is_any_leaving |= matches!(check, Check::Stalled(_) | Check::Leaving);
            }
            // The lock's holder may be a starved follower, which only a later tick can rescue.
            if is_any_leaving && let Some(mut roster) = self.roster.try_lock() {
                self.notify_if(roster.call_one());
            }
            suspended_for = suspended_for.saturating_sub(1);
            self.is_following_suspended.store(suspended_for > 0, Relaxed);
            is_idle = !is_any_serving && !is_any_leaving && suspended_for == 0;
            if is_idle && self.poll(PollFlags::empty(), Duration::ZERO) {
                // Only by reading does a spare thread learn of that.
                let _roster = self.roster.lock();
                self.has_ended.store(true, SeqCst);
                self.ordered.notify_all();
                return;
            }
        }
    }

    fn has_request(&self) -> bool {
        self.wait_for_request(Duration::ZERO)
    }

    /// The mount's end counts too, so that the reader goes and finds it.
    fn wait_for_request(&self, patience: Duration) -> bool {
        self.poll(PollFlags::IN, patience)
    }

    fn poll(&self, wanted: PollFlags, patience: Duration) -> bool {
        let patience = Timespec::try_from(patience).expect("it is short");
        poll(&mut [PollFd::new(&self.device, wanted)], Some(&patience)) == Ok(1)
    }
}
