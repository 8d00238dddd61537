//! The system calls that the helper makes on one file.

use std::{
    os::fd::{AsRawFd, OwnedFd},
    path::Path,
};

use rankfs_fuse::INodeNo;
use rustix::{
    fs::{
        AtFlags, CWD, Mode, OFlags, StatxFlags, Timespec, Timestamps, UTIME_OMIT, fsync, lremovexattr, open,
        removexattr, statx, syncfs, utimensat,
    },
    io::{Errno, Result},
    mm::{MapFlags, ProtFlags, mmap, munmap},
};

use super::{
    CANARY_CONTENTS, NO_ATTRIBUTE, TO_WRITE_BACK,
    errand::{Act, Done},
    read_ahead,
};
use crate::{DROPS_WAIT_FOR_WRITE_BACKS, callers};

pub struct Target<'a> {
    /// It ends in the file itself, or in a link to that in `/proc`.
    pub path: &'a Path,
    pub is_a_link: bool,
    pub id: INodeNo,
    pub secret: i64,
}

pub fn run(act: &Act, Target { path, is_a_link, id, secret }: Target) -> Result<Done> {
    let (flags, how) = match is_a_link {
        true => (AtFlags::empty(), TO_WRITE_BACK | OFlags::CLOEXEC),
        false => (AtFlags::SYMLINK_NOFOLLOW, TO_WRITE_BACK | OFlags::CLOEXEC | OFlags::NOFOLLOW),
    };
    let opened = || match callers::machine::may_be_leased(&id.0.to_string()) {
        true => Err(Errno::WOULDBLOCK),
        false => open(path, how, Mode::empty()),
    };
    let as_the_kernel_has_it = |wanted| statx(CWD, path, flags | AtFlags::STATX_DONT_SYNC, wanted);
    // The mount refuses the request itself, which comes after the write-backs.
    let outwait_write_backs = |file: &OwnedFd| _ = fsync(file);
    match act {
        Act::LookUp { .. } | Act::Size { .. } => {
            return Ok(Done::Number(as_the_kernel_has_it(StatxFlags::SIZE)?.stx_size));
        }
        Act::Links => return Ok(Done::Number(as_the_kernel_has_it(StatxFlags::NLINK)?.stx_nlink.into())),
        Act::Evict(eviction) => {
            let file = opened()?;
            let resident = eviction.run(&file)?;
            // Before Linux 6.16 a page can go before its write-back, which needs the original, has been sent.
            if !*DROPS_WAIT_FOR_WRITE_BACKS {
                outwait_write_backs(&file);
            }
            return Ok(Done::Resident(resident));
        }
        Act::Touch => {
            let last_access = Timespec { tv_sec: secret, tv_nsec: 0 };
            let last_modification = Timespec { tv_sec: 0, tv_nsec: UTIME_OMIT };
            utimensat(CWD, path, &Timestamps { last_access, last_modification }, flags)?;
        }
        Act::Outwait => {
            match if is_a_link { removexattr(path, NO_ATTRIBUTE) } else { lremovexattr(path, NO_ATTRIBUTE) } {
                Err(Errno::OPNOTSUPP) => {}
                removed => removed?,
            }
        }
        Act::WriteBack { from } => write_back(&opened()?, *from as i64)?,
        Act::Fsync => outwait_write_backs(&opened()?),
        Act::ReadAhead(range) => read_ahead::run(&opened()?, range),
        Act::DirtyCanary => dirty(open(path, how | OFlags::RDWR, Mode::empty())?)?,
        Act::Syncfs => syncfs(open(path, how, Mode::empty())?)?,
    }
    Ok(Done::Nothing)
}

/// An `fsync` would wait for the file's lock.
#[allow(unsafe_code, reason = "neither rustix nor nix binds this call")]
fn write_back(file: &OwnedFd, from: i64) -> Result<()> {
    let how =
        libc::SYNC_FILE_RANGE_WAIT_BEFORE | libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: it takes only numbers.
    match unsafe { libc::sync_file_range(file.as_raw_fd(), from, 0, how) } {
        0 => Ok(()),
        _ => Err(Errno::from_io_error(&std::io::Error::last_os_error()).unwrap_or(Errno::IO)),
    }
}

/// Unmapping begins the page's write. No kernel that has a canary waits for that.
#[allow(unsafe_code, reason = "a mapping")]
fn dirty(file: OwnedFd) -> Result<()> {
    let (length, access) = (CANARY_CONTENTS.len(), ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the mapping is new, and nothing else points into it.
    unsafe {
        let page = mmap(std::ptr::null_mut(), length, access, MapFlags::SHARED, file, 0)?;
        page.cast::<u8>().write_volatile(0);
        munmap(page, length)
    }
}
