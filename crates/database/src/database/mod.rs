//! The holder's side: reads, commits, and the jobs that keep the journal short.

mod checkpoint;
mod compaction;
mod garbage;
mod ingest;
mod publish;
mod read;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use checkpoint::{Checkpoints, Written};
use compaction::Compaction;
use garbage::Garbage;
pub use ingest::{Loaded, Loader, Reservation};
use publish::Publisher;
use rankfs_proto::{
    Instant,
    machine::Job,
    mark,
    time::{HOLDER_LEASE, outwait},
};
use rankfs_store::Guard;

use crate::{
    Done, Halt, Key, Ledger, Seq, Tuning, Value,
    failure::{Backoff, Failure, Fallible, SHORT_PAUSE},
    format::{filter::Hashed, row::Row},
    journal::{
        Chain, Writer,
        frame::{self, Handover},
    },
    manifest::Checkpoint,
    memory::{Frozen, Memtable, Packed, RowCache},
    objects::{Id, Object, Objects},
    rows::Rows,
    table::{Cold, Fetched, Layer, MAX_LAYERS},
    work::{Jobs, Outcome, Owner},
};

const MAX_UNPACKED_MEMTABLES: usize = 4;
/// An append that takes longer than this is reported as trouble.
const SLOW_APPEND: Duration = Duration::from_secs(1);

pub struct Database<L: Ledger> {
    objects: Objects,
    tuning: Tuning,
    owner: Owner,
    ledger: L,
    row_cache: RowCache,
    memtable: Memtable,
    rows: Rows,
    journal: Writer,
    checkpoints: Checkpoints,
    compactions: Vec<Compaction>,
    /// Layers that loaders are writing, and when each reservation lapses.
    loading: BTreeMap<Id, Instant>,
    publisher: Publisher,
    garbage: Garbage,
    /// Of the layer or ledger that was begun last.
    last_id: Id,
    sealed_at: Option<Instant>,
    handing_over: bool,
    backoffs: [Backoff; 3],
    last_poll: Instant,
    halt: Option<Halt>,
}

/// Kinds of work that fail and retry apart, so that a full store does not hold up reads.
#[derive(Clone, Copy)]
enum Lane {
    Append,
    Fetch,
    Upkeep,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sizes {
    /// What a cold successor would have to replay.
    pub journal_bytes: u64,
    pub table_bytes: u64,
    pub cache_bytes: u64,
}

/// What a completed takeover has found.
pub struct Inheritance<L: Ledger> {
    pub objects: Objects,
    pub tuning: Tuning,
    pub rows: Rows,
    /// Empty.
    pub row_cache: RowCache,
    pub ledger: L,
    pub chain: Chain<L::Note>,
    pub checkpoint: Checkpoint,
    /// The manifest's.
    pub guard: Guard,
    /// The last name of a segment that the takeover may have tried to create.
    pub claim: Id,
}

pub enum Finished {
    Append(Fallible<()>),
    Spare(Fallible<()>),
    Fetched(Fetched),
    Packed(Packed),
    Checkpoint(Fallible<Written>),
    Compaction(Id, Fallible<Option<Layer>>),
    Manifest(Fallible<()>),
    Deletion(Fallible<()>),
    Listing(Fallible<Vec<Object>>),
}

impl<L: Ledger> From<Finished> for Outcome<L> {
    fn from(finished: Finished) -> Outcome<L> {
        Outcome::Database(finished)
    }
}

impl<L: Ledger> Database<L> {
    pub(crate) fn new(inherited: Inheritance<L>) -> Self {
        let Inheritance { objects, tuning, rows, row_cache, ledger, chain, checkpoint, guard, claim } =
            inherited;
        let (at, end) = (chain.at, chain.end.expect("the journal's end was sealed"));
        let torn = at.offset < end.offset;
        if torn {
            let segment = objects.name(Object::Segment(at.segment));
            tracing::warn!(
                "cutting a torn or abandoned tail of {} bytes from {segment} at offset {}",
                end.offset - at.offset,
                at.offset
            );
        }
        let no_lease = !torn
            && (at.volume == 0
                || chain.label.is_some_and(|label| label.handover == Some(Handover::NoLeaseLeft)));
        Database {
            owner: Owner::default(),
            ledger,
            row_cache,
            memtable: Memtable::with_room(tuning.memtable_bytes),
            rows,
            journal: Writer::new(objects.clone(), claim, at, end, chain.segments, tuning.segment_bytes),
            checkpoints: Checkpoints::new(checkpoint, at),
            compactions: Vec::new(),
            loading: BTreeMap::new(),
            publisher: Publisher::new(guard, end.sealed_at + tuning.tidy_after),
            garbage: Garbage::new(end.sealed_at + tuning.tidy_after),
            last_id: Id { epoch: guard.epoch, number: 0 },
            sealed_at: (!no_lease).then_some(end.sealed_at),
            handing_over: false,
            backoffs: Default::default(),
            last_poll: end.sealed_at,
            halt: None,
            objects,
            tuning,
        }
    }

