//! Counting the sessions that say that their renewals are slow. Each is told the count, by which it knows an overfull
//! link here from a bad path of its own. The count also bounds its pauses.
//!
//! A queue for the cores at either end delays renewals too. That one is fair and loses nothing, so pauses would only
//! leave cores idle. A holder therefore tells of fewer sessions unless its machine has lately been losing packets.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    hash::HashSet,
    session::{LEAST_DELAYED_CROWD, PAUSE_PER_DELAYED_SESSION, ToClient},
};

/// Longer than a client pauses between its requests.
const PERIOD: Duration = Duration::from_secs(4);
/// A holder that is this late for its timer has stood still. The renewals that came meanwhile are through after as long
/// again, or the second time at most.
const STALL: Duration = Duration::from_millis(100);
const LONGEST_CATCHING_UP: Duration = Duration::from_secs(1);
const RATE_MEASURED_OVER: Duration = Duration::from_secs(1);
/// A queue drains if the delayed sessions pause for this many times as long as it takes to serve each of them once. A
/// longer pause would only make the unluckiest wait, while the others use the room.
const ROUNDS_IN_A_PAUSE: f64 = 2.0;
/// Pauses end the losses that called for them. So they shorten over this long, and the link does not refill at a stroke.
const LOSSES_REMEMBERED: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Delayed {
    in_this_period: HashSet<SessionNo>,
    in_the_last: usize,
    period_end: Instant,
    caught_up_at: Instant,
    /// When the rank's requests were last counted, and how many it had served by then.
    counted: (Instant, u64),
    requests_per_second: f64,
    losses_forgotten_at: Instant,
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

    /// Takes how many requests the rank has served in all.
    pub fn note_served(&mut self, now: Instant, served: u64) {
        let (since, before) = self.counted;
        if now - since >= RATE_MEASURED_OVER {
            self.requests_per_second = served.saturating_sub(before) as f64 / (now - since).as_secs_f64();
            self.counted = (now, served);
        }
    }

    pub fn note_losses(&mut self, now: Instant) {
        self.losses_forgotten_at = now + LOSSES_REMEMBERED;
    }

    /// What goes before the answer to a renewal, if anything does.
    pub fn news(&self, now: Instant) -> Option<ToClient> {
        let sessions = if now < self.caught_up_at {
            Some(0)
        } else {
            Some(self.told(now)).filter(|&count| count >= LEAST_DELAYED_CROWD)
        };
        sessions.map(|sessions| ToClient::Delayed { sessions })
    }

    /// Returns the count that it is to be told.
    pub fn note(&mut self, session: SessionNo, now: Instant) -> u32 {
        if now >= self.period_end {
            let ended = std::mem::take(&mut self.in_this_period).len();
            self.in_the_last = if now < self.period_end + PERIOD { ended } else { 0 };
            self.period_end = now + PERIOD;
        }
        self.in_this_period.insert(session);
        self.told(now)
    }

    fn told(&self, now: Instant) -> u32 {
        let count = self.count(now);
        let round = f64::from(count) / self.requests_per_second.max(1.0);
        let remembered = (self.losses_forgotten_at.max(now) - now).div_duration_f64(LOSSES_REMEMBERED);
        let longest_pause = ROUNDS_IN_A_PAUSE * round * remembered;
        // A count of none means a stall.
        count.min(((longest_pause / PAUSE_PER_DELAYED_SESSION.as_secs_f64()) as u32).max(1))
    }

    pub fn count(&self, now: Instant) -> u32 {
        let count = self.in_this_period.len().max(self.in_the_last);
        if now < self.period_end + PERIOD { count as u32 } else { 0 }
    }
}
