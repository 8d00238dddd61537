//! Resolve: settle each prepared transaction with its coordinator, and repeat each decision to its
//! participants. It leaves behind the locks of those whose coordinator is down.

use rankfs_proto::{Instant, mark, probe::Breach};

use super::Waiting;
use crate::{Rank, tasks::Goal};

impl Rank {
    pub(crate) fn start_resolve(&mut self) {
        mark!("rank: enters resolve");
        self.restore_locks();
        let ledger = self.db.ledger();
        let (decided, prepared): (Vec<_>, Vec<_>) =
            (ledger.decisions.keys().copied().collect(), ledger.prepared.keys().copied().collect());
        if Breach::NoResolve.planted() {
            prepared.into_iter().for_each(|txn| self.spawn(Goal::Finish { txn, commit: false }));
        }
        decided.into_iter().for_each(|txn| self.announce_commit(txn));
        self.remind(None);
    }
}

pub fn waiting(rank: &Rank, until: Instant) -> Option<Waiting> {
    let in_doubt = rank.db.ledger().prepared.len();
    (in_doubt > 0)
        .then(|| Waiting { what: format!("the coordinators of {in_doubt} prepared transactions"), until })
}
