//! The layers, and the bound on what is cached of them.
//!
//! An operation that misses runs again from its start, so all that it has read must outlive the fetch. So
//! the clock ticks only when the fetches of earlier ticks are back, and recent ticks are never evicted.

use std::{ops::Range, time::Duration};

use rankfs_proto::{Instant, mark};
use serde::{Deserialize, Serialize};

use super::{
    fetch::{Cold, Piece},
    layer::{Layer, Tick},
    stored::{Mask, StoredLayer},
};
use crate::{objects::Id, work::Trash};

const SHORTEST_TICK: Duration = Duration::from_millis(10);
const PROTECTED_TICKS: Tick = 3;
/// With this much too much, the clock no longer waits for a fetch that is stuck.
const MAX_OVERSHOOT: usize = 64 << 20;
const PARTITIONS_SWEPT_AT_ONCE: usize = 256;
/// A block that was used once goes after a whole lap of the hand without use. Indexes and proven blocks get
/// this many, so that a stream of cold look-ups does not wash out what every look-up needs.
const PROVEN_LAPS: usize = 8;
const MAX_HOT_PARTITIONS: usize = 2048;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotBlocks {
    /// Its place in the manifest's list.
    layer: usize,
    partition: usize,
    blocks: Mask,
}

impl HotBlocks {
    pub fn cold(self, layers: &[StoredLayer]) -> Option<Cold> {
        Some(Cold { layer: layers.get(self.layer)?.id, piece: Piece::Partition(self.partition, self.blocks) })
    }
}

pub struct Tables {
    /// Oldest first.
    pub layers: Vec<Layer>,
    pub tick: Tick,
    tick_ends: Instant,
    limit: usize,
    /// The layer and partition that eviction looks at next.
    hand: (usize, usize),
    /// When the hand began this lap, the one before, and so on.
    laps: [Tick; PROVEN_LAPS + 1],
}

impl Tables {
    pub fn new(limit: usize) -> Tables {
        Tables {
            layers: Vec::new(),
            tick: 0,
            tick_ends: Instant(0),
            limit,
            hand: (0, 0),
            laps: Default::default(),
        }
    }

    pub fn stored(&self) -> Vec<StoredLayer> {
        self.layers.iter().map(|layer| layer.stored).collect()
    }

    pub fn position(&self, id: Id) -> Option<usize> {
        self.layers.iter().position(|layer| layer.stored.id == id)
    }

    pub fn cached_bytes(&self) -> usize {
        self.layers.iter().map(|layer| layer.cached_bytes).sum()
    }

    pub fn is_full(&self) -> bool {
        self.cached_bytes() > self.limit
    }

    pub fn replace(&mut self, span: Range<usize>, mut layer: Option<Layer>, trash: &mut Trash) {
        layer.iter_mut().for_each(|layer| layer.born = self.tick);
        self.layers.splice(span, layer).for_each(|dead| trash.put(dead));
    }

    /// Takes on a manifest's layers, keeping what is cached of those that stay.
    pub fn adopt(&mut self, stored: &[StoredLayer], trash: &mut Trash) {
        let layers = stored.iter().map(|stored| match self.position(stored.id) {
            Some(kept) => self.layers.swap_remove(kept),
            None => Layer::cold(*stored),
        });
        let layers = layers.collect();
        std::mem::replace(&mut self.layers, layers).into_iter().for_each(|dead| trash.put(dead));
    }

    /// The most recently used partitions, with the blocks of each that have been read.
    pub fn hot_blocks(&self) -> Vec<HotBlocks> {
        let mut cached = Vec::new();
        for (layer, Layer { partitions, born, .. }) in self.layers.iter().enumerate() {
            let present = partitions.iter().enumerate().filter_map(|(i, slot)| Some((i, slot.as_deref()?)));
            cached
                .extend(present.map(|(i, partition)| (partition.used.get().max(*born), layer, i, partition)));
        }
        cached.sort_unstable_by_key(|&(used, layer, number, _)| std::cmp::Reverse((used, layer, number)));
        let hottest = cached.into_iter().take(MAX_HOT_PARTITIONS);
        hottest
            .map(|(_, layer, partition, cached)| HotBlocks { layer, partition, blocks: cached.read.get() })
            .collect()
    }

    /// Does a bounded amount of eviction. `oldest_fetch` is the tick of the earliest that is awaited.
    pub fn maintain(&mut self, now: Instant, oldest_fetch: Option<Tick>) {
        let mut excess = self.cached_bytes().saturating_sub(self.limit);
        let may_tick = oldest_fetch.is_none_or(|tick| tick == self.tick) || excess > MAX_OVERSHOOT;
        if may_tick && now >= self.tick_ends {
            // Stopping after a year and a half of ticks would freeze the cache, so the clock wraps.
            self.tick = self.tick.wrapping_add(1);
            self.tick_ends = now + SHORTEST_TICK;
        }
        for _ in 0..PARTITIONS_SWEPT_AT_ONCE {
            if excess == 0 || !self.advance_hand() {
                break;
            }
            excess = excess.saturating_sub(self.evict_at_hand());
        }
    }

    /// False at the end of a lap.
    fn advance_hand(&mut self) -> bool {
        self.hand.1 += 1;
        while let Some(layer) = self.layers.get(self.hand.0) {
            if self.hand.1 <= layer.partitions.len() {
                return true;
            }
            self.hand = (self.hand.0 + 1, 1);
        }
        self.laps.rotate_right(1);
        (self.hand, self.laps[0]) = ((0, 0), self.tick);
        false
    }

    fn evict_at_hand(&mut self) -> usize {
        let (tick, layer) = (self.tick, &mut self.layers[self.hand.0]);
        let is_stale = |used: Tick, is_proven: bool| {
            let spared = tick.wrapping_sub(self.laps[if is_proven { PROVEN_LAPS } else { 1 }]);
            tick.wrapping_sub(used).min(tick.wrapping_sub(layer.born)) > spared.max(PROTECTED_TICKS)
        };
        let place = &mut layer.partitions[self.hand.1 - 1];
        let Some(partition) = place else { return 0 };
        let mut freed = partition.evict(|slot| is_stale(slot.used.get(), slot.is_proven()));
        if is_stale(partition.used.get(), true) && partition.cached == 0 {
            mark!("database: an index was evicted");
            freed += partition.memory();
            *place = None;
        }
        layer.cached_bytes -= freed;
        freed
    }
}
