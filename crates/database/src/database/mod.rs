//! The holder's side: reads, commits, and the [`jobs`] that make them durable and keep the journal short.

mod checkpoint;
mod compaction;
mod copies;
mod estates;
mod garbage;
mod ingest;
mod jobs;
mod packs;
mod publish;
mod read;
mod scrub;
mod snapshots;
mod space;
mod throttle;
mod wards;

use std::{collections::BTreeMap, sync::Arc};

use checkpoint::Checkpoints;
use compaction::Compactions;
pub use copies::UnusableTail;
use estates::Estates;
use garbage::Garbage;
pub use ingest::{Loaded, Loader, Reservation};
pub use jobs::Finished;
use jobs::Lane;
pub use packs::ContentsRoom;
use packs::Packs;
use publish::Publisher;
use rankfs_proto::{
    Instant,
    control::Reached,
    time::{HOLDER_LEASE, Latency},
};
use rankfs_store::Guard;
pub use read::Wanted;
use scrub::Scrub;
use snapshots::SnapshotKeeper;
pub use snapshots::{SnapshotReader, SnapshotState};
pub use space::ChangesRoom;
use space::SpaceWatch;
use wards::Wards;

use crate::{
    Cold, Halt, Key, Ledger, Packing, Seq, Tuning, Value,
    bookmark::{self, Bookmark},
    failure::Backoff,
    fences::Fences,
    format::{filter::Hashed, row::Row},
    journal::{Chain, Position, Writer, frame::Handover},
    manifest::Checkpoint,
    memory::{Frozen, Memtable, RowCache},
    objects::{Id, Object, Objects},
    pack::Catalog,
    rows::Rows,
    snapshot::Snapshots,
    table::TableId,
    work::Owner,
};

/// Twice what a rank's budget lets one task write, and well within what the store takes in one append.
const MAX_RECORD_BYTES: usize = 16 << 20;

pub struct Database<L: Ledger> {
    objects: Objects,
    tuning: Tuning,
    owner: Owner,
    ledger: L,
    row_cache: RowCache,
    memtable: Memtable,
    rows: Rows,
    packs: Packs,
    journal: Writer,
    fences: Fences,
    bookmark: Bookmark,
    checkpoints: Checkpoints,
    compactions: Compactions,
    space: SpaceWatch,
    scrub: Scrub,
    snapshots: SnapshotKeeper,
    /// Layers that loaders are writing, and when each reservation lapses.
    loading: BTreeMap<Id, Instant>,
    publisher: Publisher,
    garbage: Garbage,
    wards: Wards,
    estates: Estates,
    /// Of the layer or ledger that was begun last.
    last_id: Id,
    sealed_at: Option<Instant>,
    quiet_since: Option<Instant>,
    handover: Option<Leaving>,
    /// The journal once had this record, by a witness's account.
    witnessed: Seq,
    largest_record: usize,
    rows_written: u64,
    /// One for each lane of jobs.
    backoffs: [Backoff; Lane::ALL.len()],
    throttled_since: Option<Instant>,
    last_poll: Instant,
    halt: Option<Halt>,
}

