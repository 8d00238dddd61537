//! The part of the rank that each message goes to.

use rankfs_namespace::rows::SessionNo;
use rankfs_proto::{
    Identity, Ino, Instant, Message, Now,
    control::{Control, Replays, ReplaysWanted, Vouched},
    hash::HashMap,
    machine::Conn,
    session::{Deferred, Hello, SessionToken, ToClient, ToRank},
    time::CACHE_LEASE,
    token::{Access, OpenToken},
};

use super::Rank;
use crate::{
    accounts::Cost,
    background::Heard,
    context::Context,
    outbox::Link,
    sessions::{Sessions, Violation},
    tasks::Wait,
    txn::{PeerMessage, SnapshotMessage},
};

impl Rank {
    pub(super) fn message(&mut self, conn: Conn, message: Message) -> Result<(), Violation> {
        let Some(link) = self.cx.outbox.link(conn) else { return Ok(()) };
        let bytes = if let Message::ToRank(message) = &message { message.check() } else { Ok(0) };
        let bytes = bytes.map_err(|_| Violation("a message with a field that is out of bounds"))?;
        match (link, message) {
            (&Link::Client(no), _) if self.sessions.has_stale_connection(no, self.cx.now.instant) => {
                self.sessions.hear(no, self.cx.now.instant);
                self.sessions.close(&mut self.cx, &mut self.coherence, conn);
            }
            (&Link::Client(session), Message::ToRank(message)) => {
                let heard = match message {
                    ToRank::Renew { .. } => Heard::Renewal,
                    ToRank::Unasked(_) => Heard::Unasked,
                    _ => Heard::Other,
                };
                self.client_message(session, conn, message, bytes)?;
                self.expect_answers(session, heard);
            }
            (&Link::Peer(rank, _), Message::Peer(bytes)) => {
                let message = PeerMessage::decode(&bytes).ok_or(Violation("a malformed message"))?;
                match &message {
                    &PeerMessage::Load(load) => self.background.peer_load(rank, load, self.cx.now.instant),
                    PeerMessage::Snapshot(SnapshotMessage::Unused(id, ids)) => {
                        self.background.peers_unused_blocks(rank, *id, ids)
                    }
                    PeerMessage::QuotaPoll(poll) => {
                        let answer = self.answer_quota_poll(poll.clone());
                        self.cx.send(conn, PeerMessage::QuotaReturn(answer));
                    }
                    PeerMessage::QuotaReturn(answer) => {
                        self.hear_quota_return(rank, answer.clone());
                        self.poll_for_quotas();
                    }
                    PeerMessage::QuotaChanges(changes) => self.hear_peers_usage(rank, changes.clone()),
                    &PeerMessage::ProgramWanted { session, file, how } => {
                        self.programs.ask(&mut self.cx, &self.sessions, session, file, how)
                    }
                    PeerMessage::RateLimits(limits) => self.adopt_limits(limits.clone()),
                    PeerMessage::Carrying(it) => self.carrying_message(rank, conn, it.clone()),
                    PeerMessage::Snapshot(it) => self.snapshots.message(&mut self.cx, rank, conn, it.clone()),
                    _ => {}
                }
                self.txns.peer_message(&mut self.cx, rank, conn, message);
            }
            (Link::New(identity), Message::ToRank(ToRank::Hello(hello))) => {
                self.hello(conn, identity.clone(), hello)
            }
            (Link::New(identity), Message::Control(control)) => {
                let Control::PeerHello { from, from_epoch, to, to_epoch } = *control else {
                    return Err(Violation("a message that is meant for a monitor"));
                };
                let identity = identity.clone();
                self.txns.peer_hello(&mut self.cx, conn, &identity, (from, from_epoch), (to, to_epoch));
            }
            (&Link::Ended(tombstone), Message::ToRank(ToRank::Goodbye)) => {
                self.sessions.erase_tombstone(&mut self.cx, conn, tombstone)
            }
            (Link::Ended(_), _) => {}
            _ => return Err(Violation("a message out of turn")),
        }
        Ok(())
    }

    fn hello(&mut self, conn: Conn, identity: Identity, hello: Hello) {
        if self.background.is_drained() || self.background.is_barred(&self.cx, hello.token) {
            return self.sessions.close(&mut self.cx, &mut self.coherence, conn);
        }
        self.sessions.hello(&mut self.cx, &mut self.coherence, conn, identity, hello);
        if let Some(&Link::Client(no)) = self.cx.outbox.link(conn) {
            self.takeover.reconnected(no);
            self.background.session_connected(&mut self.cx, no, conn);
            self.expect_answers(no, Heard::Other);
        }
    }

