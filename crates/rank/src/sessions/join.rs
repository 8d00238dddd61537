//! From `Hello` to `Welcome`. A new client, one that lost its connection, and one that follows a takeover,
//! early or late, all take these same steps.

use std::{collections::VecDeque, sync::Arc};

use rankfs_database::Value;
use rankfs_proto::{
    Identity, Instant, Resource,
    machine::Conn,
    manage::MAX_LABEL_BYTES,
    mark,
    ops::Outcome,
    probe::Breach,
    session::{Hello, Request, ToClient, WINDOW},
    token::Receipt,
};

use super::{Replay, Session, Stage, Violation, authority};
use crate::{
    Rank,
    ledger::Edit,
    outbox::Held,
    rank::Link,
    rows::{Key, SessionNo},
    tasks::{Goal, Wait},
};

const MAX_SESSIONS: usize = 1 << 16;

impl Rank {
    pub(crate) fn hello(&mut self, conn: Conn, identity: Identity, hello: Hello) {
        if hello.rank != self.id || hello.epoch != self.epoch || self.is_drained() {
            return self.close(conn);
        }
        let ledger = self.db.ledger();
        let known = ledger.tokens.get(&hello.token).copied();
        let record = known.and_then(|no| ledger.sessions.get(&no).or_else(|| ledger.tombstones.get(&no)));
        let stolen = record.is_some_and(|record| record.credential != identity.name);
        let refusal =
            authority::refusal(&identity, &self.map).or(stolen.then_some("that session is another's"));
        if let Some(reason) = refusal {
            self.send_without_lease(conn, ToClient::Refused { reason: reason.to_owned() });
            return self.close(conn);
        }
        self.accounts.recognise(&identity);
        match known {
            Some(no) if self.sessions.contains_key(&no) => self.attach(no, conn, identity, &hello),
            None if hello.new && self.sessions.len() >= MAX_SESSIONS => {
                tracing::warn!("this rank has {MAX_SESSIONS} sessions, and takes no more: add ranks");
                self.close(conn);
            }
            None if hello.new && !self.accounts.has_room_for_session(&identity.name) => {
                tracing::debug!(credential = identity.name, "a credential has no room for another session");
                self.close(conn);
            }
            None if hello.new => {
                let no = self.open_session(&identity, &hello);
                self.attach(no, conn, identity, &hello);
            }
            // Its tombstone would give away a result that is withheld. It will dial again.
            Some(no) if self.txns.withholds_from(no) => self.close(conn),
            tombstone => self.tell_evicted(conn, tombstone),
        }
    }

    fn open_session(&mut self, identity: &Identity, hello: &Hello) -> SessionNo {
        let (no, now) = (self.db.ledger().next_session(), self.now.instant);
        let label = hello.label.escape_default().take(MAX_LABEL_BYTES).collect();
        let client = self.key.client_id(&identity.name, hello.secret);
        let open = Edit::Open { token: hello.token, client, label, credential: identity.name.clone() };
        self.db.commit([(Key::Session(self.id, no).encode(), Some(Value::new()))], [open]);
        self.sessions.insert(
            no,
            Session::new(self.capabilities.open_cache(no), self.accounts.open(&identity.name), now, now),
        );
        no
    }

    fn attach(&mut self, no: SessionNo, conn: Conn, identity: Identity, hello: &Hello) {
        let Some(session) = self.sessions.get(&no) else { return };
        if hello.attempt < session.attempt || session.expelled {
            return self.close(conn);
        }
        if let Some(old) = session.conn {
            mark!("rank: a new connection replaces a session's old one");
            self.close(old);
        }
        // The welcome will grant a lease that counts from before now.
        self.extend_lease(no);
        self.end_absence(no);
        self.takeover.reconnected(no);
        self.links.insert(conn, Link::Client(no));
        let Some(session) = self.sessions.get_mut(&no) else { return };
        session.conn = Some(conn);
        session.stage = Stage::Rejoining(VecDeque::new());
        (session.attempt, session.identity) = (hello.attempt, Arc::new(identity));
        if session.hear(self.now.instant) {
            self.last_straggler = self.now.instant;
        }
        let unanswered: Vec<_> = session.revokes.messages().collect();
        unanswered.into_iter().for_each(|revoke| self.send_without_lease(conn, revoke));
    }

    /// The session lives on: only silence ends it.
    pub(crate) fn detach(&mut self, no: SessionNo) {
        let Some(session) = self.sessions.get_mut(&no) else { return };
        (session.conn, session.stage) = (None, Stage::Away);
        self.tasks.may_have_orphans |=
            std::mem::take(&mut session.open_queries) > 0 || !session.running.is_empty();
    }

