//! A rank that holds some of a transaction's rows.

use std::{sync::Arc, time::Duration};

use rankfs_database::Value;
use rankfs_namespace::{
    Mode, Part, Pending, RemoteRows, Step, Stop, View,
    rows::{self, Key, Place, Purge, StoredCounts},
    shadows,
};
use rankfs_proto::{
    Counts, Ino, Instant, Resource, Timestamp, TxnId, control::Service, machine::Conn, mark, probe::Breach,
};
use xxhash_rust::xxh3::xxh3_64;

use super::{PeerMessage, Seniority, Transactions, early};
use crate::{
    callers::Callers,
    coherence::{Cause, Coherence},
    context::Context,
    host::{Actor, operate},
    ledger::{Edit, Edits, Prepared, QuotaEdit, Share},
    quarantine::OneRequest,
    tasks::{Goal, Interrupt, Progress, Wait},
};

/// The coordinator holds its own locks meanwhile, so a participant that must wait longer votes no.
const PATIENCE: Duration = Duration::from_millis(100);

pub struct Incoming {
    conn: Conn,
    born: Timestamp,
    share: Share,
    is_of_names: bool,
    arrived: Instant,
    give_up_at: Instant,
}

/// What a successor must lock besides.
fn doubts(prepared: &Prepared) -> Vec<(Resource, Mode)> {
    let adjusts = prepared.share.part.adjusts.iter().filter(|_| !prepared.acknowledged_durably);
    adjusts.map(|adjust| Pending::MaybeAnswered.lock(adjust.ino)).collect()
}

impl Incoming {
    pub fn new(cx: &Context, conn: Conn, born: Timestamp, share: Share, is_of_names: bool) -> Incoming {
        Incoming {
            conn,
            born,
            share,
            is_of_names,
            arrived: cx.now.instant,
            give_up_at: cx.now.instant + PATIENCE,
        }
    }
}

impl Transactions {
    /// Whether the transaction, which waits to be prepared, gives this rank names to keep.
    pub fn brings_names(&self, txn: TxnId) -> bool {
        self.incoming
            .get(&txn)
            .is_some_and(|it| it.share.part.writes.keys().any(|key| matches!(key, Key::Entry(..))))
    }

    /// Whether it only has stubs expire, or notes their release.
    pub fn is_about_stubs(&self, txn: TxnId) -> bool {
        let is_expiring = |value: &Option<Value>| {
            matches!(value.as_deref().and_then(rows::decode), Some(Place::Moved { expires: Some(_), .. }))
        };
        self.incoming.get(&txn).is_some_and(|Incoming { share: Share { part, tombstones }, .. }| {
            tombstones.is_empty()
                && part.adjusts.is_empty()
                && part.purges.iter().all(|purge| matches!(purge, Purge::Stub(..)))
                && part.writes.iter().all(|(key, value)| matches!(key, Key::Inode(_)) && is_expiring(value))
        })
    }

    pub fn name_of_incoming(&self, txn: TxnId) -> Option<OneRequest> {
        let birth = xxh3_64(&rows::encode(&self.incoming.get(&txn)?.born));
        Some(OneRequest::Transaction { coordinator: txn.coordinator, birth })
    }

    /// A rank that is `closed` takes on nothing new.
    pub fn prepare(
        &mut self,
        (cx, coherence, callers): (&mut Context, &mut Coherence, &mut Callers),
        txn: TxnId,
        closed: bool,
    ) -> Progress<()> {
        let Some(mut incoming) = self.incoming.remove(&txn) else { return Ok(()) };
        match self.try_prepare((cx, coherence, callers), txn, &incoming, closed) {
            Ok(()) => return Ok(()),
            Err(Interrupt::Wait(Wait::Unlock(resource)))
                if self.locks.has_older_holder(resource, (incoming.born, txn)) =>
            {
                mark!("rank: a younger transaction gives way");
                // While a line lasts, the lock is hardly ever free for anybody else.
                if self.priorities.has_line(resource) {
                    self.priorities.lost(cx, resource, incoming.born, incoming.conn);
                }
            }
            Err(Interrupt::Wait(wait)) => {
                // Reading blocks is progress, and another attempt might have to read them all again.
                incoming.give_up_at = match wait {
                    Wait::Block(_) => Instant::NEVER,
                    // It has closed the gate, and would lose its place if it gave up before the holders could leave.
                    Wait::Unlock(resource) if self.locks.time_to_leave(resource) > PATIENCE => {
                        incoming.arrived + self.locks.time_to_leave(resource)
                    }
                    _ => incoming.give_up_at.min(cx.now.instant + PATIENCE),
                };
                self.incoming.insert(txn, incoming);
                return Err(wait.into());
            }
            Err(Interrupt::Stop(Stop::Damaged)) => {
                cx.send_without_lease(incoming.conn, PeerMessage::DamagedShare { txn });
                return Ok(());
            }
            Err(_) => mark!("rank: a transaction's rows have changed"),
        }
        cx.send_without_lease(incoming.conn, PeerMessage::Vote { txn, yes: false });
        self.priorities.call(cx);
        Ok(())
    }

