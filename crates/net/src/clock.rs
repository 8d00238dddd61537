//! The real clocks.

use std::time::SystemTime;

use rankfs_proto::{Instant, Now, Timestamp};
use rustix::time::{ClockId, clock_gettime};

/// Unlike the standard library's clock this one runs while the machine is suspended, so a lease
/// cannot outlast a suspension.
pub fn instant() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

/// The wall clock is read through the C library, which is where `rankfs chaos` moves it.
pub fn now() -> Now {
    let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    Now { instant: instant(), wall: Timestamp { seconds: wall.as_secs() as i64, nanos: wall.subsec_nanos() } }
}
