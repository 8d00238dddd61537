//! Who answers for a mapping's stores while they are held, for a full store or a fault.
//!
//! A write-back must not fail for that. Its error may reach nobody, and the kernel would then leave out the flush of the next
//! close, which is what keeps an exit waiting. So it succeeds, and leaves the stores to the `msync` or the close that follows.
//! But a mapping can outlast its descriptor, and then nothing need follow. So after any close, the write-back itself waits.

use std::{sync::Arc, time::Duration};

use rankfs_fuse::INodeNo;

use super::{OpenFile, open_files::Group};
use crate::{
    callers,
    serve::{Call, Result},
};

const LOOK_FOR_AN_MSYNC_EVERY: Duration = Duration::from_secs(1);

impl Call {
    /// For a write-back whose stores are in the file's backlog, and have been refused.
    pub(super) async fn leave_or_await_held_stores(&self, open: Arc<OpenFile>) -> Result<()> {
        let mappers = self.mount.open_files.all_in(Group::Mappers(open.id.0));
        if mappers.into_iter().any(|it| !it.locking.closers.lock().is_empty()) {
            tokio::select! {
                _ = open.file.await_held() => {}
                () = self.until_opener_hears(&open) => {}
            }
        }
        open.file.flush_or_hold(None).await
    }

    /// Returns once it is in an `msync`, or is failing for lack of room. Its script may be about to make some.
    async fn until_opener_hears(&self, open: &OpenFile) {
        let thread = open.locking.opener_thread;
        let opener = self.mount.jobs.process(thread, open.locking.opener_uid).id();
        while !callers::is_in_call(thread, libc::SYS_msync).await
            && !self.fails_for_room(thread, opener).await
        {
            tokio::time::sleep(LOOK_FOR_AN_MSYNC_EVERY).await;
        }
    }

    /// Whether the thread's process is exiting, and so telling its script, after ENOSPC. Neither sign is enough alone: one
    /// program shrugs off a log that it cannot write, and another answers by its status.
    pub(super) async fn fails_for_room(&self, thread: u32, process: Option<u32>) -> bool {
        process.is_some_and(|it| self.mount.client.has_told_of_full_store(it))
            && callers::exits_in_failure(thread).await
    }

    /// For an unlock that has had the file written back. The next owner must find those stores.
    pub(super) async fn hand_over_stores(&self, id: INodeNo) -> Result<()> {
        let Ok(file) = self.mount.kernel.handle(id) else { return Ok(()) };
        self.mount.files.hand_over(file.ino, self.process().id()).await;
        self.mount.files.commit(file.ino).await
    }
}
