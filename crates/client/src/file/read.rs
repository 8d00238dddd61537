//! Reading: find the extents, fetch their pieces and those that come next, and put them together.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::{Either, ready};
use rankfs_proto::{
    Caller, Core, Errno,
    content::{CHUNK_BYTES, Data, Extent},
};

use super::{
    Result,
    buffer::by_chunk,
    cache::{Cache, PIECE_BYTES, Piece},
    inode::{Inode, State},
    write::Content,
};

const MAX_READ_AHEAD: u64 = 32 << 20;
/// The kernel's own read-ahead arrives out of order, by up to this much.
const SEQUENTIAL_SLACK: u64 = 2 * PIECE_BYTES as u64;
const MAX_WINDOWS: usize = 64;

/// Notices that one opening reads in order.
#[derive(Default)]
pub struct ReadAhead {
    /// What has been read in order so far.
    run: Range<u64>,
    fetched_to: u64,
    stream: Option<Arc<()>>,
}

impl ReadAhead {
    /// Notes a read, and returns what to fetch ahead of it: as much again as the run so far.
    pub fn advance(&mut self, offset: u64, length: usize, cache: &Cache) -> Range<u64> {
        let end = offset.saturating_add(length as u64);
        if offset.abs_diff(self.run.end) > SEQUENTIAL_SLACK {
            *self = ReadAhead { run: offset..end, ..ReadAhead::default() };
            return 0..0;
        }
        self.run.end = self.run.end.max(end);
        let run = self.run.end - self.run.start;
        if run > SEQUENTIAL_SLACK {
            self.stream.get_or_insert_with(|| cache.join_streams());
        }
        let from = self.fetched_to.max(end);
        self.fetched_to =
            from.max(end.saturating_add((4 * run).min(MAX_READ_AHEAD).min(cache.share_per_stream())));
        from..self.fetched_to
    }
}

/// The committed extents of the parts of the file that were last used.
#[derive(Default)]
pub struct Layout(VecDeque<Window>);

struct Window {
    version: u64,
    range: Range<u64>,
    extents: Vec<Extent>,
}

impl Layout {
    fn window(&self, version: u64, offset: u64) -> Option<&Window> {
        self.0.iter().find(|window| window.version == version && window.range.contains(&offset))
    }
}

impl Window {
    /// The extents that touch `range`, uncut, so that every read divides them into the same pieces.
    fn touching(&self, range: Range<u64>) -> impl Iterator<Item = &Extent> {
        let first = self.extents.partition_point(|extent| extent.end() <= range.start);
        self.extents[first..].iter().take_while(move |extent| extent.offset < range.end)
    }
}

impl Inode {
    pub async fn read(
        &self,
        caller: &Caller,
        offset: u64,
        length: usize,
        ahead: Range<u64>,
    ) -> Result<Bytes> {
        let mut failed_at = None;
        loop {
            let mut state = self.state.lock().await;
            let wanted = offset..offset.saturating_add(length as u64);
            if is_in_flux(&state, &wanted) {
                self.commit_locked(&mut state).await;
            }
            let core = self.shared.client.core(caller, self.handle).await?;
            let range = offset..wanted.end.min(self.core_with_own_writes(core).size).max(offset);
            let result = match self.plan(&mut state, caller, core, range.clone(), ahead.clone()).await {
                Ok(extents) => {
                    drop(state);
                    self.assemble(&extents, range).await
                }
                Err(errno) => Err(errno),
            };
            match result {
                // Another client replaced those bytes meanwhile, unless the file has not changed.
                Err(Errno::NotFound) if failed_at != Some(core.version) => failed_at = Some(core.version),
                Err(Errno::NotFound) => {
                    tracing::error!(ino = %self.handle.ino, offset, "a block is missing from the data pool");
                    return Err(Errno::Io);
                }
                result => return result,
            }
        }
    }

