//! Spacing a session's requests out while its holder's link is overfull.
//!
//! TCP cannot slow a crowd down, since each client has only one packet in flight. The link's queue then fills, cache
//! leases end before their answers arrive, each step of a path becomes a request, and the holder's beacons are lost.
//! So calls wait here instead. Those that have waited leave together, in one packet.
//!
//! The measure is a renewal's round trip, which waits for nothing but the network and the threads at its ends. The
//! pause grows with the square of the *delay*, which is that round trip's smoothed excess over the quickest. A client
//! that is delayed alone would gain nothing by pausing, so the pause is also bounded by how many others are.

use std::{mem, time::Duration};

use rand::Rng;
use rankfs_proto::{
    Instant, mark,
    session::{LEAST_DELAYED_CROWD, PAUSE_PER_DELAYED_SESSION},
};

use super::env::Env;

/// A query that takes this long has the round trip measured, but not more often than the second says.
const SLOW_QUERY: Duration = Duration::from_millis(80);
const MEASURE_EVERY: Duration = Duration::from_millis(400);
/// A shorter delay is no trouble.
const LEAST_DELAY: Duration = Duration::from_millis(20);
/// The pause is a second when the delay is this, and two at the longest. Journal 532 has the other values that were tried.
const DELAY_FOR_A_SECOND: Duration = Duration::from_millis(100);
const LONGEST_DELAY: Duration = Duration::from_millis(141);
/// No round trip counts for more, since a holder that stood still for long has had no longer a queue.
const LONGEST_EXCESS: Duration = Duration::from_secs(1);
/// A round trip has an eighth of the say in the delay. After a long pause it has more, so that it takes about this long
/// to forget a queue that has gone.
const MEMORY: Duration = Duration::from_secs(4);
/// A path may have become longer for good, so the quickest round trip is forgotten after once or twice this long.
const QUICKEST_REMEMBERED: Duration = Duration::from_secs(600);

pub(super) struct Congestion {
    /// The quickest round trip of this period and of the last, and when this one ends.
    quickest: ([Duration; 2], Instant),
    delay: Duration,
    /// How many sessions the holder has lately heard to be delayed.
    crowd: u32,
    /// When the renewal was sent whose round trip is being measured.
    measuring: Option<Instant>,
    measured_at: Instant,
    had_slow_query: bool,
    /// When requests last left or a round trip ended, and the random share of the pause that follows.
    pause_began: (Instant, f64),
    /// When requests last left. All that are ready at that moment go together.
    left_at: Instant,
    /// Requests may be waiting for the pause to end.
    is_holding: bool,
}

impl Default for Congestion {
    fn default() -> Congestion {
        Congestion {
            quickest: ([Duration::MAX; 2], Instant(0)),
            delay: Duration::ZERO,
            crowd: 0,
            measuring: None,
            measured_at: Instant(0),
            had_slow_query: false,
            pause_began: (Instant(0), 1.0),
            left_at: Instant(0),
            is_holding: false,
        }
    }
}

impl Congestion {
    /// A new holder has another link, but is about as far away. If its clients all come at once, the first round trips
    /// are no guide to that.
    pub fn for_next_holder(&self) -> Congestion {
        Congestion { quickest: self.quickest, ..Congestion::default() }
    }

    pub fn is_delayed(&self) -> bool {
        self.delay >= LEAST_DELAY
    }

    pub fn is_pausing(&self) -> bool {
        self.is_delayed() && self.crowd >= LEAST_DELAYED_CROWD
    }

    /// When requests may next leave.
    pub fn pause_end(&self) -> Instant {
        let (began, share) = self.pause_began;
        if !self.is_pausing() {
            return Instant(0);
        }
        began + self.pause().min(PAUSE_PER_DELAYED_SESSION * self.crowd).mul_f64(share)
    }

    fn pause(&self) -> Duration {
        Duration::from_secs_f64(self.delay.div_duration_f64(DELAY_FOR_A_SECOND).powi(2))
    }

    fn begin_pause(&mut self, env: &mut Env) {
        if self.is_delayed() {
            self.pause_began = (env.now, env.rng.random_range(0.5..1.0));
        }
    }

    /// If not, timers will fire when they may.
    pub fn may_send(&mut self, env: &mut Env) -> bool {
        let may = !self.is_pausing() || env.now == self.left_at || env.is_due(self.pause_end());
        self.is_holding |= !may;
        may
    }

    /// Whether requests have been kept back since this was last asked.
    pub fn take_holding(&mut self) -> bool {
        mem::take(&mut self.is_holding)
    }

    /// For each request. Says whether a renewal should go with it, to be measured.
    pub fn on_request(&mut self, env: &mut Env) -> bool {
        if mem::replace(&mut self.left_at, env.now) != env.now {
            self.begin_pause(env);
        }
        let is_due = self.measuring.is_none() && env.now >= self.measured_at + MEASURE_EVERY;
        is_due && (self.had_slow_query || self.is_delayed())
    }

    pub fn on_answer(&mut self, took: Duration) {
        self.had_slow_query |= took >= SLOW_QUERY;
    }

    pub fn on_renewal(&mut self, now: Instant) {
        self.measuring.get_or_insert(now);
    }

    pub fn on_renewed(&mut self, sent: Instant, env: &mut Env) {
        if self.measuring.take_if(|it| *it <= sent).is_none() {
            return;
        }
        let (round_trip, (quickest, until)) = (env.now - sent, &mut self.quickest);
        if env.now >= *until {
            (*quickest, *until) = ([Duration::MAX, quickest[0]], env.now + QUICKEST_REMEMBERED);
        }
        quickest[0] = quickest[0].min(round_trip);
        let excess = (round_trip - quickest[0].min(quickest[1])).min(LONGEST_EXCESS);
        let weight = self.pause().div_duration_f64(MEMORY).max(0.125);
        self.delay = (self.delay.mul_f64(1.0 - weight) + excess.mul_f64(weight)).min(LONGEST_DELAY);
        (self.measured_at, self.had_slow_query) = (sent, false);
        self.begin_pause(env);
        if self.is_holding {
            env.wake_by(self.pause_end().max(env.now));
        }
    }

    pub fn on_crowd(&mut self, sessions: u32) {
        if sessions == 0 {
            return self.measuring = None;
        }
        self.crowd = sessions;
        if self.is_pausing() {
            mark!("client: spaces its requests out for an overfull link");
        }
    }

    pub fn on_closed(&mut self) {
        self.measuring = None;
    }
}
