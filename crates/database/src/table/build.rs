//! Writes sorted rows as new tables, and keeps in memory the blocks that are likely to be read.

use super::{
    holes::HoleFinder,
    keys::KeysBuilder,
    policy::table_bytes,
    sample::Sample,
    stored::{Extent, Index, MAX_PARTITION_BLOCKS, StoredTable, TableId},
    tree::{Partition, Table},
};
use crate::{
    Tuning,
    failure::Fallible,
    format::{
        block::BlockBuilder,
        dense::{Dense, MAX_BLOCK_BYTES},
        envelope::Place,
        filter::{Filter, Hashed},
        row::Row,
    },
    objects::{Id, Object, Objects},
    pack::{PackChanges, Packer, Pointer},
};

/// How much of a row was in memory before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Warmth {
    Cold,
    /// Its partition's index and filter.
    Indexed,
    Cached,
    /// Its block was cached, and has been read.
    Read,
}

/// The memory that what is still to be written of a layer may take.
#[derive(Clone, Copy)]
pub struct Budget {
    cached: usize,
    /// The part of that for blocks with just a few rows from read ones. A small layer can spread those over
    /// all of a big one, and they must not crowd out the rest.
    diluted: usize,
    /// A filter saves reads only while it is cached. In a huge layer they would crowd out the blocks, so its
    /// later partitions go without.
    filters: usize,
}

impl Budget {
    pub fn new(cached: usize, tuning: &Tuning) -> Budget {
        Budget { cached, diluted: cached / 4, filters: tuning.cache_bytes / 16 }
    }

    /// For writing in the middle of a layer, after these tables.
    pub fn after_filters_of<'a>(
        self,
        tables: impl Iterator<Item = &'a StoredTable>,
        tuning: &Tuning,
    ) -> Budget {
        let spent: u64 = tables.map(|table| table.filter_bytes).sum();
        Budget { filters: Budget::new(0, tuning).filters.saturating_sub(spent as usize), ..self }
    }
}

/// Stored tables, for a layer that is named after their writer.
pub struct Built {
    pub tables: Vec<Table>,
    /// The hashes of their rows that belong in the [`Sample`].
    pub sampled: Vec<u64>,
    pub budget: Budget,
    pub packs: PackChanges,
}

pub struct TableBuilder {
    objects: Objects,
    tuning: Tuning,
    built: Built,
    /// Without one, no tail is moved.
    packer: Option<Packer>,
    /// With the tables that it has ended.
    rank_bytes: u64,
    table: Table,
    block: BlockBuilder,
    /// Of the block's rows, by warmth.
    tally: [usize; 4],
    directory: BlockBuilder,
    hashes: Vec<u64>,
    /// The partition's blocks so far: those to keep, with whether they count as read.
    blocks: Vec<Option<(Dense, bool)>>,
    partition_was_cached: bool,
    root: BlockBuilder,
    holes: HoleFinder,
    part: u32,
    object: Vec<u8>,
    /// Of the rows in `object`.
    keys: KeysBuilder,
    full_objects: Vec<(Object, Vec<u8>)>,
}

fn empty_table(writer: Id, first_part: u32) -> Table {
    Table::cold(StoredTable { id: TableId { writer, first_part }, layer: writer, ..StoredTable::default() })
}

impl TableBuilder {
    pub fn new(objects: Objects, id: Id, tuning: Tuning, budget: Budget, rank_bytes: u64) -> TableBuilder {
        TableBuilder {
            objects,
            tuning,
            built: Built { tables: Vec::new(), sampled: Vec::new(), budget, packs: PackChanges::default() },
            packer: None,
            rank_bytes,
            table: empty_table(id, 0),
            block: BlockBuilder::default(),
            tally: [0; 4],
            directory: BlockBuilder::default(),
            hashes: Vec::new(),
            blocks: Vec::new(),
            partition_was_cached: false,
            root: BlockBuilder::default(),
            holes: HoleFinder::default(),
            part: 0,
            object: Vec::new(),
            keys: KeysBuilder::default(),
            full_objects: Vec::new(),
        }
    }

