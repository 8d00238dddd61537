//! Open files, shared by the mount and the C interface.
//!
//! Writes gather in a [`buffer`], go to the data pool as immutable [`blocks`], and become visible
//! when [`commit`] names those blocks in one change. [`read`] lays the buffer over what is committed.

mod blocks;
mod buffer;
mod cache;
mod commit;
mod compact;
mod directory;
mod inode;
mod locks;
mod opening;
mod read;
mod reserve;
mod write;

use std::sync::{
    Arc, Weak,
    atomic::{AtomicU64, Ordering},
};

use parking_lot::Mutex;
use rankfs_proto::{
    Attr, Caller, Core, Errno, Handle, Ino, Kind,
    access::{EXECUTE, READ, WRITE},
    ops::{SetAttr, SetTime},
};
use rustc_hash::FxHashMap;

use self::{blocks::Blocks, inode::Inode, write::Budget};
pub use self::{
    directory::{Directory, Listing},
    opening::File,
};
use crate::Client;

pub type Result<T> = std::result::Result<T, Errno>;

/// What a file is opened for.
#[derive(Clone, Copy, Debug, Default)]
pub struct Access {
    pub read: bool,
    pub write: bool,
    pub execute: bool,
    pub truncate: bool,
}

impl Access {
    /// From the flags of `open(2)`.
    pub fn from_flags(flags: i32) -> Access {
        let mode = flags & libc::O_ACCMODE;
        Access {
            read: mode != libc::O_WRONLY,
            write: mode != libc::O_RDONLY,
            execute: false,
            truncate: flags & libc::O_TRUNC != 0,
        }
    }

    /// The permission bits that it takes. A program may be run without being readable.
    pub fn wanted(self) -> u16 {
        let look = if self.execute { EXECUTE } else { READ * u16::from(self.read) };
        look | (WRITE * u16::from(self.write || self.truncate))
    }
}

/// All the open files of one client.
#[derive(Clone)]
pub struct Files(Arc<Shared>);

struct Shared {
    client: Client,
    blocks: Arc<Blocks>,
    budget: Budget,
    open: Mutex<FxHashMap<Ino, Weak<Inode>>>,
    failed_writes: AtomicU64,
}

impl Files {
    pub fn new(client: Client) -> Files {
        let blocks = Arc::new(Blocks::new(client.clone()));
        Files(Arc::new(Shared {
            client,
            blocks,
            budget: Budget::new(),
            open: Mutex::default(),
            failed_writes: AtomicU64::new(0),
        }))
    }

    /// Rises whenever writes may have been lost. Bytes that were cached before may then be ones that no
    /// version of their file ever had.
    pub fn losses(&self) -> u64 {
        self.0.failed_writes.load(Ordering::SeqCst) + self.0.client.stats().evictions
    }

    /// Opens a regular file if the caller may, and returns what it was like at that moment.
    pub async fn open(&self, caller: &Caller, handle: Handle, access: Access) -> Result<(File, Core)> {
        // This holds the inode, so if it is still there below it stays.
        let file = self.share(caller, handle);
        let mut core = self.0.client.core(caller, handle).await?;
        match core.kind {
            Kind::File => self.0.client.may(caller, access.wanted(), &core)?,
            Kind::Directory => return Err(Errno::IsDirectory),
            Kind::Symlink => return Err(Errno::Loop),
            _ => return Err(Errno::Unsupported),
        }
        if access.truncate {
            let empty =
                SetAttr { size: Some(0), mtime: Some(SetTime::Now), opened: true, ..SetAttr::default() };
            core = self.setattr(caller, handle, empty).await?.core;
        } else if access.read {
            file.inode.commit_if_overtaken(core).await;
        }
        Ok((file, core))
    }

