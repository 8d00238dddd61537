//! What one backup consists of, and how its file says that.

use std::{collections::BTreeMap, num::NonZeroU16, path::PathBuf};

use anyhow::{Context, Result, ensure};
use rankfs_database::{FORMAT_VERSION, READABLE_FORMATS, inspect::RankImage};
use rankfs_monitor::backup::LEAP_OF_AN_UNDOING;
use rankfs_proto::{
    Level,
    control::{RankMap, RankMap4, RankMap8},
    snapshot::{Snapshot, SnapshotId},
};
use rankfs_store::Places;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::contents::Catalog;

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
    /// None if it has only the metadata. In the file it follows the rest.
    #[serde(skip)]
    pub contents: Option<Catalog>,
}

/// A unit takes no bytes.
type Index3 = Index<RankMap4, ()>;

impl From<Index3> for Index {
    fn from(Index { cluster, folder, pools, snapshot, map, ranks, objects, keep: (), .. }: Index3) -> Index {
        Index {
            cluster,
            folder,
            pools,
            snapshot,
            map: map.into(),
            ranks,
            objects,
            keep: None,
            contents: None,
        }
    }
}

impl From<Index<RankMap8>> for Index {
    fn from(
        Index { cluster, folder, pools, snapshot, map, ranks, objects, keep, .. }: Index<RankMap8>,
    ) -> Index {
        Index { cluster, folder, pools, snapshot, map: map.into(), ranks, objects, keep, contents: None }
    }
}

impl Index {
    /// It orders a folder's backups. Snapshots' ids go back when a restore is undone, and only the map's version leaps ahead.
    pub fn age(&self) -> (u64, SnapshotId) {
        (self.map.version / LEAP_OF_AN_UNDOING, self.snapshot.id)
    }

    pub fn ensure_of(&self, cluster: &str) -> Result<()> {
        ensure!(
            self.cluster == cluster,
            "its backup is of the cluster {}, and this is {cluster}",
            self.cluster
        );
        Ok(())
    }

    pub fn encode(&self) -> Result<Vec<u8>> {
        let mut bytes = postcard::to_extend(self, [MAGIC, &[FORMAT_VERSION]].concat())?;
        if let Some(contents) = &self.contents {
            bytes = postcard::to_extend(contents, bytes)?;
        }
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Ok(bytes)
    }

    pub fn decode(bytes: &[u8]) -> Result<Index> {
        let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
        let (body, _) = sound.context("it is damaged")?;
        let index = match body.split_at_checked(MAGIC.len()) {
            Some((_, [format, ..])) if !READABLE_FORMATS.contains(format) => None,
            Some((MAGIC, [_, fields @ ..])) => Index::with_any_contents(fields),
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

    fn with_any_contents(fields: &[u8]) -> Option<Index> {
        let (index, rest) = postcard::take_from_bytes(fields).ok()?;
        let contents = (!rest.is_empty()).then(|| postcard::from_bytes(rest)).transpose().ok()?;
        Some(Index { contents, ..index })
    }
}
