//! Witnesses: other servers that keep, in memory, the records of a rank that are not durable yet.
//!
//! An early reply is given before its record is in the store. If only the client knew of it, a successor would have to
//! keep everybody away from whatever that client may have written, until it came back or was evicted. So the holder
//! first streams the record to a witness, and a successor commits what the witness has. It then knows every early
//! reply, and locks nothing.
//!
//! | Part | Runs in | Job |
//! |---|---|---|
//! | [`Streams`] | a holder | Chooses witnesses, sends them records, and says which early replies may leave |
//! | [`Witness`] | every server | Keeps the tails that it is sent |
//! | [`Recovery`] | a successor | Gets its predecessor's tail from any one witness, or gives up |
//!
//! The journal itself says who its witnesses are ([`Cover`]), so the monitors need not be right about that. A witness
//! only ever saves time: without one, clients replay what they were told. `rankfs-models` checks these rules.

mod recovery;
mod streams;
mod tail;
mod witness;

use rankfs_proto::witness::StreamId;
use serde::{Deserialize, Serialize};

pub use crate::{recovery::Recovery, streams::Streams, witness::Witness};

/// The sequence number of a record in a rank's journal.
type Seq = u64;

/// Who, besides the holder, knows of the early replies to the records that follow it in the journal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cover {
    /// There are none: the holder is looking for a witness, or is handing the rank over.
    #[default]
    Nothing,
    /// Only the clients that got them. The holder has no other server to turn to.
    Clients,
    /// Each of these streams has them all.
    Witnesses(Vec<Source>),
}

/// Where a successor can ask for a tail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub address: String,
    pub stream: StreamId,
}

impl Cover {
    pub fn sources(&self) -> &[Source] {
        if let Cover::Witnesses(sources) = self { sources } else { &[] }
    }
}
