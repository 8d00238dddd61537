//! Deciding whether an answer comes with a capability.

use rankfs_proto::{Ino, Resource, ops::Leased};
use smallvec::SmallVec;

use super::{CacheId, Grant};
use crate::{Rank, ledger::Edit, namespace::View, rows::SessionNo};

/// At this many, the session must empty its cache, and its grants start again from none.
const MAX_READ_GRANTS: usize = 4096;

pub struct Lessor {
    session: SessionNo,
    /// None while the session may take no capability at all.
    cache: Option<CacheId>,
    /// Directories in which it lacked a read grant. It gets one for next time; nobody waits for it.
    lacking: SmallVec<[Ino; 2]>,
    granted: Option<Ino>,
    leased: usize,
}

impl Lessor {
    pub fn lease<T>(&mut self, view: &mut View, resource: Resource, scope: Ino, value: T) -> Leased<T> {
        // An answer that is held back could be overtaken by its own revoke.
        let cacheable = self.cache.is_some_and(|cache| {
            self.has_grant(view, scope)
                && view.plan.depends_on <= view.db.durable()
                && !view.locks.is_changing(resource)
                && !view.capabilities.is_contended(resource, view.now)
                && view.capabilities.add(cache, &[resource])
        });
        self.leased += usize::from(cacheable);
        Leased { value, cacheable }
    }

    pub fn may_cache_in(&mut self, view: &View, dir: Ino) -> bool {
        self.cache.is_some() && self.has_grant(view, dir)
    }

    pub fn without_new_grants<T>(&mut self, lease: impl FnOnce(&mut Lessor) -> T) -> T {
        let lacked = self.lacking.len();
        let leased = lease(self);
        self.lacking.truncate(lacked);
        leased
    }

    fn has_grant(&mut self, view: &View, dir: Ino) -> bool {
        if self.granted == Some(dir) {
            return true;
        }
        let record = view.db.ledger().sessions.get(&self.session);
        if !record.is_some_and(|record| record.read_grants.contains(&dir)) {
            if !self.lacking.contains(&dir) && !view.vacating.includes(dir) {
                self.lacking.push(dir);
            }
            return false;
        }
        let durable = !view.undurable.includes(Grant::Read(self.session, dir));
        self.granted = durable.then_some(dir);
        durable
    }
}

impl Rank {
    pub(crate) fn lessor(&self, no: SessionNo) -> Lessor {
        let now = self.now.instant;
        let session = self.sessions.get(&no).filter(|session| {
            now < session.lease_end && !session.revokes.is_emptying() && session.account.may_cache()
        });
        Lessor {
            session: no,
            cache: session.map(|session| session.cache),
            lacking: SmallVec::new(),
            granted: None,
            leased: 0,
        }
    }

    pub(crate) fn grant_reads(&mut self, Lessor { session, lacking, leased, .. }: Lessor) {
        if let Some(session) = self.sessions.get(&session) {
            session.account.count_capabilities(leased + lacking.len());
        }
        for dir in lacking {
            if self.db.throttled() || !self.has_room_for_read_grant(session) {
                return;
            }
            let seq = self.edit_ledger(Edit::ReadGrant { session, dir });
            self.undurable.granted(Grant::Read(session, dir), seq);
        }
    }

    /// If there is none, it starts to make some.
    pub(crate) fn has_room_for_read_grant(&mut self, session: SessionNo) -> bool {
        let record = self.db.ledger().sessions.get(&session);
        let room = record.is_some_and(|record| record.read_grants.len() < MAX_READ_GRANTS);
        if !room {
            self.empty_cache(session);
        }
        room
    }
}
