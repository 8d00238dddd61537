//! The directories that processes use, as far as `/proc` shows them. The kernel tells a mount nothing of most.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

/// The inode numbers of all threads' working and root directories on this device. It may take long.
pub fn working_directories(device: &str) -> FxHashSet<u64> {
    directories_on(device, all_threads().flat_map(|thread| ["cwd", "root"].map(|link| thread.join(link))))
}

/// Their directories in `/proc`.
fn all_threads() -> impl Iterator<Item = PathBuf> {
    entries("/proc".as_ref()).flat_map(|process| entries(&process.join("task")))
}

fn directories_on(device: &str, links: impl Iterator<Item = PathBuf>) -> FxHashSet<u64> {
    links
        .filter_map(|link| statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok())
        .filter(|found| FileType::from_raw_mode(found.stx_mode.into()) == FileType::Directory)
        .filter(|found| format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device)
        .map(|found| found.stx_ino)
        .collect()
}

fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}
