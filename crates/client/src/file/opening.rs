//! What a descriptor stands for.

use std::{future::ready, ops::Range, sync::Arc, time::Instant};

use bytes::Bytes;
use rankfs_net::locks::Mutex;
use rankfs_proto::{Attr, Caller, Core, Errno, Handle, content::CHUNK_BYTES, ops::Seen};

use super::{Result, chase::Chase, holes::Survey, inode::Inode, locks::Locker, programs::Run};
use crate::{
    Client, Held, StatFs,
    contents::{Done, IfHeld, Op, OpeningId, Settings},
};

/// One opening of a file. [`File::flush`] before dropping it, to learn whether the writes worked.
pub struct File {
    pub(super) inode: Arc<Inode>,
    pub(super) caller: Caller,
    pub(super) locker: Locker,
    pub(super) survey: Survey,
    pub(super) chase: Mutex<Chase>,
    pub(super) opening: OpeningId,
    /// If it is open for writing.
    pub(super) writing: Option<Held>,
    /// If it is a program that is being run.
    pub(super) program: Option<Run>,
}

impl File {
    pub(super) fn new(inode: Arc<Inode>, caller: Caller, is_writable: bool) -> File {
        let opening = inode.shared.client.open_contents(caller.clone(), inode.handle, is_writable);
        let writing = is_writable.then(|| inode.shared.client.hold_for_writing(inode.handle.ino));
        File {
            inode,
            caller,
            locker: Locker::default(),
            survey: Survey::default(),
            chase: Mutex::default(),
            opening,
            writing,
            program: None,
        }
    }

    /// See [`Contents::confirm_open`](crate::contents::Contents::confirm_open).
    pub(super) fn confirm(&self) {
        self.client().confirm_open(self.opening);
    }

    pub(super) fn kept_to_sealed(self, core: Core) -> File {
        self.client().keep_to_sealed(self.opening, core);
        self.confirm();
        self
    }

    /// It has just made the file.
    pub(super) fn made(self, attr: Attr) -> File {
        self.client().note_made(attr);
        self.begun()
    }

    /// It has made the file, or emptied it.
    pub(super) fn begun(self) -> File {
        self.note_begun();
        self
    }

    /// This client has truncated the file since it was opened.
    pub fn note_begun(&self) {
        self.client().note_begun(self.opening);
    }

    pub fn handle(&self) -> Handle {
        self.inode.handle
    }

    /// Whether it has lost writes, so that it takes no more.
    pub fn has_failed(&self) -> bool {
        self.client().contents(|contents| contents.has_failed(self.opening))
    }

    /// Whether it has lost writes, so that its reads fail.
    pub fn is_unreadable(&self) -> bool {
        self.client().contents(|contents| contents.is_unreadable(self.opening))
    }

    /// See [`Contents::note_length`](crate::contents::Contents::note_length).
    pub fn note_length(&self, end: u64) {
        self.client().note_length(self.handle().ino, end);
    }

    pub fn kept_length(&self, version: u64) -> u64 {
        self.client().contents(|contents| contents.kept_length(self.handle().ino, version))
    }

    pub fn opener(&self) -> &Caller {
        &self.caller
    }

    /// Up to `length` bytes; fewer only at the end of the file.
    pub async fn read(&self, offset: u64, length: usize) -> Result<Bytes> {
        let began = Instant::now();
        let bytes = self.read_chunks(offset, length).await?;
        let end = (bytes.len() < length).then(|| offset + bytes.len() as u64);
        if bytes.is_empty() {
            self.chase.lock().end();
        } else if let Some(turn) = { self.chase.lock().note_read(began, Instant::now(), end) } {
            _ = self.client().ask_for_turn(&self.caller, self.handle(), turn).await;
        }
        Ok(bytes)
    }

    async fn read_chunks(&self, offset: u64, length: usize) -> Result<Bytes> {
        let (mut parts, mut done) = (Vec::new(), 0);
        loop {
            let (offset, wanted) =
                (offset.saturating_add(done as u64), (length - done).min(CHUNK_BYTES as usize));
            let part = match self.perform(Op::Read { opening: self.opening, offset, length: wanted }).await? {
                Done::Bytes(part) => part.into_bytes(),
                other => unreachable!("a read gave {other:?}"),
            };
            self.program.iter().filter(|_| offset == 0).try_for_each(|run| run.check_start(&part))?;
            done += part.len();
            let is_last = part.len() < wanted || done == length;
            parts.push(part);
            if is_last {
                return Ok(if parts.len() == 1 { parts.swap_remove(0) } else { parts.concat().into() });
            }
        }
    }

    /// Begins to fetch bytes that will soon be read.
    pub fn prefetch(&self, range: Range<u64>) {
        self.client().prefetch(self.opening, range);
    }

    pub async fn write(&self, offset: u64, data: &[u8]) -> Result<()> {
        let most = Settings::default().max_write();
        for (part, skip) in data.chunks(most).zip((0..).step_by(most)) {
            let written =
                self.write_as(None, Some(offset.saturating_add(skip)), Bytes::copy_from_slice(part));
            written.await.inspect_err(|&errno| self.tell(None, errno))?;
        }
        Ok(())
    }

