//! What a holder says of its rank.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::quota::QuotaStatus;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    Replay,
    Resolve,
    Reconnect,
    Rejoin,
    ClientReplay,
    Active,
}

impl Phase {
    pub const ALL: [Phase; 6] =
        [Phase::Replay, Phase::Resolve, Phase::Reconnect, Phase::Rejoin, Phase::ClientReplay, Phase::Active];
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankStatus {
    pub phase: Phase,
    /// Microseconds spent in each phase of this takeover so far. `Active` is not among them.
    pub phase_micros: Vec<(Phase, u64)>,
    /// In words: what the phase, or the locks that it left behind, are waiting for.
    pub waiting_for: Vec<String>,
    /// In words: background work that has made no progress for a while.
    pub stuck: Vec<String>,
    /// The background tasks that are not run, because holders in turn hung or died in them.
    pub set_aside: Vec<String>,
    /// In words, if a pool is full or nearly so.
    pub lack_of_room: Option<String>,
    /// The client that has lately kept the most deleted files from being freed.
    pub keeper: Option<Keeper>,
    /// Only rank 0 says.
    pub quotas: QuotaStatus,
    /// The addresses of the servers that keep a copy of what is not yet durable.
    pub witnesses: Vec<String>,
    #[serde(with = "crate::described")]
    pub counters: RankCounters,
    /// Where most of the last few seconds' requests went, the busiest first.
    pub hot_subtrees: Vec<HotSubtree>,
    pub busiest: crate::load::Busiest,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSubtree {
    pub path: String,
    pub requests_per_s: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keeper {
    pub client: String,
    pub deleted_files: u64,
}

/// The changes whose replies waited for the store, by the first reason that each had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct LateReplies {
    /// It reached another rank.
    pub across_ranks: u64,
    /// None of its kind is early: a file lock, a reservation of blocks, a seal, or a directory's move to another parent.
    pub by_kind: u64,
    /// It met another client's change, or a transaction, that was not durable yet.
    pub raced: u64,
    /// It was its session's first or second in that directory for a while.
    pub no_intent: u64,
}

impl LateReplies {
    pub fn by_reason(&self) -> [(&'static str, u64); 4] {
        [
            ("across_ranks", self.across_ranks),
            ("by_kind", self.by_kind),
            ("raced", self.raced),
            ("no_intent", self.no_intent),
        ]
    }
}

/// The milliseconds that requests have waited at a rank, added up, by what for. They are sampled ten times a second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waited {
    /// For the rank's thread.
    pub turn: u64,
    /// For a write to the store.
    pub journal: u64,
    /// For a witness, or for the append that proves the holder's lease.
    pub witness: u64,
    pub cold_read: u64,
    /// For a client to give something up, or to come back.
    pub client: u64,
    /// For a transaction's lock, or between two tries.
    pub conflict: u64,
    pub other_rank: u64,
    /// For a snapshot, a quarantine or a sweep.
    pub upkeep: u64,
}

impl Waited {
    pub fn by_cause(&self) -> [(&'static str, u64); 8] {
        [
            ("turn", self.turn),
            ("journal", self.journal),
            ("witness", self.witness),
            ("cold_read", self.cold_read),
            ("client", self.client),
            ("conflict", self.conflict),
            ("other_rank", self.other_rank),
            ("upkeep", self.upkeep),
        ]
    }
}

/// Without the store's reserve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PoolSpace {
    pub total_bytes: u64,
    /// For new writes.
    pub free_bytes: u64,
}

/// Totals count from the start of this epoch; the rest are levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct RankCounters {
    pub queries_total: u64,
    /// Those of them that were answered on the connections' own threads.
    pub queries_by_readers_total: u64,
    pub changes_total: u64,
    /// What clients have sent only to keep their sessions, or to answer censuses.
    pub upkeep_messages_total: u64,
    /// Sessions whose renewals have lately been slow. Many mean that the holder's link is overfull.
    pub delayed_sessions: u64,
    pub early_replies_total: u64,
    /// Early replies that were no sooner than safe ones, because the store had their records before a witness did.
    pub late_witnesses_total: u64,
    pub late_replies_total: LateReplies,
    pub waited_ms_total: Waited,
    /// How long the rank's thread has been in its turns.
    pub busy_micros_total: u64,
    pub transactions_total: u64,
    pub revokes_total: u64,
    /// How often it has asked a client whether a change is still wanted, which costs that change a round trip.
    pub confirmations_total: u64,
    pub evictions_total: u64,
    /// Those that clients have handed in here for other ranks, which were late.
    pub deposits_total: u64,
    pub throttled_total: u64,
    pub directories_exported_total: u64,
    pub inodes: u64,
    /// Of those that it can issue until the next restore.
    pub inode_numbers_used_percent: u64,
    pub sessions: u64,
    pub absent_sessions: u64,
    /// Those of the absent sessions that may have had early replies which no witness kept. They hold locks.
    pub sessions_owing_replays: u64,
    pub capabilities: u64,
    pub prepared_transactions: u64,
    pub blocked_requests: u64,
    pub journal_bytes: u64,
    pub table_bytes: u64,
    pub packs: u64,
    pub live_pack_bytes: u64,
    pub dead_pack_bytes: u64,
    pub cache_bytes: u64,
    /// As clients report them.
    pub calls_total: crate::load::CallTimes,
    pub read_bytes_total: u64,
    pub written_bytes_total: u64,
    /// None until the store has said.
    pub metadata_pool: Option<PoolSpace>,
    pub data_pool: Option<PoolSpace>,
}
