//! Access control lists. The kernel asks for one as an extended attribute, in the same words for a program as for a
//! check of its own.
//!
//! A kernel that is told of lists drops its copy of one whenever it asks for the inode's attributes. So each
//! check of a caller who is not the owner costs a second trip, even if there is no list (journal 187). That trip must
//! cost nothing more: it takes the list from the inode's core, which the first trip has just had from the cache, or
//! from a shadow. Where it can, the mount does without that trip, and [judges](super::judging) in the kernel's place.

use rankfs_fuse::{INodeNo, ReplyXattr};
use rankfs_proto::{Errno, acl::Which};

use super::Xattr;
use crate::{
    fuse::answer::Answer,
    kernel_cache::HELPER_DIRECTORY,
    serve::{Call, Result, Shared},
};

/// None is no failure of the caller's call, which goes on after a check. So nothing takes note of it as one.
pub struct MaybeAcl(pub Option<Xattr>);

impl Call {
    pub async fn get_acl(self, id: INodeNo, which: Which, room: u32) -> Result<MaybeAcl> {
        let Shared { client, kernel, .. } = &*self.mount;
        let sealed = kernel.sealed(id);
        if self.mount.kernel_checks_acls && sealed.is_none() {
            // A list needs a notice, which would undo its errand. The kernel keeps no error, and goes on to its capabilities.
            if kernel.is_keeping_mode_by(id, self.pid) {
                return Err(Errno::Denied);
            }
            kernel.forbid_keeping_acl(id, self.pid).await;
        }
        let core = match sealed {
            _ if id == HELPER_DIRECTORY => return Ok(MaybeAcl(None)),
            Some(node) => node.attr.core.clone(),
            None if self.recall().is_some() => kernel.last_core(id).ok_or(Errno::Stale)?,
            None => match client.core(&self.caller, self.handle(id)?).await.map_err(Errno::from) {
                // The check began with a request for the attributes. If that let a purged inode pass, so must this.
                Err(Errno::Stale) if client.snapshot().is_none() => {
                    kernel.last_core(id).ok_or(Errno::Stale)?
                }
                core => core?,
            },
        };
        Ok(MaybeAcl(core.acl(which).map(|list| Xattr { bytes: list.encode(), room })))
    }
}

impl Answer<MaybeAcl> for ReplyXattr {
    fn answer(self, mount: &Shared, MaybeAcl(list): MaybeAcl) {
        match list {
            Some(list) => self.answer(mount, list),
            None => self.error(rankfs_fuse::Errno::ENODATA),
        }
    }
}