    /// Writes at wherever the end of the file is at the commit, so appenders on different machines
    /// never overwrite each other. Up to 16 MiB stay together. It returns after that commit, with the offset
    /// after its last byte, if it has any.
    pub async fn append(&self, data: &[u8]) -> Result<Option<u64>> {
        let mut end = None;
        for part in data.chunks(Settings::default().max_write()) {
            let appended = self.append_as(&self.caller, Bytes::copy_from_slice(part), false);
            end = appended.await.inspect_err(|&errno| self.tell(None, errno))?;
        }
        Ok(end)
    }

    /// One such append, with no copy. See [`Op::Append`].
    pub async fn append_as(&self, writer: &Caller, data: Bytes, is_begun: bool) -> Result<Option<u64>> {
        let done = self.perform(Op::Append { opening: self.opening, caller: writer.clone(), data, is_begun });
        Ok(if let Done::EndsAt(end) = done.await? { Some(end) } else { None })
    }

    /// One write of up to 16 MiB, with no copy. Without an offset it appends. `writer` is whoever has the descriptor
    /// now, if that is known, since set-id bits are cleared unless root writes. If its program gets the error, [say so](Self::tell).
    pub async fn write_as(&self, writer: Option<&Caller>, offset: Option<u64>, data: Bytes) -> Result<()> {
        let caller = writer.unwrap_or(&self.caller);
        match offset {
            Some(_) => {
                self.run(Op::Write { opening: self.opening, caller: caller.clone(), offset, data }).await
            }
            // An append that had no place yet could not be laid beneath what a killed job's rerun has appended.
            None => self.append_as(caller, data, false).await.map(drop),
        }
    }

    /// See [`Contents::tell`](crate::contents::Contents::tell).
    pub fn tell(&self, process: Option<u32>, errno: Errno) {
        self.client().tell(self.opening, process, errno);
    }

    /// For a write that it is too late to refuse. See [`Op::WriteAccepted`].
    pub async fn write_accepted(&self, writer: &Caller, offset: Option<u64>, data: Bytes) -> Result<()> {
        self.run(Op::WriteAccepted { opening: self.opening, caller: writer.clone(), offset, data }).await
    }

    /// See [`Contents::lose_stores`](crate::contents::Contents::lose_stores).
    pub fn lose_stores(&self) {
        self.client().lose_stores(self.opening);
    }

    /// For stores through a mapping. See [`Op::WriteBack`].
    pub async fn write_back(&self, offset: u64, data: Bytes) -> Result<()> {
        self.run(Op::WriteBack { opening: self.opening, caller: self.caller.clone(), offset, data }).await
    }

    /// Writes and flushes bytes that were made from what the file held at `basis` or later. It fails with `Again`, having
    /// written some of them or none, if another client has changed any since. `changed` has the ranges of the file that
    /// differ, if that is worth knowing.
    pub async fn rewrite(
        &self,
        basis: Core,
        offset: u64,
        data: Bytes,
        changed: Vec<Range<u64>>,
    ) -> Result<()> {
        let seen = Seen { version: basis.version, size: basis.size, late: false };
        self.run(Op::Rewrite { opening: self.opening, seen, offset, data, changed, writer: None }).await
    }

    /// The same for a program's own write, which can make the file longer.
    pub async fn write_unless_changed(
        &self,
        writer: &Caller,
        basis: Core,
        offset: u64,
        data: Bytes,
    ) -> Result<()> {
        let seen = Seen { version: basis.version, size: basis.size, late: false };
        let changed = std::iter::once(offset..offset + data.len() as u64).collect();
        self.run(Op::Rewrite {
            opening: self.opening,
            seen,
            offset,
            data,
            changed,
            writer: Some(writer.clone()),
        })
        .await
    }

    /// The last that this client has heard of the file.
    pub fn seen(&self) -> Option<Seen> {
        self.client().contents(|contents| contents.seen(self.handle().ino))
    }

    /// A [rewrite](File::rewrite) that goes beneath whatever other clients have changed since `seen`, and so is not refused.
    pub async fn rewrite_beneath(
        &self,
        seen: Seen,
        offset: u64,
        data: Bytes,
        changed: Vec<Range<u64>>,
    ) -> Result<()> {
        let seen = Seen { late: true, ..seen };
        self.run(Op::Rewrite { opening: self.opening, seen, offset, data, changed, writer: None }).await
    }

    /// Fails if the store or a quota has no room just now for what the file lacks of this range. Nothing is set aside.
    pub async fn check_room_for(&self, range: Range<u64>) -> Result<()> {
        let client = self.client();
        let Core { size, holes, uid, gid, trees, .. } = client.core(&self.caller, self.handle()).await?;
        // Where its holes lie is not asked, so as many of its bytes as can be are taken to be in the range.
        let present = size.saturating_sub(holes).min(size.saturating_sub(range.start));
        let wanted = (range.end - range.start).saturating_sub(present);
        if wanted == 0 {
            return Ok(());
        }
        if !trees.is_empty() {
            let owner = Caller { uid, gid, groups: <_>::default(), ..self.caller.clone() };
            let mut quotas = client.quotas(&owner, self.handle()).await?;
            quotas.retain(|quota| trees.accounts(uid, gid).any(|account| account == quota.account));
            if quotas.iter().any(|quota| quota.free_bytes().is_some_and(|free| wanted > free)) {
                return Err(Errno::OverQuota);
            }
        }
        let StatFs { total_bytes, free_bytes, .. } = client.statfs(&self.caller).await?;
        // Some stores do not tell their size.
        if total_bytes > 0 && wanted > free_bytes { Err(Errno::NoSpace) } else { Ok(()) }
    }

