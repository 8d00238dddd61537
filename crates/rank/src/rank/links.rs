//! A rank's connections, and the part of it that each message goes to.

use rankfs_proto::{
    Epoch, Identity, Message, RankId,
    control::Control,
    machine::{Conn, Effect},
    session::ToRank,
};

use crate::{Rank, rows::SessionNo, sessions::Violation, txn::PeerMessage};

/// Who is at the far end of a connection.
pub(crate) enum Link {
    /// It has not said hello yet.
    New(Identity),
    Client(SessionNo),
    /// A client whose session is over, and its tombstone.
    Ended(Option<SessionNo>),
    Peer(RankId, Epoch),
}

impl Rank {
    pub(crate) fn message(&mut self, conn: Conn, message: Message) -> Result<(), Violation> {
        let Some(link) = self.links.get(&conn) else { return Ok(()) };
        let bytes = if let Message::ToRank(message) = &message { message.check() } else { Ok(0) };
        let bytes = bytes.map_err(|_| Violation("a message with a field that is out of bounds"))?;
        match (link, message) {
            (&Link::Client(session), Message::ToRank(message)) => {
                self.client_message(session, conn, message, bytes)?
            }
            (&Link::Peer(rank, _), Message::Peer(bytes)) => {
                self.peer_message(
                    rank,
                    conn,
                    PeerMessage::decode(&bytes).ok_or(Violation("a malformed message"))?,
                );
            }
            (Link::New(identity), Message::ToRank(ToRank::Hello(hello))) => {
                self.hello(conn, identity.clone(), hello)
            }
            (Link::New(identity), Message::Control(control)) => {
                let Control::PeerHello { from, from_epoch, to, to_epoch } = *control else {
                    return Err(Violation("a message that is meant for a monitor"));
                };
                self.peer_hello(conn, &identity.clone(), (from, from_epoch), (to, to_epoch));
            }
            (&Link::Ended(tombstone), Message::ToRank(ToRank::Goodbye)) => {
                self.erase_tombstone(conn, tombstone)
            }
            (Link::Ended(_), _) => {}
            _ => return Err(Violation("a message out of turn")),
        }
        Ok(())
    }

    pub(crate) fn reject(&mut self, conn: Conn, Violation(what): Violation) {
        tracing::warn!(rank = self.id, ?conn, "closing a connection that sent {what}");
        self.close(conn);
    }

    pub(crate) fn close(&mut self, conn: Conn) {
        self.out.push(Effect::Close { conn });
        self.closed(conn);
    }

    pub(crate) fn closed(&mut self, conn: Conn) {
        self.lease.forget(conn);
        match self.links.remove(&conn) {
            Some(Link::Client(session)) => self.detach(session),
            Some(Link::Peer(rank, _)) => self.peer_lost(rank, conn),
            Some(Link::New(_) | Link::Ended(_)) | None => {}
        }
    }
}