    fn try_prepare(
        &mut self,
        (cx, coherence, callers): (&mut Context, &mut Coherence, &mut Callers),
        txn: TxnId,
        incoming: &Incoming,
        closed: bool,
    ) -> Progress<()> {
        if cx.is_paused {
            // The coordinator is about to pause too, and cannot make its cut while it waits for this vote.
            return Err(Stop::Retry.into());
        }
        cx.admit()?;
        let Share { part, tombstones } = &incoming.share;
        let mut changed = None;
        let (staged, plan) = operate(
            (cx, coherence, &self.locks),
            Actor::Session(early::author_of(part)),
            &mut RemoteRows::default(),
            |view| {
                view.budget.allow_repetition();
                changed = find_changed_read(view, part)?;
                if changed.is_some() || (closed && !(part.changes_nothing() && tombstones.is_empty())) {
                    return Err(Stop::Retry);
                }
                view.overlook_other_links(part)?;
                stage(view, part)?;
                counts_a_popular_file(view, part)
            },
        );
        if let Some(resource) = changed {
            self.priorities.lost(cx, resource, incoming.born, incoming.conn);
        }
        let acknowledged_durably = staged?;
        let locks = plan.locks();
        if let Some(resource) = self.locks.gated(locks.iter().map(|&(resource, _)| resource), cx.now.instant)
        {
            return Err(Wait::Unlock(resource).into());
        }
        self.give_way(&plan, Seniority::Transaction(incoming.born))?;
        if part.reads.keys().any(|key| self.priorities.is_held_for(key.resource(), incoming.born)) {
            callers.overtake(cx, &plan);
        }
        callers.give_way(cx, incoming.arrived, &plan)?;
        let revoked = coherence.clear_caches(cx, &plan, None, false, &[]);
        let cause = if may_alter_contents(part) { Cause::Transaction } else { Cause::Upkeep };
        coherence.recall_pages(cx, &plan, cause, revoked)?;
        part.reads.keys().for_each(|key| self.priorities.won(cx, key.resource(), incoming.born));
        self.priorities.call(cx);

        self.locks.take((incoming.born, txn), &locks, cx.now.instant);
        let share = Share {
            part: Part { reads: Default::default(), ..part.clone() },
            tombstones: tombstones.clone(),
        };
        let prepared = Arc::new(Prepared { born: incoming.born, locks, share, acknowledged_durably });
        if let Some(intents) =
            incoming.is_of_names.then(|| early::intents_for(part, &plan, acknowledged_durably)).flatten()
        {
            self.early.earn_intents(cx, txn, intents);
        }
        self.vote_yes((cx, coherence), (txn, incoming.conn), &plan, prepared);
        Ok(())
    }

    pub fn give_up_slow_prepares(&mut self, cx: &mut Context) {
        let now = cx.now.instant;
        let slow = self.incoming.iter().filter(|(_, incoming)| incoming.give_up_at <= now);
        for (txn, conn) in slow.map(|(&txn, incoming)| (txn, incoming.conn)).collect::<Vec<_>>() {
            mark!("rank: a participant runs out of patience");
            self.incoming.remove(&txn);
            cx.send_without_lease(conn, PeerMessage::Vote { txn, yes: false });
        }
    }

    pub(super) fn decided(&mut self, cx: &mut Context, txn: TxnId, commit: bool) {
        self.incoming.remove(&txn);
        if commit || cx.db.ledger().prepared.contains_key(&txn) {
            cx.spawn(Goal::Finish { txn, commit });
        }
    }

    pub fn finish(
        &mut self,
        cx: &mut Context,
        coherence: &mut Coherence,
        txn: TxnId,
        commit: bool,
        serving: bool,
    ) -> Progress<()> {
        let prepared = cx.db.ledger().prepared.get(&txn).cloned();
        let is_covered = self.early.is_covered(cx, txn);
        match &prepared {
            Some(prepared) if commit => self.apply((cx, coherence), txn, prepared, is_covered)?,
            // Its share may be among the replays. The coordinator will say it again.
            None if commit && early::is_owed(cx, txn.coordinator) => return Ok(()),
            // An abort leaves no trace. A commit was finished before, or prepared by a successor that we
            // have not heard of. A record that becomes durable rules out the second.
            _ => _ = cx.edit_ledger(Edit::Finish { txn }),
        }
        for locks in prepared.iter().flat_map(|prepared| [prepared.locks.clone(), doubts(prepared)]) {
            locks.iter().for_each(|&(resource, _)| coherence.unlocked(resource, cx.db.submitted()));
            let written = locks.iter().filter(|(_, mode)| *mode == Mode::Exclusive);
            written.for_each(|&(resource, _)| self.priorities.note_unlock(cx, resource));
            self.unlock(cx, txn, &locks);
        }
        self.early.note_finished(txn);
        if commit && serving {
            if prepared.is_some_and(|prepared| !prepared.acknowledged_durably) {
                self.send_to_peer(cx, txn.coordinator, PeerMessage::Applied { txn });
            }
            self.acknowledge(cx, txn);
        } else if commit {
            // The predecessor may still be showing the old counts.
            cx.spawn(Goal::Acknowledge(txn));
        }
        Ok(())
    }

