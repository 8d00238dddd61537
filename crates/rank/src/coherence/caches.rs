//! Each session's cache: its lease, and the connection on which it is told what to drop.

use rankfs_namespace::rows::{Key, SessionNo};
use rankfs_proto::{
    Instant, Resource,
    machine::Conn,
    time::{CACHE_LEASE, HOLDER_LEASE, outwait},
};

use super::{Coherence, capabilities::CacheId, revokes::Revokes};
use crate::{accounts::Account, context::Context};

pub struct SessionCache {
    pub cache: CacheId,
    pub conn: Option<Conn>,
    /// By now its cache lease has surely ended.
    pub lease_end: Instant,
    pub revokes: Revokes,
    pub account: Account,
}

/// When every cache lease that a predecessor granted has surely ended.
pub fn caches_lapse(sealed_by: Instant) -> Instant {
    sealed_by + outwait(HOLDER_LEASE + CACHE_LEASE)
}

impl Coherence {
    pub fn open_cache(&mut self, no: SessionNo, account: Account, lease_end: Instant) {
        let cache = self.capabilities.open_cache(no);
        self.sessions
            .insert(no, SessionCache { cache, conn: None, lease_end, revokes: Revokes::default(), account });
    }

    /// The session ends with the next record. Its cache is gone by now: it said so, or its lease has ended.
    pub fn close_cache(&mut self, cx: &mut Context, no: SessionNo) {
        self.flush_revokes(cx, no);
        self.revokes_answered(cx, no, u64::MAX);
        if let Some(session) = self.sessions.remove(&no) {
            self.capabilities.close_cache(session.cache);
        }
        let seq = cx.db.submitted() + 1;
        if self.absent.contains(no) {
            // Until this is durable, a successor could still take the session back, and replay what readers have missed.
            self.undurable.hide_everything(seq);
        }
        self.undurable.hide(Key::Session(cx.id, no).resource(), seq, None);
        self.is_back(cx, no);
    }

    /// Repeats on a new connection the revokes that the session has yet to answer.
    pub fn connect(&mut self, cx: &mut Context, no: SessionNo, conn: Conn) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        session.conn = Some(conn);
        session.revokes.messages().for_each(|revoke| cx.send_without_lease(conn, revoke));
    }

    pub fn disconnect(&mut self, no: SessionNo) {
        self.sessions.entry(no).and_modify(|session| session.conn = None);
    }

    pub fn extend_lease(&mut self, cx: &mut Context, no: SessionNo) {
        self.flush_revokes(cx, no);
        let now = cx.now.instant;
        let Some(session) = self.sessions.get_mut(&no) else { return };
        let lapsed = session.lease_end <= now;
        session.lease_end = session.lease_end.max(now + outwait(CACHE_LEASE));
        if lapsed {
            self.forget_capabilities(no);
        }
    }

    pub fn has_lapsed(&self, no: SessionNo, now: Instant) -> bool {
        self.sessions.get(&no).is_none_or(|session| session.lease_end <= now)
    }

    /// Takes a returning session's word for what it has cached.
    pub fn reclaim(&mut self, cx: &mut Context, no: SessionNo, resources: &[Resource]) {
        // Of any other session this holder knows every capability.
        let Some(session) = self.sessions.get(&no).filter(|_| self.absent.contains(no)) else { return };
        if session.account.may_cache() && self.capabilities.reclaim(session.cache, resources) {
            session.account.count_capabilities(resources.len());
        } else {
            self.empty_cache(cx, no);
        }
    }

    /// For the few resources that come with a change.
    pub fn release(&mut self, no: SessionNo, resources: &[Resource]) {
        if let Some(session) = self.sessions.get(&no) {
            self.capabilities.release(session.cache, resources);
        }
    }

    pub fn release_in_bulk(&mut self, no: SessionNo, resources: &[Resource]) {
        if let Some(session) = self.sessions.get(&no) {
            self.capabilities.release_in_bulk(session.cache, resources);
        }
    }

    pub fn capabilities_of(&self, no: SessionNo) -> usize {
        self.sessions.get(&no).map_or(0, |session| self.capabilities.held_by(session.cache))
    }

    pub fn total_capabilities(&self) -> u64 {
        self.capabilities.total()
    }

    /// A session that has been told to drop the resource, and has not said that it has.
    pub fn slow_to_drop(&self, resource: Resource) -> Option<SessionNo> {
        let owes =
            |no: &SessionNo| self.sessions.get(no).is_some_and(|session| session.revokes.owes(resource));
        self.revokes_unanswered.iter().copied().find(owes)
    }
}