    /// These clients live, and cannot connect. A limited one may be lying to hold up a seal, so that counts it as in
    /// touch, unless this holder `is_out_of_reach` of most nodes. Returns the questions to pass back to them.
    pub fn hear_vouching(
        &mut self,
        now: Now,
        groups: &[Vouched],
        is_out_of_reach: bool,
    ) -> Vec<ReplaysWanted> {
        let mut questions = Vec::new();
        if self.has_stopped() {
            return questions;
        }
        self.cx.now = now;
        let mut by_client = HashMap::default();
        for Vouched { clients, limits } in groups {
            by_client.extend(clients.iter().map(|&(client, settled)| (client, (settled, limits.as_ref()))));
        }
        let sessions = self.cx.db.ledger().sessions.iter();
        let vouched = sessions.filter_map(|(&no, record)| Some((no, *by_client.get(&record.client)?)));
        for (no, (settled, limits)) in vouched.collect::<Vec<_>>() {
            self.sessions.vouch_for(&mut self.cx, no, limits);
            // Others would wait for its replays for as long as it appeals.
            if settled == Some((self.cx.id, self.cx.epoch)) {
                self.sessions.settle_appellant(&mut self.cx, no);
            }
            questions.extend(self.sessions.replays_wanted(&self.cx, no));
            if limits.is_some() && !is_out_of_reach {
                self.expect_answers(no, Heard::Other);
            }
        }
        questions
    }

    /// Returns the question for the next part.
    pub fn hear_relayed_replays(
        &mut self,
        now: Now,
        identity: Identity,
        replays: Replays,
    ) -> Option<ReplaysWanted> {
        if self.has_stopped() {
            return None;
        }
        self.cx.now = now;
        let no = *self.cx.db.ledger().tokens.get(&replays.question.session)?;
        self.sessions.queue_relayed(&mut self.cx, no, identity, replays)?;
        self.sessions.replays_wanted(&self.cx, no)
    }

    /// These sessions' clients have said goodbye to a monitor, each under the credential with this name.
    pub fn hear_goodbyes(&mut self, now: Now, sessions: &[(String, SessionToken)]) {
        if self.has_stopped() {
            return;
        }
        self.cx.now = now;
        for (credential, token) in sessions {
            let ledger = self.cx.db.ledger();
            let is_its_own = |no: &_| ledger.sessions.get(no).is_some_and(|it| it.credential == *credential);
            if let Some(no) = ledger.tokens.get(token).copied().filter(is_its_own) {
                // What it had open, it has told only the rank that did not answer.
                self.sessions.set_untold_uses(no, true);
                self.goodbye(no);
            }
        }
    }

    fn goodbye(&mut self, no: SessionNo) {
        self.takeover.reconnected(no);
        self.sessions.goodbye(&mut self.cx, &mut self.coherence, no);
        self.background.session_ended(no);
    }

    fn expect_answers(&mut self, no: SessionNo, heard: Heard) {
        if let Some(identity) = self.sessions.identity(no).filter(|identity| identity.is_limited()) {
            let (now, unclaimed) = (self.cx.now.instant, &mut self.coherence.unclaimed);
            self.background.session_heard(now, unclaimed, (no, identity), heard);
        }
    }

