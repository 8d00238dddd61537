//! Dropping a dead mount's pages, in a way that no kill can turn into a process that never ends.
//!
//! A notice would do it, but that waits for requests, on older kernels past any signal, and keeps the connection alive meanwhile.
//! If the keeper were killed then, nobody would ever answer. The kernel also drops a file's pages when it is opened, unless the
//! answer says to keep them. So children that hold no device open each file, and the keeper answers just enough for that.

use std::{
    io,
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
    time::{Duration, Instant, UNIX_EPOCH},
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
const START_AGAIN_AFTER: Duration = Duration::from_millis(100);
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

/// Dropping this kills them.
#[derive(Default)]
pub struct Sweepers {
    running: Vec<(Pid, Vec<u64>)>,
    /// The shares of the files that have no sweeper, as none could be started or it has failed.
    waiting: Vec<Vec<u64>>,
    next_start: Option<Instant>,
}

impl Sweepers {
    pub fn for_files(files: &[u64]) -> Sweepers {
        let waiting = files.chunks(files.len().div_ceil(COUNT).max(1)).map(Vec::from).collect();
        Sweepers { running: Vec::new(), waiting, next_start: None }
    }

    /// Starts those that are missing, and says whether every file has been swept. Call it only in a process with one thread.
    pub fn go_on(&mut self, source: &Source) -> bool {
        self.running.retain_mut(|(pid, share)| match waitpid(Some(*pid), WaitOptions::NOHANG) {
            Ok(None) => true,
            Ok(Some((_, status))) if status.exit_status() == Some(0) => false,
            _ => {
                self.waiting.push(std::mem::take(share));
                false
            }
        });
        if !self.waiting.is_empty() && self.next_start.is_none_or(|at| at <= Instant::now()) {
            self.next_start = Some(Instant::now() + START_AGAIN_AFTER);
            for share in std::mem::take(&mut self.waiting) {
                match start(&share, source) {
                    Some(pid) => self.running.push((pid, share)),
                    None => self.waiting.push(share),
                }
            }
        }
        self.running.is_empty() && self.waiting.is_empty()
    }

    /// None for any request but those by which a sweeper opens a file.
    pub fn answer(&self, request: &Request, kernel: &Notifier) -> Option<Encoded> {
        self.running.iter().find(|(pid, _)| pid.as_raw_pid() as u32 == request.pid())?;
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
        self.running.iter().for_each(|&(pid, _)| _ = kill_process(pid, Signal::KILL));
    }
}

/// None if the node has no room for a process.
#[allow(unsafe_code, reason = "a call of the C library")]
fn start(files: &[u64], source: &Source) -> Option<Pid> {
    // SAFETY: no other thread can hold a lock.
    match unsafe { libc::fork() } {
        0 => {
            let swept = sweep(files, source).inspect_err(|error| {
                tracing::error!("cannot drop the pages of a mount that has died: {error}")
            });
            let may_work_later = |error: io::Error| {
                matches!(error.raw_os_error(), Some(libc::ENOMEM | libc::ENFILE | libc::EMFILE))
            };
            // SAFETY: it ends the process, so that nothing uses the descriptors that were closed.
            unsafe { libc::_exit(swept.is_err_and(may_work_later).into()) }
        }
        pid => Pid::from_raw(pid.max(0)),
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