    /// Makes the file at least `min_size` long, and the bytes in `zero` read as zeros. Like a write, it clears
    /// set-id bits unless `caller` is root, whoever opened the file.
    pub async fn allocate(&self, caller: &Caller, min_size: u64, zero: Range<u64>) -> Result<()> {
        self.run(Op::Allocate { opening: self.opening, caller: caller.clone(), min_size, zero }).await
    }

    /// Makes the file's writes visible everywhere. Once any of this opening's are lost it always fails, as do its
    /// writes. A reader does not wait for other people's writes.
    pub async fn flush(&self) -> Result<()> {
        self.flush_by(None).await
    }

    /// The same for one of the processes that share the opening. If that is killed, the others' writes do not become late.
    pub async fn flush_by(&self, process: Option<u32>) -> Result<()> {
        self.flush_as(process, IfHeld::Fail).await
    }

    /// The same for a close by one of the processes that share the opening. If the writes are held, it waits
    /// until they land, unless its caller will hear of the error. Only then is `hears` awaited.
    pub async fn close_by(&self, process: Option<u32>, hears: impl Future<Output = bool>) -> Result<()> {
        let killed = Killed { file: self, process };
        let flushed = match self.flush_as(process, IfHeld::Fail).await {
            Err(_) => self.flush_as(process, if hears.await { IfHeld::Tell } else { IfHeld::Exit }).await,
            flushed => flushed,
        };
        std::mem::forget(killed);
        flushed
    }

    /// For a writer's `close`. See [`Client::outwait_passed_pages`].
    pub async fn outwait_passed_pages(&self) {
        self.client().outwait_passed_pages(Some(self.handle())).await;
    }

    /// Waits for held writes, on behalf of all who count on them.
    pub async fn await_held(&self) -> Result<()> {
        self.flush_as(None, IfHeld::Wait).await
    }

    /// Like a flush, but it succeeds too if the writes are held.
    pub async fn flush_or_hold(&self, process: Option<u32>) -> Result<()> {
        self.flush_as(process, IfHeld::Pass).await
    }

    async fn flush_as(&self, process: Option<u32>, if_held: IfHeld) -> Result<()> {
        if self.writing.is_some() {
            self.run(Op::FlushBy { opening: self.opening, process, if_held }).await?;
        }
        Ok(self.client().check_not_stopped()?)
    }

    /// Returns once the writes, and the changes that made and named the file, are safe.
    pub async fn fsync(&self) -> Result<()> {
        self.fsync_as(&self.caller, ready(true)).await
    }

    /// The same for whoever has the descriptor now, and for all the changes of that job. See [`Files::sync_as`](super::Files::sync_as).
    pub async fn fsync_as(&self, caller: &Caller, is_listening: impl Future<Output = bool>) -> Result<()> {
        let synced = self.run(Op::Fsync { opening: self.opening, caller: caller.clone() }).await;
        self.outwait_passed_pages().await;
        if let Err(errno) = synced
            && is_listening.await
        {
            // First, since the error also tells of the loss that this may bring about.
            self.tell(caller.process, errno);
            if errno != Errno::NoSpace {
                self.client().hear_through(self.opening, caller);
            }
        }
        synced
    }

    /// Returns once the file's writes are safe. Unlike an `fsync`, it fails only if this opening has lost some.
    pub async fn save_by(&self, process: Option<u32>) -> Result<()> {
        self.flush_by(process).await?;
        _ = self.client().settle(self.handle()).await;
        self.flush_by(process).await
    }

    /// For a synchronous append that has been committed. No other bytes can fail it now, or its program would append it again.
    pub async fn save_append(&self, caller: &Caller) -> Result<()> {
        let synced = self.client().sync_as(caller, Some(self.handle())).await;
        self.outwait_passed_pages().await;
        Ok(synced?)
    }

    async fn run(&self, op: Op) -> Result<()> {
        self.perform(op).await.map(drop)
    }

    async fn perform(&self, op: Op) -> Result<Done> {
        self.client().perform_for(Some((&self.caller, self.inode.handle)), op).await
    }

    pub(super) fn client(&self) -> &Client {
        &self.inode.shared.client
    }
}

impl Drop for File {
    fn drop(&mut self) {
        self.client().close_contents(self.opening);
    }
}

/// A close that is dropped with this has lost its process, whichever of its steps it had come to.
struct Killed<'a> {
    file: &'a File,
    process: Option<u32>,
}

impl Drop for Killed<'_> {
    fn drop(&mut self) {
        self.file.client().note_writer_gone(self.file.opening, self.process);
    }
}
