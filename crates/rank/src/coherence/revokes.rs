//! Taking capabilities back before a change is applied, journaled or voted for.

use std::collections::VecDeque;

use rankfs_namespace::{
    Plan,
    rows::{Key, SessionNo},
};
use rankfs_proto::{
    Instant, Resource, mark,
    probe::Breach,
    session::{MAX_RESOURCES, ToClient},
};

use super::Coherence;
use crate::{
    context::Context,
    ledger::Edit,
    tasks::{Progress, Wait},
};

/// What one session has been told to drop.
#[derive(Default)]
pub struct Revokes {
    queued: Vec<Resource>,
    unanswered: VecDeque<Revoke>,
    serial: u64,
    emptying: bool,
}

struct Revoke {
    serial: u64,
    /// None at all means the whole cache.
    resources: Vec<Resource>,
    /// The end of the client's lease when this was sent. Every later renewal travels behind it, so by
    /// then the client has either seen it or lost its lease.
    lapses: Instant,
}

impl Revokes {
    pub fn is_emptying(&self) -> bool {
        self.emptying
    }

    pub fn owes(&self, resource: Resource) -> bool {
        self.unanswered.iter().any(|revoke| revoke.resources.contains(&resource))
    }

    pub fn messages(&self) -> impl Iterator<Item = ToClient> {
        self.unanswered
            .iter()
            .map(|revoke| ToClient::Revoke { serial: revoke.serial, resources: revoke.resources.clone() })
    }
}

impl Coherence {
    /// Waits until no cache holds anything that the plan changes.
    ///
    /// A replay was cleared by the predecessor: it waits for no absent reader, and its author's
    /// capabilities describe the state after it.
    pub fn clear_caches(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        author: Option<SessionNo>,
        replay: bool,
    ) -> Progress<()> {
        if Breach::NoRevoke.planted() {
            return Ok(());
        }
        let changed = || plan.claims.iter().filter(|claim| claim.revokes);
        let mut wait = None;
        for claim in changed() {
            for holder in self.capabilities.take(claim.resource) {
                self.revoke(cx, holder, claim.resource, replay && Some(holder) == author);
            }
            if self.capabilities.is_revoking(claim.resource) {
                wait = Some(Wait::Revoked(claim.resource));
            }
            if let Some(scope) = claim.scope.filter(|_| wait.is_none() && !replay) {
                wait = self.absent.reader_of(cx.db.ledger(), scope, author).map(Wait::Session);
            }
        }
        for (key, _) in plan.local.writes.iter().filter(|(_, value)| value.is_some()) {
            let Key::Entry(dir, _) = *key else { continue };
            let resource = Resource::own_names(dir);
            for maker in self.capabilities.take(resource) {
                self.revoke(cx, maker, resource, Some(maker) == author);
            }
            wait = wait.or(self.capabilities.is_revoking(resource).then_some(Wait::Revoked(resource)));
        }
        let Some(wait) = wait else { return Ok(()) };
        changed().for_each(|claim| self.capabilities.contend(claim.resource, cx.now.instant));
        Err(wait.into())
    }

    fn revoke(&mut self, cx: &mut Context, no: SessionNo, resource: Resource, spare: bool) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        if spare {
            self.capabilities.add(session.cache, &[resource]);
        } else if cx.now.instant < session.lease_end {
            session.revokes.queued.push(resource);
            self.capabilities.revoke_sent(resource);
            self.revokes_queued.insert(no);
            cx.counters.revokes_total += 1;
        }
    }

    /// Has a session drop all its capabilities, and then clears its read grants.
    pub fn empty_cache(&mut self, cx: &mut Context, no: SessionNo) {
        let Some(session) = self.sessions.get_mut(&no).filter(|session| !session.revokes.emptying) else {
            return;
        };
        session.revokes.emptying = true;
        if cx.now.instant < session.lease_end {
            self.send_revoke(cx, no, Vec::new());
        } else {
            self.cache_emptied(cx, no);
        }
    }

    fn cache_emptied(&mut self, cx: &mut Context, no: SessionNo) {
        self.forget_capabilities(no);
        if let Some(session) = self.sessions.get_mut(&no) {
            session.revokes.emptying = false;
            cx.edit_ledger(Edit::ClearReadGrants { session: no });
        }
        cx.tasks.wake(Wait::Session(no));
    }

    pub(super) fn forget_capabilities(&mut self, no: SessionNo) {
        if let Some(session) = self.sessions.get_mut(&no) {
            self.capabilities.close_cache(session.cache);
            session.cache = self.capabilities.open_cache(no);
        }
    }

    pub fn flush_all_revokes(&mut self, cx: &mut Context) {
        while let Some(no) = self.revokes_queued.pop_first() {
            self.flush_revokes(cx, no);
        }
    }

    /// Must come before anything that extends the session's lease.
    pub fn flush_revokes(&mut self, cx: &mut Context, no: SessionNo) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        for resources in std::mem::take(&mut session.revokes.queued).chunks(MAX_RESOURCES) {
            self.send_revoke(cx, no, resources.to_vec());
        }
    }

    fn send_revoke(&mut self, cx: &mut Context, no: SessionNo, resources: Vec<Resource>) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        session.revokes.serial += 1;
        let serial = session.revokes.serial;
        session.revokes.unanswered.push_back(Revoke {
            serial,
            resources: resources.clone(),
            lapses: session.lease_end,
        });
        self.revokes_unanswered.insert(no);
        if let Some(conn) = session.conn {
            cx.send_without_lease(conn, ToClient::Revoke { serial, resources });
        }
    }

    pub fn revokes_answered(&mut self, cx: &mut Context, no: SessionNo, through: u64) {
        self.settle_revokes(cx, no, |revoke| revoke.serial <= through);
    }

    pub fn lapse_revokes(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        for no in self.revokes_unanswered.clone() {
            self.settle_revokes(cx, no, |revoke| {
                if revoke.lapses <= now {
                    mark!("rank: a revoke lapses unanswered");
                }
                revoke.lapses <= now
            });
        }
    }

    fn settle_revokes(&mut self, cx: &mut Context, no: SessionNo, settled: impl Fn(&Revoke) -> bool) {
        while let Some(session) = self.sessions.get_mut(&no) {
            let unanswered = &mut session.revokes.unanswered;
            match unanswered.front() {
                Some(revoke) if !settled(revoke) => return,
                Some(_) => {}
                None => break,
            }
            let resources = unanswered.pop_front().map(|revoke| revoke.resources).unwrap_or_default();
            if resources.is_empty() {
                self.cache_emptied(cx, no);
            }
            for resource in resources {
                if self.capabilities.revoke_answered(resource) {
                    cx.tasks.wake(Wait::Revoked(resource));
                }
            }
        }
        self.revokes_unanswered.remove(&no);
    }
}
