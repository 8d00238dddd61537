//! The real clocks.

use rankfs_proto::{Instant, Now, Timestamp};
use rustix::time::{ClockId, clock_gettime};

/// Unlike the standard library's clock this one runs while the machine is suspended, so a lease
/// cannot outlast a suspension.
pub fn instant() -> Instant {
    let time = clock_gettime(ClockId::Boottime);
    Instant(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64)
}

pub fn now() -> Now {
    let wall = clock_gettime(ClockId::Realtime);
    Now { instant: instant(), wall: Timestamp { seconds: wall.tv_sec, nanos: wall.tv_nsec as u32 } }
}
