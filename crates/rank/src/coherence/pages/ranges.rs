//! Which of a file's pages a change alters, and which of those a node may still have.
//!
//! A node that drops a page loses what a device is putting there, and cannot drop one that it is writing back. So a recall names
//! only what changes, and the lease goes on for the rest. The node gets no new page until it has leased the file again.
//!
//! Two nodes that write one page back wait for each other. Either may then let changes *pass* a recall that it has yet to answer.
//! Their authors are told, and their programs' syncs wait for the answer instead, which no write-back does.

use std::{collections::BTreeSet, ops::Range};

use rangemap::RangeSet;
use rankfs_namespace::{Plan, rows::SessionNo};
use rankfs_proto::{
    ops::{Change, WriteKind},
    session::RecallNo,
};

use super::Patience;

/// No kernel has smaller pages.
const PAGE_BYTES: u64 = 4096;
/// Beyond this many in one change, the closest are joined.
const MAX_RANGES: usize = 256;
const ALL: Range<u64> = 0..u64::MAX;

pub type Ranges = RangeSet<u64>;

/// What a node that has pages of a file has been asked to give up since it last leased that.
#[derive(Default)]
pub(super) struct Recalls {
    pub dropped: Ranges,
    /// The oldest comes first.
    pub open: Vec<Recall>,
}

pub(super) struct Recall {
    pub no: RecallNo,
    pub ranges: Ranges,
    pub patience: Patience,
    /// Once changes may pass it: the authors of those that have.
    pub passed_by: Option<BTreeSet<SessionNo>>,
}

impl Recalls {
    /// Those of the ranges that the node has neither dropped nor been asked to.
    pub fn unasked(&self, ranges: &Ranges) -> Ranges {
        let mut unasked: Ranges = ranges.iter().flat_map(|range| self.dropped.gaps(range)).collect();
        for recall in &self.open {
            unasked = unasked.iter().flat_map(|range| recall.ranges.gaps(range)).collect();
        }
        unasked
    }

    pub fn holds_up(&self, ranges: &Ranges) -> bool {
        self.open.iter().any(|recall| recall.passed_by.is_none() && recall.overlaps(ranges))
    }

    /// For when no change is waiting. A range that is forgotten is only recalled once more.
    pub fn forget_beyond_bound(&mut self) {
        if self.dropped.len() > MAX_RANGES {
            self.dropped.clear();
        }
    }
}

impl Recall {
    pub fn overlaps(&self, ranges: &Ranges) -> bool {
        ranges.iter().any(|range| self.ranges.overlaps(range))
    }
}

pub(super) fn all() -> Ranges {
    Ranges::from([ALL])
}

pub(super) fn is_all(ranges: &Ranges) -> bool {
    ranges.first() == Some(&ALL)
}

/// The pages that a change of one file's contents makes wrong.
pub(super) fn altered_by(change: &Change, plan: &Plan) -> Ranges {
    // A kernel drops them all for a smaller size anyway.
    let Some((old_size, size)) = plan.sizes.filter(|_| !plan.shortens) else { return all() };
    let mut bytes = match change {
        Change::Write { write, .. } => match &write.kind {
            WriteKind::Append | WriteKind::AppendAndLease | WriteKind::AppendIfAlone => {
                Vec::from_iter(Some(old_size..size))
            }
            WriteKind::Erase(erased) => vec![erased.clone()],
            _ => write.extents.iter().map(|extent| extent.offset..extent.end()).collect(),
        },
        _ => Vec::new(),
    };
    // A file that grows mostly goes on growing, and then needs no further recall. What lay between the two ends was zeros already.
    bytes.extend((size > old_size).then_some(size..u64::MAX));
    let whole_pages = |bytes: Range<u64>| {
        bytes.start - bytes.start % PAGE_BYTES
            ..bytes.end.checked_next_multiple_of(PAGE_BYTES).unwrap_or(u64::MAX)
    };
    join_closest(bytes.into_iter().filter(|bytes| !bytes.is_empty()).map(whole_pages).collect())
}

fn join_closest(mut ranges: Ranges) -> Ranges {
    if let (Some(first), Some(last), true) = (ranges.first(), ranges.last(), ranges.len() > MAX_RANGES) {
        let mut gaps: Vec<_> = ranges.gaps(&(first.start..last.end)).collect();
        gaps.sort_by_key(|gap| gap.end - gap.start);
        gaps.truncate(ranges.len() - MAX_RANGES);
        ranges.extend(gaps);
    }
    ranges
}

#[test]
fn a_change_of_very_many_pages_spares_the_widest_gaps() {
    let near = (0..1000).map(|page| 2 * page * PAGE_BYTES..(2 * page + 1) * PAGE_BYTES);
    let ranges: Ranges = near.chain(Some(1 << 30..2 << 30)).collect();
    let joined = join_closest(ranges.clone());
    assert_eq!(joined.len(), MAX_RANGES);
    assert!(ranges.iter().all(|range| joined.gaps(range).next().is_none()) && !joined.contains(&(1 << 29)));
}
