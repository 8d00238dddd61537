//! What one backup consists of, and how its file says that.

use std::{collections::BTreeMap, num::NonZeroU16, path::PathBuf};

use anyhow::{Context, Result};
use rankfs_database::{FORMAT_VERSION, READABLE_FORMATS, inspect::RankImage};
use rankfs_proto::{
    Level,
    control::{RankMap, RankMap4, RankMap8},
    snapshot::Snapshot,
};
use rankfs_store::Places;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// One of these begins the file, and is followed by the version of the objects' format.
const MAGIC: &[u8] = b"rankfs backup 5\n";
const MAGIC_4: &[u8] = b"rankfs backup 4\n";
const MAGIC_3: &[u8] = b"rankfs backup 3\n";

#[derive(Serialize, Deserialize)]
pub struct Index<Map = RankMap, Keep = Option<NonZeroU16>> {
    pub cluster: String,
    /// Where the backup was made. If the index is found elsewhere, it may be a copy.
    pub folder: PathBuf,
    pub pools: Places,
    pub snapshot: Snapshot,
    pub map: Map,
    pub ranks: Vec<RankImage>,
    /// Each with its hash.
    pub objects: BTreeMap<String, u64>,
    /// How many backups its folder was last told to keep.
    pub keep: Keep,
}

/// A unit takes no bytes.
type Index3 = Index<RankMap4, ()>;

impl From<Index3> for Index {
    fn from(Index { cluster, folder, pools, snapshot, map, ranks, objects, keep: () }: Index3) -> Index {
        Index { cluster, folder, pools, snapshot, map: map.into(), ranks, objects, keep: None }
    }
}

impl From<Index<RankMap8>> for Index {
    fn from(Index { cluster, folder, pools, snapshot, map, ranks, objects, keep }: Index<RankMap8>) -> Index {
        Index { cluster, folder, pools, snapshot, map: map.into(), ranks, objects, keep }
    }
}

impl Index {
    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(self, [MAGIC, &[FORMAT_VERSION]].concat())?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Result<Index> {
        let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
        let (body, _) = sound.context("it is damaged")?;
        let index = match body.split_at_checked(MAGIC.len()) {
            Some((_, [format, ..])) if !READABLE_FORMATS.contains(format) => None,
            Some((MAGIC, [_, fields @ ..])) => postcard::from_bytes(fields).ok(),
            Some((MAGIC_4, [_, fields @ ..])) => {
                postcard::from_bytes::<Index<RankMap8>>(fields).ok().map(Index::from)
            }
            Some((MAGIC_3, [_, fields @ ..])) => postcard::from_bytes::<Index3>(fields).ok().map(Index::from),
            _ => None,
        };
        index
            .filter(|index: &Index| index.map.level <= Level::NEWEST)
            .context("it was made by another version of rankfs")
    }
}
