//! Making `syncfs` fail for every caller once the mount has stopped or died, on a kernel that does not pass that call on.
//!
//! An error of the [tripwire](super::tripwire) reaches only one caller. But a failed write-back of one of the mount's own
//! pages is told to each descriptor, as on a local disk. So the helper dirties a page of a file that exists only here, and the
//! mount leaves its write unanswered. It fails that write when it has lost something, and so does the kernel if it dies.
//!
//! The kernel sends a copy of such a page, and waits for it nowhere. One that does wait, as 6.16 and 6.17 do, has no canary,
//! and its mount must have nothing to save at any time.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use futures::TryFutureExt;
use parking_lot::Mutex;
use rankfs_fuse::{Errno, FileAttr, FileType, Generation, INodeNo, ReplyEntry, ReplyWrite};

use crate::{kernel_cache::DROPS_WAIT_FOR_WRITE_BACKS, serve::Shared};

pub use crate::helper::{CANARY, CANARY_CONTENTS as CONTENTS, TWIN};

/// For a vendor's kernel that waits although its release says otherwise. It is long, since a node that is merely busy
/// would be left with a slow mount for good.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Canary {
    write: Mutex<Option<ReplyWrite>>,
    has_arrived: tokio::sync::Notify,
}

/// Of a file that only root's mount uses.
#[rustfmt::skip]
pub(super) fn attributes(ino: INodeNo, size: usize) -> FileAttr {
    let time = UNIX_EPOCH;
    FileAttr {
        ino, size: size as u64, blocks: 0, atime: time, mtime: time, ctime: time,
        kind: FileType::RegularFile, perm: 0o600, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0,
    }
}

pub(super) const FOR_EVER: Duration = Duration::from_secs(u32::MAX as u64);

impl Canary {
    pub fn answer_lookup(id: INodeNo, reply: ReplyEntry) {
        reply.entry(&FOR_EVER, &attributes(id, CONTENTS.len()), Generation(0));
    }

    /// The write that is being left unanswered.
    pub fn request(&self) -> Option<rankfs_fuse::RequestId> {
        self.write.lock().as_ref().map(ReplyWrite::request)
    }

    pub fn hold(&self, write: ReplyWrite) {
        *self.write.lock() = Some(write);
        self.has_arrived.notify_one();
    }
}

impl Shared {
    /// Returns why it cannot be done.
    pub async fn place_canary(&self) -> Result<(), String> {
        let untold = |why: &str| Err(format!("this kernel would not tell `syncfs` of a loss: {why}"));
        if *DROPS_WAIT_FOR_WRITE_BACKS {
            return untold("use Linux 6.18 or later");
        }
        let is_awaited = async {
            self.canary.has_arrived.notified().await;
            tokio::time::sleep(PATIENCE).await;
        };
        let why = tokio::select! {
            placed = self.kernel.dirty_canary().and_then(|()| self.kernel.try_syncfs()) => match placed {
                Ok(()) => return Ok(()),
                Err(error) => error.to_string(),
            },
            () = is_awaited => format!("a trial of that call did not end in {PATIENCE:?}"),
        };
        if let Some(write) = self.canary.write.lock().take() {
            write.written(CONTENTS.len() as u32);
        }
        untold(&why)
    }

    /// The next `syncfs` to end through each descriptor fails.
    pub(super) fn fail_canary(self: Arc<Shared>) {
        let Some(write) = self.canary.write.lock().take() else { return };
        write.error(Errno::EIO);
        tokio::spawn(async move {
            if self.kernel.dirty_canary().await.is_err() {
                self.client.make_synchronous();
            }
        });
    }
}
