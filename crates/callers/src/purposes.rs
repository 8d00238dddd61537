//! What a thread is walking along a path for, from the system call in which it waits.

use std::{cell::OnceCell, ffi::OsStr, iter::zip, os::unix::ffi::OsStrExt, path::Path};

use libc::*;
use rankfs_proto::Name;
use serde::{Deserialize, Serialize};

use super::{
    SystemCall,
    calls::{can_be_believed, line_if_asleep},
    paths::{path_at, paths_at},
    read_aside, waiting_call,
};

// New calls have one number on all machines.
const SYS_FCHMODAT2: c_long = 452;
const SYS_SETXATTRAT: c_long = 463;
const SYS_GETXATTRAT: c_long = 464;
const SYS_LISTXATTRAT: c_long = 465;
const SYS_REMOVEXATTRAT: c_long = 466;

/// File systems that use no directory of another.
const SELF_CONTAINED: &str =
    "tmpfs ramfs proc sysfs devpts mqueue cgroup cgroup2 squashfs erofs ext3 ext4 xfs fuse";

/// They move or remove no directory, and stack no file system on one.
#[rustfmt::skip]
const PASSING: &[c_long] = &[
    SYS_newfstatat, SYS_statx, SYS_fstat, SYS_readlinkat, SYS_execve, SYS_execveat,
    SYS_mkdirat, SYS_mknodat, SYS_linkat, SYS_symlinkat, SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_truncate,
    SYS_statfs, SYS_fstatfs, SYS_getxattr, SYS_lgetxattr, SYS_fgetxattr, SYS_setxattr, SYS_lsetxattr, SYS_fsetxattr,
    SYS_listxattr, SYS_llistxattr, SYS_removexattr, SYS_lremovexattr, SYS_fremovexattr, SYS_inotify_add_watch,
    SYS_connect, SYS_bind, SYS_FCHMODAT2, SYS_SETXATTRAT, SYS_GETXATTRAT, SYS_LISTXATTRAT, SYS_REMOVEXATTRAT,
    SYS_openat, SYS_openat2, SYS_faccessat, SYS_faccessat2, SYS_chdir, SYS_fchdir, SYS_chroot, SYS_name_to_handle_at,
    SYS_open_tree, SYS_move_mount, SYS_pivot_root, SYS_umount2, SYS_mount_setattr,
];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OLDER_PASSING: &[c_long] = &[
    SYS_stat, SYS_lstat, SYS_readlink, SYS_creat, SYS_mkdir, SYS_mknod, SYS_link, SYS_symlink, SYS_unlink,
    SYS_chmod, SYS_chown, SYS_lchown, SYS_utime, SYS_utimes, SYS_open, SYS_access,
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER_PASSING: &[c_long] = &[];

#[rustfmt::skip]
const LOOKING: &[c_long] = &[
    SYS_newfstatat, SYS_statx, SYS_readlinkat, SYS_execve, SYS_execveat, SYS_statfs, SYS_getxattr, SYS_lgetxattr,
    SYS_listxattr, SYS_llistxattr, SYS_faccessat, SYS_faccessat2, SYS_chdir,
];
#[cfg(target_arch = "x86_64")]
const OLDER_LOOKING: &[c_long] = &[SYS_stat, SYS_lstat, SYS_readlink, SYS_access];
#[cfg(not(target_arch = "x86_64"))]
const OLDER_LOOKING: &[c_long] = &[];

/// They return no attributes, so the kernel asks for a directory's only to check it.
#[rustfmt::skip]
const BLIND: &[c_long] = &[
    SYS_openat, SYS_mkdirat, SYS_linkat, SYS_symlinkat, SYS_unlinkat, SYS_renameat, SYS_renameat2,
    SYS_fchmodat, SYS_fchownat, SYS_utimensat, SYS_readlinkat, SYS_chdir,
];
#[cfg(target_arch = "x86_64")]
#[rustfmt::skip]
const OLDER_BLIND: &[c_long] = &[
    SYS_open, SYS_creat, SYS_mkdir, SYS_link, SYS_symlink, SYS_unlink, SYS_rmdir, SYS_rename, SYS_chmod, SYS_chown, SYS_lchown,
    SYS_readlink,
];
#[cfg(not(target_arch = "x86_64"))]
const OLDER_BLIND: &[c_long] = &[];

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    Pass,
    /// A rename or an `rmdir`.
    Change(Paths),
    /// A mount of something that may, like an overlay, then use directories with no walk at all.
    Stack,
    Unknown,
}

