//! Which blocks a rank's files need.

use rankfs_proto::{Ino, block::Block, content::Data};

use crate::rows::{Cuts, Key, Outline, Place, decode};

/// It is shown a rank's rows in the order of their keys.
#[derive(Default)]
pub struct BlocksInUse {
    /// The last inode that is really here. The chunks of one that has left or gone only wait to be deleted.
    file: Option<(Ino, Cuts)>,
}

impl BlocksInUse {
    /// Those that this row needs, each with its file.
    pub fn see(&mut self, key: &[u8], value: &[u8]) -> Vec<(Ino, Block)> {
        match (Key::decode(key), &self.file) {
            (Some(Key::Inode(ino)), _) => {
                if let Some(Place::Here(inode)) = decode(value) {
                    self.file = Some((ino, inode.cuts));
                }
                Vec::new()
            }
            (Some(Key::Chunk(ino, index)), Some((file, cuts))) if ino == *file => {
                let chunk = decode(value).map(Outline::into_hollow_chunk);
                let extents =
                    chunk.filter(|it| !cuts.has_killed(index, it)).into_iter().flat_map(|it| it.extents);
                let mut blocks: Vec<_> = extents
                    .filter_map(|it| {
                        if let Data::Block { block, .. } = it.data { Some((ino, block)) } else { None }
                    })
                    .collect();
                blocks.dedup_by_key(|(_, block)| block.name);
                blocks
            }
            _ => Vec::new(),
        }
    }
}
