//! Which blocks a rank's files need.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use rankfs_proto::{
    Counts, Ino,
    block::Block,
    content::{Data, Extent},
};

use crate::rows::{Cuts, Key, Outline, Place, Purge, StoredCounts, decode};

/// Blocks, each with the ranges of it that extents use.
pub type UsedParts = BTreeMap<Block, Vec<Range<u32>>>;

pub fn used_parts(extents: &[Extent]) -> UsedParts {
    let mut parts = UsedParts::new();
    for extent in extents {
        if let Data::Block { block, skip, length } = extent.data {
            parts.entry(block).or_default().push(skip..skip.saturating_add(length));
        }
    }
    parts
}

/// The file and its blocks, if this row is a chunk, whether or not anybody can still read that.
pub fn blocks_named(key: &[u8], value: &[u8]) -> Option<(Ino, UsedParts)> {
    let Key::Chunk(file, _) = Key::decode(key)? else { return None };
    Some((file, used_parts(&decode::<Outline>(value)?.extents)))
}

/// The file, if this row says that it has no name. The row comes before its chunks. No snapshot keeps such a file's blocks, so
/// they may be missing there, and after a restore.
fn nameless(key: &Key, value: &[u8]) -> Option<Ino> {
    let &Key::Counts(file) = key else { return None };
    (Counts::from(decode::<StoredCounts>(value)?).links == 0).then_some(file)
}

/// The files whose chunks on one rank only wait to be deleted, so that their blocks may be gone already.
///
/// It is for rows that may be damaged. There a chunk with no inode proves nothing, since the inode's row may be what is lost.
/// So it takes a row that says so, and those sort after the chunks: the answer is known only once all have been seen.
#[derive(Default)]
pub struct Leftovers(BTreeSet<Ino>);

impl Leftovers {
    pub fn see(&mut self, key: &Key, value: &[u8]) {
        self.0.extend(match *key {
            Key::Sweep(moved_away) => Some(moved_away),
            Key::Purge(..) => match decode(value) {
                Some(Purge::Remains(half_purged, _)) => Some(half_purged),
                _ => None,
            },
            _ => nameless(key, value),
        });
    }

    pub fn has(&self, file: Ino) -> bool {
        self.0.contains(&file)
    }
}

/// It is shown a rank's rows in the order of their keys.
#[derive(Default)]
pub struct BlocksInUse {
    /// The last inode that is really here. The chunks of one that has left or gone only wait to be deleted.
    file: Option<(Ino, Cuts)>,
}

impl BlocksInUse {
    /// Those that this row needs, and its file.
    pub fn see(&mut self, key: &[u8], value: &[u8]) -> Option<(Ino, UsedParts)> {
        match (Key::decode(key), &self.file) {
            (Some(Key::Inode(ino)), _) => {
                if let Some(Place::Here(inode)) = decode(value) {
                    self.file = Some((ino, inode.cuts));
                }
                None
            }
            (Some(key), _) if nameless(&key, value).is_some() => {
                self.file = None;
                None
            }
            (Some(Key::Chunk(ino, index)), Some((file, cuts))) if ino == *file => {
                let chunk = decode(value).map(Outline::into_hollow_chunk);
                Some((ino, used_parts(&chunk.filter(|it| !cuts.has_killed(index, it))?.extents)))
            }
            _ => None,
        }
    }
}