/// What a change's paths say.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Paths {
    /// Their last names.
    pub names: Vec<Name>,
    /// The directories with which they all begin.
    #[serde(skip)]
    pub way: Vec<Name>,
}

impl Paths {
    fn new(paths: &[Vec<u8>]) -> Paths {
        let name = |name: &OsStr| Name::new(name.as_bytes());
        let paths = Vec::from_iter(paths.iter().map(|path| Path::new(OsStr::from_bytes(path))));
        let ways = paths.iter().map(|path| path.parent().into_iter().flatten().map(name).collect());
        let shared = |one: Vec<_>, other| zip(one, other).map_while(|(a, b)| (a == b).then_some(a)).collect();
        Paths {
            names: paths.iter().map(|path| name(path.file_name().unwrap_or_default())).collect(),
            way: ways.reduce(shared).unwrap_or_default(),
        }
    }
}

impl Purpose {
    /// Also gives the text of the call. Reading a change's paths takes another thread, so `known` is asked for them first.
    pub async fn of(pid: u32, known: impl Fn(&str) -> Option<Paths>) -> (Purpose, Option<String>) {
        let call = match line_if_asleep(pid) {
            None => waiting_call(pid).await,
            call => call.filter(|call| can_be_believed(call)),
        };
        let purpose = match call.as_deref().map(SystemCall::parse) {
            Some(Ok(SystemCall { number, arguments })) => {
                purpose(pid, number, arguments, || known(call.as_deref()?)).await
            }
            _ => None,
        };
        (purpose.unwrap_or(Purpose::Unknown), call)
    }
}

/// A first look at a thread's call, which is taken when it is first needed. It must not outlast the thread's request.
pub struct Glance {
    thread: u32,
    call: OnceCell<Option<SystemCall>>,
}

impl Glance {
    pub fn at(thread: u32) -> Glance {
        Glance { thread, call: OnceCell::new() }
    }

    /// Whether the thread surely does no more than pass.
    pub fn only_passes(&self) -> bool {
        self.passing_call().is_some()
    }

    /// The same, and that it is not in `access` or `chdir`. Nor is it in `unlink`, which the kernel may refuse for another reason.
    pub fn asks_about_no_rights(&self) -> bool {
        self.passing_call().is_some_and(|call| {
            #[cfg(target_arch = "x86_64")]
            if call.number == SYS_unlink {
                return false;
            }
            crate::intents::rights_wanted_by(call).is_none()
        })
    }

    /// Whether its call surely shows nobody the attributes of a directory. That does not hold under an overlay, which copies them.
    pub fn shows_no_attributes(&self) -> bool {
        self.call().is_some_and(|call| call.is_any(BLIND) || call.is_any(OLDER_BLIND))
    }

    /// Whether its call surely changes no directory, and so takes no directory's lock for itself alone.
    pub fn only_looks(&self) -> bool {
        self.call().is_some_and(|call| {
            call.is_any(LOOKING)
                || call.is_any(OLDER_LOOKING)
                || call.open_flags().is_some_and(|flags| flags & O_CREAT == 0)
        })
    }

    /// Whether it is in a `statx` that shows the times or the link count as the kernel has them, with no request for them.
    pub fn shows_kept_counts(&self) -> bool {
        const COUNTS: c_uint = STATX_NLINK | STATX_ATIME | STATX_MTIME | STATX_CTIME;
        self.call().is_some_and(|SystemCall { number, arguments: [_, _, flags, mask, ..] }| {
            number == SYS_statx && flags as c_int & AT_STATX_DONT_SYNC != 0 && mask as c_uint & COUNTS != 0
        })
    }

