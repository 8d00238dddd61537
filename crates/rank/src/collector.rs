//! Garbage collection in the data pool: deleting the blocks that files have let go of, and sweeping for uploads
//! that arrive after their ids were given up.
//!
//! The pool is never listed, and nothing is deleted for the lack of a row. Only an id that a durable record has
//! declared [`Garbage`] is, and no file can ever be given such an id again. So deleting it is safe at any time, any
//! number of times and by a deposed holder too, and the cost does not depend on how many objects are alive. Only a restore
//! needs such blocks again, and it seals them against the deletions of earlier generations.
//!
//! Nothing can stop a frozen client from finishing its upload when it wakes. So the sweep looks for such blocks again
//! and again, ever more seldom. Its schedule is in the seconds for which the rank has had a holder, which neither a
//! takeover nor a jump of the wall clock upsets.
//!
//! A freed block stays for as long as a snapshot may have it: one that was taken after a file was given the block, and
//! before the block was freed. Only the rank that issued the id knows the former. Another goes by its issue until it has
//! asked that one, or has read a retired one's ledger. The block's row stays too, and is looked at again whenever a snapshot has been removed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use rankfs_database::{Database, Key as RawKey, Seq};
use rankfs_namespace::rows::{self, BlockIds, Garbage, Key, LateUpload, Purge, Table};
use rankfs_proto::{
    Instant, RankId, ids::Generation, machine::Job, mark, probe::Breach, snapshot::SnapshotId,
};
use rankfs_store::{SharedStore, Store, StoreError};

use crate::ledger::{Catalog, Edit, Ledger, issuer_of};

/// A reader whose extents have just been replaced gets this long to finish, rather than start again.
const GRACE: Duration = Duration::from_secs(4);
/// While the store is full, writers are waiting for these blocks to go.
const GRACE_WHEN_FULL: Duration = Duration::from_millis(250);
/// A job takes on rows until it has this many blocks.
const BLOCKS_PER_JOB: usize = 256;
const OPERATIONS_PER_JOB: usize = 32;
/// There are several, so that one object that hangs does not hold up the rest.
const DELETING_JOBS: usize = 4;
const SWEEPING_JOBS: usize = 2;
const RETRY_AFTER: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

const SHORTEST_REST_SECONDS: u32 = 4;
/// As long as TCP goes on resending.
const WATCH_IN_FLIGHT_SECONDS: u32 = 1000;
const WATCH_EVICTED_SECONDS: u32 = 365 * 24 * 3600;
/// A takeover sets the sweep back by this much at most.
const JOURNAL_UPTIME_EVERY_SECONDS: u64 = 60;

/// Each with what it is to be left with, for the sake of snapshots.
type Rows = Vec<(Key, Garbage, Option<Purge>)>;

pub enum Collected {
    /// These two are rows whose blocks were not in the pool, or are no longer.
    Deleted(Rows),
    Swept(Rows),
    /// The ids that a retired rank had left unused by a snapshot. None if the store gave no answer.
    Unused(RankId, SnapshotId, Option<BlockIds>),
}

pub struct Collector {
    store: SharedStore,
    generation: Generation,
    freed: Queue,
    /// What was durable by this record is ripe at this time.
    ripening: (Seq, Instant),
    watched: Queue,
    /// The rank's uptime when this holder began, and that instant.
    began: (u64, Instant),
    holds: Holds,
}

/// The blocks that snapshots may have.
#[derive(Default)]
struct Holds {
    rank: RankId,
    catalog: Arc<Catalog>,
    /// For each of its snapshots, this rank's last record in it. That is 0 if the rank is younger.
    cuts: Vec<Seq>,
    /// The snapshot that a restore leaves. It stands for every earlier backup, so it keeps a block whenever that was
    /// freed, and whenever a file was given it.
    restored: SnapshotId,
    /// The ids that each rank had issued by a snapshot's cut, and that no file had.
    unused: BTreeMap<(RankId, SnapshotId), Arc<BlockIds>>,
    /// Those of them that are wanted from other ranks. A successor asks again.
    questions: BTreeSet<(RankId, SnapshotId)>,
    ask_at: Instant,
    /// Those of the questions for which a retired rank's ledger is being read.
    reading: BTreeSet<(RankId, SnapshotId)>,
    /// The record by which the catalog is durable.
    journaled: Seq,
    has_shrunk: bool,
}

