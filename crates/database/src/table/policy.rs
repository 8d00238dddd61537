//! Which layers to merge. They are tiered: a row is rewritten about once each time the rank grows fourfold.

use std::ops::Range;

use super::layer::Layer;

const FAN_IN: usize = 4;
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

/// `first_free` is the first layer after those that are being compacted already.
pub fn pick_compaction(layers: &[Layer], first_free: usize) -> Option<Range<usize>> {
    let rows: u64 = layers.iter().map(|layer| layer.stored.rows).sum();
    let tombstones: u64 = layers.iter().map(|layer| layer.stored.tombstones).sum();
    // Tombstones slow scans and keep dead rows stored, until a merge reaches the oldest layer.
    if first_free == 0 && tombstones * 4 > rows {
        return Some(0..layers.len());
    }
    let sizes: Vec<u64> = layers[first_free..].iter().map(|layer| layer.stored.bytes).collect();
    pick_span(&sizes).map(|span| first_free + span.start..first_free + span.end)
}
