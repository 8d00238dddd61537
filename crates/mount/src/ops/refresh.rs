//! Renewing what the kernel has of a file, so that whoever opens or locks it reads what other clients wrote.

use rankfs_proto::{Core, Handle};

use super::OpenFile;
use crate::{
    kernel::Version,
    serve::{Call, Result},
};

impl Call {
    /// For a lock.
    pub(super) async fn refresh(&self, open: &OpenFile) -> Result<()> {
        let kernel = &self.mount.kernel;
        let _turn = kernel.turn_to_renew(open.id).await;
        let losses = self.mount.files.losses();
        let core = self.mount.client.core(&self.caller, open.file.handle()).await?;
        kernel.drop_pages_before(open.id, Version { losses, file: core.version }).await?;
        kernel.renew_size(open.id, self.size_with_own_writes(open, core)).await;
        Ok(())
    }

    /// For an `open`, at which the kernel drops old pages by itself.
    pub(super) async fn refresh_size(&self, open: &OpenFile, core: Core) {
        let kernel = &self.mount.kernel;
        if !kernel.has_size(open.id, self.size_with_own_writes(open, core)) {
            let _turn = kernel.turn_to_renew(open.id).await;
            kernel.renew_size(open.id, self.size_with_own_writes(open, core)).await;
        }
    }

    /// For an append, and for its commit. Asynchronous reads end at the kernel's size, with no request, and that
    /// counts our appends but not those that others have put before them.
    pub(super) async fn follow_appends(&self, open: &OpenFile, kernels_size: Option<u64>) {
        let kernel = &self.mount.kernel;
        if kernel.has_readers(open.id)
            && let Ok(core) = self.core_with_own_writes(open.file.handle()).await
            && kernels_size.map_or(!kernel.has_size(open.id, core.size), |size| size < core.size)
        {
            kernel.correct_size(open.id).await;
        }
    }

    pub(super) async fn core_with_own_writes(&self, file: Handle) -> Result<Core> {
        Ok(self.mount.files.core_with_own_writes(file.ino, self.mount.client.core(&self.caller, file).await?))
    }

    fn size_with_own_writes(&self, open: &OpenFile, core: Core) -> u64 {
        self.mount.files.core_with_own_writes(open.file.handle().ino, core).size
    }
}
