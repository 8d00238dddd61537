//! Sending only what the holder had the right to say.
//!
//! What a holder knows is the present state only while no successor serves, which its lease guarantees. The lease
//! runs from when an append was sent, but is known of only when that append has succeeded. Behind a slow store it is
//! therefore always over by the time that it is known of.
//!
//! So the holder does not wait for its lease. It works as if it had one, and a message waits here until an append shows
//! that the lease did cover the moment at which the message was made. To its receiver that is no different from a
//! slow network. A deposed holder's appends all fail, so its messages never leave. With a prompt store nothing waits.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::{
    Instant, Message,
    machine::Conn,
    mark,
    probe::Breach,
    time::{HOLDER_LEASE, Latency},
};

/// When the waiting messages take this much memory, no more tasks run until some have left.
const MAX_WAITING_BYTES: usize = 64 << 20;

struct Waiting {
    /// The moment that the lease must cover. None if it waits only for those before it on its connection.
    made: Option<Instant>,
    message: Message,
    bytes: usize,
}

#[derive(Default)]
pub struct Lease {
    /// As of the last look at the database.
    end: Instant,
    appends: Latency,
    waiting: BTreeMap<Conn, VecDeque<Waiting>>,
    waiting_bytes: usize,
}

impl Lease {
    /// Whether the holder has its lease, or can keep what it would say until it has.
    pub fn allows_work(&self, now: Instant) -> bool {
        self.covers(Some(now)) || self.waiting_bytes < MAX_WAITING_BYTES
    }

    /// Whether the store has stopped answering, as opposed to being as slow as it has been lately.
    pub fn is_stalled(&self, now: Instant) -> bool {
        // The lease dates from when the last append was sent, and the next is back two appends after that.
        now >= self.end + 2 * self.appends.usual()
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

    pub fn forget(&mut self, conn: Conn) {
        self.waiting_bytes -= self.waiting.remove(&conn).iter().flatten().map(|it| it.bytes).sum::<usize>();
    }

    /// Keeps a message until the lease covers it and those before it on its connection have left.
    pub fn keep(&mut self, made: Option<Instant>, conn: Conn, message: Message) {
        mark!("rank: a message waits for an append to prove the lease");
        let encoded = postcard::experimental::serialized_size(&message).unwrap_or_default();
        let bytes = size_of::<Waiting>() + encoded;
        self.waiting_bytes += bytes;
        self.waiting.entry(conn).or_default().push_back(Waiting { made, message, bytes });
    }

    pub fn lets_through(&self, made: Option<Instant>, conn: Conn) -> bool {
        self.covers(made) && !self.waiting.contains_key(&conn)
    }

    /// Takes the database's word for the lease's end, and sends what that now covers.
    pub fn extend(&mut self, now: Instant, end: Instant, mut send: impl FnMut(Conn, Message)) {
        if end <= std::mem::replace(&mut self.end, end) {
            return;
        }
        self.appends.record(now + HOLDER_LEASE - end);
        self.waiting.retain(|&conn, line| {
            let covered = line.iter().take_while(|it| it.made < Some(end)).count();
            for Waiting { message, bytes, .. } in line.drain(..covered) {
                self.waiting_bytes -= bytes;
                send(conn, message);
            }
            !line.is_empty()
        });
    }

    pub fn covers(&self, made: Option<Instant>) -> bool {
        made < Some(self.end) || Breach::NoLease.planted()
    }
}
