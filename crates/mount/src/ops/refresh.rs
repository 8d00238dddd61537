//! Renewing what the kernel has of a file, so that whoever opens or locks it reads what other clients wrote.

use rankfs_proto::{Core, Errno};

use super::OpenFile;
use crate::{
    pages::Version,
    serve::{Call, Result},
    sizes,
};

impl Call {
    /// For a lock. At an `open`, the kernel drops old pages by itself.
    pub(super) async fn refresh(&self, open: &OpenFile) -> Result<()> {
        let _turn = self.mount.inodes.turn_to_refresh(open.id).await;
        let losses = self.mount.files.losses();
        let core = self.mount.client.core(&self.caller, open.file.handle()).await?;
        self.drop_old_pages(open, Version { losses, file: core.version }).await?;
        self.refresh_size(open, core).await;
        Ok(())
    }

    async fn drop_old_pages(&self, open: &OpenFile, version: Version) -> Result<()> {
        let id = open.id;
        if !self.mount.inodes.pages(id, |pages| pages.are_of(version))
            && let Some(notifier) = self.mount.notifier.get().cloned()
        {
            // It waits for reads of those pages, which this runtime must answer.
            let dropped = tokio::task::spawn_blocking(move || notifier.inval_inode(id, 0, 0)).await;
            dropped.ok().and_then(|dropped| dropped.ok()).ok_or(Errno::Io)?;
            self.mount.inodes.pages(id, |pages| pages.note_none_before(version));
        }
        Ok(())
    }

    pub(super) fn kernel_has_size(&self, open: &OpenFile, core: Core) -> bool {
        let now = self.size_with_own_writes(open, core);
        self.mount.inodes.size(open.id, |size| size.is(now))
    }

    fn size_with_own_writes(&self, open: &OpenFile, core: Core) -> u64 {
        self.mount.files.core_with_own_writes(open.file.handle().ino, core).size
    }

    /// The caller has the file's turn.
    pub(super) async fn refresh_size(&self, open: &OpenFile, core: Core) {
        // A write may outdate this at once. That costs a second seek at worst, since the seeker's answers must agree.
        let expected = self.size_with_own_writes(open, core);
        if self.mount.inodes.size(open.id, |size| size.is(expected)) {
            return;
        }
        self.mount.inodes.size(open.id, |size| size.begin_seek(expected));
        let sought = sizes::run_seeker(&self.mount.mount_point, open.id).await;
        self.mount.inodes.size(open.id, |size| size.end_seek(sought.is_ok()));
        if let Err(error) = sought {
            tracing::warn!(
                "the kernel may keep a file's old size while it is written here. Has the mount been moved? {error}"
            );
        }
    }
}
