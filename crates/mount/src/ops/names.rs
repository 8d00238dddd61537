//! Finding, making and removing names.

use bytes::Bytes;
use fuser::{INodeNo, RenameFlags};
use rankfs_client::{Reply, file::Access};
use rankfs_proto::{
    Attr, Core, Counts, Errno, Handle, Kind, Name,
    access::{READ, WRITE},
    ops::{NewNode, RenameMode},
};

use crate::{
    process,
    serve::{Call, Result},
    sizes,
    unlinks::{Unanswered, Unlink},
};

/// An inode that the kernel is about to learn of.
pub struct Found {
    pub dir: INodeNo,
    pub name: Name,
    pub handle: Handle,
    pub core: Core,
    pub counts: Option<Counts>,
}

impl Found {
    pub fn new(dir: INodeNo, name: Name, attr: Attr) -> Found {
        Found { dir, name, handle: attr.handle, core: attr.core, counts: Some(attr.counts) }
    }
}

/// A change has succeeded, and the kernel will take a link from `victim` once the thread `pid` runs.
pub struct Unlinked {
    pub victim: Option<Unanswered>,
    pub pid: u32,
}

impl Call {
    /// Asks for no counts, so that it stays cached in a busy directory and works while ranks above are down.
    pub async fn lookup(self, parent: INodeNo, name: Name) -> Result<Found> {
        if let Some(id) = sizes::sought(self.pid, (parent, &name)) {
            return self.lookup_for_seeker(id, name).await;
        }
        let dir = self.handle(parent)?;
        let step = self.mount.client.step(&self.caller, dir, &name).await;
        let found = step.as_ref().ok().map(|step| self.mount.inodes.id(step.entry.handle.ino));
        self.mount.last_lookups.set(self.pid, (parent, &name), found);
        let step = step?;
        let (handle, mut core) = (step.entry.handle, step.core);
        match core.kind {
            Kind::File => core = self.mount.files.core_with_own_writes(handle.ino, core),
            Kind::Fifo | Kind::CharDevice | Kind::BlockDevice => self.check_open_of_special(&core)?,
            _ => {}
        }
        Ok(Found { dir: parent, name, handle, core, counts: None })
    }

    async fn lookup_for_seeker(self, id: INodeNo, name: Name) -> Result<Found> {
        let handle = self.handle(id)?;
        let core = self.mount.client.core(&self.caller, handle).await?;
        let core = self.mount.files.core_with_own_writes(handle.ino, core);
        self.mount.inodes.size(id, |size| size.meet_seeker(self.pid));
        Ok(Found { dir: INodeNo::ROOT, name, handle, core, counts: None })
    }

    /// The kernel opens pipes and devices without asking, so their lookup is the only chance to refuse.
    /// This covers a plain `open`; only `default_permissions` stops a user who tries to get round it.
    fn check_open_of_special(&self, core: &Core) -> Result<()> {
        let may = |wanted| self.mount.client.may(&self.caller, wanted, core);
        if may(READ | WRITE).is_ok() {
            return Ok(());
        }
        const EXCLUSIVE: i32 = libc::O_CREAT | libc::O_EXCL;
        let fails_anyway =
            |flags: &i32| flags & (libc::O_PATH | libc::O_DIRECTORY) != 0 || flags & EXCLUSIVE == EXCLUSIVE;
        match process::open_flags(self.pid).filter(|flags| !fails_anyway(flags)) {
            Some(flags) => may(Access::from_flags(flags).wanted()),
            None => Ok(()),
        }
    }

    pub async fn make(self, dir: INodeNo, name: Name, node: NewNode) -> Result<Found> {
        let attr = self.mount.client.make(&self.caller, self.handle(dir)?, &name, node).await?.outcome;
        Ok(Found::new(dir, name, attr))
    }

    pub async fn link(self, id: INodeNo, dir: INodeNo, name: Name) -> Result<Found> {
        let file = self.handle(id)?;
        self.mount.files.commit(file.ino).await;
        let attr = self.mount.client.link(&self.caller, file, self.handle(dir)?, &name).await?.outcome;
        Ok(Found::new(dir, name, self.mount.files.with_own_writes(attr).await))
    }

    pub async fn unlink(self, dir: INodeNo, name: Name) -> Result<Unlinked> {
        self.unlinking((dir, &name), self.mount.client.unlink(&self.caller, self.handle(dir)?, &name)).await
    }

    /// Runs a change that takes this name from the file that has it, if any.
    async fn unlinking(
        &self,
        place: (INodeNo, &[u8]),
        change: impl Future<Output = rankfs_client::Result<Reply<()>>>,
    ) -> Result<Unlinked> {
        let victim = self.victim(place).await.map(|id| {
            let (unlink, unanswered) = Unlink::begin();
            self.mount.inodes.note_unlink(id, unlink);
            unanswered
        });
        change.await?;
        Ok(Unlinked { victim, pid: self.pid })
    }

    async fn victim(&self, (dir, name): (INodeNo, &[u8])) -> Option<INodeNo> {
        if let Some(found) = self.mount.last_lookups.get(self.pid, (dir, name)) {
            return found;
        }
        let step = self.mount.client.step(&self.caller, self.handle(dir).ok()?, name).await.ok()?;
        Some(self.mount.inodes.id(step.entry.handle.ino))
    }

    pub async fn rmdir(self, dir: INodeNo, name: Name) -> Result<()> {
        self.mount.client.rmdir(&self.caller, self.handle(dir)?, &name).await?;
        Ok(())
    }

    pub async fn rename(
        self,
        from: (INodeNo, Name),
        to: (INodeNo, Name),
        flags: RenameFlags,
    ) -> Result<Unlinked> {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return Err(Errno::Invalid),
        };
        let (source, target) = ((self.handle(from.0)?, &*from.1), (self.handle(to.0)?, &*to.1));
        self.mount.files.commit_named(&self.caller, source).await;
        let rename = self.mount.client.rename(&self.caller, source, target, mode);
        let unlinked = match mode {
            RenameMode::Replace => self.unlinking((to.0, &to.1), rename).await?,
            _ => rename.await.map(|_| Unlinked { victim: None, pid: self.pid })?,
        };
        self.mount.inodes.renamed(from, to, mode == RenameMode::Exchange);
        Ok(unlinked)
    }

    pub async fn readlink(self, id: INodeNo) -> Result<Bytes> {
        Ok(self.mount.client.readlink(&self.caller, self.handle(id)?).await?)
    }
}
