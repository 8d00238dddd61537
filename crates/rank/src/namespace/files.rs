//! The rows that belong to an inode besides its attributes.

use std::{collections::BTreeSet, ops::Range};

use rankfs_database::Value;
use rankfs_proto::{
    Errno, Kind,
    block::Block,
    content::{CHUNK_BYTES, Data, Extent},
};

use super::{Node, Step, View};
use crate::rows::{self, Key};

/// A point read can skip tables by their filters, and a scan cannot.
const MAX_POINT_READS: u64 = 4;

pub type Chunks = Vec<(u64, Vec<Extent>)>;

impl View<'_> {
    /// Up to `limit` of a local file's chunks from `first` on, and the chunk to go on from.
    /// The file's inode, which the caller has read, covers them.
    pub fn chunks(&mut self, file: &Node, first: u64, limit: usize) -> Step<(Chunks, Option<u64>)> {
        let Range { start, end } = first..file.core().size.div_ceil(CHUNK_BYTES);
        let key = |index| Key::Chunk(file.ino, index);
        let mut chunks = Chunks::new();
        if file.core().kind != Kind::File || end.saturating_sub(start) <= MAX_POINT_READS {
            for index in (start..end).filter(|_| file.core().kind == Kind::File) {
                chunks.extend(self.peek(self.rank, &key(index))?.map(|extents| (index, extents)));
            }
            return Ok((chunks, None));
        }
        let scanned = self.scan_fully(&key(start).encode(), &key(end).encode(), limit)?;
        for (key, value) in scanned.rows {
            let (Key::Chunk(_, index), Some(extents)) = (key, rows::decode(&value)) else {
                return Err(Errno::Io.into());
            };
            chunks.push((index, extents));
        }
        let next = scanned.resume.and(chunks.last()).map(|(last, _)| last + 1).filter(|&next| next < end);
        Ok((chunks, next))
    }

    /// Stores a chunk, and queues for deletion each of `blocks` that it no longer uses.
    pub fn save_chunk(
        &mut self,
        file: &Node,
        index: u64,
        extents: &[Extent],
        blocks: BTreeSet<Block>,
    ) -> Step<()> {
        let used = blocks_in(extents);
        blocks.difference(&used).for_each(|block| self.part(file.rank).free(block));
        self.write(
            file.rank,
            Key::Chunk(file.ino, index),
            (!extents.is_empty()).then(|| rows::encode(&extents)),
        )
    }

    /// A local inode's rows, apart from the inode itself and its bulk rows.
    pub fn side_rows(&mut self, node: &Node) -> Step<Vec<(Key, Value)>> {
        let target = (node.core().kind == Kind::Symlink).then_some(Key::Target(node.ino));
        let xattrs = node.core().has_xattrs.then_some(Key::Xattrs(node.ino));
        let mut found = Vec::new();
        for key in [Key::Counts(node.ino)].into_iter().chain(target).chain(xattrs) {
            found.extend(self.get_raw(self.rank, key.clone())?.map(|value| (key, value)));
        }
        Ok(found)
    }
}

pub fn blocks_in(extents: &[Extent]) -> BTreeSet<Block> {
    let block = |extent: &Extent| match extent.data {
        Data::Block { block, .. } => Some(block),
        Data::Inline(_) | Data::Hole { .. } => None,
    };
    extents.iter().filter_map(block).collect()
}
