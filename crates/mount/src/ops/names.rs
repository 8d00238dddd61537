//! Finding and making names.

use std::{fs, time::Instant};

use bytes::Bytes;
use fuser::INodeNo;
use rankfs_client::file::Access;
use rankfs_proto::{
    Core, Errno, Handle, Kind, Name,
    access::{READ, WRITE},
    ops::NewNode,
};

use crate::{
    kernel::{Found, HelperLookup, Node},
    process,
    serve::{Call, Result},
};

impl Call {
    /// Asks for no counts, so that it stays cached in a busy directory and works while ranks above are down.
    pub async fn lookup(self, dir: INodeNo, name: Name) -> Result<Found> {
        let (kernel, asked_at) = (&self.mount.kernel, Instant::now());
        if let Some(wanted) = kernel.helper_lookup(self.caller.uid, (dir, &name)) {
            return self.lookup_for_helper(wanted, dir, name).await;
        }
        let step = self.mount.client.step(&self.caller, self.handle(dir)?, &name).await.map_err(Errno::from);
        let mut node = kernel.answer_lookup(self.pid, (dir, &name), asked_at, step.map(|step| step.entry))?;
        let (handle, mut core) = step.map(|step| (step.entry.handle, step.core))?;
        match core.kind {
            Kind::File => core = self.mount.files.core_with_own_writes(handle.ino, core),
            Kind::Fifo | Kind::Socket if node == Node::Shared => {
                node = self.clone().pipe_or_socket(&core).await?
            }
            _ => {}
        }
        Ok(Found { dir, name, handle, core, counts: None, node })
    }

    async fn lookup_for_helper(&self, wanted: HelperLookup, dir: INodeNo, name: Name) -> Result<Found> {
        let (handle, core, node) = match wanted {
            HelperLookup::Directory => {
                (self.handle(dir)?, Core::new(Kind::Directory, 0o755), Node::HelperDirectory)
            }
            HelperLookup::File(id) => {
                let handle = self.handle(id)?;
                (handle, self.core_with_own_writes(handle).await?, Node::Shared)
            }
        };
        Ok(Found { dir, name, handle, core, counts: None, node })
    }

    /// The kernel opens pipes and connects to sockets without asking, so their look-up is the only chance to refuse.
    /// A caller with no right to one gets an inode of its own, which reaches nobody.
    async fn pipe_or_socket(mut self, core: &Core) -> Result<Node> {
        if self.mount.kernel_checks_permissions
            || self.mount.client.may(&self.caller, READ | WRITE, core).is_ok()
        {
            return Ok(Node::Shared);
        }
        self.learn_groups();
        let may = |wanted| self.mount.client.may(&self.caller, wanted, core);
        const EXCLUSIVE: i32 = libc::O_CREAT | libc::O_EXCL;
        let opens =
            |flags: &i32| flags & (libc::O_PATH | libc::O_DIRECTORY) == 0 && flags & EXCLUSIVE != EXCLUSIVE;
        // This only gives an honest `open` its proper error.
        if core.kind == Kind::Fifo
            && may(READ | WRITE).is_err()
            && let Some(flags) = process::open_flags(self.pid).await.filter(opens)
        {
            may(Access::from_flags(flags).wanted())?;
        }
        let has_a_right = may(WRITE).is_ok() || (core.kind == Kind::Fifo && may(READ).is_ok());
        Ok(if has_a_right { Node::Shared } else { Node::Private })
    }

    pub async fn make(self, dir: INodeNo, name: Name, node: NewNode) -> Result<Found> {
        let attr = self.mount.client.make(&self.caller, self.handle(dir)?, &name, node).await?.outcome;
        Ok(Found::new(dir, name, attr))
    }

    pub async fn link(self, id: INodeNo, dir: INodeNo, name: Name) -> Result<Found> {
        let file = self.handle(id)?;
        self.check_protected_link(file).await?;
        self.mount.files.commit(file.ino).await;
        let attr = self.mount.client.link(&self.caller, file, self.handle(dir)?, &name).await?.outcome;
        Ok(Found::new(dir, name, self.mount.files.with_own_writes(attr).await))
    }

    /// With `fs.protected_hardlinks`, only those who may read and write a file can link to one that is not theirs.
    /// The kernel checks the rest of that rule, but leaves permissions to us.
    async fn check_protected_link(&self, file: Handle) -> Result<()> {
        if self.caller.is_root() {
            return Ok(());
        }
        let core = self.mount.client.core(&self.caller, file).await?;
        let is_allowed = self.caller.owns(&core)
            || self.caller.may(READ | WRITE, &core).is_ok()
            || fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|setting| setting.starts_with(b"0"));
        if is_allowed { Ok(()) } else { Err(Errno::NotPermitted) }
    }

    pub async fn readlink(self, id: INodeNo) -> Result<Bytes> {
        Ok(self.mount.client.readlink(&self.caller, self.handle(id)?).await?)
    }
}
