//! Sending only what the holder had the right to say.
//!
//! What a holder knows is the present state only while no successor serves, which its lease guarantees. The lease
//! runs from when an append was sent, but is known of only when that append has succeeded. Behind a slow store it is
//! therefore always over by the time that it is known of.
//!
//! So the holder does not wait for its lease. It works as if it had one, and a message waits in line until an append shows
//! that the lease did cover the moment at which the message was made. A deposed holder's appends all fail, so its
//! messages never leave. With a prompt store nothing waits.

use std::time::Duration;

use rankfs_proto::{
    Instant,
    probe::Breach,
    time::{HOLDER_LEASE, Latency},
};

#[derive(Default)]
pub struct Lease {
    /// As of the last look at the database.
    end: Instant,
    /// When the last append that has succeeded was sent.
    last_append: Instant,
    appends: Latency,
}

impl Lease {
    /// From when the store has stopped answering, as opposed to being as slow as it has been lately.
    pub fn stalled_from(&self) -> Instant {
        // The next append is back two appends after the last was sent.
        self.last_append + HOLDER_LEASE + 2 * self.appends.usual()
    }

    /// Whether appends take so long that every message waits for one.
    pub fn is_slow(&self) -> bool {
        self.appends.usual() >= HOLDER_LEASE
    }

    pub fn trouble(&self) -> Option<String> {
        let usual = self.appends.usual();
        self.is_slow().then(|| {
            format!(
                "the object store is slow: each append takes {usual:.1?}, and every call waits for one or two"
            )
        })
    }

    /// Takes the database's word for the lease's end, and returns whether that is later than it was.
    pub fn extend(&mut self, end: Instant, appends: (Instant, Latency)) -> bool {
        (self.last_append, self.appends) = appends;
        end > std::mem::replace(&mut self.end, end)
    }

    /// For how long it has been over, as far as the holder knows.
    pub fn lacking(&self, now: Instant) -> Duration {
        if Breach::NoLease.planted() { Duration::ZERO } else { now - self.end }
    }

    pub fn covers(&self, made: Option<Instant>) -> bool {
        made < Some(self.end) || Breach::NoLease.planted()
    }
}
