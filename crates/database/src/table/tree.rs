//! A table with whatever of it is cached. The cache has the tree's own shape, so finding a block takes no
//! look-up, and a job can build a warm table or free a dead one away from the rank's thread.

use std::cell::Cell;

use bumpalo::Bump;

use super::{
    fetch::{ColdPiece, Piece},
    keys::Keys,
    stored::{Index, Mask, StoredTable, numbers},
};
use crate::format::{
    block::Block,
    dense::Dense,
    filter::Hashed,
    merge::Keyed,
    row::{Kept, Row},
};

/// The cache's clock.
pub type Tick = u32;

/// About the longest that one request, with its retries and the next steps of its path, goes on using a block.
const ONE_REQUEST: Tick = 32;

/// Blocks that a scan asks for at once, when it has already run off the end of one.
const READ_AHEAD: Mask = 0xffff;

pub struct Table {
    pub stored: StoredTable,
    pub root: Option<Block>,
    /// One for each row of the root.
    pub partitions: Vec<Option<Box<Partition>>>,
    pub cached_bytes: usize,
    /// Only once it has been found to be damaged.
    pub keys: Option<Keys>,
    /// When it came into use. Nothing in it counts as used before that.
    pub born: Tick,
}

pub struct Partition {
    pub index: Index,
    pub slots: Vec<Slot>,
    pub used: Cell<Tick>,
    /// The slots that hold a block.
    pub cached: Mask,
    /// Those that somebody has read, as opposed to those cached because they were written.
    pub read: Cell<Mask>,
}

#[derive(Default)]
pub struct Slot {
    pub block: Option<Dense>,
    /// When it was fetched.
    pub came: Tick,
    pub used: Cell<Tick>,
}

impl Slot {
    /// Whether it has been of use to more than the request that fetched it.
    pub fn is_proven(&self) -> bool {
        self.used.get().wrapping_sub(self.came) > ONE_REQUEST
    }
}

impl Partition {
    pub fn new(index: Index, now: Tick) -> Partition {
        let slots = (0..index.directory.len()).map(|_| Slot::default()).collect();
        Partition { index, slots, used: Cell::new(now), cached: 0, read: Cell::new(0) }
    }

    /// Without its blocks.
    pub fn memory(&self) -> usize {
        size_of::<Partition>() + self.index.memory() + size_of_val(&*self.slots)
    }

    /// Returns the memory that it has added.
    pub fn insert(&mut self, number: usize, block: Dense, is_read: bool) -> usize {
        self.cached |= 1 << number;
        *self.read.get_mut() |= Mask::from(is_read) << number;
        let added = block.memory();
        self.slots[number].block.replace(block).map_or(added, |_| 0)
    }

    /// Returns the memory that it has freed.
    pub fn evict(&mut self, is_stale: impl Fn(&Slot) -> bool) -> usize {
        let mut freed = 0;
        for number in numbers(self.cached) {
            let slot = &mut self.slots[number];
            if is_stale(slot)
                && let Some(block) = slot.block.take()
            {
                freed += block.memory();
                self.cached &= !(1 << number);
            }
        }
        *self.read.get_mut() &= self.cached;
        freed
    }

    fn block(&self, number: usize, now: Tick) -> Option<&Dense> {
        let slot = &self.slots[number];
        let block = slot.block.as_ref()?;
        slot.used.set(now);
        self.read.set(self.read.get() | 1 << number);
        Some(block)
    }
}

/// What a scan meets.
#[derive(Clone, Copy)]
pub enum Step<'a> {
    Row(Row<'a>),
    /// Nothing is known from this key on until a piece has been fetched.
    Gap(&'a [u8], ColdPiece),
}

impl<'a> Keyed<'a> for Step<'a> {
    fn key(&self) -> &'a [u8] {
        match self {
            Step::Row(row) => row.key,
            Step::Gap(key, _) => key,
        }
    }
}

impl Table {
    pub fn cold(stored: StoredTable) -> Table {
        Table { stored, root: None, partitions: Vec::new(), cached_bytes: 0, keys: None, born: 0 }
    }

