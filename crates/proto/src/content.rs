//! Where a file's bytes are. A file is cut into chunks, and a chunk is a sorted list of extents.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::Block;

pub const CHUNK_BYTES: u64 = 4 << 20;
pub const MAX_FILE_BYTES: u64 = 1 << 50;
/// A write that would take a chunk past either bound fails with `Fragmented`.
pub const MAX_CHUNK_EXTENTS: usize = 64;
pub const MAX_CHUNK_INLINE_BYTES: usize = 4096;
/// The most chunks that one write may touch, or one answer describe.
pub const MAX_CHUNKS_AT_ONCE: usize = 256;
/// The most stored chunks that one truncation may drop.
pub const MAX_CHUNKS_CUT: u64 = 1024;

/// A run of bytes inside one chunk. What no extent covers reads as zeros.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Extent {
    /// From the start of the file.
    pub offset: u64,
    pub data: Data,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Data {
    Inline(Bytes),
    /// A block serves one chunk of one file, and is made visible by a single write.
    Block {
        block: Block,
        skip: u32,
        length: u32,
    },
    /// Only in a write: punches a hole.
    Hole {
        length: u32,
    },
}

impl Extent {
    pub fn length(&self) -> u64 {
        match &self.data {
            Data::Inline(bytes) => bytes.len() as u64,
            Data::Block { length, .. } | Data::Hole { length } => u64::from(*length),
        }
    }

    pub fn end(&self) -> u64 {
        self.offset.saturating_add(self.length())
    }

    /// The part that lies in `from..to`, if any.
    pub fn clip(&self, from: u64, to: u64) -> Option<Extent> {
        let (start, end) = (self.offset.max(from), self.end().min(to));
        if start >= end {
            return None;
        }
        let (cut, length) = ((start - self.offset) as u32, (end - start) as u32);
        let data = match &self.data {
            Data::Inline(bytes) => Data::Inline(bytes.slice(cut as usize..(cut + length) as usize)),
            Data::Block { block, skip, .. } => {
                Data::Block { block: *block, skip: skip.saturating_add(cut), length }
            }
            Data::Hole { .. } => Data::Hole { length },
        };
        Some(Extent { offset: start, data })
    }

    /// Lays this extent over a sorted list, which stays sorted and free of overlaps and holes.
    pub fn lay_over(self, extents: &mut Vec<Extent>) {
        let before = extents.iter().filter_map(|old| old.clip(0, self.offset));
        let after = extents.iter().filter_map(|old| old.clip(self.end(), u64::MAX));
        let own = (!matches!(self.data, Data::Hole { .. })).then(|| self.clone());
        *extents = before.chain(own).chain(after).collect();
    }
}
