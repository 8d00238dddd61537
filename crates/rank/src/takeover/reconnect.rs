//! Reconnect: take sessions back, and make sure that no predecessor still answers anyone.
//!
//! Fencing stops a predecessor's writes, not its reads. So this phase lasts until its lease has run out, or
//! until every session has moved here and ignores it. It leaves behind the grants of absent sessions.
//!
//! The lease of a holder that fell silent has run out before the takeover begins. The few things that depend on what live
//! clients say in their hellos then wait for those by themselves (`coherence/hellos.rs`).

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant,
    hash::HashSet,
    mark,
    probe::Breach,
    time::{HOLDER_LEASE, outwait},
};

use super::Waiting;

pub struct Reconnect {
    missing: HashSet<SessionNo>,
    /// None after a handover.
    lease_ends: Option<Instant>,
}

impl Reconnect {
    pub fn new(leases_began: Option<Instant>, sessions: impl Iterator<Item = SessionNo>) -> Reconnect {
        let lease_ends =
            leases_began.filter(|_| !Breach::NoLease.planted()).map(|at| at + outwait(HOLDER_LEASE));
        Reconnect { missing: sessions.collect(), lease_ends }
    }

    pub fn arrived(&mut self, session: SessionNo) {
        if self.missing.remove(&session) && self.missing.is_empty() {
            mark!("rank: every session has come back");
        }
    }

    pub fn waiting(&self) -> Option<Waiting> {
        let (missing, until) = (self.missing.len(), self.lease_ends?);
        (missing > 0).then(|| Waiting {
            what: format!("{missing} clients, or the end of the last holder's lease"),
            until,
        })
    }
}