/// A handover that has begun.
#[derive(Clone, Copy)]
struct Leaving {
    /// The last record that was durable when the lease was given up, and so the last that anybody can have been told of.
    acknowledged: Seq,
    is_journaled: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sizes {
    /// What a cold successor would have to replay.
    pub journal_bytes: u64,
    pub table_bytes: u64,
    /// Of tables and packs together.
    pub cache_bytes: u64,
    pub packs: u64,
    /// The bytes in packs that some table points to, and the rest. A deletion shows once a compaction has met it.
    pub live_pack_bytes: u64,
    pub dead_pack_bytes: u64,
}

/// What a completed takeover has found.
pub struct Inheritance<L: Ledger> {
    pub objects: Objects,
    pub tuning: Tuning,
    pub rows: Rows,
    pub packing: Packing,
    pub catalog: Catalog,
    pub snapshots: Snapshots,
    pub scrubbed: TableId,
    /// Empty.
    pub row_cache: RowCache,
    pub ledger: L,
    pub chain: Chain<L::Edit>,
    pub checkpoint: Checkpoint,
    /// The manifest's, as are the version and the guard.
    pub reached: Position,
    pub version: u64,
    pub guard: Guard,
    pub lacks_spare: bool,
    pub bookmark: bookmark::Guards,
    /// Every fence was sealed by then.
    pub fenced_at: Instant,
    pub quiet_since: Option<Instant>,
    /// The last name of a segment that the takeover may have tried to create.
    pub claim: Id,
}

impl<L: Ledger> Database<L> {
    pub(crate) fn new(inherited: Inheritance<L>) -> Self {
        let Inheritance {
            objects,
            tuning,
            rows,
            packing,
            catalog,
            snapshots,
            scrubbed,
            row_cache,
            ledger,
            chain,
            checkpoint,
            reached,
            version,
            guard,
            lacks_spare,
            bookmark,
            fenced_at,
            quiet_since,
            claim,
        } = inherited;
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
        let abandoned = chain.label.map_or(0, |label| label.abandoned)
            + if end.is_abandoned { end.offset - at.offset } else { 0 };
        let excused = chain.longest_term(checkpoint.position.volume);
        Database {
            witnessed: 0,
            owner: Owner::default(),
            ledger,
            row_cache,
            memtable: Memtable::with_room(tuning.memtable_bytes),
            rows,
            packs: Packs::new(packing, &objects, catalog, &snapshots, &tuning),
            snapshots: SnapshotKeeper::new(snapshots),
            journal: Writer::new(objects.clone(), claim, at, end, chain.segments, abandoned, &tuning),
            fences: Fences::default(),
            bookmark: Bookmark::new(at.seq, bookmark),
            checkpoints: Checkpoints::new(
                checkpoint,
                at,
                excused,
                end.sealed_at + tuning.tidy_after * garbage::ROUTINE_LISTING,
            ),
            compactions: Compactions::default(),
            space: SpaceWatch::default(),
            scrub: Scrub::new(scrubbed, end.sealed_at + tuning.tidy_after),
            loading: BTreeMap::new(),
            publisher: Publisher::new(
                guard,
                version,
                lacks_spare,
                reached,
                end.sealed_at + tuning.tidy_after,
            ),
            garbage: Garbage::new(end.sealed_at + tuning.tidy_after),
            wards: Wards::default(),
            estates: Estates::default(),
            last_id: Id { epoch: guard.epoch, number: 0 },
            quiet_since,
            sealed_at: (!no_lease).then_some(end.sealed_at.max(fenced_at)),
            handover: None,
            largest_record: 0,
            rows_written: 0,
            backoffs: Default::default(),
            throttled_since: None,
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
        edits: impl IntoIterator<Item = L::Edit>,
    ) -> Seq {
        let seq = self.commit_unhurried(rows, edits);
        self.hurry(seq);
        seq
    }

    /// Says that somebody waits for this record to be durable.
    pub fn hurry(&mut self, seq: Seq) {
        self.journal.awaited = self.journal.awaited.max(seq);
    }

    /// Whether every record so far will be sent as soon as it can be.
    pub fn is_hurried(&self) -> bool {
        self.journal.awaited > self.journal.framed.seq
    }

    /// Like [`commit`](Self::commit), but the record may wait a few milliseconds to share an append.
    pub fn commit_unhurried(
        &mut self,
        rows: impl IntoIterator<Item = (Key, Option<Value>)>,
        edits: impl IntoIterator<Item = L::Edit>,
    ) -> Seq {
        let start = self.journal.unsent.bytes();
        for (key, value) in rows {
            self.rows_written += 1;
            let (hashed, value) = (Hashed::new(&key), value.as_deref());
            self.journal.unsent.put_row(Row::new(&key, value));
            // The row cache has no room for long keys, and those of temporary files often are.
            let is_long = key.len() > RowCache::MAX_KEY_BYTES;
            self.memtable.insert(hashed, value, || {
                if is_long { self.rows.knows_absent(hashed) } else { self.row_cache.knows_absent(hashed) }
            });
            self.row_cache.set(hashed, value);
            if value.is_none() && self.rows.sample.has_live(hashed.hash) {
                self.checkpoints.deleted_samples += 1;
                self.checkpoints.due_at =
                    self.checkpoints.due_at.min(self.last_poll + self.tuning.tidy_after);
            }
        }
        for edit in edits {
            self.journal.unsent.put_edit(&edit);
            self.ledger.apply(edit);
        }
        self.journal.unsent.end_record();
        self.largest_record = self.largest_record.max(self.journal.unsent.bytes() - start);
        // Nothing of it has been sent, so a successor finds the journal sound.
        if self.largest_record > MAX_RECORD_BYTES {
            let why = format!("a record of {} bytes was not written: this is a bug", self.largest_record);
            self.halt.get_or_insert(Halt::Damaged(why));
        }
        if self.memtable.bytes() >= self.tuning.memtable_bytes {
            self.freeze_memtable();
        }
        self.journal.unsent.last()
    }

    /// By this holder, deletions included.
    pub fn rows_written(&self) -> u64 {
        self.rows_written
    }

    /// In bytes, of those that this holder has committed.
    pub fn largest_record(&self) -> usize {
        self.largest_record
    }

    pub fn ledger(&self) -> &L {
        &self.ledger
    }

    pub fn submitted(&self) -> Seq {
        self.journal.unsent.last()
    }

    /// The last record that is in the journal, and that the store could not lose unnoticed.
    pub fn durable(&self) -> Seq {
        self.journal.durable.seq.min(self.bookmark.covered)
    }

    pub fn reached(&self) -> Reached {
        Reached { epoch: self.last_id.epoch, seq: self.journal.durable.seq.max(self.witnessed) }
    }

    /// How much of the journal an administrator has given up since its last record. It is not forgotten until another
    /// record is durable, so a new holder's first one should deal with the loss.
    pub fn abandoned_bytes(&self) -> u64 {
        self.journal.abandoned
    }

    /// It lies in the past until the first append and the bookmark's first note are back, and from the moment of a handover or a halt.
    pub fn lease_end(&self) -> Instant {
        if self.handover.is_some() || self.halt.is_some() || !self.bookmark.has_moved {
            Instant(0)
        } else {
            self.journal.lease_end.max(self.fences.lease_end())
        }
    }

    /// When the last append that has succeeded was sent, and how long appends have been taking. Those since the
    /// bookmark became overdue do not count, for they have made nothing durable.
    pub fn appends(&self) -> (Instant, Latency) {
        (self.journal.lease_end.minus(HOLDER_LEASE).min(self.bookmark.overdue_at()), self.journal.latency)
    }

    /// Any predecessor's lease began before this. `None` if the rank is new, or was handed over.
    pub fn sealed_at(&self) -> Option<Instant> {
        self.sealed_at
    }

    /// The same or earlier, if it had been following the rank for long enough to tell.
    pub fn quiet_since(&self) -> Option<Instant> {
        self.quiet_since.or(self.sealed_at)
    }

    /// Ends the lease now, journals all that was committed and a handover, and then halts. Meanwhile it tells the
    /// manifest how far the journal has come, since the whole cluster may be stopping, and then nobody else will know.
    pub fn hand_over(&mut self) {
        self.handover.get_or_insert(Leaving { acknowledged: self.durable(), is_journaled: false });
    }

    /// Evicts nothing that is in use until this piece has come. For an operation that keeps missing: a try
    /// that stops early does not touch the blocks that an earlier one went on to read.
    pub fn insist(&mut self, cold: Cold) {
        self.estates.insist(cold, self.rows.tables.tick);
        match cold {
            Cold::Table(piece) => {
                self.rows.fetcher.waits.insist(piece, self.rows.tables.tick);
                self.snapshots.insist(piece, self.rows.tables.tick);
            }
            Cold::Pack(pages) => self.packs.cache.waits.insist(pages, self.rows.tables.tick),
        }
    }

    /// Every [`Cold`] that was handed out comes back here.
    pub fn take_warmed(&mut self) -> Vec<Cold> {
        let pieces = self
            .rows
            .fetcher
            .waits
            .take_warmed()
            .into_iter()
            .chain(self.snapshots.take_warmed())
            .map(Cold::Table);
        pieces
            .chain(self.packs.cache.waits.take_warmed().into_iter().map(Cold::Pack))
            .chain(self.estates.take_warmed())
            .collect()
    }

    pub fn halted(&self) -> Option<&Halt> {
        self.halt.as_ref()
    }

    pub fn sizes(&self) -> Sizes {
        Sizes {
            journal_bytes: self.debt(),
            table_bytes: self.rows.tables.stored_bytes(),
            cache_bytes: (self.rows.tables.cached_bytes() + self.packs.cache.bytes()) as u64,
            packs: self.packs.catalog.count(),
            live_pack_bytes: self.packs.catalog.live_bytes(),
            dead_pack_bytes: self.packs.catalog.dead_bytes(),
        }
    }

    fn freeze_memtable(&mut self) {
        if self.memtable.bytes() > 0 {
            self.memtable.sort();
            let full = std::mem::replace(&mut self.memtable, Memtable::with_room(self.tuning.memtable_bytes));
            self.rows.recent.push(Frozen::Memtable(Arc::new(full)), self.journal.unsent.last());
        }
    }

    fn new_id(&mut self) -> Id {
        self.last_id = self.last_id.next();
        self.last_id
    }
}
