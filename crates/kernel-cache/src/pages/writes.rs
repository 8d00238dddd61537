//! Keeping the pages true beside this mount's own changes, of which no recall tells.
//!
//! A write **round the cache** makes the pages that it covers wrong. Not every kernel drops them, or those that were read meanwhile.
//!
//! For a write **through the cache**, the kernel copies the bytes into its pages, unlocks those, and only then sends the request.
//! If a page is dropped and read again before we have the bytes, it lacks them. An append's bytes are at the kernel's guess of
//! the end, which nobody can see, since the fence keeps the size from passing over them until they are swept.
//!
//! A **write-back** is answered once it is committed. But that commit recalls other nodes' pages, and one of those nodes may be
//! in just the same place. So a recall does not wait for a slow write-back: the change is let past, and the sweep ends
//! afterwards. The changer's `fsync` or `close` waits for that, unless the whole lease was recalled.
//! Answering the write-back early instead would let `munmap` return before its stores can be seen.

use std::{
    ops::Range,
    pin::pin,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rankfs_client::saving::{ages, is_default};
use rankfs_fuse::INodeNo;
use rankfs_proto::time::RECALL_PATIENCE;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{
    Guard, Kernel, Pages, Result, State,
    flushes::WriteBacks,
    originals::Trickle,
    sweeps::{overlap, page_bytes, whole_pages},
    unconfirmed::Unconfirmed,
};

/// Far longer than a commit takes that recalls nothing.
const SLOW_WRITE_BACK: Duration = Duration::from_millis(20);
const LOOKS_AT_A_WRITE_BACK: u32 = 4;
const OPENERS_KEPT: usize = 16;
/// For a thread to run and unlock the page that it has been sent.
const PATIENCE_WITH_A_READER: Duration = Duration::from_millis(50);

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Writes {
    /// Whether a write through the cache is waiting for its answer, and its last page, if that may be locked.
    #[serde(skip)]
    is_in_cache: bool,
    #[serde(skip)]
    pub last_page: Option<Range<u64>>,
    /// Until then that page may instead be locked for a fill that has been answered, and whose thread has yet to run.
    #[serde(skip)]
    pub reader_may_hold_until: Option<Instant>,
    /// Covers the fills since the last such write.
    #[serde(skip_serializing_if = "is_default")]
    filled: Option<Range<u64>>,
    /// The kernel looks for capabilities just before it copies a write's bytes. This is the thread of the last look, and covers
    /// the fills since.
    #[serde(skip_serializing_if = "is_default")]
    filled_since_look: Option<(u32, Option<Range<u64>>)>,
    /// When the file was last changed here, unless it has been flushed since.
    #[serde(skip_serializing_if = "is_default", with = "ages")]
    pub unflushed_at: Option<Instant>,
    #[serde(skip_serializing_if = "is_default")]
    pub unconfirmed: Unconfirmed,
    #[serde(skip)]
    pub write_backs: WriteBacks,
    #[serde(skip)]
    pub trickle: Trickle,
    /// The latest processes that have opened the file to store to it.
    #[serde(skip)]
    openers: Vec<u32>,
    /// How many fills there had been when those were first found to have gone. A later one shows that somebody still uses the pages.
    #[serde(skip)]
    fills_when_left: Option<u64>,
    #[serde(skip)]
    slow_write_backs: u32,
    #[serde(skip)]
    ended_write_backs: u64,
}

/// What became of the bytes of one request to write.
pub enum Placement {
    AtOffset,
    /// They wait for the rest of their append.
    Kept,
    /// With the parts before them, which make up this length.
    Appended {
        length: u64,
    },
}

impl Pages {
    /// For a program's write, which `write` puts in the file.
    pub async fn write(
        &self,
        thread: u32,
        (offset, bytes): (u64, &Bytes),
        is_cached: bool,
        write: impl Future<Output = Result<Placement>>,
    ) -> Result<()> {
        let range = offset..offset + bytes.len() as u64;
        let _in_cache = is_cached.then(|| self.begin_cached_write(&range));
        if is_cached {
            self.with(|state| state.writes.unconfirmed.note(thread, range.clone()));
            self.kernel().helper.prepare_once().await;
            self.await_room().await;
            if !self.is_append_guarded() {
                self.lease().await?;
            }
            self.with(|state| state.may_have_pages = true);
        } else if !self.kernel().maps_direct_files() && self.kernel().may_have_stores(self.id) {
            // Earlier stores must come first. Later kernels see to that themselves.
            self.sweep(range.clone()).await;
        }
        let unanswered = self.spoil_unless_defused(thread);
        let placement = match write.await {
            Ok(placement) => placement,
            Err(errno) => {
                // The kernel may keep the refused bytes in its pages, and the caller's next read must not find them.
                if is_cached {
                    self.sweep(range).await;
                    self.with(|state| state.writes.unconfirmed.forget(thread));
                }
                return Err(errno);
            }
        };
        let (has_readers, has_pages, end) = self.with(|state| {
            state.size.note_write(thread, range.end, !matches!(placement, Placement::AtOffset));
            state.writes.unflushed_at = Some(Instant::now());
            state.lease.is_spoilt |= state.readers == 0;
            (state.readers > 0, state.may_have_pages, state.size.end)
        });
        match placement {
            _ if !has_readers => {}
            Placement::Kept => {}
            Placement::Appended { length } => {
                let size = self.true_size().await?;
                let _held = self.hold_fills();
                if is_cached {
                    self.sweep(range.end - length..range.end).await;
                }
                self.extend_under_lock(size).await;
                self.raise_to(size, size > range.end).await;
            }
            Placement::AtOffset if is_cached => {
                let _held = self.hold_fills();
                if let Some(reread) = self.with(|state| overlap(&state.writes.take_fills(thread)?, &range)) {
                    self.sweep(reread).await;
                }
                self.extend_under_lock(range.end).await;
                // Until the call ends, a write-back of this page would put zeros beyond the old size.
                self.raise_to(range.end, whole_pages(end..end + 1).start >= offset && end % page_bytes() > 0)
                    .await;
                self.note_written(offset, bytes).await;
            }
            Placement::AtOffset => {
                if has_pages {
                    self.sweep(offset..range.end.min(end)).await;
                }
                self.extend_under_lock(range.end).await;
            }
        }
        if is_cached {
            self.with(|state| state.writes.unconfirmed.note_answer(thread, offset + bytes.len() as u64));
        }
        unanswered.defuse();
        Ok(())
    }

    /// For a write through the cache that has yet to be answered, so that reading its bytes takes a request. The kernel has
    /// made only those pages usable that it has written whole.
    pub async fn drop_written(&self, range: Range<u64>) {
        let _in_cache = self.begin_cached_write(&range);
        self.sweep(range.start.next_multiple_of(page_bytes())..range.end - range.end % page_bytes()).await;
    }

    fn begin_cached_write(&self, range: &Range<u64>) -> Guard {
        let last_page = whole_pages(range.end.saturating_sub(1)..range.end);
        let may_be_locked = range.start > last_page.start || range.end < last_page.end;
        self.with(|state| {
            let it = &mut state.writes;
            let fills = it.filled_since_look.as_ref().map_or(&it.filled, |(_, fills)| fills);
            let was_filled = fills.as_ref().is_some_and(|fills| overlap(fills, &last_page).is_some());
            it.reader_may_hold_until = was_filled.then(|| Instant::now() + PATIENCE_WITH_A_READER);
            it.is_in_cache = true;
            it.last_page = (may_be_locked && !state.fills.has_locked(&last_page)).then_some(last_page);
        });
        self.guard(|pages| {
            pages.change(|state| (state.writes.is_in_cache, state.writes.last_page) = (false, None))
        })
    }

    /// For `fallocate`, which `allocate` carries out. After the answer the kernel puts zeros in the pages that it has in `zeroed`,
    /// where they would look like stores, and in those between its size and `min_size`, which may have another node's bytes.
    pub async fn allocate(
        &self,
        thread: u32,
        min_size: u64,
        zeroed: Range<u64>,
        allocate: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let unanswered = self.spoil_unless_defused(thread);
        allocate.await?;
        self.grow_under_lock().await?;
        let has_pages = self.with(|state| {
            state.size.note_write(thread, min_size, false);
            state.lease.is_spoilt |= state.readers == 0;
            state.readers > 0 && state.may_have_pages
        });
        if has_pages {
            self.sweep(zeroed).await;
        }
        unanswered.defuse();
        Ok(())
    }

    /// `commit` gets the parts of the pages that were stored to, counted from their start. It must keep the order of its calls.
    pub async fn write_back<F>(
        &self,
        offset: u64,
        pages: &Bytes,
        commit: impl FnOnce(Vec<Range<usize>>) -> F,
    ) -> Result<()>
    where
        F: Future<Output = Result<()>>,
    {
        let range = offset..offset + pages.len() as u64;
        let number = self.change(|state| state.writes.write_backs.begin(whole_pages(range.clone())));
        let _awaited = self.guard(move |pages| pages.change(|state| state.writes.write_backs.end(number)));
        let mut committing = pin!(async { commit(self.stored_parts(offset, pages).await?).await });
        let committed = tokio::select! {
            biased;
            committed = &mut committing => committed,
            _slow = self.count_once_slow() => committing.await,
        };
        // After an error the stores are held, and will land, or else the caller reports them as lost. So a later store of
        // the old value must count as one.
        self.note_written(offset, pages).await;
        self.with(|state| state.writes.ended_write_backs += 1);
        committed?;
        self.kernel().write_the_rest_back(self.id, range).await;
        Ok(())
    }

    pub fn ended_write_backs(&self) -> u64 {
        self.with(|state| state.writes.ended_write_backs)
    }

    /// An upload waits for no other node, so its time is no reason to leave stale pages in use.
    async fn count_once_slow(&self) -> Guard {
        let mut looks_since_upload = 0;
        while looks_since_upload < LOOKS_AT_A_WRITE_BACK {
            sleep(SLOW_WRITE_BACK / LOOKS_AT_A_WRITE_BACK).await;
            let uploads = self.handle().is_ok_and(|file| self.cache.files.awaits_upload(file.ino));
            looks_since_upload = if uploads { 0 } else { looks_since_upload + 1 };
        }
        self.count(|state| &mut state.writes.slow_write_backs)
    }

    /// How far a write-back may reach: a store never makes a file longer, though another node may have shortened it.
    pub async fn limit_of_stores(&self) -> Result<u64> {
        if self.cache.client.has_page_lease(self.handle()?.ino) {
            Ok(u64::MAX)
        } else {
            self.true_size().await
        }
    }

    /// For a recall's sweep. Returns once one write-back is slow, or many have used up half of the rank's patience.
    /// During one of this mount's truncations the kernel sends none at all, and that may be waiting for the other node.
    pub(super) async fn until_write_backs_hold_up_recall(&self) {
        let after = async |time, count: fn(&State) -> u32| {
            sleep(time).await;
            self.until(|state| (count(state) > 0).then_some(())).await;
        };
        // The file may get its first page that can be stored to only during the sweep.
        let has_stores_in_a_truncation = async {
            loop {
                after(SLOW_WRITE_BACK, |it| it.size.own_truncations).await;
                if self.kernel().may_have_stores(self.id) {
                    break;
                }
            }
        };
        // Then the stores may be those of a killed job whose mappings somebody has kept alive, and the change its rerun's.
        let openers = self.with(|state| state.writes.openers.clone());
        let have_all_gone = !openers.is_empty()
            && !openers.into_iter().any(crate::callers::exists)
            && self.with(|state| {
                *state.writes.fills_when_left.get_or_insert(state.fills.served) == state.fills.served
            });
        tokio::select! {
            () = after(SLOW_WRITE_BACK, |it| it.writes.slow_write_backs), if !have_all_gone => {}
            () = has_stores_in_a_truncation => {}
            () = after(RECALL_PATIENCE / 2, |it| it.writes.write_backs.are_awaited().into()) => {}
        }
    }

    /// For a writer's `close` and `fsync`.
    pub fn note_flush(&self, thread: u32) {
        self.with(|state| {
            state.size.note_request(thread);
            state.writes.unflushed_at = None;
        });
    }
}

impl Kernel {
    pub fn note_look_before_a_write(&self, id: INodeNo, thread: u32) {
        self.inodes.with(id, |known| known.pages.writes.filled_since_look = Some((thread, None)));
        self.note_unconfirmed_write(id, thread);
    }

    /// The thread's request has come, whatever it was for.
    pub(super) fn note_look_used(&self, id: INodeNo, thread: u32) {
        self.inodes.with(id, |known| known.pages.writes.unconfirmed.forget(thread));
    }
}

impl Writes {
    pub fn note_opener(&mut self, process: Option<u32>) {
        self.openers.retain(|&other| Some(other) != process);
        self.openers.drain(..self.openers.len().saturating_sub(OPENERS_KEPT));
        self.openers.extend(process);
        self.fills_when_left = None;
    }

    pub fn is_in_cache(&self) -> bool {
        self.is_in_cache
    }

    pub fn note_fill(&mut self, range: Range<u64>) {
        for filled in [&mut self.filled].into_iter().chain(self.filled_since_look.as_mut().map(|(_, it)| it))
        {
            let older = filled.take().unwrap_or(range.clone());
            *filled = Some(older.start.min(range.start)..older.end.max(range.end));
        }
    }

    /// Covers the fills that may have come after the kernel copied the bytes of this thread's write.
    fn take_fills(&mut self, thread: u32) -> Option<Range<u64>> {
        match (self.filled_since_look.take(), self.filled.take()) {
            (Some((looker, filled)), _) if looker == thread => filled,
            (_, filled) => filled,
        }
    }
}
