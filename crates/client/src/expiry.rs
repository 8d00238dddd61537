//! Seeing a batch of removals through takeovers. See `rankfs_proto::expiry`.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{
    Epoch, Errno, RankId,
    expiry::{Batch, Expire, Fate, Stage},
    manage::Report,
    ops::{Answer, Query},
};

use crate::Result;

const POLL_EVERY: Duration = Duration::from_millis(5);

/// An administrator's way to the ranks. The simulator has its own.
pub trait Ranks {
    fn ask(&mut self, rank: RankId, query: Query) -> Result<Answer>;

    /// `waits_for` names the clients that hold the batch up, if any do.
    fn pause(&mut self, length: Duration, waits_for: Option<String>);

    /// As the client that asks knows it.
    fn epoch_of(&mut self, rank: RankId) -> Epoch;

    /// Whether to leave alone all that has not been removed yet.
    fn is_stopped(&self) -> bool;
}

/// Has `rank` remove the names, and returns the fate of each. `former` has the other ranks that their files have been on.
///
/// A client that opened a file there may have no session with `rank`, so those ask their clients first. Any later open
/// goes to `rank`.
pub fn expire(
    ranks: &mut impl Ranks,
    rank: RankId,
    former: &BTreeSet<RankId>,
    mut batch: Batch,
) -> Result<Vec<Fate>> {
    let (names, per_second) = (std::mem::take(&mut batch.names), batch.per_second);
    let mut fates = vec![Fate::Untried; names.len()];
    // A rank also gives a batch up if its command has been suspended.
    while fates.contains(&Fate::Untried) && !ranks.is_stopped() {
        fates.iter_mut().filter(|fate| **fate == Fate::Untried).for_each(|fate| *fate = Fate::Idle);
        for (rank, per_second) in former.iter().map(|&other| (other, 0)).chain([(rank, per_second)]) {
            let left = names.iter().zip(&fates).filter(|(_, fate)| **fate == Fate::Idle);
            batch.names = left.map(|(name, _)| name.clone()).collect();
            (batch.id, batch.per_second) = (batch.id.wrapping_add(1), per_second);
            let found = run(ranks, rank, &batch)?;
            fates
                .iter_mut()
                .filter(|fate| **fate == Fate::Idle)
                .zip(found)
                .for_each(|(fate, new)| *fate = new);
        }
    }
    Ok(fates)
}

/// It returns only once the rank is done with the batch, so nothing is removed later.
fn run(ranks: &mut impl Ranks, rank: RankId, batch: &Batch) -> Result<Vec<Fate>> {
    let (first_epoch, mut is_known, mut was_forgotten) = (ranks.epoch_of(rank), false, false);
    loop {
        let request = match (is_known, ranks.is_stopped()) {
            (false, _) => Expire::Begin(Box::new(batch.clone())),
            (true, false) => Expire::Poll(batch.id),
            (true, true) => Expire::Withdraw(batch.id),
        };
        let stage = match ranks.ask(rank, Query::Expire(request))? {
            Answer::Report(Report::Expiry(stage)) => stage,
            Answer::Error(errno) => return Err(errno.into()),
            _ => return Err(Errno::Io.into()),
        };
        was_forgotten |= is_known && stage == Stage::Unknown;
        let may_have_run_before = was_forgotten || ranks.epoch_of(rank) != first_epoch;
        is_known = stage != Stage::Unknown;
        match stage {
            Stage::Done(fates) => {
                let own = |fate| if fate == Fate::Gone && may_have_run_before { Fate::Removed } else { fate };
                return Ok(fates.into_iter().map(own).collect());
            }
            Stage::Running { waits_for } => ranks.pause(POLL_EVERY, waits_for),
            Stage::Unknown if ranks.is_stopped() && !may_have_run_before => {
                return Ok(vec![Fate::Untried; batch.names.len()]);
            }
            // A batch is large, so it is not sent as often as a poll.
            Stage::Unknown => ranks.pause(20 * POLL_EVERY, None),
        }
    }
}
