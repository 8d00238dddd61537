//! Writes that were acknowledged, and that a full store then refused.
//!
//! Until their writer has had an error it believes in them, and may have sent others on its node to read them. So until
//! then the file keeps the size that they gave it, and reading their place fails. It must not show the older bytes.
//! But what the file has beyond its end of that time was written later, and would have replaced them anyway.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankfs_proto::content::{Extent, within};

use super::OpeningId;

#[derive(Default)]
pub struct Refused {
    /// For each opening that has yet to hear, a range that covers all that it has lost.
    ranges: BTreeMap<OpeningId, Range<u64>>,
    /// No bytes that are older than those lie beyond this.
    older_end: u64,
    /// These have had an error, and so rely on none of their writes.
    told: BTreeSet<OpeningId>,
}

impl Refused {
    pub fn add(&mut self, opening: OpeningId, bytes: Range<u64>, older_end: u64) {
        if !self.told.contains(&opening) {
            self.older_end = if self.ranges.is_empty() { older_end } else { self.older_end.max(older_end) };
            let range = self.ranges.entry(opening).or_insert(bytes.clone());
            *range = range.start.min(bytes.start)..range.end.max(bytes.end);
        }
    }

    pub fn note_told(&mut self, opening: OpeningId) {
        self.ranges.remove(&opening);
        self.told.insert(opening);
    }

    pub fn note_closed(&mut self, opening: OpeningId) {
        self.ranges.remove(&opening);
        self.told.remove(&opening);
    }

    pub fn truncate(&mut self, size: u64) {
        self.older_end = self.older_end.min(size);
        self.ranges.retain(|_, range| {
            range.end = range.end.min(size);
            !range.is_empty()
        });
    }

    /// Whether a read of these bytes, which has found these extents, would lack any that were refused.
    pub fn are_missed_by(&self, bytes: &Range<u64>, extents: &[Extent]) -> bool {
        let mut places =
            self.ranges.values().map(|range| range.start.max(bytes.start)..range.end.min(bytes.end));
        places.any(|place| {
            let found: u64 = within(extents, place.clone()).map(|extent| extent.length()).sum();
            !place.is_empty() && (place.start < self.older_end || found < place.end - place.start)
        })
    }

    /// None if there are none.
    pub fn end(&self) -> Option<u64> {
        self.ranges.values().map(|range| range.end).max()
    }
}
