//! Sorted rows in memory, at about the size that they have in the journal.

use super::sort::latest_in_order;
use crate::format::{
    block::{Block, BlockBuilder},
    filter::{Filter, Hashed},
    row::Row,
};

pub struct Run {
    /// The first key of each block.
    index: Block,
    blocks: Vec<Block>,
    filter: Filter,
    bytes: usize,
}

impl Run {
    pub fn from_sorted<'a>(rows: impl Iterator<Item = Row<'a>>, block_bytes: usize) -> Run {
        let (mut index, mut block) = (BlockBuilder::default(), BlockBuilder::default());
        let (mut blocks, mut hashes) = (Vec::new(), Vec::new());
        for row in rows {
            if block.is_empty() {
                index.push(Row::new(row.key, None));
            }
            block.push(row);
            hashes.push(Hashed::new(row.key).hash);
            if block.bytes() >= block_bytes {
                blocks.push(block.finish());
            }
        }
        blocks.extend((!block.is_empty()).then(|| block.finish()));
        let bytes = blocks.iter().map(Block::memory).sum();
        Run { index: index.finish(), blocks, filter: Filter::of(&hashes), bytes }
    }

    /// From rows in the order of their writing.
    pub fn from_history(rows: &[Row], block_bytes: usize) -> Run {
        Run::from_sorted(latest_in_order(rows).into_iter(), block_bytes)
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn get(&self, key: Hashed) -> Option<Row<'_>> {
        if !self.filter.may_contain(key.hash) {
            return None;
        }
        self.blocks[self.index.floor(key.key)?].get(key)
    }

    pub fn rows_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let mut blocks = self.blocks[self.index.floor(key).unwrap_or(0)..].iter();
        let first = blocks.next().map(|block| block.rows_from(key));
        first.into_iter().flatten().chain(blocks.flat_map(Block::rows))
    }
}
