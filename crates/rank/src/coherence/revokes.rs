//! Taking capabilities back before a change is applied, journaled or voted for.
//!
//! A revoke ends in one of two ways. The client answers it, or it *lapses*: the lease that the client had when the
//! revoke was sent runs out. Every later renewal travels behind the revoke, so the client cannot use its cache again
//! without having seen it. But that holds only at this holder, since a successor knows of no revokes. So before a
//! revoke lapses, the ledger notes that the session is *behind*, and a successor empties the cache of one that is.

use std::{collections::VecDeque, time::Duration};

use rankfs_database::Seq;
use rankfs_namespace::{
    Mode, Plan,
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
    outbox::Held,
    tasks::{Progress, Wait},
};

/// Most holders of a capability are idle, and so have no lease. They still get this long to answer, which is
/// cheaper than an edit of the ledger for each.
const GRACE: Duration = Duration::from_millis(200);
/// A client that has missed more revokes than this, or more than a message's worth of resources, must drop everything.
const MAX_LAPSED: usize = 256;

/// What one session has been told to drop.
#[derive(Default)]
pub struct Revokes {
    queued: Vec<Resource>,
    /// Unanswered, and no longer waited for. They are older than any that is awaited.
    lapsed: VecDeque<Revoke>,
    awaited: VecDeque<Revoke>,
    serial: u64,
    emptying: bool,
    /// The record which says that the session is behind.
    behind: Option<Seq>,
}

struct Revoke {
    serial: u64,
    /// None at all means the whole cache.
    resources: Vec<Resource>,
    lapses: Instant,
}

impl Revokes {
    /// For a session that the journal already knows to be behind.
    pub fn behind() -> Revokes {
        Revokes { behind: Some(0), ..Revokes::default() }
    }

    pub fn is_emptying(&self) -> bool {
        self.emptying
    }

    /// Whether the client has yet to hear that it holds nothing any more.
    pub fn is_forfeit(&self) -> bool {
        self.lapsed.front().is_some_and(|revoke| revoke.resources.is_empty())
    }

    /// Whether a change has gone past a revoke that is still unanswered.
    pub fn has_lapsed(&self) -> bool {
        !self.lapsed.is_empty()
    }

    pub fn owes(&self, resource: Resource) -> bool {
        self.awaited.iter().any(|revoke| revoke.resources.contains(&resource))
    }

    /// What a new connection must begin with.
    pub fn messages(&self) -> impl Iterator<Item = ToClient> {
        (self.lapsed.iter().chain(&self.awaited))
            .map(|revoke| ToClient::Revoke { serial: revoke.serial, resources: revoke.resources.clone() })
    }

    fn is_overdue(&self, now: Instant) -> bool {
        self.awaited.front().is_some_and(|revoke| revoke.lapses <= now)
    }

    /// Stops waiting for the oldest revoke if it is overdue, and returns its resources.
    fn lapse_next(&mut self, now: Instant) -> Option<Vec<Resource>> {
        let revoke = self.is_overdue(now).then(|| self.awaited.pop_front())??;
        let resources = revoke.resources.clone();
        if resources.is_empty() {
            self.lapsed.clear();
        }
        self.lapsed.push_back(revoke);
        Some(resources)
    }

    fn has_missed_too_much(&self) -> bool {
        let resources: usize = self.lapsed.iter().map(|revoke| revoke.resources.len()).sum();
        self.lapsed.len() > MAX_LAPSED || resources > MAX_RESOURCES
    }

    /// Returns the resources of each revoke that was still awaited, and whether the session has now caught up.
    fn answer(&mut self, through: u64) -> (Vec<Vec<Resource>>, bool) {
        let answered = |revokes: &VecDeque<Revoke>| revokes.partition_point(|it| it.serial <= through);
        let (lapsed, awaited) = (answered(&self.lapsed), answered(&self.awaited));
        self.lapsed.drain(..lapsed);
        let caught_up = lapsed + awaited > 0 && self.lapsed.is_empty() && self.behind.take().is_some();
        (self.awaited.drain(..awaited).map(|revoke| revoke.resources).collect(), caught_up)
    }
}

