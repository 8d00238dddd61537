//! The rank map, and what monitors exchange with servers, clients and each other.

mod admin;
mod beacon;
mod status;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::{admin::*, beacon::*, status::*};
use crate::{Epoch, RankId};

pub const REPEAT_MAP_EVERY: Duration = Duration::from_secs(2);

/// One run of a server process. A restarted server is a stranger.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServerId {
    pub name: String,
    pub incarnation: u64,
    pub address: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Service {
    Serving,
    /// Moving all that it has to `heir`.
    Draining {
        heir: RankId,
    },
    /// Gone for good. A handle that names it means `heir`.
    Retired {
        heir: RankId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankSlot {
    /// Rises with each new holder. The first has epoch 1.
    pub epoch: Epoch,
    pub holder: Option<ServerId>,
    pub service: Service,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankMap {
    pub version: u64,
    /// Indexed by rank.
    pub ranks: Vec<RankSlot>,
    /// Names of credentials that may no longer connect.
    pub revoked: Vec<String>,
    pub balancer: bool,
}

impl RankMap {
    /// The rank that answers for `rank`: itself, unless it has retired.
    pub fn resolve(&self, mut rank: RankId) -> RankId {
        // Counted, so that a damaged map whose heirs form a circle cannot hang its reader.
        for _ in &self.ranks {
            let Some(Service::Retired { heir }) = self.service(rank) else { break };
            rank = heir;
        }
        rank
    }

    /// The rank that the map gives to `server`, and its epoch.
    pub fn held_by(&self, server: &ServerId) -> Option<(RankId, Epoch)> {
        let held = (0..=RankId::MAX).zip(&self.ranks).find(|(_, slot)| slot.holder.as_ref() == Some(server));
        held.map(|(rank, slot)| (rank, slot.epoch))
    }

    pub fn service(&self, rank: RankId) -> Option<Service> {
        self.ranks.get(usize::from(rank)).map(|slot| slot.service)
    }

    /// The ranks that accept new subtrees.
    pub fn serving(&self) -> impl Iterator<Item = RankId> + '_ {
        (0..).zip(&self.ranks).filter(|(_, slot)| slot.service == Service::Serving).map(|(rank, _)| rank)
    }
}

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

/// What a holder says of its rank.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankStatus {
    pub phase: Phase,
    /// Microseconds spent in each phase of this takeover so far.
    pub phase_micros: Vec<(Phase, u64)>,
    /// In words: what the phase, or the locks that it left behind, are waiting for.
    pub waiting_for: Vec<String>,
    pub counters: RankCounters,
    /// Where most of the last few seconds' requests went, the busiest first.
    pub hot_subtrees: Vec<HotSubtree>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HotSubtree {
    pub path: String,
    pub requests_per_s: u64,
}

/// Totals count from the start of this epoch; the rest are levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankCounters {
    pub queries_total: u64,
    pub changes_total: u64,
    pub early_replies_total: u64,
    pub transactions_total: u64,
    pub revokes_total: u64,
    pub evictions_total: u64,
    pub directories_exported_total: u64,
    pub inodes: u64,
    pub sessions: u64,
    pub absent_sessions: u64,
    pub capabilities: u64,
    pub prepared_transactions: u64,
    pub blocked_requests: u64,
    pub journal_bytes: u64,
    pub table_bytes: u64,
    pub cache_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Control {
    /// To any monitor, which sends the map now and whenever it changes.
    Subscribe,
    /// From a monitor. It is repeated every [`REPEAT_MAP_EVERY`], so silence means that the monitor is gone.
    Map(Arc<RankMap>),
    /// The first message from one rank to another. The server holds the connection until it has
    /// `to_epoch`, and closes it if it has a later one.
    PeerHello {
        from: RankId,
        from_epoch: Epoch,
        to: RankId,
        to_epoch: Epoch,
    },
    /// From a server to every monitor.
    Beacon(Box<Beacon>),
    /// From a monitor to a server, when they change and as a sign of life.
    Orders(Orders),
    /// Between monitors, in terms that only they understand.
    Gossip(Bytes),
    /// To any monitor, which forwards it to the leader if need be.
    AdminRequest {
        id: u64,
        request: AdminRequest,
    },
    AdminResponse {
        id: u64,
        response: AdminResponse,
    },
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn heirs_are_followed_to_the_end_but_not_round_a_circle() {
        let retired = |heir| RankSlot { epoch: 1, holder: None, service: Service::Retired { heir } };
        let mut map = RankMap { ranks: vec![retired(2), retired(0), retired(1)], ..RankMap::default() };
        assert!(map.resolve(2) < 3);
        map.ranks[0].service = Service::Serving;
        assert_eq!(map.resolve(2), 0);
    }
}
