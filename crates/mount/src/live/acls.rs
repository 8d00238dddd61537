//! Access control lists. The kernel asks for one as an extended attribute, in the same words for a program as for a
//! check of its own.
//!
//! A kernel that checks permissions drops its copy of the list whenever it asks for the inode's attributes. So each
//! check of a caller who is not the owner costs a second trip, even if there is no list (journal 187). That trip must
//! cost nothing more: it takes the list from the inode's core, which the first trip has just had from the cache, or
//! from a shadow.

use rankfs_fuse::{INodeNo, ReplyXattr};
use rankfs_proto::{
    Core, Errno,
    access::{EXECUTE, READ, WRITE},
    acl::Which,
};

use super::{Xattr, checks::CHECK};
use crate::{
    callers,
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

    /// For a request for attributes. With `noacl` the kernel judges by the mode alone, and for a pipe, a socket, a watch,
    /// `access` and `chdir` nobody judges after it. It does not say what it is checking for. So a caller to whom the mode
    /// gives more than the list does fails every check.
    pub async fn check_mode_is_not_wider(&self, core: &Core) -> Result<()> {
        if !self.mount.hides_acl_from_kernel(core) || self.caller.owns(core) {
            return Ok(());
        }
        let mut call = self.clone();
        call.learn_groups();
        let (caller, group_bits) = (&call.caller, core.mode >> 3);
        let by_mode = match (caller.in_group(core.gid), caller.has_unknown_groups()) {
            (true, _) => group_bits,
            (false, true) => group_bits | core.mode,
            (false, false) => core.mode,
        };
        if caller.may(by_mode & (READ | WRITE | EXECUTE), core).is_ok() {
            return Ok(());
        }
        let is_only_a_stat = callers::stack(self.pid).await.is_some_and(|stack| !stack.is_in_any(&[CHECK]));
        if is_only_a_stat { Ok(()) } else { Err(Errno::Denied) }
    }
}

impl Shared {
    /// Whether the kernel knows nothing of a list that this inode may have.
    pub fn hides_acl_from_kernel(&self, core: &Core) -> bool {
        !self.kernel_checks_acls && !core.acls.is_empty()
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
