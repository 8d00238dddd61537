//! Reads any range of several ranks' rows straight from the store, so that many threads can share one scan.

use std::{collections::BTreeMap, iter, ops::Range, sync::Arc};

use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rankfs_proto::RankId;

use super::Inspector;
use crate::{
    Failure, Key, Value,
    failure::{Fallible, Flaw},
    format::{
        block::Block,
        decompress,
        merge::{Keyed, Merge, Source},
        row::Row,
    },
    memory::Run,
    objects::Objects,
    pack::Pointer,
    table::{
        StoredTable,
        stored::{Extent, Mask},
    },
};

const ROOTS_AT_ONCE: usize = 32;
const RECENT_BLOCK_BYTES: usize = 8 << 10;
const RECENT_ROWS_PER_MARK: usize = 4096;

/// A rank's rows as of one record. Its holder may delete the tables at any time, and a load then finds one missing.
pub struct RankRows {
    objects: Objects,
    recent: Run,
    /// Newest first. Each table comes with its root.
    layers: Vec<Vec<(StoredTable, Arc<Block>)>>,
}

impl Inspector {
    /// `history` has the rows that were written after the checkpoint, in that order. What `earlier` has read is not read again.
    pub async fn rows(
        self,
        history: &[(Key, Option<Value>)],
        earlier: Option<&RankRows>,
    ) -> Result<RankRows, Failure> {
        let known = earlier.iter().flat_map(|rows| rows.layers.iter().flatten());
        let known: BTreeMap<_, _> = known.map(|(table, root)| (table.id, root)).collect();
        let open = async |table: &StoredTable| {
            let root = match known.get(&table.id) {
                Some(&root) => root.clone(),
                None => Arc::new(table.id.read_root(&self.objects, table.root).await?),
            };
            Fallible::Ok((table.clone(), root))
        };
        let tables: Vec<_> =
            stream::iter(&self.manifest.tables).map(open).buffered(ROOTS_AT_ONCE).try_collect().await?;
        let layers = tables.chunk_by(|a, b| a.0.layer == b.0.layer).rev().map(<[_]>::to_vec).collect();
        let history: Vec<_> = history.iter().map(|(key, value)| Row::new(key, value.as_deref())).collect();
        Ok(RankRows {
            objects: self.objects,
            recent: Run::from_history(&history, RECENT_BLOCK_BYTES),
            layers,
        })
    }
}

impl RankRows {
    pub fn rank(&self) -> RankId {
        self.objects.rank
    }

    /// Some keys, in no order, each with about how many rows follow it closely. They are for dividing the work.
    pub fn marks(&self) -> impl Iterator<Item = (&[u8], u64)> {
        let stored = self.layers.iter().flatten().flat_map(|(table, root)| {
            let firsts = root.rows().filter(|row| *table.first <= *row.key);
            firsts.map(|row| (row.key, table.rows / root.len() as u64))
        });
        let recent = self.recent.rows_from(&[]).step_by(RECENT_ROWS_PER_MARK);
        stored.chain(recent.map(|row| (row.key, RECENT_ROWS_PER_MARK as u64)))
    }

    /// The blocks that may have rows in the ranges, in order, each with the first key that its table speaks for.
    async fn load_layer<'a>(
        &self,
        layer: &'a [(StoredTable, Arc<Block>)],
        ranges: &[Range<&'a [u8]>],
    ) -> Fallible<Vec<LoadedBlock<'a>>> {
        let mut partitions = BTreeMap::<_, Vec<_>>::new();
        for range in ranges {
            let tables =
                layer.iter().enumerate().skip(layer.partition_point(|(it, _)| *it.last < *range.start));
            for (number, (table, root)) in tables.take_while(|(_, (table, _))| *table.first < *range.end) {
                let part = range.start.max(&table.first)..range.end;
                for partition in children(root, part.clone()) {
                    partitions.entry((number, partition)).or_default().push(part.clone());
                }
            }
        }
        let loads = partitions.into_iter().map(async |((number, partition), parts)| {
            let (table, root) = &layer[number];
            let index = table.id.read_index(&self.objects, Extent::of(root, partition)).await?;
            let wanted = parts.iter().flat_map(|part| children(&index.directory, part.clone()));
            let (mask, from) = (wanted.fold(0, |mask: Mask, block| mask | 1 << block), parts[0].start);
            let blocks = table.id.read_blocks(&self.objects, &index.select(mask), unpack).await?;
            Fallible::Ok(blocks.into_iter().map(move |(_, bytes)| LoadedBlock { bytes, from }))
        });
        Ok(try_join_all(loads).await?.into_iter().flatten().collect())
    }
}

/// Those of a root or an index that may have keys in the range.
fn children(directory: &Block, range: Range<&[u8]>) -> Range<usize> {
    directory.floor(range.start).unwrap_or(0)..directory.count_before(range.end)
}

