//! Reads every byte of a folder's backups against its digest. It needs no cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_blocks::{is_sound, stored_bytes};
use rankfs_namespace::{audit::blocks_named, rows::Table};
use rankfs_proto::{BlockId, Ino, block::Block};
use rayon::prelude::*;

use super::{
    Destination,
    contents::{
        block_file,
        left_out::LeftOut,
        needed::{bytes_needed, each_needed},
        pack_file,
    },
    copy_out::verified,
    folder::Folder,
    index::Index,
    medium::Lack,
    meter::Meter,
    named::Named,
};
use crate::frozen::{Frozen, own_tables, rows_of, whole, with_threads};

pub struct Verified {
    /// Each backup's name, and what is wrong with it, in words.
    pub backups: Vec<(String, Vec<String>)>,
    pub without_contents: usize,
    pub bytes: u64,
}

/// Whatever several backups share is read once.
pub struct Verifier<'a> {
    folder: &'a Folder,
    meter: Meter,
    /// Files with their hashes, and what is wrong with each.
    files: Mutex<BTreeMap<(String, u64), Option<String>>>,
    /// The blocks that are sound throughout. An id is one block's only within a lineage.
    blocks: Mutex<BTreeMap<u64, Named>>,
}

/// The backup of this snapshot, or else all. It leaves a note of any damage, by which the next backup mends what it needs.
pub fn verify(path: &Destination, snapshot: Option<&str>) -> Result<Verified> {
    let opened = Folder::open_to_read(path).and_then(|folder| {
        let read = |file: String| anyhow::Ok((file.clone(), folder.read_index(file)?.map(|it| it.index)));
        let indexes = match snapshot {
            Some(name) => vec![(name.to_owned(), Ok(folder.backup(snapshot)?))],
            None => folder.indexes()?.into_iter().map(read).try_collect()?,
        };
        ensure!(!indexes.is_empty(), "it has no finished backup");
        Ok((folder, indexes))
    });
    let (folder, indexes) = opened.with_context(|| format!("cannot verify {path}"))?;
    let verifier = Verifier::new(&folder);
    let without_contents =
        indexes.iter().flat_map(|(_, index)| index).filter(|it| it.contents.is_none()).count();
    let judge = |(file, index): (String, Result<Index>)| {
        let index = match index {
            Ok(index) => index,
            Err(unusable) => return Ok((file, vec![format!("{unusable:#}")])),
        };
        let problems = verifier.judge(|| verifier.problems_of(&index))?;
        if !problems.is_empty() {
            folder.ensure_it_still_has(&index.snapshot.name)?;
        }
        anyhow::Ok((index.snapshot.name, problems))
    };
    let backups: Vec<_> = indexes.into_iter().map(judge).try_collect()?;
    if backups.iter().any(|(_, problems)| !problems.is_empty())
        && let Err(error) = folder.note_damage()
    {
        eprintln!("rankfs: the next backup will not know of the damage: {error:#}");
    }
    Ok(Verified { backups, without_contents, bytes: verifier.meter.copied() })
}

