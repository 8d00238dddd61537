//! Gives the data pool the blocks and packs of a backup that it lacks, or has damaged. That harms no file system which
//! lives there, so it comes before a restore has erased anything.

use std::{collections::BTreeSet, ops::Range};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_blocks::{is_sound, stored_bytes};
use rankfs_database::inspect::RankImage;
use rankfs_namespace::rows::Table;
use rankfs_proto::block::Block;
use rankfs_store::{SharedStore, StoreError, create_exactly};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{Blocks, Catalog, PIECES_AT_ONCE, block_file, left_out::LeftOut, load, pack_file};
use crate::{
    backup::{folder::Folder, meter::Meter},
    frozen::{Frozen, whole},
};

/// Returns the objects that are needed, and that neither has whole.
pub fn put_back(
    folder: &Folder,
    ranks: &[RankImage],
    (catalog, left_out): (&Catalog, &LeftOut),
    data: &SharedStore,
) -> Result<BTreeSet<String>> {
    let (rows, meter) = (Frozen::open(ranks, &folder.as_store())?, Meter::new("contents", None));
    let mend = |object: String, length: u64, file: String, is_whole: &dyn Fn(&Bytes) -> bool| {
        meter.advance(length, true);
        let present = load(data, &object, length)?;
        if present.as_ref().is_some_and(is_whole) {
            return Ok(None);
        }
        let copy = folder.read(&file).ok();
        let is_mended = copy.as_ref().is_some_and(is_whole);
        // What is sound in a damaged copy is better than nothing.
        if let Some(copy) = copy.filter(|_| is_mended || present.is_none()) {
            let written = async {
                if data.guard(&object).await != Err(StoreError::Missing) {
                    data.delete(&object).await?;
                }
                create_exactly(data, &object, 0, copy).await
            };
            block_on(written).with_context(|| format!("cannot write {object} to the data pool"))?;
        }
        anyhow::Ok((!is_mended).then_some(object))
    };
    let packs = ranks.iter().flat_map(RankImage::packs).collect_vec();
    meter.expect(
        packs.iter().map(|(_, length)| u64::from(*length)).sum::<u64>() + bytes_needed(&rows, left_out)?,
    );
    let lost = packs.into_par_iter().with_max_len(1).map(|(pack, length)| {
        let Some(&hash) = catalog.packs.get(&pack) else { return Ok(None) };
        // In a backup that has lost something, a pack may have been damaged before it was copied.
        if catalog.lost > 0 && load(data, &pack, 1)?.is_some() {
            return Ok(None);
        }
        mend(pack.clone(), length.into(), pack_file(&pack, hash), &|bytes| xxh3_64(bytes) == hash)
    });
    let mut lost: BTreeSet<_> = lost.filter_map(Result::transpose).collect::<Result<_>>()?;
    lost.extend(each_needed(&rows, left_out, |block, used| {
        mend(block.name.object(), stored_bytes(block.size), block_file(block), &|bytes| {
            is_sound(block, used, bytes)
        })
    })?);
    Ok(lost)
}

pub fn bytes_needed(rows: &Frozen, left_out: &LeftOut) -> Result<u64> {
    let pieces = rows.map([whole(Table::Inodes)], |rows| {
        let blocks = Blocks::needed_by(rows).0.into_iter().filter(|(_, (file, _))| !left_out.has(*file));
        Ok(blocks.map(|(block, _)| stored_bytes(block.size)).sum::<u64>())
    })?;
    Ok(pieces.into_iter().sum())
}

/// Calls `work` on many threads, for each block that a backup must have, with the ranges of it that are used.
pub fn each_needed<T: Send>(
    rows: &Frozen,
    left_out: &LeftOut,
    work: impl Fn(&Block, &[Range<u32>]) -> Result<Option<T>> + Sync,
) -> Result<Vec<T>> {
    let mut results = Vec::new();
    for pieces in rows.pieces([whole(Table::Inodes)]).chunks(PIECES_AT_ONCE) {
        let blocks = pieces.par_iter().map(|piece| Ok(Blocks::needed_by(&rows.load(piece)?).0));
        let blocks = blocks.collect::<Result<Vec<_>>>()?.into_iter().flatten();
        let blocks = blocks.filter(|(_, (file, _))| !left_out.has(*file)).collect_vec();
        let found =
            blocks.par_iter().with_max_len(1).filter_map(|(block, (_, used))| work(block, used).transpose());
        results.extend(found.collect::<Result<Vec<_>>>()?);
    }
    Ok(results)
}