    pub fn with_packer(self, packer: Option<Packer>) -> TableBuilder {
        TableBuilder { packer, ..self }
    }

    /// Takes note of a row that a newer one has hidden, and says whether it was in the sample.
    pub fn drop_hidden(&mut self, row: Row) -> bool {
        Pointer::of(row).into_iter().for_each(|pointer| self.built.packs.release(pointer));
        Sample::takes(row, Hashed::new(row.key).hash, &self.tuning)
    }

    pub fn has_ended_a_table(&self) -> bool {
        !self.built.tables.is_empty()
    }

    /// Rows must come in ascending order. True if it is time to call `write`.
    #[inline]
    pub fn push(&mut self, row: Row, warmth: Warmth) -> bool {
        let Some(packed) = self.packer.as_mut().and_then(|packer| packer.take(row, &mut self.built.packs))
        else {
            self.add(row, warmth);
            return !self.full_objects.is_empty();
        };
        self.add(Row { key: row.key, value: Some(&packed), is_packed: true }, warmth);
        if self.packer.as_ref().is_some_and(Packer::has_copied_enough) {
            self.end_table_here();
        }
        !self.full_objects.is_empty() || self.packer.as_ref().is_some_and(Packer::has_full_packs)
    }

    #[inline]
    fn add(&mut self, row: Row, warmth: Warmth) {
        if let Some(Pointer { pack, .. }) = Pointer::of(row) {
            let (oldest, newest) = self.table.stored.packs.unwrap_or((pack, pack));
            self.table.stored.packs = Some((oldest.min(pack), newest.max(pack)));
        }
        let hash = Hashed::new(row.key).hash;
        self.block.push(row);
        self.keys.push(row.key);
        self.hashes.push(hash);
        if self.table.stored.bytes == 0 {
            self.holes.add(row.key, &self.tuning);
        }
        if Sample::takes(row, hash, &self.tuning) {
            self.built.sampled.push(hash);
        }
        self.tally[warmth as usize] += 1;
        self.table.stored.rows += 1;
        self.table.stored.tombstones += u64::from(row.value.is_none());
        if self.block.bytes() >= self.tuning.block_bytes.min(MAX_BLOCK_BYTES) {
            self.end_block();
            if self.object.len() >= self.tuning.object_bytes {
                let bytes = self.table.stored.bytes + self.object.len() as u64;
                self.end_partition();
                if bytes >= table_bytes(self.rank_bytes, &self.tuning) {
                    self.end_table()
                } else {
                    self.end_object()
                }
            } else if self.blocks.len() >= self.tuning.partition_blocks.min(MAX_PARTITION_BLOCKS) {
                self.end_partition();
            }
        }
    }

    /// Stores the objects that are full.
    pub async fn write(&mut self) -> Fallible<()> {
        if let Some(packer) = &mut self.packer {
            packer.write(&mut self.built.packs).await?;
        }
        let id = self.table.stored.id.writer;
        for (object, bytes) in std::mem::take(&mut self.full_objects) {
            self.objects.ensure(object, id.epoch, bytes.into()).await?;
        }
        Ok(())
    }

    /// After a failure, deletes all the tables that it may have written. The store may be full because of it.
    pub async fn discard_unless<T>(&mut self, result: Fallible<T>) -> Fallible<T> {
        let id = self.table.stored.id.writer;
        let written = (0..self.part).flat_map(|part| [Object::Table(id, part), Object::Keys(id, part)]);
        self.objects.discard_unless(result, written).await
    }

    pub async fn finish(mut self) -> Fallible<Built> {
        self.end_table_here();
        self.packer.iter_mut().for_each(Packer::end_pack);
        let written = self.write().await;
        self.discard_unless(written).await.map(|()| self.built)
    }

