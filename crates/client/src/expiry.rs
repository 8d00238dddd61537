//! Seeing a batch of removals through takeovers. See `rankfs_proto::expiry`.

use std::{collections::BTreeSet, time::Duration};

use rankfs_proto::{
    Errno, RankId,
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
    fn pause(&mut self, length: Duration, waits_for: Option<String>) -> Result<()>;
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
    let mut fates = vec![Fate::Idle; batch.names.len()];
    let turns = former.iter().map(|&other| (other, 0)).chain([(rank, batch.per_second)]);
    for (rank, per_second) in turns {
        (batch.id, batch.per_second) = (batch.id.wrapping_add(1), per_second);
        let found = run(ranks, rank, &batch)?;
        fates.iter_mut().filter(|fate| **fate == Fate::Idle).zip(&found).for_each(|(fate, new)| *fate = *new);
        let left = batch.names.into_iter().zip(found).filter(|(_, fate)| *fate == Fate::Idle);
        batch.names = left.map(|(name, _)| name).collect();
    }
    Ok(fates)
}

fn run(ranks: &mut impl Ranks, rank: RankId, batch: &Batch) -> Result<Vec<Fate>> {
    let mut is_known = false;
    loop {
        let request = if is_known { Expire::Poll(batch.id) } else { Expire::Begin(Box::new(batch.clone())) };
        let waits_for;
        (is_known, waits_for) = match ranks.ask(rank, Query::Expire(request))? {
            Answer::Report(Report::Expiry(Stage::Done(fates))) => return Ok(fates),
            Answer::Report(Report::Expiry(Stage::Running { waits_for })) => (true, waits_for),
            Answer::Report(Report::Expiry(Stage::Unknown)) => (false, None),
            Answer::Error(errno) => return Err(errno.into()),
            _ => return Err(Errno::Io.into()),
        };
        // A batch is large, so it is not sent as often as a poll.
        ranks.pause(if is_known { POLL_EVERY } else { 20 * POLL_EVERY }, waits_for)?;
    }
}
