//! A file's chunks: reading, storing and cutting them, and freeing the blocks that they stop using.

use std::{collections::BTreeSet, ops::Range};

use rankfs_database::Wanted;
use rankfs_proto::{
    Errno, Ino,
    block::Block,
    content::{CHUNK_BYTES, Data, Extent, Room, by_chunk, inline_bytes},
    mark,
};

use super::{Node, View};
use crate::{
    rows::{self, Chunk, Key, Origin, Outline, Purge},
    stop::{Step, Stop, require},
};

/// A point read can skip tables by their filters, and a scan cannot.
const MAX_POINT_READS: u64 = 4;
/// What one answer describes, unless its first two chunks alone are more.
const MAX_CHUNKS_ANSWERED: usize = 256;
const MAX_WORK_ANSWERED: usize = 1024;

/// Stored rows, dead or alive, and the chunk to go on from.
type Found = (Vec<(u64, Chunk)>, Option<u64>);

/// A chunk that is being changed.
pub struct OpenChunk {
    pub index: u64,
    pub chunk: Chunk,
    /// The blocks that it had or was given, each of which is freed unless it ends up in use.
    blocks: BTreeSet<Block>,
    /// Whether there is a row to replace.
    is_stored: bool,
}

impl OpenChunk {
    fn new(file: &Node, index: u64, stored: Option<Chunk>) -> OpenChunk {
        let is_stored = stored.is_some();
        let chunk = stored.unwrap_or_default();
        let mut open = OpenChunk { index, blocks: blocks_in(&chunk.extents), chunk, is_stored };
        if file.inode.cuts.has_killed(index, &open.chunk) {
            open.clear();
        }
        open
    }

    fn clear(&mut self) {
        let shared = std::mem::take(&mut self.chunk.shared);
        self.chunk = Chunk::default();
        self.chunk.shared = shared;
    }

    /// Whether it would have fewer extents, or fewer inline bytes, with these laid over it.
    pub fn would_gain_room(&self, laid: &[Extent]) -> bool {
        let (before, mut after) = (&self.chunk.extents, self.chunk.extents.clone());
        laid.iter().for_each(|extent| extent.clone().lay_over(&mut after));
        after.len() < before.len() || inline_bytes(&after) < inline_bytes(before)
    }

    /// The blocks of `offered` become the chunk's, and `laid`, which are parts of those, are laid over it.
    /// Returns how many more bytes it holds.
    pub fn lay(&mut self, offered: &[Extent], laid: Vec<Extent>, room: Room) -> Step<i64> {
        let extents = &mut self.chunk.extents;
        let held = bytes_in(extents);
        let before = (extents.len(), inline_bytes(extents));
        self.blocks.extend(blocks_in(offered));
        laid.into_iter().for_each(|extent| extent.lay_over(extents));
        // A late write may be cut into more parts than its writer could know, so what counts for it is the room
        // that there was before.
        let count = extents.len().min(before.0 + 2 * offered.len());
        let has_room = count <= before.0.max(room.extents.min(Room::MOST.extents).into())
            && inline_bytes(extents) <= before.1.max(room.inline_bytes.min(Room::MOST.inline_bytes) as usize);
        require(has_room, Errno::Fragmented)?;
        Ok(bytes_in(extents) - held)
    }
}

