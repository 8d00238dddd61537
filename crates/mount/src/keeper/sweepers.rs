//! Dropping a dead mount's pages, in a way that no kill can turn into a process that never ends.
//!
//! A notice would do it, but that waits for requests, on older kernels past any signal, and keeps the connection alive meanwhile.
//! If the keeper were killed then, nobody would ever answer. The kernel also drops a file's pages when it is opened, unless the
//! answer says to keep them. So children that hold no device open each file, and the keeper answers just enough for that.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
    time::{Duration, UNIX_EPOCH},
};

use rankfs_fuse::{
    Encoded, Errno, FileAttr, FileHandle, FileType, FopenFlags, INodeNo, Notifier, Opcode, Request,
};
use rustix::{
    fs::{AtFlags, Mode, OFlags, StatxFlags, openat, statx},
    process::{Pid, Signal, WaitOptions, kill_process, waitpid},
};

use crate::fuse::{answer::GENERATION, attach::mount_nowhere};

/// A file that is slow to sweep holds up only one of them.
const COUNT: usize = 4;
/// In the mount's top, before a node id.
const NAME: &str = ".rankfs-swept-";
/// The same for a look-up that tells the kernel that the file is empty.
const EMPTYING_NAME: &str = ".rankfs-emptied-";
/// The kernel drops that answer if a job has touched the inode meanwhile.
const TRIES_TO_EMPTY: usize = 1000;

/// How the file system can be mounted once more. Its own paths may be gone, or in other namespaces.
pub enum Source<'a> {
    BlockDevice(&'a Path),
    /// The number of an opening of `/dev/fuse`.
    Connection(i32),
}

/// Those that have not ended yet. Dropping this kills them.
#[derive(Default)]
pub struct Sweepers(Vec<Pid>);

impl Sweepers {
    /// Call it only in a process with one thread.
    #[allow(unsafe_code, reason = "a call of the C library")]
    pub fn start(files: &[u64], source: &Source) -> Sweepers {
        let start_one = |share| {
            // SAFETY: no other thread can hold a lock.
            match unsafe { libc::fork() } {
                0 => {
                    if let Err(error) = sweep(share, source) {
                        tracing::error!("cannot drop the pages of a mount that has died: {error}");
                    }
                    // SAFETY: it ends the process, so that nothing uses the descriptors that were closed.
                    unsafe { libc::_exit(0) }
                }
                pid => Pid::from_raw(pid.max(0)),
            }
        };
        Sweepers(files.chunks(files.len().div_ceil(COUNT).max(1)).filter_map(start_one).collect())
    }

    pub fn have_ended(&mut self) -> bool {
        self.0.retain(|&pid| matches!(waitpid(Some(pid), WaitOptions::NOHANG), Ok(None)));
        self.0.is_empty()
    }

    /// None for any request but those by which a sweeper opens a file.
    pub fn answer(&self, request: &Request, kernel: &Notifier) -> Option<Encoded> {
        self.0.iter().find(|pid| pid.as_raw_pid() as u32 == request.pid())?;
        // The kernel must not take these, or a job would read by a wrong size. It drops an answer that a notice has overtaken, and
        // such a notice waits for nothing.
        let unheeded = |id| kernel.inval_inode(id, -1, 0).ok().map(|()| any_attributes(id));
        Some(match request.opcode() {
            Opcode::Lookup => {
                let id_after =
                    |prefix| request.name()?.to_str()?.strip_prefix(prefix)?.parse().ok().map(INodeNo);
                let attributes =
                    id_after(EMPTYING_NAME).map(any_attributes).or_else(|| unheeded(id_after(NAME)?))?;
                Encoded::entry(&Duration::ZERO, &Duration::ZERO, &attributes, GENERATION)
            }
            Opcode::Getattr => Encoded::attr(&Duration::ZERO, &unheeded(request.node())?),
            Opcode::Getxattr => Encoded::error(Errno::ENODATA),
            Opcode::Open => Encoded::opened(FileHandle(0), FopenFlags::empty()),
            _ => return None,
        })
    }
}

impl Drop for Sweepers {
    fn drop(&mut self) {
        self.0.iter().for_each(|&pid| _ = kill_process(pid, Signal::KILL));
    }
}

fn sweep(files: &[u64], source: &Source) -> io::Result<()> {
    let top = match source {
        Source::BlockDevice(path) => {
            close_all_but(None)?;
            // The kernel finds the file system by its device, but only if this agrees on whether it is read-only.
            let source = ("source", path.display().to_string());
            mount_nowhere("fuseblk", std::slice::from_ref(&source))
                .or_else(|_| mount_nowhere("fuseblk", &[source, ("ro", String::new())]))?
        }
        Source::Connection(device) => {
            let top = mount_nowhere("fuse", &[("fd", device.to_string())])?;
            close_all_but(Some(&top))?;
            top
        }
    };
    let how = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::NOFOLLOW;
    for node in files {
        if openat(&top, format!("{NAME}{node}"), how, Mode::empty()).is_err() {
            empty(&top, *node);
        }
    }
    Ok(())
}

/// For a file that cannot be opened, as when a job has a lease on it. This is second best: later reads ask for the size and fail,
/// but one that is under way can find the file's end early.
fn empty(top: &OwnedFd, node: u64) {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    let look_up = || statx(top, format!("{EMPTYING_NAME}{node}"), flags, StatxFlags::SIZE);
    (0..TRIES_TO_EMPTY).all(|_| look_up().is_ok_and(|found| found.stx_size > 0));
}

/// And but for the standard streams.
#[allow(unsafe_code, reason = "a call of the C library")]
fn close_all_but(kept: Option<&OwnedFd>) -> io::Result<()> {
    let kept = kept.map_or(2, AsRawFd::as_raw_fd) as u32;
    for (first, last) in [(3, kept - 1), (kept + 1, u32::MAX)] {
        // SAFETY: the sweeper never returns to the owners of these descriptors.
        if first <= last && unsafe { libc::syscall(libc::SYS_close_range, first, last, 0) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Only the kind matters.
#[rustfmt::skip]
fn any_attributes(ino: INodeNo) -> FileAttr {
    let kind = if ino == INodeNo::ROOT { FileType::Directory } else { FileType::RegularFile };
    let time = UNIX_EPOCH;
    FileAttr {
        ino, size: 0, blocks: 0, atime: time, mtime: time, ctime: time, kind, perm: 0, nlink: 1, uid: 0, gid: 0, rdev: 0, blksize: 0,
    }
}
