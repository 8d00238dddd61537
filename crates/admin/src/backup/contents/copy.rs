//! Copies the blocks and packs that a folder lacks.
//!
//! Tables never change, and within a [lineage](crate::backup::lineage) a hidden row stays hidden. So whatever a snapshot needs
//! beyond the last backup is named in the tables that the last one lacks, and only those are read.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_blocks::{is_sound, stored_bytes};
use rankfs_database::inspect::{PackUse, RankImage};
use rankfs_namespace::audit::blocks_named;
use rankfs_proto::{Ino, RankId};
use rankfs_store::SharedStore;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::{
    Blocks, Catalog, PIECES_AT_ONCE, block_file, left_out::LeftOut, load, pack_file, packs_as_store,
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
        let left_out = LeftOut::find(&all, trees).context(Unreadable)?;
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

        let known = |pack: &String, length: u32| {
            let hash = *base.as_ref()?.catalog.packs.get(pack)?;
            (!earlier.is_empty() || self.has_pack(pack, hash, length.into())).then_some(hash)
        };
        let (mut packs, mut new_packs) = (BTreeMap::new(), BTreeMap::new());
        let needed = ranks.iter().flat_map(RankImage::packs).collect_vec();
        let hashes: Vec<_> = needed.par_iter().map(|(pack, length)| known(pack, *length)).collect();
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

        let (copies, mut lost) = (packs_as_store(self.folder, packs.clone()), BTreeSet::new());
        for pieces in pieces.chunks(PIECES_AT_ONCE * rayon::current_num_threads()) {
            let is_new = |pack: &String| new_packs.contains_key(pack);
            let found =
                pieces.par_iter().with_max_len(1).map(|it| lost_packs(&new, it, ranks, &copies, is_new));
            lost.extend(found.collect::<Result<Vec<_>>>()?.into_iter().flatten());
        }
        lost.extend(self.copy_blocks(&new, &pieces, &all, &left_out)?);
        if let Some(base) = base.filter(|base| !base.ranks.is_empty()) {
            let taken_in = all.pieces(
                LeftOut::of(self.folder, base.catalog).context(Unreadable)?.rows_taken_in_by(&left_out),
            );
            lost.extend(self.copy_blocks(&all, &taken_in, &all, &left_out)?);
        }
        Ok(Outcome { packs, left_out, lost })
    }

    fn has_pack(&self, pack: &str, hash: u64, length: u64) -> bool {
        let file = pack_file(pack, hash);
        self.folder.length(&file).is_ok_and(|found| found == Some(length))
            && (!self.rereads || self.folder.read_object(&file, hash).is_ok())
    }

    /// Returns its name and its hash, unless the pool has lost it.
    fn copy_pack(&self, pack: &str, length: u64) -> Result<Option<(String, u64)>> {
        self.meter.await_turn(length);
        let Some(bytes) = load(self.data, pack, length)?.filter(|it| !it.is_empty()) else { return Ok(None) };
        let hash = xxh3_64(&bytes);
        let is_there = self.has_pack(pack, hash, bytes.len() as u64);
        if !is_there {
            self.folder.write(&pack_file(pack, hash), bytes)?;
        }
        self.meter.advance(length, !is_there);
        Ok(Some((pack.to_owned(), hash)))
    }

    /// Copies the blocks that any chunk in these pieces names, whatever has become of its file: a file with no name may
    /// still get one. Returns those that are lost.
    fn copy_blocks(
        &self,
        rows: &Frozen,
        pieces: &[Vec<Keys>],
        all: &Frozen,
        left_out: &LeftOut,
    ) -> Result<BTreeSet<String>> {
        let mut lost = BTreeSet::new();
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
            let absent = blocks.par_iter().with_max_len(1).map(|(block, (file, used))| {
                let (name, length) = (block_file(block), stored_bytes(block.size));
                let is_there = self.folder.length(&name)? == Some(length)
                    && (!self.rereads || self.folder.read(&name).is_ok_and(|it| is_sound(block, used, &it)));
                if !is_there {
                    self.meter.await_turn(length);
                    match load(self.data, &block.name.object(), length)?
                        .filter(|it| is_sound(block, used, it))
                    {
                        Some(bytes) => self.folder.write(&name, bytes)?,
                        None => return Ok(Some((*file, block.name))),
                    }
                }
                self.meter.advance(length, !is_there);
                Ok(None)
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

/// The wanted packs in which some live row of the piece cannot find its bytes. A pack has no digest but those of its entries.
pub fn lost_packs(
    rows: &Frozen,
    piece: &[Keys],
    ranks: &[RankImage],
    packs: &SharedStore,
    is_wanted: impl Fn(&String) -> bool,
) -> Result<BTreeSet<String>> {
    let (mut tails, mut lost) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
    rows.load(piece)?.visit_stored(|row| {
        if let Some(tail) = row.tail.filter(|_| !row.is_hidden) {
            tails.entry((row.rank, tail.pack)).or_default().push((tail, row.key.into()));
        }
    });
    for ((rank, _), tails) in tails {
        let image = of_rank(ranks, rank).context("a row is of no rank")?;
        let (pack, mut is_whole) = (image.pack_of(tails[0].0), true);
        if is_wanted(&pack) {
            block_on(image.read_tails(packs.clone(), tails, |_, _, tail| is_whole &= tail.is_some()))?;
        }
        lost.extend((!is_whole).then_some(pack));
    }
    Ok(lost)
}
