//! From `Hello` to `Welcome`. A new client, one that lost its connection, and one that follows a takeover,
//! early or late, all take these same steps.

use std::{collections::VecDeque, sync::Arc};

use rankfs_database::Value;
use rankfs_namespace::{
    access::authority,
    rows::{Key, SessionNo},
};
use rankfs_proto::{
    Identity, Instant, Resource,
    machine::Conn,
    manage::MAX_LABEL_BYTES,
    mark,
    ops::Outcome,
    probe::Breach,
    session::{Deposit, Hello, Request, SessionToken, ToClient, WINDOW},
    token::Receipt,
};

use super::{Replay, Session, Sessions, Stage, Violation};
use crate::{
    coherence::Coherence,
    context::Context,
    ledger::Edit,
    outbox::{Held, Link},
    tasks::Goal,
};

pub(super) const MAX_SESSIONS: usize = 1 << 17;
/// A credential has at most this many sessions for each place that is still free, so it cannot shut the others out.
const SESSIONS_PER_FREE_PLACE: usize = 3;

fn label_in(hello: &Hello) -> String {
    hello.label.escape_default().take(MAX_LABEL_BYTES).collect()
}

impl Sessions {
    /// None unless the session has gone to another process since it was opened.
    pub fn new_label(&self, no: SessionNo) -> Option<&str> {
        self.sessions.get(&no)?.new_label.as_deref()
    }

    pub fn hello(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        conn: Conn,
        identity: Identity,
        hello: Hello,
    ) {
        if hello.rank != cx.id || hello.epoch != cx.epoch {
            return self.close(cx, coherence, conn);
        }
        let ledger = cx.db.ledger();
        let known = ledger.tokens.get(&hello.token).copied();
        let record = known.and_then(|no| ledger.sessions.get(&no).or_else(|| ledger.tombstones.get(&no)));
        let stolen = record.is_some_and(|record| record.credential != identity.name);
        let refusal =
            authority::refusal(&identity, &cx.map).or(stolen.then_some("that session is another's"));
        if let Some(reason) = refusal {
            cx.send_without_lease(conn, ToClient::Refused { reason: reason.to_owned() });
            return self.close(cx, coherence, conn);
        }
        cx.accounts.recognise(&identity);
        let free = MAX_SESSIONS.saturating_sub(self.sessions.len());
        let client = cx.key.client_id(&identity.name, hello.secret);
        let stand_in = || cx.db.ledger().tokens.get(&cx.key.stand_in_token(client)).filter(|_| hello.new);
        match known.or_else(|| stand_in().copied()) {
            Some(no) if self.sessions.contains_key(&no) => {
                self.attach(cx, coherence, no, conn, identity, &hello)
            }
            None if hello.new
                && cx.accounts.sessions_of(&identity.name) >= SESSIONS_PER_FREE_PLACE * free =>
            {
                tracing::warn!(
                    "this rank has {} of its {MAX_SESSIONS} sessions, and takes no more of `{}`: add ranks",
                    self.sessions.len(),
                    identity.name
                );
                self.close(cx, coherence, conn);
            }
            None if hello.new && !cx.accounts.has_room_for_session(&identity.name) => {
                tracing::debug!(credential = identity.name, "a credential has no room for another session");
                self.close(cx, coherence, conn);
            }
            None if hello.new => {
                let label = label_in(&hello);
                let no = self.open_session(cx, coherence, hello.token, client, label, identity.name.clone());
                self.attach(cx, coherence, no, conn, identity, &hello);
            }
            // Its tombstone would give away a result that is withheld. It will dial again.
            Some(no) if cx.outbox.withholds_from(no) => self.close(cx, coherence, conn),
            tombstone => self.tell_evicted(cx, conn, tombstone),
        }
    }

    pub(super) fn open_session(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        token: SessionToken,
        client: u64,
        label: String,
        credential: String,
    ) -> SessionNo {
        let (no, now) = (cx.db.ledger().next_session(), cx.now.instant);
        let account = cx.accounts.open(&credential);
        let open = Edit::Join { token, client, label, credential };
        cx.db.commit([(Key::Session(cx.id, no).encode(), Some(Value::new()))], [open]);
        self.rows_written += 1;
        coherence.open_cache(no, account.clone(), now);
        self.sessions.insert(no, Session::new(account, now));
        no
    }

    fn attach(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        no: SessionNo,
        conn: Conn,
        identity: Identity,
        hello: &Hello,
    ) {
        let Some(session) = self.sessions.get(&no) else { return };
        if hello.attempt < session.attempt || session.is_cut_off {
            return self.close(cx, coherence, conn);
        }
        if let Some(old) = session.conn {
            mark!("rank: a new connection replaces a session's old one");
            self.close(cx, coherence, old);
        }
        self.end_absence(cx, no);
        cx.outbox.set_link(conn, Link::Client(no));
        let Some(session) = self.sessions.get_mut(&no) else { return };
        (session.conn, session.may_rest, session.is_resting) = (Some(conn), None, false);
        session.stage = Stage::Rejoining(VecDeque::new());
        (session.attempt, session.identity) = (hello.attempt, Arc::new(identity));
        let is_new = |label: &String| cx.db.ledger().sessions.get(&no).is_some_and(|it| it.label != *label);
        session.new_label = Some(label_in(hello)).filter(is_new).map(String::into_boxed_str);
        self.hear(no, cx.now.instant);
        self.tell_time(cx, (no, conn), hello.sent);
        coherence.connect(cx, no, conn);
    }

