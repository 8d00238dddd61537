//! Time for live clients to say hello to a successor.
//!
//! Leases on pages and sizes are not journaled. A successor learns of them only as each client
//! comes back. So whatever they could stand in the way of waits a moment for that, while names and attributes are served.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    mark,
    time::{HOLDER_LEASE, outwait},
};

use super::Coherence;
use crate::{
    context::Context,
    tasks::{Progress, Wait},
};

const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(20);

impl Coherence {
    /// The session has said all that it holds, though its replays may have yet to run.
    pub fn note_ready(&mut self, no: SessionNo) {
        self.unready.remove(&no);
    }

    /// Waits until every session is back, or has had its time. A handover leaves them none.
    pub fn await_hellos(&self, cx: &Context, is_concerned: impl FnOnce() -> bool) -> Progress<()> {
        let (now, due) = (cx.now.instant, cx.db.sealed_at().map(|at| at + outwait(HOLDER_LEASE)));
        match due.filter(|&due| now < due && !self.unready.is_empty() && is_concerned()) {
            None => Ok(()),
            Some(due) => {
                mark!("rank: a file's contents wait for the clients' hellos");
                Err(Wait::Until(due.min(now + LOOK_AGAIN_AFTER)).into())
            }
        }
    }
}