    /// The message has been checked, and holds `bytes` of memory.
    fn client_message(
        &mut self,
        no: SessionNo,
        conn: Conn,
        message: ToRank,
        bytes: usize,
    ) -> Result<(), Violation> {
        let (welcomed, serving) = (self.sessions.is_welcomed_on(no, conn), self.is_serving());
        let Rank { cx, coherence, sessions, background, .. } = self;
        sessions.hear(no, cx.now.instant);
        cx.counters.upkeep_messages_total += u64::from(is_upkeep(&message));
        if message.request().is_some() {
            sessions.set_resting(no, false);
        }
        match message {
            ToRank::Query { .. }
            | ToRank::Change(_)
            | ToRank::ChangeOn(..)
            | ToRank::Carrying { .. }
            | ToRank::Deposit(_)
                if !welcomed =>
            {
                return Err(Violation("a request before the welcome"));
            }
            ToRank::Query { id, caller, query, snapshot } => {
                if let Some(charge) =
                    sessions.charge_or_defer(cx, no, conn, Deferred::Query(id), Cost::of_query(bytes))
                {
                    coherence.extend_lease(cx.now.instant, no, CACHE_LEASE);
                    sessions.accept_query(cx, (no, conn), id, caller, (query, snapshot), charge)?;
                }
            }
            ToRank::Change(request) => {
                self.client_message(no, conn, ToRank::ChangeOn(<_>::default(), request), bytes)?;
            }
            ToRank::ChangeOn(terms, request) => {
                if let Some(charge) = sessions.charge_or_defer(
                    cx,
                    no,
                    conn,
                    Deferred::Change(request.id),
                    Cost::of_change(bytes),
                ) {
                    sessions.accept_change(cx, (no, conn), (request, terms), None, charge)?;
                }
            }
            ToRank::Replay { request, outcome, receipt } => {
                sessions.queue_replay(cx, no, request, *outcome, receipt, bytes)?
            }
            ToRank::Carrying { steps, request, terms } if sessions.may_carry(cx, no, &steps) => {
                sessions.carry(cx, no, &steps)?;
                let own_bytes = request.check().unwrap_or(bytes);
                self.client_message(no, conn, ToRank::ChangeOn(terms, *request), own_bytes)?;
            }
            ToRank::Carrying { steps, request, .. } => {
                cx.send_without_lease(conn, ToClient::NotCarried(request.id));
                steps.iter().for_each(|deposit| self.ask_source(deposit.rank));
            }
            ToRank::Carried(steps) => sessions.queue_carried(cx, no, steps, bytes)?,
            ToRank::Deposit(deposit) => sessions.accept_deposit(cx, (no, conn), deposit, bytes),
            ToRank::Rejoin(resources) => sessions.reclaim_capabilities(cx, coherence, no, &resources)?,
            ToRank::Ready => sessions.start_replays(cx, coherence, no)?,
            ToRank::Renew { sent, acked } => {
                if let Some(news) = sessions.delayed.news(cx.now.instant).filter(|_| sessions.are_many()) {
                    cx.outbox.send_at_once(conn, news);
                }
                sessions.renew(cx, coherence, (no, conn), sent, acked, serving && welcomed);
            }
            ToRank::Load(report) => self.hear_load(no, conn, report),
            ToRank::Rests => sessions.set_resting(no, true),
            ToRank::Delayed => {
                let sessions = sessions.delayed.note(no, cx.now.instant);
                cx.outbox.send_at_once(conn, ToClient::Delayed { sessions });
            }
            ToRank::Knows { census, parts } if background.expiry.has_asked(census) => {
                background.expiry.hear(cx, &mut coherence.unclaimed, (no, conn), census, (&[], Some(parts)))
            }
            ToRank::HasUntoldUses => _ = sessions.set_untold_uses(no, true),
            ToRank::IsCommand if cx.db.ledger().commands.contains(&no) => {}
            ToRank::IsCommand => _ = cx.edit_ledger(crate::ledger::Edit::Command(no)),
            ToRank::Holding { census, open } if background.expiry.has_asked(census) => {
                if sessions.set_untold_uses(no, false) {
                    background.expiry.note_forgetful_client();
                }
                background.expiry.hear(cx, &mut coherence.unclaimed, (no, conn), census, (&open, None))
            }
            ToRank::Knows { census, parts } => background.note_known_parts(cx, (no, conn), census, parts),
            ToRank::Revoked { serial } => coherence.revokes_answered(cx, no, serial),
            ToRank::Release(resources) => coherence.release_in_bulk(cx.now.instant, no, &resources),
            ToRank::HoldPages(_) if sessions.identity(no).is_some_and(|it| it.path.is_some()) => {
                return Err(Violation("a confined client's claim to pages"));
            }
            ToRank::HoldPages(files) => {
                files.into_iter().for_each(|file| coherence.claim_pages(cx, no, file))
            }
            ToRank::HoldPagesByTokens(mut tokens) => {
                tokens.retain(|token| {
                    sessions.identity(no).is_some_and(|it| cx.key.has_signed(&it.name, token))
                });
                tokens.into_iter().for_each(|token| coherence.claim_pages(cx, no, token.file))
            }
            ToRank::MayStore { file, token } => {
                if could_write(cx, sessions, no, file, token) {
                    coherence.note_storer(no, file)
                }
            }
            ToRank::HoldLog { file, token } => {
                if could_write(cx, sessions, no, file, token) {
                    coherence.logs.claim(cx.now.instant, no, file)
                }
            }
            ToRank::ReleaseLog(file) => coherence.logs.release(cx, no, file),
            ToRank::RecallMayLapse(file) => coherence.end_storer(no, file),
            ToRank::ReleasePages(file) => coherence.release_pages(cx, no, file),
            ToRank::RangesDropped(file, recall) => coherence.note_ranges_dropped(cx, no, file, recall),
            ToRank::MayPass(file, recall) => coherence.let_changes_pass(cx, no, file, recall),
            ToRank::KeepOnlySize(file) => coherence.keep_only_size(cx, no, file),
            ToRank::Holding { census, open } => background.count_open(
                cx,
                &mut coherence.unclaimed,
                sessions,
                (no, conn),
                census,
                (&open, &[]),
            ),
            ToRank::HoldingByTokens { census, open, tokens } => background.count_open(
                cx,
                &mut coherence.unclaimed,
                sessions,
                (no, conn),
                census,
                (&open, &tokens),
            ),
            ToRank::Writing { census, open } => {
                background.count_writers(cx, sessions, (no, conn), census, &open)
            }
            ToRank::Unasked(held) => {
                if let Some(identity) = sessions.identity(no) {
                    background.count_unasked(cx, &mut coherence.unclaimed, (no, identity), &held);
                }
            }
            ToRank::LocksKept { file, number } => self.lock_holders.note_kept(file, no, number),
            ToRank::LockGivenUp { file, request } => self.lock_holders.note_given_up(file, no, request),
            ToRank::WaitsNoMore { file, lock } => self.leave_lock_queue(file, no, lock),
            ToRank::ProgramIdle(file, how) => self.programs.note_idle(no, (file, how)),
            ToRank::Withdraw(request) => {
                sessions.withdraw(no, request);
                cx.tasks.wake(Wait::Caller(no, request));
            }
            ToRank::Wanted { id, question, deadline, is_kept } => {
                self.callers.hear(cx, (no, id), question, deadline, is_kept)
            }
            ToRank::Flush => sessions.hurry(cx, no),
            ToRank::Goodbye => self.goodbye(no),
            ToRank::Hello(_) => return Err(Violation("a second hello")),
        }
        Ok(())
    }

