//! Mends the data pool's blocks and packs from their copies in backups, for a restore and a repair alike.
//!
//! The pool's object and a copy may both be damaged, in different places. So neither is judged as a whole. Each segment of
//! a block and each entry of a pack has its own digest, and only one that fails in the pool and passes in a copy is taken
//! from that. So mending never costs a sound byte.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use parking_lot::Mutex;
use rankfs_blocks::{bad_segments, merge, stored_bytes};
use rankfs_database::salvage::Packs;
use rankfs_proto::block::Block;
use rankfs_store::{SharedStore, StoreError, remains, version_if_any};

use super::{
    Catalog, block_file, load,
    needed::{Entry, by_soundness},
    pack_file,
};
use crate::{
    backup::{folder::Folder, room::ContentsWriter},
    contents::{ALL, Lost},
};

#[derive(Default)]
pub struct Mender {
    folders: Vec<Folder>,
    /// Each pack's copies. One that was damaged between two backups has two.
    packs: BTreeMap<String, BTreeSet<PackCopy>>,
    /// What it has been found to be able to mend, by the objects' names.
    found: Mutex<BTreeMap<String, Mend>>,
}

/// A folder's number, and a hash.
type PackCopy = (usize, u64);

#[derive(Clone)]
pub enum Mend {
    Block(Block),
    /// The ranges to take from each copy.
    Pack(BTreeMap<PackCopy, Vec<Range<u32>>>),
}

impl Mender {
    pub fn add<'a>(&mut self, folder: Folder, catalogs: impl Iterator<Item = &'a Catalog>) {
        for (pack, &hash) in catalogs.flat_map(|catalog| &catalog.packs) {
            self.packs.entry(pack.clone()).or_default().insert((self.folders.len(), hash));
        }
        self.folders.push(folder);
    }

    /// The block's object with all that the copies can add to `present`. None if that is nothing.
    pub fn better_block(&self, block: &Block, present: &[u8]) -> Result<Option<Bytes>> {
        let mut better: Option<Bytes> = None;
        for folder in &self.folders {
            let Ok(copy) = folder.read(&block_file(block))? else { continue };
            better = merge(block, better.as_deref().unwrap_or(present), &copy).map(Bytes::from).or(better);
        }
        Ok(better)
    }

    /// Notes what the copies can add to a damaged block, and returns the ranges that stay lost. None if they add nothing.
    pub fn plan_block(&self, data: &SharedStore, block: &Block) -> Result<Option<Lost>> {
        let object = block.name.object();
        let Some(better) = self.better_block(block, &load(data, &object, stored_bytes(block.size))?)? else {
            return Ok(None);
        };
        self.found.lock().insert(object, Mend::Block(*block));
        Ok(Some(bad_segments(block, &better).unwrap_or(vec![ALL])))
    }

    /// Notes which of these damaged entries of one pack the copies have, and returns those that stay lost.
    pub fn plan_entries(&self, packs: &Packs, mut damaged: Vec<Entry>) -> Result<Vec<Entry>> {
        let Some(pack) = damaged.first().map(|(at, _)| packs.name(*at)) else { return Ok(damaged) };
        for &copy @ (folder, hash) in self.packs.get(&pack).into_iter().flatten() {
            let copies =
                packs.copied_to(self.folders[folder].as_store_of(move |pack| Some(pack_file(pack, hash))));
            let sound;
            (sound, damaged) = by_soundness(&copies, damaged)?;
            if !sound.is_empty()
                && let Mend::Pack(ranges) =
                    self.found.lock().entry(pack.clone()).or_insert(Mend::Pack([].into()))
            {
                ranges.entry(copy).or_default().extend(sound.iter().map(|(at, _)| at.offset..at.end()));
            }
        }
        Ok(damaged)
    }

    pub fn has_planned(&self, object: &str) -> bool {
        self.found.lock().contains_key(object)
    }

    pub fn planned(&self) -> BTreeMap<String, Mend> {
        self.found.lock().clone()
    }

    pub fn carry_out(&self, writer: &ContentsWriter, object: &str, mend: &Mend, epoch: u64) -> Result<()> {
        let data = writer.pool();
        let seen = block_on(version_if_any(data, object))?;
        let present = match block_on(remains(&**data, object)) {
            Err(StoreError::Missing | StoreError::Damaged(_)) => Bytes::new(),
            read => read.with_context(|| format!("cannot read {object}"))?,
        };
        let better = match mend {
            Mend::Block(block) => {
                let better = self.better_block(block, &present)?;
                let is_whole = || bad_segments(block, &present).is_some_and(|bad| bad.is_empty());
                match better {
                    None if is_whole() => return Ok(()),
                    better => better.with_context(|| format!("the backup has lost {object} meanwhile"))?,
                }
            }
            Mend::Pack(ranges) => self.patched(object, present.into(), ranges)?,
        };
        writer.write(object, seen, epoch, better)
    }

    fn patched(
        &self,
        pack: &str,
        mut bytes: Vec<u8>,
        ranges: &BTreeMap<PackCopy, Vec<Range<u32>>>,
    ) -> Result<Bytes> {
        let copies: Vec<_> = ranges
            .keys()
            .map(|&(folder, hash)| Ok(self.folders[folder].read(&pack_file(pack, hash))??))
            .collect::<Result<_>>()?;
        for copy in &copies {
            bytes.extend(copy.get(bytes.len()..).unwrap_or_default());
        }
        for (copy, ranges) in copies.iter().zip_eq(ranges.values()) {
            for range in ranges.iter().map(|it| it.start as usize..it.end as usize) {
                let entry = copy
                    .get(range.clone())
                    .with_context(|| format!("the backup has lost {pack} meanwhile"))?;
                bytes[range].copy_from_slice(entry);
            }
        }
        Ok(bytes.into())
    }
}
