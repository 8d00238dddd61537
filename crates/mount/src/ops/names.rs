//! Finding, making and removing names.

use bytes::Bytes;
use fuser::{INodeNo, RenameFlags};
use rankfs_client::file::Access;
use rankfs_proto::{
    Attr, Core, Counts, Errno, Handle, Kind, Name,
    access::{READ, WRITE},
    ops::{NewNode, RenameMode},
};

use crate::{
    process,
    serve::{Call, Result},
    unlinks::Unlinks,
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

impl Call {
    /// Asks for no counts, so that it stays cached in a busy directory and works while ranks above are down.
    pub async fn lookup(self, parent: INodeNo, name: Name) -> Result<Found> {
        let dir = self.handle(parent)?;
        let step = self.mount.client.step(&self.caller, dir, &name).await;
        let found = step.as_ref().map_or(parent, |step| self.mount.inodes.id(step.entry.handle.ino));
        self.mount.last_lookups.set(self.pid, found);
        let step = step?;
        let (handle, mut core) = (step.entry.handle, step.core);
        match core.kind {
            Kind::File => core = self.mount.files.core_with_own_writes(handle.ino, core),
            Kind::Fifo | Kind::CharDevice | Kind::BlockDevice => self.check_open_of_special(&core)?,
            _ => {}
        }
        Ok(Found { dir: parent, name, handle, core, counts: None })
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
        Ok(Found::new(dir, name, self.mount.files.with_own_writes(attr)))
    }

    pub async fn unlink(self, dir: INodeNo, name: Name) -> Result<()> {
        self.unlinking(self.mount.client.unlink(&self.caller, self.handle(dir)?, &name)).await?;
        Ok(())
    }

    /// Runs a change that may take a name from the inode that this thread has just looked up.
    async fn unlinking<T>(&self, change: impl Future<Output = T>) -> T {
        let victim = self.mount.last_lookups.get(self.pid);
        self.mount.inodes.unlinks(victim, Unlinks::begin);
        let outcome = change.await;
        self.mount.inodes.unlinks(victim, Unlinks::end);
        outcome
    }

    pub async fn rmdir(self, dir: INodeNo, name: Name) -> Result<()> {
        self.mount.client.rmdir(&self.caller, self.handle(dir)?, &name).await?;
        Ok(())
    }

    pub async fn rename(self, from: (INodeNo, Name), to: (INodeNo, Name), flags: RenameFlags) -> Result<()> {
        let mode = match flags {
            RenameFlags::RENAME_NOREPLACE => RenameMode::NoReplace,
            RenameFlags::RENAME_EXCHANGE => RenameMode::Exchange,
            _ if flags.is_empty() => RenameMode::Replace,
            _ => return Err(Errno::Invalid),
        };
        let (source, target) = ((self.handle(from.0)?, &*from.1), (self.handle(to.0)?, &*to.1));
        self.mount.files.commit_named(&self.caller, source).await;
        let rename = self.mount.client.rename(&self.caller, source, target, mode);
        if mode == RenameMode::Replace { self.unlinking(rename).await } else { rename.await }?;
        self.mount.inodes.renamed(from, to, mode == RenameMode::Exchange);
        Ok(())
    }

    pub async fn readlink(self, id: INodeNo) -> Result<Bytes> {
        Ok(self.mount.client.readlink(&self.caller, self.handle(id)?).await?)
    }
}
