//! Showing holes. The client knows of all that was written, except what was stored through a mapping and is still only in the
//! kernel's pages.

use rankfs_fuse::{FileHandle, INodeNo, Whence};
use rankfs_proto::Attr;

use crate::serve::{Call, Result};

impl Call {
    pub async fn seek(self, file: FileHandle, offset: u64, whence: Whence) -> Result<Option<u64>> {
        let open = self.mount.open_files.get(file)?;
        self.mount.kernel.write_back(open.id).await?;
        open.file.seek(crate::convert::region(whence), offset).await
    }

    /// For a `stat`, which does not wait for a write-back.
    pub(super) fn with_mapped_stores(&self, id: INodeNo, mut attr: Attr) -> Attr {
        if attr.core.holes > 0 && self.mount.kernel.may_have_stores(id) {
            attr.core.holes = 0;
        }
        attr
    }
}
