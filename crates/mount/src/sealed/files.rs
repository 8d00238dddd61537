//! Opening and reading files.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use fuser::INodeNo;
use parking_lot::Mutex;
use rankfs_client::file::{Access, File};
use rankfs_proto::{Caller, Errno};

use crate::{
    kernel::SealedNode,
    serve::{Call, Result},
};

/// With more files than this being read at once, some lose their read-ahead.
const MAX_RECENT_FILES: usize = 256;

/// On a tree's own mount the kernel reads without opening. These are the files that it read last, the latest first.
#[derive(Default)]
pub struct RecentFiles(Mutex<VecDeque<(INodeNo, Arc<File>)>>);

impl RecentFiles {
    fn get(&self, id: INodeNo, open: impl FnOnce() -> Result<File>) -> Result<Arc<File>> {
        let mut files = self.0.lock();
        let known = files.iter().position(|(known, _)| *known == id).and_then(|at| files.remove(at));
        let file = known.map_or_else(|| open().map(Arc::new), |(_, file)| Ok(file))?;
        files.push_front((id, file.clone()));
        files.truncate(MAX_RECENT_FILES);
        Ok(file)
    }
}

impl Call {
    pub fn open_sealed(&self, node: &SealedNode, access: Access) -> Result<File> {
        node.tree.check_not_lost()?;
        self.restore_token(node);
        self.mount.files.open_sealed(&self.caller, &node.attr, access)
    }

    /// The kernel has checked the reader's permission.
    pub async fn read_unopened(self, id: INodeNo, offset: u64, length: u32) -> Result<Bytes> {
        let node = self.mount.kernel.sealed(id).ok_or(Errno::Stale)?;
        node.tree.check_not_lost()?;
        self.restore_token(&node);
        let open =
            || self.mount.files.open_sealed(&Caller::root(), &node.attr, Access::from_flags(libc::O_RDONLY));
        let file = self.mount.sealed.recent_files.get(id, open)?;
        self.read_into_cache(id, &file, offset, length).await
    }
}
