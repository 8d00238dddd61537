//! Buffering writes, and uploading each chunk as soon as it is full.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use rankfs_proto::{
    Caller, Errno, Timestamp,
    attr::{SET_GID, SET_UID},
    content::{CHUNK_BYTES, MAX_CHUNK_EXTENTS, MAX_CHUNKS_AT_ONCE, MAX_FILE_BYTES},
};
use tokio::{
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::AbortHandle,
};

use super::{
    Result,
    blocks::Batch,
    buffer::{Buffer, by_chunk},
    inode::{Inode, State},
};

/// For all of a client's files together. Blocks that are being uploaded have a bound of their own.
const MAX_BUFFERED_BYTES: usize = 128 << 20;
/// A file that stays open is committed this long after a write, so that logs can be followed.
const COMMIT_AFTER: Duration = Duration::from_secs(5);
/// Keeps a commit well below the size of a message.
const MAX_STAGED_EXTENTS: usize = 4096;

/// Memory for buffers. A writer that finds none makes every file commit.
pub struct Budget {
    bytes: Arc<Semaphore>,
    shortage: Notify,
    /// Each [`Dirty`] has a clone.
    dirty_files: Arc<()>,
}

impl Budget {
    pub fn new() -> Budget {
        Budget {
            bytes: Arc::new(Semaphore::new(MAX_BUFFERED_BYTES)),
            shortage: Notify::new(),
            dirty_files: Arc::default(),
        }
    }

    pub fn in_use(&self) -> bool {
        Arc::strong_count(&self.dirty_files) > 1
    }

    async fn take(&self, bytes: usize) -> OwnedSemaphorePermit {
        if self.bytes.available_permits() < bytes {
            self.shortage.notify_waiters();
        }
        self.bytes.clone().acquire_many_owned(bytes as u32).await.expect("the budget is never closed")
    }
}

/// The writes since the last commit.
pub struct Dirty {
    pub caller: Caller,
    pub mtime: Timestamp,
    pub content: Content,
    /// Pays for the bytes in `content`.
    pub paid: OwnedSemaphorePermit,
    _timer: Timer,
    _counted: Arc<()>,
}

pub enum Content {
    /// The buffers, by chunk, are newer than what is staged.
    Placed { staged: Batch, buffers: BTreeMap<u64, Buffer> },
    /// Bytes for the end of the file, which was at `seen_end` when the first of them was written.
    Appended { seen_end: u64, bytes: Vec<u8> },
}

impl Content {
    fn buffered_bytes(&self) -> usize {
        match self {
            Content::Placed { buffers, .. } => buffers.values().map(Buffer::bytes).sum(),
            Content::Appended { bytes, .. } => bytes.len(),
        }
    }

    /// Whether one commit can carry this and `length` more bytes at `offset`, or at the end.
    fn has_room(&self, offset: Option<u64>, length: usize) -> bool {
        match (self, offset) {
            (Content::Placed { staged, buffers }, Some(_)) => {
                staged.parts() + buffers.len() < MAX_CHUNKS_AT_ONCE - 2
                    && staged.extents.len() < MAX_STAGED_EXTENTS
            }
            (Content::Appended { bytes, .. }, None) => bytes.len() + length <= 4 * CHUNK_BYTES as usize,
            _ => false,
        }
    }
}

struct Timer(AbortHandle);

impl Drop for Timer {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Inode {
    /// Without an offset it appends.
    pub async fn write(self: &Arc<Self>, caller: &Caller, offset: Option<u64>, data: &[u8]) -> Result<()> {
        if offset.is_some_and(|offset| offset.saturating_add(data.len() as u64) > MAX_FILE_BYTES) {
            return Err(Errno::FileTooBig);
        }
        let failures = self.failures().0;
        for (part, skip) in data.chunks(CHUNK_BYTES as usize).zip((0..).step_by(CHUNK_BYTES as usize)) {
            // Before the lock, which the commit that frees memory needs.
            let paid = self.shared.budget.take(part.len()).await;
            let mut state = self.state.lock().await;
            self.buffer(&mut state, caller, offset.map(|offset| offset + skip), part, paid).await?;
        }
        self.failure_since(failures)
    }

    async fn buffer(
        self: &Arc<Self>,
        state: &mut State,
        caller: &Caller,
        offset: Option<u64>,
        data: &[u8],
        mut paid: OwnedSemaphorePermit,
    ) -> Result<()> {
        if state.dirty.as_ref().is_some_and(|dirty| !dirty.content.has_room(offset, data.len())) {
            self.commit_locked(state).await;
        }
        let mut set_id = false;
        let dirty = match &mut state.dirty {
            Some(dirty) => dirty,
            clean => {
                let core = self.shared.client.core(caller, self.handle).await?;
                set_id = core.mode & (SET_UID | SET_GID) != 0;
                let content = match offset {
                    Some(_) => Content::Placed {
                        staged: Batch::new(self.rank(), self.handle.ino),
                        buffers: BTreeMap::new(),
                    },
                    None => Content::Appended { seen_end: core.size, bytes: Vec::new() },
                };
                clean.insert(self.begin(caller, content, paid.split(0).expect("no permits are always there")))
            }
        };
        dirty.paid.merge(paid);
        let (end, appended_at) = match &mut dirty.content {
            Content::Placed { staged, buffers } => {
                (self.place(staged, buffers, offset.unwrap_or(0), data).await, None)
            }
            Content::Appended { seen_end, bytes } => {
                bytes.extend_from_slice(data);
                (*seen_end + bytes.len() as u64, Some(*seen_end))
            }
        };
        dirty.mtime = self.note_write(end, appended_at);
        drop(dirty.paid.split(dirty.paid.num_permits() - dirty.content.buffered_bytes()));
        // The rank clears set-id bits, which must be gone when the write returns.
        if set_id {
            self.commit_locked(state).await;
        }
        Ok(())
    }

    /// Returns where the data ends.
    async fn place(
        &self,
        staged: &mut Batch,
        buffers: &mut BTreeMap<u64, Buffer>,
        offset: u64,
        data: &[u8],
    ) -> u64 {
        let end = offset + data.len() as u64;
        for range in by_chunk(offset..end) {
            let chunk = range.start / CHUNK_BYTES;
            let buffer = buffers.entry(chunk).or_default();
            buffer.write(range.start, &data[(range.start - offset) as usize..(range.end - offset) as usize]);
            let streamed_past =
                range.end.is_multiple_of(CHUNK_BYTES) && buffer.bytes() > CHUNK_BYTES as usize / 2;
            if streamed_past || buffer.runs() > 16 * MAX_CHUNK_EXTENTS {
                staged.add(&self.shared.blocks, buffers.remove(&chunk).unwrap_or_default()).await;
            }
        }
        end
    }

    fn begin(self: &Arc<Self>, caller: &Caller, content: Content, paid: OwnedSemaphorePermit) -> Dirty {
        // The task keeps the inode, so writes survive a `File` that is dropped without a flush.
        let inode = self.clone();
        let timer = tokio::spawn(async move {
            if inode.shared.budget.bytes.available_permits() > 0 {
                let _ = tokio::time::timeout(COMMIT_AFTER, inode.shared.budget.shortage.notified()).await;
            }
            // In a task of its own, because a commit stops this one.
            tokio::spawn(async move { inode.commit().await });
        });
        Dirty {
            caller: caller.clone(),
            mtime: Timestamp::default(),
            content,
            paid,
            _timer: Timer(timer.abort_handle()),
            _counted: self.shared.budget.dirty_files.clone(),
        }
    }
}
