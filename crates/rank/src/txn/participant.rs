//! A rank that holds some of a transaction's rows.

use std::{sync::Arc, time::Duration};

use rankfs_proto::{Counts, Instant, Resource, Timestamp, control::Service, machine::Conn, mark};
use serde::{Deserialize, Serialize};

use super::{PeerMessage, Pending, TxnId};
use crate::{
    Rank,
    coherence::Grant,
    ledger::Edit,
    namespace::{Mode, Part, Plan, RemoteRows, Step, Stop, View, shadows},
    rows::{Key, StoredCounts},
    sessions::Tenant,
    tasks::{Goal, Wait},
};

/// The coordinator holds its own locks meanwhile, so a participant that must wait longer votes no.
const PATIENCE: Duration = Duration::from_millis(100);

pub struct Incoming {
    conn: Conn,
    born: Timestamp,
    part: Part,
    give_up_at: Instant,
}

/// A yes vote, which binds this rank and its successors.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Prepared {
    born: Timestamp,
    locks: Vec<(Resource, Mode)>,
    part: Part,
    /// It counts links to a popular file, whose readers must never have to wait for the coordinator.
    /// So this rank does not say that it has applied the commit until its successor would know that too.
    acknowledged_durably: bool,
}

impl Prepared {
    /// What a successor must lock besides.
    fn doubts(&self) -> Vec<(Resource, Mode)> {
        let adjusts = self.part.adjusts.iter().filter(|_| !self.acknowledged_durably);
        adjusts.map(|adjust| Pending::MaybeAnswered.lock(adjust.ino)).collect()
    }
}

impl Rank {
    pub(super) fn accept_prepare(
        &mut self,
        conn: Conn,
        tenant: Tenant,
        txn: TxnId,
        born: Timestamp,
        part: Part,
    ) {
        self.txns
            .incoming
            .insert(txn, Incoming { conn, born, part, give_up_at: self.now.instant + PATIENCE });
        self.spawn_for(tenant, Goal::Prepare(txn));
    }

    pub(crate) fn prepare(&mut self, txn: TxnId, remote: &mut RemoteRows) -> Step<()> {
        let Some(mut incoming) = self.txns.incoming.remove(&txn) else { return Ok(()) };
        match self.try_prepare(txn, &incoming, remote) {
            Ok(()) => return Ok(()),
            Err(Stop::Wait(Wait::Unlock(resource)))
                if self.locks.has_older_holder(resource, (incoming.born, txn)) =>
            {
                mark!("rank: a younger transaction gives way");
            }
            Err(Stop::Wait(wait)) => {
                // Reading blocks is progress, and another attempt might have to read them all again.
                incoming.give_up_at = match wait {
                    Wait::Block(_) => Instant::NEVER,
                    _ => incoming.give_up_at.min(self.now.instant + PATIENCE),
                };
                self.txns.incoming.insert(txn, incoming);
                return Err(wait.into());
            }
            Err(_) => mark!("rank: a transaction's rows have changed"),
        }
        self.send_without_lease(incoming.conn, PeerMessage::Vote { txn, yes: false });
        Ok(())
    }

    fn try_prepare(&mut self, txn: TxnId, incoming: &Incoming, remote: &mut RemoteRows) -> Step<()> {
        self.admit()?;
        if incoming.part.writes.keys().any(|key| matches!(key, Key::Entry(..))) {
            self.reopen_for_migration();
        }
        let mut view = self.view(None, remote);
        view.budget.allow_repetition();
        if let Some(resource) = find_changed_read(&mut view, &incoming.part)? {
            drop(view);
            self.txns.priorities.lost(resource, incoming.born, self.now.instant, self.db.submitted());
            return Err(Stop::Retry);
        }
        stage(&mut view, &incoming.part)?;
        let acknowledged_durably = counts_a_popular_file(&mut view, &incoming.part)?;
        let mut plan: Plan = view.plan;
        let locks = plan.locks();
        if let Some(resource) =
            self.locks.gated(locks.iter().map(|&(resource, _)| resource), self.now.instant)
        {
            return Err(Wait::Unlock(resource).into());
        }
        self.give_way(&plan, Some(incoming.born))?;
        self.clear_caches(&plan, None, false)?;
        for key in incoming.part.reads.keys() {
            if self.txns.priorities.won(key.resource(), incoming.born) {
                self.tasks.wake(Wait::Unlock(key.resource()));
            }
        }

        self.update_write_grants(None, &mut plan);
        self.locks.take((incoming.born, txn), &locks);
        let part = Part { reads: Default::default(), ..incoming.part.clone() };
        let prepared = Arc::new(Prepared { born: incoming.born, locks, part, acknowledged_durably });
        plan.edits.push(Edit::Prepare { txn, prepared });
        let seq = self.db.commit([], plan.edits);
        self.send_after(seq, incoming.conn, PeerMessage::Vote { txn, yes: true });
        Ok(())
    }

