//! Set-id bits that the rank would spare, though Linux clears them.
//!
//! The rank clears them when anybody but root changes a file's bytes. Linux goes by `CAP_FSETID` instead. So root's
//! capabilities are looked at, if the file has such a bit.

use rankfs_fuse::INodeNo;
use rankfs_proto::{
    Kind,
    attr::{SET_GID, SET_UID},
    ops::SetAttr,
};

use crate::{
    callers,
    kernel_cache::names::groupless::can_do_without_group,
    serve::{Call, Result},
};

const GROUP_MAY_RUN: u16 = 0o010;

impl Call {
    /// The kernel takes that bit from a new mode unless the caller is privileged or in the group, which may have been
    /// [hidden](crate::kernel_cache::names::groupless) from it.
    pub(super) async fn restore_set_gid(&self, id: INodeNo, set: &mut SetAttr) {
        if let Some(mode) = set.mode.as_mut().filter(|mode| **mode & SET_GID == 0 && self.caller.is_root())
            && let Some(core) = self.mount.kernel.last_core(id).filter(can_do_without_group)
            && callers::mode_asked_for(self.pid).await == Some(*mode | SET_GID)
            && self.thread().is_some_and(|thread| thread.user.in_group(core.gid))
        {
            *mode |= SET_GID;
        }
    }

    pub(super) async fn clear_set_id_before_setattr(&self, id: INodeNo, set: &SetAttr) -> Result<()> {
        let sets_nothing = SetAttr { opened: false, ..*set } == SetAttr::default();
        if sets_nothing || set.size.is_some() { self.clear_set_id_before_write(id).await } else { Ok(()) }
    }

    pub(super) async fn clear_set_id_before_write(&self, id: INodeNo) -> Result<()> {
        let is_spared = self.caller.is_root() && !self.mount.is_root_squashed && self.seems_set_id(id);
        if is_spared { Box::pin(self.clear_set_id(id)).await } else { Ok(()) }
    }

    fn seems_set_id(&self, id: INodeNo) -> bool {
        self.mount.kernel.last_core(id).is_some_and(|core| core.mode & (SET_UID | SET_GID) != 0)
    }

    /// A thread that cannot be seen has no right to keep them.
    async fn clear_set_id(&self, id: INodeNo) -> Result<()> {
        let thread = self.thread();
        if thread.as_ref().is_some_and(|thread| thread.has_fsetid && !thread.is_in_a_container) {
            return Ok(());
        }
        let node = self.handle(id)?;
        let core = self.mount.client.core(&self.caller, node).await?;
        let is_member = thread.is_some_and(|thread| thread.user.in_group(core.gid));
        let doomed = if is_member && core.mode & GROUP_MAY_RUN == 0 { SET_UID } else { SET_UID | SET_GID };
        if core.kind == Kind::File && core.mode & doomed != 0 {
            self.mount.files.setattr(&self.caller, node, SetAttr::clearing(doomed)).await?;
        }
        Ok(())
    }
}
