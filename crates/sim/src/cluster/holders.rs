//! Follows who holds each rank, and checks that no healthy holder is replaced, and notes whom they evict.

use std::{collections::BTreeMap, sync::Arc};

use rankfs_proto::{
    Epoch, RankId,
    control::{Phase, RankMap, ServerId},
};
use rankfs_rank::{Rank, server::Server};

use super::Cluster;
use crate::{
    check::wire::{Cue, CueKind},
    promise,
    world::NodeId,
};

#[derive(Clone, Copy, PartialEq, Eq)]
struct Holding {
    rank: RankId,
    epoch: Epoch,
    phase: Phase,
}

#[derive(Default)]
pub struct Holders {
    /// What each server believes, rightly or not.
    claims: BTreeMap<NodeId, Holding>,
    /// Prepared transactions, by rank and epoch. A dead holder's count stands until its successor's is known.
    prepared: BTreeMap<(RankId, Epoch), u32>,
    /// How many sessions each holder has evicted.
    evictions: BTreeMap<(RankId, Epoch), u64>,
    checked: Arc<RankMap>,
    /// An administrator asked for these to end.
    excused: Vec<(RankId, Epoch)>,
    pub stopping: Vec<ServerId>,
}

impl Holders {
    pub fn excuse(&mut self, rank: RankId, epoch: Epoch) {
        self.excused.push((rank, epoch));
    }
}

impl Cluster {
    /// The newest that any monitor has sent.
    pub fn map(&self) -> &RankMap {
        &self.world.watcher.map
    }

    pub fn epoch(&self, rank: RankId) -> Epoch {
        self.map().ranks[usize::from(rank)].epoch
    }

    /// The server that the map names.
    pub fn holder(&self, rank: RankId) -> Option<NodeId> {
        self.server_named(&self.map().ranks.get(usize::from(rank))?.holder.as_ref()?.name)
    }

    /// How far the server that the map names has come.
    pub fn phase(&self, rank: RankId) -> Option<Phase> {
        let claim = self.holders.claims.get(&self.holder(rank)?)?;
        ((claim.rank, claim.epoch) == (rank, self.epoch(rank))).then_some(claim.phase)
    }

    pub fn live_ranks(&self) -> Vec<RankId> {
        self.map().living().collect()
    }

    pub fn is_active(&self) -> bool {
        !self.map().ranks.is_empty()
            && self.map().living().all(|rank| self.phase(rank) == Some(Phase::Active))
    }

    /// Whether some holder still keeps a predecessor's session as a lock.
    pub fn awaits_a_client(&self) -> bool {
        let mut ranks = self.servers.iter().filter_map(|&node| self.world.machine::<Server>(node)?.rank());
        ranks.any(|rank| rank.status().counters.absent_sessions > 0)
    }

    /// Those that this holder last named in its journal.
    pub fn witnesses_of(&self, holder: NodeId) -> Vec<NodeId> {
        let rank = self.world.machine::<Server>(holder).and_then(Server::rank);
        rank.into_iter().flat_map(Rank::witnesses).filter_map(|address| self.server_named(address)).collect()
    }

    fn server_named(&self, name: &str) -> Option<NodeId> {
        self.servers.iter().copied().find(|&node| self.world.name(node) == name)
    }

    pub(super) fn inspect_server(&mut self, node: NodeId) {
        self.notice_evictions(node);
        let server = self.world.machine::<Server>(node);
        let prepared = server.and_then(Server::rank).map(|rank| rank.prepared_transactions() as u32);
        let Some((rank, epoch, phase)) = server.and_then(Server::holding) else {
            self.holders.claims.remove(&node);
            return;
        };
        let claim = Holding { rank, epoch, phase };
        if self.holders.claims.insert(node, claim) != Some(claim) {
            self.world.note(node, format_args!("holds rank {rank} at epoch {epoch}: {phase:?}"));
            self.world.watcher.cues.push(Cue { kind: CueKind::Enters(phase), from: node, to: node });
        }
        if let Some(count) = prepared {
            self.count_prepared(rank, epoch, count);
        }
        self.check_limits(node, rank);
    }

