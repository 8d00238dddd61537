//! A table as the store holds it, and the reading of its pieces.

use serde::{Deserialize, Serialize};

use super::holes::Holes;
use crate::{
    Key,
    failure::{Fallible, Flaw},
    format::{block::Block, envelope::Place, filter::Filter},
    objects::{Id, Object, Objects},
    pack::PackId,
};

/// One bit for each data block of a partition.
pub type Mask = u64;
pub const MAX_PARTITION_BLOCKS: usize = Mask::BITS as usize;

/// The blocks in a mask, in ascending order.
pub fn numbers(mask: Mask) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(mask), |rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|rest| *rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

/// A job numbers its objects from 0, through all the tables that it writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId {
    pub writer: Id,
    pub first_part: u32,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredTable {
    pub id: TableId,
    pub layer: Id,
    /// The root is last in the last object.
    pub root: Extent,
    /// Only rows from `first` to `last` count.
    pub first: Key,
    pub last: Key,
    /// A compaction has taken the rows before `first`. They are still stored, and still in the sums below.
    pub trimmed: bool,
    pub holes: Holes,
    pub rows: u64,
    pub tombstones: u64,
    pub bytes: u64,
    pub filter_bytes: u64,
    /// The oldest and the newest pack that it points into.
    pub packs: Option<(PackId, PackId)>,
}

/// Where an envelope lies. In a root or an index, it is the value of the child's first key.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    pub part: u32,
    pub offset: u32,
    pub length: u32,
}

impl Extent {
    pub fn encode(self) -> [u8; 12] {
        let words = [self.part, self.offset, self.length].map(u32::to_le_bytes);
        std::array::from_fn(|i| words[i / 4][i % 4])
    }

    /// Of a child in a block that `decode_directory` has passed.
    pub fn of(directory: &Block, child: usize) -> Extent {
        let (words, _) = directory.row(child).value.unwrap_or_default().as_chunks::<4>();
        let [part, offset, length] = std::array::from_fn(|i| u32::from_le_bytes(words[i]));
        Extent { part, offset, length }
    }

    fn end(self) -> u64 {
        u64::from(self.offset) + u64::from(self.length)
    }
}

pub struct Index {
    pub filter: Filter,
    pub directory: Block,
}

impl Index {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.filter.put(&mut bytes);
        bytes.extend(self.directory.encode());
        bytes
    }

    pub fn decode(mut body: &[u8]) -> Result<Index, Flaw> {
        let filter = Filter::take(&mut body)?;
        let directory = decode_directory(body)?;
        if directory.len() > MAX_PARTITION_BLOCKS {
            return Err(Flaw::Malformed);
        }
        Ok(Index { filter, directory })
    }

    pub fn memory(&self) -> usize {
        self.filter.memory() + self.directory.memory()
    }

    /// The numbers and extents of those blocks in `mask` that exist.
    pub fn select(&self, mask: Mask) -> Vec<(usize, Extent)> {
        let existing = numbers(mask).take_while(|number| *number < self.directory.len());
        existing.map(|number| (number, Extent::of(&self.directory, number))).collect()
    }
}

pub fn decode_directory(body: &[u8]) -> Result<Block, Flaw> {
    let block = Block::decode(body)?;
    let sound = block.rows().all(|row| row.value.is_some_and(|value| value.len() == 12));
    if sound { Ok(block) } else { Err(Flaw::Malformed) }
}

impl StoredTable {
    pub fn objects(&self) -> impl Iterator<Item = Object> + use<> {
        let TableId { writer, first_part } = self.id;
        (first_part..=self.root.part).map(move |part| Object::Table(writer, part))
    }

    /// Gives up the rows before `key`. False if that leaves none.
    pub fn trim(&mut self, key: &Key) -> bool {
        if self.first < *key {
            (self.first, self.trimmed) = (key.clone(), true);
        }
        self.first <= self.last
    }
}

impl TableId {
    pub async fn read_root(self, objects: &Objects, extent: Extent) -> Fallible<Block> {
        self.read_one(objects, extent, decode_directory).await
    }

    pub async fn read_index(self, objects: &Objects, extent: Extent) -> Fallible<Index> {
        self.read_one(objects, extent, Index::decode).await
    }

    /// Blocks of one partition, in a single read.
    pub async fn read_blocks<T>(
        self,
        objects: &Objects,
        wanted: &[(usize, Extent)],
        decode: fn(&[u8]) -> Result<T, Flaw>,
    ) -> Fallible<Vec<(usize, T)>> {
        let blocks = self.read_each_block(objects, wanted, decode).await?;
        blocks.into_iter().map(|(number, block)| Ok((number, block?))).collect()
    }

    /// The same, but each can fail by itself.
    pub async fn read_each_block<T>(
        self,
        objects: &Objects,
        wanted: &[(usize, Extent)],
        decode: fn(&[u8]) -> Result<T, Flaw>,
    ) -> Fallible<Vec<(usize, Fallible<T>)>> {
        let (Some((_, first)), Some((_, last))) = (wanted.first(), wanted.last()) else {
            return Ok(Vec::new());
        };
        let (object, start) = (Object::Table(self.writer, first.part), u64::from(first.offset));
        let bytes = objects.read_around(object, start, last.end().saturating_sub(start) as usize).await?;
        let name = objects.name(object);
        let decode = |&(number, extent): &(usize, Extent)| {
            let stored = bytes.get(extent.offset.wrapping_sub(first.offset) as usize..).unwrap_or_default();
            (number, Place { object: &name, offset: extent.offset.into() }.decode(stored, decode))
        };
        Ok(wanted.iter().map(decode).collect())
    }

    async fn read_one<T>(
        self,
        objects: &Objects,
        at: Extent,
        decode: fn(&[u8]) -> Result<T, Flaw>,
    ) -> Fallible<T> {
        let (object, offset) = (Object::Table(self.writer, at.part), at.offset.into());
        let bytes = objects.read(object, offset, at.length as usize).await?;
        Place { object: &objects.name(object), offset }.decode(&bytes, decode)
    }
}
