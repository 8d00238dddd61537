//! How long a client may use its cache without hearing from the rank.
//!
//! A dead client holds up changes for that long, so it is short. But behind a slow store every answer comes later than
//! that, and caches would be of no use just when each miss costs the most. Renewals then grant a long lease. The ledger
//! says whether any such may be running, since a successor must outwait them.

use std::time::Duration;

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Instant, mark,
    probe::Breach,
    time::{CACHE_LEASE, HOLDER_LEASE, SLOW_STORE_CACHE_LEASE, outwait},
};

use super::Coherence;
use crate::{context::Context, ledger::Edit};

/// When a session's lease has surely ended, if a predecessor granted it. It has been running out for as long as the
/// session has been absent, or else since that predecessor last renewed its own.
pub fn inherited_lease_end(cx: &Context, absence: Duration) -> Instant {
    let longest = if cx.db.ledger().long_leases { SLOW_STORE_CACHE_LEASE } else { CACHE_LEASE };
    let quiet = cx.db.quiet_since().map_or(Duration::ZERO, |since| cx.now.instant - since);
    let left = outwait(HOLDER_LEASE + longest).saturating_sub(absence.max(quiet));
    cx.now.instant + if Breach::NoInheritedLeases.planted() { Duration::ZERO } else { left }
}

impl Coherence {
    /// The length that a renewal grants now.
    pub fn renewal_length(&self, cx: &Context) -> Duration {
        let is_recorded = cx.db.ledger().long_leases && self.lease_recorded <= cx.db.durable();
        if is_recorded && cx.outbox.lease().is_slow() { SLOW_STORE_CACHE_LEASE } else { CACHE_LEASE }
    }

    /// For a message whose answer will grant a lease, which counts from before now.
    pub fn extend_lease(&mut self, now: Instant, no: SessionNo, length: Duration) {
        if let Some(session) = self.sessions.get_mut(&no) {
            session.lease_end = session.lease_end.max(now + outwait(length));
        }
        if length > CACHE_LEASE {
            self.long_leases_end = self.long_leases_end.max(now + outwait(length));
        }
    }

    pub fn has_lapsed(&self, no: SessionNo, now: Instant) -> bool {
        self.sessions.get(&no).is_none_or(|session| session.lease_end <= now)
    }

    /// A long lease counts as one to its very end, because a successor reckons from when the session was last heard.
    pub fn fit_leases_to_the_store(&mut self, cx: &mut Context) {
        let is_slow = cx.outbox.lease().is_slow();
        if is_slow != cx.db.ledger().long_leases && (is_slow || self.long_leases_end <= cx.now.instant) {
            mark!("rank: fits the cache lease to the store's speed");
            self.lease_recorded = cx.edit_ledger(Edit::LongLeases(is_slow));
        }
    }
}
