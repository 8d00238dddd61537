//! Sorted rows in memory, at about the size that they have in the journal.

use super::sort::latest_in_order;
use crate::format::{
    block::{Block, BlockBuilder},
    filter::{Filter, Hashed},
    row::Row,
};

/// A rank's keys begin with their table and a directory's or a file's number, and nearly every scan stays within one such
/// *group*. After a long replay there are hundreds of runs, of which it then need not search most.
const GROUP_BYTES: usize = 9;

/// The hash of the group to which all of `from..to` belongs, if there is one.
pub fn group_of(from: &[u8], to: &[u8]) -> Option<u64> {
    let (first, last) = (from.get(..GROUP_BYTES)?, to.get(..GROUP_BYTES)?);
    let number = |group: &[u8]| group.iter().fold(0, |number, &byte| number << 8 | u128::from(byte));
    let ends_with_it = to.len() == GROUP_BYTES && number(last) == number(first) + 1;
    (first == last || ends_with_it).then(|| Hashed::new(first).hash)
}

pub struct Run {
    /// The first key of each block.
    index: Block,
    blocks: Vec<Block>,
    filter: Filter,
    groups: Filter,
    bytes: usize,
}

impl Run {
    pub fn from_sorted<'a>(rows: impl Iterator<Item = Row<'a>>, block_bytes: usize) -> Run {
        let (mut index, mut block) = (BlockBuilder::default(), BlockBuilder::default());
        let (mut blocks, mut hashes) = (Vec::new(), Vec::new());
        let (mut groups, mut last_group, mut has_short_keys) = (Vec::new(), None, false);
        for row in rows {
            let group = row.key.first_chunk::<GROUP_BYTES>();
            has_short_keys |= group.is_none();
            if std::mem::replace(&mut last_group, group) != group {
                groups.extend(group.map(|group| Hashed::new(group).hash));
            }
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
        let groups = if has_short_keys { Filter::passing_all() } else { Filter::of(&groups) };
        Run { index: index.finish(), blocks, filter: Filter::of(&hashes), groups, bytes }
    }

    /// From rows in the order of their writing.
    pub fn from_history(rows: &[Row], block_bytes: usize) -> Run {
        Run::from_sorted(latest_in_order(rows), block_bytes)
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

    pub fn may_have_group(&self, group: u64) -> bool {
        self.groups.may_contain(group)
    }

    pub fn rows_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let mut blocks = self.blocks[self.index.floor(key).unwrap_or(0)..].iter();
        let first = blocks.next().map(|block| block.rows_from(key));
        first.into_iter().flatten().chain(blocks.flat_map(Block::rows))
    }
}
