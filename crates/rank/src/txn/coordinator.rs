//! The rank that accepted the request.

use rankfs_database::Miss;
use rankfs_namespace::{
    Mode, Rows,
    rows::{self, Key, SessionNo, StoredCounts},
};
use rankfs_proto::{
    Instant, RankId, Resource, TxnId,
    machine::Conn,
    mark,
    ops::{Change, Outcome},
    probe::Breach,
    session::{RequestId, ToClient},
};

use super::{PeerMessage, Transactions, name_locks};
use crate::{
    context::{Context, Proposal},
    ledger::{Decision, EarlyVote, Edit, Ledger, Share},
    tasks::{ChangeTask, Goal, Progress, Task, Wait},
};

/// Background tasks begin no more transactions while theirs that are open have sent this much.
const BACKGROUND_BYTES_AT_ONCE: usize = 16 << 20;

pub struct Undecided {
    pub task: Task,
    proposal: Proposal,
    /// Only in memory: if this holder dies the transaction aborts, so there is nothing to protect.
    locks: Vec<(Resource, Mode)>,
    pub awaited: Vec<RankId>,
    pub early_votes: Vec<(RankId, EarlyVote)>,
    background_bytes: usize,
}

pub struct Unfinished {
    pub ranks: Vec<RankId>,
    /// Those of them that have not even applied it.
    unapplied: Vec<RankId>,
    /// Taken when its result is released.
    request: Option<(SessionNo, RequestId)>,
    announced_at: Instant,
}

/// No lock covers a session's block ids, so while a transaction is open its client could release them, or give them to
/// another file.
fn has_its_blocks(proposal: &Proposal, ledger: &Ledger) -> bool {
    proposal.edits.iter().all(|edit| match edit {
        Edit::UseBlocks { session, ids } => {
            ledger.sessions.get(session).is_some_and(|record| ids.iter().all(|id| record.blocks.contains(id)))
        }
        _ => true,
    })
}

/// Other changes may have adjusted a local inode's counts while the votes came in.
fn refresh_counts(outcome: &mut Outcome, rows: &Rows) {
    let Outcome::Node(attr) = outcome else { return };
    let key = Key::Counts(attr.handle.ino).encode();
    let written =
        rows.iter().find(|(row, _)| *row == key).and_then(|(_, value)| rows::decode(value.as_deref()?));
    attr.counts = written.map_or(attr.counts, StoredCounts::into);
}

impl Transactions {
    pub fn begin_transaction(&mut self, cx: &mut Context, task: Task, mut proposal: Proposal) {
        let awaited: Vec<_> = proposal.plan.remote.keys().copied().collect();
        let down: Vec<_> = awaited.iter().copied().filter(|&rank| !self.reach(cx, rank)).collect();
        if let Some(&rank) = down.first() {
            return self.await_peer(cx, rank, task);
        }
        if task.remote.sources.iter().any(|&(rank, conn)| self.dial_peer(cx, rank) != Some(conn)) {
            // Rough counts are not checked again. Only a vote by the holder that gave them shows that they were real.
            mark!("rank: fetches again what a former holder may have told it");
            return cx.retry(task);
        }
        let locks = proposal.plan.locks();
        if let Some(resource) = self.locks.gated(locks.iter().map(|&(resource, _)| resource), cx.now.instant)
        {
            // The waiter that has closed the gate may go away.
            self.locks
                .gate_opens_at(resource)
                .filter(|&at| at > cx.now.instant)
                .into_iter()
                .for_each(|at| cx.tasks.wake_at(at, Wait::Unlock(resource)));
            return cx.tasks.park(Wait::Unlock(resource), task);
        }
        let mut background_bytes = 0;
        if matches!(task.goal, Goal::Background(_)) {
            if self.background_bytes >= BACKGROUND_BYTES_AT_ONCE {
                return cx.retry(task);
            }
            background_bytes = proposal.plan.remote.values().map(|part| part.bytes).sum();
        }
        self.background_bytes += background_bytes;

        let txn = TxnId { coordinator: cx.id, epoch: cx.epoch, serial: self.next_serial() };
        self.locks.take((task.born, txn), &locks, cx.now.instant);
        let is_of_names = matches!(&task.goal, Goal::Change(it)
            if matches!(it.request.change, Change::Link { .. } | Change::Unlink { .. } | Change::Rename { .. }));
        for (&rank, part) in &mut proposal.plan.remote {
            self.send_to_peer(
                cx,
                rank,
                PeerMessage::Prepare {
                    txn,
                    tenant: task.tenant,
                    born: task.born,
                    share: Box::new(Share {
                        part: std::mem::take(part),
                        tombstones: std::mem::take(&mut proposal.tombstones),
                    }),
                    snapshots: cx.newest_snapshots(),
                    is_of_names,
                },
            );
        }
        cx.counters.transactions_total += 1;
        self.undecided.insert(
            txn,
            Undecided { task, proposal, locks, awaited, early_votes: Vec::new(), background_bytes },
        );
    }

