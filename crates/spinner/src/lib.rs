//! Spinning for a moment before sleeping, for as long as that pays.
//!
//! Waking a thread can take several times as long as a request does, above all on a virtual machine. So a thread
//! that expects work soon polls for it before it goes to sleep. That is wasted when cores are short, or when the work
//! comes late, as an answer does that needs a journal write. So a spinner keeps score. A spin that finds work earns a
//! credit and one that finds none costs one. With no credit left, the next waits go straight to sleep.

use std::{
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

const MAX_CREDIT: i32 = 16;
/// If two polls are this far apart, another thread has had the core in between. That halves the credit.
const LOST_CORE: Duration = Duration::from_micros(15);
/// Once the credit has run out, this many waits sleep at once, and then one spin is tried to see if it pays again.
const MIN_SKIPPED: i32 = 32;
const MAX_SKIPPED: i32 = 10_000;
/// That trial may lose its core for a whole time slice, which delays the work that it was waiting for. The longer
/// the delay was, the more waits are skipped before the next trial, so that trials cost each wait this much on average.
const TRIAL_COST_PER_WAIT: Duration = Duration::from_micros(4);

pub struct Spinner {
    longest: Duration,
    lost_core: Duration,
    /// A yield that takes this long ends the credit.
    long_yield: Duration,
    /// If it is negative, that many waits are still to be skipped. Threads may overwrite each other's updates, which
    /// does no harm.
    credit: AtomicI32,
}

/// One spin that is under way.
pub struct Spin {
    credit: i32,
    polled_at: Instant,
    deadline: Instant,
    /// How long its last yield took.
    yielded_for: Duration,
}

impl Spin {
    /// For between two polls, because the thread that it waits for may have been put on the same core.
    pub fn give_way(&mut self) {
        let began = Instant::now();
        thread::yield_now();
        self.yielded_for = began.elapsed();
    }
}

impl Spinner {
    pub const fn new(longest: Duration) -> Spinner {
        Spinner { longest, lost_core: LOST_CORE, long_yield: Duration::MAX, credit: AtomicI32::new(0) }
    }

    /// For a thread that does some work between its polls, so that only a longer gap shows the loss of its core.
    ///
    /// If that gap lies within a yield, cores are short for sure. What has come meanwhile would have woken a sleeper, and has
    /// now waited for longer than all the credit's spins have saved. So none is left.
    pub const fn with_lost_core(mut self, gap: Duration) -> Spinner {
        (self.lost_core, self.long_yield) = (gap, gap);
        self
    }

    /// Polls until it gets something, or until the caller had better sleep. It yields between polls.
    pub fn spin<T>(&self, poll: impl FnMut() -> Option<T>) -> Option<T> {
        self.spin_with(Spin::give_way, poll)
    }

    pub fn spin_with<T>(&self, pause: fn(&mut Spin), mut poll: impl FnMut() -> Option<T>) -> Option<T> {
        let mut spin = self.begin()?;
        loop {
            let found = poll();
            if !self.goes_on(&mut spin, found.is_some()) {
                return found;
            }
            pause(&mut spin);
        }
    }

    /// None if this wait is to sleep at once.
    pub fn begin(&self) -> Option<Spin> {
        let credit = self.credit.load(Relaxed);
        if credit < 0 {
            self.credit.store(credit + 1, Relaxed);
            return None;
        }
        let now = Instant::now();
        Some(Spin { credit, polled_at: now, deadline: now + self.longest, yielded_for: Duration::ZERO })
    }

    /// Call it after each poll. It says whether to poll again, and settles the score when the spin ends.
    pub fn goes_on(&self, spin: &mut Spin, found: bool) -> bool {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut spin.polled_at, now);
        let credit = if spin.yielded_for >= self.long_yield {
            credit_after_failure(0, gap, true)
        } else if now >= spin.deadline || gap >= self.lost_core {
            credit_after_failure(spin.credit, gap, gap >= self.lost_core)
        } else if found {
            MAX_CREDIT.min(spin.credit + 1)
        } else {
            return true;
        };
        self.credit.store(credit, Relaxed);
        false
    }
}

fn credit_after_failure(credit: i32, gap: Duration, has_lost_core: bool) -> i32 {
    match credit {
        0 => -(gap.div_duration_f32(TRIAL_COST_PER_WAIT) as i32).clamp(MIN_SKIPPED, MAX_SKIPPED),
        _ if has_lost_core => credit / 2,
        _ => credit - 1,
    }
}

#[test]
fn spinning_stops_when_nothing_comes_and_is_tried_again() {
    let (spinner, mut polls) = (Spinner::new(Duration::ZERO), 0);
    let mut polls_after = |waits| {
        for _ in 0..waits {
            spinner.spin(|| {
                polls += 1;
                None::<()>
            });
        }
        polls
    };
    assert_eq!(polls_after(1 + MIN_SKIPPED), 1);
    assert!(polls_after(MAX_SKIPPED) > 1);
}

#[test]
fn one_long_yield_ends_all_credit_and_a_long_piece_of_work_does_not() {
    let slice = Duration::from_millis(3);
    let spins_on_after = |yielded_for| {
        let spinner = Spinner::new(Duration::from_secs(3600)).with_lost_core(slice / 10);
        spinner.credit.store(MAX_CREDIT, Relaxed);
        let mut spin = spinner.begin().unwrap();
        (spin.polled_at, spin.yielded_for) = (spin.polled_at - slice, yielded_for);
        spinner.goes_on(&mut spin, true);
        spinner.begin().is_some()
    };
    assert_eq!([spins_on_after(Duration::ZERO), spins_on_after(slice)], [true, false]);
}
