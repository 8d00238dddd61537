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
    machine::{Conn, Effect},
    mark,
    probe::Breach,
    time::{HOLDER_LEASE, Latency},
};

use crate::Rank;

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

    pub fn trouble(&self) -> Option<String> {
        let usual = self.appends.usual();
        (usual >= HOLDER_LEASE).then(|| {
            format!(
                "the object store is slow: each append takes {usual:.1?}, and every call waits for one or two"
            )
        })
    }

    pub fn forget(&mut self, conn: Conn) {
        self.waiting_bytes -= self.waiting.remove(&conn).iter().flatten().map(|it| it.bytes).sum::<usize>();
    }

    fn covers(&self, made: Option<Instant>) -> bool {
        made < Some(self.end) || Breach::NoLease.planted()
    }
}

impl Rank {
    /// For whatever rests on the rank's present state.
    pub(crate) fn send(&mut self, conn: Conn, message: impl Into<Message>) {
        self.send_as_of(Some(self.now.instant), conn, message);
    }

    /// For what holds whoever has the rank now, such as a durable fact or a request. It keeps its place in line.
    pub(crate) fn send_without_lease(&mut self, conn: Conn, message: impl Into<Message>) {
        self.send_as_of(None, conn, message);
    }

    /// For a message that says only that this process lives. It overtakes those that wait.
    pub(crate) fn send_sign_of_life(&mut self, conn: Conn, message: impl Into<Message>) {
        self.out.push(Effect::Send { conn, message: message.into() });
    }

    pub(crate) fn send_as_of(&mut self, made: Option<Instant>, conn: Conn, message: impl Into<Message>) {
        let (lease, message) = (&mut self.lease, message.into());
        if lease.covers(made) && !lease.waiting.contains_key(&conn) {
            self.out.push(Effect::Send { conn, message });
        } else if self.links.contains_key(&conn) {
            mark!("rank: a message waits for an append to prove the lease");
            let encoded = postcard::experimental::serialized_size(&message).unwrap_or_default();
            let bytes = size_of::<Waiting>() + encoded;
            lease.waiting_bytes += bytes;
            lease.waiting.entry(conn).or_default().push_back(Waiting { made, message, bytes });
        }
    }

    /// Whether a message that is made now leaves at once.
    pub(crate) fn has_lease(&self) -> bool {
        self.lease.covers(Some(self.now.instant))
    }

    /// Takes the database's word for the lease, and sends what that now covers.
    pub(crate) fn notice_lease(&mut self) {
        let (lease, end) = (&mut self.lease, self.db.lease_end());
        if end <= std::mem::replace(&mut lease.end, end) {
            return;
        }
        lease.appends.record(self.now.instant + HOLDER_LEASE - end);
        lease.waiting.retain(|&conn, line| {
            let covered = line.iter().take_while(|it| it.made < Some(end)).count();
            for Waiting { message, bytes, .. } in line.drain(..covered) {
                lease.waiting_bytes -= bytes;
                self.out.push(Effect::Send { conn, message });
            }
            !line.is_empty()
        });
    }
}
