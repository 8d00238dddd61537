//! The paths that a waiting thread has given to its call, from its memory.
//!
//! Another of its threads could change them meanwhile. That could only spoil the answer to this call.

use std::{
    ffi::{CStr, OsStr},
    fs::{self, File},
    os::unix::{ffi::OsStrExt, fs::FileExt},
    path::{Path, PathBuf},
};

use super::{SystemCall, files};
use crate::files::spawn_blocking;

/// Whether it waits in an unmount that names this path, in our own mount namespace.
pub async fn unmounts(pid: u32, path: &Path) -> bool {
    let Some((libc::SYS_umount2, arguments)) = call_of(pid).await else { return false };
    let (Some(named), wanted) = (path_at(pid, arguments[0]).await, path.to_owned()) else { return false };
    let look = move || {
        let is_here =
            fs::read_link(files::path(pid, "ns/mnt")).ok()? == fs::read_link("/proc/self/ns/mnt").ok()?;
        let from = fs::read_link(files::path(pid, "cwd")).ok()?;
        let named = from.join(OsStr::from_bytes(&named));
        // The mount has left its path by now, so this sends it no request.
        Some(is_here && (named == wanted || named.canonicalize().ok()? == wanted))
    };
    matches!(spawn_blocking(look).await, Ok(Some(true)))
}

/// False only if it is seen to wait in a call that is no rename, or that is between other names than these.
pub async fn may_be_renaming(pid: u32, old: &[u8], new: &[u8]) -> bool {
    let (source, target) = match call_of(pid).await {
        None => return true,
        #[cfg(target_arch = "x86_64")]
        Some((libc::SYS_rename, arguments)) => (arguments[0], arguments[1]),
        Some((libc::SYS_renameat | libc::SYS_renameat2, arguments)) => (arguments[1], arguments[3]),
        Some(_) => return false,
    };
    let [source, target] = paths_at(pid, [source, target]).await;
    source.is_none_or(|path| ends_with(&path, old)) && target.is_none_or(|path| ends_with(&path, new))
}

/// The last name of a path, and how another process can reach the directory before it.
pub struct Named {
    pub dir: PathBuf,
    pub name: Vec<u8>,
}

/// None unless it is seen to wait in a rename.
pub async fn paths_of_rename(pid: u32) -> Option<[Named; 2]> {
    let [old_start, old, new_start, new, ..] = match call_of(pid).await? {
        #[cfg(target_arch = "x86_64")]
        (libc::SYS_rename, [old, new, ..]) => [libc::AT_FDCWD as u64, old, libc::AT_FDCWD as u64, new, 0, 0],
        (libc::SYS_renameat | libc::SYS_renameat2, arguments) => arguments,
        _ => return None,
    };
    let named = async |start: u64, address| {
        let path = through_proc(pid, start as i32, &path_at(pid, address).await?);
        Some(Named { dir: path.parent()?.to_owned(), name: path.file_name()?.as_bytes().to_owned() })
    };
    Some([named(old_start, old).await?, named(new_start, new).await?])
}

fn through_proc(pid: u32, start: i32, path: &[u8]) -> PathBuf {
    let path = Path::new(OsStr::from_bytes(path));
    match path.strip_prefix("/") {
        Ok(from_root) => files::path(pid, "root").join(from_root),
        Err(_) if start == libc::AT_FDCWD => files::path(pid, "cwd").join(path),
        Err(_) => files::path(pid, &format!("fd/{start}")).join(path),
    }
}

/// What the paths of a call do with `..`. Those in symbolic links do not show here.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Climb {
    None,
    OnTheWay,
    /// One ends with that, and has led above its start.
    AtTheEnd,
}

/// By any argument that may be a path. All is possible if the mount is too short of descriptors to look.
pub async fn climb_of(pid: u32) -> Climb {
    let arguments = match SystemCall::of(pid).await {
        // The text of a new link is not walked.
        Ok(SystemCall { number: libc::SYS_symlinkat, arguments: [_, _, path, ..] }) => [path, 0, 0, 0, 0, 0],
        #[cfg(target_arch = "x86_64")]
        Ok(SystemCall { number: libc::SYS_symlink, arguments: [_, path, ..] }) => [path, 0, 0, 0, 0, 0],
        Ok(call) => call.arguments,
        Err(super::Unknown::Failed) => return Climb::AtTheEnd,
        Err(super::Unknown::Hidden) => return Climb::None,
    };
    let paths = paths_at(pid, [arguments[0], arguments[1], arguments[2], arguments[3]]).await;
    paths.iter().flatten().map(|path| climb_in(path)).max().unwrap_or(Climb::None)
}

fn climb_in(path: &[u8]) -> Climb {
    let (mut depth, mut leads_above, mut climb) = (0, false, Climb::None);
    for name in path.split(|&byte| byte == b'/').filter(|name| !matches!(name, [] | [b'.'])) {
        depth += if name == b".." { -1 } else { 1 };
        leads_above |= depth < 0;
        climb = match name {
            b".." if leads_above => Climb::AtTheEnd,
            b".." => Climb::OnTheWay,
            _ => climb.min(Climb::OnTheWay),
        };
    }
    climb
}

fn ends_with(path: &[u8], name: &[u8]) -> bool {
    Path::new(OsStr::from_bytes(path)).ends_with(OsStr::from_bytes(name))
}

/// Whether its path ends in a slash, so that the kernel refuses anything but a directory there.
pub async fn names_a_directory(pid: u32) -> bool {
    let Some((_, arguments)) = call_of(pid).await else { return false };
    // A call has its path first, or else after a descriptor, which is no address.
    let path = match path_at(pid, arguments[0]).await {
        None => path_at(pid, arguments[1]).await,
        path => path,
    };
    path.is_some_and(|path| path.ends_with(b"/"))
}

/// Its number and arguments. None if they are unknown.
async fn call_of(pid: u32) -> Option<(libc::c_long, [u64; 6])> {
    SystemCall::of(pid).await.ok().map(|call| (call.number, call.arguments))
}

pub(super) async fn path_at(pid: u32, address: u64) -> Option<Vec<u8>> {
    let [path] = paths_at(pid, [address]).await;
    path
}

/// A read of another's memory can wait for a page, so it takes a thread. One hand-over to that serves for them all.
pub(super) async fn paths_at<const N: usize>(pid: u32, addresses: [u64; N]) -> [Option<Vec<u8>>; N] {
    let read = move || {
        let (memory, mut bytes) = (File::open(files::path(pid, "mem")).ok(), [0; libc::PATH_MAX as usize]);
        addresses.map(|address| {
            // The read ends early at memory that is not there.
            let length = memory.as_ref()?.read_at(&mut bytes, address).ok()?;
            let path = &bytes[..length];
            Some(CStr::from_bytes_until_nul(path).map_or(path, CStr::to_bytes).to_owned())
                .filter(|it| it.len() < bytes.len())
        })
    };
    spawn_blocking(read).await.unwrap_or([const { None }; N])
}
