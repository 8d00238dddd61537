//! A holder that lives and can be reached, but that serves far worse than a standby would.
//!
//! The danger is a cause that moves with the rank, such as too much load: each successor would then look as bad, and each
//! deposed holder as good. So every move here needs a standby that is shown to do better.

use std::time::Duration;

use rankfs_proto::{
    RankId,
    control::{Beacon, Cause, Phase, Reach},
};

use super::{Draft, has_the_store, is_warm};
use crate::pace::{Pace, WINDOW};

/// For this long, a server that has lost a rank for limping is not taken to be sound just because it is punctual when idle.
const DOUBTED_FOR: Duration = Duration::from_secs(3600);
/// A replay is left alone until it has lasted this long, and if it should end within as much again.
const REPLAY_PATIENCE: Duration = Duration::from_secs(2);
/// A holder that lacks less of the journal than this is waiting for the store's seals, as any other would have to.
const REPLAY_LEAD_BYTES: u64 = 4 << 20;
/// How long a holder that falls silent in its replay is waited for, if every standby is cold and stutters.
const SILENT_REPLAY_PATIENCE: Duration = Duration::from_secs(8);
/// A machine whose host takes this share of its cores keeps packets waiting for seconds. One that loses less than the
/// second does not.
const ROBBED_PERCENT: u8 = 25;
const SPARED_PERCENT: u8 = 10;
/// What a server reports while it cannot tell. It is then neither robbed nor a refuge.
pub const UNKNOWN_STOLEN_PERCENT: u8 = (SPARED_PERCENT + ROBBED_PERCENT) / 2;
/// A rank is handed over for that no sooner than this after its last move, and not to a server that has handed one over
/// within the second time.
const STAYS_FOR: Duration = Duration::from_secs(30);
const RESTS_FOR: Duration = Duration::from_secs(600);

pub(super) fn is_robbed(server: &Beacon) -> bool {
    server.stolen_percent >= ROBBED_PERCENT
}

impl Draft<'_> {
    /// Whether the holder's machine has lost many of its cores to its host, and its standby's has not. A host takes only
    /// from a machine that has work, so an idle standby proves little unless most other holders are spared too.
    pub(super) fn would_fare_better_elsewhere(&self, rank: RankId) -> bool {
        let Some(holder) = self.working_holder(rank).filter(|it| is_robbed(it)) else { return false };
        let is_refuge = |standby: &Beacon| {
            is_warm(standby, rank)
                && standby.stolen_percent <= SPARED_PERCENT
                && self.survey.pace(&standby.server) < Pace::Stuttering
                && self.is_within_reach(standby)
                && self.deposals(standby, Cause::HandedOver).all(|ago| ago >= RESTS_FOR)
        };
        let peers = || self.other_holders(rank).filter(|it| it.server.host() != holder.server.host());
        let mut moves = self.record.takeovers.iter().filter(|past| past.rank == rank);
        moves.all(|past| past.at.seconds.abs_diff(self.wall.seconds) >= STAYS_FOR.as_secs())
            && 2 * peers().filter(|it| is_robbed(it)).count() <= peers().count()
            && self.standbys().any(is_refuge)
    }

    pub(super) fn poor_service(&self, rank: RankId) -> Option<Cause> {
        let holder = self.working_holder(rank)?;
        if holder.replayed.is_some() && self.standbys().any(|standby| self.has_overtaken(rank, standby)) {
            Some(Cause::SlowReplay)
        } else {
            self.survey.limps(&holder.server).then_some(Cause::Limping)
        }
    }

    /// A rank goes back to a server that limped under it only if the present holder's trouble is plainly not the load.
    pub(super) fn would_not_limp(&self, rank: RankId, standby: &Beacon) -> bool {
        let has_limped = self.deposals(standby, Cause::Limping).any(|ago| ago < DOUBTED_FOR);
        let Some(holder) = self.working_holder(rank) else { return false };
        self.runs_far_more(standby, holder) == Some(true)
            && self.is_within_reach(standby)
            && (!has_limped || self.survey.pace(&holder.server) == Pace::Collapsed)
    }

    /// Whether the standby runs for most of the time, and for twice as long as the holder. So must half of the other
    /// servers. On an overloaded host they all lose time, and some standby is always luckier than some holder.
    fn runs_far_more(&self, standby: &Beacon, holder: &Beacon) -> Option<bool> {
        let enough = (2 * self.survey.running_time(&holder.server)?).max(WINDOW / 2);
        let runs_enough = |it: &&Beacon| self.survey.running_time(&it.server) >= Some(enough);
        let others = || self.survey.all_living().filter(|it| it.server != holder.server);
        Some(runs_enough(&standby) && 2 * others().filter(runs_enough).count() >= others().count())
    }

    /// Whether the standby has read the journal to its end, while the holder at its rate so far is still long from there.
    /// Each such move is to a server that has come further, so they end.
    pub(super) fn has_overtaken(&self, rank: RankId, standby: &Beacon) -> bool {
        let is_far_ahead = || {
            let holder = self.working_holder(rank)?;
            let (read, ahead) = holder.replayed.as_ref().zip(standby.replayed.as_ref())?;
            let &(Phase::Replay, micros) = holder.status.as_ref()?.phase_micros.first()? else { return None };
            let (done, left) = (read.end.saturating_sub(read.start), ahead.end.saturating_sub(read.end));
            let (taken, patience) = (u128::from(micros), REPLAY_PATIENCE.as_micros());
            let would_take_long = taken * u128::from(left) >= patience * u128::from(done);
            Some(taken >= patience && left >= REPLAY_LEAD_BYTES && would_take_long)
        };
        is_warm(standby, rank)
            && is_far_ahead() == Some(true)
            && !self.survey.limps(&standby.server)
            && self.is_within_reach(standby)
    }

    /// A cold standby would throw the holder's replay away and begin again. If it keeps standing still itself, that
    /// is likely to take longer than the holder's pause, and to end in another takeover.
    pub(super) fn is_worse_than_waiting(&self, rank: RankId, standby: &Beacon) -> bool {
        let slot = self.slot(rank);
        let Some(holder) = slot.holder.as_ref().and_then(|it| self.survey.last_word(it)) else {
            return false;
        };
        let has_replayed = holder.standing.duty.holds(rank, slot.epoch) && holder.replayed.is_none();
        !has_replayed
            && !is_warm(standby, rank)
            && self.survey.pace(&standby.server) >= Pace::Stuttering
            && self.survey.silence(&holder.server) < SILENT_REPLAY_PATIENCE
    }

    /// After an outage of the store, servers get their first answers a moment apart. A cold standby that was a little
    /// quicker must not take the warm one's place. The wait is over once either has the store steadily, or has lost it.
    pub(super) fn has_only_recovered_first(&self, rank: RankId, standby: &Beacon) -> bool {
        let is_about_to = |it: &Beacon| is_warm(it, rank) && it.standing.store == Reach::Faltering;
        !is_warm(standby, rank)
            && standby.standing.store == Reach::Recovering
            && self.spares().any(is_about_to)
    }

    /// Nothing says that the store, the clients or the other holders would miss it.
    fn is_within_reach(&self, standby: &Beacon) -> bool {
        has_the_store(standby) && !self.is_shunned(standby) && self.holders_cut_from(standby) == 0
    }
}
