//! Keeping a thread awake for what is about to come.
//!
//! Waking a thread can take several times as long as a request does, above all on a virtual machine. So a thread
//! that waits watches for a moment before it sleeps, for as long as that mostly works. It does not work when
//! cores are short, or when answers take a journal write.

use std::{
    sync::atomic::{AtomicI32, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

/// A watch that works earns one credit, and one that does not costs one.
const MAX_CREDIT: i32 = 16;
/// With no credit left, at least this many waits go unwatched before the next try.
const REST: i32 = 32;
/// A gap this long between two looks shows that another thread wanted the core. That halves the credit.
const LOST_CORE: Duration = Duration::from_micros(15);
/// A try may lose its core for a whole time slice. Then the rest is long enough to spread that this thinly.
const LOSS_PER_WAIT: Duration = Duration::from_micros(4);
const LONGEST_REST: i32 = 10_000;

pub struct Vigil {
    longest: Duration,
    /// Below zero it counts the rest. Threads may overwrite each other's updates, which does no harm.
    credit: AtomicI32,
}

pub(crate) struct Watch {
    credit: i32,
    looked: Instant,
    end: Instant,
}

impl Vigil {
    pub const fn new(longest: Duration) -> Vigil {
        Vigil { longest, credit: AtomicI32::new(0) }
    }

    /// Asks again and again until it gets something, or until the caller had better sleep.
    /// Between looks it offers its core, which the thread that it waits for may have been put on.
    pub fn watch<T>(&self, look: impl FnMut() -> Option<T>) -> Option<T> {
        self.watch_pausing(thread::yield_now, look)
    }

    pub(crate) fn watch_pausing<T>(&self, pause: fn(), mut look: impl FnMut() -> Option<T>) -> Option<T> {
        let mut watch = self.begin()?;
        loop {
            let found = look();
            if !self.goes_on(&mut watch, found.is_some()) {
                return found;
            }
            pause();
        }
    }

    /// None if this wait is to go unwatched.
    pub(crate) fn begin(&self) -> Option<Watch> {
        let credit = self.credit.load(Relaxed);
        if credit < 0 {
            self.credit.store(credit + 1, Relaxed);
            return None;
        }
        let now = Instant::now();
        Some(Watch { credit, looked: now, end: now + self.longest })
    }

    /// Follows each look, and says whether to look again.
    pub(crate) fn goes_on(&self, watch: &mut Watch, found: bool) -> bool {
        let now = Instant::now();
        let gap = now - std::mem::replace(&mut watch.looked, now);
        let credit = if now >= watch.end || gap >= LOST_CORE {
            fined(watch.credit, gap)
        } else if found {
            MAX_CREDIT.min(watch.credit + 1)
        } else {
            return true;
        };
        self.credit.store(credit, Relaxed);
        false
    }
}

fn fined(credit: i32, gap: Duration) -> i32 {
    match credit {
        0 => -(gap.div_duration_f32(LOSS_PER_WAIT) as i32).clamp(REST, LONGEST_REST),
        _ if gap >= LOST_CORE => credit / 2,
        _ => credit - 1,
    }
}

#[test]
fn watching_stops_when_nothing_comes_and_is_tried_again() {
    let (vigil, mut looks) = (Vigil::new(Duration::ZERO), 0);
    let mut looks_after = |waits| {
        for _ in 0..waits {
            vigil.watch(|| {
                looks += 1;
                None::<()>
            });
        }
        looks
    };
    assert_eq!(looks_after(1 + REST), 1);
    assert!(looks_after(LONGEST_REST) > 1);
}
