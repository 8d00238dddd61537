//! Set-id bits that the rank would spare, though Linux clears them.
//!
//! The rank clears them when anybody but root changes a file's bytes. Linux goes by `CAP_FSETID` instead, and an overlay makes
//! every user's change as its mounter. So the thread's own capabilities are looked at, if the file has such a bit.
//!
//! An overlay also runs programs by its own copy of the mode. Before a write it sends a `setattr` that sets nothing, and it
//! copies the answer. So the bits must have gone by then.

use std::sync::atomic::Ordering::Relaxed;

use fuser::INodeNo;
use rankfs_client::file::CAPABILITIES;
use rankfs_proto::{
    Attr, Errno, Handle, Kind, Name,
    attr::{SET_GID, SET_UID},
    ops::{SetAttr, XattrMode},
};

use crate::{
    callers,
    serve::{Call, Result},
};

const GROUP_MAY_RUN: u16 = 0o010;

impl Call {
    pub(super) async fn clear_set_id_before_setattr(&mut self, id: INodeNo, set: &SetAttr) -> Result<()> {
        let sets_nothing = SetAttr { opened: false, ..*set } == SetAttr::default();
        if sets_nothing && self.seems_set_id(id) && self.is_under_a_writable_overlay().await {
            Box::pin(self.clear_set_id(id)).await
        } else if sets_nothing || set.size.is_some() {
            self.clear_set_id_before_write(id).await
        } else {
            Ok(())
        }
    }

    pub(super) async fn clear_set_id_before_write(&mut self, id: INodeNo) -> Result<()> {
        if !self.caller.is_root() && self.seems_set_id(id) && self.is_under_a_writable_overlay().await {
            self.adopt_threads_membership(id);
        }
        let is_spared = self.caller.is_root() && !self.mount.is_root_squashed && self.seems_set_id(id);
        if is_spared { Box::pin(self.clear_set_id(id)).await } else { Ok(()) }
    }

    /// The rank spares a member's set-gid bit, and would judge by an overlay's mounter.
    fn adopt_threads_membership(&mut self, id: INodeNo) {
        if let (Some(core), Some(thread)) = (self.mount.kernel.last_core(id), self.thread())
            && thread.user.in_group(core.gid)
        {
            self.caller.gid = core.gid;
        }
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
        // With `metacopy`, a copy has its mode before it gets its bytes.
        if self.mount.has_made_a_whiteout.load(Relaxed)
            && callers::stack(self.pid).await.is_some_and(|it| it.copies_up())
        {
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

    /// For a list that a thread has set in an overlay. Only a member of the group keeps the set-gid bit through that.
    pub async fn clear_set_gid_after_list(&self, id: INodeNo) -> Result<()> {
        let node = self.handle(id)?;
        let core = self.mount.client.core(&self.caller, node).await?;
        let keeps_it = || self.thread().is_some_and(|it| it.has_fsetid || it.user.in_group(core.gid));
        if core.mode & SET_GID != 0 && !keeps_it() {
            self.mount.files.setattr(&self.caller, node, SetAttr::clearing(SET_GID)).await?;
        }
        Ok(())
    }

    /// An overlay gives its copy of a lower file the size and the owner last, and does not mean to clear anything by that.
    pub(super) async fn setattr_sparing_copies(&self, id: INodeNo, set: SetAttr) -> Result<Attr> {
        let node = self.handle(id)?;
        if (set.uid.is_some() || set.size.is_some())
            && self.mount.has_made_a_whiteout.load(Relaxed)
            && self.mount.kernel.last_core(id).is_some_and(|core| core.kind == Kind::File)
            && callers::stack(self.pid).await.is_some_and(|stack| stack.copies_up())
        {
            return Box::pin(self.change_copy(node, set)).await;
        }
        self.mount.files.setattr(&self.caller, node, set).await
    }

    /// Nobody else can reach the copy yet.
    async fn change_copy(&self, copy: Handle, set: SetAttr) -> Result<Attr> {
        let (files, caller) = (&self.mount.files, &self.caller);
        let mode = self.mount.client.core(caller, copy).await?.mode;
        let capabilities = match files.getxattr(caller, copy, &Name::new(CAPABILITIES)).await {
            Err(Errno::NoAttribute) => None,
            found => Some(found?),
        };
        let attr = files.setattr(caller, copy, set).await?;
        if capabilities.is_some() {
            files.setxattr(caller, copy, &Name::new(CAPABILITIES), capabilities, XattrMode::Any).await?;
        }
        if attr.core.mode == mode {
            return Ok(attr);
        }
        files.setattr(caller, copy, SetAttr { mode: Some(mode), ..SetAttr::default() }).await
    }
}
