//! When a file counts as read, for its time of access.
//!
//! The mount sees a read only if the kernel lacks its pages. So an opening of a file with no pages counts at its first
//! read. If the time of access is due to move, pages that nobody here has read lately are dropped for that purpose.
//! So are those that it writes before its first read. Those of a file that is in use must stay, and there the `open`
//! itself counts.

use rankfs_client::file::{Access, File};
use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Attr, Counts, Timestamp,
    atime::{A_DAY, ReadNote},
};

use super::OpenFile;
use crate::serve::{Call, Shared};

impl Call {
    pub(super) async fn moves_atime(&self, flags: i32) -> bool {
        Access::from_flags(flags).read && self.mount.atimes.files && !self.has_asked_for_noatime(flags).await
    }

    /// An overlay adds that flag to all its openings.
    pub(super) async fn has_asked_for_noatime(&self, flags: i32) -> bool {
        flags & libc::O_NOATIME != 0 && !self.may_be_under_an_overlay().await
    }

    /// For an opening whose reads are to count. Says whether the file's pages must be dropped.
    pub(super) async fn watch_for_reads(&self, id: INodeNo, file: &File) -> bool {
        let Shared { kernel, client, .. } = &*self.mount;
        file.await_first_read();
        if !kernel.may_have_pages(id) || kernel.has_readers(id) {
            return false;
        }
        let mut counts = file.cached_counts();
        // Those of a file with several names could cost a request at every `open`.
        if counts.is_none() && kernel.last_counts(id).links <= 1 {
            counts = client.getattr(&self.caller, file.handle()).await.ok().map(|attr| attr.counts);
        }
        let read = ReadNote::new(file.handle().ino, client.wall_time(), None);
        !is_recent(kernel.last_read(id), counts, read.at) && counts.is_none_or(|counts| read.is_due(&counts))
    }

    /// For the same opening, once any pages that had to go have gone.
    pub(super) async fn count_unseen_reads(&self, open: &OpenFile) {
        if self.mount.kernel.may_have_pages(open.id) {
            open.file.note_opened_to_read(self.pid);
            self.mount.kernel.set_last_read(open.id, Some(self.mount.client.wall_time()));
            self.await_urgent_note(open).await;
        }
    }

    pub(super) async fn note_read(&self, open: &OpenFile) {
        if open.file.note_first_read() {
            self.mount.kernel.set_last_read(open.id, Some(self.mount.client.wall_time()));
        }
        self.await_urgent_note(open).await;
    }

    /// Of an empty file, a `read` asks only for the size.
    pub(super) async fn note_size_asked(&self, open: &OpenFile, attr: &Attr) {
        if attr.core.size == 0 {
            self.note_read(open).await;
        }
    }

    async fn await_urgent_note(&self, open: &OpenFile) {
        let last_seen = || Some(self.mount.kernel.last_counts(open.id));
        self.mount.files.await_urgent_note(open.file.handle(), last_seen).await;
    }
}

/// Whether this node's last read was within a day, and no other node has since set the time back by more than that.
fn is_recent(last_read: Option<Timestamp>, counts: Option<Counts>, now: Timestamp) -> bool {
    let are_close = |early: Timestamp, late: Timestamp| late.seconds.saturating_sub(early.seconds) <= A_DAY;
    last_read.is_some_and(|read| are_close(read, now) && counts.is_none_or(|it| are_close(it.atime, read)))
}