    /// One atomic record, applied to the rows and the ledger at once. The caller heeds [`throttled`](Self::throttled).
    pub fn commit(
        &mut self,
        rows: impl IntoIterator<Item = (Key, Option<Value>)>,
        notes: impl IntoIterator<Item = L::Note>,
    ) -> Seq {
        let seq = self.commit_unhurried(rows, notes);
        self.hurry(seq);
        seq
    }

    /// Says that somebody waits for this record to be durable.
    pub fn hurry(&mut self, seq: Seq) {
        self.journal.awaited = self.journal.awaited.max(seq);
    }

    /// Like [`commit`](Self::commit), but the record may wait a few milliseconds to share an append.
    pub fn commit_unhurried(
        &mut self,
        rows: impl IntoIterator<Item = (Key, Option<Value>)>,
        notes: impl IntoIterator<Item = L::Note>,
    ) -> Seq {
        for (key, value) in rows {
            let (hashed, value) = (Hashed::new(&key), value.as_deref());
            frame::put_row(&mut self.journal.unsent, Row { key: &key, value });
            self.memtable.insert(hashed, value, self.row_cache.knows_absent(hashed));
            self.row_cache.set(hashed, value);
        }
        for note in notes {
            frame::put_note(&mut self.journal.unsent, &note);
            self.ledger.apply(note);
        }
        frame::end_record(&mut self.journal.unsent);
        self.journal.submitted += 1;
        if self.memtable.bytes() >= self.tuning.memtable_bytes {
            self.freeze_memtable();
        }
        self.journal.submitted
    }

    pub fn ledger(&self) -> &L {
        &self.ledger
    }

    pub fn submitted(&self) -> Seq {
        self.journal.submitted
    }

    pub fn durable(&self) -> Seq {
        self.journal.durable.seq
    }

    /// It lies in the past until the first append is back, and from the moment of a handover or a halt.
    pub fn lease_end(&self) -> Instant {
        if self.handing_over || self.halt.is_some() { Instant(0) } else { self.journal.lease_end }
    }

    /// Any predecessor's lease began before this. `None` if the rank is new, or was handed over.
    pub fn sealed_at(&self) -> Option<Instant> {
        self.sealed_at
    }

    /// Too much is unsent, unflushed or uncompacted: admit no new changes.
    pub fn throttled(&self) -> bool {
        self.journal.unsent.len() >= self.tuning.unsent_bytes
            || self.owes_too_much()
            || self.rows.tables.layers.len() >= MAX_LAYERS
            || self.rows.recent.unpacked() >= MAX_UNPACKED_MEMTABLES
    }

    /// What it keeps retrying in spite of.
    pub fn trouble(&self) -> Option<String> {
        let waited = self.journal.waiting_since().map(|since| self.last_poll - since);
        let slow = waited.filter(|waited| *waited >= SLOW_APPEND).map(|waited| {
            format!("the object store has not answered a journal append for {} s", waited.as_secs())
        });
        let error = self.backoffs.iter().find_map(|backoff| backoff.fresh_error(self.last_poll, SLOW_APPEND));
        error.map(ToString::to_string).or(slow)
    }

    /// Ends the lease now, journals all that was committed and a handover, and then halts.
    pub fn hand_over(&mut self) {
        self.handing_over = true;
    }

    /// Evicts nothing that is in use until this piece has come. For an operation that keeps missing: a try
    /// that stops early does not touch the blocks that an earlier one went on to read.
    pub fn insist(&mut self, cold: Cold) {
        self.rows.fetcher.insist(cold, self.rows.tables.tick);
    }

    /// Every [`Cold`] that was handed out comes back here.
    pub fn take_warmed(&mut self) -> Vec<Cold> {
        self.rows.fetcher.take_warmed()
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.halt.as_ref()
    }

    pub fn sizes(&self) -> Sizes {
        Sizes {
            journal_bytes: self.debt(),
            table_bytes: self.rows.tables.layers.iter().map(|layer| layer.stored.bytes).sum(),
            cache_bytes: self.rows.tables.cached_bytes() as u64,
        }
    }