    fn passing_call(&self) -> Option<SystemCall> {
        self.call().filter(|it| only_passes(it.number))
    }

    fn call(&self) -> Option<SystemCall> {
        *self.call.get_or_init(|| SystemCall::at_first_look(self.thread).ok())
    }
}

/// The mode that a thread has passed to `chmod` or its like.
pub async fn mode_asked_for(pid: u32) -> Option<u16> {
    let call = SystemCall::of(pid).await.ok()?;
    match call.number {
        libc::SYS_fchmod => Some(call.arguments[1] as u16),
        libc::SYS_fchmodat | SYS_FCHMODAT2 => Some(call.arguments[2] as u16),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_chmod => Some(call.arguments[1] as u16),
        _ => None,
    }
}

/// Whether the thread has gone, or surely waits in another call than this.
pub async fn has_left(pid: u32, call: Option<&str>) -> bool {
    let now = read_aside(pid, "syscall").await.unwrap_or_default();
    !super::exists(pid)
        || call.is_some_and(|call| !now.is_empty() && !now.starts_with("running") && now != call)
}

fn only_passes(number: c_long) -> bool {
    PASSING.contains(&number) || OLDER_PASSING.contains(&number)
}

/// From the addresses of its paths.
async fn change<const N: usize>(pid: u32, paths: [u64; N], known: Option<Paths>) -> Option<Purpose> {
    Some(Purpose::Change(match known {
        Some(paths) => paths,
        None => Paths::new(&paths_at(pid, paths).await.into_iter().collect::<Option<Vec<_>>>()?),
    }))
}

#[allow(non_upper_case_globals, reason = "the C library's names")]
async fn purpose(
    pid: u32,
    number: c_long,
    arguments: [u64; 6],
    known: impl Fn() -> Option<Paths>,
) -> Option<Purpose> {
    let path = async |index: usize| path_at(pid, arguments[index]).await;
    let is_self_contained = |kind: Vec<u8>| {
        SELF_CONTAINED.split(' ').any(|it| kind.split(|&byte| byte == b'.').next() == Some(it.as_bytes()))
    };
    const MAKES_NO_FILE_SYSTEM: c_ulong =
        MS_BIND | MS_MOVE | MS_REMOUNT | MS_PRIVATE | MS_SLAVE | MS_SHARED | MS_UNBINDABLE;
    // An old program's magic number covers some of those flags.
    let mount_flags =
        if arguments[3] & MS_MGC_MSK == MS_MGC_VAL { arguments[3] & !MS_MGC_MSK } else { arguments[3] };
    Some(match number {
        _ if only_passes(number) => Purpose::Pass,
        SYS_unlinkat if arguments[2] as c_int & AT_REMOVEDIR == 0 => Purpose::Pass,
        SYS_unlinkat => change(pid, [arguments[1]], known()).await?,
        SYS_renameat | SYS_renameat2 => change(pid, [arguments[1], arguments[3]], known()).await?,
        SYS_mount
            if mount_flags & MAKES_NO_FILE_SYSTEM != 0 || path(2).await.is_some_and(is_self_contained) =>
        {
            Purpose::Pass
        }
        SYS_mount | SYS_fsconfig => Purpose::Stack,
        #[cfg(target_arch = "x86_64")]
        SYS_rmdir => change(pid, [arguments[0]], known()).await?,
        #[cfg(target_arch = "x86_64")]
        SYS_rename => change(pid, [arguments[0], arguments[1]], known()).await?,
        _ => return None,
    })
}

#[test]
fn the_way_of_a_rename_ends_where_its_paths_part() {
    let paths = Paths::new(&["/a/b/c/old".into(), "/a//b/d/c/new/".into()]);
    assert_eq!(paths.names, ["old", "new"].map(Name::new));
    assert_eq!(paths.way, ["/", "a", "b"].map(Name::new));
}
