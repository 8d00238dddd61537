//! What lets a participant speak before its records are durable. `txn::early` has the rules.

use std::{collections::BTreeSet, sync::Arc};

use rankfs_namespace::ShareKind;
use rankfs_proto::{Epoch, Ino, RankId, probe::Breach};
use serde::{Deserialize, Serialize};

use super::{Ledger, Prepared};

/// A directory, or none for the files that are not on this rank, and what transactions may do there.
pub type PeerIntent = (Option<Ino>, ShareKind);

/// A participant's early votes rise in the order of their records.
pub type VoteNo = (Epoch, u64);

/// A participant's account of one coordinator.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Coordinator {
    /// Where its transactions may have had early votes.
    pub intents: BTreeSet<PeerIntent>,
    pub last_vote: VoteNo,
}

/// A coordinator keeps this with its decision.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EarlyVote {
    pub number: VoteNo,
    pub prepared: Arc<Prepared>,
}

impl Ledger {
    /// One that may have a lost share of this kind, or of a greater, in that directory.
    pub(crate) fn owing_coordinator_in(&self, dir: Option<Ino>, kind: ShareKind) -> Option<RankId> {
        let mut owing =
            self.owing_coordinators.iter().copied().filter(|_| !Breach::UnguardedShares.planted());
        owing.find(|rank| {
            self.coordinators[rank].intents.range((dir, kind)..=(dir, ShareKind::Names)).next().is_some()
        })
    }
}