    /// Makes a file and opens it or, unless `exclusive`, opens the one that has the name. The error is
    /// `Again` if that is something else, such as a link to follow.
    pub async fn create(
        &self,
        caller: &Caller,
        (dir, name): (Handle, &[u8]),
        mode: u16,
        access: Access,
        exclusive: bool,
    ) -> Result<(File, Attr)> {
        loop {
            match self.0.client.create(caller, dir, name, mode).await.map_err(Errno::from) {
                Ok(made) => {
                    let file = self.share(caller, made.outcome.handle);
                    let attr = file.inode.state.lock().await.watch(made);
                    return Ok((file, attr));
                }
                Err(Errno::Exists) if !exclusive => {}
                Err(errno) => return Err(errno),
            }
            let existing = async {
                let entry = self.0.client.step(caller, dir, name).await?.entry;
                if !matches!(entry.kind, Kind::File | Kind::Directory) {
                    return Err(Errno::Again);
                }
                let (file, _) = self.open(caller, entry.handle, access).await?;
                Ok((file, self.getattr(caller, entry.handle).await?))
            };
            match existing.await {
                Err(Errno::NotFound | Errno::Stale) => {}
                opened => return opened,
            }
        }
    }

    /// A new opening, of the inode that any others have.
    fn share(&self, caller: &Caller, handle: Handle) -> File {
        let mut open = self.0.open.lock();
        let inode = open.get(&handle.ino).and_then(Weak::upgrade).unwrap_or_else(|| {
            let inode = Arc::new(Inode::new(self.0.clone(), handle));
            open.insert(handle.ino, Arc::downgrade(&inode));
            inode
        });
        File::new(inode, caller.clone())
    }

    /// The attributes as they will be once this client's writes are committed.
    pub async fn getattr(&self, caller: &Caller, handle: Handle) -> Result<Attr> {
        // Taken first, because the file may be committed and closed while the answer is on its way.
        let inode = self.inode(handle.ino);
        let attr = self.0.client.getattr(caller, handle).await?;
        Ok(overlay_writes(inode, attr).await)
    }

    /// The same for attributes that were read in another way.
    pub async fn with_own_writes(&self, attr: Attr) -> Attr {
        overlay_writes(self.inode(attr.handle.ino), attr).await
    }

    /// It never waits, so the size lacks any appends that have overtaken ours.
    pub fn core_with_own_writes(&self, ino: Ino, core: Core) -> Core {
        self.inode(ino).map_or(core, |inode| inode.core_with_own_writes(core))
    }

    /// Changes attributes after any buffered writes, which would otherwise undo a new size or time.
    pub async fn setattr(&self, caller: &Caller, handle: Handle, set: SetAttr) -> Result<Attr> {
        match self.inode(handle.ino) {
            Some(inode) => inode.setattr(caller, set).await,
            None => Ok(self.0.client.setattr(caller, handle, set).await?.outcome),
        }
    }

    /// Commits the file with this name before a rename, so that it is whole when it appears.
    pub async fn commit_named(&self, caller: &Caller, (dir, name): (Handle, &[u8])) {
        if self.0.budget.in_use()
            && let Ok(step) = self.0.client.step(caller, dir, name).await
        {
            self.commit(step.entry.handle.ino).await;
        }
    }

    /// Commits a file's writes, if it is open. Those who have it open hear of a failure.
    pub async fn commit(&self, ino: Ino) {
        if let Some(inode) = self.inode(ino) {
            inode.commit().await;
        }
    }

    /// Returns once every write and every other change so far is safe.
    pub async fn sync(&self) -> Result<()> {
        let inodes: Vec<_> = self.0.open.lock().values().filter_map(Weak::upgrade).collect();
        let commits = futures::future::join_all(inodes.iter().map(|inode| async {
            let before = inode.failures().0;
            inode.commit().await;
            inode.failure_since(before)
        }));
        let committed: Result<()> = commits.await.into_iter().collect();
        self.0.client.sync().await?;
        committed
    }

    fn inode(&self, ino: Ino) -> Option<Arc<Inode>> {
        self.0.open.lock().get(&ino).and_then(Weak::upgrade)
    }
}

async fn overlay_writes(inode: Option<Arc<Inode>>, attr: Attr) -> Attr {
    let Some(inode) = inode else { return attr };
    inode.commit_if_overtaken(attr.core).await;
    inode.with_own_writes(attr)
}
