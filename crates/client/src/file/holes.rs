//! `SEEK_DATA` and `SEEK_HOLE`. A copier skips what these call a hole, so in any doubt they say data.

use std::{ops::Range, sync::Arc};

use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Core, Errno,
    content::{CHUNK_BYTES, Data, Extent},
};

use super::{File, Result};
use crate::Extents;

/// Data is shown in whole sectors, as on a disk. GNU tar counts on that, and writes a corrupt archive otherwise.
const SECTOR_BYTES: u64 = 512;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Region {
    Data,
    /// The end of the file counts as one.
    Hole,
}

/// The extents that an opening last searched, since a copier seeks twice for each of them.
#[derive(Default)]
pub(super) struct Survey(Mutex<Option<Arc<Window>>>);

struct Window {
    first_chunk: u64,
    found: Extents,
}

impl File {
    /// The first offset from `offset` on that lies in such a region. None if there is none, or `offset` is not below the size.
    pub async fn seek(&self, wanted: Region, mut offset: u64) -> Result<Option<u64>> {
        let (client, file) = (self.client(), self.handle());
        _ = self.inode.files().commit(file.ino).await;
        let committed = client.core(&self.caller, file).await?;
        if self.is_unreadable() {
            return Err(Errno::Io);
        }
        // What is left of this client's writes waits for room in the store, or came during the commit.
        let core = self.inode.files().core_with_own_writes(file.ino, committed.clone());
        if offset >= core.size {
            return Ok(None);
        }
        if core.holes == 0 || core != committed {
            return Ok(Some(if wanted == Region::Data { offset } else { core.size }));
        }
        loop {
            let window = self.window_at(offset / CHUNK_BYTES, &core).await?;
            let Extents { core: Core { size, .. }, ref extents, next_chunk } = window.found;
            offset = first_in(extents, wanted, offset);
            let Some(end) = next_chunk.map(|next| next * CHUNK_BYTES).filter(|&end| offset >= end) else {
                return Ok((offset < size || wanted == Region::Hole).then_some(offset));
            };
            offset = end;
        }
    }

    /// Whether any committed byte lies in the range, be it a zero, in the file as it was at `core` or later.
    pub async fn has_data_in(&self, range: Range<u64>, core: &Core) -> Result<bool> {
        let mut chunk = Some(range.start / CHUNK_BYTES).filter(|_| range.start < core.size);
        while let Some(first) = chunk.filter(|first| first * CHUNK_BYTES < range.end) {
            let found = self.client().extents(&self.caller, self.handle(), first).await?;
            if found.extents.iter().any(|it| it.offset < range.end && range.start < it.end()) {
                return Ok(true);
            }
            chunk = found.next_chunk;
        }
        Ok(false)
    }

    /// Extents from this chunk on, of the file as it was at `core` or later.
    async fn window_at(&self, chunk: u64, core: &Core) -> Result<Arc<Window>> {
        let kept = self.survey.0.lock().clone().filter(|it| {
            let chunks = it.first_chunk..it.found.next_chunk.unwrap_or(u64::MAX);
            chunks.contains(&chunk) && it.found.core.version == core.version
        });
        if let Some(window) = kept {
            return Ok(window);
        }
        let mut found = self.client().extents(&self.caller, self.handle(), chunk).await?;
        // Only their places matter, and every opening may keep a window.
        for extent in &mut found.extents {
            let end = extent.end().next_multiple_of(SECTOR_BYTES).min(found.core.size).max(extent.end());
            extent.offset -= extent.offset % SECTOR_BYTES;
            extent.data = Data::Hole { length: (end - extent.offset) as u32 };
        }
        let window = Arc::new(Window { first_chunk: chunk, found });
        *self.survey.0.lock() = Some(window.clone());
        Ok(window)
    }
}

/// If no data follows, that is beyond any file's end.
fn first_in(extents: &[Extent], wanted: Region, offset: u64) -> u64 {
    let mut rest = extents[extents.partition_point(|extent| extent.end() <= offset)..].iter();
    match wanted {
        Region::Data => rest.next().map_or(u64::MAX, |next| next.offset.max(offset)),
        Region::Hole => {
            let end_of_run =
                rest.try_fold(offset, |at, next| if next.offset <= at { Ok(next.end()) } else { Err(at) });
            end_of_run.unwrap_or_else(|at| at)
        }
    }
}
