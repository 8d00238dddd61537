//! Calls through a mount. They block.

use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read, Write},
    os::{
        fd::{AsRawFd, IntoRawFd},
        unix::fs::{DirEntryExt, FileExt, MetadataExt, OpenOptionsExt, chown},
    },
    path::PathBuf,
};

use rankfs_proto::ops::RenameMode;
use rustix::fs::{AtFlags, CWD, FlockOperation, RenameFlags, flock, linkat, renameat_with};

use super::contents;
use crate::{
    history::{Answer, Op},
    layout::{Cell, Layout, Seat, Slot, Use},
};

const REWRITES: usize = 50;

#[derive(Clone, Copy)]
pub enum Disturbance {
    Write,
    Unlink,
    Lock,
}

pub struct Posix {
    pub mount: PathBuf,
    pub layout: Layout,
}

impl Posix {
    pub fn perform(&self, cell: Cell, op: Op) -> Answer {
        self.attempt(cell, op).unwrap_or_else(refusal)
    }

    /// The inode that has this name now, with its number. A link by path would be two steps.
    pub fn handle(&self, cell: Cell, slot: Slot) -> Option<(File, u64)> {
        let file = File::options().read(true).custom_flags(libc::O_PATH).open(self.path(cell, slot)).ok()?;
        let inode = file.metadata().ok()?.ino();
        Some((file, inode))
    }

    pub fn link(&self, cell: Cell, file: &File, to: Slot) -> Answer {
        let source = format!("/proc/self/fd/{}", file.as_raw_fd());
        match linkat(CWD, source, CWD, self.path(cell, to), AtFlags::SYMLINK_FOLLOW) {
            Ok(()) => done(None),
            Err(rustix::io::Errno::STALE) => Answer::Missing,
            Err(error) => refusal(error.into()),
        }
    }

    /// Syncs every directory that this client changes.
    pub fn sync(&self, seat: Seat) -> io::Result<()> {
        let own = self.layout.directory(Cell::Private(seat, 0), 0);
        let mut directories = self.layout.shared_directories().chain([own]);
        directories.try_for_each(|directory| File::open(self.mount.join(directory))?.sync_all())
    }

    /// One of the shared locks, if it is free. Closing the file lets go of it.
    pub fn try_lock(&self, slot: Slot) -> Option<File> {
        let file = File::open(self.mount.join(self.layout.lock_file(slot))).ok()?;
        flock(&file, FlockOperation::NonBlockingLockExclusive).is_ok().then_some(file)
    }

    /// A descriptor for `length_under_lock`, later on.
    pub fn open(&self, cell: Cell, slot: Slot) -> Option<File> {
        File::open(self.path(cell, slot)).ok()
    }

    /// Does one of the things that make the kernel drop a size that it is being told. None changes the length.
    pub fn disturb(&self, slot: Slot, seat: Seat, way: Disturbance) -> io::Result<()> {
        let path = self.path(Cell::Resized, slot);
        match way {
            Disturbance::Write => {
                let file = File::options().write(true).open(path)?;
                (0..REWRITES).try_for_each(|_| file.write_all_at(&[1], 0))
            }
            Disturbance::Unlink => {
                let spare = path.with_extension(seat.to_string());
                // A client that was killed may have left it there.
                _ = fs::hard_link(path, &spare);
                fs::remove_file(spare)
            }
            Disturbance::Lock => Ok(flock(File::open(path)?, FlockOperation::LockShared)?),
        }
    }

    fn path(&self, cell: Cell, slot: Slot) -> PathBuf {
        self.mount.join(self.layout.path(cell, slot))
    }

    fn attempt(&self, cell: Cell, op: Op) -> io::Result<Answer> {
        let path = |slot| self.path(cell, slot);
        match (op, cell.usage()) {
            (Op::Read(slot), usage) => return read(path(slot), usage).map(Answer::Found),
            (Op::List(slot), _) => return self.list(cell, slot).map(Answer::Found),
            (Op::Count(slot), _) => return count(path(slot)),
            (Op::Make(slot), Use::Directories) => fs::create_dir(path(slot))?,
            (Op::Make(slot), _) => {
                return Ok(done(File::create_new(path(slot))?.metadata().ok().map(|made| made.ino())));
            }
            (Op::Remove(slot), Use::Directories) => fs::remove_dir(path(slot))?,
            (Op::Remove(slot), _) => fs::remove_file(path(slot))?,
            (Op::Rename(from, to, mode), _) => renameat_with(CWD, path(from), CWD, path(to), flags(mode))?,
            (Op::Set(slot, value), Use::Owners) => chown(path(slot), Some(value as u32), None)?,
            (Op::Set(slot, value), _) => {
                let mut file = File::options().write(true).open(path(slot))?;
                file.write_all(&contents::encode(slot, value))?;
                // Dropping the file would hide the result.
                match nix::unistd::close(file.into_raw_fd()) {
                    Err(nix::errno::Errno::ENOSPC) => return Ok(Answer::Held),
                    closed => closed?,
                }
            }
            (Op::Link(..), _) => unreachable!("a link needs a handle"),
        }
        Ok(done(None))
    }

    fn list(&self, cell: Cell, slot: Slot) -> io::Result<Option<u64>> {
        let listing = fs::read_dir(self.mount.join(self.layout.directory(cell, slot)))?;
        let (listing, name) = (listing.collect::<io::Result<Vec<_>>>()?, cell.name(slot));
        Ok(listing.iter().find(|entry| entry.file_name() == *name).map(DirEntryExt::ino))
    }
}

fn read(path: PathBuf, usage: Use) -> io::Result<Option<u64>> {
    match usage {
        Use::Files | Use::Directories => match fs::symlink_metadata(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            found => Ok(Some(found?.ino())),
        },
        Use::Owners => Ok(contents::owner(fs::symlink_metadata(path)?.uid())),
        Use::Contents => {
            let mut start = [0; size_of::<u64>()];
            let length = File::open(path)?.read(&mut start)?;
            Ok(contents::decode(&start[..length]))
        }
        Use::Lengths => length(&File::open(path)?),
    }
}

pub fn length_under_lock(file: &File) -> Answer {
    let locked = flock(file, FlockOperation::LockShared).map_err(io::Error::from);
    locked.and_then(|()| length(file)).map_or_else(refusal, Answer::Found)
}

fn length(file: &File) -> io::Result<Option<u64>> {
    file.read_at(&mut [0; contents::LENGTHS.end], 0).map(contents::length)
}

fn count(path: PathBuf) -> io::Result<Answer> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Answer::Found(None)),
        found => found.map(|file| Answer::Counted { inode: file.ino(), links: file.nlink() }),
    }
}

fn flags(mode: RenameMode) -> RenameFlags {
    match mode {
        RenameMode::Replace => RenameFlags::empty(),
        RenameMode::NoReplace => RenameFlags::NOREPLACE,
        RenameMode::Exchange => RenameFlags::EXCHANGE,
        RenameMode::Whiteout => RenameFlags::WHITEOUT,
    }
}

fn done(inode: Option<u64>) -> Answer {
    Answer::Done { inode, early: true }
}

fn refusal(error: io::Error) -> Answer {
    match error.kind() {
        ErrorKind::AlreadyExists => Answer::Exists,
        ErrorKind::NotFound => Answer::Missing,
        ErrorKind::StorageFull => Answer::NoSpace,
        _ => Answer::Failed(error.to_string()),
    }
}
