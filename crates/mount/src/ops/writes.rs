//! A program's own writes: whether each is an append, and keeping an append's parts together.
//!
//! A request has only the descriptor's flags, and the offset at which the kernel believes that the file ends. It lacks
//! `RWF_APPEND` and `RWF_NOAPPEND`, and the kernel cuts a call at 256 pages or buffers with no sign of that. So where
//! any of this could matter, the mount looks at the [call itself](Transfer).
//!
//! io_uring's flags cannot be seen at all. Its write at the kernel's end is carried out only where an append and a plain write
//! come to the same, and is otherwise refused.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use rankfs_client::Read;
use rankfs_proto::Errno;

use super::{OpenFile, contents::How};
use crate::{
    kernel::Placement,
    process::{Transfer, UNSEEN},
    serve::{Call, Result},
};

const RWF_NOAPPEND: i32 = 0x20;
/// No part of a call but its last is shorter, unless the cache has cut it where a page ends.
const SHORTEST_CUT_PART: usize = 256;
const LONGEST_WHOLE_APPEND: u64 = 1 << 20;
const LOOK_FOR_THE_REST_EVERY: Duration = Duration::from_millis(100);

/// What one opening's writes have shown so far.
#[derive(Default)]
pub struct Writes {
    /// One of them was by a call that can have flags.
    has_used_flags: bool,
    /// The last that was looked at came from io_uring, with no `O_APPEND`.
    may_hide_flag: bool,
    unfinished: Option<Unfinished>,
    /// Parts that were acknowledged could not be written after all.
    failure: Option<Errno>,
}

/// The first parts of an append.
struct Unfinished {
    pid: u32,
    call: Transfer,
    bytes: Vec<u8>,
    /// The offset that the kernel will give the next part.
    next: u64,
}

impl Call {
    pub(super) async fn write_for_program(
        &self,
        open: &Arc<OpenFile>,
        offset: u64,
        how: How,
        data: Bytes,
    ) -> Result<()> {
        // A write round the cache makes no look, so it must not use up that of another thread with the same number.
        if !open.pages.is_direct || self.pid != UNSEEN {
            self.mount.kernel.use_look_for_capabilities(open.id, self.pid);
        }
        let taking = self.take_part(open, offset, how, data.clone());
        let pages = self.pages(open.id);
        let write_backs = pages.ended_write_backs();
        match pages.write(self.pid, (offset, &data), how.is_cached, taking).await {
            Err(Errno::Again) => {
                pages.grow_for_the_next_write().await?;
                Err(Errno::Again)
            }
            // The kernel may have copied the bytes into dirty pages, which have now been written back. It is too late to refuse them.
            Err(Errno::NoSpace | Errno::OverQuota)
                if how.is_cached && !how.appends && pages.ended_write_backs() > write_backs =>
            {
                let taking = async {
                    let _turn = self.mount.kernel.turn_to_write(open.id).await;
                    open.file
                        .write_accepted(&self.caller, Some(offset), data.clone())
                        .await
                        .map(|()| Placement::AtOffset)
                };
                pages.write(self.pid, (offset, &data), true, taking).await
            }
            written => written,
        }?;
        if how.is_cached && open.file.is_unread() {
            pages.drop_written(offset..offset + data.len() as u64).await;
        }
        Ok(())
    }

    async fn take_part(&self, open: &Arc<OpenFile>, offset: u64, how: How, data: Bytes) -> Result<Placement> {
        let (length, end) = (data.len() as u64, offset + data.len() as u64);
        let mut writes = open.writes.lock().await;
        if let Some(unfinished) = &mut writes.unfinished
            && (unfinished.pid, unfinished.next) == (self.pid, offset)
        {
            unfinished.bytes.extend(&data);
            unfinished.next = end;
            let length = unfinished.bytes.len();
            if unfinished.call.goes_on(self.pid, length, end).await {
                return Ok(Placement::Kept);
            }
            self.finish_append(open, &mut writes).await?;
            return Ok(Placement::Appended { length: length as u64 });
        }
        self.finish_append(open, &mut writes).await?;
        let (appends, call) = self.is_append(open, &mut writes, offset, how, &data).await;
        if appends && call.is_none() && may_be_cut(offset, how, &data) {
            self.pages(open.id).guard_append().await?;
        }
        if let Some(call) = call.filter(|call| appends && call.length() <= LONGEST_WHOLE_APPEND)
            && call.goes_on(self.pid, data.len(), end).await
        {
            // If the whole would be refused, this part must be.
            self.buffer(open, None, Bytes::new()).await?;
            writes.unfinished = Some(Unfinished { pid: self.pid, call, bytes: data.to_vec(), next: end });
            tokio::spawn(self.clone().watch_unfinished(open.clone()));
            return Ok(Placement::Kept);
        }
        let may_hide_flag = mem::take(&mut writes.may_hide_flag);
        drop(writes);
        if may_hide_flag {
            return self.write_over_nothing(open, offset, data).await.map(|()| Placement::AtOffset);
        }
        self.buffer(open, (!appends).then_some(offset), data).await?;
        Ok(if appends { Placement::Appended { length } } else { Placement::AtOffset })
    }

