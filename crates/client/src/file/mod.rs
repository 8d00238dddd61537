//! Open files, shared by the mount and the C interface.
//!
//! This is a thin shell around the [`contents`](crate::contents) machine. Dropping the future of a call abandons
//! it, which is what to do when its caller has been killed.

mod atimes;
mod chase;
mod directory;
mod holes;
mod inode;
mod locks;
mod opening;
mod programs;
mod succession;
mod xattrs;

use std::{
    future::ready,
    sync::{Arc, Once, Weak},
};

use rankfs_net::locks::Mutex;
use rankfs_proto::{
    Attr, Caller, Core, Counts, Errno, Handle, Ino, Kind,
    access::{EXECUTE, READ, WRITE},
    attr::SUPERSEDED,
    ops::{NewNode, SetAttr, SetTime},
    seal::SealStep,
};
use rustc_hash::FxHashMap;

use self::{atimes::Atimes, inode::Inode};
pub use self::{
    directory::{Directory, Listing, ListingShare, SavedDirectory},
    holes::Region,
    locks::Job,
    opening::File,
    succession::{SavedFile, SavedFiles},
    xattrs::CAPABILITIES,
};
use crate::{
    Client, Paths,
    contents::{Contents, Done, Op, SizeFor},
};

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
    open: Mutex<FxHashMap<Ino, Weak<Inode>>>,
    /// From its first lock on.
    follows_drains: Once,
    atimes: Atimes,
    scripts: programs::Scripts,
}

impl Files {
    pub fn new(client: Client) -> Files {
        Files(Arc::new(Shared {
            client,
            open: Mutex::default(),
            follows_drains: Once::new(),
            atimes: Atimes::default(),
            scripts: <_>::default(),
        }))
    }

    /// Whether this client is still rewriting a part of the file, which will give it a new version.
    pub fn is_compacting(&self, file: Handle) -> bool {
        self.0.client.contents(|contents| contents.is_compacting(file.ino))
    }

    /// Rises whenever writes may have been lost. Bytes that were cached before may then be ones that no
    /// version of their file ever had.
    pub fn losses(&self) -> u64 {
        self.0.client.contents(|contents| contents.losses()) + self.0.client.stats().evictions
    }

    /// Opens a regular file if the caller may, and returns what it was like at that moment.
    pub async fn open(&self, caller: &Caller, handle: Handle, access: Access) -> Result<(File, Core)> {
        // This holds the inode, so if it is still there below it stays.
        let mut file = self.share(caller, handle, access);
        let mut core = self.0.client.core(caller, handle).await?;
        self.may_open(caller, &core, access)?;
        file.confirm();
        if access.write && core.seal.has_marks() {
            self.0.client.seal_step(caller, handle, SealStep::OpenForWriting).await?;
        }
        // A truncation takes the lock itself.
        if access.write && !access.truncate {
            self.begin_writing(handle, &core).await?;
        } else if access.execute {
            file.program = self.begin_running(caller, handle, &core).await?;
        }
        if access.truncate {
            let empty =
                SetAttr { size: Some(0), mtime: Some(SetTime::Now), opened: true, ..SetAttr::default() };
            core = self.setattr(caller, handle, empty).await?.core;
        } else if access.read {
            self.settle_size(
                Attr { handle, core: core.clone(), counts: Counts::default() },
                SizeFor::Reading,
            )
            .await;
        }
        Ok((if access.truncate { file.begun() } else { file }, core))
    }

    /// Opens a file of a sealed tree whose top the client holds, with no request. It reads as it was sealed, or fails.
    pub fn open_sealed(&self, caller: &Caller, attr: &Attr, access: Access) -> Result<File> {
        self.may_open(caller, &attr.core, access)?;
        if access.write || access.truncate {
            return Err(Errno::NotPermitted);
        }
        Ok(self.share(caller, attr.handle, access).kept_to_sealed(attr.core.clone()))
    }

    /// An opening of anything that the caller has open in another way, such as a directory.
    pub fn open_to_lock(&self, caller: &Caller, handle: Handle) -> File {
        self.share(caller, handle, Access::default())
    }

