//! The files whose blocks a backup does without, since they are large, and all their names are in trees that it was told
//! to leave out. A small file can have blocks too, as after a truncation. A file that has yet to get its first name, as
//! from `O_TMPFILE`, is left out too.

use std::collections::BTreeMap;

use anyhow::Result;
use itertools::Itertools;
use rankfs_namespace::rows::{Key, Table};
use rankfs_proto::{Ino, content::SMALL_FILE_BYTES};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{CONTENTS, Catalog};
use crate::{
    backup::folder::Folder,
    frozen::{Frozen, Keys},
};

const WORD: u64 = u64::BITS as u64;

/// A bit for each inode number.
#[derive(Default, Serialize, Deserialize)]
pub struct LeftOut(BTreeMap<u64, u64>);

pub fn file_of(hash: u64) -> String {
    format!("{CONTENTS}/left-out/{hash:016x}")
}

impl LeftOut {
    /// It reads all the names in those trees.
    pub fn find(rows: &Frozen, trees: &[Vec<u8>]) -> Result<LeftOut> {
        // One that has been removed or renamed since it was named leaves nothing out.
        let tops: Vec<_> = trees.iter().filter_map(|path| rows.find(path).transpose()).try_collect()?;
        let tops = tops.into_iter().filter(|top| top.is_directory).map(|top| top.ino);
        let (mut left_out, mut names_met) = (LeftOut::default(), FxHashMap::<Ino, u32>::default());
        rows.walk(tops.unique().collect(), |links| {
            let files = links.iter().filter(|link| !link.is_directory).map(|link| link.ino);
            let nodes = rows.nodes(files.clone())?;
            let files = files.filter_map(|ino| Some((ino, nodes.get(&ino)?)));
            for (ino, node) in files.filter(|(_, node)| node.inode.core.size > SMALL_FILE_BYTES.into()) {
                let met = names_met.remove(&ino).unwrap_or_default() + 1;
                match met == node.counts.links {
                    true => left_out.add(ino),
                    false => _ = names_met.insert(ino, met),
                }
            }
            Ok(())
        })?;
        Ok(left_out)
    }

    pub fn of(folder: &Folder, catalog: &Catalog) -> Result<LeftOut> {
        let Some((_, hash)) = catalog.left_out else { return Ok(LeftOut::default()) };
        Ok(postcard::from_bytes(&folder.need_object(&file_of(hash), hash)?)?)
    }

    /// Returns its hash.
    pub fn write(&self, folder: &Folder) -> Result<u64> {
        let bytes = postcard::to_stdvec(self)?;
        let hash = xxh3_64(&bytes);
        folder.write(&file_of(hash), bytes.into()).map(|()| hash)
    }

    pub fn add(&mut self, file: Ino) {
        *self.0.entry(file.0 / WORD).or_default() |= 1 << (file.0 % WORD);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn has(&self, file: Ino) -> bool {
        self.0.get(&(file.0 / WORD)).is_some_and(|bits| bits >> (file.0 % WORD) & 1 == 1)
    }

    /// The rows of the files that this has and `later` lacks, and of some of their neighbours.
    pub fn rows_taken_in_by(&self, later: &LeftOut) -> impl Iterator<Item = Keys> {
        let differ = self.0.iter().filter(|&(word, bits)| bits & !later.0.get(word).unwrap_or(&0) != 0);
        differ.map(|(word, _)| {
            Key::Inode(Ino(word * WORD)).encode()..Table::Inodes.end_of(word * WORD + (WORD - 1))
        })
    }
}
