//! The conversation between a witness and the holders of a rank.
//!
//! A **stream** is one connection from a holder to a witness. It begins with `Open`, and is never resumed: a holder
//! that loses the connection opens another stream, with another id. So a witness that knows a stream's id has been
//! sent all of it, and one that has restarted knows no id.
//!
//! A successor sends `Take` on a connection of its own, and gets one `Tail`.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Epoch, RankId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StreamId {
    pub rank: RankId,
    pub epoch: Epoch,
    /// Counts the streams that this holder has opened.
    pub number: u64,
}

/// Consecutive records of a journal, in terms that only the database understands.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    /// The sequence number of the record before the first.
    pub after: u64,
    pub last: u64,
    pub bytes: Bytes,
}

/// Records hold keys and the contents of small files, which must not reach a log.
impl fmt::Debug for Records {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "the records after {} up to {}, in {} bytes", self.after, self.last, self.bytes.len())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWitness {
    Open(StreamId),
    /// The holder skips only records that are durable. With none, it is a sign of life.
    Keep {
        records: Option<Records>,
        /// The witness may forget the records up to this one.
        durable: u64,
    },
    /// Ends the stream, so that its holder can give no more early replies, and asks for its records.
    Take(StreamId),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromWitness {
    /// Answers each `Open` and `Keep`, with the last record that the witness has been sent.
    Kept { through: u64 },
    /// None if it does not know the stream.
    Tail(Option<Records>),
}
