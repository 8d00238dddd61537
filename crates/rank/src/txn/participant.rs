//! A rank that holds some of a transaction's rows.

use std::{sync::Arc, time::Duration};

use rankfs_proto::{Counts, Ino, Instant, Timestamp, Topic, machine::Conn, mark};
use serde::{Deserialize, Serialize};

use super::{PeerMessage, TxnId};
use crate::{
    Rank,
    ledger::Note,
    namespace::{Adjust, Mode, Part, Plan, RemoteRows, Step, Stop, View},
    rows::{Key, StoredCounts},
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
    locks: Vec<(Topic, Mode)>,
    on_commit: Part,
    /// Counts were adjusted with the vote, so that nobody has to wait to read them.
    on_abort: Part,
}

impl Prepared {
    /// How many of an inode's links an abort would take back.
    pub fn links_added(&self, ino: Ino) -> i64 {
        let undone = self.on_abort.adjusts.iter().filter(|adjust| adjust.ino == ino && adjust.links < 0);
        undone.map(|adjust| -i64::from(adjust.links)).sum()
    }
}

impl Rank {
    pub(super) fn accept_prepare(&mut self, conn: Conn, txn: TxnId, born: Timestamp, part: Part) {
        self.txns
            .incoming
            .insert(txn, Incoming { conn, born, part, give_up_at: self.now.instant + PATIENCE });
        self.spawn(Goal::Prepare(txn));
    }

    pub(crate) fn prepare(&mut self, txn: TxnId, remote: &mut RemoteRows) -> Step<()> {
        let Some(mut incoming) = self.txns.incoming.remove(&txn) else { return Ok(()) };
        match self.try_prepare(txn, &incoming, remote) {
            Ok(()) => return Ok(()),
            Err(Stop::Wait(Wait::Unlock(topic)))
                if self.locks.has_older_holder(topic, (incoming.born, txn)) =>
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
        self.send(incoming.conn, PeerMessage::Vote { txn, yes: false });
        Ok(())
    }

    fn try_prepare(&mut self, txn: TxnId, incoming: &Incoming, remote: &mut RemoteRows) -> Step<()> {
        self.admit()?;
        if incoming.part.writes.keys().any(|key| matches!(key, Key::Entry(..))) {
            self.reopen_for_migration();
        }
        let mut view = self.view(None, remote);
        stage(&mut view, &incoming.part)?;
        let mut plan: Plan = view.plan;
        let locks = plan.locks();
        if let Some(topic) = self.locks.gated(locks.iter().map(|&(topic, _)| topic), self.now.instant) {
            return Err(Wait::Unlock(topic).into());
        }
        self.clear_caches(&plan, None, false)?;
        // Times cannot be taken back. They can wait for the outcome if readers have to, for the inode's lock.
        let can_wait = |adjust: &Adjust| {
            (adjust.links, adjust.entries) == (0, 0)
                && incoming.part.writes.contains_key(&Key::Inode(adjust.ino))
        };
        let (later, adjusts) = incoming.part.adjusts.iter().copied().partition(can_wait);
        let now = Part { adjusts, ..Part::default() };
        let rows = now.rows(&mut self.db)?;

        self.update_write_grants(None, &mut plan);
        self.locks.take((incoming.born, txn), &locks);
        let on_commit = Part { reads: Default::default(), adjusts: later, ..incoming.part.clone() };
        let on_abort =
            Part { adjusts: now.adjusts.iter().map(|adjust| adjust.undo()).collect(), ..Part::default() };
        let prepared = Arc::new(Prepared { born: incoming.born, locks, on_commit, on_abort });
        plan.notes.push(Note::Prepare { txn, prepared });
        plan.claims.retain(|claim| claim.mode == Mode::Intent);
        let seq = self.record(plan, rows, None);
        self.send_after(seq, incoming.conn, PeerMessage::Vote { txn, yes: true });
        Ok(())
    }

    pub(crate) fn give_up_slow_prepares(&mut self) {
        let now = self.now.instant;
        let slow = self.txns.incoming.iter().filter(|(_, incoming)| incoming.give_up_at <= now);
        for (txn, conn) in slow.map(|(&txn, incoming)| (txn, incoming.conn)).collect::<Vec<_>>() {
            mark!("rank: a participant runs out of patience");
            self.txns.incoming.remove(&txn);
            self.send(conn, PeerMessage::Vote { txn, yes: false });
        }
    }

    pub(super) fn decided(&mut self, txn: TxnId, commit: bool) {
        self.txns.incoming.remove(&txn);
        if commit || self.db.ledger().prepared.contains_key(&txn) {
            self.spawn(Goal::Finish { txn, commit });
        }
    }

    pub(crate) fn finish(&mut self, txn: TxnId, commit: bool) -> Step<()> {
        let seq = match self.db.ledger().prepared.get(&txn).cloned() {
            Some(prepared) => {
                let part = if commit { &prepared.on_commit } else { &prepared.on_abort };
                let rows = part.rows(&mut self.db)?;
                let notes = [Note::Finish { txn }, Note::Inodes { added: part.inodes_added }];
                let seq =
                    self.db.commit(rows, part.tombstones.iter().cloned().map(Note::Tombstone).chain(notes));
                self.wrote(prepared.locks.iter().copied(), seq, None);
                self.locks.release(txn, &prepared.locks, |topic| self.tasks.wake(Wait::Unlock(topic)));
                seq
            }
            // Finished before, or prepared by a successor that we have not heard of. A record that
            // becomes durable rules out the second.
            None => self.note(Note::Finish { txn }),
        };
        if commit && let Some(conn) = self.dial_peer(txn.coordinator) {
            self.send_after(seq, conn, PeerMessage::Finished { txn });
        }
        Ok(())
    }

    /// Locks again what the predecessor had prepared, before anything is served.
    pub(crate) fn restore_locks(&mut self) {
        for (&txn, prepared) in &self.db.ledger().prepared {
            mark!("rank: inherits a prepared transaction");
            self.locks.take((prepared.born, txn), &prepared.locks);
        }
    }
}

/// Goes through the part as if the operation ran here, which claims all that it touches.
fn stage(view: &mut View, part: &Part) -> Step<()> {
    let rank = view.rank;
    if view.closed && !part.changes_nothing() {
        return Err(Stop::Retry);
    }
    // Many inodes arrive at once in a migration, and each is looked for first.
    for key in part.writes.keys().filter(|key| matches!(key, Key::Inode(_))) {
        view.prefetch(rank, key.clone());
    }
    for (key, expected) in &part.reads {
        if view.get_raw(rank, key.clone())? != *expected {
            return Err(Stop::Retry);
        }
    }
    for adjust in &part.adjusts {
        let counts = view.peek::<StoredCounts>(rank, &Key::Counts(adjust.ino))?.map(Counts::from);
        if counts.is_none_or(|counts| counts.links.cast_signed() <= 0 && adjust.links > 0) {
            return Err(Stop::Retry);
        }
        view.adjust(rank, *adjust)?;
    }
    part.writes.iter().try_for_each(|(key, value)| view.write(rank, key.clone(), value.clone()))
}
