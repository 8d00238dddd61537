//! Where a file's bytes are. A file is cut into chunks, and a chunk is a sorted list of extents.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::block::Block;

pub const CHUNK_BYTES: u64 = 4 << 20;
pub const MAX_FILE_BYTES: u64 = 1 << 50;
/// The most chunks that one write may touch.
pub const MAX_CHUNKS_WRITTEN: usize = 32;
/// The most ranges that one write may call superseded.
pub const MAX_SUPERSEDED: usize = 1024;
/// The most changed ranges that one rewrite can name.
pub const MAX_REWRITTEN: usize = 1024;
/// A file of up to this size keeps its bytes at its rank, which packs them with its neighbours'.
pub const SMALL_FILE_BYTES: u32 = 64 << 10;
/// Inline extents that touch are joined, up to this length.
const MAX_JOINED_BYTES: usize = 4096;

/// How crowded a chunk may get. Each write stores the chunk's whole list again, so less room means smaller
/// records, and more means fewer bytes rewritten by compaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    pub extents: u16,
    pub inline_bytes: u32,
}

impl Room {
    /// No write is given more.
    pub const MOST: Room = Room { extents: 512, inline_bytes: 2 * SMALL_FILE_BYTES };
}

impl Default for Room {
    fn default() -> Room {
        Room::MOST
    }
}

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
    /// A block is made visible by a single write. It serves one chunk of one file or, if it was appended
    /// across the end of a chunk, two.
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
        // One that merely touches its start is taken too, since the two may be joined.
        let first = extents.partition_point(|old| old.end() < self.offset);
        let last = extents.partition_point(|old| old.offset < self.end()).max(first);
        let mut new: Vec<_> =
            extents[first..last].iter().filter_map(|old| old.clip(0, self.offset)).collect();
        let after = extents[first..last].last().and_then(|old| old.clip(self.end(), u64::MAX));
        match (new.last_mut(), &self.data) {
            (_, Data::Hole { .. }) => {}
            (Some(Extent { data: Data::Inline(before), .. }), Data::Inline(own))
                if before.len() + own.len() <= MAX_JOINED_BYTES
                    && !self.offset.is_multiple_of(CHUNK_BYTES) =>
            {
                *before = [&before[..], own].concat().into()
            }
            _ => new.push(self),
        }
        extents.splice(first..last, new.into_iter().chain(after));
    }
}

/// The parts of a sorted list that lie in `range`.
pub fn within(extents: &[Extent], range: Range<u64>) -> impl Iterator<Item = Extent> + Clone {
    let first = extents.partition_point(|extent| extent.end() <= range.start);
    let touching = extents[first..].iter().take_while(move |extent| extent.offset < range.end);
    touching.filter_map(move |extent| extent.clip(range.start, range.end))
}

/// How many bytes of a list are inline.
pub fn inline_bytes(extents: &[Extent]) -> usize {
    let inline = extents.iter().filter(|extent| matches!(extent.data, Data::Inline(_)));
    inline.map(Extent::length).sum::<u64>() as usize
}

/// Cuts a range of a file where its chunks end.
pub fn by_chunk(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let chunks =
        if range.is_empty() { 0..0 } else { range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) };
    chunks.map(move |chunk| range.start.max(chunk * CHUNK_BYTES)..range.end.min((chunk + 1) * CHUNK_BYTES))
}

#[test]
fn ranges_are_cut_at_the_ends_of_chunks() {
    const C: u64 = CHUNK_BYTES;
    assert_eq!(by_chunk(C - 1..2 * C + 1).collect::<Vec<_>>(), [C - 1..C, C..2 * C, 2 * C..2 * C + 1]);
    assert_eq!(by_chunk(5..5).count(), 0);
}
