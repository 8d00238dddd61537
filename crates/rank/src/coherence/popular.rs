//! The durable counts of popular files.
//!
//! Links to such a file come and go all the time, so its newest counts are hardly ever durable, and every
//! reader would wait for a commit. But nobody has been told of those changes, so a read can come before them.

use std::collections::VecDeque;

use rankfs_database::Seq;
use rankfs_proto::{Ino, Topic};
use rustc_hash::FxHashMap;

use crate::{
    Rank,
    namespace::{Part, View},
    rows::{self, Key, StoredCounts},
};

#[derive(Default)]
pub struct PopularCounts(FxHashMap<Ino, VecDeque<Replaced>>);

/// Counts that one record wrote, and the next replaced.
struct Replaced {
    counts: StoredCounts,
    written_by: Seq,
    replaced_by: Seq,
}

impl PopularCounts {
    pub fn advance(&mut self, durable: Seq) {
        self.0.retain(|_, history| {
            history.drain(..history.partition_point(|old| old.replaced_by <= durable));
            !history.is_empty()
        });
    }
}

impl Rank {
    /// Call it just before committing `part`, if nobody will hear of that until it is durable.
    pub(crate) fn keep_popular_counts(&mut self, part: &Part) {
        let replaced_by = self.db.submitted() + 1;
        for ino in part.adjusts.iter().filter(|adjust| adjust.entries == 0).map(|adjust| adjust.ino) {
            let stored = self.db.get(&Key::Counts(ino).encode()).ok().flatten().and_then(rows::decode);
            let Some(counts) = stored.filter(|counts: &StoredCounts| counts.is_of_a_popular_file(false))
            else {
                continue;
            };
            let written_by = self.undurable.hidden_until(Topic::counts(ino), None);
            let history = self.undurable.popular.0.entry(ino).or_default();
            if history.back().is_some_and(|last| last.replaced_by < written_by) {
                // The change in between may have been answered early.
                history.clear();
            }
            history.push_back(Replaced { counts, written_by, replaced_by });
        }
    }
}

impl View<'_> {
    /// A popular file's durable counts, if it has newer ones that a reader is free to miss.
    pub fn durable_counts(&self, ino: Ino) -> Option<StoredCounts> {
        let (history, durable) = (self.undurable.popular.0.get(&ino)?, self.db.durable());
        let unbroken = history.back()?.replaced_by == self.undurable.hidden_until(Topic::counts(ino), None);
        let current = history.iter().find(|old| (old.written_by..old.replaced_by).contains(&durable))?;
        unbroken.then_some(current.counts)
    }
}
