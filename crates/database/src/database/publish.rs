//! Writes the manifest after the layers have changed. What it drops becomes garbage only once it is stored.
//!
//! Nothing else says which tables count, or in which order. So each manifest that names other objects than the last is
//! followed by a **spare**, before anything is deleted.
//!
//! A holder whose manifest is lost must stop, since nothing fences it there. Whatever took the manifest may have damaged
//! the journal too. So it first leaves all that it has in memory in a checkpoint under a spare, from which a repair makes
//! the manifest anew. That spare has the lost one's version, so that one still counts if it is put back.

use bytes::Bytes;
use rankfs_proto::{Instant, machine::Job, snapshot::SnapshotId};
use rankfs_store::{Guard, StoreError};

use super::{Database, Finished};
use crate::{
    Failure, Ledger, Seq, bookmark,
    failure::Fallible,
    fences,
    format::envelope::{HEADER_BYTES, Place},
    journal::Position,
    manifest::Manifest,
    objects::{Id, Object, Objects},
    work::Jobs,
};

pub struct Publisher {
    guard: Guard,
    /// Of the stored manifest.
    pub version: u64,
    /// The last that this holder has written.
    pub spare: Id,
    /// The stored manifest is from a release that wrote none.
    lacks_spare: bool,
    /// How the manifest was lost, if it has been. Only spares are written from then on.
    loss: Option<Failure>,
    changed: bool,
    /// No longer in use, though the stored manifest may name them.
    dropped: Vec<Object>,
    /// The list of hot blocks is refreshed now and then, even if nothing is written.
    pub cache_changed: bool,
    refresh_at: Instant,
    /// How far the last manifest said that the journal had come. It is told of each new segment at once.
    reached: Position,
    swap: Option<Swap>,
}

/// Repeated unchanged until it succeeds, since an earlier try may yet land.
struct Swap {
    bytes: Bytes,
    version: u64,
    /// It names other layers, or another checkpoint, than the stored one.
    has_changes: bool,
    spare: Option<Id>,
    volume: u64,
    newest_snapshot: SnapshotId,
    dropped: Vec<Object>,
    running: bool,
}

pub enum Stored {
    Manifest,
    /// The manifest is lost in this way, and the rank is still this holder's.
    Lost(Failure),
}

impl Publisher {
    pub fn new(
        guard: Guard,
        version: u64,
        lacks_spare: bool,
        reached: Position,
        refresh_at: Instant,
    ) -> Publisher {
        Publisher {
            guard,
            version,
            spare: Id::default(),
            lacks_spare,
            loss: None,
            changed: false,
            dropped: Vec::new(),
            cache_changed: false,
            refresh_at,
            reached,
            swap: None,
        }
    }

    pub fn change(&mut self, dropped: impl Iterator<Item = Object>) {
        self.changed = true;
        self.dropped.extend(dropped);
    }

    /// There are changes that are not even on their way to the store.
    pub fn is_behind(&self) -> bool {
        self.changed
    }

    pub fn is_idle(&self) -> bool {
        !self.changed && self.loss.is_none() && self.swap.as_ref().is_none_or(|swap| !swap.has_changes)
    }

    /// The stored manifest says that the journal has this record.
    pub fn vouches_for(&self, seq: Seq) -> bool {
        self.swap.is_none() && self.reached.seq >= seq
    }

    pub fn may_still_name(&self, object: Object) -> bool {
        self.dropped.contains(&object)
            || self.swap.as_ref().is_some_and(|swap| swap.dropped.contains(&object))
    }
}

