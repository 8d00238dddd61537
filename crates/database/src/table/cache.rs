//! The tables, and the bound on what is cached of them.
//!
//! An operation that misses runs again from its start, so all that it has read must outlive the fetch. So
//! the clock ticks only when the fetches of earlier ticks are back, and recent ticks are never evicted.

use std::time::Duration;

use rankfs_proto::{Instant, mark};
use serde::{Deserialize, Serialize};

use super::{
    fetch::{ColdPiece, Piece},
    layers::Layout,
    stored::{Mask, StoredTable, TableId},
    tree::{Table, Tick},
};

const SHORTEST_TICK: Duration = Duration::from_millis(10);
pub const PROTECTED_TICKS: Tick = 3;
/// With this much too much, the clock no longer waits for a fetch that is stuck.
pub const MAX_OVERSHOOT: usize = 64 << 20;
const PARTITIONS_SWEPT_AT_ONCE: usize = 256;
/// A block that was used once goes after a whole lap of the hand without use. Indexes and proven blocks get
/// this many, so that a stream of cold look-ups does not wash out what every look-up needs.
const PROVEN_LAPS: usize = 8;
const MAX_HOT_PARTITIONS: usize = 2048;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct HotBlocks {
    /// Its place in the manifest's list.
    table: usize,
    partition: usize,
    blocks: Mask,
}

impl HotBlocks {
    pub fn cold(self, tables: &[StoredTable]) -> Option<ColdPiece> {
        Some(ColdPiece {
            table: tables.get(self.table)?.id,
            piece: Piece::Partition(self.partition, self.blocks),
        })
    }
}

pub struct Tables {
    /// By layer, oldest first, and then by key.
    pub(super) all: Vec<Table>,
    pub(super) layout: Layout,
    pub(super) cached_bytes: usize,
    pub tick: Tick,
    tick_ends: Instant,
    limit: usize,
    /// The table and partition that eviction looks at next.
    hand: (usize, usize),
    /// When the hand began this lap, the one before, and so on.
    laps: [Tick; PROVEN_LAPS + 1],
}

impl Tables {
    pub fn new(limit: usize) -> Tables {
        Tables {
            all: Vec::new(),
            layout: Layout::default(),
            cached_bytes: 0,
            tick: 0,
            tick_ends: Instant(0),
            limit,
            hand: (0, 0),
            laps: Default::default(),
        }
    }

    pub fn cached_bytes(&self) -> usize {
        self.cached_bytes
    }

    pub fn is_full(&self) -> bool {
        self.cached_bytes > self.limit
    }

    /// Lets `add` cache more of a table.
    pub(super) fn fill(&mut self, id: TableId, add: impl FnOnce(&mut Table, Tick)) {
        let Some(place) = self.place(id) else { return };
        let table = &mut self.all[place];
        self.cached_bytes -= table.cached_bytes;
        add(table, self.tick);
        self.cached_bytes += table.cached_bytes;
    }

    /// The most recently used partitions, with the blocks of each that have been read.
    pub fn hot_blocks(&self) -> Vec<HotBlocks> {
        let mut cached = Vec::new();
        for (table, Table { partitions, born, .. }) in self.all.iter().enumerate() {
            let present = partitions.iter().enumerate().filter_map(|(i, slot)| Some((i, slot.as_deref()?)));
            cached
                .extend(present.map(|(i, partition)| (partition.used.get().max(*born), table, i, partition)));
        }
        cached.sort_unstable_by_key(|&(used, table, number, _)| std::cmp::Reverse((used, table, number)));
        let hottest = cached.into_iter().take(MAX_HOT_PARTITIONS);
        hottest
            .map(|(_, table, partition, cached)| HotBlocks { table, partition, blocks: cached.read.get() })
            .collect()
    }

    /// Does a bounded amount of eviction. `oldest_fetch` is the tick of the earliest that is awaited.
    pub fn maintain(&mut self, now: Instant, oldest_fetch: Option<Tick>) {
        let excess = self.cached_bytes().saturating_sub(self.limit);
        let may_tick = oldest_fetch.is_none_or(|tick| tick == self.tick) || excess > MAX_OVERSHOOT;
        if may_tick && now >= self.tick_ends {
            // Stopping after a year and a half of ticks would freeze the cache, so the clock wraps.
            self.tick = self.tick.wrapping_add(1);
            self.tick_ends = now + SHORTEST_TICK;
        }
        self.maintain_at(self.tick, self.limit);
    }

    /// The same for tables that go by another cache's clock.
    pub fn maintain_at(&mut self, now: Tick, limit: usize) {
        (self.tick, self.limit) = (now, limit);
        let mut excess = self.cached_bytes().saturating_sub(limit);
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
        while let Some(table) = self.all.get(self.hand.0) {
            if self.hand.1 <= table.partitions.len() {
                return true;
            }
            self.hand = (self.hand.0 + 1, 1);
        }
        self.laps.rotate_right(1);
        (self.hand, self.laps[0]) = ((0, 0), self.tick);
        false
    }

    fn evict_at_hand(&mut self) -> usize {
        let (tick, table) = (self.tick, &mut self.all[self.hand.0]);
        let is_stale = |used: Tick, is_proven: bool| {
            let spared = tick.wrapping_sub(self.laps[if is_proven { PROVEN_LAPS } else { 1 }]);
            tick.wrapping_sub(used).min(tick.wrapping_sub(table.born)) > spared.max(PROTECTED_TICKS)
        };
        let place = &mut table.partitions[self.hand.1 - 1];
        let Some(partition) = place else { return 0 };
        let mut freed = partition.evict(|slot| is_stale(slot.used.get(), slot.is_proven()));
        if is_stale(partition.used.get(), true) && partition.cached == 0 {
            mark!("database: an index was evicted");
            freed += partition.memory();
            *place = None;
        }
        table.cached_bytes -= freed;
        self.cached_bytes -= freed;
        freed
    }
}
