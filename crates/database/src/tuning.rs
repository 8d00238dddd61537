//! Sizes and intervals. None of them is part of a stored format, so holders may differ in them.

use std::time::Duration;

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tuning {
    /// Cached blocks, indexes and filters. A compaction may briefly hold as much again.
    pub cache_bytes: usize,
    /// Keys and values in the memtable before it becomes a sorted run.
    pub memtable_bytes: usize,
    /// Journal between checkpoints. Writers are throttled at four times this.
    pub checkpoint_bytes: usize,
    /// One journal object, which is also the unit of parallel replay.
    pub segment_bytes: usize,
    /// Records waiting for the next append before writers are throttled.
    pub unsent_bytes: usize,
    /// The largest frame that is also written to the bookmark, which saves it a trip.
    pub noted_bytes: usize,
    /// One block before compression.
    pub block_bytes: usize,
    /// Blocks that share an index and a filter; at most 64.
    pub partition_blocks: usize,
    /// One object of a table or of a stored ledger.
    pub object_bytes: usize,
    /// The ranges without rows that the manifest keeps for each table of less than one object.
    pub holes_per_table: usize,
    /// A table is made as large as one in this many of the rank's bytes, and fills one object at least.
    pub tables_per_rank: usize,
    /// The estimate of dead bytes follows one row for about this many. A change skews it until the next full merge.
    pub bytes_per_sample: usize,
    /// A shorter tail stays in its table, where it costs little more than a pointer would.
    pub min_packed_bytes: usize,
    /// A pack ends with the entry that takes it past this, or past a few times as much in a large rank.
    pub pack_bytes: usize,
    /// Repacking may rewrite every table, so it waits until that costs no more than this for each byte that it frees.
    pub table_bytes_per_freed_byte: u64,
    /// Cached pages of packs, besides `cache_bytes`.
    pub pack_cache_bytes: usize,
    /// The least that is read of a pack.
    pub page_bytes: usize,
    /// What is read of a pack when its entries are being read in turn.
    pub read_ahead_bytes: usize,
    /// Records waiting for the next append before contents have to wait, if others are waiting for appends.
    pub unsent_contents_bytes: usize,
    /// After this long with no answer from the data pool, a checkpoint does without it.
    pub data_pool_patience: Duration,
    /// For this long, the pack of a job that failed or died is deleted again at each search for leaks.
    pub watch_strays_for: Duration,
    /// Rows, live or deleted, that one call to `scan` steps over.
    pub scan_rows: usize,
    /// How often a follower reads the journal.
    pub tail_every: Duration,
    /// The pause after a checkpoint, compaction or deletion has failed.
    pub retry_after: Duration,
    /// The delay before looking for leaked objects, and between updates of the list of hot blocks.
    pub tidy_after: Duration,
    /// The scrub reads every table once in this time.
    pub scrub_within: Duration,
    // Off by default. It gains a user nothing: it lets `rankfs bench long-journal` build a journal of about 5 GiB,
    // which took 10 to 11 s to take over. It is off because the journal, and so a takeover, then grows without
    // limit. Turn it on only to measure a replay. See journals 07 and 33, and docs/benchmarks.md for the runs.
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
            noted_bytes: 256 * KIB,
            // With the row that takes it past this, a block still fits the allocator's 8 KiB and not its 10.
            block_bytes: 8 * KIB - 128,
            partition_blocks: 64,
            object_bytes: 4 * MIB,
            holes_per_table: 64,
            tables_per_rank: 256,
            bytes_per_sample: MIB,
            min_packed_bytes: 256,
            pack_bytes: 2 * MIB,
            table_bytes_per_freed_byte: 8,
            pack_cache_bytes: 256 * MIB,
            page_bytes: 32 * KIB,
            read_ahead_bytes: MIB,
            unsent_contents_bytes: 64 * KIB,
            // Ceph takes about 7 s to go round a dead disk.
            data_pool_patience: Duration::from_secs(10),
            watch_strays_for: Duration::from_secs(7 * 24 * 3600),
            scan_rows: 8192,
            tail_every: Duration::from_millis(100),
            retry_after: Duration::from_millis(500),
            tidy_after: Duration::from_secs(30),
            scrub_within: Duration::from_secs(24 * 3600),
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
            noted_bytes: 2 * KIB,
            block_bytes: 128,
            partition_blocks: 3,
            object_bytes: 700,
            holes_per_table: 2,
            tables_per_rank: 32,
            bytes_per_sample: 500,
            min_packed_bytes: 2,
            pack_bytes: 200,
            table_bytes_per_freed_byte: 1000,
            pack_cache_bytes: KIB,
            page_bytes: 32,
            read_ahead_bytes: 128,
            unsent_contents_bytes: 500,
            data_pool_patience: Duration::from_secs(2),
            watch_strays_for: Duration::from_secs(600),
            scan_rows: 8,
            tail_every: Duration::from_millis(100),
            retry_after: Duration::from_millis(20),
            tidy_after: Duration::from_secs(1),
            scrub_within: Duration::from_secs(60),
            hold_checkpoints: false,
        }
    }
}
