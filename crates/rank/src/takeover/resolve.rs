//! Resolve: settle each prepared transaction with its coordinator, and repeat each decision to its
//! participants. It leaves behind the locks of those whose coordinator is down.

use rankfs_proto::{Instant, mark, probe::Breach};

use super::Waiting;
use crate::{Rank, tasks::Goal};

impl Rank {
    pub(crate) fn start_resolve(&mut self) {
        mark!("rank: enters resolve");
        self.restore_locks();
        if Breach::NoResolve.planted() {
            let prepared: Vec<_> = self.db.ledger().prepared.keys().copied().collect();
            prepared.into_iter().for_each(|txn| self.spawn(Goal::Finish { txn, commit: false }));
        }
        self.inherit_decisions();
        self.remind(None);
    }
}

pub fn waiting(rank: &Rank, until: Instant) -> Option<Waiting> {
    let in_doubt = rank.db.ledger().prepared.len();
    (in_doubt > 0)
        .then(|| Waiting { what: format!("the coordinators of {in_doubt} prepared transactions"), until })
}
