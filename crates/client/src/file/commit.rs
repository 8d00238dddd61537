//! Making writes visible, with one change.

use std::ops::Range;

use rankfs_proto::{
    Attr, Caller, Errno,
    content::{Data, Extent, MAX_CHUNKS_AT_ONCE, MAX_FILE_BYTES},
    ops::{SetTime, Write},
};

use super::{
    Result,
    blocks::Batch,
    buffer::{Buffer, by_chunk},
    inode::{Inode, State},
    write::{Content, Dirty},
};

/// What a write says beside its extents.
#[derive(Clone, Copy)]
pub struct Terms<'a> {
    pub caller: &'a Caller,
    pub mtime: SetTime,
    pub min_size: u64,
    pub if_version: Option<u64>,
}

impl Inode {
    /// A failure is counted, for every opening of the file to report.
    pub async fn commit(&self) {
        self.commit_locked(&mut *self.state.lock().await).await;
    }

    pub async fn commit_locked(&self, state: &mut State) {
        self.check_safety(state);
        if self.has_lost_locks() {
            state.dirty = None;
            return self.note_commit(Err(Errno::Io));
        }
        let Some(Dirty { caller, mtime, content, .. }) = &mut state.dirty else { return };
        let (caller, mtime) = (caller.clone(), SetTime::To(*mtime));
        let content = std::mem::replace(content, Content::Appended { seen_end: 0, bytes: Vec::new() });
        let terms = Terms { caller: &caller, mtime, min_size: 0, if_version: None };
        let outcome = match content {
            Content::Placed { mut staged, buffers } => {
                for buffer in buffers.into_values() {
                    staged.add(&self.shared.blocks, buffer).await;
                }
                self.publish(state, staged, terms).await
            }
            Content::Appended { bytes, .. } => self.publish_at_end(state, &bytes, terms).await,
        };
        state.dirty = None;
        self.note_commit(outcome);
    }

    pub async fn allocate(&self, caller: &Caller, min_size: u64, zero: Range<u64>) -> Result<()> {
        if min_size > MAX_FILE_BYTES {
            return Err(Errno::FileTooBig);
        }
        let mut state = self.state.lock().await;
        self.commit_locked(&mut state).await;
        let size = self.shared.client.core(caller, self.handle).await?.size;
        let mut holes = by_chunk(zero.start..zero.end.min(size))
            .map(|hole| Extent {
                offset: hole.start,
                data: Data::Hole { length: (hole.end - hole.start) as u32 },
            })
            .peekable();
        loop {
            let mut batch = Batch::new(self.rank(), self.handle.ino);
            batch.extents.extend(holes.by_ref().take(MAX_CHUNKS_AT_ONCE));
            self.publish(
                &mut state,
                batch,
                Terms { caller, mtime: SetTime::Now, min_size, if_version: None },
            )
            .await?;
            if holes.peek().is_none() {
                return Ok(());
            }
        }
    }

    /// If another client's write gets in first, this one moves along behind it.
    async fn publish_at_end(&self, state: &mut State, bytes: &[u8], terms: Terms<'_>) -> Result<Attr> {
        loop {
            let core = self.shared.client.core(terms.caller, self.handle).await?;
            let mut batch = Batch::new(self.rank(), self.handle.ino);
            for range in by_chunk(core.size..core.size + bytes.len() as u64) {
                let mut buffer = Buffer::default();
                buffer.write(
                    range.start,
                    &bytes[(range.start - core.size) as usize..(range.end - core.size) as usize],
                );
                batch.add(&self.shared.blocks, buffer).await;
            }
            match self.publish(state, batch, Terms { if_version: Some(core.version), ..terms }).await {
                Err(Errno::Again) => {}
                outcome => return outcome,
            }
        }
    }

    async fn publish(&self, state: &mut State, mut batch: Batch, terms: Terms<'_>) -> Result<Attr> {
        let outcome = match batch.finish().await {
            Ok(()) => self.send(state, &batch, terms).await,
            Err(errno) => {
                batch.discard(&self.shared.blocks).await;
                return Err(errno);
            }
        };
        let outcome = match outcome {
            Err(Errno::Fragmented) => self.publish_compacted(state, &batch, terms).await,
            Err(errno) if is_refusal(errno) => outcome,
            _ => return outcome,
        };
        batch.discard(&self.shared.blocks).await;
        outcome
    }

    pub async fn send(&self, state: &mut State, batch: &Batch, terms: Terms<'_>) -> Result<Attr> {
        if self.has_lost_locks() {
            return Err(Errno::NoLocks);
        }
        let Terms { caller, mtime, min_size, if_version } = terms;
        let write = Write { extents: batch.extents.clone(), min_size, mtime: Some(mtime), if_version };
        let reply = self.shared.client.write(caller, self.handle, write, batch.session()).await?;
        Ok(state.watch(reply))
    }

    /// Someone else may have them by now, so no write may land until they are let go.
    fn has_lost_locks(&self) -> bool {
        self.shared.client.has_lost_locks(self.handle.ino)
    }
}

/// Whether the rank has surely not taken the write. After an eviction nobody may know, and then the
/// blocks must be left alone.
pub fn is_refusal(errno: Errno) -> bool {
    errno != Errno::Io
}