/// The snapshots that need no block which was freed by this record.
pub fn cuts(db: &Database<Ledger>) -> impl Iterator<Item = (SnapshotId, Seq)> {
    db.snapshots().filter(|&(id, _)| id != db.ledger().generation.first_version())
}

impl Holds {
    /// False while it is not sure which snapshots there are, or what they have.
    fn follow(&mut self, db: &Database<Ledger>) -> bool {
        let Ledger { snapshots: catalog, newest_snapshots, unused_blocks, .. } = db.ledger();
        if catalog.version != self.catalog.version {
            let cut = |id| cuts(db).find(|(stored, _)| *stored == id).map_or(0, |(_, seq)| seq);
            self.has_shrunk |= self.catalog.taken.iter().any(|taken| catalog.has_dropped(taken.snapshot.id));
            self.cuts = catalog.taken.iter().map(|taken| cut(taken.snapshot.id)).collect();
            self.unused.retain(|&(_, id), _| !catalog.has_dropped(id));
            self.unused.extend(unused_blocks.iter().map(|(&id, ids)| ((self.rank, id), ids.clone())));
            self.questions.retain(|&(_, id)| !catalog.has_dropped(id));
            (self.catalog, self.journaled) = (catalog.clone(), db.submitted());
        }
        self.journaled <= db.durable() && catalog.attempt.is_none() && catalog.version >= *newest_snapshots
    }

    /// Takes the ids that must stay out of a row, and returns them.
    fn take_from(&mut self, key: &Key, garbage: &mut Garbage, before: Option<SnapshotId>) -> BlockIds {
        // An evicted session's ids were never used.
        let (&Key::Freed(freed, _), false) = (key, garbage.late == LateUpload::Evicted) else {
            return BlockIds::default();
        };
        // Of those that it was freed after, the newest has the most ids.
        let newest = self.catalog.taken.iter().zip(&self.cuts).rfind(|(taken, cut)| {
            let id = taken.snapshot.id;
            id == self.restored || (**cut < freed && before.is_none_or(|before| id < before))
        });
        let Some((taken, _)) = newest else { return BlockIds::default() };
        // But only this one knows of the ranks that a restore has undone, whose blocks a later backup may need.
        let restored = self.catalog.taken.iter().find(|it| it.snapshot.id == self.restored);
        let mut was_unused = |id| {
            let cut = (issuer_of(id), taken.snapshot.id);
            let unused = self.unused.get(&cut);
            self.questions.extend((unused.is_none() && cut.0 != self.rank).then_some(cut));
            unused.is_some_and(|ids| ids.contains(id))
        };
        let is_held =
            |&id: &_| restored.is_some_and(|it| it.may_have(id)) || taken.may_have(id) && !was_unused(id);
        let held: BlockIds = garbage.ids.iter().filter(is_held).collect();
        held.iter().for_each(|id| garbage.ids.remove(id));
        held
    }
}

/// The rows of a table that are due and that no job has yet. New rows always come after them.
struct Queue {
    due: std::ops::Range<RawKey>,
    idle_jobs: usize,
}

impl Queue {
    fn new(table: Table, jobs: usize) -> Queue {
        Queue { due: table.start()..table.start(), idle_jobs: jobs }
    }

