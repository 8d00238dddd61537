//! Which bytes of which blocks and packs a backup's files need. Copying, verifying and restoring all go by this.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_blocks::stored_bytes;
use rankfs_database::{
    Key, PackPointer,
    inspect::{LoadedRange, RankImage},
    salvage::Packs,
};
use rankfs_namespace::{
    audit::{BlocksInUse, UsedParts},
    rows::Table,
};
use rankfs_proto::{Ino, RankId, block::Block};
use rankfs_store::SharedStore;
use rayon::prelude::*;

use super::{PIECES_AT_ONCE, left_out::LeftOut};
use crate::frozen::{Frozen, Keys, of_rank, whole};

/// Blocks, each with its file and the ranges of it that the file uses.
#[derive(Default)]
pub struct Blocks(pub BTreeMap<Block, (Ino, Vec<Range<u32>>)>);

/// The place of a row's bytes in a pack, and that row's key.
pub type Entry = (PackPointer, Key);

impl Blocks {
    /// Those that files with a name need. The rows must be all that those files have.
    pub fn needed_by(rows: &LoadedRange) -> Blocks {
        let (mut blocks, mut in_use) = (Blocks::default(), BTreeMap::<RankId, BlocksInUse>::new());
        rows.visit(|rank, key, value| blocks.add(in_use.entry(rank).or_default().see(key, value)));
        blocks
    }

    pub fn add(&mut self, found: Option<(Ino, UsedParts)>) {
        let Some((file, parts)) = found else { return };
        for (block, ranges) in parts {
            self.0.entry(Block { resent: false, ..block }).or_insert((file, Vec::new())).1.extend(ranges);
        }
    }
}

pub fn bytes_needed(rows: &Frozen, left_out: &LeftOut) -> Result<u64> {
    let pieces = rows.map([whole(Table::Inodes)], |rows| {
        let blocks = Blocks::needed_by(rows).0.into_iter().filter(|(_, (file, _))| !left_out.has(*file));
        Ok(blocks.map(|(block, _)| stored_bytes(block.size)).sum::<u64>())
    })?;
    Ok(pieces.into_iter().sum())
}

/// Calls `work` on many threads, for each block that a backup must have for the files in these ranges of rows, with the
/// ranges of the block that are used.
pub fn each_needed<T: Send>(
    rows: &Frozen,
    files: impl IntoIterator<Item = Keys>,
    left_out: &LeftOut,
    work: impl Fn(&Block, &[Range<u32>]) -> Result<Option<T>> + Sync,
) -> Result<Vec<T>> {
    let mut results = Vec::new();
    for pieces in rows.pieces(files).chunks(PIECES_AT_ONCE) {
        let blocks = pieces.par_iter().map(|piece| Ok(Blocks::needed_by(&rows.load(piece)?).0));
        let blocks = blocks.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let blocks = blocks.filter(|(_, (file, _))| !left_out.has(*file)).collect_vec();
        let found =
            blocks.par_iter().with_max_len(1).filter_map(|(block, (_, used))| work(block, used).transpose());
        results.extend(found.collect::<Result<Vec<_>>>()?);
    }
    Ok(results)
}

/// Calls `work` on many threads, with entries that live rows need in one of the wanted packs, and that `pool` does not have
/// whole. A pack has no digest but those of its entries. `work` says whether to return its name.
pub fn damaged_packs(
    rows: &Frozen,
    pieces: &[Vec<Keys>],
    (ranks, pool): (&[RankImage], &SharedStore),
    is_wanted: impl Fn(&String) -> bool + Sync,
    work: impl Fn(&Packs, Vec<Entry>) -> Result<bool> + Sync,
) -> Result<Vec<String>> {
    let in_piece = |piece: &Vec<Keys>| {
        let (mut entries, mut found) = (BTreeMap::<_, Vec<Entry>>::new(), Vec::new());
        rows.load(piece)?.visit_stored(|row| {
            if let Some(tail) = row.tail.filter(|_| !row.is_hidden) {
                entries.entry((row.rank, tail.pack)).or_default().push((tail, row.key.into()));
            }
        });
        for ((rank, _), entries) in entries {
            let packs = of_rank(ranks, rank).context("a row is of no rank")?.packs_in(pool.clone());
            let pack = packs.name(entries[0].0);
            let damaged = if is_wanted(&pack) { by_soundness(&packs, entries)?.1 } else { Vec::new() };
            found.extend((!damaged.is_empty() && work(&packs, damaged)?).then_some(pack));
        }
        Ok(found)
    };
    let mut found = Vec::new();
    for pieces in pieces.chunks(PIECES_AT_ONCE * rayon::current_num_threads()) {
        found.extend(pieces.par_iter().with_max_len(1).map(in_piece).collect::<Result<Vec<_>>>()?.concat());
    }
    Ok(found.into_iter().unique().collect())
}

/// The sound ones, and the others.
pub fn by_soundness(packs: &Packs, entries: Vec<Entry>) -> Result<(Vec<Entry>, Vec<Entry>)> {
    let (mut sound, mut damaged) = (Vec::new(), Vec::new());
    block_on(packs.read_tails(entries, |key, at, tail| {
        if tail.is_some() { &mut sound } else { &mut damaged }.push((at, key.clone()))
    }))?;
    Ok((sound, damaged))
}
