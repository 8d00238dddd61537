//! From a plan to a journal record, and to an early reply or a safe one.

use rankfs_database::Seq;
use rankfs_namespace::{Plan, Rows, rows::SessionNo};
use rankfs_proto::{
    Ino, Kind, RankId, TxnId,
    machine::Conn,
    ops::{Change, Outcome},
    probe::Breach,
    session::{Request, RequestId, ToClient},
};

use super::Rank;
use crate::{
    coherence::{Late, tokens},
    context::{Context, Proposal},
    ledger::{Edit, Edits},
    outbox::Held,
    tasks::{ChangeTask, Goal, Progress, Task, Wait, Work},
    txn::Seniority,
};

impl Rank {
    pub(super) fn propose(&mut self, task: Task, mut proposal: Proposal) {
        let crosses_ranks = !proposal.plan.remote.is_empty();
        let turn = self.await_turn(&task, &proposal);
        // A truncation keeps its turn while its caller is asked. Otherwise a node whose own is next would be recalled again after
        // each answer, which makes that void.
        if let Goal::Change(change) = &task.goal
            && (turn.is_ok() || !self.callers.awaits_answer(change))
        {
            self.coherence.end_turn_to_truncate(&mut self.cx, change.session, &change.request.change);
        }
        if let Err(interrupt) = turn {
            return self.suspend(task, interrupt);
        }
        if crosses_ranks {
            return self.txns.begin_transaction(&mut self.cx, task, proposal);
        }
        match self.cx.rows_for(&proposal.plan.local, &mut proposal.edits) {
            Ok(rows) => _ = self.conclude(task.goal, proposal, rows),
            Err(cold) => self.suspend(task, cold.into()),
        }
    }

    fn await_turn(&mut self, task: &Task, Proposal { plan, outcome, .. }: &Proposal) -> Progress<()> {
        let Rank { cx, txns, callers, coherence, sessions, .. } = self;
        if matches!(&task.goal, Goal::Change(change) if change.replay.is_some()) {
            return Ok(());
        }
        let seniority = if plan.remote.is_empty() {
            Seniority::Local(task.began)
        } else {
            Seniority::Transaction(task.born)
        };
        txns.give_way(plan, seniority)?;
        match &task.goal {
            Goal::Change(_) if outcome.is_refusal() => Ok(()),
            Goal::Change(change) => {
                if let Change::Write { file, .. } = &change.request.change
                    && let Some(is_recalled) = coherence.is_storer_recalled(change.session, file.ino)
                {
                    callers.let_storer_pass(cx, (change, task.began), plan, is_recalled);
                }
                let conn = sessions.welcomed_conn(change.session);
                callers.admit((cx, coherence), (change, conn), task.began, plan)
            }
            _ => callers.give_way(cx, task.began, plan),
        }
    }

    /// For a transaction that has all its votes.
    pub(super) fn decide(&mut self, txn: TxnId) -> Progress<()> {
        let Rank { cx, txns, callers, sessions, .. } = self;
        let is_wanted = |cx: &mut Context, change: &ChangeTask, began, outcome: &Outcome| {
            if sessions.is_withdrawn(change) || sessions.may_be_withdrawn(change, began, cx.now.instant) {
                return Ok(false);
            }
            let conn = sessions.welcomed_conn(change.session);
            Ok(outcome.is_refusal() || callers.admit_commit(cx, (change, conn), txn)?)
        };
        if let Some((goal, proposal, rows)) = txns.decide(cx, txn, is_wanted)? {
            let seq = self.conclude(goal, proposal, rows);
            self.cx.hold(seq, Held::Decided(txn));
        }
        Ok(())
    }

