//! The rank that accepted the request.

use rankfs_proto::{RankId, Resource, machine::Conn, mark, ops::Outcome, probe::Breach, session::RequestId};
use serde::{Deserialize, Serialize};

use super::{PeerMessage, TxnId, veil::Veil};
use crate::{
    Rank,
    commit::Proposal,
    ledger::Edit,
    namespace::{Mode, Rows, Step},
    outbox::Held,
    rows::{self, Key, SessionNo, StoredCounts},
    tasks::{Goal, Task, Wait},
};

/// Chores begin no more transactions while theirs that are open have sent this much.
const CHORE_BYTES_AT_ONCE: usize = 16 << 20;

pub struct Undecided {
    pub task: Task,
    proposal: Proposal,
    /// Only in memory: if this holder dies the transaction aborts, so there is nothing to protect.
    locks: Vec<(Resource, Mode)>,
    pub awaited: Vec<RankId>,
    chore_bytes: usize,
}

/// A commit, as the journal keeps it until every participant has finished.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Decision {
    participants: Vec<RankId>,
    /// None for a chore.
    request: Option<(SessionNo, RequestId)>,
    veil: Option<Veil>,
}

pub struct Unfinished {
    pub ranks: Vec<RankId>,
    /// Those of them that have not even applied it.
    unapplied: Vec<RankId>,
    /// Taken when its result is released.
    request: Option<(SessionNo, RequestId)>,
}

/// Other changes may have adjusted a local inode's counts while the votes came in.
fn refresh_counts(outcome: &mut Outcome, rows: &Rows) {
    let Outcome::Node(attr) = outcome else { return };
    let key = Key::Counts(attr.handle.ino).encode();
    let written =
        rows.iter().find(|(row, _)| *row == key).and_then(|(_, value)| rows::decode(value.as_deref()?));
    attr.counts = written.map_or(attr.counts, StoredCounts::into);
}

impl Rank {
    pub(crate) fn begin_transaction(&mut self, task: Task, mut proposal: Proposal) {
        let awaited: Vec<_> = proposal.plan.remote.keys().copied().collect();
        let down: Vec<_> = awaited.iter().copied().filter(|&rank| !self.reach(rank)).collect();
        if let Some(&rank) = down.first() {
            return self.await_peer(rank, task);
        }
        if task.remote.sources.iter().any(|&(rank, conn)| self.dial_peer(rank) != Some(conn)) {
            // Rough counts are not checked again. Only a vote by the holder that gave them shows that they were real.
            mark!("rank: fetches again what a former holder may have told it");
            return self.retry(task);
        }
        let locks = proposal.plan.locks();
        if let Some(resource) =
            self.locks.gated(locks.iter().map(|&(resource, _)| resource), self.now.instant)
        {
            return self.tasks.park(Wait::Unlock(resource), task);
        }
        let mut chore_bytes = 0;
        if matches!(task.goal, Goal::Chore(_)) {
            if self.txns.chore_bytes >= CHORE_BYTES_AT_ONCE {
                return self.retry(task);
            }
            chore_bytes = proposal.plan.remote.values().map(|part| part.bytes).sum();
        }
        self.txns.chore_bytes += chore_bytes;

        let txn = TxnId { coordinator: self.id, epoch: self.epoch, serial: self.txns.next_serial() };
        self.locks.take((task.born, txn), &locks);
        for (&rank, part) in &mut proposal.plan.remote {
            self.send_to_peer(
                rank,
                PeerMessage::Prepare {
                    txn,
                    tenant: task.tenant,
                    born: task.born,
                    part: Box::new(std::mem::take(part)),
                },
            );
        }
        self.counters.transactions_total += 1;
        self.txns.undecided.insert(txn, Undecided { task, proposal, locks, awaited, chore_bytes });
    }

    pub(super) fn vote(&mut self, from: RankId, txn: TxnId, yes: bool) {
        let Some(undecided) = self.txns.undecided.get_mut(&txn).filter(|txn| txn.awaited.contains(&from))
        else {
            return;
        };
        if !yes {
            return self.abort(txn);
        }
        undecided.awaited.retain(|&rank| rank != from);
        if undecided.awaited.is_empty() {
            self.spawn(Goal::Commit(txn));
        }
    }

    pub(crate) fn commit_transaction(&mut self, txn: TxnId) -> Step<()> {
        let Some(undecided) = self.txns.undecided.get(&txn) else { return Ok(()) };
        if matches!(&undecided.task.goal, Goal::Change(change) if !self.sessions.contains_key(&change.session))
        {
            // Its tombstone already says that this request never committed.
            self.abort(txn);
            return Ok(());
        }
        if !undecided.proposal.plan.has_its_blocks(self.db.ledger()) {
            self.abort(txn);
            return Ok(());
        }
        let rows = undecided.proposal.plan.local.rows(&mut self.db)?;
        self.budget.count(rows.len());
        let veil = Veil::over(&undecided.proposal.plan, undecided.task.born);
        // Before the other locks go, or a waiter would lose its place.
        veil.iter().for_each(|veil| self.draw_veil(txn, veil.clone()));
        let Some(Undecided { task, mut proposal, .. }) = self.close_transaction(txn) else { return Ok(()) };
        refresh_counts(&mut proposal.outcome, &rows);
        let participants = proposal.plan.remote.keys().copied().collect();
        let request = match &task.goal {
            Goal::Change(change) => Some((change.session, change.request.id)),
            _ => None,
        };
        proposal.plan.edits.push(Edit::Decide { txn, decision: Decision { participants, request, veil } });
        let seq = self.conclude(task.goal, proposal, rows);
        self.hold(seq, Held::Decided(txn));
        Ok(())
    }