impl View<'_> {
    /// A local file's extents from chunk `first` on, and the chunk where they stop.
    pub fn extents(&mut self, file: &Node, first: u64) -> Step<(Vec<Extent>, Option<u64>)> {
        let end = file.core().size.div_ceil(CHUNK_BYTES);
        let rest = first.saturating_add(2).min(end);
        let (mut chunks, _) = self.find_chunks(file, first..rest, 0, Wanted::Whole)?;
        let work = MAX_WORK_ANSWERED.min(self.budget.limits().task / 2);
        let (more, next) = self.find_chunks(file, rest.max(first)..end, work, Wanted::Whole)?;
        chunks.extend(more);
        chunks.retain(|(index, chunk)| !file.inode.cuts.has_killed(*index, chunk));
        Ok((chunks.into_iter().flat_map(|(_, chunk)| chunk.extents).collect(), next))
    }

    /// The file's inode, which the caller has read, covers them. If only heads are wanted, they come hollow.
    fn find_chunks(&mut self, file: &Node, range: Range<u64>, work: usize, wanted: Wanted) -> Step<Found> {
        let decode = |value: &[u8]| {
            let hollow = || rows::decode(value).map(Outline::into_hollow_chunk);
            if wanted == Wanted::Whole { rows::decode(value) } else { hollow() }.ok_or(Errno::Io)
        };
        let (key, mut chunks) = (|index| Key::Chunk(file.ino, index), Vec::new());
        if range.end.saturating_sub(range.start) <= MAX_POINT_READS {
            for index in range {
                let value = if wanted == Wanted::Whole {
                    self.peek_raw(self.rank, &key(index))?
                } else {
                    self.peek_head(&key(index))?
                };
                chunks.extend(value.as_deref().map(decode).transpose()?.map(|chunk| (index, chunk)));
            }
            return Ok((chunks, None));
        }
        let (from, to) = (key(range.start).encode(), key(range.end).encode());
        let scanned = self.scan_rows(&from, &to, MAX_CHUNKS_ANSWERED, work, wanted)?;
        for (key, value) in scanned.rows {
            let Key::Chunk(_, index) = key else { return Err(Errno::Io.into()) };
            chunks.push((index, decode(&value)?));
        }
        let next = scanned.resume.map(|resume| next_chunk(resume, from.len())).transpose()?;
        Ok((chunks, next.filter(|&next| next < range.end)))
    }

    pub fn open_chunk(&mut self, file: &Node, index: u64) -> Step<OpenChunk> {
        let may_exist = index * CHUNK_BYTES < file.core().size || file.inode.cuts.unswept().is_some();
        let stored = if may_exist { self.get(file.rank, Key::Chunk(file.ino, index))? } else { None };
        Ok(OpenChunk::new(file, index, stored))
    }

    /// Stores a chunk at the file's version, and frees the blocks that nothing uses any more.
    pub fn save_chunk(&mut self, file: &Node, open: OpenChunk) -> Step<()> {
        let OpenChunk { index, mut chunk, blocks, is_stored } = open;
        let used = blocks_in(&chunk.extents);
        for block in blocks.difference(&used) {
            if !(chunk.shared.contains(&block.name.id) && self.is_used_beside(file, index, block)?) {
                self.part(file.rank).free(block);
            }
        }
        chunk.shared.retain(|&id| used.iter().any(|block| block.name.id == id));
        chunk.version = file.core().version;
        if chunk.is_empty() && !is_stored {
            return Ok(());
        }
        self.write(file.rank, Key::Chunk(file.ino, index), (!chunk.is_empty()).then(|| chunk.encode()))
    }

    /// A dead row counts too, since sweeping it will free the block.
    fn is_used_beside(&mut self, file: &Node, index: u64, block: &Block) -> Step<bool> {
        for neighbour in index.checked_sub(1).into_iter().chain([index + 1]) {
            let chunk: Option<Chunk> = self.get(file.rank, Key::Chunk(file.ino, neighbour))?;
            if chunk.is_some_and(|chunk| chunk.shared.contains(&block.name.id)) {
                mark!("contents: the rank keeps a block that the next chunk shares");
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes bytes of a local file read as zeros, at its current version. It truncates if they have no end.
    pub fn erase(&mut self, file: &mut Node, client: u64, bytes: Range<u64>, room: Room) -> Step<()> {
        let (size, origin) = (file.core().size, Origin::erasure(file.core().version, client));
        let holes = file.core().holes;
        let whole = bytes.start.next_multiple_of(CHUNK_BYTES)..bytes.end - bytes.end % CHUNK_BYTES;
        let edges = [bytes.start..whole.start.min(bytes.end), whole.end.max(whole.start)..bytes.end];
        self.count_as_holes(file, whole.start.min(size)..whole.end.min(size))?;
        // Bytes beyond the end are recorded too, since a late write may yet come for them. No chunk is stored
        // after the last, so there a cut must do it.
        let (cut, noted_to) =
            if bytes.end > size.next_multiple_of(CHUNK_BYTES) { (bytes, size) } else { (whole, bytes.end) };
        for edge in edges.into_iter().flat_map(|edge| by_chunk(edge.start..edge.end.min(noted_to))) {
            let mut open = self.open_chunk(file, edge.start / CHUNK_BYTES)?;
            let hole =
                Extent { offset: edge.start, data: Data::Hole { length: (edge.end - edge.start) as u32 } };
            let laid = hole.clip(0, size).into_iter().collect();
            file.inode.core.resize(size, open.lay(std::slice::from_ref(&hole), laid, room)?);
            open.chunk.note_change(edge, origin);
            self.save_chunk(file, open)?;
        }
        self.plan.erased_bytes += file.core().holes.saturating_sub(holes);
        if cut.is_empty() {
            return Ok(());
        }
        // Only an earlier cut can have left rows beyond the end.
        let was_swept = file.inode.cuts.unswept().is_none();
        let rows_end = if was_swept { size.div_ceil(CHUNK_BYTES) } else { u64::MAX };
        // How many cuts are left to sweep depends on background work, which a successor does not repeat in step with
        // the replays. So a replay is let past the limit, and a refusal is never answered early.
        let has_room = file.inode.cuts.add(cut, origin) || self.budget.is_repeating();
        self.plan.safe_only |= !has_room;
        require(has_room, Errno::Again)?;
        self.sweep(file, rows_end)?;
        if was_swept && file.inode.cuts.unswept().is_some() {
            mark!("contents: the rank leaves cut chunks to be swept later");
            self.plan.local.purges.push(Purge::Cut(file.ino));
        }
        Ok(())
    }

    /// For whole chunks that are about to be cut. The count is in the change's result, which a replay must repeat, so it
    /// cannot wait for the sweep. If they are too many to read, the file's earlier holes are taken to be among them.
    fn count_as_holes(&mut self, file: &mut Node, bytes: Range<u64>) -> Step<()> {
        let (size, holes) = (file.core().size, file.core().holes);
        let chunks = bytes.start / CHUNK_BYTES..bytes.end.div_ceil(CHUNK_BYTES);
        if bytes.is_empty() || holes == 0 || chunks.end - chunks.start > MAX_POINT_READS {
            file.inode.core.holes = holes.max(bytes.end.saturating_sub(bytes.start));
            return Ok(());
        }
        let (found, _) = self.find_chunks(file, chunks, 0, Wanted::Head)?;
        let living = found.iter().filter(|(index, chunk)| !file.inode.cuts.has_killed(*index, chunk));
        let lost: i64 = living.map(|(_, chunk)| bytes_in(&chunk.extents)).sum();
        file.inode.core.resize(size, -lost);
        Ok(())
    }

    /// One step of a [`Purge::Cut`]. Says whether more is left.
    pub fn sweep_cuts(&mut self, ino: Ino) -> Step<bool> {
        let mut file = match self.home(ino) {
            Ok(file) if file.inode.cuts.unswept().is_some() => file,
            Ok(_) | Err(Stop::Fail(Errno::Stale)) => return Ok(false),
            Err(Stop::Moved(rank)) => {
                self.part(rank).purges.push(Purge::Cut(ino));
                return Ok(false);
            }
            Err(stop) => return Err(stop),
        };
        self.sweep(&mut file, u64::MAX)?;
        self.save(&file)?;
        Ok(file.inode.cuts.unswept().is_some())
    }

    /// Deletes as many dead rows of the newest cut as there is room for. None is stored from `rows_end` on.
    fn sweep(&mut self, file: &mut Node, rows_end: u64) -> Step<()> {
        let Some(range) = file.inode.cuts.unswept() else { return Ok(()) };
        // Deleting costs as much as reading, and a shared block costs two more reads.
        let work = MAX_WORK_ANSWERED.min(self.budget.limits().step / 4);
        let (chunks, next) =
            self.find_chunks(file, range.start..range.end.min(rows_end), work, Wanted::Head)?;
        for (index, chunk) in chunks {
            if file.inode.cuts.has_killed(index, &chunk) {
                self.save_chunk(file, OpenChunk::new(file, index, Some(chunk)))?;
            }
        }
        file.inode.cuts.note_swept(next);
        Ok(())
    }
}

fn bytes_in(extents: &[Extent]) -> i64 {
    extents.iter().map(Extent::length).sum::<u64>().cast_signed()
}

pub fn blocks_in(extents: &[Extent]) -> BTreeSet<Block> {
    let block = |extent: &Extent| match extent.data {
        Data::Block { block, .. } => Some(block),
        Data::Inline(_) | Data::Hole { .. } => None,
    };
    extents.iter().filter_map(block).collect()
}

/// A scan may go on from just after a key, or from the beginning of one.
fn next_chunk(mut resume: rankfs_database::Key, key_length: usize) -> Result<u64, Errno> {
    let is_after = resume.len() > key_length;
    resume.resize(key_length, 0);
    match Key::decode(&resume) {
        Some(Key::Chunk(_, index)) => index.checked_add(is_after.into()).ok_or(Errno::Io),
        // Only a damaged row can lie between two chunks of a file.
        _ => Err(Errno::Io),
    }
}

#[test]
fn a_scan_that_stops_at_anything_but_a_chunk_reports_damage() {
    let file = rankfs_proto::Ino(7);
    let next = |key: Key, tail: &[u8]| {
        next_chunk([&key.encode(), tail].concat().into(), Key::Chunk(file, 0).encode().len())
    };
    assert_eq!([next(Key::Chunk(file, 3), &[]), next(Key::Chunk(file, 3), &[0])], [Ok(3), Ok(4)]);
    assert_eq!([next(Key::Locks(file), &[]), next(Key::Chunk(file, u64::MAX), &[0])], [Err(Errno::Io); 2]);
}
