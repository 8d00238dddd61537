//! Gives the data pool the blocks and packs of a backup that it lacks, or has damaged. That harms no file system which
//! lives there, so it comes before a restore has erased anything.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_blocks::{is_another, is_sound, owner, stored_bytes};
use rankfs_database::inspect::RankImage;
use rankfs_namespace::rows::Table;
use rankfs_store::{StoreError, version_if_any};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Catalog,
    left_out::LeftOut,
    load,
    mender::Mender,
    needed::{bytes_needed, damaged_packs, each_needed},
    pack_file,
};
use crate::{
    backup::{folder::Folder, meter::Meter, room::ContentsWriter},
    frozen::{Frozen, everything, whole},
};

pub struct PutBack<'a> {
    pub folder: &'a Folder,
    pub ranks: &'a [RankImage],
    pub catalog: &'a Catalog,
    pub left_out: &'a LeftOut,
    pub writer: &'a ContentsWriter<'a>,
    /// The pool's present file system is to be kept, so none of its blocks may be overwritten.
    pub keeps_others: bool,
    pub before_writing: &'a (dyn Fn(Written) -> Result<()> + Sync),
}

pub enum Written<'a> {
    Block,
    /// This rank's, of this name.
    Pack(&'a RankImage, &'a str),
}

impl PutBack<'_> {
    /// Returns the objects of which files need bytes that neither the pool nor the backup has.
    pub fn run(&self) -> Result<BTreeSet<String>> {
        let (rows, meter) =
            (Frozen::open(self.ranks, &self.folder.as_store())?, Meter::new("contents", None));
        let pack_bytes: u64 = self.packs().iter().map(|(_, _, length)| length).sum();
        let bytes = pack_bytes + bytes_needed(&rows, self.left_out)?;
        self.writer.ensure_room(bytes, || self.missing_bytes(&rows))?;
        meter.expect(bytes);
        let mut mender = Mender::default();
        mender.add(self.folder.clone(), [self.catalog].into_iter());

        let mut lost = self.put_back_packs(&rows, &mender, &meter)?;
        lost.extend(each_needed(&rows, [whole(Table::Inodes)], self.left_out, |block, used| {
            let (object, length) = (block.name.object(), stored_bytes(block.size));
            meter.advance(length, true);
            let present = load(self.writer.pool(), &object, length)?;
            if is_sound(block, used, &present) {
                return Ok(None);
            }
            let Some(better) = mender.better_block(block, &present)? else { return Ok(Some(object)) };
            if self.keeps_others && !present.is_empty() {
                let whole = load(self.writer.pool(), &object, u32::MAX.into())?;
                ensure!(
                    !owner(&better).is_some_and(|file| is_another(block, file, &whole)),
                    "the backup and the present file system come from two restores that did not know of each other, and each \
                     has its own {object}. Nothing was erased. Give --yes to lose the present one, or restore into a new cluster"
                );
            }
            (self.before_writing)(Written::Block)?;
            self.write(&object, better.clone())?;
            Ok((!is_sound(block, used, &better)).then_some(object))
        })?);
        Ok(lost)
    }

    fn packs(&self) -> Vec<(&RankImage, String, u64)> {
        let of = |image| RankImage::packs(image).map(move |(pack, length)| (image, pack, length.into()));
        self.ranks.iter().flat_map(of).collect()
    }

    fn put_back_packs(&self, rows: &Frozen, mender: &Mender, meter: &Meter) -> Result<BTreeSet<String>> {
        // In a backup that has lost nothing, a pack's hash stands for all the entries that it needs.
        let doubtful = self.packs().into_par_iter().with_max_len(1).map(|(image, pack, length)| {
            meter.advance(length, true);
            let (mut present, hash) =
                (load(self.writer.pool(), &pack, length)?, self.catalog.packs.get(&pack).copied());
            if let Some(hash) = hash.filter(|_| present.is_empty())
                && let Ok(copy) = self.folder.read(&pack_file(&pack, hash))?
            {
                (self.before_writing)(Written::Pack(image, &pack))?;
                self.write(&pack, copy.clone())?;
                present = copy;
            }
            Ok((self.catalog.lost > 0 || hash != Some(xxh3_64(&present))).then_some(pack))
        });
        let doubtful: BTreeSet<_> = doubtful.filter_map(Result::transpose).collect::<Result<_>>()?;
        let pieces = if doubtful.is_empty() { Vec::new() } else { rows.pieces([everything()]) };
        let lost = damaged_packs(
            rows,
            &pieces,
            (self.ranks, self.writer.pool()),
            |it| doubtful.contains(it),
            |packs, damaged| Ok(!mender.plan_entries(packs, damaged)?.is_empty()),
        )?;
        let mends = mender.planned().into_iter().collect_vec();
        mends.par_iter().try_for_each(|(pack, mend)| mender.carry_out(self.writer, pack, mend, 0))?;
        Ok(lost.into_iter().collect())
    }

    fn missing_bytes(&self, rows: &Frozen) -> Result<u64> {
        let if_missing = |object: &str, length: u64| match block_on(self.writer.pool().guard(object)) {
            Err(StoreError::Missing) => Ok(Some(length)),
            Ok(_) | Err(StoreError::Damaged(_)) => Ok(None),
            Err(error) => Err(anyhow::Error::new(error)),
        };
        let packs = self
            .packs()
            .into_par_iter()
            .filter_map(|(_, pack, length)| if_missing(&pack, length).transpose());
        let blocks = each_needed(rows, [whole(Table::Inodes)], self.left_out, |block, _| {
            if_missing(&block.name.object(), stored_bytes(block.size))
        })?;
        Ok(packs.sum::<Result<u64>>()? + blocks.iter().sum::<u64>())
    }

    fn write(&self, object: &str, bytes: Bytes) -> Result<()> {
        self.writer.write(object, block_on(version_if_any(self.writer.pool(), object))?, 0, bytes)
    }
}
