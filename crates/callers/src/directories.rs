//! What processes use without opening it, as far as `/proc` shows that. The kernel tells a mount nothing of it.
//!
//! Each search gives inode numbers on one device. It may take long.

use std::{
    fs, io,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use rustc_hash::FxHashSet;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use crate::{
    files,
    mount_points::{processes, unless_gone},
};

/// All threads' working and root directories, and whatever is [held by its path](held_by_path).
pub fn unopened_directories(device: &str) -> io::Result<FxHashSet<u64>> {
    let mut found = held_by_path(device)?;
    for process in processes()? {
        for thread in entries(&process.join("task"))? {
            found.extend(["cwd", "root"].iter().filter_map(|link| number_on(device, &thread.join(link))));
        }
    }
    Ok(found)
}

/// Whatever has a descriptor with `O_PATH`.
pub fn held_by_path(device: &str) -> io::Result<FxHashSet<u64>> {
    // The link's mode says whether its descriptor can read or write.
    let only_names =
        |link: &&PathBuf| link.symlink_metadata().is_ok_and(|it| it.permissions().mode() & 0o777 == 0);
    let mut found = FxHashSet::default();
    for process in processes()? {
        found.extend(
            entries(&process.join("fd"))?
                .iter()
                .filter(only_names)
                .filter_map(|link| number_on(device, link)),
        );
    }
    Ok(found)
}

/// A link in `/proc` by which the thread holds the inode with that number: its working directory, its root or a descriptor.
pub fn link_to(thread: u32, device: &str, number: u64) -> Option<PathBuf> {
    let descriptors = entries(&files::path(thread, "fd")).unwrap_or_default();
    let mut links = ["cwd", "root"].map(|link| files::path(thread, link)).into_iter().chain(descriptors);
    links.find(|link| number_on(device, link) == Some(number))
}

/// The inode number at a path, if it is on that device. The inode's file system is asked nothing.
pub fn number_on(device: &str, link: &Path) -> Option<u64> {
    let found = statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::INO).ok()?;
    (format!("{}:{}", found.stx_dev_major, found.stx_dev_minor) == device).then_some(found.stx_ino)
}

fn entries(dir: &Path) -> io::Result<Vec<PathBuf>> {
    let listed = fs::read_dir(dir).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    Ok(unless_gone(listed)?.unwrap_or_default())
}
