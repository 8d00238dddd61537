//! Everything that crosses a connection.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Level,
    control::Control,
    session::{ToClient, ToRank},
    witness::{FromWitness, ToWitness},
};

/// The releases before the first [level](crate::level) had wire versions up to this, and each spoke only its own.
pub const WIRE_BEFORE_LEVELS: u16 = 10;
/// Exchanged when a connection opens, so that a release which is too far off can say why it will not talk.
pub const WIRE_VERSION: u16 = WIRE_BEFORE_LEVELS + Level::NEWEST.0;
pub const MAX_MESSAGE_BYTES: usize = 16 << 20;

/// Fields are positional, so a message grows only by a last variant, which waits for its level.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    ToRank(ToRank),
    ToClient(ToClient),
    Control(Box<Control>),
    /// Between ranks, in terms of rows that only they understand.
    Peer(Bytes),
    ToWitness(ToWitness),
    FromWitness(FromWitness),
}

impl Message {
    /// Thousands of nodes ask these at once as they start an environment, and the answers are large.
    pub fn is_bulk(&self) -> bool {
        use crate::ops::Query::{Layouts, Sealed};
        matches!(self, Message::ToRank(ToRank::Query { query: Sealed { .. } | Layouts { .. }, .. }))
    }

    pub fn is_renewal(&self) -> bool {
        matches!(self, Message::ToRank(ToRank::Renew { .. }))
    }

    /// Nobody waits for it, so it had better share a packet with the next.
    pub fn can_wait(&self) -> bool {
        matches!(self, Message::ToRank(ToRank::Release(_)))
    }
}

impl From<Control> for Message {
    fn from(control: Control) -> Message {
        Message::Control(Box::new(control))
    }
}

impl From<ToRank> for Message {
    fn from(message: ToRank) -> Message {
        Message::ToRank(message)
    }
}

impl From<ToClient> for Message {
    fn from(message: ToClient) -> Message {
        Message::ToClient(message)
    }
}

impl From<ToWitness> for Message {
    fn from(message: ToWitness) -> Message {
        Message::ToWitness(message)
    }
}

impl From<FromWitness> for Message {
    fn from(message: FromWitness) -> Message {
        Message::FromWitness(message)
    }
}
