//! What an administrator can ask of one rank. Anybody may report a death.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Manage {
    /// A page of the sessions numbered above `after`, in order. It is empty after the last.
    Clients {
        after: u64,
    },
    Blocked,
    /// Takes up again the background tasks that were set aside. `status` shows when that is done.
    Resume,
    /// The first step of an eviction, for every rank: once this is answered, the client can change nothing here until it
    /// has heard of its eviction. It keeps its locks for now. The answer lists its sessions, and is never empty.
    CutOff {
        client: u64,
    },
    /// The second step: evicts the client's sessions once their cache leases have ended, which frees their locks. Repeat
    /// it until the answer, a list of sessions, is empty.
    Evict {
        client: u64,
        /// Later ones are spared, or a repeat would evict the new session that a live client opens at once.
        up_to_session: u64,
    },
    /// One of those two steps, for a client of the asker's own credential that is known to be dead.
    Dead {
        /// That client's. Knowing it is the asker's right to say so.
        secret: u64,
        is_cut_off_everywhere: bool,
    },
    /// It is answered once that record is durable.
    LastRecord,
    /// Has the holder try damaged tables again, and write a checkpoint, which replaces its journal and ledger.
    Refresh,
    /// Has it journal those of these rows anew that it has in memory, because their table is damaged.
    Rescue(Vec<Bytes>),
    /// Has it free these blocks, as if a file had just let go of them. No file may have them.
    Free(Vec<crate::block::BlockName>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    Clients(Vec<ClientInfo>),
    /// The oldest first, and no more than [`MAX_BLOCKED`].
    Blocked(Vec<BlockedRequest>),
    Done,
    LastRecord(u64),
    Expiry(crate::expiry::Stage),
    RateLimits(crate::load::RateLimits),
}

/// So many of the largest rows fit in one record.
pub const MAX_RESCUED: usize = 32;
pub const MAX_FREED: usize = 256;
pub const MAX_BLOCKED: usize = 1000;
pub const MAX_LABEL_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClientInfo {
    pub session: u64,
    pub client: u64,
    /// What the client calls itself: its host and process.
    pub label: String,
    pub credential: String,
    pub connected: bool,
    /// It has not come back since the takeover, so its grants block others.
    pub absent: bool,
    pub silent_ms: u64,
    pub capabilities: u64,
    pub read_grants: u64,
    pub intents: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockedRequest {
    /// The label of the client that asked.
    pub from: String,
    pub request: String,
    pub waited_ms: u64,
    pub waits_for: String,
}
