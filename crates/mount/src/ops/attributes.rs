//! Attributes, plain and extended.

use std::time::Duration;

use bytes::Bytes;
use fuser::{INodeNo, XattrFlags};
use rankfs_client::StatFs;
use rankfs_proto::{
    Attr, Errno, Name,
    ops::{SetAttr, XattrMode},
};
use tokio::time::sleep;

use crate::{
    serve::{Call, Result},
    sizes::Size,
    unlinks::{Links, with_spare_link},
};

/// A value or a list of names, and the room that the caller has for it. No room asks for the size.
pub struct Xattr {
    pub bytes: Bytes,
    pub room: u32,
}

impl Call {
    /// The kernel names an opening only when it wants the size for itself. It shows those attributes to
    /// nobody, and must keep them.
    pub async fn getattr(self, id: INodeNo, for_opening: bool) -> Result<Attr> {
        let attr = match self.mount.files.getattr(&self.caller, self.handle(id)?).await {
            // A rank forgets a directory at once. Its name may have a new one, so ENOENT would be wrong.
            Err(Errno::Stale) => return self.mount.inodes.remains(id).ok_or(Errno::Stale),
            attr => self.mount.inodes.update(id, attr?),
        };
        self.mount.inodes.size(id, |size| size.offer(attr.core.size));
        if for_opening {
            return Ok(Attr { counts: with_spare_link(attr.counts), ..attr });
        }
        let lower = |links: &mut Links| {
            links.note_lowering(self.pid);
            links.unlink.clone()
        };
        if attr.counts.links == 1
            && let Some(unlink) = self.mount.inodes.links(id, lower)
            && !unlink.counted(self.pid).await
        {
            self.have_answer_dropped(id).await;
        }
        Ok(attr)
    }

    /// The kernel keeps no attributes that it asked for before the latest invalidation, so a seeker goes first.
    async fn have_answer_dropped(&self, id: INodeNo) {
        let must_wait = |size: &mut Size| {
            if !size.has_seeker()
                && let Some(notifier) = self.mount.notifier.get()
            {
                // A negative offset leaves the pages alone, and so waits for nothing.
                _ = notifier.inval_inode(id, -1, 0);
            }
            size.has_seeker()
        };
        while self.mount.inodes.size(id, must_wait) {
            sleep(Duration::from_millis(1)).await;
        }
    }

    pub async fn setattr(self, id: INodeNo, set: SetAttr) -> Result<Attr> {
        let attr = self.mount.files.setattr(&self.caller, self.handle(id)?, set).await?;
        self.mount.inodes.size(id, |size| size.set(attr.core.size));
        self.mount.inodes.update(id, attr);
        Ok(Attr { counts: with_spare_link(attr.counts), ..attr })
    }

    pub async fn access(self, id: INodeNo, wanted: u16) -> Result<()> {
        let client = &self.mount.client;
        client.may(&self.caller, wanted, &client.core(&self.caller, self.handle(id)?).await?)
    }

    pub async fn statfs(self) -> Result<StatFs> {
        Ok(self.mount.client.statfs(&self.caller).await?)
    }

    pub async fn getxattr(self, id: INodeNo, name: Name, room: u32) -> Result<Xattr> {
        let bytes = self.mount.client.getxattr(&self.caller, self.handle(id)?, supported(&name)?).await?;
        Ok(Xattr { bytes, room })
    }

    pub async fn listxattrs(self, id: INodeNo, room: u32) -> Result<Xattr> {
        let names = self.mount.client.listxattrs(&self.caller, self.handle(id)?).await?;
        Ok(Xattr { bytes: names.iter().flat_map(|name| name.iter().copied().chain([0])).collect(), room })
    }

    pub async fn setxattr(
        self,
        id: INodeNo,
        name: Name,
        value: Option<Bytes>,
        flags: XattrFlags,
    ) -> Result<()> {
        let mode = match flags {
            XattrFlags::XATTR_CREATE => XattrMode::Create,
            XattrFlags::XATTR_REPLACE => XattrMode::Replace,
            _ => XattrMode::Any,
        };
        self.mount.client.setxattr(&self.caller, self.handle(id)?, supported(&name)?, value, mode).await?;
        Ok(())
    }
}

/// Access control lists are not enforced, so they are not stored either. `cp -p` then falls back to chmod.
fn supported(name: &Name) -> Result<&Name> {
    if name.starts_with(b"system.") { Err(Errno::Unsupported) } else { Ok(name) }
}