    /// The next rows, which may be none if there were only tombstones. `None` means that there is nothing to do
    /// until some event.
    fn take(&mut self, db: &mut Database<Ledger>, holds: &mut Holds) -> Option<Rows> {
        if self.idle_jobs == 0 || self.due.is_empty() {
            return None;
        }
        let (mut rows, mut blocks) = (Rows::new(), 0);
        let scanned = db.scan(&self.due.start, &self.due.end, |key, value| {
            if let Some((key, (mut garbage, before))) =
                Key::decode(key).zip(rows::decode(value).and_then(Purge::into_blocks))
            {
                blocks += garbage.ids.len();
                let held = holds.take_from(&key, &mut garbage, before);
                if held.is_empty() || !garbage.ids.is_empty() {
                    let left = (!held.is_empty()).then(|| Garbage::new(garbage.place, held, garbage.late));
                    rows.push((key, garbage, left.map(|left| Purge::of_blocks(left, before))));
                }
            }
            blocks < BLOCKS_PER_JOB
        });
        self.due.start = scanned.ok()?.unwrap_or_else(|| self.due.end.clone());
        self.idle_jobs -= usize::from(!rows.is_empty());
        Some(rows)
    }
}

impl Collector {
    pub fn new(
        now: Instant,
        rank: RankId,
        generation: Generation,
        store: SharedStore,
        ledger: &Ledger,
    ) -> Collector {
        Collector {
            store,
            generation,
            freed: Queue::new(Table::Freed, DELETING_JOBS),
            ripening: (0, now),
            watched: Queue::new(Table::Watched, SWEEPING_JOBS),
            began: (ledger.uptime_seconds, now),
            holds: Holds { rank, restored: generation.first_version(), ..Holds::default() },
        }
    }

    fn uptime_seconds(&self, now: Instant) -> u64 {
        self.began.0 + (now - self.began.1).as_secs()
    }

    /// Starts what jobs it can, and says whether to call again at once. A rank that is `draining` sweeps nothing:
    /// its heir takes that over.
    pub fn poll(
        &mut self,
        now: Instant,
        db: &mut Database<Ledger>,
        draining: bool,
        mut run: impl FnMut(Job<Collected>),
    ) -> bool {
        if self.ripening.1 <= now {
            let grace = if db.needs_all_room() { GRACE_WHEN_FULL } else { GRACE };
            let (ripe, _) = std::mem::replace(&mut self.ripening, (db.durable(), now + grace));
            self.freed.due.end = Table::Freed.end_of(ripe);
        }
        let uptime = self.uptime_seconds(now);
        if !draining {
            self.watched.due.end = Table::Watched.end_of(uptime);
            if uptime >= db.ledger().uptime_seconds + JOURNAL_UPTIME_EVERY_SECONDS {
                db.commit_unhurried([], [Edit::Uptime { seconds: uptime }]);
            }
        }
        if db.throttled() {
            return false;
        }
        let is_sure = self.holds.follow(db);
        // No row may be given to a second job.
        if self.holds.has_shrunk && self.freed.idle_jobs == DELETING_JOBS {
            (self.freed.due.start, self.holds.has_shrunk) = (Table::Freed.start(), false);
        }
        let freed =
            if is_sure && !self.holds.has_shrunk { self.freed.take(db, &mut self.holds) } else { None };
        let watched = self.watched.take(db, &mut self.holds);
        let advanced = freed.is_some() || watched.is_some();
        if let Some(rows) = freed.filter(|rows| !rows.is_empty()) {
            run(Job::light(delete(self.store.clone(), self.generation, rows)));
        }
        if let Some(rows) = watched.filter(|rows| !rows.is_empty()) {
            run(Job::light(sweep(self.store.clone(), self.generation, rows)));
        }
        advanced
    }

    /// Which ranks to ask now for the ids that were unused at which snapshot.
    pub fn questions(&mut self, now: Instant) -> Vec<(RankId, SnapshotId)> {
        if self.holds.questions.is_empty() || now < self.holds.ask_at {
            return Vec::new();
        }
        self.holds.ask_at = now + ASK_AGAIN_AFTER;
        self.holds.questions.iter().copied().collect()
    }

    /// A retired rank answers no question, but the ledger in its part of the snapshot does.
    pub fn ask_the_estate(
        &mut self,
        db: &Database<Ledger>,
        issuer: RankId,
        snapshot: SnapshotId,
    ) -> Option<Job<Collected>> {
        let ledger = self.holds.reading.insert((issuer, snapshot)).then(|| db.ledger_in(issuer, snapshot))?;
        Some(Job::heavy(async move {
            let unused = |ledger: Option<Ledger>| ledger.map(|it| it.reserved_blocks()).unwrap_or_default();
            Collected::Unused(issuer, snapshot, ledger.await.ok().map(unused))
        }))
    }