    fn abort(&mut self, txn: TxnId) {
        let Some(Undecided { task, proposal, .. }) = self.close_transaction(txn) else { return };
        mark!("rank: aborts a transaction, to try it again");
        for &rank in proposal.plan.remote.keys() {
            self.send_to_peer(rank, PeerMessage::Decide { txn, commit: false });
        }
        self.retry(task);
    }

    fn close_transaction(&mut self, txn: TxnId) -> Option<Undecided> {
        let undecided = self.txns.undecided.remove(&txn)?;
        self.txns.chore_bytes -= undecided.chore_bytes;
        self.unlock(txn, &undecided.locks);
        Some(undecided)
    }

    /// Its vote may have been lost with the connection.
    pub(super) fn abort_awaiting(&mut self, rank: RankId) {
        let stuck = self.txns.undecided.iter().filter(|(_, undecided)| undecided.awaited.contains(&rank));
        for txn in stuck.map(|(&txn, _)| txn).collect::<Vec<_>>() {
            mark!("rank: loses a participant before its vote");
            self.abort(txn);
        }
    }

    /// The predecessor may or may not have heard from the participants.
    pub(crate) fn inherit_decisions(&mut self) {
        for (txn, decision) in self.db.ledger().decisions.clone() {
            decision.veil.into_iter().for_each(|veil| self.draw_veil(txn, veil));
            self.announce_commit(txn);
        }
    }

    /// The decision is durable, in this epoch or an earlier one.
    pub(crate) fn announce_commit(&mut self, txn: TxnId) {
        let Some(Decision { participants, request, .. }) = self.db.ledger().decisions.get(&txn).cloned()
        else {
            return;
        };
        if let Some(request) = request {
            self.txns.withheld.entry(request).or_default();
            if Breach::EagerReply.planted() {
                self.release_result(request);
                self.lift_veil(txn);
            }
        }
        participants.iter().for_each(|&rank| self.tell_commit(rank, txn));
        self.txns
            .unfinished
            .insert(txn, Unfinished { unapplied: participants.clone(), ranks: participants, request });
    }

    pub(super) fn tell_commit(&mut self, rank: RankId, txn: TxnId) {
        if self.is_veiled_from(txn, rank) {
            return mark!("rank: keeps a commit from a participant until a link is counted");
        }
        self.send_to_peer(rank, PeerMessage::Decide { txn, commit: true });
    }

    pub(super) fn repeat_commit(&mut self, txn: TxnId) {
        let unapplied = self.txns.unfinished.get(&txn).map(|it| it.unapplied.clone());
        unapplied.into_iter().flatten().for_each(|rank| self.tell_commit(rank, txn));
    }

    pub(super) fn participant_applied(&mut self, from: RankId, txn: TxnId) {
        let Some(Unfinished { unapplied, request, .. }) = self.txns.unfinished.get_mut(&txn) else { return };
        unapplied.retain(|&rank| rank != from);
        if let Some(request) = request.take_if(|_| unapplied.is_empty()) {
            self.release_result(request);
        }
        if !self.is_veiled_from(txn, from) {
            self.lift_veil(txn);
        }
    }

    pub(super) fn participant_finished(&mut self, from: RankId, txn: TxnId) {
        self.participant_applied(from, txn);
        let Some(unfinished) = self.txns.unfinished.get_mut(&txn) else { return };
        unfinished.ranks.retain(|&rank| rank != from);
        if unfinished.ranks.is_empty() {
            self.txns.unfinished.remove(&txn);
            self.edit_ledger(Edit::Forget { txn });
        }
    }

    /// Says "abort" only of what can never commit: a transaction of this epoch or a sealed one, that is
    /// neither open nor in the journal.
    pub(super) fn tell_outcome(&mut self, asker: RankId, conn: Conn, txn: TxnId) {
        let commit = self.txns.unfinished.contains_key(&txn) && !self.is_veiled_from(txn, asker);
        let open = self.txns.undecided.contains_key(&txn) || self.db.ledger().decisions.contains_key(&txn);
        if commit || (!open && txn.coordinator == self.id && txn.epoch <= self.epoch) {
            if txn.epoch < self.epoch {
                mark!("rank: settles a predecessor's transaction");
            }
            self.send_without_lease(conn, PeerMessage::Decide { txn, commit });
        }
    }
}