impl Coherence {
    /// Waits until no cache holds anything that the plan changes.
    ///
    /// A replay was cleared by the predecessor: it waits for no absent reader, and its author's
    /// capabilities describe the state after it. Nor does the author lose what it has `kept`.
    pub fn clear_caches(
        &mut self,
        cx: &mut Context,
        plan: &Plan,
        author: Option<SessionNo>,
        replay: bool,
        kept: &[Resource],
    ) -> Progress<()> {
        for claim in plan.claims.iter().filter(|claim| claim.mode != Mode::Shared) {
            self.readers.board.withdraw(claim.resource);
        }
        if Breach::NoRevoke.planted() {
            return Ok(());
        }
        let changed = || {
            plan.claims
                .iter()
                .filter_map(|claim| claim.on_caches())
                .filter(|claim| claim.revokes || !Breach::LinksRevokeNothing.planted())
        };
        let mut wait = None;
        for claim in changed() {
            for holder in self.capabilities.take(claim.resource) {
                let is_spared = Some(holder) == author && (replay || kept.contains(&claim.resource));
                self.revoke(cx, holder, claim.resource, is_spared);
            }
            if self.capabilities.is_revoking(claim.resource) {
                wait = Some(Wait::Revoked(claim.resource));
            }
            if let Some(scope) = claim.scope.filter(|_| wait.is_none() && !replay) {
                wait = self
                    .absent_readers
                    .wait_for_one(&self.absent, cx.db.ledger(), scope, author)
                    .map(Wait::Session);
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

    pub(super) fn revoke(&mut self, cx: &mut Context, no: SessionNo, resource: Resource, spare: bool) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        if spare {
            self.capabilities.add(session.cache, &[resource]);
        } else {
            session.revokes.queued.push(resource);
            self.capabilities.revoke_sent(resource);
            self.revokes_queued.insert(no);
            cx.counters.revokes_total += 1;
        }
    }

    /// Has a session drop all its capabilities, and then clears its read grants.
    pub fn empty_cache(&mut self, cx: &mut Context, no: SessionNo) {
        if let Some(session) = self.sessions.get_mut(&no).filter(|session| !session.revokes.emptying) {
            session.revokes.emptying = true;
            session.reader.iter().for_each(|reader| reader.end_pass());
            self.send_revoke(cx, no, Vec::new());
        }
    }

    fn cache_emptied(&mut self, cx: &mut Context, no: SessionNo) {
        if let Some(session) = self.sessions.get_mut(&no) {
            self.capabilities.close_cache(session.cache);
            session.cache = self.capabilities.open_cache(no);
            (session.revokes.emptying, session.has_untracked) = (false, false);
            cx.edit_ledger(Edit::ClearReadGrants { session: no });
        }
        cx.tasks.wake(Wait::Session(no));
    }

    pub fn flush_revokes(&mut self, cx: &mut Context) {
        while let Some(no) = self.revokes_queued.pop_first() {
            let Some(session) = self.sessions.get_mut(&no) else { continue };
            for resources in std::mem::take(&mut session.revokes.queued).chunks(MAX_RESOURCES) {
                self.send_revoke(cx, no, resources.to_vec());
            }
            self.lapse_revokes_of(cx, no);
        }
    }

    fn send_revoke(&mut self, cx: &mut Context, no: SessionNo, resources: Vec<Resource>) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        let may_answer = session.conn.is_some() && session.revokes.behind.is_none();
        let lapses = session.lease_end.max(cx.now.instant + if may_answer { GRACE } else { Duration::ZERO });
        session.revokes.serial += 1;
        let serial = session.revokes.serial;
        session.revokes.awaited.push_back(Revoke { serial, resources: resources.clone(), lapses });
        self.revokes_unanswered.insert(no);
        if let Some(conn) = session.conn {
            cx.send_without_lease(conn, ToClient::Revoke { serial, resources });
        }
    }

    pub fn revokes_answered(&mut self, cx: &mut Context, no: SessionNo, through: u64) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        let (answered, caught_up) = session.revokes.answer(through);
        if session.revokes.awaited.is_empty() {
            self.revokes_unanswered.remove(&no);
        }
        answered.into_iter().for_each(|resources| self.revoke_ended(cx, no, &resources));
        if caught_up {
            mark!("rank: a client catches up with its revokes");
            cx.db.commit_unhurried([], [Edit::Behind { session: no, is_behind: false }]);
        }
    }