    fn may_open(&self, caller: &Caller, core: &Core, access: Access) -> Result<()> {
        match core.kind {
            Kind::File if core.rdev == SUPERSEDED && access.wanted() & WRITE != 0 => Err(Errno::Stale),
            Kind::File => self.0.client.may(caller, access.wanted(), core),
            Kind::Directory => Err(Errno::IsDirectory),
            Kind::Symlink => Err(Errno::Loop),
            _ => Err(Errno::Unsupported),
        }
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
            let node = NewNode { kind: Kind::File, mode, rdev: 0, target: Default::default() };
            match self.make(caller, (dir, name), node, access).await {
                Err(Errno::Exists) if !exclusive => {}
                made => return made,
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

    /// Makes a file, and opens it.
    pub async fn make(
        &self,
        caller: &Caller,
        (dir, name): (Handle, &[u8]),
        node: NewNode,
        access: Access,
    ) -> Result<(File, Attr)> {
        loop {
            if let Some(made) = self.try_to_make(caller, (dir, name), node.clone(), access).await? {
                return Ok(made);
            }
        }
    }

    /// None if it had no name, and was purged before we heard of it. Nobody can have seen that one.
    async fn try_to_make(
        &self,
        caller: &Caller,
        (dir, name): (Handle, &[u8]),
        node: NewNode,
        access: Access,
    ) -> Result<Option<(File, Attr)>> {
        let missed_holds = self.0.client.missed_holds();
        let made = self.0.client.make(caller, dir, name, node).await?.outcome;
        let file = self.share(caller, made.handle, access).made(made.clone());
        if access.write {
            // It came with the file. If it has lapsed since, the first commit takes it again.
            _ = self.begin_writing(file.handle(), &made.core).await;
        }
        // Somebody may have removed or marked the file since, and a census have found it closed.
        if self.0.client.missed_holds() != missed_holds {
            let core = match self.0.client.core(caller, file.handle()).await.map_err(Errno::from) {
                Err(Errno::Stale | Errno::NotFound) if name.is_empty() => return Ok(None),
                core => core?,
            };
            if access.write && core.seal.has_marks() {
                self.0.client.seal_step(caller, file.handle(), SealStep::OpenForWriting).await?;
            }
        }
        file.confirm();
        Ok(Some((file, made)))
    }

    /// See [`Contents::awaits_upload`].
    pub fn awaits_upload(&self, ino: Ino) -> bool {
        self.0.client.contents(|contents| contents.awaits_upload(ino))
    }

    pub fn has_uncommitted_writes(&self, ino: Ino) -> bool {
        self.0.client.contents(|contents| contents.has_backlog(ino))
    }

    pub fn is_open(&self, ino: Ino) -> bool {
        self.0.open.lock().contains_key(&ino)
    }

    /// A new opening, of the inode that any others have.
    fn share(&self, caller: &Caller, handle: Handle, access: Access) -> File {
        let mut open = self.0.open.lock();
        let inode = open.get(&handle.ino).and_then(Weak::upgrade).unwrap_or_else(|| {
            let inode = Arc::new(Inode::new(self.0.clone(), handle));
            open.insert(handle.ino, Arc::downgrade(&inode));
            inode
        });
        drop(open);
        // The umask belongs to one call, and an opening may outlast that.
        File::new(inode, Caller { umask: 0, ..caller.clone() }, access.write)
    }

    /// The attributes as they will be once this client's writes are committed.
    pub async fn getattr(&self, caller: &Caller, handle: Handle) -> Result<Attr> {
        Ok(self.with_own_read(self.getattr_for(caller, handle, SizeFor::Showing).await?, None))
    }

    /// The same. A size for reading counts no append that has yet to find its place, so it never ends within a record.
    pub async fn getattr_for(&self, caller: &Caller, handle: Handle, purpose: SizeFor) -> Result<Attr> {
        // Kept, because the file may be committed and closed while the answer is on its way.
        let has_writes = self.0.client.contents(|contents| contents.has_backlog(handle.ino));
        let _kept = has_writes.then(|| self.share(caller, handle, Access::default()));
        let attr = self.0.client.getattr(caller, handle).await?;
        if purpose == SizeFor::Showing {
            return Ok(self.with_own_writes(attr).await);
        }
        let sure = |contents: &Contents| {
            (!contents.is_size_unsure(attr.clone(), purpose)).then(|| as_written(contents, attr))
        };
        if let Some(attr) = self.0.client.contents(sure) {
            return Ok(attr);
        }
        // What is written from here on came after the call began, and may be left out.
        let is_held = self.commit(handle.ino).await.is_err();
        let attr = self.0.client.getattr(caller, handle).await?;
        Ok(if is_held { self.0.client.contents(|contents| as_written(contents, attr)) } else { attr })
    }

    /// The same by path. With `follow`, that of a symbolic link's target.
    pub async fn stat(&self, paths: &Paths, path: &[u8], follow: bool) -> Result<Attr> {
        loop {
            let has_writes = self.0.client.contents(|contents| contents.has_any_backlog());
            let attr = if follow { paths.stat(path).await } else { paths.lstat(path).await }?;
            if !has_writes || attr.core.kind != Kind::File {
                return Ok(self.with_own_read(attr, None));
            }
            // Until now we did not know which file to keep, so its writes may be neither here nor in that answer.
            match self.getattr(paths.caller(), attr.handle).await {
                Ok(Attr { counts: Counts { links: 0, .. }, .. }) | Err(Errno::Stale) => {}
                outcome => return outcome,
            }
        }
    }

    /// The same for attributes that were read in another way.
    pub async fn with_own_writes(&self, attr: Attr) -> Attr {
        let _kept = self.settle_size(attr.clone(), SizeFor::Showing).await;
        self.0.client.contents(|contents| as_written(contents, attr))
    }

    /// It never waits, so the size may lack another client's appends.
    pub fn core_with_own_writes(&self, ino: Ino, core: Core) -> Core {
        let attr = Attr { handle: Handle { ino, rank: 0 }, core, counts: Counts::default() };
        self.0.client.contents(|contents| as_written(contents, attr)).core
    }

    /// Fails for as long as an opening that has lost writes to the file stays open. It is for a client that has only one job.
    pub fn check_no_opening_has_lost(&self, ino: Ino) -> Result<()> {
        let has_lost = self.0.client.contents(|contents| contents.has_unreadable_opening(ino));
        if has_lost { Err(Errno::Io) } else { Ok(()) }
    }

    /// Commits, if only that can tell where our appends end. The file's new size is known while the result is kept.
    async fn settle_size(&self, attr: Attr, purpose: SizeFor) -> Option<File> {
        let is_unsure = self.0.client.contents(|contents| contents.is_size_unsure(attr.clone(), purpose));
        let kept = is_unsure.then(|| self.share(&Caller::root(), attr.handle, Access::default()))?;
        _ = self.commit(attr.handle.ino).await;
        Some(kept)
    }

    /// Changes attributes after any buffered writes, which would otherwise undo a new size or time.
    pub async fn setattr(&self, caller: &Caller, handle: Handle, set: SetAttr) -> Result<Attr> {
        if set.atime.is_some() {
            self.forget_read(handle.ino);
        }
        self.begin_chmod(handle, &set).await;
        let client = &self.0.client;
        match client.perform(Op::SetAttr { caller: caller.clone(), file: handle, set }).await? {
            Done::Attr(attr) if client.is_synchronous() => {
                Ok(client.settle(attr.handle).await.map(|()| attr)?)
            }
            Done::Attr(attr) => Ok(attr),
            other => unreachable!("setting attributes gave {other:?}"),
        }
    }

    /// Commits the file with this name before a rename, so that it is whole when it appears.
    pub async fn commit_named(&self, caller: &Caller, (dir, name): (Handle, &[u8])) -> Result<()> {
        if self.0.client.contents(|contents| contents.has_any_backlog() || contents.has_failures())
            && let Ok(step) = self.0.client.step(caller, dir, name).await
        {
            self.commit_to_name(caller, step.entry.handle.ino).await?;
        }
        Ok(())
    }

    /// The same by number. It fails while the file's writes are held for a full store, or if it has lost some.
    pub async fn commit_to_name(&self, caller: &Caller, file: Ino) -> Result<()> {
        self.commit(file).await?;
        self.0.client.contents(|contents| contents.check_naming(caller, file))
    }

    /// Commits a file's writes, if it has any. It fails while they are held for a full store. Those who wrote them hear of a loss.
    pub async fn commit(&self, file: Ino) -> Result<()> {
        self.0.client.perform_if_written(file, Op::Commit { file }).await
    }

    /// The same before a lock is given up. See [`Op::HandOver`].
    pub async fn hand_over(&self, file: Ino, by: Option<u32>) {
        _ = self.0.client.perform_if_written(file, Op::HandOver { file, by }).await;
    }

    /// For a client that is ending. See [`Op::CommitAll`].
    pub async fn commit_all(&self) {
        _ = self.0.client.perform(Op::CommitAll).await;
    }

    /// Returns once every write and every other change so far is safe. It fails if any has been lost and no such sync
    /// has reported that yet.
    pub async fn sync(&self) -> Result<()> {
        self.sync_as(&Caller::root(), ready(true)).await
    }

    /// The same, and it also fails if this user or job has yet to hear of a loss of its own. An error counts as heard only if its
    /// caller is still there, which `is_listening` says. That is awaited only if there is an error to give.
    pub async fn sync_as(&self, caller: &Caller, is_listening: impl Future<Output = bool>) -> Result<()> {
        let synced = self.0.client.perform(Op::Sync { caller: caller.clone() }).await;
        self.0.client.outwait_passed_pages(None).await;
        if synced.as_ref().is_err_and(|&errno| errno != Errno::NoSpace) && is_listening.await {
            self.0.client.hear_sync(caller);
        }
        synced.map(drop)
    }
}

/// The attributes with this client's writes. A new file's first bytes give it a size before they give it a version, and it must
/// not look for that like one that [lacks its contents](Core::lacks_contents).
fn as_written(contents: &Contents, committed: Attr) -> Attr {
    let has_contents = !committed.core.lacks_contents();
    let mut attr = contents.with_own_writes(committed);
    attr.core.version += u64::from(has_contents && attr.core.lacks_contents());
    attr
}
