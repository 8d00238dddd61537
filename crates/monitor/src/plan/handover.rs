//! A planned move. The holder is told to let go only once a standby has caught up with it; from
//! there on it is an ordinary takeover.

use rankfs_proto::{RankId, control::Reach};

use super::{Draft, is_warm};
use crate::record::Handover;

impl Draft<'_> {
    /// Whether there is one, or will be once the store is over a short stall.
    pub(super) fn expects_a_standby(&self) -> bool {
        let mut standings = self.spares().map(|beacon| &beacon.standing);
        standings.any(|it| !it.stopping && it.hears_monitors && it.store != Reach::Lost)
    }

    pub(super) fn advance_handover(&mut self, rank: RankId) {
        let stopping = self.working_holder(rank).is_some_and(|beacon| beacon.standing.stopping);
        match self.note(rank).handover {
            Some(Handover::Ordered) => return,
            None if !stopping && !self.would_fare_better_elsewhere(rank) => return,
            _ => {}
        }
        self.note_mut(rank).handover = if self.standbys().any(|beacon| is_warm(beacon, rank)) {
            Some(Handover::Ordered)
        } else if self.standbys().next().is_some() || (!stopping && self.expects_a_standby()) {
            Some(Handover::Warming)
        } else {
            // Nobody to wait for. A holder that is leaving still spares its successor a lease's wait.
            stopping.then_some(Handover::Ordered)
        };
    }
}
