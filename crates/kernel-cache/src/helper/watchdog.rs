//! Ends the connection of a mount that was killed with its keeper, and cannot exit.
//!
//! A notice that drops a page or a name waits, in the kernel and past any signal, for requests that hold that page or that
//! directory. If the mount is killed meanwhile, nobody answers those. The kernel would fail them once the mount's device was
//! closed, but the waiting thread keeps that open. The keeper aborts the connection then. If that has not
//! happened by the end of the longest life that a keeper can have, the [helper](super) does it.

use std::{fs::File, io::Write, thread, time::Duration};

use rustix::{
    fs::{Mode, OFlags, openat},
    mount::{FsMountFlags, FsOpenFlags, MountAttrFlags, fsconfig_create, fsmount, fsopen},
    process::getppid,
};

use crate::callers;

/// After the mount's death. Its locks pass on when it is evicted, a second later at the earliest.
pub const KEEPERS_LONGEST_LIFE: Duration = Duration::from_secs(44);
const CONNECTIONS: &str = "/sys/fs/fuse/connections";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// For the helper, which a mount that does exit takes with it. `device` is the mount's, as `MAJOR:MINOR`.
pub fn start(device: &str) {
    // It is opened now, since by then the number could be another file system's.
    let (Some(mut switch), Some(mount)) = (abort_switch(device), getppid()) else { return };
    _ = thread::Builder::new().spawn(move || {
        while callers::has_lost_its_first_thread(mount.as_raw_pid() as u32) != Ok(true) {
            thread::sleep(LOOK_EVERY);
        }
        thread::sleep(KEEPERS_LONGEST_LIFE);
        _ = switch.write_all(b"1");
    });
}

/// Writing to it ends the connection of the mount with this device, and no other.
pub fn abort_switch(device: &str) -> Option<File> {
    let (major, minor) = device.split_once(':')?;
    let name = format!("{}/abort", major.parse::<u32>().ok()? << 20 | minor.parse::<u32>().ok()?);
    // Not every machine has mounted the kernel's list of connections. Root can make a mount of it that has no path.
    let unmounted = || {
        let context = fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        fsconfig_create(&context)?;
        let list = fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?;
        openat(list, &name, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty()).map(File::from)
    };
    File::options().write(true).open(format!("{CONNECTIONS}/{name}")).or_else(|_| unmounted()).ok()
}
