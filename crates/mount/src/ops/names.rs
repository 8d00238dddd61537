//! Finding and making names.

use std::time::Instant;

use bytes::Bytes;
use fuser::INodeNo;
use rankfs_client::file::Access;
use rankfs_proto::{
    Attr, Core, Counts, Handle, Kind, Name,
    access::{READ, WRITE},
    ops::NewNode,
};

use crate::{
    process,
    serve::{Call, Result},
    sizes, stand_ins,
    unlinks::Victim,
};

/// An inode that the kernel is about to learn of.
pub struct Found {
    pub dir: INodeNo,
    pub name: Name,
    pub handle: Handle,
    pub core: Core,
    pub counts: Option<Counts>,
    pub is_stand_in: bool,
}

impl Found {
    pub fn new(dir: INodeNo, name: Name, attr: Attr) -> Found {
        Found {
            dir,
            name,
            handle: attr.handle,
            core: attr.core,
            counts: Some(attr.counts),
            is_stand_in: false,
        }
    }
}

impl Call {
    /// Asks for no counts, so that it stays cached in a busy directory and works while ranks above are down.
    pub async fn lookup(self, parent: INodeNo, name: Name) -> Result<Found> {
        if let Some(id) = sizes::sought(self.pid, (parent, &name)) {
            return self.lookup_for_seeker(id, name).await;
        }
        let (place, asked_at) = ((parent, &*name), Some(Instant::now()));
        let step = self.mount.client.step(&self.caller, self.handle(parent)?, &name).await;
        if step.is_err() {
            self.mount.last_lookups.set(self.pid, place, None);
        }
        let due = self.mount.stand_ins.is_due(self.pid, place);
        let step = step.map_err(|error| stand_ins::errno(error, due.is_some()))?;
        let is_stand_in = due == Some(true) && step.core.kind != Kind::Directory;
        let victim = Victim { id: self.mount.inodes.id(step.entry.handle.ino), asked_at };
        self.mount.last_lookups.set(self.pid, place, (!is_stand_in).then_some(victim));
        let (handle, mut core) = (step.entry.handle, step.core);
        match core.kind {
            Kind::File => core = self.mount.files.core_with_own_writes(handle.ino, core),
            Kind::Fifo | Kind::CharDevice | Kind::BlockDevice => self.check_open_of_special(&core)?,
            _ => {}
        }
        Ok(Found { dir: parent, name, handle, core, counts: None, is_stand_in })
    }

    async fn lookup_for_seeker(self, id: INodeNo, name: Name) -> Result<Found> {
        let handle = self.handle(id)?;
        let core = self.mount.client.core(&self.caller, handle).await?;
        let core = self.mount.files.core_with_own_writes(handle.ino, core);
        self.mount.inodes.size(id, |size| size.meet_seeker(self.pid));
        Ok(Found { dir: INodeNo::ROOT, name, handle, core, counts: None, is_stand_in: false })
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

    pub async fn readlink(self, id: INodeNo) -> Result<Bytes> {
        Ok(self.mount.client.readlink(&self.caller, self.handle(id)?).await?)
    }
}
