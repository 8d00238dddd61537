//! Copies the blocks and packs that a folder lacks.
//!
//! Tables never change, and within a [lineage](crate::backup::lineage) a hidden row stays hidden. So whatever a snapshot needs
//! beyond the last backup is named in the tables that the last one lacks, and only those are read.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use rankfs_blocks::{is_sound, merge, stored_bytes};
use rankfs_database::inspect::{PackUse, RankImage};
use rankfs_namespace::audit::blocks_named;
use rankfs_proto::{Ino, RankId, block::Block};
use rankfs_store::SharedStore;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Catalog, PIECES_AT_ONCE, block_file,
    left_out::LeftOut,
    load,
    needed::{Blocks, damaged_packs},
    pack_file, packs_as_store,
};
use crate::{
    backup::{folder::Folder, meter::Meter},
    frozen::{Frozen, Keys, everything, of_rank, own_tables, rows_of},
};

/// A whole backup that the next one builds on.
pub struct Base<'a> {
    /// With none, every block and pack is looked for in the folder.
    pub ranks: &'a [RankImage],
    pub catalog: &'a Catalog,
}

pub struct Copier<'a> {
    pub folder: &'a Folder,
    pub data: &'a SharedStore,
    pub meter: &'a Meter,
    /// The folder is known to have damage, so a file is not taken for sound because it has the right length.
    pub rereads: bool,
}

pub struct Outcome {
    pub packs: BTreeMap<String, u64>,
    pub left_out: LeftOut,
    /// The objects that are needed, and that neither the folder nor the data pool has whole.
    pub lost: BTreeSet<String>,
}

/// The fault may be in the folder's copy alone, and in a table that the new backup does not even need.
#[derive(Debug, thiserror::Error)]
#[error("a table cannot be read")]
pub struct Unreadable;

#[derive(Clone, Copy)]
struct Files<'a> {
    /// All the snapshot's rows.
    all: &'a Frozen,
    left_out: &'a LeftOut,
    /// By the backup that this one builds on.
    was_left_out: &'a LeftOut,
}

/// What one piece of some tables points to.
#[derive(Default)]
struct Survey {
    packs: BTreeMap<RankId, PackUse>,
    block_bytes: u64,
}

