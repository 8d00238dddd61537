//! Reads layers from the store in the order of their keys, holding a partition of each in memory at a time.

use std::collections::VecDeque;

use super::{
    build::Warmth,
    stored::{Extent, Mask, StoredTable},
    tree::Table,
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

/// A table that is to be read.
pub struct Input {
    pub stored: StoredTable,
    /// For each partition that was cached: its blocks that were, and those that had been read.
    cached: Vec<Option<(Mask, Mask)>>,
    /// Once it is open: the root, and the partition to read next.
    progress: Option<(Block, usize)>,
    /// They are read in place of the stored ones.
    substitutes: Option<Vec<Block>>,
}

impl Input {
    pub fn new(table: &Table) -> Input {
        let masks = table
            .partitions
            .iter()
            .map(|partition| partition.as_ref().map(|partition| (partition.cached, partition.read.get())));
        Input { stored: table.stored.clone(), cached: masks.collect(), progress: None, substitutes: None }
    }

    /// For what is left of a damaged table.
    pub fn with_blocks(self, blocks: Vec<Block>) -> Input {
        Input { substitutes: Some(blocks), ..self }
    }

    /// The blocks of the next partition, or `None` after the last.
    async fn read_on(&mut self, objects: &Objects) -> Fallible<Option<Vec<(Block, Warmth)>>> {
        if let Some(blocks) = &mut self.substitutes {
            return Ok((!blocks.is_empty()).then(|| blocks.drain(..).map(|it| (it, Warmth::Cold)).collect()));
        }
        let StoredTable { id, root, first, .. } = &self.stored;
        let (root, partition) = match &mut self.progress {
            Some(progress) => progress,
            none => {
                let root = id.read_root(objects, *root).await?;
                let partition = root.floor(first).unwrap_or(0);
                none.insert((root, partition))
            }
        };
        if *partition == root.len() {
            return Ok(None);
        }
        let index = id.read_index(objects, Extent::of(root, *partition)).await?;
        let cached = self.cached.get(*partition).copied().flatten();
        let warmth = |number: usize| match cached {
            None => Warmth::Cold,
            Some((_, read)) if read >> number & 1 == 1 => Warmth::Read,
            Some((cached, _)) if cached >> number & 1 == 1 => Warmth::Cached,
            Some(_) => Warmth::Indexed,
        };
        let wanted = index.select(Mask::MAX << index.directory.floor(first).unwrap_or(0));
        let blocks = id.read_blocks(objects, &wanted, Block::decode).await?;
        *partition += 1;
        Ok(Some(blocks.into_iter().map(|(number, block)| (block, warmth(number))).collect()))
    }
}

impl<'a> Keyed<'a> for (Row<'a>, Warmth) {
    fn key(&self) -> &'a [u8] {
        self.0.key
    }
}

/// Tables of one layer. The blocks are of the first.
struct Source {
    tables: VecDeque<Input>,
    blocks: Vec<(Block, Warmth)>,
}

impl Source {
    /// Lets go of the blocks before `from`, and reads on until it has a later row, if there is one.
    async fn refill(&mut self, objects: &Objects, from: &[u8]) -> Fallible<()> {
        while let Some(table) = self.tables.front_mut() {
            let from = from.max(&table.stored.first);
            let passed = self.blocks.partition_point(|(block, _)| block.row(block.len() - 1).key < from);
            self.blocks.drain(..passed);
            if !self.blocks.is_empty() {
                break;
            }
            match table.read_on(objects).await.map_err(|failure| failure.in_table(table.stored.id))? {
                Some(blocks) => self.blocks = blocks,
                None => drop(self.tables.pop_front()),
            }
        }
        Ok(())
    }

    fn last_key(&self) -> Option<&[u8]> {
        self.blocks.last().map(|(block, _)| block.row(block.len() - 1).key)
    }

    fn rows_from<'a>(&'a self, from: &'a [u8]) -> impl Iterator<Item = (Row<'a>, Warmth)> {
        let from = self.tables.front().map_or(from, |table| from.max(&table.stored.first));
        self.blocks.iter().flat_map(move |(block, warmth)| block.rows_from(from).map(|row| (row, *warmth)))
    }
}

pub struct Reader {
    objects: Objects,
    newest_first: Vec<Source>,
    /// Every row before this has been visited.
    pub position: Key,
}

pub enum Version {
    Newest(Warmth),
    Hidden,
}

impl Reader {
    pub fn new(objects: Objects, newest_first: impl IntoIterator<Item = Vec<Input>>) -> Reader {
        let mut reader = Reader { objects, newest_first: Vec::new(), position: Key::new() };
        newest_first.into_iter().for_each(|layer| reader.add_oldest(layer));
        reader
    }

    pub fn add_oldest(&mut self, tables: Vec<Input>) {
        self.newest_first.push(Source { tables: tables.into(), blocks: Vec::new() });
    }

    pub fn remove_oldest(&mut self) {
        self.newest_first.pop();
    }

    /// Of the row that would be visited next.
    pub async fn next_key(&mut self) -> Fallible<Option<Key>> {
        let refills = self.newest_first.iter_mut().map(|source| source.refill(&self.objects, &self.position));
        futures::future::try_join_all(refills).await?;
        let fronts = self.newest_first.iter().filter_map(|source| source.rows_from(&self.position).next());
        Ok(fronts.map(|(row, _)| row.key).min().map(Key::from_slice))
    }

    /// Visits some rows before `end`, and is false if there were none. If `visit` returns false, it stops
    /// after the other versions of that key.
    pub async fn visit_batch(
        &mut self,
        end: Option<&[u8]>,
        mut visit: impl FnMut(Row, Version) -> bool,
    ) -> Fallible<bool> {
        self.next_key().await?;
        // Beyond this key, some layer has rows that are not in memory.
        let Some(last) = self.newest_first.iter().filter_map(Source::last_key).min() else {
            return Ok(false);
        };
        let mut rows = Merge::new(self.newest_first.iter().map(|source| source.rows_from(&self.position)));
        let (mut visited, mut wants_more) = (None, true);
        while let Some(((row, warmth), hidden)) = rows.next_version()
            && (hidden || (wants_more && row.key <= last && end.is_none_or(|end| row.key < end)))
        {
            wants_more &= visit(row, if hidden { Version::Hidden } else { Version::Newest(warmth) });
            visited = Some(row.key);
        }
        let Some(position) = visited.map(successor) else { return Ok(false) };
        drop(rows);
        self.position = position;
        Ok(true)
    }
}
