//! When a holder is replaced, and by whom.

use std::cmp::Reverse;

use rankfs_proto::{
    RankId,
    control::{Beacon, Cause, Duty, Release, ServerId, Takeover},
    ids::Generation,
    mark,
    probe::Breach,
};

use super::{Draft, is_fit, is_warm, service::is_robbed};
use crate::record::RankDetails;

const HISTORY: usize = 64;

impl<'a> Draft<'a> {
    pub(super) fn replace_holders(&mut self) {
        let mut failed: Vec<_> =
            self.wanted_ranks().into_iter().filter_map(|rank| Some((rank, self.failure(rank)?))).collect();
        // A new rank takes no standby from a failed one, nor a rank without a follower another's.
        failed.sort_by_key(|(rank, _)| {
            let epoch = self.slot(*rank).epoch;
            (epoch == Generation::start_before(epoch), self.followers(*rank).next().is_none())
        });
        for (rank, cause) in failed {
            match cause {
                Cause::Damaged(damage) if self.note(rank).suspect => self.set_aside(rank, damage),
                // With no successor the holder keeps its rank: it may yet come back.
                cause => _ = self.replace(rank, cause),
            }
        }
        // A holder that serves some takes no standby from a rank that serves none.
        if self.survey.all_living().any(|beacon| beacon.paths.has_trouble()) {
            let mut ranks = self.wanted_ranks();
            ranks.sort_by_cached_key(|rank| Reverse(self.doubtful_paths_of(*rank)));
            for rank in ranks {
                if let Some(cause) = self.path_failure(rank) {
                    self.replace(rank, cause);
                }
            }
        }
        for rank in self.wanted_ranks() {
            if let Some(cause) = self.poor_service(rank) {
                self.replace(rank, cause);
            }
        }
    }

    fn failure(&self, rank: RankId) -> Option<Cause> {
        let Some(holder) = &self.slot(rank).holder else { return Some(Cause::Vacant) };
        if let Some(why) = self.release(rank) {
            return Some(match why {
                Release::HandedOver => Cause::HandedOver,
                Release::Fenced => Cause::Fenced,
                Release::Damaged(damage) => Cause::Damaged(damage.clone()),
            });
        }
        let Some(beacon) = self.survey.living(holder) else {
            return self.survey.death(holder).filter(|_| !Breach::NoTakeover.planted());
        };
        if Breach::HastyTakeover.planted() && self.slot(rank).epoch == 1 && beacon.serial > 50 {
            Some(Cause::Silent)
        } else if beacon.standing.is_stranded() && self.survey.is_stranded(holder) {
            Some(Cause::StoreUnreachable)
        } else if !beacon.standing.hears_monitors
            && self.survey.is_deaf(holder)
            && self.working_holder(rank).is_none()
        {
            Some(Cause::Deaf)
        } else {
            None
        }
    }

    /// Why the holder has given up the rank, if it has.
    fn release(&self, rank: RankId) -> Option<&'a Release> {
        let slot = self.slot(rank);
        match &self.survey.last_word(slot.holder.as_ref()?)?.standing.duty {
            Duty::Released { rank: its, epoch, why } if (*its, *epoch) == (rank, slot.epoch) => Some(why),
            _ => None,
        }
    }

    /// Says whether there was a successor.
    pub(super) fn replace(&mut self, rank: RankId, cause: Cause) -> bool {
        let Some(successor) = self.successor(rank, &cause) else { return false };
        *self.note_mut(rank) =
            RankDetails { suspect: matches!(cause, Cause::Damaged(_)), ..RankDetails::default() };
        self.record.follows.remove(successor);
        let slot = self.slot_mut(rank);
        slot.epoch += 1;
        let (epoch, from) = (slot.epoch, slot.holder.replace(successor.clone()).map(|holder| holder.name));
        if self.record.takeovers.len() >= HISTORY {
            self.record.takeovers.pop_front();
        }
        let (at, to) = (self.wall, successor.name.clone());
        self.record.takeovers.push_back(Takeover { rank, epoch, at, cause, from, to, phase_micros: vec![] });
        true
    }

    fn successor(&self, rank: RankId, cause: &Cause) -> Option<&'a ServerId> {
        // Only a server that the store has answered all along shows that the holder alone is cut off.
        let holder = self.slot(rank).holder.as_ref().and_then(|holder| self.survey.last_word(holder));
        let stranded = holder.filter(|_| *cause == Cause::StoreUnreachable);
        let credible = |beacon: &&Beacon| match cause {
            Cause::Unreachable | Cause::CutFromPeers => self.does_better(rank, cause, beacon),
            Cause::Limping => self.would_not_limp(rank, beacon),
            Cause::SlowReplay => self.has_overtaken(rank, beacon),
            Cause::Silent => {
                !self.is_worse_than_waiting(rank, beacon) && !self.has_only_recovered_first(rank, beacon)
            }
            _ => stranded.is_none_or(|it| beacon.standing.reaches_all_that_strands(&it.standing)),
        };
        let best = self.standbys().filter(credible).min_by_key(|beacon| {
            let follows = self.record.follows.get(&beacon.server).copied();
            let needed_elsewhere =
                follows.is_some_and(|other| other != rank && self.followers(other).count() == 1);
            (
                beacon.standing.is_stranded(),
                self.holders_cut_from(beacon),
                self.is_shunned(beacon),
                self.survey.limps(&beacon.server),
                !is_warm(beacon, rank),
                self.ousted(beacon).count(),
                is_robbed(beacon),
                self.survey.pace(&beacon.server),
                follows != Some(rank),
                self.nearness_to_holder(rank, &beacon.server),
                needed_elsewhere,
                self.record.holders().filter(|it| it.host() == beacon.server.host()).count(),
            )
        });
        let itself = || {
            self.release(rank)?;
            self.survey.living(self.slot(rank).holder.as_ref()?).filter(|beacon| is_fit(beacon))
        };
        best.or_else(itself).map(|beacon| &beacon.server)
    }

    fn set_aside(&mut self, rank: RankId, damage: String) {
        mark!("monitor: a damaged rank was set aside");
        self.slot_mut(rank).holder = None;
        *self.note_mut(rank) = RankDetails { damage: Some(damage), ..RankDetails::default() };
    }
}