impl<L: Ledger> Database<L> {
    pub(super) fn publish(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let (publisher, reached) = (&mut self.publisher, self.journal.durable);
        let is_stale = publisher.cache_changed || reached.seq > publisher.reached.seq;
        let is_urgent = match self.handover {
            None => {
                publisher.changed || publisher.lacks_spare || reached.segment != publisher.reached.segment
            }
            Some(_) if self.journal.restart_cause().is_some() => publisher.changed,
            Some(handover) => publisher.reached.seq < handover.acknowledged,
        };
        let is_stale = is_stale && self.handover.is_none();
        if publisher.swap.is_none() && (is_urgent || (is_stale && now >= publisher.refresh_at)) {
            let (checkpoint, tables) = (self.checkpoints.latest, &self.rows.tables);
            let version =
                publisher.version.max(publisher.guard.position) + u64::from(publisher.loss.is_none());
            let bytes = Manifest {
                version,
                checkpoint,
                reached,
                tables: tables.stored(),
                sample: self.rows.sample.clone(),
                packs: self.packs.catalog.clone(),
                snapshots: self.snapshots.stored.clone(),
                scrubbed: self.scrub.all.last,
                hot: tables.hot_blocks(),
                lacks_spare: false,
            }
            .encode(&self.objects);
            let dropped = std::mem::take(&mut publisher.dropped);
            // A predecessor may have left none. A handover does not wait for that.
            let needs_spare =
                publisher.changed || (publisher.spare == Id::default() && self.handover.is_none());
            let number = version.max(publisher.spare.number + 1);
            publisher.swap = Some(Swap {
                spare: needs_spare.then_some(Id { epoch: publisher.guard.epoch, number }),
                bytes,
                version,
                has_changes: publisher.changed,
                volume: checkpoint.position.volume,
                newest_snapshot: self.snapshots.stored.all.keys().copied().max().unwrap_or(0),
                dropped,
                running: false,
            });
            (publisher.changed, publisher.cache_changed, publisher.reached) = (false, false, reached);
            (publisher.lacks_spare, publisher.refresh_at) = (false, now + self.tuning.tidy_after);
        }
        if let Some(swap) = publisher.swap.as_mut().filter(|swap| !swap.running) {
            swap.running = true;
            let (objects, guard, bytes) = (self.objects.clone(), publisher.guard, swap.bytes.clone());
            let stored =
                store(objects, guard, bytes, swap.spare, self.bookmark.guards(), publisher.loss.clone());
            jobs.run(Job::light(stored), Finished::Manifest);
        }
    }

    /// Fails with the damage, which halts the holder, once a spare has all that was in memory.
    fn go_on_without_a_manifest(&mut self, damage: Failure) -> Fallible<()> {
        let mut swap = self.publisher.swap.take().expect("a swap was running");
        let is_news = self.publisher.loss.replace(damage.clone()).is_none();
        if is_news && self.handover.is_none() {
            self.refresh();
        }
        self.publisher.dropped.append(&mut swap.dropped);
        self.publisher.changed |= is_news && swap.has_changes;
        self.publisher.spare = swap.spare.filter(|_| !is_news).unwrap_or(self.publisher.spare);
        let has_more_to_leave = self.publisher.changed
            || match self.journal.restart_cause() {
                Some(_) => !self.journal.restarts_at(swap.volume),
                None => self.checkpoints.is_ordered || self.checkpoints.writing.is_some(),
            };
        Err(if has_more_to_leave { Failure::Store(StoreError::Damaged(damage.to_string())) } else { damage })
    }

    pub(super) fn published(&mut self, result: Fallible<Stored>) -> Fallible<()> {
        let swap = self.publisher.swap.as_mut().expect("a swap was running");
        swap.running = false;
        if let Stored::Lost(damage) = result? {
            return self.go_on_without_a_manifest(damage);
        }
        self.publisher.version = swap.version;
        self.checkpoints.note_published(swap.volume);
        if self.journal.restarts_at(swap.volume) {
            self.journal.end_restart();
        }
        self.snapshots.published = self.snapshots.published.max(swap.newest_snapshot);
        for object in swap.dropped.drain(..) {
            match object {
                Object::Pack(pack) => self.packs.doom(pack),
                other => self.garbage.doom(std::iter::once(other)),
            }
        }
        let replaced = swap.spare.map(|spare| std::mem::replace(&mut self.publisher.spare, spare));
        self.garbage.doom(replaced.filter(|id| *id != Id::default()).map(Object::SpareManifest).into_iter());
        self.publisher.guard.position += 1;
        self.publisher.swap = None;
        Ok(())
    }
}

async fn store(
    objects: Objects,
    guard: Guard,
    manifest: Bytes,
    spare: Option<Id>,
    bookmarked: bookmark::Guards,
    loss: Option<Failure>,
) -> Fallible<Stored> {
    let swapped = match loss.clone() {
        None => objects.swap(Object::Manifest, guard, manifest.clone()).await,
        Some(loss) => Err(loss),
    };
    let stored = match swapped {
        Err(harm) if harm.is_damage() && fences::is_still_held(&objects, guard.epoch, bookmarked).await? => {
            if loss.is_none() {
                return Ok(Stored::Lost(harm));
            }
            Stored::Lost(harm)
        }
        other => other.map(|()| Stored::Manifest)?,
    };
    let Some(spare) = spare.map(Object::SpareManifest) else { return Ok(stored) };
    let mut bytes = Vec::new();
    Place { object: &objects.name(spare), offset: 0 }.wrap(&[&manifest[HEADER_BYTES..]], &mut bytes);
    match objects.ensure(spare, guard.epoch, bytes.into()).await {
        // Only the deletions that wait for this can make room.
        Err(Failure::Store(StoreError::Full)) if matches!(stored, Stored::Manifest) => Ok(stored),
        other => other.map(|()| stored),
    }
}
