//! The directories that processes use without having opened them, of which the kernel tells a mount nothing.

use std::{
    fs,
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

/// The inode numbers of all threads' working and root directories on this device. It may take long.
pub fn working_directories(device: &str) -> FxHashSet<u64> {
    let threads = entries("/proc".as_ref()).flat_map(|process| entries(&process.join("task")));
    threads
        .flat_map(|thread| ["cwd", "root"].map(|link| thread.join(link)))
        .filter_map(|link| statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok())
        .filter(|found| format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device)
        .map(|found| found.stx_ino)
        .collect()
}

fn entries(dir: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path())
}
