//! Taking requests in, and running each change exactly once: a retry finds its result or its task, and only a new
//! request gets a task.

use std::time::Duration;

use rankfs_database::Seq;
use rankfs_namespace::{access::authority, rows::SessionNo};
use rankfs_proto::{
    Caller, Instant, Timestamp,
    machine::Conn,
    mark,
    ops::Query,
    probe::Breach,
    session::{Deferred, Proviso, Request, RequestId, Terms, ToClient, WINDOW},
    snapshot::SnapshotId,
    time::EVICT_AFTER,
};

use super::{Session, Sessions, Violation};
use crate::{
    accounts::{Charge, Cost},
    coherence::tokens,
    context::Context,
    ledger::Edit,
    tasks::{ChangeTask, Goal, QueryTask},
};

/// More than two renewals, and well within the 15 s between a client's doubt of a lock and the lock's end.
const IN_TOUCH_FOR: Duration = Duration::from_secs(8);

/// Inode numbers are issued by a request's id, so a client that skipped ids could use up a range with each request. Each change
/// that arrives lets the session's ids go this much further. One that is beyond that is put off, and comes nearer with each try.
const IDS_FOR_A_CHANGE: u64 = 4;

impl Session {
    /// No reply is early before its request's number is durable. So a session that can have early replies is given numbers a
    /// window ahead, and does not meet their end while the journal stalls.
    fn issue_numbers(&mut self, cx: &mut Context, no: SessionNo, id: RequestId) {
        let lacks = |cx: &Context, id| cx.db.ledger().sessions[&no].new_ino(cx.id, id).is_none();
        let mut issue = |cx: &mut Context, request, first| {
            if lacks(cx, request) {
                self.numbers_issued.retain(|&(from, seq)| seq > cx.db.durable() && from < first);
                self.numbers_issued.push((first, cx.db.commit([], [Edit::Numbers { session: no, request }])));
            }
        };
        issue(cx, id, 0);
        let last = id.saturating_add(WINDOW);
        if !cx.db.ledger().sessions[&no].intents.is_empty() && lacks(cx, last) {
            (id..=last).for_each(|request| issue(cx, request, request));
        }
    }
}

impl Sessions {
    pub fn accept_query(
        &mut self,
        cx: &mut Context,
        (no, conn): (SessionNo, Conn),
        id: u64,
        mut caller: Caller,
        (query, snapshot): (Query, Option<SnapshotId>),
        charge: Charge,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        if session.open_queries >= WINDOW {
            return Err(Violation("more open queries than the window allows"));
        }
        let place = session.queries_taken;
        session.queries_taken += 1;
        session.open_queries += 1;
        let identity = session.identity.clone();
        authority::vet(&identity, &cx.key.within(snapshot), &mut caller);
        cx.counters.queries_total += 1;
        cx.spawn_for(
            charge.tenant(),
            Goal::Query(QueryTask {
                session: no,
                conn,
                identity,
                id,
                place,
                caller,
                query,
                snapshot,
                met_lock_at: None,
                charge,
            }),
        );
        Ok(())
    }

