//! The files' contents in a folder of backups: each block and pack as the data pool has it, still encrypted.
//!
//! A file's name ends with a hash of what is in it. So one that exists is the right one, whichever backup has made it, and a
//! backup that was killed has lost none of its work.

pub mod copy;
pub mod left_out;
pub mod mender;
pub mod needed;
pub mod put_back;
pub mod sweep;

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_proto::{BlockId, Timestamp, block::Block};
use rankfs_store::{SharedStore, StoreError, read_around};
use serde::{Deserialize, Serialize};

use super::folder::Folder;

/// The folder that has them all. No earlier release backs up to a place that has this name.
pub const CONTENTS: &str = "contents";
/// So many pieces' lists of blocks are in memory at once.
const PIECES_AT_ONCE: usize = 8;
const TRIES: u32 = 5;
const BETWEEN_TRIES: std::time::Duration = std::time::Duration::from_secs(1);

/// What an index says of its backup's contents. The blocks are not listed, since the tables name them.
#[derive(Clone, Serialize, Deserialize)]
pub struct Catalog {
    /// See [`lineage`](super::lineage).
    pub lineage: u64,
    /// When a backup last looked for every block, and did not build on the one before.
    pub begun_afresh: Timestamp,
    /// Of the tables and ledgers.
    pub lengths: BTreeMap<String, u64>,
    /// Each with its hash.
    pub packs: BTreeMap<String, u64>,
    /// The paths of the trees that were left out, and the hash of [the list of their files](left_out).
    pub left_out: Option<(Vec<Vec<u8>>, u64)>,
    /// How many blocks and packs it needs that the data pool had lost.
    pub lost: u64,
}

/// Neighbouring ids share a folder, 4,096 at most.
pub fn block_file(block: &Block) -> String {
    let (id, digest) = (block.name.id.0, block.digest[..8].iter().format(""));
    format!("{CONTENTS}/blocks/{:010x}/{:03x}/{id:016x}.{digest:02x}", id >> 24, id >> 12 & 0xfff)
}

fn block_in(file: &str) -> Option<BlockId> {
    let (_, name) = file.strip_prefix(CONTENTS)?.strip_prefix("/blocks/")?.rsplit_once('/')?;
    u64::from_str_radix(name.split_once('.')?.0, 16).ok().map(BlockId)
}

pub fn pack_file(pack: &str, hash: u64) -> String {
    format!("{CONTENTS}/packs/{pack}.{hash:016x}")
}

/// Whether the file is as the data pool has it, so that it tells nothing to whoever lacks the tables.
pub fn is_encrypted(file: &str) -> bool {
    file.strip_prefix(CONTENTS).is_some_and(|it| it.starts_with("/blocks/") || it.starts_with("/packs/"))
}

/// Under the names that they have in the data pool.
pub fn packs_as_store(folder: &Folder, packs: BTreeMap<String, u64>) -> SharedStore {
    folder.as_store_of(move |pack| packs.get(pack).map(|&hash| pack_file(pack, hash)))
}

/// All that can be read of an object, with zeros for the rest. It is empty if the pool has answered that it has none of it.
/// With the length, the buffer needs no shrinking, which would copy it.
fn load(pool: &SharedStore, object: &str, length: u64) -> Result<Bytes> {
    let mut tries = 1;
    loop {
        match block_on(read_around(0, length as usize, |offset, length| pool.read(object, offset, length))) {
            Ok(bytes) => return Ok(bytes),
            Err(StoreError::Missing | StoreError::Damaged(_)) => return Ok(Bytes::new()),
            Err(StoreError::Unknown(_)) if tries < TRIES => block_on(pool.pause(BETWEEN_TRIES)),
            Err(error) => return Err(anyhow::Error::new(error).context(format!("cannot read {object}"))),
        }
        tries += 1;
    }
}
