//! The time by which files are dated, so that no one machine's wall clock decides it.
//!
//! Purges and `make` go by files' times. So servers compare their clocks with the monitors', and clients theirs with the ranks'.
//! A machine uses its own for as long as that may be right, and otherwise the others' time, carried on by its monotonic clock.
//! A jump of its wall clock then has no effect at all.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{Instant, Now, Timestamp, probe::Breach};

const BILLION: i64 = 1_000_000_000;
/// Clocks that a time service keeps differ by about this many nanoseconds. To follow each in turn would only add jitter.
const TOLERANCE: i64 = 2_000_000;
/// Sources that differ by more nanoseconds cannot both be nearly right.
const DISPUTE: u64 = 60 * BILLION as u64;
/// Clocks drift, so an exact reading gives way to a vaguer one after this long.
const READING_LASTS: Duration = Duration::from_secs(30);

/// The answer to a question about another machine's wall clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToldTime {
    /// By the asker's monotonic clock.
    pub asked_at: Instant,
    pub wall: Timestamp,
}

/// What must be added to this machine's monotonic clock to get another's wall clock, in nanoseconds. The round trip leaves a range.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Offset {
    least: i64,
    likely: i64,
    most: i64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ClusterClock {
    /// By their source, with when each was taken.
    readings: BTreeMap<usize, (Offset, Instant)>,
    /// Enough of the readings rule out any offset beyond these.
    agreed: Option<Offset>,
    /// As many sources have one time as have a far earlier one.
    is_disputed: bool,
    last_given: i64,
}

fn nanos(time: Timestamp) -> i64 {
    time.seconds.saturating_mul(BILLION).saturating_add(time.nanos.into())
}

fn offset(wall: Timestamp, instant: Instant) -> i64 {
    nanos(wall).saturating_sub_unsigned(instant.0)
}

impl ClusterClock {
    /// It takes a majority of the sources to overrule this machine's clock, and at least `quorum`.
    pub fn hear(&mut self, now: Instant, source: usize, told: ToldTime, quorum: usize) {
        let (least, most) = (offset(told.wall, now), offset(told.wall, told.asked_at.min(now)));
        let is_better = |(old, taken): &(Offset, Instant)| {
            let agrees = old.least <= most && least <= old.most;
            agrees && old.most.abs_diff(old.least) < most.abs_diff(least) && now - *taken < READING_LASTS
        };
        if !self.readings.get(&source).is_some_and(is_better) {
            self.readings.insert(source, (Offset { least, likely: least.midpoint(most), most }, now));
        }
        let sorted = |part: fn(&Offset) -> i64| {
            let mut all = Vec::from_iter(self.readings.values().map(|(reading, _)| part(reading)));
            all.sort_unstable();
            all
        };
        let count = self.readings.len();
        let needed = quorum.max(count / 2 + 1);
        self.agreed = (count >= needed).then(|| Offset {
            least: sorted(|it| it.least)[count - needed],
            likely: sorted(|it| it.likely)[count / 2],
            most: sorted(|it| it.most)[needed - 1],
        });
        // This machine's clock cannot settle that, since one of the sources may run here. A time that is too late gets no file
        // purged afterwards, so the later one is taken.
        let later_least = sorted(|it| it.least)[count / 2];
        let earlier_most = sorted(|it| it.most)[(count - 1) / 2];
        self.is_disputed = later_least > earlier_most.saturating_add_unsigned(DISPUTE);
        if let Some(agreed) = self.agreed.as_mut().filter(|_| self.is_disputed) {
            agreed.least = later_least;
        }
    }

    /// The time may then be far too late, so nothing may be removed for its age.
    pub fn is_disputed(&self) -> bool {
        self.is_disputed
    }

