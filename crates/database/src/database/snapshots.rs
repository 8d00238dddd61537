//! Taking, reading and removing the holder's [snapshots](crate::snapshot).

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{Epoch, Instant, ids::Generation, machine::Job, mark, snapshot::SnapshotId};

use super::{
    Database, Finished,
    read::{Source, Wanted},
};
use crate::{
    Key, Ledger, Miss, Seq, Tuning,
    failure::Fallible,
    format::filter::Hashed,
    objects::{Object, Objects},
    pack::PageCache,
    rows::Rows,
    snapshot::{Snapshots, StoredSnapshot},
    table::{ColdPiece, Fetched, Tick},
    work::Jobs,
};

/// The snapshots that are being read share one in this many of the bytes of the rank's own cache, on top of that.
const CACHE_ONE_IN: usize = 4;

#[derive(Default)]
pub struct SnapshotKeeper {
    pub stored: Snapshots,
    /// All that `stored` has in the metadata pool.
    objects: BTreeSet<Object>,
    /// The newest that the stored manifest has ever had.
    pub published: SnapshotId,
    /// The next checkpoint is to be this one.
    wanted: Option<SnapshotId>,
    /// The checkpoint that is being written is.
    writing: Option<SnapshotId>,
    /// Checkpoints wait until then, so that none is in a snapshot's way.
    expected_until: Instant,
    /// Each has a cache of its own, so that reading history washes out nothing that jobs need.
    open: BTreeMap<SnapshotId, Rows>,
    /// What readers of removed ones were waiting for.
    abandoned: Vec<ColdPiece>,
    forget_damage_at: Instant,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotState {
    /// It was never asked for, or its checkpoint failed, or it has been removed.
    Absent,
    /// Records that are committed now will still be in it.
    Wanted,
    Writing,
    Stored,
}

/// The rows as they were in one snapshot.
pub struct SnapshotReader<'a> {
    rows: &'a mut Rows,
    pages: &'a mut PageCache,
    scan_rows: usize,
}

impl SnapshotReader<'_> {
    pub fn get(&mut self, key: &[u8], wanted: Wanted) -> Result<Option<&[u8]>, Miss> {
        let now = self.rows.tables.tick;
        let kept = self.rows.get(Hashed::new(key))?;
        kept.map(|kept| wanted.of(key, kept, self.pages, now)).transpose()
    }

    /// Like [`Database::scan`].
    pub fn scan(
        &mut self,
        wanted: Wanted,
        from: &[u8],
        to: &[u8],
        visit: impl FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<Option<Key>, Miss> {
        let (rows, pages, most_rows) = (&mut *self.rows, &mut *self.pages, self.scan_rows);
        Source { memtable: None, rows, pages, most_rows, stepped_over: &mut 0 }.scan(wanted, from, to, visit)
    }
}

impl SnapshotKeeper {
    pub fn new(stored: Snapshots) -> SnapshotKeeper {
        let published = stored.all.keys().copied().max().unwrap_or(0);
        SnapshotKeeper { objects: stored.objects(), published, stored, ..SnapshotKeeper::default() }
    }

    pub fn has_object(&self, object: Object) -> bool {
        self.objects.contains(&object)
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted.is_some()
    }

    pub fn is_expected(&self, now: Instant) -> bool {
        now < self.expected_until
    }

    pub fn checkpoint_began(&mut self) {
        self.writing = self.wanted.take();
        if self.writing.is_some() {
            self.expected_until = Instant(0);
        }
    }

    pub fn insist(&mut self, piece: ColdPiece, now: Tick) {
        self.open.values_mut().for_each(|rows| rows.fetcher.waits.insist(piece, now));
    }

    pub fn take_warmed(&mut self) -> impl Iterator<Item = ColdPiece> {
        let warmed = self.open.values_mut().flat_map(|rows| rows.fetcher.waits.take_warmed());
        warmed.chain(self.abandoned.drain(..))
    }

    pub fn has_warmed(&self) -> bool {
        !self.abandoned.is_empty() || self.open.values().any(|rows| rows.fetcher.waits.has_warmed())
    }

    pub fn oldest_awaited(&self) -> Option<Tick> {
        self.open.values().filter_map(|rows| rows.fetcher.waits.oldest()).min()
    }

    /// They go by the clock of the rank's own cache, as the packs do, since a task needs rows and packs at once.
    pub fn maintain(&mut self, now: Tick, rank_cache_bytes: usize) {
        let limit = rank_cache_bytes / CACHE_ONE_IN / self.open.len().max(1);
        self.open.values_mut().for_each(|rows| rows.tables.maintain_at(now, limit));
    }

    /// The scrub reads only the present. So that readers find a table that has been put back, they try again now and then.
    pub fn forget_damage(&mut self, now: Instant, every: Duration) {
        if now >= self.forget_damage_at {
            self.forget_damage_at = now + every;
            self.forget_damage_now();
        }
    }

    pub fn forget_damage_now(&mut self) {
        self.open.values_mut().for_each(|rows| rows.fetcher.damage.retain(|_| false));
    }

