//! A holder that lives and has the store, but that its clients or the other holders cannot reach.
//!
//! It is replaced only by a standby that is shown to do better. So each move leaves fewer nodes cut off, or fewer pairs of
//! holders, and the moves come to an end. Where mending one breaks the other, the clients come first.

use std::time::Duration;

use rankfs_proto::{
    RankId,
    control::{Beacon, Cause, Duty, Path},
};

use super::{Draft, has_the_store};

/// For this long, a server that has lost a rank for its clients' sake is given one only if clients ask for it, or in need.
const SHUNNED_FOR: Duration = Duration::from_secs(600);

impl<'a> Draft<'a> {
    pub(super) fn path_failure(&self, rank: RankId) -> Option<Cause> {
        let helps = |cause: &Cause| self.standbys().any(|standby| self.does_better(rank, cause, standby));
        [Cause::Unreachable, Cause::CutFromPeers].into_iter().find(helps)
    }

    /// Whether the standby is free of what `cause` holds against the rank's holder.
    pub(super) fn does_better(&self, rank: RankId, cause: &Cause, standby: &Beacon) -> bool {
        let Some(holder) = self.working_holder(rank) else { return false };
        match cause {
            Cause::Unreachable => {
                has_the_store(standby) && self.is_preferred_by_clients(rank, holder, standby)
            }
            _ => {
                let (calls, clients) = (standby.paths.audience, holder.paths.audience);
                let is_reached = self.ousted(standby).next().is_none() || calls > clients / 2 || clients == 0;
                is_reached && self.suits_peers(rank, holder, standby)
            }
        }
    }

    fn suits_peers(&self, rank: RankId, holder: &Beacon, standby: &Beacon) -> bool {
        let is_cut = |peer: &&Beacon| {
            between(holder, peer) == Path::Lost
                && !holder.is_behind_a_full_link()
                && !peer.is_behind_a_full_link()
        };
        let lost = self.other_holders(rank).filter(is_cut).count();
        // A server calls on the standbys only once it knows that it holds a rank. And none calls on its own address:
        // a holder there is its earlier life, whose last beacons have come late.
        let is_shown = |peer: &Beacon| {
            matches!(peer.standing.duty, Duty::Holding { .. })
                && peer.server.address != standby.server.address
                && between(standby, peer) == Path::Steady
        };
        let doubtful = || self.other_holders(rank).filter(|peer| !is_shown(peer));
        lost > 0 && doubtful().count() < lost && has_the_store(standby) && !self.is_shunned(standby)
    }

    /// The standbys that would be given a rank for its peers' sake, if its clients had not once turned them out.
    pub(super) fn trials(&self) -> Vec<(RankId, String)> {
        let ousted: Vec<_> = self.standbys().filter(|it| self.ousted(it).next().is_some()).collect();
        let mut trials = Vec::new();
        for rank in self.wanted_ranks() {
            let Some(holder) = self.working_holder(rank) else { continue };
            let suitable = ousted.iter().filter(|standby| self.suits_peers(rank, holder, standby));
            trials.extend(suitable.map(|standby| (rank, standby.server.address.clone())));
        }
        trials
    }

    /// One client's word counts only if servers bear it out. So does that of limited credentials, for a server that
    /// clients have lately turned out, or liars could keep the rank moving.
    fn is_preferred_by_clients(&self, rank: RankId, holder: &Beacon, standby: &Beacon) -> bool {
        let Duty::Holding { epoch, active: true, .. } = holder.standing.duty else { return false };
        let Some(appeals) = standby.paths.appeals_against((rank, epoch)) else { return false };
        let misses_holder = |server: &Beacon| server.paths.to(&holder.server.address) == Path::Lost;
        let is_shut = || {
            let mut others = self.standbys().chain(self.other_holders(rank));
            others.all(misses_holder) && holder.paths.to(&standby.server.address) == Path::Steady
        };
        if appeals.nodes > holder.paths.audience {
            let is_doubted = appeals.is_lone || (appeals.is_limited && self.is_shunned(standby));
            !is_doubted || misses_holder(standby)
        } else {
            is_shut() && !self.is_shunned(standby)
        }
    }

    pub(super) fn other_holders(&self, rank: RankId) -> impl Iterator<Item = &'a Beacon> {
        let others = (0..).zip(&self.record.map.ranks).filter(move |(other, _)| *other != rank);
        others.filter_map(|(_, slot)| self.survey.living(slot.holder.as_ref()?))
    }

    pub(super) fn is_shunned(&self, standby: &Beacon) -> bool {
        self.ousted(standby).any(|ago| ago < SHUNNED_FOR)
    }

    /// How long ago it lost a rank for its clients' sake, for each time that is on record.
    pub(super) fn ousted(&self, standby: &Beacon) -> impl Iterator<Item = Duration> {
        self.deposals(standby, Cause::Unreachable)
    }

    /// How many holders have lost their path to the standby. The last word of one that has just died counts too.
    pub(super) fn holders_cut_from(&self, standby: &Beacon) -> usize {
        let holders = self.record.holders().filter_map(|holder| self.survey.last_word(holder));
        holders.filter(|holder| between(holder, standby) == Path::Lost).count()
    }

    /// Of two holders that cannot reach each other, the one with more such trouble is likelier to be at fault.
    pub(super) fn doubtful_paths_of(&self, rank: RankId) -> usize {
        let Some(holder) = self.working_holder(rank) else { return 0 };
        self.survey.all_living().filter(|other| between(holder, other) != Path::Steady).count()
    }
}

/// The worse of the two directions, since each dials the other.
fn between(one: &Beacon, other: &Beacon) -> Path {
    one.paths.to(&other.server.address).max(other.paths.to(&one.server.address))
}
