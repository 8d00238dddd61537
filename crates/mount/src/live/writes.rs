//! A program's own writes: whether each is an append, and keeping an append's parts together.
//!
//! A request has only the descriptor's flags, and the offset at which the kernel believes that the file ends. It lacks
//! `RWF_APPEND` and `RWF_NOAPPEND`, and the kernel cuts a call at 256 pages or buffers with no sign of that. So where
//! any of this could matter, the mount looks at the [call itself](Transfer).
//!
//! A write is plain only if its call is seen to be. Any other at the kernel's end, such as io_uring's, is carried out only where
//! an append and a plain write come to the same, and is otherwise refused. Nor need a `close` follow such a write, since the
//! kernel tells of none for a ring's own descriptors. So it is committed before it is answered, unless one is sure to come.

use std::{mem, sync::Arc, time::Duration};

use bytes::Bytes;
use rankfs_client::{Read, Value};
use rankfs_proto::{Caller, Errno};

use super::{OpenFile, contents::How};
use crate::{
    callers::{self, SystemCall, Transfer, Unknown, kills::Fate},
    kernel_cache::Placement,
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
    unfinished: Option<Unfinished>,
    /// Parts that were acknowledged could not be written after all.
    failure: Option<Errno>,
}

impl Writes {
    pub fn is_within_an_append(&self) -> bool {
        self.unfinished.is_some()
    }

    /// All that there is between two calls.
    pub fn failure(&self) -> Option<Errno> {
        let Writes { failure, unfinished: _ } = *self;
        failure
    }

    pub fn after(failure: Option<Errno>) -> Writes {
        Writes { unfinished: None, failure }
    }
}

/// The first parts of an append.
struct Unfinished {
    pid: u32,
    /// The append is its own, whoever comes to finish it.
    writer: Caller,
    /// It must be safe when it returns.
    syncs: bool,
    call: Transfer,
    bytes: Vec<u8>,
    /// The offset that the kernel will give the next part.
    next: u64,
}

/// Where a write belongs.
enum Intent {
    AtOffset,
    /// The same, if the `close` that is to commit it has not come by the time that it is buffered.
    AtOffsetBeforeClose,
    /// The same, but no `close` may come to commit it.
    AtOffsetWithoutClose,
    /// With its call, if that has been looked for and found.
    Append(Option<Transfer>),
    /// It is at the kernel's end, and its flags are unknown.
    Either,
}

impl Call {
    /// Says whether it was an append, or a part of one.
    pub(super) async fn write_for_program(
        &self,
        open: &Arc<OpenFile>,
        offset: u64,
        how: How,
        data: Bytes,
    ) -> Result<bool> {
        self.mount.kernel.use_look_for_capabilities(open.id, self.pid);
        let mut has_appended = false;
        let taking = async {
            let placed = self.take_part(open, offset, how, data.clone()).await;
            placed.inspect(|placement| has_appended = !matches!(placement, Placement::AtOffset))
        };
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
        Ok(has_appended)
    }

    async fn take_part(&self, open: &Arc<OpenFile>, offset: u64, how: How, data: Bytes) -> Result<Placement> {
        let (length, end) = (data.len() as u64, offset + data.len() as u64);
        let caller = (self.pid, self.mount.kernel.device());
        let largest_size = |ino| self.mount.kernel.largest_size(rankfs_fuse::INodeNo(ino));
        let mut writes = open.writes.lock().await;
        if let Some(unfinished) = &mut writes.unfinished
            && (unfinished.pid, unfinished.next) == (self.pid, offset)
        {
            unfinished.bytes.extend(&data);
            unfinished.next = end;
            let length = unfinished.bytes.len();
            if unfinished.call.goes_on(caller, largest_size, length, end).await {
                return Ok(Placement::Kept);
            }
            self.finish_append(open, &mut writes).await?;
            return Ok(Placement::Appended { length: length as u64 });
        }
        self.end_short_append(open, &mut writes).await?;
        let intent = self.intent(open, offset, how, &data).await;
        match &intent {
            Intent::Append(None) if may_be_cut(offset, how, &data) => {
                self.pages(open.id).guard_append().await?
            }
            Intent::Append(Some(call))
                if call.length() <= LONGEST_WHOLE_APPEND
                    && call.goes_on(caller, largest_size, data.len(), end).await =>
            {
                // If the whole would be refused, this part must be.
                self.buffer(open, None, Bytes::new()).await?;
                writes.unfinished = Some(Unfinished {
                    pid: self.pid,
                    writer: self.caller.clone(),
                    syncs: how.syncs || self.mount.client.is_synchronous(),
                    call: call.clone(),
                    bytes: data.to_vec(),
                    next: end,
                });
                tokio::spawn(self.clone().watch_unfinished(open.clone()));
                return Ok(Placement::Kept);
            }
            _ => {}
        }
        drop(writes);
        match intent {
            Intent::Append(_) => {
                return self.buffer(open, None, data).await.map(|()| Placement::Appended { length });
            }
            Intent::Either => self.write_over_nothing(open, offset, data).await?,
            Intent::AtOffset => self.buffer(open, Some(offset), data).await?,
            Intent::AtOffsetBeforeClose | Intent::AtOffsetWithoutClose => {
                self.buffer(open, Some(offset), data).await?;
                if matches!(intent, Intent::AtOffsetWithoutClose) || !open.awaits_a_close() {
                    open.file.flush_or_hold(self.caller.process).await?;
                }
            }
        }
        Ok(Placement::AtOffset)
    }

