//! The rows that the journal holds and no table does yet.
//!
//! A holder's full memtables, and the stretches that a follower reads, become compact sorted runs. Jobs
//! merge small runs so that there are never many.

mod memtable;
mod row_cache;
mod run;
mod sort;

use std::sync::Arc;

pub use memtable::Memtable;
use rankfs_proto::machine::Job;
pub use row_cache::RowCache;
pub use run::Run;

use crate::{
    Seq, Tuning,
    format::{
        filter::Hashed,
        merge::{Merge, Source},
        row::Row,
    },
    table::pick_span,
    work::Trash,
};

/// Sorted rows that no longer change.
#[derive(Clone)]
pub enum Frozen {
    Memtable(Arc<Memtable>),
    Run(Arc<Run>),
}

impl Frozen {
    pub fn rows_from<'a>(&'a self, key: &[u8]) -> Source<'a, Row<'a>> {
        match self {
            Frozen::Memtable(memtable) => Box::new(memtable.rows_from(key)),
            Frozen::Run(run) => Box::new(run.rows_from(key)),
        }
    }

    fn bytes(&self) -> usize {
        match self {
            Frozen::Memtable(memtable) => memtable.bytes(),
            Frozen::Run(run) => run.bytes(),
        }
    }
}

struct Part {
    rows: Frozen,
    /// The last record in it.
    through: Seq,
}

#[derive(Default)]
pub struct Recent {
    /// Oldest first.
    parts: Vec<Part>,
    /// A checkpoint is writing the parts up to here, so they are not worth merging.
    pub checkpointing: Seq,
    pub merging: bool,
}

/// A run to replace the parts whose last records are in `replaces`.
pub struct Merged {
    run: Run,
    replaces: std::ops::RangeInclusive<Seq>,
}

impl Recent {
    pub fn push(&mut self, rows: Frozen, through: Seq) {
        self.parts.push(Part { rows, through });
    }

    pub fn newest_first(&self) -> impl Iterator<Item = &Frozen> {
        self.parts.iter().rev().map(|part| &part.rows)
    }

    /// Those that may have a row in `from..to`.
    pub fn newest_first_within(&self, from: &[u8], to: &[u8]) -> impl Iterator<Item = &Frozen> + use<'_> {
        let group = run::group_of(from, to);
        self.newest_first().filter(move |rows| match (rows, group) {
            (Frozen::Run(run), Some(group)) => run.may_have_group(group),
            _ => true,
        })
    }

    #[inline]
    pub fn get(&self, key: Hashed) -> Option<Row<'_>> {
        self.newest_first().find_map(|rows| match rows {
            Frozen::Memtable(memtable) => memtable.get(key),
            Frozen::Run(run) => run.get(key),
        })
    }

    /// Memtables that wait to become runs. They take several times the memory of runs.
    pub fn unmerged(&self) -> usize {
        self.mergeable().iter().filter(|part| matches!(part.rows, Frozen::Memtable(_))).count()
    }

    /// Drops the parts that tables now hold. One that is only partly in them can stay: it repeats them.
    pub fn forget_through(&mut self, seq: Seq, trash: &mut Trash) {
        let covered = self.parts.partition_point(|part| part.through <= seq);
        self.parts.drain(..covered).for_each(|part| trash.put(part));
    }

    pub fn merge(&mut self, tuning: &Tuning) -> Option<Job<Merged>> {
        if self.merging {
            return None;
        }
        let parts = self.worth_merging(tuning)?;
        let replaces = parts.first()?.through..=parts.last()?.through;
        let inputs: Vec<Frozen> = parts.iter().rev().map(|part| part.rows.clone()).collect();
        let block_bytes = tuning.block_bytes;
        self.merging = true;
        Some(Job::heavy(async move {
            let rows = Merge::new(inputs.iter().map(|input| input.rows_from(&[])));
            Merged { run: Run::from_sorted(rows, block_bytes), replaces }
        }))
    }

    pub fn merged(&mut self, Merged { run, replaces }: Merged, trash: &mut Trash) {
        self.merging = false;
        let start = self.parts.partition_point(|part| part.through < *replaces.start());
        let end = self.parts.partition_point(|part| part.through <= *replaces.end());
        let merged = Part { rows: Frozen::Run(Arc::new(run)), through: *replaces.end() };
        if start == end {
            trash.put(merged);
        } else {
            self.parts.splice(start..end, [merged]).for_each(|part| trash.put(part));
        }
    }

    fn mergeable(&self) -> &[Part] {
        &self.parts[self.parts.partition_point(|part| part.through <= self.checkpointing)..]
    }

    fn worth_merging(&self, tuning: &Tuning) -> Option<&[Part]> {
        let parts = self.mergeable();
        if let Some(first) = parts.iter().position(|part| matches!(part.rows, Frozen::Memtable(_))) {
            return Some(&parts[first..]);
        }
        // Big runs are left alone, or a follower's would always reach back before the checkpoint.
        let is_big = |part: &Part| part.rows.bytes() > tuning.segment_bytes / 2;
        let small = &parts[parts.iter().rposition(is_big).map_or(0, |last| last + 1)..];
        let sizes: Vec<u64> = small.iter().map(|part| part.rows.bytes() as u64).collect();
        pick_span(&sizes).map(|span| &small[span])
    }
}
