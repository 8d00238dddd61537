//! The status for whoever may not see every directory: the page, which has no login, and limited credentials.
//!
//! Only ranks know paths. Their reports are rebuilt here from the fields that are fit to show. No pattern has `..`, so a new
//! field does not compile until somebody has decided about it.

use std::{ops::Deref, sync::Arc};

use super::{ClusterStatus, RankStatus};
use crate::quota::{Quota, QuotaStatus, QuotaTree};

/// What stands for the path of a quota.
const HIDDEN: &str = "(hidden)";

/// A status that has no paths.
pub struct PublicStatus(ClusterStatus);

impl From<ClusterStatus> for PublicStatus {
    fn from(mut status: ClusterStatus) -> PublicStatus {
        status.ranks.iter_mut().for_each(|rank| rank.status = rank.status.take().map(public_rank));
        PublicStatus(status)
    }
}

impl PublicStatus {
    pub fn into_inner(self) -> ClusterStatus {
        self.0
    }
}

impl Deref for PublicStatus {
    type Target = ClusterStatus;

    fn deref(&self) -> &ClusterStatus {
        &self.0
    }
}

fn public_rank(rank: RankStatus) -> RankStatus {
    let QuotaStatus { nearly_full, full, fullest } = rank.quotas;
    RankStatus {
        phase: rank.phase,
        phase_micros: rank.phase_micros,
        waiting_for: rank.waiting_for,
        stuck: rank.stuck,
        set_aside: rank.set_aside,
        lack_of_room: rank.lack_of_room,
        keeper: rank.keeper,
        quotas: QuotaStatus { nearly_full, full, fullest: fullest.into_iter().map(public_quota).collect() },
        witnesses: rank.witnesses,
        counters: rank.counters,
        hot_subtrees: Vec::new(),
        busiest: rank.busiest,
    }
}

fn public_quota(Quota { account, tree, used, limits }: Quota) -> Quota {
    let tree = Arc::new(QuotaTree { top: tree.top, path: HIDDEN.to_owned(), stage: tree.stage });
    Quota { account, tree, used, limits }
}
