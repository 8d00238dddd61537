//! The rows that belong to an inode besides its attributes, and moving them all to another rank.

use std::{collections::BTreeSet, ops::Range};

use rankfs_database::Value;
use rankfs_proto::{
    Errno, Ino, Kind, Name, RankId,
    block::Block,
    content::{CHUNK_BYTES, Data, Extent},
    mark,
};

use super::{Node, Step, View};
use crate::rows::{self, Key, Place, Purge};

/// A point read can skip tables by their filters, and a scan cannot.
const MAX_POINT_READS: u64 = 4;
/// A file with more chunks than this, or more bytes of rows, stays where it is when its name moves.
const MAX_MOVED_CHUNKS: usize = 4096;
const MAX_MOVED_BYTES: usize = 2 << 20;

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
        self.part(file.rank).purges.extend(blocks.difference(&used).map(|block| Purge::Block(block.name)));
        self.write(
            file.rank,
            Key::Chunk(file.ino, index),
            (!extents.is_empty()).then(|| rows::encode(&extents)),
        )
    }

    /// A local inode's rows, apart from the inode itself and its chunks.
    pub fn side_rows(&mut self, node: &Node) -> Step<Vec<(Key, Value)>> {
        let target = (node.core().kind == Kind::Symlink).then_some(Key::Target(node.ino));
        let xattrs = node.core().has_xattrs.then_some(Key::Xattrs(node.ino));
        let mut found = Vec::new();
        for key in [Key::Counts(node.ino), Key::Locks(node.ino)].into_iter().chain(target).chain(xattrs) {
            found.extend(self.get_raw(self.rank, key.clone())?.map(|value| (key, value)));
        }
        if found.iter().any(|(key, _)| matches!(key, Key::Locks(_))) {
            let (first, end) = (Key::Lock(node.ino, Name::new([0])), Key::Chunk(node.ino, 0));
            found.extend(self.scan_fully(&first.encode(), &end.encode(), usize::MAX)?.rows);
        }
        Ok(found)
    }

    /// Moves a file along with its name, if it is local, has no other name, and is of a size to move.
    pub fn move_with_name(&mut self, file: &mut Node, to: RankId) -> Step<()> {
        if file.rank != self.rank || to == self.rank || self.rough_counts(file)?.links != 1 {
            return Ok(());
        }
        self.move_unless_large(file, to)
    }

    /// A popular file follows the directory where it was made, however many names it has. The jobs that link
    /// it are likely to be near there, and would otherwise keep the old rank busy.
    pub fn move_with_directory(&mut self, file: &mut Node, dir: Ino, to: RankId) -> Step<()> {
        if file.inode.parent == dir
            && self.stored_counts(file.handle())?.is_of_a_popular_file(file.is_directory())
        {
            mark!("rank: moves a popular file with its directory");
            return self.move_unless_large(file, to);
        }
        self.move_with_name(file, to)
    }

    fn move_unless_large(&mut self, file: &mut Node, to: RankId) -> Step<()> {
        let (chunks, more) = self.chunks(file, 0, MAX_MOVED_CHUNKS)?;
        if more.is_some() || rows::encode(&chunks).len() > MAX_MOVED_BYTES {
            return Ok(());
        }
        self.relocate(file, to)
    }

    /// Moves a local inode's rows, and leaves a stub.
    pub fn relocate(&mut self, node: &mut Node, to: RankId) -> Step<()> {
        let (chunks, _) = self.chunks(node, 0, usize::MAX)?;
        let chunks =
            chunks.iter().map(|(index, extents)| (Key::Chunk(node.ino, *index), rows::encode(extents)));
        for (key, value) in self.side_rows(node)?.into_iter().chain(chunks) {
            self.delete(self.rank, key.clone())?;
            self.write(to, key, Some(value))?;
        }
        self.put(self.rank, Key::Inode(node.ino), &Place::Moved { to, expires: None })?;
        self.plan.local.inodes_added -= 1;
        self.part(to).inodes_added += 1;
        node.inode.came_from.retain(|rank| ![self.rank, to].contains(rank));
        node.inode.came_from.push(self.rank);
        node.rank = to;
        self.save(node)
    }
}

pub fn blocks_in(extents: &[Extent]) -> BTreeSet<Block> {
    let block = |extent: &Extent| match extent.data {
        Data::Block { block, .. } => Some(block),
        Data::Inline(_) | Data::Hole { .. } => None,
    };
    extents.iter().filter_map(block).collect()
}
