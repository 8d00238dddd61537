//! The helper's rename of an entry that has mounts on it.

use std::{os::fd::AsRawFd, path::Path};

use nix::sched::{CloneFlags, unshare};
use rustix::{
    fs::{Mode, OFlags, ResolveFlags, open, openat2, renameat},
    io::{Errno, Result},
    mount::{MountPropagationFlags, UnmountFlags, mount_change, unmount},
};

use crate::callers;

/// The paths are from `top`. The thread must end afterwards.
pub fn rename(top: &Path, device: &str, from: &Path, to: &Path) -> Result<()> {
    let flags = OFlags::PATH | OFlags::CLOEXEC;
    let top = open(top, flags, Mode::empty())?;
    // On any other file system it would be a real rename, and by root.
    callers::number_on(device, format!("/proc/self/fd/{}", top.as_raw_fd()).as_ref()).ok_or(Errno::XDEV)?;
    let place_of = |path: &Path| {
        let path = Path::new(".").join(path);
        let (dir, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let within = ResolveFlags::NO_SYMLINKS | ResolveFlags::NO_XDEV;
        openat2(&top, dir, flags, Mode::empty(), within).map(|dir| (dir, name.to_owned()))
    };
    let (from, to) = (place_of(from)?, place_of(to)?);
    let rename = || renameat(&from.0, &from.1, &to.0, &to.1);
    match rename() {
        Err(Errno::BUSY) => leave_all_mounts().and_then(|()| rename()),
        outcome => outcome,
    }
}

/// The kernel refuses to rename a mount point of the caller's own namespace. So this thread gets one with none.
fn leave_all_mounts() -> Result<()> {
    unshare(CloneFlags::CLONE_NEWNS).map_err(|errno| Errno::from_raw_os_error(errno as i32))?;
    // Without this, the unmount would spread to the machine's own mounts.
    mount_change("/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)?;
    unmount("/", UnmountFlags::DETACH)
}