    /// An absent session's read grants do not say what it has cached. So if a change waits for one, and its lease
    /// has ended, it loses all. Those that come back before that keep their caches.
    pub fn lapse_revokes(&mut self, cx: &mut Context) {
        for no in self.absent_readers.in_the_way(&self.absent, cx.db.ledger()) {
            if self.sessions.get(&no).is_some_and(|session| session.lease_end <= cx.now.instant) {
                mark!("rank: an absent session forfeits its cache");
                self.empty_cache(cx, no);
            }
        }
        self.revokes_unanswered.clone().into_iter().for_each(|no| self.lapse_revokes_of(cx, no));
    }

    pub fn lapse_revokes_of(&mut self, cx: &mut Context, no: SessionNo) {
        let now = cx.now.instant;
        let Some(session) = self.sessions.get_mut(&no).filter(|it| it.revokes.is_overdue(now)) else {
            return;
        };
        if session.revokes.behind.is_none() {
            let seq = cx
                .db
                .commit([], [Edit::Behind { session: no, is_behind: !Breach::UnrecordedLapse.planted() }]);
            session.revokes.behind = Some(seq);
            return cx.hold(seq, Held::Behind(no));
        }
        // An early reply can be replayed even if this record is lost, so it is not enough to be ahead in the journal.
        if session.revokes.behind > Some(cx.db.durable()) {
            return;
        }
        mark!("rank: a revoke lapses unanswered");
        let lapsed: Vec<_> = std::iter::from_fn(|| session.revokes.lapse_next(now)).collect();
        let has_missed_too_much = session.revokes.has_missed_too_much();
        if session.revokes.awaited.is_empty() {
            self.revokes_unanswered.remove(&no);
        }
        lapsed.into_iter().for_each(|resources| self.revoke_ended(cx, no, &resources));
        if has_missed_too_much {
            self.empty_cache(cx, no);
        }
    }

    fn revoke_ended(&mut self, cx: &mut Context, no: SessionNo, resources: &[Resource]) {
        if resources.is_empty() {
            self.looks.note_everything(Some(no), cx.now.instant);
            self.cache_emptied(cx, no);
        }
        self.looks.note_given_up(resources, no, cx.now.instant);
        self.stop_waiting_for(cx, resources);
    }

    /// For a session that has ended. It journals nothing, since that could be durable without the end.
    pub(super) fn drop_revokes(&mut self, cx: &mut Context, no: SessionNo, revokes: Revokes) {
        self.revokes_unanswered.remove(&no);
        self.stop_waiting_for(cx, &revokes.queued);
        revokes.awaited.iter().for_each(|revoke| self.stop_waiting_for(cx, &revoke.resources));
    }

    fn stop_waiting_for(&mut self, cx: &mut Context, resources: &[Resource]) {
        for &resource in resources {
            if self.capabilities.revoke_answered(resource) {
                cx.tasks.wake(Wait::Revoked(resource));
            }
        }
    }
}

#[test]
fn a_client_that_answers_nothing_is_told_to_drop_everything_before_its_revokes_pile_up() {
    let mut revokes = Revokes::default();
    let mut lapse = |resources| {
        revokes.awaited.push_back(Revoke { serial: 0, resources, lapses: Instant(0) });
        revokes.lapse_next(Instant(0));
        (revokes.has_missed_too_much(), revokes.messages().count())
    };
    assert!((0..MAX_LAPSED).all(|_| !lapse(vec![Resource(7)]).0));
    assert!(lapse(vec![Resource(7)]).0);
    assert_eq!(lapse(Vec::new()), (false, 1));
}
