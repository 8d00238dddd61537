//! Reading a range of a block. No byte is given out until it has been checked against the block's digest.

use std::ops::Range;

use bytes::Bytes;
use futures::future::try_join;
use rankfs_proto::{
    Ino,
    block::{Block, BlockName, Digest},
};
use rankfs_store::{Store, StoreError};

use crate::format::{self, Cipher, ENTRY_BYTES, SEGMENT_BYTES};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    /// That is no damage if the file has stopped using the block since its extents were read.
    #[error("{} is missing from the data pool", .0.object())]
    Missing(BlockName),
    #[error("{} in the data pool is not what was written", .0.object())]
    Damaged(BlockName),
    /// Trying again may work.
    #[error(transparent)]
    Store(StoreError),
}

/// The hashes and tags of one block's segments, verified. A reader that keeps it needs one read of the store for any range.
#[derive(Clone, Debug)]
pub struct Index {
    digest: Digest,
    entries: Bytes,
}

impl Index {
    /// What it costs to keep.
    pub fn bytes(&self) -> usize {
        self.entries.len()
    }

    fn verify(block: &Block, stored: &[u8]) -> Result<Index, ReadError> {
        if format::hash(stored) != block.digest {
            return Err(ReadError::Damaged(block.name));
        }
        // A slice would keep alive all that was read with it.
        Ok(Index { digest: block.digest, entries: Bytes::copy_from_slice(stored) })
    }

    fn entry_at(&self, offset: usize) -> Option<&[u8]> {
        self.entries.chunks_exact(ENTRY_BYTES).nth(offset / SEGMENT_BYTES as usize)
    }
}

/// Exactly `range` of the block's contents, and the block's index, to pass in the next time. It reads the segments
/// that `range` touches. Without the index it reads that too, at the same time.
pub async fn get(
    store: &dyn Store,
    block: &Block,
    range: Range<u32>,
    index: Option<Index>,
) -> Result<(Bytes, Index), ReadError> {
    if range.start > range.end || range.end > block.size {
        return Err(ReadError::Damaged(block.name));
    }
    let start = range.start - range.start % SEGMENT_BYTES;
    let end = range.end.checked_next_multiple_of(SEGMENT_BYTES).map_or(block.size, |end| end.min(block.size));
    let (segments, index_span) = (start as usize..end as usize, format::index_span(block.size));
    let read = |span| read_exactly(store, block.name, span);
    let (stored, index) = match index.filter(|index| index.digest == block.digest) {
        Some(index) => (read(segments.clone()).await?, index),
        None if end == block.size => {
            let both = read(segments.start..index_span.end).await?;
            let index = Index::verify(block, &both[segments.len()..])?;
            (both, index)
        }
        None => {
            let (stored, index) = try_join(read(segments.clone()), read(index_span)).await?;
            (stored, Index::verify(block, &index)?)
        }
    };
    // This takes over the store's buffer if nobody else has it, and copies it otherwise.
    let mut contents = Vec::from(stored);
    let cipher = Cipher::new(&block.key);
    for offset in segments.clone().step_by(SEGMENT_BYTES as usize) {
        let segment =
            offset - segments.start..segments.end.min(offset + SEGMENT_BYTES as usize) - segments.start;
        let entry = index.entry_at(offset);
        entry
            .and_then(|entry| cipher.open(offset, &mut contents[segment], entry))
            .ok_or(ReadError::Damaged(block.name))?;
    }
    Ok((Bytes::from(contents).slice((range.start - start) as usize..(range.end - start) as usize), index))
}

/// The file that a whole stored object was written for. It needs no key, and is only as honest as the last writer
/// of the object.
pub fn owner(object: &[u8]) -> Option<Ino> {
    format::labelled_owner(object)
}

async fn read_exactly(store: &dyn Store, name: BlockName, span: Range<usize>) -> Result<Bytes, ReadError> {
    match store.read(&name.object(), span.start as u64, span.len()).await {
        Ok(bytes) if bytes.len() == span.len() => Ok(bytes),
        Ok(_) | Err(StoreError::Damaged(_)) => Err(ReadError::Damaged(name)),
        Err(StoreError::Missing) => Err(ReadError::Missing(name)),
        Err(error) => Err(ReadError::Store(error)),
    }
}