    async fn intent(&self, open: &OpenFile, offset: u64, how: How, data: &Bytes) -> Intent {
        let (has_flag, ends) = (how.appends, self.mount.kernel.possible_sizes(open.id));
        let may_be_at_the_end = offset >= *ends.start() && (has_flag || offset <= *ends.end());
        if !may_be_at_the_end && !has_flag && open.awaits_a_close() {
            return Intent::AtOffsetBeforeClose;
        }
        if has_flag {
            if !may_be_cut(offset, how, data) && self.is_known_to_end_at(open, offset) {
                return Intent::Append(None);
            }
        } else if self.is_surely_plain(how).await {
            return Intent::AtOffset;
        }
        let appends = move |flags: Option<i32>| {
            let has = |flag| flags.is_some_and(|flags| flags & flag != 0);
            (has_flag && !has(RWF_NOAPPEND)) || has(libc::RWF_APPEND)
        };
        match Transfer::write_of(self.pid, (open.id.0, offset), data.clone(), how.is_direct, appends).await {
            Ok(call) if appends(call.flags) => Intent::Append(Some(call)),
            Ok(_) => Intent::AtOffset,
            Err(_) if !may_be_at_the_end => Intent::AtOffsetWithoutClose,
            Err(_) if has_flag => Intent::Append(None),
            Err(_) if self.is_surely_before_the_end(open, offset).await => Intent::AtOffsetWithoutClose,
            Err(_) => Intent::Either,
        }
    }

    /// A late answer to a `stat` widens the sizes that the kernel may have, though it discards that.
    async fn is_surely_before_the_end(&self, open: &OpenFile, offset: u64) -> bool {
        let core = self.mount.client.core(&self.caller, open.file.handle());
        offset < open.file.kept_length(0)
            && core.await.is_ok_and(|core| offset < open.file.kept_length(core.version))
    }

    /// Then `RWF_NOAPPEND` would make no difference. A shared log's core is seldom cached, and would only show that the
    /// kernel's end is out of date.
    fn is_known_to_end_at(&self, open: &OpenFile, offset: u64) -> bool {
        let node = open.file.handle();
        matches!(self.mount.client.cached(&self.caller, &Read::Core { node }), Some(Ok(Value::Core(core)))
            if self.mount.files.core_with_own_writes(node.ino, core.clone()).size == offset)
    }

    /// Every write that lengthens a file gets here, and this look mostly needs no other thread.
    async fn is_surely_plain(&self, how: How) -> bool {
        let (pid, call) = (self.pid, SystemCall::of_writer(self.pid).await);
        if call.is_ok_and(|call| call.writes_plainly()) {
            // With `O_DIRECT`, the request may be a ring's all the same.
            return !how.is_direct;
        }
        // The call of a program of 32 bits is unknown, but no call with flags goes through this function.
        if call.is_err() && callers::waits_in(pid, " vfs_write+").await == Ok(true) {
            return true;
        }
        callers::aside(move || callers::writes_for_the_kernel(pid)).await == Ok(true)
    }

    /// Whether a [refused](Self::write_over_nothing) write should give EINTR, after which most programs repeat it by themselves.
    /// Those that write asynchronously look for EAGAIN.
    pub(super) async fn repeats_after_eintr(&self, how: How) -> bool {
        let pid = self.pid;
        !how.is_direct && callers::aside(move || callers::is_a_ring_worker(pid)).await != Ok(true)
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
            if open.file.has_data_in(offset..offset + data.len() as u64, &basis).await? {
                let path = self.mount.kernel.path(open.id);
                tracing::warn!(
                    "refused a write at the end of {path}, which may be an append: another node has written there"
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

    /// Its first parts have been answered, so it can no longer be refused. If the store is full it is held like any accepted
    /// write, and the next one gives the error. Only a synchronous one waits for room, since the file's `rm` waits behind that.
    async fn finish_append(&self, open: &OpenFile, writes: &mut Writes) -> Result<()> {
        if let Some(Unfinished { writer, syncs, bytes, .. }) = mem::take(&mut writes.unfinished) {
            let (_turn, bytes) = (self.mount.kernel.turn_to_write(open.id).await, Bytes::from(bytes));
            let appended = match open.file.append_as(&writer, bytes.clone(), syncs).await {
                Err(Errno::NoSpace | Errno::OverQuota) if !syncs => {
                    open.file.write_accepted(&writer, None, bytes).await
                }
                appended => appended.map(drop),
            };
            writes.failure = writes.failure.or(appended.err());
        }
        writes.failure.map_or(Ok(()), Err)
    }

    /// For the first parts of an append whose rest will never come. Its thread has either had a short count for them, or was ended
    /// in the middle of its call, which then leaves nothing.
    async fn end_short_append(&self, open: &OpenFile, writes: &mut Writes) -> Result<()> {
        if let Some(unfinished) = &writes.unfinished
            && self
                .mount
                .kills
                .fate(unfinished.pid)
                .await
                .is_ok_and(|it| it.is_dying() || it == Fate::HasGone)
        {
            writes.unfinished = None;
        }
        self.finish_append(open, writes).await
    }

    /// Ends an append whose thread has left its call. Returns whether none waits.
    pub(super) async fn settle_appends(&self, open: &OpenFile) -> Result<bool> {
        let mut writes = open.writes.lock().await;
        if let Some(unfinished) = &writes.unfinished
            && Transfer::all_of(unfinished.pid)
                .await
                .map_or_else(|why| why == Unknown::Failed, |calls| calls.contains(&unfinished.call))
        {
            return Ok(false);
        }
        self.end_short_append(open, &mut writes).await.map(|()| true)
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
