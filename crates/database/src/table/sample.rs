//! Estimates what share of the tables' bytes is dead, with no read of the store.
//!
//! A row is in the sample by the hash of its key, with a chance that is in proportion to its size. So each row in
//! the sample stands for about the same number of bytes, and every job that meets a row can tell whether it is
//! in it. A checkpoint finds which of them it hides, and a compaction counts those that it drops.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Tuning, format::row::Row, pack::Pointer};

/// A byte in a pack counts for this many times less than one in a table. The data pool is far the larger, and the
/// manifest would otherwise be mostly sample.
const PACKED_DISCOUNT: usize = 8;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// The sorted hashes of the sampled rows that no later table hides.
    live: Arc<Vec<u64>>,
    /// How many are hidden, and still stored.
    dead: u64,
}

impl Sample {
    #[inline]
    pub fn takes(row: Row, hash: u64, tuning: &Tuning) -> bool {
        let bytes = row.value.map_or(0, |value| row.key.len() + value.len());
        let bytes = bytes + Pointer::of(row).map_or(0, |pointer| pointer.length as usize / PACKED_DISCOUNT);
        ((hash >> 32) * tuning.bytes_per_sample as u64) >> 32 < bytes as u64
    }

    #[inline]
    pub fn has_live(&self, hash: u64) -> bool {
        self.live.binary_search(&hash).is_ok()
    }

    /// Takes in a new layer, which hides some rows of the sample and adds others.
    pub fn add_layer(&mut self, mut hidden: Vec<u64>, added: Vec<u64>) {
        hidden.sort_unstable();
        let live = Arc::make_mut(&mut self.live);
        live.retain(|hash| hidden.binary_search(hash).is_err());
        live.extend(added);
        live.sort();
        self.dead += hidden.len() as u64;
    }

    pub fn dropped(&mut self, rows: u64) {
        self.dead = self.dead.saturating_sub(rows);
    }

    /// Whether more than one byte in `parts` is dead.
    pub fn is_dead_beyond_one_in(&self, parts: u64) -> bool {
        self.dead.saturating_mul(parts - 1) > self.live.len() as u64
    }
}