    pub fn read<'a>(
        &'a mut self,
        id: SnapshotId,
        pages: &'a mut PageCache,
        now: Tick,
        tuning: &Tuning,
    ) -> Option<SnapshotReader<'a>> {
        let stored = self.stored.all.get(&id)?;
        let rows = self.open.entry(id).or_insert_with(|| {
            let mut rows = Rows::new(tuning);
            rows.tables.adopt(&stored.tables, &mut rows.trash);
            rows.tables.tick = now;
            rows
        });
        Some(SnapshotReader { rows, pages, scan_rows: tuning.scan_rows })
    }

    /// Lets its readers go, and returns its cache.
    pub fn close(&mut self, id: SnapshotId) -> Option<Rows> {
        let mut rows = self.open.remove(&id)?;
        self.abandoned.extend(rows.fetcher.waits.take_warmed());
        self.abandoned.extend(rows.fetcher.waits.abandon());
        Some(rows)
    }

    pub fn next_job(&mut self, objects: &Objects, holder: Epoch) -> Option<(SnapshotId, Job<Fetched>)> {
        let mut open = self.open.iter_mut();
        open.find_map(|(&id, rows)| Some((id, rows.fetcher.next_job(&rows.tables, objects, Some(holder))?)))
    }

    pub fn fetched(&mut self, id: SnapshotId, fetched: Fetched) -> Fallible<()> {
        self.open.get_mut(&id).map_or(Ok(()), |rows| rows.fetcher.fetched(fetched, &mut rows.tables))
    }
}

impl<L: Ledger> Database<L> {
    /// Puts checkpoints off until then, unless writers would have to wait for that. True once none is being written.
    pub fn expect_snapshot(&mut self, until: Instant) -> bool {
        self.snapshots.expected_until = until;
        self.checkpoints.writing.is_none() && !self.tuning.hold_checkpoints
    }

    /// The snapshot will have all records up to the moment when it stops being [`SnapshotState::Wanted`], which is
    /// at the next append unless a checkpoint is in the way. A commit brings that about. `id` must be above all earlier ones.
    pub fn take_snapshot(&mut self, id: SnapshotId) {
        self.snapshots.wanted = Some(id);
    }

    pub fn snapshot_state(&self, id: SnapshotId) -> SnapshotState {
        let SnapshotKeeper { stored, published, wanted, writing, .. } = &self.snapshots;
        match stored.all.contains_key(&id) {
            true if id <= *published => SnapshotState::Stored,
            true => SnapshotState::Writing,
            false if *writing == Some(id) && self.checkpoints.writing.is_some() => SnapshotState::Writing,
            false if *wanted == Some(id) => SnapshotState::Wanted,
            false => SnapshotState::Absent,
        }
    }

    /// Each of those that can be read, with its last record.
    pub fn snapshots(&self) -> impl Iterator<Item = (SnapshotId, Seq)> {
        self.snapshots.stored.all.iter().map(|(id, snapshot)| (*id, snapshot.checkpoint.position.seq))
    }

    /// In whatever state it is. What only it has is deleted once a manifest without it is stored.
    pub fn remove_snapshot(&mut self, id: SnapshotId) {
        let keeper = &mut self.snapshots;
        keeper.wanted.take_if(|wanted| *wanted == id);
        keeper.writing.take_if(|writing| *writing == id);
        if !keeper.stored.all.contains_key(&id) {
            return;
        }
        mark!("snapshot: a rank removes its part");
        keeper.close(id).into_iter().for_each(|rows| self.rows.trash.put(rows));
        let packs = keeper.stored.remove(id);
        let had = std::mem::replace(&mut keeper.objects, keeper.stored.objects());
        let needless: Vec<_> = had.into_iter().filter(|object| !self.is_in_use(*object)).collect();
        self.publisher.change(needless.into_iter().chain(packs.into_iter().map(Object::Pack)));
        if id == Generation::of(self.last_id.epoch).first_version() {
            // The leftovers of the restore are due now.
            self.garbage.list_by(self.last_poll);
        }
    }

    /// None if there is no such snapshot.
    pub fn read_snapshot(&mut self, id: SnapshotId) -> Option<SnapshotReader<'_>> {
        self.snapshots.read(id, &mut self.packs.cache, self.rows.tables.tick, &self.tuning)
    }

    pub fn has_snapshots(&self) -> bool {
        !self.snapshots.stored.all.is_empty()
    }

    /// Just after a checkpoint's layer has joined the tables, which then hold exactly its records.
    pub(super) fn keep_as_snapshot(&mut self) {
        let Some(id) = self.snapshots.writing.take() else { return };
        mark!("snapshot: a rank has written its part");
        let (checkpoint, tables) = (self.checkpoints.latest, self.rows.tables.stored());
        let snapshot = StoredSnapshot { checkpoint, tables, last_writer: self.last_id };
        self.snapshots.objects.extend(snapshot.objects());
        self.snapshots.stored.all.insert(id, snapshot);
    }

    /// For objects that the rank's own tables and ledger no longer use.
    pub(super) fn let_go_of(&mut self, objects: impl Iterator<Item = Object>) {
        let keeper = &mut self.snapshots;
        self.publisher.change(objects.filter(|object| match *object {
            Object::Pack(pack) => !keeper.stored.retain_pack(pack),
            other => !keeper.has_object(other),
        }));
    }

    pub(super) fn fetch_for_snapshots(&mut self, jobs: &mut Jobs<L>) {
        while let Some((id, job)) = self.snapshots.next_job(&self.objects, self.last_id.epoch) {
            jobs.run(job, move |fetched| Finished::FetchedForSnapshot(id, fetched));
        }
    }
}
