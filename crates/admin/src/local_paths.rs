//! Paths of the machine that a command runs on, for a root who must not follow a user's symbolic link.

use std::{
    ffi::OsStr,
    fs::File,
    os::{
        fd::AsRawFd,
        unix::{ffi::OsStrExt, fs::MetadataExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use rankfs_client::{MAX_SYMLINKS_FOLLOWED, UntrustedLink, is_roots_link};
use rankfs_proto::{Errno, Name};
use rustix::fs::{CWD, Mode, OFlags, PROC_SUPER_MAGIC, fstatfs, openat, readlinkat};

const FLAGS: OFlags = OFlags::PATH.union(OFlags::NOFOLLOW).union(OFlags::CLOEXEC);

/// Opens it with `O_PATH`, a name at a time, so that nothing can be exchanged between its check and its use.
pub fn open(path: &Path) -> Result<File> {
    let mut links_left = MAX_SYMLINKS_FOLLOWED;
    ensure!(!path.as_os_str().is_empty(), Errno::NotFound);
    let start = if path.is_absolute() { "/" } else { "." };
    open_from(openat(CWD, start, FLAGS, Mode::empty())?.into(), path, &mut links_left)
}

/// For a path that a command may yet have to make, and goes on to use by its name. Any other fault is for that use to find.
pub fn refuse_users_links(path: &Path) -> Result<()> {
    open(path).err().filter(anyhow::Error::is::<UntrustedLink>).map_or(Ok(()), Err)
}

/// What one name leads to.
pub enum Step {
    Directory(File),
    /// A symbolic link's target.
    Link(PathBuf),
    Other(File),
}

/// The name may be `/`.
pub fn step(at: &File, name: &OsStr) -> Result<Step> {
    let open = |flags| {
        // Only a call that asks for a directory sets off an automounter.
        let as_directory = openat(at, name, flags | OFlags::DIRECTORY, Mode::empty());
        let as_directory = as_directory.map(|it| Step::Directory(it.into()));
        as_directory.or_else(|_| openat(at, name, flags, Mode::empty()).map(|it| Step::Other(it.into())))
    };
    let (link, next) = match open(FLAGS)? {
        Step::Other(next) => (next.metadata()?, next),
        directory => return Ok(directory),
    };
    if !link.is_symlink() {
        return Ok(Step::Other(next));
    }
    let dir = at.metadata()?;
    let is_trusted =
        !rustix::process::geteuid().is_root() || is_roots_link(link.uid(), (dir.uid(), dir.mode() as u16));
    ensure!(is_trusted, UntrustedLink(Name::new(name.as_bytes())));
    // One such as /proc/PID/root does not lead where its text says.
    if fstatfs(at)?.f_type == PROC_SUPER_MAGIC {
        return Ok(open(FLAGS - OFlags::NOFOLLOW)?);
    }
    Ok(Step::Link(OsStr::from_bytes(readlinkat(&next, "", Vec::new())?.as_bytes()).into()))
}

fn open_from(mut at: File, path: &Path, links_left: &mut usize) -> Result<File> {
    for name in path {
        at = match step(&at, name)? {
            Step::Directory(next) | Step::Other(next) => next,
            Step::Link(target) => {
                *links_left = links_left.checked_sub(1).ok_or(Errno::Loop)?;
                open_from(at, &target, links_left)?
            }
        };
    }
    Ok(at)
}

/// It leads to just this inode, for as long as that stays open.
pub fn path_of(inode: &File) -> PathBuf {
    format!("/proc/self/fd/{}", inode.as_raw_fd()).into()
}
