//! The directories that processes use, as far as `/proc` shows them. The kernel tells a mount nothing of most.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

use super::read;

/// A look at each takes about a microsecond.
const MAX_DESCRIPTORS_AT_A_GLANCE: usize = 64;

/// The inode numbers of all threads' working and root directories on this device. It may take long.
pub fn working_directories(device: &str) -> FxHashSet<u64> {
    directories_on(device, all_threads().flat_map(|thread| ["cwd", "root"].map(|link| thread.join(link))))
}

/// The same for all processes' descriptors that have `O_PATH`.
pub fn held_directories(device: &str) -> FxHashSet<u64> {
    directories_on(device, all_descriptors().filter(|link| link.symlink_metadata().is_ok_and(has_o_path)))
}

/// Those to which a descriptor leads, as `/proc` names them.
pub fn kept_mount_namespaces() -> impl Iterator<Item = PathBuf> {
    let targets = all_descriptors().filter_map(|link| link.read_link().ok());
    targets.filter(|target| target.as_os_str().as_encoded_bytes().starts_with(b"mnt:["))
}

/// Their directories in `/proc`.
pub fn all_threads() -> impl Iterator<Item = PathBuf> {
    processes().flat_map(|process| entries(&process.join("task")))
}

fn all_descriptors() -> impl Iterator<Item = PathBuf> {
    processes().flat_map(|process| {
        // A first thread that has ended shows none.
        let mut tables =
            entries(&process.join("task")).map(|thread| Vec::from_iter(entries(&thread.join("fd"))));
        tables.find(|table| !table.is_empty()).unwrap_or_default()
    })
}

/// False if neither the thread's process has a descriptor with `O_PATH`, nor the thread a child that might. It never blocks.
pub fn may_hold_a_path(pid: u32) -> bool {
    let Ok(descriptors) = fs::read_dir(format!("/proc/{pid}/fd")) else { return true };
    let mut count = 0;
    for descriptor in descriptors.flatten() {
        count += 1;
        if count > MAX_DESCRIPTORS_AT_A_GLANCE || descriptor.metadata().is_ok_and(has_o_path) {
            return true;
        }
    }
    // One that is exiting shows no descriptors, and may have left children.
    count == 0 || !read(pid, &format!("task/{pid}/children")).is_empty()
}

/// A descriptor's link has the rights with which it was opened.
fn has_o_path(link: fs::Metadata) -> bool {
    link.mode() & 0o777 == 0
}

fn directories_on(device: &str, links: impl Iterator<Item = PathBuf>) -> FxHashSet<u64> {
    links
        .filter_map(|link| statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok())
        .filter(|found| FileType::from_raw_mode(found.stx_mode.into()) == FileType::Directory)
        .filter(|found| format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device)
        .map(|found| found.stx_ino)
        .collect()
}

fn processes() -> impl Iterator<Item = PathBuf> {
    entries("/proc".as_ref())
}

fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}
