//! Calls through the client library.

use bytes::Bytes;
use rankfs_client::{
    Error, Lost, Paths, Reply, Result,
    file::{Access, File, Files},
};
use rankfs_proto::{
    Errno, Handle,
    lock::{FileLock, LockFamily, LockMode},
    ops::SetAttr,
};

use super::contents;
use crate::{
    history::{Answer, Op},
    layout::{Cell, Layout, Slot, Use},
};

const LOCK_OWNER: u64 = 1;

pub struct Library {
    pub paths: Paths,
    pub files: Files,
    layout: Layout,
}

/// An answer, and the reply that will tell its fate.
pub type Outcome = (Answer, Option<Reply<()>>);

impl Library {
    pub fn new(paths: Paths, layout: Layout) -> Library {
        Library { files: Files::new(paths.client().clone()), paths, layout }
    }

    pub async fn perform(&self, cell: Cell, op: Op) -> Outcome {
        self.attempt(cell, op).await.unwrap_or_else(|error| (refusal(error), None))
    }

    /// None if there is no such name.
    pub async fn handle(&self, cell: Cell, slot: Slot) -> Option<Handle> {
        Some(self.paths.resolve(self.layout.path(cell, slot), false).await.ok()?.handle)
    }

    pub async fn link(&self, cell: Cell, file: Handle, to: Slot) -> Outcome {
        let link = async {
            let dir = self.paths.resolve(self.layout.directory(cell, to), false).await?.handle;
            self.paths.client().link(self.paths.caller(), file, dir, cell.name(to).as_bytes()).await
        };
        match link.await {
            Ok(reply) => done(reply, None),
            Err(Error::Errno(Errno::Stale)) => (Answer::Missing, None),
            Err(error) => (refusal(error), None),
        }
    }

    /// One of the shared locks, if it is free.
    pub async fn try_lock(&self, slot: Slot) -> Option<File> {
        let access = Access { read: true, write: true, ..Access::default() };
        let file = self.open(&self.layout.lock_file(slot), access).await.ok()?;
        let (family, mode) = (LockFamily::Flock, LockMode::Exclusive);
        let lock = FileLock { family, mode, owner: LOCK_OWNER, pid: 1, first: 0, last: u64::MAX };
        file.try_lock(lock).await.is_ok().then_some(file)
    }

    async fn open(&self, path: &str, access: Access) -> Result<File> {
        let handle = self.paths.resolve(path, false).await?.handle;
        Ok(self.files.open(self.paths.caller(), handle, access).await?.0)
    }

    async fn attempt(&self, cell: Cell, op: Op) -> Result<Outcome> {
        let (paths, path) = (&self.paths, |slot| self.layout.path(cell, slot));
        Ok(match (op, cell.usage()) {
            (Op::Read(slot), usage) => (Answer::Found(self.read(&path(slot), usage).await?), None),
            (Op::List(slot), _) => {
                let (listing, name) =
                    (paths.list(self.layout.directory(cell, slot), false).await?, cell.name(slot));
                let found = listing.iter().find(|listed| *listed.name == *name.as_bytes());
                (Answer::Found(found.map(|listed| listed.entry.handle.ino.shown())), None)
            }
            (Op::Count(slot), _) => match paths.lstat(path(slot)).await {
                Ok(file) => (
                    Answer::Counted { inode: file.handle.ino.shown(), links: file.counts.links.into() },
                    None,
                ),
                Err(Error::Errno(Errno::NotFound)) => (Answer::Found(None), None),
                Err(error) => return Err(error),
            },
            (Op::Make(slot), usage) => {
                let reply = match usage {
                    Use::Directories => paths.mkdir(path(slot), 0o755).await?,
                    _ => paths.create(path(slot), 0o644).await?,
                };
                let inode = reply.outcome.handle.ino.shown();
                done(reply, Some(inode))
            }
            (Op::Remove(slot), Use::Directories) => done(paths.rmdir(path(slot)).await?, None),
            (Op::Remove(slot), _) => done(paths.unlink(path(slot)).await?, None),
            (Op::Rename(from, to, mode), _) => done(paths.rename(path(from), path(to), mode).await?, None),
            (Op::Set(slot, value), Use::Owners) => {
                let set = SetAttr { uid: Some(value as u32), ..SetAttr::default() };
                done(paths.setattr(path(slot), set).await?, None)
            }
            (Op::Set(slot, value), Use::Lengths) => {
                let set = SetAttr { size: Some(value), ..SetAttr::default() };
                done(paths.setattr(path(slot), set).await?, None)
            }
            (Op::Set(slot, value), _) => {
                let file = self.open(&path(slot), Access { write: true, ..Access::default() }).await?;
                file.write(0, &contents::encode(slot, value)).await?;
                match file.flush().await {
                    Err(Errno::NoSpace) => (Answer::Held, None),
                    flushed => flushed.map(|()| (Answer::Done { inode: None, early: true }, None))?,
                }
            }
            (Op::Link(..), _) => unreachable!("a link needs a handle"),
        })
    }

    async fn read(&self, path: &str, usage: Use) -> Result<Option<u64>> {
        match usage {
            Use::Files | Use::Directories => match self.paths.lstat(path).await {
                Err(Error::Errno(Errno::NotFound)) => Ok(None),
                found => Ok(Some(found?.handle.ino.shown())),
            },
            Use::Owners => Ok(contents::owner(self.paths.lstat(path).await?.core.uid)),
            Use::Contents => Ok(contents::decode(&self.start_of(path, size_of::<u64>()).await?)),
            Use::Lengths => Ok(contents::length(self.start_of(path, contents::LENGTHS.end).await?.len())),
        }
    }

    async fn start_of(&self, path: &str, length: usize) -> Result<Bytes> {
        Ok(self.open(path, Access { read: true, ..Access::default() }).await?.read(0, length).await?)
    }
}

fn done<T>(reply: Reply<T>, inode: Option<u64>) -> Outcome {
    (Answer::Done { inode, early: reply.early }, reply.early.then(|| reply.with(())))
}

fn refusal(error: Error) -> Answer {
    match error {
        Error::Errno(Errno::Exists) => Answer::Exists,
        Error::Errno(Errno::NotFound) => Answer::Missing,
        Error::Errno(Errno::NoSpace) => Answer::NoSpace,
        Error::Lost(Lost::Discarded) => Answer::Discarded,
        other => Answer::Failed(other.to_string()),
    }
}
