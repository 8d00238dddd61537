//! What popular files' counts were before the links and unlinks that are not durable yet.
//!
//! Every job links the same reference, so its latest count is nearly always in an undurable record, and each of its readers
//! would wait for the store. But nobody has been told of those changes, so a reader may as well come before them.

use rankfs_database::{Database, Seq};
use rankfs_namespace::{
    FormerCounts, Part,
    rows::{self, Key, StoredCounts},
};
use rankfs_proto::{Ino, Resource};

use super::Coherence;
use crate::ledger::Ledger;

impl Coherence {
    /// The part is about to be the next record, and nobody will hear of it before that is durable.
    pub fn keep_former_counts(&mut self, db: &mut Database<Ledger>, part: &Part) {
        let replaced_by = db.submitted() + 1;
        for adjust in part.adjusts.iter().filter(|adjust| adjust.links != 0 && adjust.entries == 0) {
            let stored = db.get(&Key::Counts(adjust.ino).encode()).ok().flatten();
            let counts = stored.and_then(rows::decode::<StoredCounts>);
            let Some(counts) = counts.filter(|counts| counts.is_of_a_popular_file(false)) else { continue };
            let written_by = self.undurable.written_by(Resource::counts(adjust.ino));
            let series = self.former_counts.entry(adjust.ino).or_default();
            // Some other change has come between, which may have been answered.
            if series.last().is_some_and(|last| last.replaced_by != written_by) {
                series.clear();
            }
            series.push(FormerCounts {
                counts,
                written_by,
                replaced_by,
                lost_links: part.lost_links(adjust.ino),
            });
        }
    }

    /// The oldest first. Each is replaced by the next, and the last by the present row.
    pub fn former_counts(&self, ino: Ino, durable: Seq) -> &[FormerCounts] {
        let Some(series) = self.former_counts.get(&ino) else { return &[] };
        if series
            .last()
            .is_none_or(|last| last.replaced_by != self.undurable.written_by(Resource::counts(ino)))
        {
            return &[];
        }
        &series[series.partition_point(|former| former.replaced_by <= durable)..]
    }

    pub(super) fn forget_former_counts(&mut self, durable: Seq) {
        self.former_counts.retain(|_, series| {
            series.retain(|former| former.replaced_by > durable);
            !series.is_empty()
        });
    }
}
