//! Resolve: settle each prepared transaction with its coordinator, and repeat each decision to its
//! participants. It leaves behind the locks of those whose coordinator is down.

use rankfs_proto::Instant;

use super::Waiting;
use crate::ledger::Ledger;

pub fn waiting(ledger: &Ledger, until: Instant) -> Option<Waiting> {
    let in_doubt = ledger.prepared.len();
    (in_doubt > 0)
        .then(|| Waiting { what: format!("the coordinators of {in_doubt} prepared transactions"), until })
}
