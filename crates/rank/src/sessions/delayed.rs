//! Counting the sessions that say that their renewals are slow. Each is told the count, by which it knows an overfull
//! link here from a bad path of its own.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    hash::HashSet,
    session::{LEAST_DELAYED_CROWD, ToClient},
};

/// Longer than a client pauses between its requests.
const PERIOD: Duration = Duration::from_secs(4);
/// A holder that is this late for its timer has stood still. The renewals that came meanwhile are through after as long
/// again, or the second time at most.
const STALL: Duration = Duration::from_millis(100);
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Delayed {
    in_this_period: HashSet<SessionNo>,
    in_the_last: usize,
    period_end: Instant,
    caught_up_at: Instant,
}

impl super::Sessions {
    /// Fewer never pause.
    pub fn are_many(&self) -> bool {
        self.sessions.len() >= LEAST_DELAYED_CROWD as usize
    }
}

impl Delayed {
    /// Takes how far the rank's timer is overdue.
    pub fn note_lateness(&mut self, now: Instant, late: Duration) {
        if late >= STALL {
            self.caught_up_at = self.caught_up_at.max(now + late.min(LONGEST_CATCHING_UP));
        }
    }

    /// What goes before the answer to a renewal, if anything does.
    pub fn news(&self, now: Instant) -> Option<ToClient> {
        let sessions = if now < self.caught_up_at {
            Some(0)
        } else {
            Some(self.count(now)).filter(|&count| count >= LEAST_DELAYED_CROWD)
        };
        sessions.map(|sessions| ToClient::Delayed { sessions })
    }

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
