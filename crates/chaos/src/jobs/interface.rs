//! The same calls on a file, through a mount or through the C library.

use std::{
    ffi::c_int,
    fs,
    io::{self, Write},
    os::{fd::AsFd, unix::fs::FileExt},
    path::{Path, PathBuf},
};

use nix::fcntl::{FcntlArg, fcntl};
use rustix::fs::{AtFlags, CWD, FlockOperation, Mode, OFlags, fcntl_lock, flock, openat, unlinkat};

use super::bindings::CClient;

pub enum Interface {
    Mount(PathBuf),
    /// One directory of a mount, which holds every file that is named. No path is walked to reach it.
    Directory(fs::File),
    Library(CClient),
}

pub enum Descriptor<'a> {
    Kernel(fs::File),
    Library(&'a CClient, c_int),
}

/// Who holds a lock. The library has only the first kind, and the other two exclude each other.
#[derive(Clone, Copy, PartialEq)]
pub enum LockKind {
    /// The opening, by `flock`.
    Flock,
    /// The process, by `F_SETLKW`.
    Process,
    /// The opening, by `F_OFD_SETLKW`.
    Opening,
}

impl Interface {
    pub fn open(&self, path: &str, flags: OFlags) -> io::Result<Descriptor<'_>> {
        let in_kernel = |directory, path: &Path| {
            let file = openat(directory, path, flags | OFlags::CLOEXEC, Mode::from_raw_mode(0o644))?;
            io::Result::Ok(Descriptor::Kernel(file.into()))
        };
        Ok(match self {
            Interface::Mount(mount) => in_kernel(CWD, &mount.join(path))?,
            Interface::Directory(directory) => in_kernel(directory.as_fd(), last_name(path))?,
            Interface::Library(client) => {
                Descriptor::Library(client, client.open(path, flags.bits() as c_int)?)
            }
        })
    }

    pub fn remove(&self, path: &str) -> io::Result<()> {
        match self {
            Interface::Mount(mount) => fs::remove_file(mount.join(path)),
            Interface::Directory(directory) => Ok(unlinkat(directory, last_name(path), AtFlags::empty())?),
            Interface::Library(client) => client.unlink(path),
        }
    }
}

fn last_name(path: &str) -> &Path {
    Path::new(path.rsplit_once('/').map_or(path, |(_, name)| name))
}

impl Descriptor<'_> {
    pub fn read(&self, room: &mut [u8], at: u64) -> io::Result<usize> {
        match self {
            Descriptor::Kernel(file) => file.read_at(room, at),
            Descriptor::Library(client, fd) => client.read(*fd, room, at),
        }
    }

    /// One call, which appends if it has no offset. As on a disk, only an error may cut it short, and the next call
    /// must then give that error.
    pub fn write(&self, bytes: &[u8], at: Option<u64>) -> io::Result<()> {
        let write = |bytes: &[u8], at: Option<u64>| match (self, at) {
            (Descriptor::Kernel(file), Some(at)) => file.write_at(bytes, at),
            (Descriptor::Kernel(file), None) => (&*file).write(bytes),
            (Descriptor::Library(client, fd), _) => client.write(*fd, bytes, at),
        };
        let written = write(bytes, at)?;
        if written == bytes.len() {
            return Ok(());
        }
        write(&bytes[written..], at.map(|at| at + written as u64))?;
        Err(io::Error::other("a short write"))
    }

    pub fn truncate(&self, length: u64) -> io::Result<()> {
        match self {
            Descriptor::Kernel(file) => file.set_len(length),
            Descriptor::Library(client, fd) => client.truncate(*fd, length),
        }
    }

    pub fn sync(&self) -> io::Result<()> {
        match self {
            Descriptor::Kernel(file) => file.sync_all(),
            Descriptor::Library(client, fd) => client.fsync(*fd),
        }
    }

    /// Waits for an exclusive lock on the whole file, or gives it up.
    pub fn set_lock(&self, kind: LockKind, held: bool) -> io::Result<()> {
        let operation = if held { FlockOperation::LockExclusive } else { FlockOperation::Unlock };
        match (self, kind) {
            (Descriptor::Library(client, fd), _) => client.flock(*fd, operation as c_int),
            (Descriptor::Kernel(file), LockKind::Flock) => Ok(flock(file, operation)?),
            (Descriptor::Kernel(file), LockKind::Process) => Ok(fcntl_lock(file, operation)?),
            (Descriptor::Kernel(file), LockKind::Opening) => {
                let l_type = if held { libc::F_WRLCK } else { libc::F_UNLCK } as i16;
                let whole = libc::flock { l_type, l_whence: 0, l_start: 0, l_len: 0, l_pid: 0 };
                Ok(fcntl(file, FcntlArg::F_OFD_SETLKW(&whole)).map(drop)?)
            }
        }
    }

    pub fn close(self) -> io::Result<()> {
        match self {
            Descriptor::Kernel(file) => Ok(nix::unistd::close(file)?),
            Descriptor::Library(client, fd) => client.close(fd),
        }
    }
}