    pub fn answered(&mut self, issuer: RankId, snapshot: SnapshotId, unused: &BlockIds) {
        if self.holds.questions.remove(&(issuer, snapshot)) {
            self.holds.has_shrunk |= !unused.is_empty();
            self.holds.unused.insert((issuer, snapshot), Arc::new(unused.clone()));
        }
    }

    /// Drops a job's rows, and schedules the next look for those that an upload may yet reach.
    pub fn finish(&mut self, now: Instant, db: &mut Database<Ledger>, collected: Collected) {
        let (queue, rows, rest): (_, _, fn(&Garbage) -> Option<u32>) = match collected {
            Collected::Deleted(rows) => (&mut self.freed, rows, rest_before_first_look),
            Collected::Swept(rows) => (&mut self.watched, rows, rest_before_next_look),
            Collected::Unused(issuer, snapshot, ids) => {
                self.holds.reading.remove(&(issuer, snapshot));
                return ids.iter().for_each(|ids| self.answered(issuer, snapshot, ids));
            }
        };
        queue.idle_jobs += 1;
        let (uptime, seq, mut writes) = (self.uptime_seconds(now), db.submitted() + 1, Vec::new());
        for (at, (key, mut garbage, left)) in (0..).zip(rows) {
            writes.push((key.encode(), left.as_ref().map(rows::encode)));
            if let Some(rest) = rest(&garbage) {
                garbage.watched_for += rest;
                let key = Key::Watched { due: uptime + u64::from(rest), seq, at };
                writes.push((key.encode(), Some(rows::encode(&Purge::Blocks(garbage)))));
            }
        }
        db.commit(writes, [Edit::Uptime { seconds: uptime }]);
    }
}

fn rest_before_first_look(garbage: &Garbage) -> Option<u32> {
    (garbage.late != LateUpload::Impossible).then_some(1)
}

/// Every session that writes leaves unused ids when it ends, so those get few looks. Evictions are rare.
fn rest_before_next_look(&Garbage { late, watched_for, .. }: &Garbage) -> Option<u32> {
    let rest = match late {
        _ if Breach::NoSweep.planted() => return None,
        LateUpload::InFlight if watched_for < WATCH_IN_FLIGHT_SECONDS => watched_for * 3,
        LateUpload::Evicted if watched_for < WATCH_EVICTED_SECONDS => watched_for / 2,
        _ => return None,
    };
    Some(rest.max(SHORTEST_REST_SECONDS))
}

/// Leaves to the sweep what may never have been stored, so that no number of unused ids holds up the freeing of space.
async fn delete(store: SharedStore, generation: Generation, rows: Rows) -> Collected {
    let stored = rows.iter().filter(|(_, garbage, _)| garbage.late == LateUpload::Impossible);
    let objects = objects(stored);
    stream::iter(objects)
        .for_each_concurrent(OPERATIONS_PER_JOB, |object| delete_object(&*store, generation, object))
        .await;
    Collected::Deleted(rows)
}

async fn sweep(store: SharedStore, generation: Generation, rows: Rows) -> Collected {
    // Nearly all are absent, and asking costs the store much less than deleting does.
    let look = async |object: String| {
        if store.guard(&object).await != Err(StoreError::Missing) {
            mark!("rank: sweeps up a block that no file was given");
            delete_object(&*store, generation, object).await;
        }
    };
    stream::iter(objects(rows.iter())).for_each_concurrent(OPERATIONS_PER_JOB, look).await;
    Collected::Swept(rows)
}

fn objects<'a>(rows: impl Iterator<Item = &'a (Key, Garbage, Option<Purge>)>) -> Vec<String> {
    rows.flat_map(|(_, garbage, _)| garbage.names()).map(|name| name.object()).collect()
}

async fn delete_object(store: &dyn Store, generation: Generation, object: String) {
    while store.delete_up_to(&object, generation.last_epoch()).await.is_err() {
        store.pause(RETRY_AFTER).await;
    }
}
