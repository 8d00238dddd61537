//! Deletes what the manifest has dropped, and now and then what a crash or a failed job has leaked.
//!
//! This is safe for a deposed holder too. An object from its epoch or an earlier one that it does not need
//! can never be needed again, and it leaves those of later epochs alone. Only a restore brings old objects back,
//! and gives them an epoch that no deletion by an earlier generation reaches.

use std::collections::BTreeSet;

use rankfs_proto::{Instant, ids::Generation, machine::Job, mark};

use super::{Database, Finished};
use crate::{
    Ledger,
    failure::Fallible,
    leftovers,
    objects::{Id, Object},
    work::Jobs,
};

/// Each is a job of its own, so that one which hangs holds up no other.
const DELETIONS_AT_ONCE: usize = 16;
/// A zombie or a late write can leak at any time, so the listing is repeated, this much more rarely.
pub const ROUTINE_LISTING: u32 = 20;

pub struct Garbage {
    doomed: Vec<Object>,
    deleting: usize,
    /// Lists that are due. Each takes long, so they go one at a time, and apart from the other deletions.
    leftovers: BTreeSet<Object>,
    is_deleting_leftovers: bool,
    list_at: Instant,
    /// A job has failed, or a predecessor may have died in one, since the last listing came back.
    pub has_suspicions: bool,
}

impl Garbage {
    pub fn new(list_at: Instant) -> Garbage {
        Garbage {
            doomed: Vec::new(),
            deleting: 0,
            leftovers: BTreeSet::new(),
            is_deleting_leftovers: false,
            list_at,
            has_suspicions: true,
        }
    }

    pub fn doom(&mut self, objects: impl Iterator<Item = Object>) {
        self.doomed.extend(objects.flat_map(|object| object.keys().into_iter().chain([object])));
    }

    /// More awaits deletion than is being deleted.
    pub fn is_behind(&self) -> bool {
        !self.doomed.is_empty()
    }

    pub fn suspect_leak(&mut self, list_at: Instant) {
        self.list_by(list_at);
        self.has_suspicions = true;
    }

    pub fn list_by(&mut self, at: Instant) {
        self.list_at = self.list_at.min(at);
    }

    /// A list that could not be worked off is found again by a listing.
    pub fn leftovers_deleted(&mut self) {
        self.is_deleting_leftovers = false;
    }

    /// What could not be deleted is found again by a listing.
    pub fn deleted(&mut self, result: Fallible<()>) -> Fallible<()> {
        self.deleting -= 1;
        result
    }
}

impl<L: Ledger> Database<L> {
    pub(super) fn collect_garbage(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let garbage = &mut self.garbage;
        while garbage.deleting < DELETIONS_AT_ONCE
            && let Some(object) = garbage.doomed.pop()
        {
            garbage.deleting += 1;
            let (objects, generation) = (self.objects.clone(), Generation::of(self.last_id.epoch));
            jobs.run(Job::light(async move { objects.delete(object, generation).await }), Finished::Deletion);
        }
        if !garbage.is_deleting_leftovers
            && let Some(list) = garbage.leftovers.pop_first()
        {
            garbage.is_deleting_leftovers = true;
            let (objects, data) = (self.objects.clone(), self.packs.data_pool().clone());
            let generation = Generation::of(self.last_id.epoch);
            let job = Job::light(async move {
                leftovers::delete(&objects, &data, list, generation).await?;
                objects.delete(list, generation).await
            });
            jobs.run(job, |_| Finished::Leftovers);
        }
        if now >= garbage.list_at {
            garbage.list_at = now + self.tuning.tidy_after * ROUTINE_LISTING;
            let (objects, epoch) = (self.objects.clone(), self.last_id.epoch);
            jobs.run(
                Job::light(async move { crate::undoing::list_own(&objects, epoch).await }),
                Finished::Listing,
            );
        }
    }

    pub(super) fn listed(&mut self, now: Instant, result: Fallible<Vec<Object>>) -> Fallible<()> {
        let objects = result?;
        self.garbage.has_suspicions = false;
        for object in objects {
            if self.needs(object) || self.garbage.doomed.contains(&object) {
                continue;
            }
            mark!("database: a leaked object was found");
            if matches!(object, Object::Leftovers(_)) {
                self.garbage.leftovers.insert(object);
            } else if !matches!(object, Object::Marker(pack) if !self.packs.settle_marker(pack, now, &self.tuning))
            {
                self.garbage.doomed.push(object);
            }
        }
        Ok(())
    }

    fn needs(&self, object: Object) -> bool {
        let object = match object {
            Object::Keys(id, part) | Object::GivenUp(id, part) => Object::Table(id, part),
            other => other,
        };
        self.is_in_use(object) || self.publisher.may_still_name(object)
    }

    pub(super) fn is_in_use(&self, object: Object) -> bool {
        let is_unfinished = |id: Id| {
            id > self.last_id
                || self.loading.contains_key(&id)
                || self.checkpoints.writing == Some(id)
                || self.compactions.is_writing(id)
        };
        let in_use = match object {
            Object::Manifest
            | Object::Formatted
            | Object::Fence(_)
            | Object::Bookmark(..)
            | Object::FormerBookmark(_)
            | Object::Abandoned(_)
            | Object::RecoveredLedger(_)
            | Object::Pack(_) => true,
            // A holder from before the restore knows nothing of its snapshot.
            Object::Leftovers(id) => {
                let restored = Generation::of(id.epoch).first_version();
                is_unfinished(id) || self.snapshots.stored.all.contains_key(&restored)
            }
            Object::Marker(pack) => is_unfinished(pack.writer),
            Object::Segment(id) => self.journal.needs(id),
            Object::SpareManifest(id) => id >= self.publisher.spare,
            Object::Table(id, part) | Object::Keys(id, part) | Object::GivenUp(id, part) => {
                is_unfinished(id) || self.rows.tables.use_object(id, part)
            }
            Object::Ledger(id, _) => is_unfinished(id) || self.checkpoints.latest.ledger.id == id,
        };
        in_use || self.snapshots.has_object(object)
    }
}
