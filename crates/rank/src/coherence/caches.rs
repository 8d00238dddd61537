//! Each session's cache: its lease, and the connection on which it is told what to drop.

use rankfs_namespace::rows::{Key, SessionNo};
use rankfs_proto::{Instant, Resource, machine::Conn, mark, prefetch::prefetch};

use super::{
    Coherence, cache_lease::inherited_lease_end, holders::CacheId, lessor::Roaming, readers::Delegate,
    revokes::Revokes,
};
use crate::{accounts::Account, context::Context};

pub struct SessionCache {
    pub cache: CacheId,
    pub conn: Option<Conn>,
    /// That connection's.
    pub reader: Option<Delegate>,
    /// By now its cache lease has surely ended.
    pub lease_end: Instant,
    pub revokes: Revokes,
    pub account: Account,
    pub roaming: Roaming,
    /// It has come back with capabilities that there was no room for, and has yet to drop them.
    pub has_untracked: bool,
}

impl Coherence {
    pub fn open_cache(&mut self, no: SessionNo, account: Account, lease_end: Instant) {
        let cache = self.capabilities.open_cache(no);
        self.sessions.insert(
            no,
            SessionCache {
                cache,
                conn: None,
                reader: None,
                lease_end,
                revokes: Revokes::default(),
                account,
                roaming: Roaming::default(),
                has_untracked: false,
            },
        );
    }

    /// For a session that a predecessor left. If it is behind, nobody knows any more which revokes it has missed.
    pub fn inherit_cache(&mut self, cx: &mut Context, no: SessionNo, account: Account) {
        let Some(record) = cx.db.ledger().sessions.get(&no) else { return };
        let lease_end = inherited_lease_end(cx, record.absence.total);
        self.open_cache(no, account, lease_end);
        if cx.db.ledger().long_leases {
            self.long_leases_end = self.long_leases_end.max(lease_end);
        }
        if record.is_behind {
            mark!("rank: inherits a session that has missed a revoke");
            self.sessions.entry(no).and_modify(|session| session.revokes = Revokes::behind());
            self.empty_cache(cx, no);
        } else if record.roams {
            mark!("rank: inherits a session whose read grants may be incomplete");
            self.empty_cache(cx, no);
        }
    }

    /// The session ends with the next record. Its cache is out of use by now: it said so, or its lease has ended.
    pub fn close_cache(&mut self, cx: &mut Context, no: SessionNo, is_evicted: bool) {
        if let Some(session) = self.sessions.remove(&no) {
            self.capabilities.close_cache(session.cache);
            self.drop_revokes(cx, no, session.revokes);
            self.end_leases_of(cx, no);
            self.logs.release_all(cx, no);
            self.hellos.note_ended(no);
        }
        self.looks.note_everything(None, cx.now.instant);
        let seq = cx.db.submitted() + 1;
        if is_evicted || self.absent.contains(no) {
            // Until this is durable, a successor could still take the session back. It would replay what readers have
            // missed, and trust a cache that changes have passed.
            self.undurable.hide_everything(seq);
        }
        self.undurable.hide(Key::Session(cx.id, no).resource(), seq, None);
        self.is_back(cx, no);
    }

    /// Repeats on a new connection the revokes that the session has yet to answer.
    pub fn connect(&mut self, cx: &mut Context, no: SessionNo, conn: Conn) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        (session.conn, session.reader) = (Some(conn), None);
        session.revokes.messages().for_each(|revoke| cx.send_without_lease(conn, revoke));
        self.logs.release_all(cx, no);
        self.pages.note_reconnected(no);
    }

    pub fn prefetch_sessions(&self, numbers: impl Iterator<Item = SessionNo> + Clone) {
        let sessions = numbers.filter_map(|no| self.sessions.get(&no));
        sessions.clone().for_each(prefetch);
        sessions.filter_map(|session| self.capabilities.holder(session.cache)).for_each(|it| it.prefetch());
    }

    pub fn disconnect(&mut self, no: SessionNo) {
        self.sessions.entry(no).and_modify(|session| (session.conn, session.reader) = (None, None));
    }

    /// Takes a returning session's word for what it has cached.
    pub fn reclaim(&mut self, cx: &mut Context, no: SessionNo, resources: &[Resource]) {
        // Of any other session this holder knows every capability.
        let Some(session) = self.sessions.get_mut(&no).filter(|_| self.absent.contains(no)) else { return };
        if session.revokes.is_forfeit() {
            return;
        }
        if session.account.may_cache() && self.capabilities.reclaim(session.cache, resources) {
            session.account.count_capabilities(resources.len());
        } else {
            session.has_untracked = true;
            self.empty_cache(cx, no);
        }
    }

    /// Such a session must stay absent, since only its read grants say what it has cached.
    pub fn has_untracked_capabilities(&self, no: SessionNo) -> bool {
        self.sessions.get(&no).is_some_and(|session| session.has_untracked)
    }

    /// For the few resources that come with a change.
    pub fn release(&mut self, now: Instant, no: SessionNo, resources: &[Resource]) {
        self.looks.note_given_up(resources, no, now);
        if let Some(session) = self.sessions.get(&no) {
            self.capabilities.release(session.cache, resources);
        }
    }

    pub fn release_in_bulk(&mut self, now: Instant, no: SessionNo, resources: &[Resource]) {
        self.looks.note_given_up(resources, no, now);
        if let Some(session) = self.sessions.get(&no) {
            self.capabilities.release_in_bulk(session.cache, resources);
        }
    }

    pub fn capabilities_of(&self, no: SessionNo) -> usize {
        self.sessions
            .get(&no)
            .map_or(0, |session| self.capabilities.held_by(session.cache) + self.pages.held_by(no))
    }

    /// Without their leases of pages.
    pub fn capabilities_among(&self, slice: &[SessionNo]) -> usize {
        slice
            .iter()
            .filter_map(|no| self.sessions.get(no))
            .map(|it| self.capabilities.held_by(it.cache))
            .sum()
    }

    /// A session that has been told to drop the resource, and has not said that it has.
    pub fn slow_to_drop(&self, resource: Resource) -> Option<SessionNo> {
        let owes =
            |no: &SessionNo| self.sessions.get(no).is_some_and(|session| session.revokes.owes(resource));
        self.revokes_unanswered.iter().copied().find(owes)
    }
}
