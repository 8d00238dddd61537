//! Counting the sessions that say that their renewals are slow. Each is told the count, by which it knows an overfull
//! link here from a bad path of its own.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Instant, hash::HashSet};

/// Longer than a client pauses between its requests.
const PERIOD: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Delayed {
    in_this_period: HashSet<SessionNo>,
    in_the_last: usize,
    period_end: Instant,
}

impl Delayed {
    /// Returns the count.
    pub fn note(&mut self, session: SessionNo, now: Instant) -> u32 {
        if now >= self.period_end {
            let ended = std::mem::take(&mut self.in_this_period).len();
            self.in_the_last = if now < self.period_end + PERIOD { ended } else { 0 };
            self.period_end = now + PERIOD;
        }
        self.in_this_period.insert(session);
        self.count(now)
    }

    pub fn count(&self, now: Instant) -> u32 {
        let count = self.in_this_period.len().max(self.in_the_last);
        if now < self.period_end + PERIOD { count as u32 } else { 0 }
    }
}
