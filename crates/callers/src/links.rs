//! How a mount's helper reaches a file on a mount that no path leads into any more, as after `umount -l`.
//!
//! Only a file that some program has open or mapped has pages that matter, and `/proc` leads to that program's descriptor.

use std::{
    fs,
    os::fd::{AsRawFd, OwnedFd},
    path::{Path, PathBuf},
};

use parking_lot::Mutex;
use rustix::{
    fs::{AtFlags, Mode, OFlags, StatxFlags, open, statx},
    io::{Errno, Result},
};

use crate::parse_mapping;

/// The processes in which files have been found lately, since a look at all takes long.
static USERS: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());
const MAX_USERS: usize = 64;

/// Gives a process's links that may lead to the file with this number.
pub type Links = fn(&Path, u64) -> Vec<PathBuf>;

/// Runs an errand on a link to the file with this number on this device. None if no program has it where that is allowed.
pub fn run_on_file_in_use<T>(
    (device, number): (&str, u64),
    links: Links,
    errand: impl Fn(&Path) -> Result<T>,
) -> Option<Result<T>> {
    let run_in = |process: &PathBuf| {
        let files =
            links(process, number).into_iter().filter_map(|link| open_if_it_is(&link, device, number));
        let mut outcomes = files.map(|file| errand(format!("/proc/self/fd/{}", file.as_raw_fd()).as_ref()));
        outcomes.find(|outcome| !matches!(outcome, Err(Errno::ROFS)))
    };
    let users = USERS.lock().clone();
    users.iter().find_map(run_in).or_else(|| {
        let mut processes = fs::read_dir("/proc").ok()?.flatten().map(|entry| entry.path());
        processes.find_map(|process| {
            let outcome = run_in(&process)?;
            let mut users = USERS.lock();
            users.insert(0, process);
            users.truncate(MAX_USERS);
            Some(outcome)
        })
    })
}

pub fn descriptors(process: &Path, number: u64) -> Vec<PathBuf> {
    let line = format!("\nino:\t{number}\n");
    let infos = fs::read_dir(process.join("fdinfo")).into_iter().flatten().flatten();
    let its = infos.filter(|entry| fs::read_to_string(entry.path()).is_ok_and(|info| info.contains(&line)));
    its.map(|entry| process.join("fd").join(entry.file_name())).collect()
}

/// This look waits for the process's memory, which a page fault may hold. So it is not for an errand that a fill waits for.
pub fn mappings(process: &Path, number: u64) -> Vec<PathBuf> {
    let maps = fs::read(process.join("maps")).unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let its = maps.lines().filter_map(parse_mapping).filter(|it| it.ino == number);
    its.map(|it| process.join(format!("map_files/{:x}-{:x}", it.addresses.start, it.addresses.end))).collect()
}

/// A descriptor that only names the file. The program may have put any other there meanwhile.
fn open_if_it_is(link: &Path, device: &str, number: u64) -> Option<OwnedFd> {
    let file = open(link, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let found = statx(&file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    (found.stx_ino == number && format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device)
        .then_some(file)
}
