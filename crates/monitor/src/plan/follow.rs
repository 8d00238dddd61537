//! Which standby tails which journal: one for each rank, and the rest spread evenly. A standby
//! loses its warmth when it is moved, so as few as possible are.

use std::cmp::Reverse;

use rankfs_proto::{
    RankId,
    control::{Duty, Reach, ServerId},
};

use super::Draft;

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
            (
                self.followers(*rank).count(),
                !self.is_moving(*rank),
                self.shares_host_with_holder(*rank, server),
            )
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
            (
                self.shares_host_with_holder(poorest, server),
                Reverse(self.shares_host_with_holder(richest, server)),
            )
        })?;
        Some((server.clone(), poorest))
    }
}
