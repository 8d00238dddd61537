//! Which standby tails which journal: one for each rank, and the rest spread evenly. As many ranks as possible get one
//! that would outlive their holder. A standby loses its warmth when it is moved, so as few as possible are.

use std::{cmp::Reverse, collections::BTreeMap};

use rankfs_proto::{
    RankId,
    control::{Duty, Phase, Reach, ServerId},
};

use super::Draft;
use crate::placement::Nearness;

const SESSIONS_WORTH_A_MOVE: u64 = 500;

impl Draft<'_> {
    pub(super) fn assign_followers(&mut self) {
        let ranks = self.wanted_ranks();
        self.drop_followers(&ranks);
        let idle = self.standbys().filter(|beacon| {
            !self.record.follows.contains_key(&beacon.server) && !self.survey.is_cut_off(beacon)
        });
        for beacon in idle.collect::<Vec<_>>() {
            let rank = match beacon.standing.duty {
                Duty::Standby { following: Some(rank), .. } if ranks.contains(&rank) => Some(rank),
                _ => self.neediest(&ranks, &beacon.server),
            };
            self.record.follows.extend(rank.map(|rank| (beacon.server.clone(), rank)));
        }
        while let Some((server, rank)) = self.next_move(&ranks) {
            self.record.follows.insert(server, rank);
        }
        let staying: Vec<_> = ranks.into_iter().filter(|rank| !self.is_moving(*rank)).collect();
        let relief = self.move_to_a_busier_rank(&staying);
        self.record.follows.extend(relief);
        for &rank in &staying {
            if !self.followers(rank).any(|server| self.protects(rank, server)) {
                let exchange = self.exchange_to_protect(rank, &staying);
                self.record.follows.extend(exchange.into_iter().flatten());
            }
        }
        let exchange = self.exchange_to_spread(&staying);
        self.record.follows.extend(exchange.into_iter().flatten());
    }

    /// When a host with several holders dies, their clients had better not all come to one other host at once. This finds
    /// two standbys that would leave fewer such pairs by changing places, and be no nearer to their holders.
    fn exchange_to_spread(&self, ranks: &[RankId]) -> Option<[(ServerId, RankId); 2]> {
        let held_on = |rank: RankId| Some(self.working_holder(rank)?.server.host());
        let follows = self.record.follows.iter().filter(|(_, rank)| ranks.contains(rank));
        let pairs: Vec<_> =
            follows.filter_map(|(server, &rank)| Some((server, rank, held_on(rank)?))).collect();
        let mut counts = BTreeMap::<_, usize>::new();
        pairs.iter().for_each(|&(server, _, host)| *counts.entry((host, server.host())).or_default() += 1);
        let count = |host, server: &ServerId| counts.get(&(host, server.host())).copied().unwrap_or(0);
        let suits = |rank, new, old| {
            self.nearness_to_holder(rank, new) <= self.nearness_to_holder(rank, old)
                && self.protects(rank, new)
        };
        let mut crowded = pairs.iter().filter(|&&(server, _, host)| count(host, server) > 1);
        crowded.find_map(|&(one, rank, host)| {
            let &(other, other_rank, _) = pairs.iter().find(|&&(other, other_rank, other_host)| {
                let before = count(host, one) + count(other_host, other);
                host != other_host
                    && one.host() != other.host()
                    && count(host, other) + count(other_host, one) + 2 < before
                    && suits(rank, other, one)
                    && suits(other_rank, one, other)
            })?;
            Some([(one.clone(), other_rank), (other.clone(), rank)])
        })
    }

    /// With too few standbys, those ranks go without that have few clients. Each of those would need a handshake in a
    /// cold takeover. A rank whose holder is in any doubt keeps what it has.
    fn move_to_a_busier_rank(&self, ranks: &[RankId]) -> Option<(ServerId, RankId)> {
        let with_sessions = |&rank: &RankId| {
            let status = self.working_holder(rank)?.status.as_ref().filter(|it| it.phase == Phase::Active)?;
            Some((status.counters.sessions, rank))
        };
        let (followed, bare): (Vec<_>, Vec<_>) = ranks
            .iter()
            .filter_map(with_sessions)
            .partition(|&(_, rank)| self.followers(rank).next().is_some());
        let &(many, rank) = bare.iter().max()?;
        let offer =
            |&(few, donor): &_| Some((few, self.followers(donor).find(|it| self.protects(rank, it))?));
        let (few, server): (u64, _) = followed.iter().filter_map(offer).min()?;
        (many >= SESSIONS_WORTH_A_MOVE && many / 2 >= few).then(|| (server.clone(), rank))
    }

    /// Whether the standby would be there, and of use, if the holder's machine or rack failed.
    fn protects(&self, rank: RankId, server: &ServerId) -> bool {
        self.nearness_to_holder(rank, server) < Nearness::SameRack && !self.survey.limps(server)
    }

    /// Finds a standby that would protect `rank`, and that one of `donors` can give up and be no worse off. That gets one
    /// of the rank's own in return, if there is any, so the counts stay even.
    fn exchange_to_protect(&self, rank: RankId, donors: &[RankId]) -> Option<Vec<(ServerId, RankId)>> {
        let mut suitable = self.standbys().map(|it| &it.server).filter(|it| self.protects(rank, it));
        suitable.find_map(|server| {
            let donor = *self.record.follows.get(server).filter(|donor| donors.contains(donor))?;
            let returned = self.followers(rank).max_by_key(|it| self.protects(donor, it));
            let mut left = self.followers(donor).filter(|it| *it != server).chain(returned);
            let can_spare = !self.protects(donor, server) || left.any(|it| self.protects(donor, it));
            let moves = [(server, rank)].into_iter().chain(returned.map(|it| (it, donor)));
            can_spare.then(|| moves.map(|(server, rank)| (server.clone(), rank)).collect())
        })
    }

    pub(super) fn followers(&self, rank: RankId) -> impl Iterator<Item = &ServerId> {
        self.record.follows.iter().filter(move |(_, its)| **its == rank).map(|(server, _)| server)
    }

    /// A standby that is merely late with a beacon keeps its place.
    fn drop_followers(&mut self, ranks: &[RankId]) {
        let survey = self.survey;
        self.record.follows.retain(|server, rank| {
            let able = survey.last_word(server).is_some_and(|beacon| {
                let standing = &beacon.standing;
                !standing.stopping
                    && standing.hears_monitors
                    && standing.store != Reach::Lost
                    && !survey.is_cut_off(beacon)
            });
            able && ranks.contains(rank) && survey.death(server).is_none()
        });
    }

    fn is_moving(&self, rank: RankId) -> bool {
        self.note(rank).handover.is_some()
    }

    fn neediest(&self, ranks: &[RankId], server: &ServerId) -> Option<RankId> {
        ranks.iter().copied().min_by_key(|rank| {
            (self.followers(*rank).count(), !self.is_moving(*rank), self.nearness_to_holder(*rank, server))
        })
    }

    /// Each move evens out the counts, or takes the only follower of a rank that is staying put for
    /// one that is being handed over. So they come to an end.
    fn next_move(&self, ranks: &[RankId]) -> Option<(ServerId, RankId)> {
        let claim = |rank: &RankId| (self.followers(*rank).count(), !self.is_moving(*rank));
        let poorest = ranks.iter().copied().min_by_key(claim)?;
        let richest = ranks.iter().copied().max_by_key(claim)?;
        let ((few, _), (many, staying)) = (claim(&poorest), claim(&richest));
        let urgent = few == 0 && many == 1 && staying && self.is_moving(poorest);
        if many <= few + 1 && !urgent {
            return None;
        }
        let server = self.followers(richest).min_by_key(|server| {
            (self.nearness_to_holder(poorest, server), Reverse(self.nearness_to_holder(richest, server)))
        })?;
        Some((server.clone(), poorest))
    }
}