    pub(super) fn queue_replay(
        &mut self,
        no: SessionNo,
        mut request: Request,
        outcome: Outcome,
        receipt: Receipt,
        bytes: usize,
    ) -> Result<(), Violation> {
        let (Some(session), Some(record)) = (self.sessions.get_mut(&no), self.db.ledger().sessions.get(&no))
        else {
            return Ok(());
        };
        match &mut session.stage {
            Stage::Rejoining(replays) if (replays.len() as u64) < WINDOW => {
                let charge = self.accounts.charge_replay(&session.account, bytes);
                let charge = charge.ok_or(Violation("more replays than there is room for"))?;
                authority::vet(&session.identity, &self.key, &mut request.caller);
                let genuine = receipt == self.key.receipt(record.token, &request, &outcome, receipt.time)
                    || Breach::UncheckedReplays.planted();
                replays.push_back(Replay { request, time: genuine.then_some(receipt.time), charge });
                Ok(())
            }
            _ => Err(Violation("a replay out of turn")),
        }
    }

    pub(super) fn reclaim_capabilities(
        &mut self,
        no: SessionNo,
        resources: &[Resource],
    ) -> Result<(), Violation> {
        let Some(Session { stage: Stage::Rejoining(_), cache, account, .. }) = self.sessions.get(&no) else {
            return Err(Violation("a rejoin out of turn"));
        };
        // Of any other session this holder knows every capability, so it need not take the client's word.
        if !self.inherited.contains(no) {
            return Ok(());
        }
        if account.may_cache() && self.capabilities.reclaim(*cache, resources) {
            account.count_capabilities(resources.len());
        } else {
            self.empty_cache(no);
        }
        Ok(())
    }

    pub(super) fn start_replays(&mut self, no: SessionNo) -> Result<(), Violation> {
        let Some(session) = self.sessions.get_mut(&no) else { return Ok(()) };
        let Stage::Rejoining(replays) = &mut session.stage else {
            return Err(Violation("ready out of turn"));
        };
        session.stage = Stage::Replaying(std::mem::take(replays));
        self.replay_next(no);
        Ok(())
    }

    /// Replays run one at a time, in the order of their early replies. One stays at the front of the queue
    /// until it has a result, which is then sent as to any retry.
    pub(crate) fn replay_next(&mut self, no: SessionNo) {
        while let Some(session) = self.sessions.get_mut(&no)
            && let (Stage::Replaying(replays), Some(conn)) = (&mut session.stage, session.conn)
        {
            let Some(Replay { request, time, charge }) = replays.front_mut() else {
                session.stage = Stage::Settling;
                return self.spawn(Goal::Welcome(no, conn));
            };
            let (request, time, charge) = (request.clone(), *time, charge.take());
            let record = self.db.ledger().sessions.get(&no);
            let done = record.is_none_or(|record| {
                record.acked.covers(request.id) || record.results.contains_key(&request.id)
            });
            if done {
                replays.pop_front();
            } else {
                mark!("rank: replays an early change that the journal lost");
            }
            // Only a predecessor's early replies can be missing from the results.
            let replay = time.filter(|_| self.inherited.contains(no));
            if let Err(violation) = self.accept_change((no, conn), request, replay, charge) {
                return self.reject(conn, violation);
            }
            if !done {
                return;
            }
        }
    }

    /// Lifts the session's locks. Whatever they held back now follows its replays in the journal.
    pub(crate) fn settle_session(&mut self, no: SessionNo, conn: Conn) {
        if self.sessions.get(&no).is_some_and(|session| session.conn == Some(conn)) {
            self.inherited.remove(no);
            self.tasks.wake(Wait::Session(no));
            if self.db.submitted() <= self.db.durable() {
                self.welcome(no, conn, self.now.instant);
            } else {
                self.hold(self.db.submitted(), Held::Welcome(no, conn));
            }
        }
    }

    pub(crate) fn welcome(&mut self, no: SessionNo, conn: Conn, settled: Instant) {
        self.flush_revokes(no);
        let Some(session) = self.sessions.get_mut(&no).filter(|session| session.conn == Some(conn)) else {
            return;
        };
        session.stage = Stage::Welcomed;
        self.send_as_of(Some(settled), conn, ToClient::Welcome);
        if let Some(census) = self.chores.purge.rejoined(no) {
            self.send_without_lease(conn, ToClient::Census(census));
        }
        if let Some(census) = self.chores.writers.rejoined(no) {
            self.send_without_lease(conn, ToClient::WriterCensus(census));
        }
    }
}
