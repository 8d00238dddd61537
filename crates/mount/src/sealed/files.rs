//! Opening files. Even a tree's own mount hears of each opening, since an `flock` must end with it.

use rankfs_client::file::{Access, File};
use rankfs_proto::Caller;

use crate::{
    kernel_cache::SealedNode,
    serve::{Call, Result},
};

impl Call {
    pub fn open_sealed(&self, node: &SealedNode, access: Access) -> Result<File> {
        node.tree.check_not_lost()?;
        self.restore_token(node);
        let caller = if self.mount.sealed.kernel_decides { &Caller::root() } else { &self.caller };
        self.mount.files.open_sealed(caller, &node.attr, access)
    }
}