impl Copier<'_> {
    /// The folder must have the tables already, and reading those verifies their copies. The images are left with just the
    /// packs that they point into.
    pub fn copy(&self, ranks: &mut [RankImage], base: Option<Base>, trees: &[Vec<u8>]) -> Result<Outcome> {
        let (tables, earlier) = (self.folder.as_store(), base.as_ref().map_or(&[][..], |base| base.ranks));
        let all = Frozen::open(ranks, &tables).context(Unreadable)?;
        let mut left_out = LeftOut::find(&all, trees).context(Unreadable)?;
        let new = Frozen::open(&own_tables(ranks, earlier), &tables)?;
        let (mut added, mut pieces, mut block_bytes) = (BTreeMap::new(), Vec::new(), 0);
        for (piece, survey) in new.pieces([everything()]).into_iter().zip(surveys(&new, &left_out)?) {
            pieces.extend((survey.block_bytes > 0 || !survey.packs.is_empty()).then_some(piece));
            block_bytes += survey.block_bytes;
            add_up(&mut added, survey);
        }
        let mut dropped = BTreeMap::new();
        let old = Frozen::open(&own_tables(earlier, ranks), &tables).context(Unreadable)?;
        surveys(&old, &left_out)?.into_iter().for_each(|survey| add_up(&mut dropped, survey));
        for image in ranks.iter_mut() {
            let [added, dropped] =
                [&mut added, &mut dropped].map(|it| it.remove(&image.rank).unwrap_or_default());
            image.recount_packs(of_rank(earlier, image.rank), added, dropped).context(Unreadable)?;
        }

        let known = |pack: &String, length: u32| match base.as_ref().and_then(|it| it.catalog.packs.get(pack))
        {
            Some(&hash) if !earlier.is_empty() || self.has_pack(pack, hash, length.into())? => Ok(Some(hash)),
            _ => Ok(None),
        };
        let (mut packs, mut new_packs) = (BTreeMap::new(), BTreeMap::new());
        let needed = ranks.iter().flat_map(RankImage::packs).collect_vec();
        let hashes: Vec<_> =
            needed.par_iter().map(|(pack, length)| known(pack, *length)).collect::<Result<_>>()?;
        for ((pack, length), hash) in needed.into_iter().zip(hashes) {
            match hash {
                Some(hash) => packs.insert(pack, hash),
                None => new_packs.insert(pack, length.into()),
            };
        }
        self.meter.expect(block_bytes + new_packs.values().sum::<u64>());
        let copied = Vec::from_iter(&new_packs)
            .into_par_iter()
            .with_max_len(1)
            .map(|(pack, &length)| self.copy_pack(pack, length));
        packs.extend(copied.collect::<Result<Vec<_>>>()?.into_iter().flatten());

        let (copies, is_new) =
            (packs_as_store(self.folder, packs.clone()), |it: &String| new_packs.contains_key(it));
        let mut lost =
            BTreeSet::from_iter(damaged_packs(&new, &pieces, (ranks, &copies), is_new, |_, _| Ok(true))?);
        for (pack, &hash) in lost.iter().filter_map(|pack| packs.get_key_value(pack)) {
            // The data pool is to blame only if the folder has just what that gave.
            let file = pack_file(pack, hash);
            let is_intact = self.folder.read_object(&file, hash)?.is_ok();
            ensure!(is_intact, "{} was lost or damaged after it had been copied", self.folder.shown(&file));
        }
        let of_base = base.as_ref().map(|base| LeftOut::of(self.folder, base.catalog).context(Unreadable));
        let was_left_out = match of_base.transpose() {
            Err(_) if self.rereads => LeftOut::default(),
            read => read?.unwrap_or_default(),
        };
        let mut unnamed = Vec::new();
        let files = Files { all: &all, left_out: &left_out, was_left_out: &was_left_out };
        lost.extend(self.copy_blocks(&new, &pieces, files, &mut unnamed)?);
        if !earlier.is_empty() {
            lost.extend(self.copy_blocks(
                &all,
                &all.pieces(was_left_out.rows_taken_in_by(&left_out)),
                files,
                &mut unnamed,
            )?);
        }
        unnamed.into_iter().for_each(|file| left_out.add(file));
        Ok(Outcome { packs, left_out, lost })
    }

    fn has_pack(&self, pack: &str, hash: u64, length: u64) -> Result<bool> {
        let file = pack_file(pack, hash);
        Ok(self.folder.length(&file)? == Some(length)
            && (!self.rereads || self.folder.read_object(&file, hash)?.is_ok()))
    }

    /// Returns its name and its hash, unless the pool has lost it.
    fn copy_pack(&self, pack: &str, length: u64) -> Result<Option<(String, u64)>> {
        self.meter.await_turn(length);
        let bytes = load(self.data, pack, length)?;
        if bytes.is_empty() {
            return Ok(None);
        }
        let hash = xxh3_64(&bytes);
        let is_there = self.has_pack(pack, hash, bytes.len() as u64)?;
        if !is_there {
            self.folder.write(&pack_file(pack, hash), bytes)?;
        }
        self.meter.advance(length, !is_there);
        Ok(Some((pack.to_owned(), hash)))
    }

    /// Copies the blocks that the chunks in these pieces name, and returns those that are lost. No restore needs a file that
    /// has no name. One that may still get its first is added to `unnamed`, so that the next backup looks at it again.
    fn copy_blocks(
        &self,
        rows: &Frozen,
        pieces: &[Vec<Keys>],
        files: Files,
        unnamed: &mut Vec<Ino>,
    ) -> Result<BTreeSet<String>> {
        let (Files { all, left_out, was_left_out }, mut lost) = (files, BTreeSet::new());
        for pieces in pieces.chunks(PIECES_AT_ONCE) {
            let named = pieces.par_iter().with_max_len(1).map(|piece| {
                let mut named = Vec::new();
                rows.load(piece)?.visit(|_, key, value| named.extend(blocks_named(key, value)));
                Ok(named)
            });
            let mut blocks = Blocks::default();
            for named in named.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
                blocks.add(Some(named).filter(|(file, _)| !left_out.has(*file)));
            }
            let blocks = blocks.0.into_iter().collect_vec();
            let lacking = blocks.par_iter().with_max_len(1).map(|it @ (block, (file, used))| {
                // While a file is left out, no backup that mends the folder looks at its blocks.
                let is_there = self.has_block(block, used, self.rereads || was_left_out.has(*file))?;
                Ok((!is_there).then_some(it))
            });
            let mut lacking: Vec<_> = lacking.filter_map(Result::transpose).collect::<Result<_>>()?;
            let nodes = all.nodes(lacking.iter().map(|(_, (file, _))| *file)).context(Unreadable)?;
            unnamed.extend(
                nodes
                    .iter()
                    .filter(|(_, it)| it.counts.links == 0 && it.inode.core.is_unnamed())
                    .map(|(file, _)| *file),
            );
            lacking.retain(|(_, (file, _))| nodes.get(file).is_some_and(|node| node.counts.links > 0));
            let absent = lacking.par_iter().with_max_len(1).map(|(block, (file, used))| {
                Ok((!self.copy_block(block, used)?).then_some((*file, block.name)))
            });
            let absent: BTreeSet<(Ino, _)> = absent.filter_map(Result::transpose).collect::<Result<_>>()?;
            // Most have only been freed. What tells is in rows that may be older than the chunk's.
            let files = absent.iter().map(|(file, _)| *file).dedup().map(rows_of);
            for needed in all.map(files, |rows| Ok(Blocks::needed_by(rows)))? {
                let needed = needed.0.into_iter().map(|(block, (file, _))| (file, block.name));
                lost.extend(needed.filter(|it| absent.contains(it)).map(|(_, block)| block.object()));
            }
        }
        Ok(lost)
    }

    fn has_block(&self, block: &Block, used: &[Range<u32>], rereads: bool) -> Result<bool> {
        let (file, length) = (block_file(block), stored_bytes(block.size));
        let is_there = self.folder.length(&file)? == Some(length)
            && (!rereads || self.folder.read(&file)?.is_ok_and(|it| is_sound(block, used, &it)));
        self.meter.advance(length * u64::from(is_there), false);
        Ok(is_there)
    }

    /// False if neither the pool nor the folder has some of the bytes that are used.
    fn copy_block(&self, block: &Block, used: &[Range<u32>]) -> Result<bool> {
        let (file, length, all) = (block_file(block), stored_bytes(block.size), 0..block.size);
        self.meter.await_turn(length);
        let mut bytes = load(self.data, &block.name.object(), length)?;
        if !is_sound(block, &[all], &bytes) {
            // A damaged copy may have parts that the pool has lost, and that an older backup needs.
            let copy = self.folder.read(&file)?.unwrap_or_default();
            bytes = merge(block, &bytes, &copy).map_or(bytes, Into::into);
            if !is_sound(block, used, &bytes) {
                return Ok(false);
            }
        }
        self.folder.write(&file, bytes)?;
        self.meter.advance(length, true);
        Ok(true)
    }
}

fn surveys(rows: &Frozen, left_out: &LeftOut) -> Result<Vec<Survey>> {
    let surveys = rows.map([everything()], |rows| {
        let mut survey = Survey::default();
        rows.visit_stored(|row| {
            row.tail.inspect(|&tail| survey.packs.entry(row.rank).or_default().count(tail));
            let named = row.head.filter(|_| !row.is_hidden).and_then(|head| blocks_named(row.key, head));
            if let Some((_, blocks)) = named.filter(|(file, _)| !left_out.has(*file)) {
                survey.block_bytes += blocks.keys().map(|block| stored_bytes(block.size)).sum::<u64>();
            }
        });
        Ok(survey)
    });
    surveys.context(Unreadable)
}

fn add_up(total: &mut BTreeMap<RankId, PackUse>, survey: Survey) {
    survey.packs.into_iter().for_each(|(rank, used)| total.entry(rank).or_default().add(used));
}