    /// The first key from `key` on that it may have, as far as that is known without any piece of it.
    pub fn skip<'a>(&'a self, key: &'a [u8]) -> &'a [u8] {
        self.keys.as_ref().and_then(|keys| keys.next_from(key)).unwrap_or_else(|| self.stored.holes.skip(key))
    }

    /// The inner `None` is a tombstone.
    #[inline]
    pub fn get(&self, key: Hashed, now: Tick) -> Result<Option<Option<Kept<'_>>>, ColdPiece> {
        if *key.key < *self.stored.first {
            return Ok(None);
        }
        let root = self.root.as_ref().ok_or(self.lacks(Piece::Root))?;
        let Some(number) = root.floor(key.key) else { return Ok(None) };
        let partition = self.partition(number, now)?;
        if !partition.index.filter.may_contain(key.hash) {
            return Ok(None);
        }
        let Some(block) = partition.index.directory.floor(key.key) else { return Ok(None) };
        let block = partition.block(block, now).ok_or(self.lacks(Piece::Partition(number, 1 << block)))?;
        Ok(block.get(key))
    }

    /// The rows at or after `from`, as far as the first gap.
    pub fn steps_from<'a>(&'a self, from: &'a [u8], now: Tick, keys: &'a Bump) -> Cursor<'a> {
        Cursor {
            table: self,
            from: from.max(&self.stored.first),
            now,
            keys,
            next_block: None,
            rows: None,
            ended: false,
        }
    }

    #[inline]
    fn partition(&self, number: usize, now: Tick) -> Result<&Partition, ColdPiece> {
        let partition = self.partitions[number].as_deref().ok_or(self.lacks(Piece::Partition(number, 0)))?;
        partition.used.set(now);
        Ok(partition)
    }

    fn lacks(&self, piece: Piece) -> ColdPiece {
        ColdPiece { table: self.stored.id, piece }
    }
}

pub struct Cursor<'a> {
    table: &'a Table,
    from: &'a [u8],
    now: Tick,
    keys: &'a Bump,
    /// Partition and block; `None` before the first.
    next_block: Option<(usize, usize)>,
    rows: Option<(&'a Dense, usize)>,
    ended: bool,
}

impl<'a> Cursor<'a> {
    /// The error is the gap that stands in the next block's place.
    fn open_next_block(&mut self) -> Result<Option<&'a Dense>, Step<'a>> {
        let (table, from) = (self.table, self.from);
        let gap = |first: &'a [u8], cold| Step::Gap(table.skip(first.max(from)), cold);
        let root = table.root.as_ref().ok_or(gap(from, table.lacks(Piece::Root)))?;
        let number = self.next_block.map_or_else(|| root.floor(from).unwrap_or(0), |(number, _)| number);
        if number == root.len() {
            return Ok(None);
        }
        let partition = table.partition(number, self.now).map_err(|cold| gap(root.row(number).key, cold))?;
        let directory = &partition.index.directory;
        let (block, wanted) = match self.next_block {
            None => (directory.floor(from).unwrap_or(0), 1),
            Some((_, block)) => (block, READ_AHEAD),
        };
        self.next_block =
            Some(if block + 1 < directory.len() { (number, block + 1) } else { (number + 1, 0) });
        let lacking =
            || gap(directory.row(block).key, table.lacks(Piece::Partition(number, wanted << block)));
        partition.block(block, self.now).map(Some).ok_or_else(lacking)
    }
}

impl<'a> Iterator for Cursor<'a> {
    type Item = Step<'a>;

    fn next(&mut self) -> Option<Step<'a>> {
        while !self.ended {
            if let Some((block, next)) = self.rows.as_mut().filter(|(block, next)| *next < block.len()) {
                *next += 1;
                return Some(Step::Row(block.row(*next - 1, self.keys)));
            }
            match self.open_next_block() {
                Ok(Some(block)) => self.rows = Some((block, block.count_before(self.from))),
                end => {
                    self.ended = true;
                    return end.err();
                }
            }
        }
        None
    }
}
