//! Time as an argument, and the timers that the promises rest on.
//!
//! The one timing assumption: over any interval, no two monotonic clocks differ in rate by more than
//! [`DRIFT_PERCENT`]. Wall clocks only stamp files, and may jump freely.

use std::{
    ops::{Add, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

pub const DRIFT_PERCENT: u32 = 5;

/// A holder may say what it knew up to this long after it sent its last successful append, or a write
/// to one of its fences that was not refused.
pub const HOLDER_LEASE: Duration = Duration::from_millis(500);
/// A client may use what a rank has leased to it for this long after it sent the last query that the rank has
/// answered. So this is also how long a dead client can hold up a change.
pub const CACHE_LEASE: Duration = Duration::from_secs(1);
/// How long a change of a file waits for another node to drop its pages.
pub const RECALL_PATIENCE: Duration = Duration::from_secs(1);
/// Behind a slow store every answer comes too late for that, so the rank's renewals then grant this instead.
pub const SLOW_STORE_CACHE_LEASE: Duration = Duration::from_secs(10);
/// From a change's sending to its first deadline. A killed job stays for up to this long, and a change that waits for longer
/// costs one more trip.
pub const CHANGE_LIFETIME: Duration = Duration::from_secs(2);
/// How often a session says that it lives, even if it has nothing to ask.
pub const RENEW_EVERY: Duration = Duration::from_secs(3);
/// How seldom it does so at most while it rests. A connection that has been silent for 37 s is closed, so this leaves slack.
pub const LONGEST_REST: Duration = Duration::from_secs(24);
/// After this much of its own silence, a session is evicted as soon as somebody waits for what it holds.
pub const EVICT_AFTER: Duration = Duration::from_secs(45);
/// After this much it is evicted in any case. Until then a dead client only puts off the freeing of deleted files.
pub const EVICT_REGARDLESS_AFTER: Duration = Duration::from_secs(600);

/// A client's connection breaks once the far machine has acknowledged nothing for this long. Its kernel does
/// that however busy the daemon is, so a connection that stands leads to a daemon that is merely slow.
pub const PATH_TIMEOUT: Duration = Duration::from_secs(8);

/// How long to wait, to be sure that `lease` has run out on another machine's clock.
pub fn outwait(lease: Duration) -> Duration {
    lease * (100 + DRIFT_PERCENT) / 100
}

/// A store that answers within this long is only slow: everything works, and nobody is deposed for it.
pub const SLOWEST_STORE: Duration = Duration::from_secs(5);

/// How long the store has been taking, for timers that must tell a slow store from a silent one.
#[derive(Clone, Copy, Debug, Default)]
pub struct Latency([Duration; 2]);

impl Latency {
    pub fn record(&mut self, took: Duration) {
        self.0 = [self.0[1], took];
    }

    /// The quicker of the last two operations, so that one stall does not make the store count as slow.
    pub fn usual(&self) -> Duration {
        self.0[0].min(self.0[1]).min(SLOWEST_STORE)
    }
}

/// Nanoseconds on one process's monotonic clock, which runs on while the process or machine sleeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Instant {
    pub const NEVER: Instant = Instant(u64::MAX);

    /// Never earlier than the clock's beginning.
    pub fn minus(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_sub(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;
    fn add(self, duration: Duration) -> Instant {
        Instant(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Instant) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// Wall-clock time since 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp {
    pub seconds: i64,
    pub nanos: u32,
}

impl Timestamp {
    /// By less than a second.
    pub fn earlier_by(self, nanos: u32) -> Timestamp {
        match self.nanos.checked_sub(nanos) {
            Some(nanos) => Timestamp { nanos, ..self },
            None => Timestamp {
                seconds: self.seconds.saturating_sub(1),
                nanos: self.nanos + 1_000_000_000 - nanos,
            },
        }
    }

    /// A microsecond later. Programs that keep times as floats, as Python does, cannot see a much smaller step. With a
    /// much larger one, the times of a busy directory would run ahead of the clock.
    pub fn next(self) -> Timestamp {
        match self.nanos.saturating_add(1000) {
            nanos @ ..1_000_000_000 => Timestamp { nanos, ..self },
            nanos => Timestamp { seconds: self.seconds.saturating_add(1), nanos: nanos % 1_000_000_000 },
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    pub instant: Instant,
    pub wall: Timestamp,
}
