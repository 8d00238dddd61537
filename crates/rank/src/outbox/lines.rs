//! Messages that wait for the lease or for witnesses, in one line for each connection.
//!
//! Nothing overtakes a message that waits, so to its receiver the wait is no different from a slow network. That is why
//! the rest of the rank can treat an early reply as sent. Its session cannot read the change before the reply, get its
//! replies in another order than the journal's, or have a capability revoked before it was given.

use std::collections::{BTreeMap, VecDeque};

use rankfs_database::Seq;
use rankfs_proto::{Instant, Message, machine::Conn};

/// When the waiting messages take this much memory, no more tasks run until some have left.
const MAX_BYTES: usize = 64 << 20;

/// What a message waits for, besides those before it on its connection.
#[derive(Clone, Copy)]
pub struct Needs {
    /// The moment that the lease must cover.
    pub made: Option<Instant>,
    /// The record that witnesses or the store must have, or zero.
    pub record: Seq,
}

struct Waiting {
    needs: Needs,
    message: Message,
    bytes: usize,
}

#[derive(Default)]
pub struct Lines {
    lines: BTreeMap<Conn, VecDeque<Waiting>>,
    bytes: usize,
}

impl Lines {
    pub fn are_full(&self) -> bool {
        self.bytes >= MAX_BYTES
    }

    /// How many connections have one.
    pub fn count(&self) -> usize {
        self.lines.len()
    }

    pub fn has_one(&self, conn: Conn) -> bool {
        self.lines.contains_key(&conn)
    }

    pub fn of(&self, conn: Conn) -> impl Iterator<Item = &Message> {
        self.lines.get(&conn).into_iter().flatten().map(|it| &it.message)
    }

    pub fn join(&mut self, conn: Conn, needs: Needs, message: Message) {
        let encoded = postcard::experimental::serialized_size(&message).unwrap_or_default();
        let bytes = size_of::<Waiting>() + encoded;
        self.bytes += bytes;
        self.lines.entry(conn).or_default().push_back(Waiting { needs, message, bytes });
    }

    pub fn forget(&mut self, conn: Conn) {
        self.bytes -= self.lines.remove(&conn).iter().flatten().map(|it| it.bytes).sum::<usize>();
    }

    /// Sends each line's messages, up to the first whose needs are not met.
    pub fn advance(&mut self, are_met: impl Fn(Needs) -> bool, mut send: impl FnMut(Conn, Message)) {
        self.lines.retain(|&conn, line| {
            let ready = line.iter().take_while(|it| are_met(it.needs)).count();
            for Waiting { message, bytes, .. } in line.drain(..ready) {
                self.bytes -= bytes;
                send(conn, message);
            }
            !line.is_empty()
        });
    }
}
