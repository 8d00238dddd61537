//! Sorted rows that are searched in place. Data, indexes and roots are all blocks.

use std::ops::Deref;

use super::{
    filter::Hashed,
    row::{Row, head},
};
use crate::failure::Flaw;

const MAX_PREFIX: usize = 23;

#[derive(Clone, Copy)]
struct Slot {
    /// The key's first bytes after the shared prefix, so that most comparisons touch no row.
    head: u32,
    offset: u32,
}

#[derive(Default)]
pub struct Block {
    bytes: Box<[u8]>,
    slots: Box<[Slot]>,
    /// Some bits of each key's hash. Names in one directory often begin alike, which defeats the heads.
    tags: Box<[u16]>,
    prefix: Prefix,
}

/// What all the keys of a block start with.
#[derive(Clone, Copy, Default)]
pub struct Prefix {
    bytes: [u8; MAX_PREFIX],
    length: u8,
}

impl Deref for Prefix {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[..self.length.into()]
    }
}

impl Block {
    pub fn decode(stored: &[u8]) -> Result<Block, Flaw> {
        let bytes = super::decompress(stored)?;
        let (mut rest, mut offsets, mut previous) = (&bytes[..], Vec::new(), None);
        while !rest.is_empty() {
            offsets.push((bytes.len() - rest.len()) as u32);
            let key = Some(Row::take(&mut rest)?.key);
            if key <= std::mem::replace(&mut previous, key) {
                return Err(Flaw::Malformed);
            }
        }
        if offsets.is_empty() {
            return Err(Flaw::Malformed);
        }
        Ok(Block::new(bytes.into(), &offsets))
    }

    pub fn encode(&self) -> Vec<u8> {
        super::compress(&self.bytes)
    }

    fn new(bytes: Box<[u8]>, offsets: &[u32]) -> Block {
        let key = |offset: &u32| row_at(&bytes, *offset).key;
        let (first, last) = (offsets.first().map_or(&[][..], key), offsets.last().map_or(&[][..], key));
        let shared = first.iter().zip(last).take(MAX_PREFIX).take_while(|(a, b)| a == b).count();
        let slot = |offset| Slot { head: u32::from_be_bytes(head(&key(offset)[shared..])), offset: *offset };
        let slots = offsets.iter().map(slot).collect();
        let tags = offsets.iter().map(|offset| Hashed::new(key(offset)).hash as u16).collect();
        Block { prefix: Prefix { bytes: head(first), length: shared as u8 }, bytes, slots, tags }
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn prefix(&self) -> Prefix {
        self.prefix
    }

    pub fn tags(&self) -> &[u16] {
        &self.tags
    }

    pub fn memory(&self) -> usize {
        size_of::<Block>() + self.bytes.len() + size_of_val(&*self.slots) + size_of_val(&*self.tags)
    }

    #[inline]
    pub fn row(&self, index: usize) -> Row<'_> {
        row_at(&self.bytes, self.slots[index].offset)
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        (0..self.len()).map(|index| self.row(index))
    }

    /// The rows at or after `key`.
    pub fn rows_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        (self.count_before(key)..self.len()).map(|index| self.row(index))
    }

    pub fn count_before(&self, key: &[u8]) -> usize {
        let (Ok(count) | Err(count)) = self.search(key);
        count
    }

    pub fn get(&self, key: Hashed) -> Option<Row<'_>> {
        tagged(&self.tags, key).map(|index| self.row(index)).find(|row| row.key == key.key)
    }

    /// The last row at or before `key`. In an index, that is the child that would hold `key`.
    pub fn floor(&self, key: &[u8]) -> Option<usize> {
        self.search(key).map_or_else(|after| after.checked_sub(1), Some)
    }

    fn search(&self, key: &[u8]) -> Result<usize, usize> {
        let prefix = &*self.prefix;
        let Some(rest) = key.strip_prefix(prefix) else {
            return Err(if key < prefix { 0 } else { self.len() });
        };
        let wanted = u32::from_be_bytes(head(rest));
        self.slots.binary_search_by(|slot| {
            slot.head.cmp(&wanted).then_with(|| row_at(&self.bytes, slot.offset).key.cmp(key))
        })
    }
}

/// The rows that may have this key.
#[inline]
pub fn tagged<'a>(tags: &'a [u16], key: Hashed) -> impl Iterator<Item = usize> + use<'a> {
    const LANES: usize = 32;
    let tag = key.hash as u16;
    // With no early exit, the test of each group compiles to a few vector instructions.
    let groups = tags.chunks(LANES).enumerate();
    let groups = groups.filter(move |(_, tags)| tags.iter().fold(false, |any, &other| any | (other == tag)));
    let candidates = groups.flat_map(|(group, tags)| (group * LANES..).zip(tags));
    candidates.filter(move |&(_, &other)| other == tag).map(|(index, _)| index)
}

#[inline]
fn row_at(bytes: &[u8], offset: u32) -> Row<'_> {
    Row::at(bytes, offset as usize)
}

/// Takes rows in ascending order.
#[derive(Default)]
pub struct BlockBuilder {
    bytes: Vec<u8>,
    offsets: Vec<u32>,
}

impl BlockBuilder {
    pub fn push(&mut self, row: Row) {
        self.offsets.push(self.bytes.len() as u32);
        row.put(&mut self.bytes);
    }

    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.offsets.is_empty()
    }

    /// Leaves the builder empty, ready for the next block.
    pub fn finish(&mut self) -> Block {
        let block = Block::new(self.bytes[..].into(), &self.offsets);
        self.bytes.clear();
        self.offsets.clear();
        block
    }
}