/// A scan needs nothing of what [`Block::decode`] builds for searches.
fn unpack(stored: &[u8]) -> Result<Vec<u8>, Flaw> {
    let bytes = decompress(stored)?;
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        Row::take(&mut rest)?;
    }
    Ok(bytes)
}

struct LoadedBlock<'a> {
    bytes: Vec<u8>,
    /// Earlier rows are outside the range, or a compaction has taken them from the table.
    from: &'a [u8],
}

/// The rows of one layer.
fn rows_in<'a>(blocks: &'a [LoadedBlock]) -> impl Iterator<Item = Row<'a>> {
    let (mut blocks, mut rest, mut from) = (blocks.iter(), &[][..], None);
    iter::from_fn(move || {
        loop {
            if rest.is_empty() {
                let block = blocks.next()?;
                (rest, from) = (&block.bytes, Some(block.from));
            } else if let row = Row::take(&mut rest).ok()?
                && from.is_none_or(|from| from <= row.key)
            {
                from = None;
                return Some(row);
            }
        }
    })
}

/// Those of the rows that lie in the ranges. Between two, a row that would hide another may not have been loaded.
fn within<'a>(
    mut rows: impl Iterator<Item = Row<'a>> + Send + 'a,
    mut ranges: &'a [Range<&[u8]>],
    rank: RankId,
) -> Source<'a, (Row<'a>, RankId)> {
    let mut is_inside = false;
    Box::new(iter::from_fn(move || {
        loop {
            let row = rows.next()?;
            while row.key >= ranges.first()?.end {
                (ranges, is_inside) = (&ranges[1..], false);
            }
            is_inside = is_inside || ranges[0].start <= row.key;
            if is_inside {
                return Some((row, rank));
            }
        }
    }))
}

/// All that some ranks have in one range of keys, or in a few, in memory.
pub struct LoadedRange<'a> {
    ranges: Vec<Range<&'a [u8]>>,
    ranks: Vec<(&'a RankRows, Vec<Vec<LoadedBlock<'a>>>)>,
}

/// One version of a row.
pub struct StoredRow<'a> {
    pub rank: RankId,
    pub key: &'a [u8],
    /// Without its packed tail. None for a tombstone.
    pub head: Option<&'a [u8]>,
    pub tail: Option<Pointer>,
    /// The rank has a newer version.
    pub is_hidden: bool,
}

impl<'a> Keyed<'a> for (Row<'a>, RankId) {
    fn key(&self) -> &'a [u8] {
        self.0.key
    }
}

impl<'a> LoadedRange<'a> {
    pub async fn load(ranks: &'a [RankRows], range: Range<&'a [u8]>) -> Result<LoadedRange<'a>, Failure> {
        LoadedRange::load_several(ranks, vec![range]).await
    }

    /// The ranges are in order, and do not overlap.
    pub async fn load_several(
        ranks: &'a [RankRows],
        ranges: Vec<Range<&'a [u8]>>,
    ) -> Result<LoadedRange<'a>, Failure> {
        let ranks = ranks.iter().map(async |rows| {
            let layers = rows.layers.iter().map(|layer| rows.load_layer(layer, &ranges));
            Fallible::Ok((rows, try_join_all(layers).await?))
        });
        let ranks = try_join_all(ranks).await?;
        Ok(LoadedRange { ranges, ranks })
    }

    /// Visits the live rows by key, and then by rank. A value may lack its tail.
    pub fn visit(&self, mut visit: impl FnMut(RankId, &[u8], &[u8])) {
        self.visit_stored(|row| {
            if let Some(head) = row.head.filter(|_| !row.is_hidden) {
                visit(row.rank, row.key, head);
            }
        });
    }

    /// The same for all versions, the newest first.
    #[inline]
    pub fn visit_stored(&self, mut visit: impl FnMut(StoredRow)) {
        let Some(first) = self.ranges.first() else { return };
        let mut sources = Vec::new();
        for (rows, layers) in &self.ranks {
            sources.push(within(rows.recent.rows_from(first.start), &self.ranges, rows.rank()));
            sources.extend(layers.iter().map(|blocks| within(rows_in(blocks), &self.ranges, rows.rank())));
        }
        let (mut merged, mut last_rank) = (Merge::new(sources), 0);
        while let Some(((row, rank), has_same_key)) = merged.next_version() {
            let is_hidden = std::mem::replace(&mut last_rank, rank) == rank && has_same_key;
            let packed = row.value.filter(|_| row.is_packed).and_then(Pointer::split);
            let (head, tail) = (packed.map(|(_, head)| head).or(row.value), packed.map(|(tail, _)| tail));
            visit(StoredRow { rank, key: row.key, head, tail, is_hidden });
        }
    }
}
