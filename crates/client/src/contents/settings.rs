//! Every bound on file contents in a client. Whoever reaches one waits.

use std::time::Duration;

use rankfs_proto::{
    content::{CHUNK_BYTES, MAX_CHUNKS_WRITTEN, Room, SMALL_FILE_BYTES},
    ops::MAX_RESERVED_BLOCKS,
};

/// A write is taken whole, so this is also how far one can overshoot the bound on buffers.
const MAX_BLOCKS_IN_AN_APPEND: usize = 4;

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// Written bytes that are not yet in the store. Like uploads and fetches, these have shares: one user's
    /// files on one rank get half at most.
    pub buffer_bytes: usize,
    pub upload_bytes: usize,
    pub fetch_bytes: usize,
    /// What the smallest upload or fetch counts as, which bounds their number.
    pub min_transfer_bytes: usize,
    /// Parts of blocks that have been read.
    pub cache_bytes: usize,
    /// Extents that have been read, for all files together.
    pub layout_bytes: usize,
    /// A buffer is uploaded once it has this much. No more than a chunk.
    pub block_bytes: usize,
    /// A buffer of up to this much goes to the rank with its commit, and needs no block. No more than half of
    /// the room for such bytes.
    pub inline_bytes: usize,
    /// So do all the bytes of a file that is no longer than this. No more than a block.
    pub small_file_bytes: u32,
    /// Each commit journals all of a small file's inline bytes again. So once it has had this many, and goes on changing
    /// a little at a time, as a log does, it is compacted like a large one.
    pub small_file_commits: u64,
    /// How many buffers and uncommitted blocks one file may have.
    pub file_pieces: usize,
    /// How many block ids a session holds, used or not, until their commits.
    pub reserved_blocks: usize,
    /// How many chunks one commit touches. At least three.
    pub commit_chunks: usize,
    /// A file that stays open is committed this long after a write, so that logs can be followed.
    pub commit_after: Duration,
    /// How crowded a chunk may get. Compaction begins before that, and a writer that outruns it waits.
    pub room: Room,
    /// How many compactions run at once for one rank. Each keeps a block id back from the writers.
    pub compactions: usize,
    /// How far one opening reads ahead, and in what steps.
    pub read_ahead_bytes: usize,
    pub fetch_step_bytes: usize,
    /// How many of a directory's files are asked for at once, ahead of a program that reads them in turn.
    pub files_ahead: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            buffer_bytes: 192 << 20,
            upload_bytes: 128 << 20,
            fetch_bytes: 128 << 20,
            min_transfer_bytes: 256 << 10,
            cache_bytes: 128 << 20,
            layout_bytes: 32 << 20,
            block_bytes: CHUNK_BYTES as usize,
            inline_bytes: 4096,
            small_file_bytes: SMALL_FILE_BYTES,
            small_file_commits: 32,
            file_pieces: 1024,
            reserved_blocks: MAX_RESERVED_BLOCKS,
            commit_chunks: MAX_CHUNKS_WRITTEN,
            commit_after: Duration::from_secs(5),
            room: Room { extents: Room::MOST.extents / 2, inline_bytes: 16 << 10 },
            compactions: 4,
            read_ahead_bytes: 32 << 20,
            fetch_step_bytes: 1 << 20,
            files_ahead: 16,
        }
    }
}

impl Settings {
    /// So small that a few writes of tens of bytes reach every bound.
    pub fn tiny() -> Settings {
        Settings {
            buffer_bytes: 2048,
            upload_bytes: 256,
            fetch_bytes: 256,
            min_transfer_bytes: 32,
            cache_bytes: 2048,
            layout_bytes: 2048,
            block_bytes: 64,
            inline_bytes: 8,
            small_file_bytes: 48,
            small_file_commits: 4,
            file_pieces: 8,
            reserved_blocks: 6,
            commit_chunks: 3,
            commit_after: Duration::from_millis(300),
            room: Room { extents: 8, inline_bytes: 32 },
            compactions: 1,
            read_ahead_bytes: 256,
            fetch_step_bytes: 32,
            files_ahead: 2,
        }
    }

    /// The most that one write may carry. An append of up to this much is never torn.
    pub fn max_write(&self) -> usize {
        self.block_bytes * self.blocks_in_an_append()
    }

    /// They must fit in one commit, wherever in a chunk they begin, and all have their ids at once.
    pub(super) fn blocks_in_an_append(&self) -> usize {
        let most = MAX_BLOCKS_IN_AN_APPEND.min(self.reserved_blocks - self.compactions);
        most.min(self.commit_chunks - 1).min(self.runs_in_a_commit())
    }

    /// A writer that has compacted a chunk may fill it twice as far. Otherwise faster writers could take the room
    /// that it made, every time.
    pub(super) fn room_for(&self, is_small_file: bool, has_compacted: bool) -> Room {
        let (Room { extents, inline_bytes }, doubled) = (self.room, u8::from(has_compacted));
        let inline_bytes = if is_small_file { inline_bytes.max(self.small_file_bytes) } else { inline_bytes };
        Room { extents: extents << doubled, inline_bytes: inline_bytes << doubled }
    }

    pub(super) fn is_small(&self, file_size: u64) -> bool {
        file_size <= self.small_file_bytes.into()
    }

    /// For one chunk. Each run may split an extent, and compaction frees half of the room.
    pub(super) fn runs_in_a_commit(&self) -> usize {
        usize::from(self.room.extents) / 4
    }
}