    /// How many nanoseconds this machine's wall clock is behind, which is 0 if it may be right. None if too few have been heard.
    pub fn error(&self, now: Now) -> Option<i64> {
        let (Offset { least, likely, most }, own) = (self.agreed?, offset(now.wall, now.instant));
        let may_be_right = (least.saturating_sub(TOLERANCE)..=most.saturating_add(TOLERANCE)).contains(&own);
        Some(if may_be_right || Breach::OwnWallClock.planted() { 0 } else { likely.saturating_sub(own) })
    }

    /// The same moment, by the cluster's wall clock.
    pub fn correct(&mut self, now: Now) -> Now {
        let Some(error) = self.error(now) else { return now };
        let time = nanos(now.wall).saturating_add(error);
        // A new reading must not put a job's steps out of order. A long way back is taken, since the last time was then wrong.
        let is_a_little_early = (self.last_given.saturating_sub(BILLION)..self.last_given).contains(&time);
        self.last_given = if is_a_little_early { self.last_given + 1 } else { time };
        let (seconds, nanos) = (self.last_given.div_euclid(BILLION), self.last_given.rem_euclid(BILLION));
        Now { wall: Timestamp { seconds, nanos: nanos as u32 }, ..now }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRUE: i64 = 1_800_000_000;
    const ERRORS: [i64; 5] = [-TRUE, -1, 0, 1, 3_456_000];

    fn at(seconds: i64, error: i64) -> Now {
        let wall = Timestamp { seconds: TRUE + seconds + error, nanos: 0 };
        Now { instant: Instant((seconds * BILLION) as u64), wall }
    }

    fn told(seconds: i64, error: i64) -> ToldTime {
        ToldTime { asked_at: at(seconds, 0).instant, wall: at(seconds, error).wall }
    }

    /// Every case: which clocks are wrong, by how much, and which monitors have been heard. The server is the last, and may
    /// share its machine with the first monitor.
    #[test]
    fn one_wrong_machine_dates_nothing_early_and_nothing_late_unless_that_is_disputed() {
        for wrong in [0b0001, 0b0010, 0b0100, 0b1000, 0b1001] {
            // A server that a majority of the monitors has not answered is given no rank.
            for (heard, error) in
                [0b011, 0b101, 0b110, 0b111].into_iter().flat_map(|it| ERRORS.map(|error| (it, error)))
            {
                let (mut clock, error_of) =
                    (ClusterClock::default(), |it| if wrong >> it & 1 == 1 { error } else { 0 });
                for monitor in (0..3).filter(|monitor| heard >> monitor & 1 == 1) {
                    clock.hear(at(5, 0).instant, monitor, told(5, error_of(monitor)), 2);
                }
                let off_by = clock.correct(at(9, error_of(3))).wall.seconds - at(9, 0).wall.seconds;
                let is_excused = heard != 0b111 && (off_by.abs() < 60 || (off_by > 0 && clock.is_disputed()));
                assert!(off_by == 0 || is_excused, "{wrong:b} {error} {heard:b}: {off_by}");
            }
        }
    }

    #[test]
    fn a_jump_has_no_effect_and_a_late_answer_spoils_no_reading() {
        let mut clock = ClusterClock::default();
        clock.hear(at(5, 0).instant, 0, told(5, 0), 1);
        clock.hear(at(16, 0).instant, 0, told(6, 0), 1);
        for error in ERRORS {
            assert_eq!(clock.correct(at(17, error)).wall, at(17, 0).wall);
        }
    }

    #[test]
    fn a_new_reading_takes_the_time_back_only_if_it_was_far_off() {
        let mut clock = ClusterClock::default();
        let mut after = |ahead_by_nanos: i64| {
            let wall = Timestamp {
                seconds: TRUE + ahead_by_nanos / BILLION,
                nanos: (ahead_by_nanos % BILLION) as u32,
            };
            clock.hear(Instant(0), 0, ToldTime { asked_at: Instant(0), wall }, 1);
            clock.correct(at(0, -TRUE)).wall
        };
        assert!(after(9_000_000) < after(5_000_000));
        assert!(after(60 * BILLION) > after(0));
    }
}
