//! Which blocks a rank's files need.

use std::{collections::BTreeMap, ops::Range};

use rankfs_proto::{
    Counts, Ino,
    block::Block,
    content::{Data, Extent},
};

use crate::rows::{Cuts, Key, Outline, Place, StoredCounts, decode};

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

/// The file, if this row says that it has no name. The row comes before its chunks. No snapshot keeps such a file's blocks, so
/// they may be missing there, and after a restore.
pub fn nameless(key: &Key, value: &[u8]) -> Option<Ino> {
    let &Key::Counts(file) = key else { return None };
    (Counts::from(decode::<StoredCounts>(value)?).links == 0).then_some(file)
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
