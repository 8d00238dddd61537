//! Merges adjacent layers into one, holding a partition of each in memory at a time.

use super::{
    build::{LayerBuilder, Warmth},
    layer::Layer,
    stored::{Extent, Mask, StoredLayer},
};
use crate::{
    Key,
    failure::Fallible,
    format::{
        block::Block,
        merge::{Keyed, Merge},
        row::{Row, successor},
    },
    objects::Objects,
};

/// A layer to be read from start to end.
pub struct Input {
    stored: StoredLayer,
    /// For each partition that was cached: its blocks that were, and those that had been read.
    cached: Vec<Option<(Mask, Mask)>>,
    root: Option<Block>,
    next_partition: usize,
    blocks: Vec<(Block, Warmth)>,
}

impl<'a> Keyed<'a> for (Row<'a>, Warmth) {
    fn key(&self) -> &'a [u8] {
        self.0.key
    }
}

impl Input {
    pub fn new(layer: &Layer) -> Input {
        let masks = layer
            .partitions
            .iter()
            .map(|partition| partition.as_ref().map(|partition| (partition.cached, partition.read.get())));
        Input {
            stored: layer.stored,
            cached: masks.collect(),
            root: None,
            next_partition: 0,
            blocks: Vec::new(),
        }
    }

    /// Lets go of the blocks before `from`, and reads the next partition if none is left.
    async fn refill(&mut self, objects: &Objects, from: &[u8]) -> Fallible<()> {
        let passed = self.blocks.partition_point(|(block, _)| block.row(block.len() - 1).key < from);
        self.blocks.drain(..passed);
        let root = match &mut self.root {
            Some(root) => root,
            none => none.insert(self.stored.read_root(objects).await?),
        };
        if !self.blocks.is_empty() || self.next_partition == root.len() {
            return Ok(());
        }
        let index = self.stored.read_index(objects, Extent::of(root, self.next_partition)).await?;
        let cached = self.cached.get(self.next_partition).copied().flatten();
        let warmth = |number: usize| match cached {
            None => Warmth::Cold,
            Some((_, read)) if read >> number & 1 == 1 => Warmth::Read,
            Some((cached, _)) if cached >> number & 1 == 1 => Warmth::Cached,
            Some(_) => Warmth::Indexed,
        };
        let blocks = self.stored.read_blocks(objects, &index.select(Mask::MAX), Block::decode).await?;
        self.blocks = blocks.into_iter().map(|(number, block)| (block, warmth(number))).collect();
        self.next_partition += 1;
        Ok(())
    }

    fn last_key(&self) -> Option<&[u8]> {
        self.blocks.last().map(|(block, _)| block.row(block.len() - 1).key)
    }

    fn rows_from<'a>(&'a self, from: &'a [u8]) -> impl Iterator<Item = (Row<'a>, Warmth)> {
        self.blocks.iter().flat_map(move |(block, warmth)| block.rows_from(from).map(|row| (row, *warmth)))
    }
}

/// Yields the newest version of every row, a batch at a time.
pub struct LayerReader {
    objects: Objects,
    newest_first: Vec<Input>,
    from: Key,
}

impl LayerReader {
    pub fn new(objects: Objects, newest_first: Vec<Input>) -> LayerReader {
        LayerReader { objects, newest_first, from: Key::new() }
    }

    /// False if there are no more.
    pub async fn visit_batch(&mut self, mut visit: impl FnMut(Row, Warmth)) -> Fallible<bool> {
        let refills = self.newest_first.iter_mut().map(|input| input.refill(&self.objects, &self.from));
        futures::future::try_join_all(refills).await?;
        // Beyond this key, some layer has rows that are not in memory.
        let Some(last) = self.newest_first.iter().filter_map(Input::last_key).min() else { return Ok(false) };
        let rows = Merge::new(self.newest_first.iter().map(|input| input.rows_from(&self.from)));
        rows.take_while(|(row, _)| row.key <= last).for_each(|(row, warmth)| visit(row, warmth));
        self.from = successor(last);
        Ok(true)
    }
}

/// Tombstones can go when no older layer remains for them to hide anything in.
pub async fn compact(
    mut reader: LayerReader,
    mut output: LayerBuilder,
    is_oldest: bool,
) -> Fallible<Option<Layer>> {
    loop {
        let keep = |row: Row, warmth| {
            if row.value.is_some() || !is_oldest {
                output.push(row, warmth);
            }
        };
        if !reader.visit_batch(keep).await? {
            return output.finish().await;
        }
        output.write().await?;
    }
}
