//! Which parts of a whole stored object are sound.

use std::ops::Range;

use rankfs_proto::{Ino, block::Block};

use crate::format::{self, ENTRY_BYTES, SEGMENT_BYTES};

fn sound_index<'a>(block: &Block, object: &'a [u8]) -> Option<&'a [u8]> {
    object.get(format::index_span(block.size)).filter(|index| format::hash(index) == block.digest)
}

fn segments(block: &Block) -> impl Iterator<Item = Range<u32>> {
    (0..block.size).step_by(SEGMENT_BYTES as usize).map(|start| start..block.size.min(start + SEGMENT_BYTES))
}

fn sound_segment<'a>(index: &[u8], object: &'a [u8], segment: &Range<u32>) -> Option<&'a [u8]> {
    let entry = &index[(segment.start / SEGMENT_BYTES) as usize * ENTRY_BYTES..];
    object.get(segment.start as usize..segment.end as usize).filter(|it| entry.starts_with(&format::hash(it)))
}

/// The ranges of the block that cannot be read from this object. None if its index is damaged, and so none can.
pub fn bad_segments(block: &Block, object: &[u8]) -> Option<Vec<Range<u32>>> {
    let index = sound_index(block, object)?;
    Some(segments(block).filter(|it| sound_segment(index, object, it).is_none()).collect())
}

/// Whether these ranges of the block can be read from this object.
pub fn is_sound(block: &Block, ranges: &[Range<u32>], object: &[u8]) -> bool {
    let is_used =
        |segment: &Range<u32>| ranges.iter().any(|it| it.start < segment.end && segment.start < it.end);
    sound_index(block, object).is_some_and(|index| {
        segments(block).filter(is_used).all(|it| sound_segment(index, object, &it).is_some())
    })
}

/// `damaged`, with every part that is sound only in `copy` taken from that. None if there is no such part.
pub fn merge(block: &Block, damaged: &[u8], copy: &[u8]) -> Option<Vec<u8>> {
    let own_index = sound_index(block, damaged);
    let index = own_index.or_else(|| sound_index(block, copy))?;
    let (mut merged, mut has_gained) = (damaged.to_vec(), own_index.is_none());
    merged.resize(block.size as usize, 0);
    merged.extend(index);
    for segment in segments(block).filter(|it| sound_segment(index, damaged, it).is_none()) {
        if let Some(sound) = sound_segment(index, copy, &segment) {
            merged[segment.start as usize..segment.end as usize].copy_from_slice(sound);
            has_gained = true;
        }
    }
    has_gained.then_some(merged)
}

/// Whether this is the whole object of some other block, which has the same name. It agrees with its own index, and that is
/// not this block's, even with damage mended. `owner` is this block's file.
pub fn is_another(block: &Block, owner: Ino, object: &[u8]) -> bool {
    let unlabelled = (object.len() as u64).saturating_sub(format::stored_bytes(0));
    let entries = unlabelled.div_ceil(u64::from(SEGMENT_BYTES) + ENTRY_BYTES as u64);
    let size = unlabelled.saturating_sub(entries * ENTRY_BYTES as u64) as u32;
    let Some(index) = object.get(format::index_span(size)).filter(|_| size > 0) else { return false };
    let other = Block { size, digest: format::hash(index), ..*block };
    bad_segments(&other, object).is_some_and(|bad| bad.is_empty())
        && crate::reindex(block, owner, object).is_none()
}
