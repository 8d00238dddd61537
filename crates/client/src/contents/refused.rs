//! Writes that were acknowledged, and that a full store then refused.
//!
//! Until their writer has had an error it believes in them, and may have sent others on its node to read them. So until
//! then the file keeps the size that they gave it, and reading their place fails. It must not show the older bytes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use super::OpeningId;

#[derive(Default)]
pub struct Refused {
    /// For each opening that has yet to hear, a range that covers all that it has lost.
    ranges: BTreeMap<OpeningId, Range<u64>>,
    /// These have had an error, and so rely on none of their writes.
    told: BTreeSet<OpeningId>,
}

impl Refused {
    pub fn add(&mut self, opening: OpeningId, bytes: Range<u64>) {
        if !self.told.contains(&opening) {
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
        self.ranges.retain(|_, range| {
            range.end = range.end.min(size);
            !range.is_empty()
        });
    }

    pub fn overlaps(&self, bytes: &Range<u64>) -> bool {
        self.ranges.values().any(|range| range.start < bytes.end && bytes.start < range.end)
    }

    /// None if there are none.
    pub fn end(&self) -> Option<u64> {
        self.ranges.values().map(|range| range.end).max()
    }
}
