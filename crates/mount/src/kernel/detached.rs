//! How the [helper](super::helper) reaches a file on a mount that no path leads to any more, as after `umount -l`.
//!
//! Only a file that some program has open can still be read there, and `/proc` leads to that program's descriptor.

use std::{
    fs,
    os::fd::OwnedFd,
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx};

/// The processes in which files have been found lately, since a look at all takes long.
static USERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
const MAX_USERS: usize = 64;

/// A descriptor that only names the file with this number on this device.
pub(super) fn find_open_file(device: &str, number: u64) -> Option<OwnedFd> {
    let users = USERS.lock().clone();
    users.iter().find_map(|process| find_in(process, device, number)).or_else(|| {
        let mut processes = fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.path());
        processes.find_map(|process| {
            let file = find_in(&process, device, number)?;
            let mut users = USERS.lock();
            users.insert(0, process);
            users.truncate(MAX_USERS);
            Some(file)
        })
    })
}

fn find_in(process: &Path, device: &str, number: u64) -> Option<OwnedFd> {
    let line = format!("\nino:\t{number}\n");
    fs::read_dir(process.join("fdinfo")).ok()?.flatten().find_map(|entry| {
        fs::read_to_string(entry.path()).ok().filter(|info| info.contains(&line))?;
        let path = process.join("fd").join(entry.file_name());
        let file = open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        // The program may have put any other file there meanwhile.
        let found = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
        (found.stx_ino == number && format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device)
            .then_some(file)
    })
}
