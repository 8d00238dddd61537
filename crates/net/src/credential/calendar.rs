//! The date by which certificates are judged.
//!
//! A wall clock may jump anywhere, and must cut nobody off. So a process believes no later date than the one at which it
//! loaded its credential, plus the time that has really passed since.

use std::time::Duration;

use rankfs_proto::Now;
use rustls::{pki_types::UnixTime, time_provider::TimeProvider};

use crate::clock;

const YEAR: u64 = 365 * 24 * 60 * 60;
/// A timer stands still while its machine is suspended, and the calendar does not.
const LONGEST_SLEEP: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Calendar {
    opened: Now,
}

impl Calendar {
    pub fn open() -> Calendar {
        Calendar { opened: clock::now() }
    }

    /// Zero once it has come.
    pub fn time_until(&self, date: UnixTime) -> Duration {
        Duration::from_secs(date.as_secs().saturating_sub(self.date_at(clock::now()).as_secs()))
    }

    pub async fn wait_until(self, date: UnixTime) {
        while let left @ 1.. = self.time_until(date).min(LONGEST_SLEEP).as_secs() {
            tokio::time::sleep(Duration::from_secs(left)).await;
        }
    }

    /// Always one on which a certificate without an end is valid, as that is from 1975 to 4096.
    fn date_at(&self, now: Now) -> UnixTime {
        let passed = (now.instant - self.opened.instant).as_secs() as i64;
        let seconds = now.wall.seconds.min(self.opened.wall.seconds.saturating_add(passed)).max(0) as u64;
        UnixTime::since_unix_epoch(Duration::from_secs(seconds.clamp(10 * YEAR, 2000 * YEAR)))
    }
}

impl TimeProvider for Calendar {
    fn current_time(&self) -> Option<UnixTime> {
        Some(self.date_at(clock::now()))
    }
}

#[test]
fn a_jump_of_the_wall_clock_brings_no_end_nearer() {
    let at = |passed: u64, year: u64| Now {
        instant: rankfs_proto::Instant(0) + Duration::from_secs(passed * YEAR),
        wall: rankfs_proto::Timestamp { seconds: (year * YEAR) as i64, nanos: 0 },
    };
    let year_at = |opened, now| Calendar { opened }.date_at(now).as_secs() / YEAR;
    assert_eq!(year_at(at(0, 50), at(2, 52)), 52);
    assert_eq!(year_at(at(0, 50), at(2, 500)), 52);
    assert_eq!(year_at(at(0, 500), at(2, 52)), 52, "a clock that was wrong at the start has been set");
    assert_eq!([0, 9000].map(|year| year_at(at(0, year), at(0, year))), [10, 2000]);
}