    /// Also returns the call, if it had to be looked at.
    async fn is_append(
        &self,
        open: &OpenFile,
        writes: &mut Writes,
        offset: u64,
        how @ How { appends: has_flag, .. }: How,
        data: &Bytes,
    ) -> (bool, Option<Transfer>) {
        let possible_ends = self.mount.kernel.possible_sizes(open.id);
        if offset < *possible_ends.start() || (!has_flag && offset > *possible_ends.end()) {
            return (false, None);
        }
        // A look at every write at the end would make all output several times slower. So none is made for one that
        // follows bytes which have an offset and are not committed: those would cover another client's append anyway.
        let file = open.file.handle();
        let matters = if has_flag { may_be_cut(offset, how, data) } else { writes.has_used_flags };
        // A shared log's core is seldom cached, and would only show that the kernel's end is out of date.
        let is_cached = || self.mount.client.cached(&self.caller, &Read::Core { node: file }).is_some();
        if !matters
            && (!has_flag || is_cached())
            && let Ok(core) = self.mount.client.core(&self.caller, file).await
            && self.mount.files.core_with_own_writes(file.ino, core.clone()).size == offset
            && (has_flag || core.size < offset)
        {
            return (has_flag, None);
        }
        // Every new file's first write gets here, and this look needs no other thread.
        if !has_flag && self.mount.loans.as_ref().is_some_and(|loans| loans.purposes.writes_plainly(self.pid))
        {
            return (false, None);
        }
        let appends = move |flags: Option<i32>| {
            let has = |flag| flags.is_some_and(|flags| flags & flag != 0);
            (has_flag && !has(RWF_NOAPPEND)) || has(libc::RWF_APPEND)
        };
        let call = Transfer::write_of(self.pid, (open.id.0, offset), data.clone(), appends).await;
        let flags = call.as_ref().and_then(|call| call.flags);
        writes.may_hide_flag = call.is_none() && !has_flag && Transfer::is_by_ring(self.pid).await;
        writes.has_used_flags |= flags.is_some() || writes.may_hide_flag;
        (appends(flags), call)
    }

    /// For a write at the kernel's end that may or may not be an append. It is committed at once, so that no other node's append
    /// can take its place. If that has happened already it gives `Again`.
    async fn write_over_nothing(&self, open: &OpenFile, offset: u64, data: Bytes) -> Result<()> {
        // A rewrite is let past a full store.
        self.buffer(open, Some(offset), Bytes::new()).await?;
        let _turn = self.mount.kernel.turn_to_write(open.id).await;
        loop {
            let basis = self.mount.client.core(&self.caller, open.file.handle()).await?;
            // Writers of separate regions leave a hole for each other.
            if basis.size > offset
                && (basis.holes == 0
                    || open.file.read(offset, data.len()).await?.iter().any(|&byte| byte != 0))
            {
                let path = self.mount.kernel.path(open.id);
                tracing::warn!(
                    "refused a write by io_uring at the end of {path}: another node has written there"
                );
                return Err(Errno::Again);
            }
            match open.file.write_unless_changed(&self.caller, basis, offset, data.clone()).await {
                Err(Errno::Again) => {}
                written => return written,
            }
        }
    }

    async fn buffer(&self, open: &OpenFile, offset: Option<u64>, data: Bytes) -> Result<()> {
        let _turn = self.mount.kernel.turn_to_write(open.id).await;
        open.file.write_as(Some(&self.caller), offset, data).await
    }

    async fn finish_append(&self, open: &OpenFile, writes: &mut Writes) -> Result<()> {
        if let Some(unfinished) = mem::take(&mut writes.unfinished) {
            let bytes = Bytes::from(unfinished.bytes);
            let appended = match self.buffer(open, None, bytes.clone()).await {
                // Its first parts have been accepted.
                Err(Errno::NoSpace | Errno::OverQuota) => {
                    open.file.write_accepted(&self.caller, None, bytes).await
                }
                appended => appended,
            };
            writes.failure = writes.failure.or(appended.err());
        }
        writes.failure.map_or(Ok(()), Err)
    }

    /// Writes the first parts of an append whose rest will never come, as after a kill. Returns whether none wait.
    pub(super) async fn settle_appends(&self, open: &OpenFile) -> Result<bool> {
        let mut writes = open.writes.lock().await;
        if let Some(unfinished) = &writes.unfinished
            && Transfer::all_of(unfinished.pid).await.contains(&unfinished.call)
        {
            return Ok(false);
        }
        self.finish_append(open, &mut writes).await.map(|()| true)
    }

    async fn watch_unfinished(self, open: Arc<OpenFile>) {
        loop {
            tokio::time::sleep(LOOK_FOR_THE_REST_EVERY).await;
            if self.settle_appends(&open).await != Ok(false) {
                return;
            }
        }
    }
}

fn may_be_cut(offset: u64, how: How, data: &[u8]) -> bool {
    let ends_a_page = (offset + data.len() as u64).is_multiple_of(rustix::param::page_size() as u64);
    data.len() >= SHORTEST_CUT_PART || (how.is_cached && ends_a_page)
}
