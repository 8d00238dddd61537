//! How a lasting file holds its value. A new one, empty and owned by root, holds none.

use std::ops::Range;

use crate::layout::Slot;

/// Within one page, so that a read is one step, and past the byte that mounts rewrite.
pub const LENGTHS: Range<usize> = 2..4096;

/// A quarter of the files stay in their rank's tables, a quarter go into its packs, and half need a block.
pub fn encode(slot: Slot, value: u64) -> Vec<u8> {
    value.to_le_bytes().repeat([1, 8200, 600, 8200][slot % 4])
}

/// Bytes that nobody wrote come out as a value that nobody set.
pub fn decode(start: &[u8]) -> Option<u64> {
    (!start.is_empty()).then(|| start.first_chunk().map_or(0, |bytes| u64::from_le_bytes(*bytes)))
}

pub fn length(bytes: usize) -> Option<u64> {
    (bytes >= LENGTHS.start).then_some(bytes as u64)
}

pub fn owner(uid: u32) -> Option<u64> {
    (uid != 0).then_some(uid.into())
}
