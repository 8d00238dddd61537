//! One process's clocks: a monotonic one that drifts, and a wall clock that may jump.

use std::time::Duration;

use rankfs_proto::{Instant, Now, Timestamp, time::DRIFT_PERCENT};

use crate::dice::Dice;

const BILLION: u64 = 1_000_000_000;
/// A rate of one, in the units of `Clock::rate`.
const TRUE_RATE: u64 = 1 << 20;
/// The fastest clock is `DRIFT_PERCENT` faster than the slowest, and true time lies between them.
const SLOWEST: u64 = TRUE_RATE * 200 / (200 + DRIFT_PERCENT as u64) + 1;
const FASTEST: u64 = SLOWEST * (100 + DRIFT_PERCENT as u64) / 100;

#[derive(Clone, Copy)]
pub struct Clock {
    origin: u64,
    rate: u64,
    wall_seconds: i64,
}

impl Clock {
    pub fn new(dice: &mut Dice, drifts: bool) -> Clock {
        // The extremes are where a lease that is too long shows.
        let rate = if drifts { dice.one_of(&[SLOWEST, TRUE_RATE, FASTEST]) } else { TRUE_RATE };
        let uptime = dice.within(0..=1_000_000 * BILLION);
        Clock { origin: dice.one_of(&[0, uptime]), rate, wall_seconds: 1_800_000_000 }
    }

    pub fn read(&self, time: Instant) -> Now {
        let elapsed = (u128::from(time.0) * u128::from(self.rate) / u128::from(TRUE_RATE)) as u64;
        let seconds = self.wall_seconds + (elapsed / BILLION) as i64;
        Now {
            instant: Instant(self.origin + elapsed),
            wall: Timestamp { seconds, nanos: (elapsed % BILLION) as u32 },
        }
    }

    /// The true time at which this clock first reads `local`.
    pub fn when(&self, local: Instant) -> Instant {
        Instant(self.true_nanos(local.0.saturating_sub(self.origin)))
    }

    /// How long `span` on this clock truly lasts.
    pub fn stretch(&self, span: Duration) -> Duration {
        Duration::from_nanos(self.true_nanos(span.as_nanos() as u64))
    }

    pub fn jump_wall(&mut self, seconds: i64) {
        self.wall_seconds += seconds;
    }

    fn true_nanos(&self, nanos: u64) -> u64 {
        let nanos = (u128::from(nanos) * u128::from(TRUE_RATE)).div_ceil(self.rate.into());
        nanos.try_into().unwrap_or(u64::MAX)
    }
}