    fn end_table_here(&mut self) {
        if !self.block.is_empty() {
            self.end_block();
        }
        if !self.blocks.is_empty() {
            self.end_partition();
        }
        if !self.root.is_empty() {
            self.end_table();
        }
    }

    fn end_table(&mut self) {
        let root = self.root.finish();
        self.table.stored.root = self.emit(&root.encode());
        self.table.stored.first = root.row(0).key.into();
        self.table.root = Some(root);
        self.end_object();
        // A layer has few tables that are not full, so the manifest stays short.
        let holes = std::mem::take(&mut self.holes);
        if self.table.stored.bytes < self.tuning.object_bytes as u64 {
            self.table.stored.holes = holes.finish();
        }
        self.rank_bytes += self.table.stored.bytes;
        let budget = &mut self.built.budget;
        budget.cached = budget.cached.saturating_sub(self.table.cached_bytes);
        let next = empty_table(self.table.stored.id.writer, self.part);
        self.built.tables.push(std::mem::replace(&mut self.table, next));
    }

    fn end_block(&mut self) {
        let block = self.block.finish();
        let extent = self.emit(&block.encode());
        self.table.stored.last = block.row(block.len() - 1).key.into();
        self.directory.push(Row::new(block.row(0).key, Some(&extent.encode())));
        let [cold, indexed, cached, read] = std::mem::take(&mut self.tally);
        self.partition_was_cached |= indexed + cached + read > 0;
        let mut keep = 4 * read + cached > cold + indexed;
        if !keep && read > 0 {
            self.built.budget.diluted = self.built.budget.diluted.saturating_sub(block.memory());
            keep = self.built.budget.diluted > 0;
        }
        let dense = || (Dense::of(&block).expect("it was ended in time"), read > 0);
        self.blocks.push((keep && self.table.cached_bytes < self.built.budget.cached).then(dense));
    }

    fn end_partition(&mut self) {
        let filter =
            if self.built.budget.filters > 0 { Filter::of(&self.hashes) } else { Filter::passing_all() };
        self.built.budget.filters = self.built.budget.filters.saturating_sub(filter.memory());
        self.table.stored.filter_bytes += filter.memory() as u64;
        let index = Index { filter, directory: self.directory.finish() };
        self.hashes.clear();
        let extent = self.emit(&index.encode());
        self.root.push(Row::new(index.directory.row(0).key, Some(&extent.encode())));
        let mut partition = Partition::new(index, 0);
        for (number, kept) in self.blocks.drain(..).enumerate() {
            self.table.cached_bytes += kept.map_or(0, |(block, read)| partition.insert(number, block, read));
        }
        let wanted = std::mem::take(&mut self.partition_was_cached)
            && self.table.cached_bytes < self.built.budget.cached;
        let keep = wanted || partition.cached != 0;
        self.table.cached_bytes += if keep { partition.memory() } else { 0 };
        self.table.partitions.push(keep.then(|| Box::new(partition)));
    }

    fn end_object(&mut self) {
        let (stored, keys) = (&mut self.table.stored, std::mem::take(&mut self.keys));
        stored.bytes += self.object.len() as u64;
        self.full_objects
            .push((Object::Table(stored.id.writer, self.part), std::mem::take(&mut self.object)));
        let has_every_hole = stored.bytes < self.tuning.object_bytes as u64
            && stored.rows <= self.tuning.holes_per_table as u64 + 1;
        if !has_every_hole {
            let object = Object::Keys(stored.id.writer, self.part);
            self.full_objects.push((object, keys.finish(&self.objects, object)));
        }
        self.part += 1;
    }

    fn emit(&mut self, body: &[u8]) -> Extent {
        let (name, offset) =
            (self.objects.name(Object::Table(self.table.stored.id.writer, self.part)), self.object.len());
        Place { object: &name, offset: offset as u64 }.wrap(&[body], &mut self.object);
        Extent { part: self.part, offset: offset as u32, length: (self.object.len() - offset) as u32 }
    }
}
