//! Reads every byte of a folder's backups against its digest. It needs no cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_blocks::{is_sound, stored_bytes};
use rankfs_proto::block::Block;
use rayon::prelude::*;

use super::{
    Destination,
    contents::{
        block_file,
        left_out::LeftOut,
        pack_file,
        put_back::{bytes_needed, each_needed},
    },
    copy_out::verified,
    folder::Folder,
    index::Index,
    meter::Meter,
    named::Named,
};
use crate::frozen::{Frozen, with_threads};

pub struct Verified {
    /// Each backup's name, and what is wrong with it, in words.
    pub backups: Vec<(String, Vec<String>)>,
    pub without_contents: usize,
    pub bytes: u64,
}

/// Whatever several backups share is read once.
struct Verifier<'a> {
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
        let read = |file: String| (file.clone(), folder.read_index(file).map(|backup| backup.index));
        let indexes = match snapshot {
            Some(name) => vec![(name.to_owned(), Ok(folder.backup(snapshot)?))],
            None => folder.indexes()?.into_iter().map(read).collect_vec(),
        };
        ensure!(!indexes.is_empty(), "it has no finished backup");
        Ok((folder, indexes))
    });
    let (folder, indexes) = opened.with_context(|| format!("cannot verify {path}"))?;
    let meter = Meter::new("reading", None);
    let verifier = Verifier { folder: &folder, meter, files: Mutex::default(), blocks: Mutex::default() };
    let without_contents =
        indexes.iter().flat_map(|(_, index)| index).filter(|it| it.contents.is_none()).count();
    let judge = |(file, index): (String, Result<Index>)| {
        let name = index.as_ref().map_or(file, |index| index.snapshot.name.clone());
        let found = index.and_then(|index| with_threads(|| verifier.problems_of(&index)));
        (name, found.unwrap_or_else(|error| vec![format!("{error:#}")]))
    };
    let backups = indexes.into_iter().map(judge).collect_vec();
    if backups.iter().any(|(_, problems)| !problems.is_empty())
        && let Err(error) = folder.note_damage()
    {
        eprintln!("rankfs: the next backup will not know of the damage: {error:#}");
    }
    Ok(Verified { backups, without_contents, bytes: verifier.meter.copied() })
}

impl Verifier<'_> {
    fn problems_of(&self, index: &Index) -> Result<Vec<String>> {
        let mut problems = self.read_files(index.objects.iter().map(|(name, &hash)| (name.clone(), hash)));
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
        problems.extend(self.read_files(packs));
        let (rows, left_out) =
            (Frozen::open(&ranks, &self.folder.as_store())?, LeftOut::of(self.folder, catalog)?);
        self.meter.expect(bytes_needed(&rows, &left_out)?);
        problems.extend(each_needed(&rows, &left_out, |block, used| {
            Ok(self.read_block(catalog.lineage, block, used))
        })?);
        Ok(problems)
    }

    fn read_files(&self, files: impl Iterator<Item = (String, u64)>) -> Vec<String> {
        let problem = |file: (String, u64)| {
            if let Some(known) = self.files.lock().get(&file) {
                return known.clone();
            }
            let read = self.folder.read_object(&file.0, file.1).map(|bytes| bytes.len() as u64);
            let problem =
                read.inspect(|&length| self.meter.expect(length)).map(|it| self.meter.advance(it, true));
            let problem = problem.err().map(|error| format!("{error:#}"));
            self.files.lock().insert(file, problem.clone());
            problem
        };
        files.collect_vec().into_par_iter().with_max_len(1).filter_map(problem).collect()
    }

    fn read_block(&self, lineage: u64, block: &Block, used: &[Range<u32>]) -> Option<String> {
        let is_known = self.blocks.lock().entry(lineage).or_default().has(block.name.id);
        self.meter.advance(stored_bytes(block.size), !is_known);
        if is_known {
            return None;
        }
        let (file, all) = (block_file(block), 0..block.size);
        match self.folder.read(&file) {
            Ok(bytes) if is_sound(block, &[all], &bytes) => {
                self.blocks.lock().entry(lineage).or_default().add(block.name.id);
                None
            }
            // A repair has made holes of the rest.
            Ok(bytes) if is_sound(block, used, &bytes) => None,
            Ok(_) => Some(format!("{} is damaged", self.folder.shown(&file))),
            Err(error) => Some(format!("{error:#}")),
        }
    }
}
