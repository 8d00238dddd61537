//! A data block as the cache keeps it: the start that all its keys share is stored once, and a row's
//! bookkeeping is four bytes.

use bumpalo::Bump;

use super::{
    block::{Block, Prefix, tagged},
    filter::Hashed,
    row::{Kept, Row},
};
use crate::failure::Flaw;

/// Every row of a data block starts within this many bytes, so that its offset fits two.
pub const MAX_BLOCK_BYTES: usize = 1 << u16::BITS;

pub struct Dense {
    /// The rows, with their keys cut short by the prefix.
    bytes: Box<[u8]>,
    /// Each row's tag, and then each row's offset.
    words: Box<[u16]>,
    prefix: Prefix,
}

impl Dense {
    pub fn decode(stored: &[u8]) -> Result<Dense, Flaw> {
        Dense::of(&Block::decode(stored)?)
    }

    pub fn of(block: &Block) -> Result<Dense, Flaw> {
        let (prefix, mut bytes) = (block.prefix(), Vec::with_capacity(block.memory()));
        let mut words = Vec::with_capacity(2 * block.len());
        words.extend(block.tags());
        for row in block.rows() {
            words.push(u16::try_from(bytes.len()).map_err(|_| Flaw::Malformed)?);
            Row { key: &row.key[prefix.len()..], ..row }.put(&mut bytes);
        }
        // Copied, since an allocation that shrinks keeps its size.
        Ok(Dense { bytes: bytes[..].into(), words: words.into(), prefix })
    }

    pub fn len(&self) -> usize {
        self.words.len() / 2
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&*self.words)
    }

    /// The inner `None` is a tombstone.
    pub fn get(&self, key: Hashed) -> Option<Option<Kept<'_>>> {
        let rest = key.key.strip_prefix(&*self.prefix)?;
        let mut candidates = tagged(&self.words[..self.len()], key).map(|index| self.short_row(index));
        candidates.find(|row| row.key == rest).map(Row::kept)
    }

    /// Its whole key is put together in `keys`.
    pub fn row<'a>(&'a self, index: usize, keys: &'a Bump) -> Row<'a> {
        let (row, shared) = (self.short_row(index), self.prefix.len());
        let key = keys.alloc_slice_fill_copy(shared + row.key.len(), 0);
        key[..shared].copy_from_slice(&self.prefix);
        key[shared..].copy_from_slice(row.key);
        Row { key, ..row }
    }

    pub fn count_before(&self, key: &[u8]) -> usize {
        let Some(rest) = key.strip_prefix(&*self.prefix) else {
            return if *key < *self.prefix { 0 } else { self.len() };
        };
        self.words[self.len()..].partition_point(|offset| Row::at(&self.bytes, (*offset).into()).key < rest)
    }

    #[inline]
    fn short_row(&self, index: usize) -> Row<'_> {
        Row::at(&self.bytes, self.words[self.len() + index].into())
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection, option, prelude::*};

    use super::{super::block::BlockBuilder, *};

    fn bytes() -> impl Strategy<Value = Vec<u8>> {
        collection::vec(0..3u8, 0..5)
    }

    proptest! {
        #[test]
        fn it_answers_as_its_block_does(
            shared in 0..30usize,
            rows in collection::btree_map(bytes(), option::of(bytes()), 1..40),
            probe in (0..30usize, bytes()),
        ) {
            let (mut builder, keys) = (BlockBuilder::default(), Bump::new());
            let key = |length: usize, rest: &[u8]| [&vec![1; length], rest].concat();
            rows.iter().for_each(|(rest, value)| builder.push(Row::new(&key(shared, rest), value.as_deref())));
            let block = builder.finish();
            let dense = Dense::of(&block).unwrap();
            assert!(block.rows().eq((0..dense.len()).map(|index| dense.row(index, &keys))));
            for key in [key(probe.0, &probe.1), key(shared, &probe.1)] {
                assert_eq!(dense.get(Hashed::new(&key)), block.rows().find(|row| row.key == key).map(Row::kept));
                assert_eq!(dense.count_before(&key), block.rows().filter(|row| *row.key < *key).count());
            }
        }
    }
}