    /// The session lives on: only silence ends it.
    pub fn detach(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        (session.conn, session.stage) = (None, Stage::Away);
        coherence.disconnect(no);
        if std::mem::take(&mut session.open_queries) > 0 || !session.running.is_empty() {
            cx.tasks.suspect_orphans();
        }
    }

    pub fn queue_replay(
        &mut self,
        cx: &mut Context,
        no: SessionNo,
        mut request: Request,
        outcome: Outcome,
        receipt: Receipt,
        bytes: usize,
    ) -> Result<(), Violation> {
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), cx.db.ledger().sessions.get(&no))
        else {
            return Ok(());
        };
        match &mut session.stage {
            Stage::Rejoining(replays) if (replays.len() as u64) < WINDOW => {
                let charge = cx.accounts.charge_replay(&session.account, bytes);
                let charge = charge.ok_or(Violation("more replays than there is room for"))?;
                authority::vet(&session.identity, &cx.key, &mut request.caller);
                let genuine = receipt == cx.key.receipt(record.token, &request, &outcome, receipt.time)
                    || Breach::UncheckedReplays.planted();
                replays.push_back(Replay {
                    request,
                    time: genuine.then_some(receipt.time),
                    charge,
                    carried: Vec::new(),
                    _carried_charge: None,
                });
                Ok(())
            }
            _ => Err(Violation("a replay out of turn")),
        }
    }

    pub fn queue_carried(
        &mut self,
        cx: &mut Context,
        no: SessionNo,
        steps: Vec<Deposit>,
        bytes: usize,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        let last = if let Stage::Rejoining(replays) = &mut session.stage { replays.back_mut() } else { None };
        let replay = last.ok_or(Violation("carried steps that follow no replay"))?;
        let charge = cx.accounts.charge_replay(&session.account, bytes);
        replay._carried_charge = Some(charge.ok_or(Violation("more replays than there is room for"))?);
        replay.carried = steps;
        Ok(())
    }

    pub fn reclaim_capabilities(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        no: SessionNo,
        resources: &[Resource],
    ) -> Result<(), Violation> {
        let Some(Stage::Rejoining(_)) = self.stage(no) else { return Err(Violation("a rejoin out of turn")) };
        coherence.reclaim(cx, no, resources);
        Ok(())
    }

    pub fn start_replays(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        no: SessionNo,
    ) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        let Stage::Rejoining(replays) = &mut session.stage else {
            return Err(Violation("ready out of turn"));
        };
        session.stage = Stage::Replaying(std::mem::take(replays));
        coherence.hellos.note_ready(cx.now.instant, no);
        self.replay_next(cx, coherence, no);
        Ok(())
    }

    /// Replays run one at a time, in the order of their early replies. One stays at the front of the queue
    /// until it has a result, which is then sent as to any retry.
    pub fn replay_next(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo) {
        while let Some(session) = self.sessions.get_mut(&no)
            && let (Stage::Replaying(replays), Some(conn)) = (&mut session.stage, session.conn)
        {
            let Some(Replay { request, time, charge, carried, .. }) = replays.front_mut() else {
                session.stage = Stage::Settling;
                return cx.spawn(Goal::Welcome(no, conn));
            };
            let (request, time, charge) = (request.clone(), *time, charge.take());
            let carried = std::mem::take(carried);
            let record = cx.db.ledger().sessions.get(&no);
            let done = record.is_none_or(|record| {
                record.acked.covers(request.id) || record.results.contains_key(&request.id)
            });
            if done {
                replays.pop_front();
            } else {
                mark!("rank: replays an early change that the journal lost");
                session.is_as_inherited = false;
            }
            // Only the early replies in an abandoned tail can be missing from the results.
            let replay = time.filter(|_| cx.db.ledger().owe_replays.contains(&no));
            let carried = self.carry(cx, no, if replay.is_some() && !done { &carried } else { &[] });
            if let Err(violation) = carried
                .and_then(|()| self.accept_change(cx, (no, conn), (request, <_>::default()), replay, charge))
            {
                violation.report(cx.id, conn);
                return self.close(cx, coherence, conn);
            }
            if !done {
                return;
            }
        }
    }

    /// The session's replays have all run. Returns whether they are durable too, so that it can be welcomed at once.
    pub fn settle(&mut self, cx: &mut Context, coherence: &mut Coherence, no: SessionNo, conn: Conn) -> bool {
        let Some(session) = self.sessions.get_mut(&no).filter(|session| session.conn == Some(conn)) else {
            return false;
        };
        let is_as_inherited = std::mem::take(&mut session.is_as_inherited);
        if cx.db.ledger().owe_replays.contains(&no) {
            cx.edit_ledger(Edit::Replayed { session: no });
        }
        coherence.is_back(cx, no);
        let durable = is_as_inherited || cx.db.submitted() <= cx.db.durable();
        if !durable {
            cx.hold(cx.db.submitted(), Held::Welcome(no, conn));
        }
        durable
    }

    /// Returns false if the session has left that connection meanwhile.
    pub fn welcome(&mut self, cx: &mut Context, no: SessionNo, conn: Conn, settled: Instant) -> bool {
        let Some(session) = self.sessions.get_mut(&no).filter(|session| session.conn == Some(conn)) else {
            return false;
        };
        session.stage = Stage::Welcomed;
        cx.outbox.send_as_of(Some(settled), conn, ToClient::Clock(cx.now.instant));
        cx.outbox.send_as_of(Some(settled), conn, ToClient::Welcome);
        true
    }
}
