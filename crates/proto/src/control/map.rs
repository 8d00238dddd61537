//! The rank map: who holds which rank, and at which epoch.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Level, RankId, ids::Generation};

/// These two begin the object in which the monitors store the map.
pub const MAP_MAGIC: &[u8; 4] = b"RKMP";
/// The first that has a level. Every later one begins with the same fields, so any release can read that much, stops at
/// the map if its level is too new, and never meets a journal that it would take for damaged.
pub const MAP_FORMAT: u16 = 9;

/// One run of a server process. A restarted server is a stranger.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ServerId {
    pub name: String,
    pub incarnation: u64,
    pub address: String,
}

impl ServerId {
    /// Servers on one host are taken to fail together.
    pub fn host(&self) -> &str {
        self.address.rsplit_once(':').map_or(&self.address, |(host, _)| host)
    }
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

impl Service {
    pub fn is_retired(self) -> bool {
        matches!(self, Service::Retired { .. })
    }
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
    /// Names of credentials that may no longer connect. Clients are not sent them.
    pub revoked: BTreeSet<String>,
    /// The addresses of servers that hold no rank, for a client that has lost both its holders and the monitors.
    pub standbys: Vec<String>,
    /// Whether a rank that is short of time gives subtrees away. A new cluster has it on.
    pub balancer: bool,
    /// Standbys that would suit a rank's peers, but that its clients have once turned out. They are to call on it, and so
    /// show whether they reach it now.
    pub on_trial: Vec<(RankId, String)>,
    /// The monitors' addresses, as their leader has them. Empty until one has said. See [`MonitorList`](super::MonitorList).
    pub monitors: Vec<String>,
    pub level: Level,
}

/// As maps of formats 5 to 8 and backups of version 4 have it.
#[derive(Deserialize)]
#[serde(rename = "RankMap")]
pub struct RankMap8 {
    version: u64,
    ranks: Vec<RankSlot>,
    revoked: BTreeSet<String>,
    standbys: Vec<String>,
    balancer: bool,
    on_trial: Vec<(RankId, String)>,
    monitors: Vec<String>,
}

impl From<RankMap8> for RankMap {
    fn from(
        RankMap8 { version, ranks, revoked, standbys, balancer, on_trial, monitors }: RankMap8,
    ) -> RankMap {
        RankMap { version, ranks, revoked, standbys, balancer, on_trial, monitors, level: Level::NONE }
    }
}

/// As maps of format 4 and backups of version 3 have it.
#[derive(Deserialize)]
#[serde(rename = "RankMap")]
pub struct RankMap4 {
    version: u64,
    ranks: Vec<RankSlot>,
    revoked: BTreeSet<String>,
    standbys: Vec<String>,
    balancer: bool,
    on_trial: Vec<(RankId, String)>,
}

impl From<RankMap4> for RankMap {
    fn from(RankMap4 { version, ranks, revoked, standbys, balancer, on_trial }: RankMap4) -> RankMap {
        RankMap8 { version, ranks, revoked, standbys, balancer, on_trial, monitors: Vec::new() }.into()
    }
}

impl RankMap {
    /// None if it has no ranks yet.
    pub fn generation(&self) -> Option<Generation> {
        self.ranks.first().map(|slot| Generation::of(slot.epoch))
    }

    /// Versions are given again if the stored map has gone back while every daemon was down. Epochs are not, or not
    /// for long, since the store refuses a holder whose epoch it has seen. One that it never saw is given
    /// again, to another holder, and only the later of two such maps can still be heard of.
    pub fn supersedes(&self, known: &RankMap) -> bool {
        let is_later = |(new, old): (&RankSlot, &RankSlot)| {
            let holders = new.holder.as_ref().zip(old.holder.as_ref());
            new.epoch > old.epoch || (new.epoch == old.epoch && holders.is_some_and(|(new, old)| new != old))
        };
        self.version > known.version || self.ranks.iter().zip(&known.ranks).any(is_later)
    }

    /// Out of the object in which the monitors store it. After its magic and format, that has a version, a guard and
    /// the map, and it ends with a checksum. None if it is damaged, or is from before levels.
    pub fn from_object(bytes: &[u8]) -> Option<RankMap> {
        let sound =
            bytes.split_last_chunk().filter(|(body, sum)| crc32c::crc32c(body).to_le_bytes() == **sum);
        let header = sound?.0.strip_prefix(MAP_MAGIC)?.split_first_chunk();
        let (_, fields) = header.filter(|(format, _)| u16::from_le_bytes(**format) >= MAP_FORMAT)?;
        let (_, _, map): (u64, (u64, u64), RankMap) = postcard::from_bytes(fields).ok()?;
        Some(map)
    }

    /// The list of revoked credentials may be long, and most who are sent the map have no use for it.
    pub fn without_revoked(&self) -> RankMap {
        let RankMap {
            version,
            ref ranks,
            ref standbys,
            balancer,
            ref on_trial,
            ref monitors,
            level,
            revoked: _,
        } = *self;
        RankMap {
            version,
            ranks: ranks.clone(),
            standbys: standbys.clone(),
            balancer,
            on_trial: on_trial.clone(),
            monitors: monitors.clone(),
            level,
            revoked: BTreeSet::new(),
        }
    }

    /// The address of every server.
    pub fn servers(&self) -> impl Iterator<Item = &String> {
        self.ranks.iter().filter_map(|slot| Some(&slot.holder.as_ref()?.address)).chain(&self.standbys)
    }

    /// The rank that answers for `rank`: itself, unless it has retired.
    pub fn resolve(&self, mut rank: RankId) -> RankId {
        // Counted, so that a damaged map whose heirs form a circle cannot hang its reader.
        for _ in &self.ranks {
            let Some(Service::Retired { heir }) = self.service(rank) else { break };
            rank = heir;
        }
        rank
    }

    /// The retired ranks that `heir` answers for.
    pub fn wards_of(&self, heir: RankId) -> impl Iterator<Item = RankId> + '_ {
        let ranks = (0..=RankId::MAX).take(self.ranks.len());
        ranks.filter(move |&rank| rank != heir && self.resolve(rank) == heir)
    }

    /// The rank that will answer for `rank` once the drains that have begun are over. No heir is draining.
    pub fn resolve_ahead(&self, rank: RankId) -> RankId {
        let rank = self.resolve(rank);
        if let Some(Service::Draining { heir }) = self.service(rank) { heir } else { rank }
    }

    /// The rank that the map gives to `server`, and its epoch.
    pub fn held_by(&self, server: &ServerId) -> Option<(RankId, Epoch)> {
        let held = (0..=RankId::MAX).zip(&self.ranks).find(|(_, slot)| slot.holder.as_ref() == Some(server));
        held.map(|(rank, slot)| (rank, slot.epoch))
    }

    pub fn service(&self, rank: RankId) -> Option<Service> {
        self.ranks.get(usize::from(rank)).map(|slot| slot.service)
    }

    /// The ranks that have not retired.
    pub fn living(&self) -> impl Iterator<Item = RankId> + '_ {
        (0..).zip(&self.ranks).filter(|(_, slot)| !slot.service.is_retired()).map(|(rank, _)| rank)
    }

    /// The ranks that accept new subtrees.
    pub fn serving(&self) -> impl Iterator<Item = RankId> + '_ {
        (0..).zip(&self.ranks).filter(|(_, slot)| slot.service == Service::Serving).map(|(rank, _)| rank)
    }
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
