//! The readers that are ordinary threads.
//!
//! Every request wakes every thread that sleeps on the device. So only the first sleeper ever does, and only while it is on duty.
//! It goes off duty when pollers are reading, since it would be woken for each request only to find it gone. The others are
//! called when requests queue up, and go off duty as soon as they find none.

use std::{
    sync::{
        OnceLock,
        atomic::{
            AtomicBool, AtomicU32,
            Ordering::{Relaxed, SeqCst},
        },
    },
    thread::{self, Thread},
    time::Duration,
};

use crossbeam_utils::CachePadded;
use rankfs_spinner::Spinner;

use super::{
    Readers,
    poller::Home,
    progress::{Phase, Progress},
};
use crate::{Request, session::Server};

/// Enough for a program to wake, and to make its next call.
const LONGEST_SPIN: Duration = Duration::from_micros(150);
/// Another sleeper is called when this many requests in a row have been waiting behind another caller's.
const BACKLOG: u32 = 4;
/// For so many of the supervisor's ticks after a request whose caller can have no poller, the first stays on duty.
const TICKS_WANTED: u32 = 2;

pub struct Sleepers {
    all: Box<[CachePadded<Sleeper>]>,
    ticks_wanted: CachePadded<AtomicU32>,
    /// The supervisor has called the first to a request that no poller was there to read.
    is_rescuing: AtomicBool,
}

#[derive(Default)]
struct Sleeper {
    thread: OnceLock<Thread>,
    is_off_duty: AtomicBool,
    progress: Progress,
}

impl Sleeper {
    /// False if it was on duty already.
    fn call(&self) -> bool {
        let was_off = self.is_off_duty.load(SeqCst) && self.is_off_duty.swap(false, SeqCst);
        self.thread.get().filter(|_| was_off).inspect(|thread| thread.unpark());
        was_off
    }
}

impl Sleepers {
    pub fn new(count: usize) -> Sleepers {
        let all = (0..count).map(|_| CachePadded::default()).collect();
        Sleepers { all, ticks_wanted: CachePadded::default(), is_rescuing: false.into() }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn progress(&self) -> impl Iterator<Item = &Progress> {
        self.all.iter().map(|sleeper| &sleeper.progress)
    }

    pub fn call_first(&self) {
        self.all[0].call();
    }

    /// For a caller that can have no poller. Its next request must not wait for another's caller to make one.
    pub fn keep_first(&self) {
        if self.ticks_wanted.load(Relaxed) != TICKS_WANTED {
            self.ticks_wanted.store(TICKS_WANTED, Relaxed);
        }
        self.call_first();
    }

    /// For the supervisor, at each of its ticks.
    pub fn tick(&self, is_any_poller_reading: bool, has_request: impl FnOnce() -> bool) {
        _ = self.ticks_wanted.fetch_update(Relaxed, Relaxed, |ticks| ticks.checked_sub(1));
        if !is_any_poller_reading && self.all[0].is_off_duty.load(SeqCst) {
            self.is_rescuing.store(has_request(), Relaxed);
            self.call_first();
        }
    }
}

impl Readers {
    pub(super) fn run_sleeper(&self, index: usize, server: &Server) {
        let (sleepers, own, is_first) = (&self.sleepers, &self.sleepers.all[index], index == 0);
        own.thread.get_or_init(thread::current);
        let (mut buffer, spinner) = (self.new_buffer(), Spinner::new(LONGEST_SPIN));
        let (mut backlog, mut last_caller, mut was_woken) = (0, 0, false);
        while !self.has_ended() {
            own.progress.begin_round();
            let is_rescuing = is_first && sleepers.is_rescuing.swap(false, Relaxed);
            let Some(request) =
                self.read(server, &mut buffer).and_then(|length| Request::parse(&buffer[..length]))
            else {
                own.progress.enter(Phase::Resting);
                backlog = 0;
                // If the request that woke it is gone, another reader has it.
                if !is_first || was_woken && self.may_leave_it_to_pollers() {
                    self.go_off_duty(own, is_first);
                    was_woken = false;
                } else {
                    if spinner.spin(|| self.connection.has_request().then_some(())).is_none() {
                        self.connection.await_request();
                    }
                    was_woken = true;
                }
                continue;
            };
            let mut has_poller = false;
            match self.home_of(server, &request) {
                Home::Poller(poller, caller) if is_rescuing => self.note_starved(poller, caller),
                Home::Poller(..) => has_poller = true,
                Home::None => sleepers.keep_first(),
                Home::NotYet => {}
            }
            let is_another = request.pid() == 0 || request.pid() != last_caller;
            (last_caller, was_woken) = (request.pid(), false);
            backlog = if is_another && !has_poller { backlog + 1 } else { 0 };
            if backlog > BACKLOG {
                backlog = 0;
                sleepers.all.iter().any(|sleeper| sleeper.call());
            }
            own.progress.serve_all(server, &[Some(request)]);
            own.progress.enter(Phase::Resting);
            if has_poller && self.may_leave_it_to_pollers() {
                self.go_off_duty(own, is_first);
            }
        }
    }

    fn may_leave_it_to_pollers(&self) -> bool {
        self.armed.load(SeqCst) > 0 && self.sleepers.ticks_wanted.load(Relaxed) == 0
    }

    /// Returns when it has been called.
    fn go_off_duty(&self, own: &Sleeper, is_first: bool) {
        own.is_off_duty.store(true, SeqCst);
        // The last poller may have parked meanwhile, and found it still on duty. Then the supervisor will not look again.
        if is_first && self.armed.load(SeqCst) == 0 {
            own.call();
        }
        while own.is_off_duty.load(SeqCst) && !self.has_ended() {
            thread::park();
        }
    }
}