impl Verifier<'_> {
    pub fn new(folder: &Folder) -> Verifier<'_> {
        Verifier {
            folder,
            meter: Meter::new("reading", None),
            files: Mutex::default(),
            blocks: Mutex::default(),
        }
    }

    /// What is wrong with the files that `stays` needs and `goes` does not. If that is nothing, then `stays` is whole wherever
    /// `goes` is. Its time follows the changes between the two.
    pub fn problems_beyond(&self, stays: &Index, goes: &Index) -> Result<Vec<String>> {
        self.judge(|| {
            let objects = stays.objects.iter().filter(|(name, hash)| goes.objects.get(*name) != Some(hash));
            let mut problems = self.read_files(objects.map(|(name, &hash)| (name.clone(), hash)))?;
            let Some(catalog) = stays.contents.as_ref().filter(|_| problems.is_empty()) else {
                return Ok(problems);
            };
            let has = |pack: &String, hash| {
                goes.contents.as_ref().is_some_and(|it| it.packs.get(pack) == Some(hash))
            };
            let packs = catalog.packs.iter().filter(|(pack, hash)| !has(pack, hash));
            problems.extend(self.read_files(packs.map(|(pack, &hash)| (pack_file(pack, hash), hash)))?);

            // A backup whose own tables are damaged vouches for nothing.
            let shared = goes.contents.as_ref().and_then(|its| {
                let left_out = LeftOut::of(self.folder, its).ok()?;
                let mut named = Named::default();
                self.blocks_only_in(goes, Some(stays), |_, block| named.add(block)).ok()?;
                Some((left_out, named))
            });
            let (goes, (was_left_out, old)) = (shared.as_ref().map(|_| goes), shared.unwrap_or_default());
            let (mut new, mut files) = (Named::default(), BTreeSet::new());
            self.blocks_only_in(stays, goes, |file, block| {
                if !old.has(block) {
                    new.add(block);
                    files.insert(file);
                }
            })?;
            let (rows, left_out) =
                (Frozen::open(&stays.ranks, &self.folder.as_store())?, LeftOut::of(self.folder, catalog)?);
            let read = |block: &Block, used: &[Range<u32>]| self.read_block(catalog.lineage, block, used);
            problems.extend(each_needed(&rows, files.into_iter().map(rows_of), &left_out, |block, used| {
                if new.has(block.name.id) { read(block, used) } else { Ok(None) }
            })?);
            problems.extend(each_needed(&rows, was_left_out.rows_taken_in_by(&left_out), &left_out, read)?);
            Ok(problems)
        })
    }

    /// Visits the blocks that are named in the tables which `index` has and `other` lacks, each with its file.
    fn blocks_only_in(
        &self,
        index: &Index,
        other: Option<&Index>,
        visit: impl FnMut(Ino, BlockId) + Send,
    ) -> Result<()> {
        let tables = own_tables(&index.ranks, other.map_or(&[], |it| &it.ranks));
        let visit = Mutex::new(visit);
        Frozen::open(&tables, &self.folder.as_store())?.map([whole(Table::Inodes)], |rows| {
            rows.visit(|_, key, value| {
                if let Some((file, blocks)) = blocks_named(key, value) {
                    blocks.keys().for_each(|block| visit.lock()(file, block.name.id));
                }
            });
            Ok(())
        })?;
        Ok(())
    }

    /// Any failure is damage, provided that the folder has answered every read.
    fn judge(&self, read: impl FnOnce() -> Result<Vec<String>> + Send) -> Result<Vec<String>> {
        let found = with_threads(|| Ok(read()))?;
        self.folder.ensure_answered()?;
        Ok(found.unwrap_or_else(|error| vec![format!("{error:#}")]))
    }

    fn problems_of(&self, index: &Index) -> Result<Vec<String>> {
        let mut problems = self.read_files(index.objects.iter().map(|(name, &hash)| (name.clone(), hash)))?;
        if !problems.is_empty() {
            return Ok(problems);
        }
        let ranks = verified(&index.ranks, &self.folder.as_store())?;
        let Some(catalog) = &index.contents else { return Ok(problems) };
        if catalog.lost > 0 {
            problems.push(format!(
                "the data pool had lost {} of the blocks and packs that it needs",
                catalog.lost
            ));
        }
        // Each pack's entries were opened when it was copied, so its hash stands for those.
        let packs: BTreeSet<_> = ranks.iter().flat_map(|image| image.packs()).map(|(pack, _)| pack).collect();
        let packs = packs
            .iter()
            .filter_map(|pack| catalog.packs.get(pack).map(|&hash| (pack_file(pack, hash), hash)));
        problems.extend(self.read_files(packs)?);
        let (rows, left_out) =
            (Frozen::open(&ranks, &self.folder.as_store())?, LeftOut::of(self.folder, catalog)?);
        self.meter.expect(bytes_needed(&rows, &left_out)?);
        problems.extend(each_needed(&rows, [whole(Table::Inodes)], &left_out, |block, used| {
            self.read_block(catalog.lineage, block, used)
        })?);
        Ok(problems)
    }

    fn read_files(&self, files: impl Iterator<Item = (String, u64)>) -> Result<Vec<String>> {
        let problem = |file: (String, u64)| {
            if let Some(known) = self.files.lock().get(&file) {
                return Ok(known.clone());
            }
            let read = self.folder.read_object(&file.0, file.1)?.map(|bytes| bytes.len() as u64);
            let problem =
                read.inspect(|&length| self.meter.expect(length)).map(|it| self.meter.advance(it, true));
            let problem = problem.err().map(|lack| lack.to_string());
            self.files.lock().insert(file, problem.clone());
            Ok(problem)
        };
        files
            .collect_vec()
            .into_par_iter()
            .with_max_len(1)
            .map(problem)
            .filter_map(Result::transpose)
            .collect()
    }

    fn read_block(&self, lineage: u64, block: &Block, used: &[Range<u32>]) -> Result<Option<String>> {
        let is_known = self.blocks.lock().entry(lineage).or_default().has(block.name.id);
        self.meter.advance(stored_bytes(block.size), !is_known);
        if is_known {
            return Ok(None);
        }
        let (file, all) = (block_file(block), 0..block.size);
        Ok(match self.folder.read(&file)? {
            Ok(bytes) if is_sound(block, &[all], &bytes) => {
                self.blocks.lock().entry(lineage).or_default().add(block.name.id);
                None
            }
            // A repair has made holes of the rest.
            Ok(bytes) if is_sound(block, used, &bytes) => None,
            Ok(_) => Some(Lack::Damaged(self.folder.shown(&file)).to_string()),
            Err(lack) => Some(lack.to_string()),
        })
    }
}
