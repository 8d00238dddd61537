//! Writes sorted rows as a new layer, and keeps in memory the blocks that are likely to be read.

use super::{
    layer::{Layer, Partition},
    stored::{Extent, Index, MAX_PARTITION_BLOCKS, StoredLayer},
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

pub struct LayerBuilder {
    objects: Objects,
    tuning: Tuning,
    layer: Layer,
    /// How much it may keep in memory.
    budget: usize,
    /// The part of that for blocks with just a few rows from read ones. A small layer can spread those over
    /// all of a big one, and they must not crowd out the rest.
    diluted_budget: usize,
    /// A filter saves reads only while it is cached. In a huge layer they would crowd out the blocks, so its
    /// later partitions go without.
    filter_budget: usize,
    block: BlockBuilder,
    /// Of the block's rows, by warmth.
    tally: [usize; 4],
    directory: BlockBuilder,
    hashes: Vec<u64>,
    /// The partition's blocks so far: those to keep, with whether they count as read.
    blocks: Vec<Option<(Dense, bool)>>,
    partition_was_cached: bool,
    root: BlockBuilder,
    part: u32,
    object: Vec<u8>,
    full_objects: Vec<(u32, Vec<u8>)>,
}

impl LayerBuilder {
    pub fn new(objects: Objects, id: Id, tuning: Tuning, budget: usize) -> LayerBuilder {
        LayerBuilder {
            objects,
            filter_budget: tuning.cache_bytes / 16,
            tuning,
            layer: Layer::cold(StoredLayer { id, ..StoredLayer::default() }),
            budget,
            diluted_budget: budget / 4,
            block: BlockBuilder::default(),
            tally: [0; 4],
            directory: BlockBuilder::default(),
            hashes: Vec::new(),
            blocks: Vec::new(),
            partition_was_cached: false,
            root: BlockBuilder::default(),
            part: 0,
            object: Vec::new(),
            full_objects: Vec::new(),
        }
    }

    /// Rows must come in ascending order. True if it is time to call `write`.
    #[inline]
    pub fn push(&mut self, row: Row, warmth: Warmth) -> bool {
        self.block.push(row);
        self.hashes.push(Hashed::new(row.key).hash);
        self.tally[warmth as usize] += 1;
        self.layer.stored.rows += 1;
        self.layer.stored.tombstones += u64::from(row.value.is_none());
        if self.block.bytes() >= self.tuning.block_bytes.min(MAX_BLOCK_BYTES) {
            self.end_block();
            let blocks = self.tuning.partition_blocks.min(MAX_PARTITION_BLOCKS);
            // Huge rows end a partition early, so that no object outgrows what the store takes.
            if self.blocks.len() >= blocks || self.object.len() >= 2 * self.tuning.object_bytes {
                self.end_partition();
            }
        }
        !self.full_objects.is_empty()
    }

    /// Stores the objects that are full.
    pub async fn write(&mut self) -> Fallible<()> {
        let id = self.layer.stored.id;
        for (part, bytes) in std::mem::take(&mut self.full_objects) {
            self.objects.ensure(Object::Table(id, part), id.epoch, bytes.into()).await?;
        }
        Ok(())
    }

    /// `None` if there was no row.
    pub async fn finish(mut self) -> Fallible<Option<Layer>> {
        if !self.block.is_empty() {
            self.end_block();
        }
        if !self.blocks.is_empty() {
            self.end_partition();
        }
        if self.root.is_empty() {
            return Ok(None);
        }
        let root = self.root.finish();
        self.layer.stored.root = self.emit(&root.encode());
        self.layer.root = Some(root);
        self.end_object();
        self.write().await?;
        Ok(Some(self.layer))
    }

    fn end_block(&mut self) {
        let block = self.block.finish();
        let extent = self.emit(&block.encode());
        self.directory.push(Row { key: block.row(0).key, value: Some(&extent.encode()) });
        let [cold, indexed, cached, read] = std::mem::take(&mut self.tally);
        self.partition_was_cached |= indexed + cached + read > 0;
        let mut keep = 4 * read + cached > cold + indexed;
        if !keep && read > 0 {
            self.diluted_budget = self.diluted_budget.saturating_sub(block.memory());
            keep = self.diluted_budget > 0;
        }
        let dense = || (Dense::of(&block).expect("it was ended in time"), read > 0);
        self.blocks.push((keep && self.layer.cached_bytes < self.budget).then(dense));
    }

    fn end_partition(&mut self) {
        let filter = if self.filter_budget > 0 { Filter::of(&self.hashes) } else { Filter::passing_all() };
        self.filter_budget = self.filter_budget.saturating_sub(filter.memory());
        let index = Index { filter, directory: self.directory.finish() };
        self.hashes.clear();
        let extent = self.emit(&index.encode());
        self.root.push(Row { key: index.directory.row(0).key, value: Some(&extent.encode()) });
        let mut partition = Partition::new(index, 0);
        for (number, kept) in self.blocks.drain(..).enumerate() {
            self.layer.cached_bytes += kept.map_or(0, |(block, read)| partition.insert(number, block, read));
        }
        let wanted = std::mem::take(&mut self.partition_was_cached) && self.layer.cached_bytes < self.budget;
        let keep = wanted || partition.cached != 0;
        self.layer.cached_bytes += if keep { partition.memory() } else { 0 };
        self.layer.partitions.push(keep.then(|| Box::new(partition)));
        if self.object.len() >= self.tuning.object_bytes {
            self.end_object();
        }
    }

    fn end_object(&mut self) {
        self.layer.stored.bytes += self.object.len() as u64;
        self.full_objects.push((self.part, std::mem::take(&mut self.object)));
        self.part += 1;
    }

    fn emit(&mut self, body: &[u8]) -> Extent {
        let (name, offset) =
            (self.objects.name(Object::Table(self.layer.stored.id, self.part)), self.object.len());
        Place { object: &name, offset: offset as u64 }.wrap(&[body], &mut self.object);
        Extent { part: self.part, offset: offset as u32, length: (self.object.len() - offset) as u32 }
    }
}
