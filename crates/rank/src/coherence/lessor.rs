//! Deciding whether an answer comes with a capability.

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{Ino, Instant, Resource};
use smallvec::SmallVec;

use super::{Coherence, capabilities::CacheId, undurable::Grant};
use crate::{
    context::Context,
    ledger::{Edit, Ledger},
};

/// At this many, the session must empty its cache, and its grants start again from none.
const MAX_READ_GRANTS: usize = 4096;

/// Something that a client is about to be told.
pub struct Offer {
    pub resource: Resource,
    pub scope: Ino,
    /// No transaction may be changing it, and the answer leaves at once. One that is held back could be overtaken by
    /// its own revoke.
    pub steady: bool,
    pub worth_a_grant: bool,
}

/// What one answer leases to one session.
pub struct Lessor {
    session: SessionNo,
    /// None while the session may take no capability at all.
    cache: Option<CacheId>,
    /// Directories in which it lacked a read grant. It gets one for next time; nobody waits for it.
    lacking: SmallVec<[Ino; 2]>,
    granted: Option<Ino>,
    leased: usize,
}

impl Coherence {
    pub fn lease(&mut self, lessor: &mut Lessor, ledger: &Ledger, now: Instant, offer: Offer) -> bool {
        let cacheable = lessor.cache.is_some_and(|cache| {
            self.has_read_grant(lessor, ledger, offer.scope, offer.worth_a_grant)
                && offer.steady
                && !self.capabilities.is_contended(offer.resource, lessor.session, now)
                && self.capabilities.add(cache, &[offer.resource])
        });
        lessor.leased += usize::from(cacheable);
        cacheable
    }

    pub fn would_lease(&self, lessor: &mut Lessor, ledger: &Ledger, now: Instant, offer: Offer) -> bool {
        !self.capabilities.is_contended(offer.resource, lessor.session, now)
            && lessor.cache.is_some()
            && self.has_read_grant(lessor, ledger, offer.scope, offer.worth_a_grant)
    }

    fn has_read_grant(&self, lessor: &mut Lessor, ledger: &Ledger, dir: Ino, wants_one: bool) -> bool {
        if lessor.granted == Some(dir) {
            return true;
        }
        if !ledger.sessions.get(&lessor.session).is_some_and(|record| record.read_grants.contains(&dir)) {
            if wants_one && !lessor.lacking.contains(&dir) && !self.vacating.includes(dir) {
                lessor.lacking.push(dir);
            }
            return false;
        }
        let durable = !self.undurable.includes(Grant::Read(lessor.session, dir));
        lessor.granted = durable.then_some(dir);
        durable
    }

    pub fn lessor(&self, no: SessionNo) -> Lessor {
        let session = self
            .sessions
            .get(&no)
            .filter(|session| !session.revokes.is_emptying() && session.account.may_cache());
        Lessor {
            session: no,
            cache: session.map(|session| session.cache),
            lacking: SmallVec::new(),
            granted: None,
            leased: 0,
        }
    }

    pub fn grant_reads(&mut self, cx: &mut Context, Lessor { session, lacking, leased, .. }: Lessor) {
        if let Some(session) = self.sessions.get(&session) {
            session.account.count_capabilities(leased + lacking.len());
        }
        for dir in lacking {
            if cx.db.throttled() || !self.has_room_for_read_grant(cx, session) {
                return;
            }
            let seq = cx.edit_ledger(Edit::ReadGrant { session, dir });
            self.undurable.granted(Grant::Read(session, dir), seq);
        }
    }

    /// If there is none, it starts to make some.
    pub(super) fn has_room_for_read_grant(&mut self, cx: &mut Context, session: SessionNo) -> bool {
        let record = cx.db.ledger().sessions.get(&session);
        let room = record.is_some_and(|record| record.read_grants.len() < MAX_READ_GRANTS);
        if !room {
            self.empty_cache(cx, session);
        }
        room
    }
}