    pub(super) fn vote(&mut self, cx: &mut Context, from: RankId, txn: TxnId, yes: bool) {
        let Some(undecided) = self.undecided.get_mut(&txn).filter(|txn| txn.awaited.contains(&from)) else {
            return;
        };
        if !yes {
            return self.abort(cx, txn);
        }
        undecided.awaited.retain(|&rank| rank != from);
        if undecided.awaited.is_empty() {
            cx.spawn(Goal::Commit(txn));
        }
    }

    /// Returns the commit point's record, unless it aborts. Once that is durable, `announce_commit` must follow.
    pub fn decide(
        &mut self,
        cx: &mut Context,
        txn: TxnId,
        is_wanted: impl FnOnce(&mut Context, &ChangeTask, Instant, &Outcome) -> Progress<bool>,
    ) -> Progress<Option<(Goal, Proposal, Rows)>> {
        let Some(undecided) = self.undecided.get_mut(&txn) else { return Ok(None) };
        if matches!(&undecided.task.goal, Goal::Change(change) if !cx.db.ledger().sessions.contains_key(&change.session))
        {
            // Its tombstone already says that this request never committed.
            self.abort(cx, txn);
            return Ok(None);
        }
        let is_wanted = match &undecided.task.goal {
            Goal::Change(change) => is_wanted(cx, change, undecided.task.began, &undecided.proposal.outcome)?,
            _ => true,
        };
        if !is_wanted || !has_its_blocks(&undecided.proposal, cx.db.ledger()) {
            self.abort(cx, txn);
            return Ok(None);
        }
        let rows = match cx.rows_for(&undecided.proposal.plan.local, &mut undecided.proposal.edits) {
            Err(Miss::Damaged) => {
                self.abort_for_damage(cx, txn);
                return Ok(None);
            }
            rows => rows?,
        };
        cx.budget.count(rows.len());
        let name_lock = name_locks::needed_for(&undecided.proposal.plan, undecided.task.born);
        // Before the other locks go, or a waiter would lose its place.
        name_lock.iter().for_each(|name_lock| self.lock_names(cx.now.instant, txn, name_lock.clone()));
        let Some(Undecided { task, mut proposal, early_votes, .. }) = self.close_transaction(cx, txn) else {
            return Ok(None);
        };
        refresh_counts(&mut proposal.outcome, &rows);
        let participants = proposal.plan.remote.keys().copied().collect();
        let request = match &task.goal {
            Goal::Change(change) => Some((change.session, change.request.id)),
            _ => None,
        };
        proposal.edits.push(Edit::Decide { txn, decision: Decision { participants, request, name_lock } });
        proposal.edits.extend(early_votes.into_iter().map(|(rank, vote)| Edit::KeepVote { txn, rank, vote }));
        Ok(Some((task.goal, proposal, rows)))
    }

    pub(super) fn abort(&mut self, cx: &mut Context, txn: TxnId) {
        if let Some(task) = self.call_off(cx, txn) {
            mark!("rank: aborts a transaction, to try it again");
            cx.retry(task);
        }
    }

    pub(super) fn abort_for_damage(&mut self, cx: &mut Context, txn: TxnId) {
        if let Some(task) = self.call_off(cx, txn) {
            cx.tasks.fail_for_damage(cx.now, task);
        }
    }

    fn call_off(&mut self, cx: &mut Context, txn: TxnId) -> Option<Task> {
        let Undecided { task, proposal, .. } = self.close_transaction(cx, txn)?;
        for &rank in proposal.plan.remote.keys() {
            self.send_to_peer(cx, rank, PeerMessage::Decide { txn, commit: false });
        }
        Some(task)
    }

    fn close_transaction(&mut self, cx: &mut Context, txn: TxnId) -> Option<Undecided> {
        let undecided = self.undecided.remove(&txn)?;
        self.background_bytes -= undecided.background_bytes;
        self.unlock(cx, txn, &undecided.locks);
        Some(undecided)
    }

