//! What must not be said until a record is durable.

use rankfs_database::Seq;
use rankfs_proto::{
    Instant, Message,
    machine::Conn,
    session::{RequestId, ToClient},
};
use rustc_hash::FxHashMap;

use crate::{Rank, chores::Chore, rows::SessionNo, txn::TxnId};

#[expect(
    clippy::large_enum_variant,
    reason = "messages are the common case, and boxing each would cost more"
)]
pub enum Held {
    Send(Conn, Message),
    /// An early reply has become safe.
    Safe(Conn, RequestId),
    Welcome(SessionNo, Conn),
    Decided(TxnId),
    /// Its next step must not set out before the other ranks are told that this one has committed.
    Chore(Box<Chore>),
}

#[derive(Default)]
pub struct Outbox {
    /// With the record that each waits for, and when it was made.
    held: Vec<(Seq, Instant, Held)>,
}

impl Rank {
    pub(crate) fn send_after(&mut self, seq: Seq, conn: Conn, message: impl Into<Message>) {
        if seq <= self.db.durable() {
            self.send(conn, message);
        } else {
            self.hold(seq, Held::Send(conn, message.into()));
        }
    }

    pub(crate) fn hold(&mut self, seq: Seq, held: Held) {
        if !matches!(held, Held::Safe(..)) {
            self.db.hurry(seq);
        }
        self.outbox.held.push((seq, self.now.instant, held));
    }

    pub(crate) fn release_durable(&mut self) {
        let durable = self.db.durable();
        let mut held = std::mem::take(&mut self.outbox.held);
        // One `Safe` stands for all the earlier ones on its connection.
        let mut safe = FxHashMap::default();
        for (_, made, released) in held.extract_if(.., |(seq, ..)| *seq <= durable) {
            match released {
                Held::Send(conn, message) => {
                    if let Some(through) = safe.remove(&conn) {
                        self.send_without_lease(conn, ToClient::Safe { through });
                    }
                    self.send_as_of(Some(made), conn, message);
                }
                Held::Safe(conn, through) => _ = safe.insert(conn, through),
                Held::Welcome(session, conn) => self.welcome(session, conn, made),
                Held::Chore(chore) => self.finish_chore(*chore),
                Held::Decided(txn) => self.announce_commit(txn),
            }
        }
        for (conn, through) in safe {
            self.send_without_lease(conn, ToClient::Safe { through });
        }
        held.append(&mut self.outbox.held);
        self.outbox.held = held;
    }
}
