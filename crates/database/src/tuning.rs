//! Sizes and intervals. None of them is part of a stored format, so holders may differ in them.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// Cached blocks, indexes and filters. A compaction may briefly hold as much again.
    pub cache_bytes: usize,
    /// Keys and values in the memtable before it is packed into a sorted run.
    pub memtable_bytes: usize,
    /// Journal between checkpoints. Writers are throttled at four times this.
    pub checkpoint_bytes: usize,
    /// One journal object, which is also the unit of parallel replay.
    pub segment_bytes: usize,
    /// Records waiting for the next append before writers are throttled.
    pub unsent_bytes: usize,
    /// One block before compression.
    pub block_bytes: usize,
    /// Blocks that share an index and a filter; at most 64.
    pub partition_blocks: usize,
    /// One object of a table or of a stored ledger.
    pub object_bytes: usize,
    /// A table is made as large as one in this many of the rank's bytes, and fills one object at least.
    pub tables_per_rank: usize,
    /// The estimate of dead bytes follows one row for about this many. A change skews it until the next full merge.
    pub bytes_per_sample: usize,
    /// Rows, live or deleted, that one call to `scan` steps over.
    pub scan_rows: usize,
    /// How often a follower reads the journal.
    pub tail_every: Duration,
    /// The pause after a checkpoint, compaction or deletion has failed.
    pub retry_after: Duration,
    /// The delay before looking for leaked objects, and between updates of the list of hot blocks.
    pub tidy_after: Duration,
    /// Take no checkpoint and let the journal grow without bound, to measure a long replay.
    pub hold_checkpoints: bool,
}

impl Default for Tuning {
    fn default() -> Tuning {
        Tuning {
            cache_bytes: 1024 * MIB,
            memtable_bytes: 4 * MIB,
            checkpoint_bytes: 32 * MIB,
            segment_bytes: 16 * MIB,
            unsent_bytes: 4 * MIB,
            // With the row that takes it past this, a block still fits the allocator's 8 KiB and not its 10.
            block_bytes: 8 * KIB - 128,
            partition_blocks: 64,
            object_bytes: 4 * MIB,
            tables_per_rank: 256,
            bytes_per_sample: MIB,
            scan_rows: 8192,
            tail_every: Duration::from_millis(100),
            retry_after: Duration::from_millis(500),
            tidy_after: Duration::from_secs(30),
            hold_checkpoints: false,
        }
    }
}

impl Tuning {
    /// So small that a few dozen changes roll, flush, compact and miss the cache.
    pub fn tiny() -> Tuning {
        Tuning {
            cache_bytes: 2 * KIB,
            memtable_bytes: 300,
            checkpoint_bytes: 1500,
            segment_bytes: 700,
            unsent_bytes: 4 * KIB,
            block_bytes: 128,
            partition_blocks: 3,
            object_bytes: 700,
            tables_per_rank: 32,
            bytes_per_sample: 500,
            scan_rows: 8,
            tail_every: Duration::from_millis(100),
            retry_after: Duration::from_millis(20),
            tidy_after: Duration::from_secs(1),
            hold_checkpoints: false,
        }
    }
}