    /// Its vote may have been lost with the connection.
    pub(super) fn abort_awaiting(&mut self, cx: &mut Context, rank: RankId) {
        let stuck = self.undecided.iter().filter(|(_, undecided)| undecided.awaited.contains(&rank));
        for txn in stuck.map(|(&txn, _)| txn).collect::<Vec<_>>() {
            mark!("rank: loses a participant before its vote");
            self.abort(cx, txn);
        }
    }

    /// The predecessor may or may not have heard from the participants.
    pub fn inherit_decisions(&mut self, cx: &mut Context) {
        for (txn, decision) in cx.db.ledger().decisions.clone() {
            decision
                .name_lock
                .into_iter()
                .for_each(|name_lock| self.lock_names(cx.now.instant, txn, name_lock));
            self.announce_commit(cx, txn);
        }
    }

    /// The decision is durable, in this epoch or an earlier one.
    pub fn announce_commit(&mut self, cx: &mut Context, txn: TxnId) {
        let Some(Decision { participants, request, .. }) = cx.db.ledger().decisions.get(&txn).cloned() else {
            return;
        };
        if let Some(request) = request {
            cx.outbox.keep_withholding(request);
            if Breach::EagerReply.planted() {
                self.release_result(cx, request);
                self.unlock_names(cx, txn);
            }
        }
        participants.iter().for_each(|&rank| self.tell_commit(cx, rank, txn));
        self.unfinished.insert(
            txn,
            Unfinished {
                unapplied: participants.clone(),
                ranks: participants,
                request,
                announced_at: cx.now.instant,
            },
        );
    }

    /// The commit whose result has been withheld longest: since when, and a rank that has yet to apply it.
    pub fn oldest_unapplied(&self) -> Option<(Instant, TxnId, RankId)> {
        let awaited = self.unfinished.iter().filter(|(_, it)| it.request.is_some());
        awaited.filter_map(|(&txn, it)| Some((it.announced_at, txn, *it.unapplied.first()?))).min()
    }

    fn release_result(&mut self, cx: &mut Context, (session, id): (SessionNo, RequestId)) {
        let conn = cx.outbox.stop_withholding((session, id));
        let outcome = cx.db.ledger().sessions.get(&session).and_then(|record| record.results.get(&id));
        if let Some((conn, outcome)) = conn.zip(outcome.cloned()) {
            cx.send_without_lease(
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
        }
    }

    pub(super) fn tell_commit(&mut self, cx: &mut Context, rank: RankId, txn: TxnId) {
        if self.must_not_tell(txn, rank) {
            return mark!("rank: keeps a commit from a participant until a link is counted");
        }
        self.send_to_peer(cx, rank, PeerMessage::Decide { txn, commit: true });
    }

    pub(super) fn repeat_commit(&mut self, cx: &mut Context, txn: TxnId) {
        let unapplied = self.unfinished.get(&txn).map(|it| it.unapplied.clone());
        unapplied.into_iter().flatten().for_each(|rank| self.tell_commit(cx, rank, txn));
    }

    pub(super) fn participant_applied(&mut self, cx: &mut Context, from: RankId, txn: TxnId) {
        let Some(Unfinished { unapplied, request, .. }) = self.unfinished.get_mut(&txn) else { return };
        unapplied.retain(|&rank| rank != from);
        if let Some(request) = request.take_if(|_| unapplied.is_empty()) {
            self.release_result(cx, request);
        }
        if !self.must_not_tell(txn, from) {
            self.unlock_names(cx, txn);
        }
    }

    pub(super) fn participant_finished(&mut self, cx: &mut Context, from: RankId, txn: TxnId) {
        self.participant_applied(cx, from, txn);
        let Some(unfinished) = self.unfinished.get_mut(&txn) else { return };
        unfinished.ranks.retain(|&rank| rank != from);
        if unfinished.ranks.is_empty() {
            self.unfinished.remove(&txn);
            // The next decision must not find an append in its way.
            cx.db.commit_unhurried([], [Edit::Forget { txn }]);
        }
    }

    /// Says "abort" only of what can never commit: a transaction of this epoch or a sealed one, that is
    /// neither open nor in the journal.
    pub(super) fn tell_outcome(&mut self, cx: &mut Context, asker: RankId, conn: Conn, txn: TxnId) {
        let commit = self.unfinished.contains_key(&txn) && !self.must_not_tell(txn, asker);
        let open = self.undecided.contains_key(&txn) || cx.db.ledger().decisions.contains_key(&txn);
        if commit || (!open && txn.coordinator == cx.id && txn.epoch <= cx.epoch) {
            if txn.epoch < cx.epoch {
                mark!("rank: settles a predecessor's transaction");
            }
            cx.send_without_lease(conn, PeerMessage::Decide { txn, commit });
        }
    }
}