    /// What to lay over one another to get `range`. It also starts to fetch `ahead`.
    async fn plan(
        &self,
        state: &mut State,
        caller: &Caller,
        core: Core,
        range: Range<u64>,
        ahead: Range<u64>,
    ) -> Result<Vec<Extent>> {
        let mut extents = self.extents(&mut state.layout, caller, core, range.clone()).await?;
        let later = self.extents(&mut state.layout, caller, core, ahead.clone()).await?;
        let now = extents.iter().flat_map(|extent| pieces(extent, &range));
        for (_, piece) in now.chain(later.iter().flat_map(|extent| pieces(extent, &ahead))) {
            drop(self.shared.blocks.fetch(piece));
        }
        if let Some(Content::Placed { buffers, .. }) = state.dirty.as_ref().map(|dirty| &dirty.content) {
            for part in by_chunk(range) {
                extents.extend(
                    buffers.get(&(part.start / CHUNK_BYTES)).into_iter().flat_map(|b| b.read(part.clone())),
                );
            }
        }
        Ok(extents)
    }

    /// The committed extents that touch `range`. The error is `NotFound` if `core` is out of date.
    pub async fn extents(
        &self,
        layout: &mut Layout,
        caller: &Caller,
        core: Core,
        range: Range<u64>,
    ) -> Result<Vec<Extent>> {
        let (mut found, mut at) = (Vec::new(), range.start);
        while at < range.end.min(core.size) {
            if let Some(window) = layout.window(core.version, at) {
                found.extend(window.touching(at..range.end).cloned());
                at = window.range.end;
                continue;
            }
            let first_chunk = at / CHUNK_BYTES;
            let answer = self.shared.client.extents(caller, self.handle, first_chunk).await?;
            if answer.core.version != core.version {
                return Err(Errno::NotFound);
            }
            let end = answer.next_chunk.map_or(u64::MAX, |next| next.saturating_mul(CHUNK_BYTES));
            layout.0.retain(|window| window.version == core.version);
            layout.0.truncate(MAX_WINDOWS - 1);
            let range = first_chunk * CHUNK_BYTES..end;
            layout.0.push_front(Window { version: core.version, range, extents: answer.extents });
        }
        Ok(found)
    }

    /// The bytes of `range`, with later extents laid over earlier ones.
    pub async fn assemble(&self, extents: &[Extent], range: Range<u64>) -> Result<Bytes> {
        let mut fetches = Vec::new();
        for extent in extents {
            match &extent.data {
                Data::Inline(bytes) => fetches.push((extent.offset, Either::Left(ready(Ok(bytes.clone()))))),
                _ => fetches.extend(
                    pieces(extent, &range)
                        .map(|(at, piece)| (at, Either::Right(self.shared.blocks.fetch(piece)))),
                ),
            }
        }
        let (length, alone) = ((range.end - range.start) as usize, fetches.len() == 1);
        let mut whole = Vec::new();
        for (offset, fetch) in fetches {
            let bytes = fetch.await?;
            let (from, to) = (offset.max(range.start), (offset + bytes.len() as u64).min(range.end));
            if from < to {
                let part = bytes.slice((from - offset) as usize..(to - offset) as usize);
                if alone && part.len() == length {
                    return Ok(part);
                }
                whole.resize(length, 0);
                whole[(from - range.start) as usize..][..part.len()].copy_from_slice(&part);
            }
        }
        whole.resize(length, 0);
        Ok(whole.into())
    }
}

/// Whether some of `range` may be on its way to the store, or has no place in the file yet.
fn is_in_flux(state: &State, range: &Range<u64>) -> bool {
    state.dirty.as_ref().is_some_and(|dirty| match &dirty.content {
        Content::Placed { staged, .. } => {
            staged.extents.iter().any(|extent| extent.offset < range.end && range.start < extent.end())
        }
        Content::Appended { seen_end, .. } => range.end > *seen_end,
    })
}

/// The pieces of an extent that touch `range`, each with its offset in the file.
fn pieces(extent: &Extent, range: &Range<u64>) -> impl Iterator<Item = (u64, Piece)> + use<> {
    let block = match extent.data {
        Data::Block { block, skip, length } => Some((block, skip, length)),
        _ => None,
    };
    let (start, range) = (extent.offset, range.clone());
    let all = block.into_iter().flat_map(move |(block, skip, length)| {
        (0..length).step_by(PIECE_BYTES as usize).map(move |at| {
            let piece = Piece { block, skip: skip.saturating_add(at), length: PIECE_BYTES.min(length - at) };
            (start + u64::from(at), piece)
        })
    });
    all.filter(move |(offset, piece)| *offset < range.end && range.start < offset + u64::from(piece.length))
}