    /// Starts the next group commit, and whatever else is due.
    pub fn poll(&mut self, now: Instant, out: &mut Vec<Job<Done<L>>>) -> Instant {
        if self.halt.is_some() {
            return Instant::NEVER;
        }
        self.last_poll = now;
        let jobs = &mut Jobs { owner: self.owner.clone(), out };
        let pauses = self.backoffs.each_ref().map(|backoff| backoff.pending(now));
        let upkeep = pauses[Lane::Upkeep as usize].is_none() && !self.handing_over;
        if pauses[Lane::Append as usize].is_none() {
            let framed = self.journal.frame(now, self.publisher.guard.position, self.handover(now));
            jobs.run(self.journal.send(), Finished::Append);
            if framed && upkeep {
                self.begin_checkpoint(jobs);
            }
        }
        let had_warmed = self.rows.fetcher.has_warmed();
        if pauses[Lane::Fetch as usize].is_none() {
            let (Rows { fetcher, tables, .. }, epoch) = (&mut self.rows, Some(self.last_id.epoch));
            while let Some(job) = fetcher.next_job(tables, &self.objects, epoch) {
                jobs.run(job, Finished::Fetched);
            }
        }
        if upkeep {
            jobs.run(self.journal.create_spare(), Finished::Spare);
            self.begin_compaction(jobs);
            self.publish(now, jobs);
            self.lapse_reservations(now);
            self.collect_garbage(now, jobs);
        }
        jobs.run(self.rows.recent.pack(&self.tuning), Finished::Packed);
        jobs.empty(&mut self.rows.trash);
        self.rows.tables.maintain(now, self.rows.fetcher.oldest_awaited());
        // A piece can turn out to need no read, and then no job comes back to say so.
        let newly_warmed = (self.rows.fetcher.has_warmed() && !had_warmed).then_some(now);
        let timers = pauses.into_iter().chain([newly_warmed]).flatten();
        timers.fold(self.journal.wake().min(now + SLOW_APPEND), Instant::min)
    }

    pub fn finish(&mut self, now: Instant, done: Done<L>) {
        let Some(Outcome::Database(finished)) = self.owner.accept(done) else { return };
        if self.halt.is_some() {
            return;
        }
        let (lane, result) = match finished {
            Finished::Packed(packed) => return self.rows.recent.packed(packed, &mut self.rows.trash),
            Finished::Append(result) => (Lane::Append, self.appended(result)),
            Finished::Fetched(fetched) => {
                self.publisher.cache_changed = true;
                (Lane::Fetch, self.rows.fetcher.fetched(fetched, &mut self.rows.tables))
            }
            Finished::Spare(result) => (Lane::Upkeep, self.journal.spare_created(result)),
            Finished::Checkpoint(result) => (Lane::Upkeep, self.checkpoint_written(result)),
            Finished::Compaction(id, result) => (Lane::Upkeep, self.compacted(id, result)),
            Finished::Manifest(result) => (Lane::Upkeep, self.published(result)),
            Finished::Deletion(result) => (Lane::Upkeep, self.garbage.deleted(result)),
            Finished::Listing(result) => (Lane::Upkeep, self.listed(result)),
        };
        match result {
            Ok(()) => self.backoffs[lane as usize].succeed(),
            Err(failure) => self.fail(now, lane, failure),
        }
    }

    fn handover(&self, now: Instant) -> Option<Handover> {
        let outwaited = self.sealed_at.is_none_or(|sealed| now >= sealed + outwait(HOLDER_LEASE));
        self.handing_over.then_some(if outwaited {
            Handover::NoLeaseLeft
        } else {
            Handover::OlderLeaseMayRun
        })
    }

    fn appended(&mut self, result: Fallible<()>) -> Fallible<()> {
        if self.journal.sent(result)? {
            self.halt = Some(Halt::HandedOver);
        }
        self.install_checkpoint();
        Ok(())
    }

    fn fail(&mut self, now: Instant, lane: Lane, failure: Failure) {
        match (failure, lane) {
            (Failure::Store(error), Lane::Upkeep) => {
                self.garbage.suspect_leak(now + self.tuning.tidy_after);
                self.backoffs[lane as usize].fail(now + self.tuning.retry_after, error);
            }
            (Failure::Store(error), _) => self.backoffs[lane as usize].fail(now + SHORT_PAUSE, error),
            (Failure::Fenced, _) => {
                mark!("database: a holder found itself fenced");
                self.halt = Some(Halt::Fenced);
            }
            (damage, _) => self.halt = Some(Halt::Damaged(damage.to_string())),
        }
    }

    fn freeze_memtable(&mut self) {
        if self.memtable.bytes() > 0 {
            self.memtable.sort();
            let full = std::mem::replace(&mut self.memtable, Memtable::with_room(self.tuning.memtable_bytes));
            self.rows.recent.push(Frozen::Memtable(Arc::new(full)), self.journal.submitted);
        }
    }

    fn new_id(&mut self) -> Id {
        self.last_id = self.last_id.next();
        self.last_id
    }
}