    fn apply(
        &mut self,
        (cx, coherence): (&mut Context, &mut Coherence),
        txn: TxnId,
        Prepared { share: Share { part, tombstones }, locks, .. }: &Prepared,
        is_covered: bool,
    ) -> Progress<()> {
        let mut edits = Edits::from_iter([Edit::Finish { txn }, Edit::Inodes { added: part.inodes_added }]);
        let rows = cx.rows_for(part, &mut edits)?;
        cx.budget.count(rows.len());
        if Breach::UnchargedShare.planted() {
            edits.retain(|edit| !matches!(edit, Edit::Quota(QuotaEdit::Charge(_))));
        }
        edits.extend((!tombstones.is_empty()).then_some(Edit::Departure(cx.now.wall)));
        let seq = cx.db.commit(rows, tombstones.iter().cloned().map(Edit::Tombstone).chain(edits));
        coherence.arrivals.note(cx.now.instant, part);
        for &lock @ (resource, mode) in locks {
            let author = (is_covered && mode == Mode::Adjusting).then(|| early::author_of(part));
            // Its rows may come from a rank that has shown them until now.
            coherence.looks.note(resource, None, cx.now.instant);
            coherence.wrote(cx.now.instant, [lock].into_iter(), seq, author);
        }
        Ok(())
    }

    pub fn acknowledge(&mut self, cx: &mut Context, txn: TxnId) {
        self.send_when_durable(cx, txn.coordinator, PeerMessage::Finished { txn });
    }

    /// Locks again what the predecessor had prepared, before anything is served.
    pub fn restore_locks(&mut self, cx: &mut Context) {
        for (&txn, prepared) in &cx.db.ledger().prepared {
            mark!("rank: inherits a prepared transaction");
            self.lock_again(cx.now.instant, txn, prepared);
        }
    }

    pub(super) fn lock_again(&mut self, now: Instant, txn: TxnId, prepared: &Prepared) {
        self.locks.take((prepared.born, txn), &prepared.locks, now);
        self.locks.take((prepared.born, txn), &doubts(prepared), now);
    }
}

/// Also says whether they are a directory's. Of those a share asks nothing that others' new names could change.
fn counts_of(view: &mut View, ino: Ino) -> Step<(Option<StoredCounts>, bool)> {
    let (key, depended_on) = (Key::Counts(ino), view.plan.depends_on);
    let (counts, is_directory) = (view.peek(view.rank, &key)?, view.scope(&key)? == Some(ino));
    if is_directory {
        view.plan.depends_on = depended_on;
    }
    Ok((counts, is_directory))
}

fn counts_a_popular_file(view: &mut View, part: &Part) -> Step<bool> {
    for adjust in &part.adjusts {
        if let (Some(counts), is_directory) = counts_of(view, adjust.ino)?
            && counts.is_of_a_popular_file(is_directory)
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
        let counts = counts_of(view, adjust.ino)?.0.map(Counts::from);
        if counts.is_none_or(|counts| counts.links == 0 && adjust.links > 0)
            && !view.local(adjust.ino)?.is_some_and(|file| file.core().is_unnamed())
        {
            return Err(Stop::Retry);
        }
        view.adjust(rank, *adjust)?;
    }
    part.writes.iter().try_for_each(|(key, value)| view.write_one(rank, key.clone(), value.clone()))?;
    shadows::require_parents(view)
}

/// A share does not say what it is for. But a rename or a link leaves each file's version and size as it has read them.
fn may_alter_contents(part: &Part) -> bool {
    let contents = |row: Option<&[u8]>| match rows::decode(row?)? {
        Place::Here(inode) => Some((inode.core.version, inode.core.size)),
        Place::Moved { .. } => None,
    };
    let mut inodes = part.writes.iter().filter(|(key, _)| matches!(key, Key::Inode(_)));
    inodes.any(|(key, new)| {
        contents(new.as_deref()) != contents(part.reads.get(key).and_then(Option::as_deref))
    })
}