    pub(super) fn welcome(&mut self, no: SessionNo, conn: Conn, settled: Instant) {
        self.coherence.tell_of_passed_pages(&mut self.cx, no);
        if self.sessions.welcome(&mut self.cx, no, conn, settled) {
            // It grants a lease that counts from before now. A hello must not, or one after another would hold changes up for ever.
            self.coherence.extend_lease(self.cx.now.instant, no, CACHE_LEASE);
            self.coherence.hellos.note_welcomed(self.cx.now.instant, no);
            if self.background.is_closed() {
                self.cx.send_without_lease(conn, ToClient::Leave);
            }
            self.quotas.all_full().into_iter().for_each(|it| self.cx.send_without_lease(conn, it));
            if !self.loads.allowances().is_empty() {
                self.tell_allowances(conn);
            }
            if self.is_store_full {
                self.cx.send_without_lease(conn, ToClient::StoreFull(true));
            }
        }
    }

    pub(super) fn reject(&mut self, conn: Conn, violation: Violation) {
        violation.report(self.cx.id, conn);
        let link = self.cx.outbox.close(conn);
        self.lost(conn, link);
    }

    pub(super) fn lost(&mut self, conn: Conn, link: Option<Link>) {
        match link {
            Some(Link::Client(session)) => self.sessions.detach(&mut self.cx, &mut self.coherence, session),
            Some(Link::Peer(rank, _)) => self.txns.peer_lost(&mut self.cx, rank, conn),
            Some(Link::New(_) | Link::Ended(_)) | None => {}
        }
    }
}

/// Whether the session's credential allows that, as a limited one must prove by its token.
fn could_write(
    cx: &Context,
    sessions: &Sessions,
    no: SessionNo,
    file: Ino,
    token: Option<OpenToken>,
) -> bool {
    sessions.identity(no).is_some_and(|identity| {
        let proves = |it: OpenToken| {
            it.file == file && it.access >= Access::Write && cx.key.has_signed(&identity.name, &it)
        };
        (!identity.needs_tokens() || token.is_some_and(proves)) && !identity.read_only
    })
}

fn is_upkeep(message: &ToRank) -> bool {
    use ToRank::*;
    matches!(
        message,
        Renew { .. }
            | Rests
            | Knows { .. }
            | Holding { .. }
            | HoldingByTokens { .. }
            | Writing { .. }
            | Unasked(_)
    )
}
