//! What lets a participant speak before its records are durable. `txn::early` has the rules.

use std::{collections::BTreeSet, sync::Arc};

use rankfs_namespace::Area;
use rankfs_proto::{Epoch, Ino, RankId, probe::Breach};
use serde::{Deserialize, Serialize};

use super::{Ledger, Prepared};

/// In place of a directory: the files that are not on this rank, and that a transaction may bring.
pub const ARRIVALS: Ino = Ino(0);

/// A participant's early votes rise in the order of their records.
pub type VoteNo = (Epoch, u64);

/// A participant's account of one coordinator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coordinator {
    /// The directories in which its transactions may have had early answers.
    pub intents: BTreeSet<Ino>,
    pub last_vote: VoteNo,
}

/// A coordinator keeps this with its decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyVote {
    pub number: VoteNo,
    pub prepared: Arc<Prepared>,
}

impl Ledger {
    /// One whose lost share may lie in this area. None has written a directory's own name or permissions.
    pub(crate) fn owing_coordinator_in(&self, area: Area) -> Option<RankId> {
        let dir = match area {
            Area::In(dir) => dir,
            Area::Unmade(_) | Area::Left => ARRIVALS,
            Area::Step { .. } => return None,
        };
        let mut owing =
            self.owing_coordinators.iter().copied().filter(|_| !Breach::UnguardedShares.planted());
        owing.find(|rank| self.coordinators[rank].intents.contains(&dir))
    }
}