    /// Writes the one record that holds a change's effects and its result.
    pub(super) fn conclude(&mut self, goal: Goal, proposal: Proposal, rows: Rows) -> Seq {
        let task = match goal {
            Goal::Change(change) => return self.conclude_change(change, proposal, rows),
            Goal::Background(task) => task,
            _ => unreachable!("only changes and background tasks make proposals"),
        };
        self.background.committed(&task.work, &proposal.plan, self.cx.now.instant);
        if let Some(dir) = proposal.plan.vacates {
            self.cx.counters.directories_exported_total += 1;
            self.coherence.has_left(dir);
        }
        let seq = self.record(&proposal.plan, proposal.edits, rows, None);
        // An expiry has thousands of steps a second. If each were hurried, jobs would always find an append in their way.
        let may_linger = matches!(task.work, Work::Expire(_) | Work::Purge(_))
            && proposal.plan.remote.is_empty()
            && self.background.expiry.is_recent(self.cx.now.instant);
        if !may_linger {
            self.cx.db.hurry(seq);
        }
        if task.work.builds_on_its_last_step() {
            self.cx.hold(seq, Held::Background(Box::new(task)));
        } else {
            self.background.step_ended(&mut self.cx, task);
        }
        seq
    }

    /// `early_for` has been told of the change already, and may see it before it is durable.
    fn record(&mut self, plan: &Plan, edits: Edits, rows: Rows, early_for: Option<SessionNo>) -> Seq {
        let inodes =
            (plan.local.inodes_added != 0).then_some(Edit::Inodes { added: plan.local.inodes_added });
        if !plan.remote.is_empty() {
            self.coherence.arrivals.note(self.cx.now.instant, &plan.local);
        }
        let seq = self.cx.db.commit_unhurried(rows, edits.into_iter().chain(inodes));
        let claims = plan.claims.iter().map(|claim| (claim.resource, claim.mode));
        self.coherence.wrote(self.cx.now.instant, claims, seq, early_for);
        seq
    }

