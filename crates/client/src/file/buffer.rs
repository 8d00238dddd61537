//! The written bytes of one chunk, until they become a block.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use rankfs_proto::{
    block::Block,
    content::{CHUNK_BYTES, Data, Extent},
};

/// Cuts a range of a file where its chunks end.
pub fn by_chunk(range: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    let chunks =
        if range.is_empty() { 0..0 } else { range.start / CHUNK_BYTES..range.end.div_ceil(CHUNK_BYTES) };
    chunks.map(move |chunk| range.start.max(chunk * CHUNK_BYTES)..range.end.min((chunk + 1) * CHUNK_BYTES))
}

/// Runs of bytes by their offset in the file. No two overlap or touch.
#[derive(Default)]
pub struct Buffer {
    runs: BTreeMap<u64, Vec<u8>>,
    bytes: usize,
}

impl Buffer {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn runs(&self) -> usize {
        self.runs.len()
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) {
        let end = offset + data.len() as u64;
        let reaches = |(&start, run): (&u64, &Vec<u8>)| (start + run.len() as u64 >= offset).then_some(start);
        let start = self.runs.range(..=offset).next_back().and_then(reaches).unwrap_or(offset);
        let mut run = self.take(start).unwrap_or_else(|| {
            // Whoever starts a later chunk at its first byte is streaming, and will fill it.
            Vec::with_capacity(if offset > 0 && offset.is_multiple_of(CHUNK_BYTES) {
                CHUNK_BYTES as usize
            } else {
                0
            })
        });
        let at = (offset - start) as usize;
        let overlap = data.len().min(run.len() - at);
        run[at..at + overlap].copy_from_slice(&data[..overlap]);
        run.extend_from_slice(&data[overlap..]);
        while let Some((&next, _)) = self.runs.range(offset..=end).next() {
            let later = self.take(next).unwrap_or_default();
            run.extend_from_slice(later.get((end - next) as usize..).unwrap_or_default());
        }
        self.bytes += run.len();
        self.runs.insert(start, run);
    }

    /// A copy of the bytes that lie in `range`.
    pub fn read(&self, range: Range<u64>) -> impl Iterator<Item = Extent> {
        self.runs.range(..range.end).filter_map(move |(&start, run)| {
            let from = range.start.saturating_sub(start) as usize;
            let part =
                run.get(from..run.len().min((range.end - start) as usize)).filter(|part| !part.is_empty())?;
            Some(Extent { offset: start + from as u64, data: Data::Inline(Bytes::copy_from_slice(part)) })
        })
    }

    pub fn into_inline(self) -> impl Iterator<Item = Extent> {
        self.runs
            .into_iter()
            .map(|(offset, run)| Extent { offset, data: Data::Inline(Bytes::copy_from_slice(&run)) })
    }

    /// Packs the runs end to end, and says where each went.
    pub fn into_block(self, make: impl FnOnce(&[&[u8]]) -> Block) -> Vec<Extent> {
        let block = make(&self.runs.values().map(Vec::as_slice).collect::<Vec<_>>());
        let (mut skip, mut extents) = (0, Vec::new());
        for (offset, run) in self.runs {
            extents.push(Extent { offset, data: Data::Block { block, skip, length: run.len() as u32 } });
            skip += run.len() as u32;
        }
        extents
    }

    fn take(&mut self, start: u64) -> Option<Vec<u8>> {
        self.runs.remove(&start).inspect(|run| self.bytes -= run.len())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rankfs_proto::block::{BlockId, BlockName, Place};

    use super::*;

    proptest! {
        #[test]
        fn holds_the_last_byte_written_at_each_offset(
            writes in prop::collection::vec((0..200u64, prop::collection::vec(any::<u8>(), 1..40)), 1..20),
            from in 0..240u64,
            length in 0..240u64,
        ) {
            let (mut buffer, mut model) = (Buffer::default(), BTreeMap::new());
            for (offset, data) in writes {
                buffer.write(offset, &data);
                model.extend((offset..).zip(data));
            }
            prop_assert_eq!(buffer.bytes(), model.len());
            prop_assert_eq!(buffer.runs(), model.keys().filter(|&&at| !model.contains_key(&(at + 1))).count());

            let read = buffer.read(from..from + length).flat_map(|extent| match extent.data {
                Data::Inline(bytes) => (extent.offset..).zip(bytes),
                other => panic!("{other:?} in a buffer"),
            });
            prop_assert!(read.eq(model.range(from..from + length).map(|(&at, &byte)| (at, byte))));

            let mut block = Vec::new();
            let extents = buffer.into_block(|parts| {
                block = parts.concat();
                Block::unreadable(BlockName { place: Place(1), id: BlockId(1) }, 0)
            });
            prop_assert!(block.iter().eq(model.values()));
            prop_assert!(extents.iter().flat_map(|extent| extent.offset..extent.end()).eq(model.keys().copied()));
        }
    }

    #[test]
    fn ranges_are_cut_at_the_ends_of_chunks() {
        const C: u64 = CHUNK_BYTES;
        assert_eq!(by_chunk(C - 1..2 * C + 1).collect::<Vec<_>>(), [C - 1..C, C..2 * C, 2 * C..2 * C + 1]);
        assert_eq!(by_chunk(5..5).count(), 0);
    }
}