    /// Takes a request in. The table of results comes before anything else.
    pub fn accept_change(
        &mut self,
        cx: &mut Context,
        (no, conn): (SessionNo, Conn),
        (mut request, terms): (Request, Terms),
        replay: Option<Timestamp>,
        charge: Charge,
    ) -> Result<(), Violation> {
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), cx.db.ledger().sessions.get(&no))
        else {
            return Ok(());
        };
        let id = request.id;
        if !request.acked.admits(id) || session.running.len() as u64 > WINDOW {
            return Err(Violation("a change outside the window"));
        }
        if record.acked.covers(id) {
            return Ok(());
        }
        if cx.outbox.redirect((no, id), conn) {
            return Ok(());
        }
        if let Some(outcome) = record.results.get(&id).cloned().filter(|_| !Breach::NoResults.planted()) {
            mark!("rank: a retry gets the original result");
            let (seq, identity) = (cx.db.submitted(), session.identity.clone());
            cx.accounts.keep_until_durable(seq, charge);
            tokens::send(cx, seq, conn, (&identity, None), tokens::shown_by_outcome(&outcome));
            cx.send_after(
                seq,
                conn,
                ToClient::Reply {
                    id,
                    outcome,
                    early: None,
                    cacheable: false,
                    directory: <_>::default(),
                    hurried: false,
                },
            );
            return Ok(());
        }
        if id >= session.id_limit && replay.is_none() {
            cx.send(conn, ToClient::Busy(Deferred::Change(id)));
            return Ok(());
        }
        if session.running.insert(id, conn).is_some() {
            mark!("rank: a retry finds the original still running");
            if request.proviso == Proviso::Abandoned {
                self.withdraw(no, id);
            }
            return Ok(());
        }
        let identity = session.identity.clone();
        session.issue_numbers(cx, no, id);
        authority::vet(&identity, &cx.key, &mut request.caller);
        cx.counters.changes_total += 1;
        cx.spawn_for(
            charge.tenant(),
            Goal::Change(ChangeTask {
                session: no,
                identity,
                request,
                terms,
                replay,
                met_damage: false,
                met_lock_at: None,
                charge,
            }),
        );
        Ok(())
    }

    pub fn charge_or_defer(
        &mut self,
        cx: &mut Context,
        no: SessionNo,
        conn: Conn,
        request: Deferred,
        cost: Cost,
    ) -> Option<Charge> {
        let results = cx.db.ledger().sessions.get(&no)?.results.len();
        let session = self.sessions.get_mut(&no)?;
        if let Deferred::Change(_) = request {
            session.id_limit = session.id_limit.saturating_add(IDS_FOR_A_CHANGE);
        }
        let charge = cx.accounts.charge_request(&session.account, cost, results);
        if charge.is_none() {
            mark!("rank: has no room for a request");
            cx.send(conn, ToClient::Busy(request));
        }
        charge
    }

    pub fn query_answered(&mut self, no: SessionNo) {
        self.sessions
            .entry(no)
            .and_modify(|session| session.open_queries = session.open_queries.saturating_sub(1));
    }

    pub fn is_running(&self, no: SessionNo, id: RequestId) -> bool {
        self.sessions.get(&no).is_some_and(|session| session.running.contains_key(&id))
    }

    pub fn withdraw(&mut self, no: SessionNo, id: RequestId) {
        if let Some(session) = self.sessions.get_mut(&no).filter(|it| it.running.contains_key(&id)) {
            session.withdrawn.insert(id);
        }
    }

    /// A replay's result has been promised, so it cannot be taken back.
    pub fn is_withdrawn(&self, change: &ChangeTask) -> bool {
        change.replay.is_none()
            && self.sessions.get(&change.session).is_some_and(|it| it.withdrawn.contains(&change.request.id))
    }

    /// Whether the change has been held up, and its client could have withdrawn it unheard. It must not be made
    /// until that client is back, which one that has been cut off never is.
    pub fn may_be_withdrawn(&self, change: &ChangeTask, began: Instant, now: Instant) -> bool {
        let is_silent = |session: &Session| now - session.last_message_at > IN_TOUCH_FOR;
        let session = self.sessions.get(&change.session);
        let is_held_up = now - began > IN_TOUCH_FOR || session.is_some_and(|it| it.is_cut_off);
        change.replay.is_none()
            && is_held_up
            && (session.is_some_and(is_silent) || self.will_be_sent_again(change))
    }

    /// Whether what now comes on its connection may date from before a pause in which another rank gave its locks away.
    /// This rank need not have evicted it meanwhile. On a new connection the client judges each change again.
    pub fn has_stale_connection(&self, no: SessionNo, now: Instant) -> bool {
        self.sessions.get(&no).is_some_and(|it| now - it.last_message_at + IN_TOUCH_FOR >= EVICT_AFTER)
    }

    /// Whether the connection that it last came on has ended.
    pub fn will_be_sent_again(&self, change: &ChangeTask) -> bool {
        let session = self.sessions.get(&change.session);
        session.is_some_and(|it| it.running.get(&change.request.id) != it.conn.as_ref())
    }

    /// The change is no longer running. Returns the connection that waits for its result, if any does.
    pub fn change_ended(&mut self, no: SessionNo, id: RequestId) -> Option<Conn> {
        let session = self.sessions.get_mut(&no)?;
        session.withdrawn.remove(&id);
        session.running.remove(&id).filter(|&conn| session.is_welcomed_on(conn))
    }

    /// The record that must be durable before this request is sure of its inode number.
    pub fn range_journaled(&self, no: SessionNo, id: RequestId) -> Seq {
        let issued = self.sessions.get(&no).into_iter().flat_map(|session| &session.numbers_issued);
        issued.filter(|(first, _)| *first <= id).map(|&(_, seq)| seq).max().unwrap_or(0)
    }

    pub fn replied_early(&mut self, no: SessionNo, seq: Seq) {
        self.sessions.entry(no).and_modify(|session| session.last_early = seq);
    }

    /// Its client is waiting for its early replies to be safe.
    pub fn hurry(&mut self, cx: &mut Context, no: SessionNo) {
        cx.db.hurry(self.sessions.get(&no).map_or(0, |session| session.last_early));
        self.waiters.note(no, cx.now.instant);
    }

    /// Whether anybody still waits for the task.
    pub fn is_awaited(&self, goal: &Goal) -> bool {
        match goal {
            Goal::Query(query) => {
                self.sessions.get(&query.session).is_some_and(|it| it.conn == Some(query.conn))
            }
            Goal::Change(change) => self.sessions.contains_key(&change.session),
            _ => true,
        }
    }
}