    fn conclude_change(&mut self, task: ChangeTask, proposal: Proposal, rows: Rows) -> Seq {
        let (
            ChangeTask { session: no, identity, request, terms, replay, mut charge, .. },
            Proposal { plan, mut edits, outcome, .. },
        ) = (task, proposal);
        let id = request.id;
        let conn = self.sessions.change_ended(no, id);
        self.callers.end(&mut self.cx, (no, id));
        let made_directory = directory_made_at(self.cx.id, &request.change, outcome.clone());
        let planned = (&request.change, &plan);
        let uncovered = self.coherence.use_intents(&mut self.cx, self.txns.locks(), no, planned);
        let has_its_range = self.sessions.range_journaled(no, id) <= self.cx.db.durable();
        let late = self.coherence.why_late(&self.cx, self.txns.locks(), no, &plan, &uncovered);
        let late = late.or((!has_its_range).then_some(Late::NoIntent));
        let late = late.or(terms.is_before_sync.then_some(Late::ByKind));
        let (next, time) = (self.cx.db.submitted() + 1, self.cx.now.wall);
        let early = conn.is_some()
            && late.is_none()
            && self.cx.deposits.admit_early_reply(next, &identity, &request, time);
        let late = late.or((conn.is_some() && !early).then_some(Late::ByKind));
        if let Some(late) = late {
            self.count_late(late);
            self.sessions.waiters.note(no, self.cx.now.instant);
        }

        self.coherence.earn_intents(&mut self.cx, (no, &identity), planned, uncovered, &mut edits);
        if let Some(dir) = made_directory {
            self.coherence.grant_new_directory(&mut self.cx, no, dir, &mut edits);
        }
        self.add_result(no, &request, outcome.clone(), &mut edits);
        let scope = plan.claims.first().and_then(|claim| claim.scope);
        self.tell_background(&request.change, scope);
        let crosses_ranks = !plan.remote.is_empty();
        // A client's changes of a program keep their early replies behind its lock, since each takes that again in a replay.
        let is_own_at_once = early || matches!(request.change, Change::UseProgram { .. });
        if (late.is_some() && replay.is_none()) || Breach::FormerCountsAfterAReply.planted() {
            self.coherence.keep_former_counts(&mut self.cx.db, &plan.local);
        }
        let seq = self.record(&plan, edits, rows, is_own_at_once.then_some(no));
        if !early {
            self.cx.db.hurry(seq);
        }
        self.note_program_use((no, conn), &request, &outcome);
        self.overtaken.note(&mut self.cx, (no, &request), outcome.clone(), seq);
        if let (Change::Lock { file, lock }, Outcome::Done) = (&request.change, &outcome) {
            self.on_locks_changed(file.ino, no, lock);
        }
        if early || (replay.is_some() && !Breach::ReplaysReadNothing.planted()) {
            self.coherence.read_early(&plan, seq, no);
        }
        if matches!(&request.change, Change::Write { write, .. } if write.is_awaited) {
            self.cx.db.hurry(seq);
        }
        if let Some(record) = self.cx.db.ledger().sessions.get(&no) {
            charge.count_results(record.results.len());
        }
        self.cx.accounts.keep_until_durable(seq, charge);
        if crosses_ranks {
            self.cx.outbox.withhold((no, id), conn);
        }
        let Some(conn) = conn else {
            self.cx.tasks.wake(Wait::Deposits(no));
            self.sessions.replay_next(&mut self.cx, &mut self.coherence, no);
            return seq;
        };
        if crosses_ranks {
            return seq;
        }

        // A reply that is held back could be overtaken by a revoke, unless nobody else can see the inode yet.
        // And the revoke of a lease would make the questions of all those in line void.
        let (cacheable, directory) =
            if (early && !self.callers.is_followed(&plan)) || made_directory.is_some() {
                self.lease_outcome(no, &request, &outcome, early)
            } else {
                <_>::default()
            };
        if matches!(request.change, Change::Make { .. }) {
            tokens::send(
                &mut self.cx,
                if early { 0 } else { seq },
                conn,
                (&identity, None),
                tokens::shown_by_outcome(&outcome),
            );
        }
        let record = self.cx.db.ledger().sessions.get(&no).filter(|_| early);
        let receipt =
            record.map(|record| self.cx.key.receipt(record.token, &request, &outcome, self.cx.now.wall));
        let reply = ToClient::Reply {
            id,
            outcome: outcome.clone(),
            early: receipt,
            cacheable,
            directory,
            hurried: self.cx.db.is_hurried(),
        };
        if Breach::EagerSafe.planted() {
            self.cx.send(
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
        } else if early {
            self.reply_early((no, conn), id, seq, reply);
        } else {
            self.cx.send_after(seq, conn, reply);
        }
        seq
    }

    fn count_late(&mut self, late: Late) {
        let counts = &mut self.cx.counters.late_replies_total;
        *match late {
            Late::AcrossRanks => &mut counts.across_ranks,
            Late::ByKind => &mut counts.by_kind,
            Late::Raced => &mut counts.raced,
            Late::NoIntent => &mut counts.no_intent,
        } += 1;
    }

    fn tell_background(&mut self, change: &Change, scope: Option<Ino>) {
        if matches!(change, Change::Move { .. }) {
            self.background.move_ordered(self.cx.now.instant);
        }
        self.background.count_request(scope);
    }

    /// The result goes in the change's own record, with the client's word on which results it no longer needs.
    fn add_result(&self, session: SessionNo, request: &Request, outcome: Outcome, edits: &mut Edits) {
        edits.push(Edit::Result { session, request: request.id, outcome });
        if self
            .cx
            .db
            .ledger()
            .sessions
            .get(&session)
            .is_some_and(|record| record.is_worth_noting(&request.acked))
        {
            edits.push(Edit::Ack { session, acked: request.acked.clone() });
        }
    }

    /// Replies as soon as the witnesses allow, and says that the request is safe once record `seq` is durable.
    fn reply_early(&mut self, (no, conn): (SessionNo, Conn), id: RequestId, seq: Seq, reply: ToClient) {
        self.cx.counters.early_replies_total += 1;
        self.cx.outbox.send_early(self.cx.now.instant, seq, conn, reply);
        self.cx.hold(seq, Held::Safe(conn, id));
        self.sessions.replied_early(no, seq);
    }
}

fn directory_made_at(rank: RankId, change: &Change, outcome: Outcome) -> Option<Ino> {
    match (change, outcome) {
        (Change::Make { node, .. }, Outcome::Node(made))
            if node.kind == Kind::Directory && made.handle.rank == rank =>
        {
            Some(made.handle.ino)
        }
        _ => None,
    }
}
