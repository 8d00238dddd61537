//! Making written bytes visible. The blocks are already in the data pool; this only names them.

use std::collections::BTreeMap;

use rankfs_proto::{
    Errno, Handle,
    content::{
        CHUNK_BYTES, Data, Extent, MAX_CHUNK_EXTENTS, MAX_CHUNK_INLINE_BYTES, MAX_CHUNKS_AT_ONCE,
        MAX_FILE_BYTES,
    },
    ops::{Outcome, SetTime, Write},
};

use super::{Author, reserve_blocks::use_blocks, setattr::drop_set_id};
use crate::{
    namespace::{Adjust, Node, Step, View, blocks_in, require},
    rows::Key,
};

pub fn write(view: &mut View, author: &Author, file: Handle, write: &Write) -> Step<Outcome> {
    let by_chunk = by_chunk(&write.extents)?;
    let blocks: Vec<_> = by_chunk.values().flat_map(|extents| blocks_in(extents)).collect();
    // Only this rank knows that the blocks are the session's, so it runs the write wherever the file is.
    let mut file = if blocks.is_empty() {
        view.home(file.ino)?
    } else {
        view.prefetch_remote_counts(file);
        view.node(file)?
    };
    file.check_regular()?;
    require(write.min_size <= MAX_FILE_BYTES, Errno::FileTooBig)?;
    require(write.if_version.is_none_or(|version| version == file.core().version), Errno::Again)?;
    require(!matches!(write.mtime, Some(SetTime::To(time)) if time.nanos >= 1_000_000_000), Errno::Invalid)?;
    use_blocks(view, author.session, &blocks)?;

    if file.rank != view.rank {
        by_chunk.keys().for_each(|&index| view.prefetch(file.rank, Key::Chunk(file.ino, index)));
    }
    for (index, extents) in by_chunk {
        write_chunk(view, &file, index, extents)?;
    }
    let filled = write.extents.iter().filter(|extent| !matches!(extent.data, Data::Hole { .. }));
    let core = &mut file.inode.core;
    core.size = filled.map(Extent::end).fold(core.size.max(write.min_size), u64::max);
    core.version += 1;
    if write.mtime.is_some() {
        if !author.caller.is_root() {
            drop_set_id(core);
        }
        view.adjust(file.rank, Adjust { mtime: write.mtime, ..Adjust::touch(file.ino, view.time) })?;
    }
    view.save(&file)?;
    Ok(Outcome::Node(view.attr(&file)?))
}

fn by_chunk(extents: &[Extent]) -> Step<BTreeMap<u64, Vec<Extent>>> {
    let mut chunks = BTreeMap::<_, Vec<_>>::new();
    for extent in extents {
        require(extent.end() <= MAX_FILE_BYTES, Errno::FileTooBig)?;
        let index = extent.offset / CHUNK_BYTES;
        require(extent.length() > 0 && extent.end() <= (index + 1) * CHUNK_BYTES, Errno::Invalid)?;
        let chunk = chunks.entry(index).or_default();
        chunk.push(extent.clone());
        require(chunk.len() <= 4 * MAX_CHUNK_EXTENTS, Errno::Fragmented)?;
    }
    require(chunks.len() <= MAX_CHUNKS_AT_ONCE, Errno::TooBig)?;
    Ok(chunks)
}

fn write_chunk(view: &mut View, file: &Node, index: u64, new: Vec<Extent>) -> Step<()> {
    let beyond_end = index * CHUNK_BYTES >= file.core().size;
    let stored = if beyond_end { None } else { view.get(file.rank, Key::Chunk(file.ino, index))? };
    let mut extents: Vec<Extent> = stored.unwrap_or_default();
    let blocks = &blocks_in(&extents) | &blocks_in(&new);
    new.into_iter().for_each(|extent| extent.lay_over(&mut extents));
    let inline = extents.iter().filter(|extent| matches!(extent.data, Data::Inline(_)));
    let inline_bytes: u64 = inline.map(Extent::length).sum();
    require(
        extents.len() <= MAX_CHUNK_EXTENTS && inline_bytes <= MAX_CHUNK_INLINE_BYTES as u64,
        Errno::Fragmented,
    )?;
    view.save_chunk(file, index, &extents, blocks)
}