    pub(crate) fn give_up_slow_prepares(&mut self) {
        let now = self.now.instant;
        let slow = self.txns.incoming.iter().filter(|(_, incoming)| incoming.give_up_at <= now);
        for (txn, conn) in slow.map(|(&txn, incoming)| (txn, incoming.conn)).collect::<Vec<_>>() {
            mark!("rank: a participant runs out of patience");
            self.txns.incoming.remove(&txn);
            self.send_without_lease(conn, PeerMessage::Vote { txn, yes: false });
        }
    }

    pub(super) fn decided(&mut self, txn: TxnId, commit: bool) {
        self.txns.incoming.remove(&txn);
        if commit || self.db.ledger().prepared.contains_key(&txn) {
            self.spawn(Goal::Finish { txn, commit });
        }
    }

    pub(crate) fn finish(&mut self, txn: TxnId, commit: bool) -> Step<()> {
        let prepared = self.db.ledger().prepared.get(&txn).cloned();
        match &prepared {
            Some(prepared) if commit => self.apply(txn, prepared)?,
            // An abort leaves no trace. A commit was finished before, or prepared by a successor that we
            // have not heard of. A record that becomes durable rules out the second.
            _ => _ = self.edit_ledger(Edit::Finish { txn }),
        }
        for locks in prepared.iter().flat_map(|prepared| [prepared.locks.clone(), prepared.doubts()]) {
            locks.iter().for_each(|&(resource, _)| {
                self.undurable.granted(Grant::Unlocked(resource), self.db.submitted())
            });
            self.unlock(txn, &locks);
        }
        if commit && self.is_serving() {
            if prepared.is_some_and(|prepared| !prepared.acknowledged_durably) {
                self.send_to_peer(txn.coordinator, PeerMessage::Applied { txn });
            }
            self.acknowledge(txn);
        } else if commit {
            // The predecessor may still be showing the old counts.
            self.spawn(Goal::Acknowledge(txn));
        }
        Ok(())
    }

    fn apply(&mut self, txn: TxnId, Prepared { part, locks, .. }: &Prepared) -> Step<()> {
        let rows = part.rows(&mut self.db)?;
        self.budget.count(rows.len());
        let edits = [Edit::Finish { txn }, Edit::Inodes { added: part.inodes_added }];
        let seq = self.db.commit(rows, part.tombstones.iter().cloned().map(Edit::Tombstone).chain(edits));
        self.wrote(locks.iter().copied(), seq, None);
        Ok(())
    }

    pub(crate) fn acknowledge(&mut self, txn: TxnId) {
        if let Some(conn) = self.dial_peer(txn.coordinator) {
            self.send_after(self.db.submitted(), conn, PeerMessage::Finished { txn });
        }
    }

    /// Locks again what the predecessor had prepared, before anything is served.
    pub(crate) fn restore_locks(&mut self) {
        for (&txn, prepared) in &self.db.ledger().prepared {
            mark!("rank: inherits a prepared transaction");
            self.locks.take((prepared.born, txn), &prepared.locks);
            self.locks.take((prepared.born, txn), &prepared.doubts());
        }
    }
}

fn counts_a_popular_file(view: &mut View, part: &Part) -> Step<bool> {
    for adjust in &part.adjusts {
        let key = Key::Counts(adjust.ino);
        let is_directory = view.scope(&key)? == Some(adjust.ino);
        if view.peek::<StoredCounts>(view.rank, &key)?.is_some_and(|it| it.is_of_a_popular_file(is_directory))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Claims the rows that the coordinator has read, up to the first that is no longer as it was.
fn find_changed_read(view: &mut View, part: &Part) -> Step<Option<Resource>> {
    // Many inodes arrive at once in a migration, and each is looked for first.
    for key in part.writes.keys().filter(|key| matches!(key, Key::Inode(_))) {
        view.prefetch(view.rank, key.clone());
    }
    for (key, expected) in &part.reads {
        if view.get_raw(view.rank, key.clone())? != *expected {
            return Ok(Some(key.resource()));
        }
    }
    Ok(None)
}

/// Goes through the part's changes as if the operation ran here, which claims all that it touches.
fn stage(view: &mut View, part: &Part) -> Step<()> {
    let rank = view.rank;
    if view.closed && !part.changes_nothing() {
        return Err(Stop::Retry);
    }
    for key in part.writes.keys() {
        // A file that has left in steps must not come back among the rows that it left behind.
        if let (&Key::Inode(ino), Some(Service::Draining { .. })) = (key, view.map.service(rank))
            && view.scope(key)?.is_none()
            && view.peek_raw(rank, &Key::Sweep(ino))?.is_some()
        {
            return Err(Stop::Retry);
        }
    }
    for adjust in &part.adjusts {
        let counts = view.peek::<StoredCounts>(rank, &Key::Counts(adjust.ino))?.map(Counts::from);
        if counts.is_none_or(|counts| counts.links == 0 && adjust.links > 0) {
            return Err(Stop::Retry);
        }
        view.adjust(rank, *adjust)?;
    }
    part.writes.iter().try_for_each(|(key, value)| view.write_one(rank, key.clone(), value.clone()))?;
    shadows::require_parents(view)
}