    fn check_limits(&self, node: NodeId, rank: RankId) {
        let Some(peaks) = self.world.machine(node).and_then(Server::rank).map(Rank::peaks) else { return };
        let limits = self.shape.limits;
        promise!(peaks.overruns == 0, "a task of rank {rank} did not keep within its budget, {limits:?}");
        let largest = peaks.record_bytes.max(self.world.watcher.largest_message);
        promise!(largest <= limits.work.task_bytes(), "a record or a message of {largest} bytes was written");
        promise!(
            peaks.turn <= limits.work.turn + limits.work.task,
            "rank {rank} did {} work in one turn",
            peaks.turn
        );
        let beside = peaks.beside_a_task;
        promise!(beside <= limits.work.task, "a task of rank {rank} did {beside} work beside its budget");
    }

    fn notice_evictions(&mut self, node: NodeId) {
        let Some(server) = self.world.machine::<Server>(node) else { return };
        let mut is_news =
            |seat, count| count > 0 && self.holders.evictions.insert(seat, count) != Some(count);
        let former = server.former_evictions().filter(|(seat, count, _)| is_news(*seat, *count));
        let former = former.map(|((rank, _), _, evicted)| (*rank, evicted.clone()));
        let present = server.holding().zip(server.rank()).and_then(|((rank, epoch, _), holder)| {
            let (count, evicted) = holder.evictions();
            is_news((rank, epoch), count).then(|| (rank, evicted.collect()))
        });
        for (rank, evicted) in former.into_iter().chain(present) {
            self.judge_evictions(node, rank, evicted);
        }
    }

    fn judge_evictions(&mut self, holder: NodeId, rank: RankId, evicted: Vec<u64>) {
        for (client, &node) in self.clients.iter().enumerate() {
            let id = self.client_id(node);
            if id.is_some_and(|id| evicted.contains(&id)) && self.may_evict(node, holder, rank) {
                self.history.note_just_eviction(client, rank);
            }
        }
        self.world.watcher.cues.push(Cue { kind: CueKind::Evicts, from: holder, to: holder });
    }

    fn count_prepared(&mut self, rank: RankId, epoch: Epoch, count: u32) {
        let Holders { claims, prepared, .. } = &mut self.holders;
        let changed = prepared.insert((rank, epoch), count) != Some(count);
        let claimed = |old: Epoch| claims.values().any(|claim| (claim.rank, claim.epoch) == (rank, old));
        let ended = prepared.range((rank, 0)..(rank, epoch)).map(|(key, _)| *key).find(|key| !claimed(key.1));
        if ended.and_then(|key| prepared.remove(&key)).is_some() || changed {
            self.history.set_prepared(rank, self.prepared(rank));
        }
    }

    /// Prepared, or decided and not yet forgotten.
    pub fn open_transactions(&self, rank: RankId) -> Option<usize> {
        Some(self.world.machine::<Server>(self.holder(rank)?)?.rank()?.open_transactions())
    }

    /// The most transactions that any holder of the rank may be counting as prepared.
    pub fn prepared(&self, rank: RankId) -> u32 {
        self.holders
            .prepared
            .range((rank, 0)..=(rank, Epoch::MAX))
            .map(|(_, count)| *count)
            .max()
            .unwrap_or(0)
    }

    pub(super) fn check_map(&mut self) {
        if self.holders.checked.version == self.map().version {
            return;
        }
        let old = std::mem::replace(&mut self.holders.checked, self.world.watcher.map.clone());
        let holders: Vec<_> =
            old.ranks.iter().filter_map(|slot| self.server_named(&slot.holder.as_ref()?.name)).collect();
        for ((rank, before), after) in (0..).zip(&old.ranks).zip(&self.map().ranks) {
            promise!(after.epoch >= before.epoch, "rank {rank} went back from {before:?} to {after:?}");
            let Some(holder) = &before.holder else { continue };
            let stays = after.holder.as_ref() == Some(holder) && after.epoch == before.epoch;
            let planned = after.service.is_retired()
                || self.holders.excused.contains(&(rank, before.epoch))
                || self.holders.stopping.contains(holder);
            let troubled = self.server_named(&holder.name).is_some_and(|node| {
                let lives = self.world.machine(node).is_some_and(|it: &Server| it.status().server == *holder);
                !lives || self.may_depose(node) || self.shares_a_cut(node, &holders)
            });
            promise!(stays || planned || troubled, "{} was healthy, but lost rank {rank}", holder.name);
        }
        // Whoever adds a rank provides a machine for it.
        while self.servers.len() < self.live_ranks().len() {
            self.add_server();
        }
    }
}
