//! Which layers to merge. They are tiered: a row is rewritten about once each time the rank grows fourfold.

use std::ops::Range;

use crate::Tuning;

pub const FAN_IN: usize = 4;
/// Beyond this, writers wait for compaction.
pub const MAX_LAYERS: usize = 32;
/// Beyond this, layers of unlike sizes are merged too.
const MANY_LAYERS: usize = 12;

/// Of sizes listed oldest first, a span of several in which the oldest does not dwarf the rest.
pub fn pick_span(sizes: &[u64]) -> Option<Range<usize>> {
    let mut newer: u64 = sizes.iter().sum();
    for (start, size) in sizes.iter().enumerate() {
        newer -= size;
        if sizes.len() - start >= FAN_IN && *size * 2 <= newer {
            return Some(start..sizes.len());
        }
    }
    (sizes.len() > MANY_LAYERS).then(|| sizes.len() - FAN_IN..sizes.len())
}

/// Tables grow with the rank. So the manifest stays short, and a step of a compaction takes a small share of the space.
pub fn table_bytes(rank_bytes: u64, tuning: &Tuning) -> u64 {
    (rank_bytes / tuning.tables_per_rank as u64).max(tuning.object_bytes as u64)
}
