//! What the kernel is checking a thread's permission for, and by which rights. Its request for the attributes says neither.

use std::{fs, os::unix::fs::MetadataExt};

use libc::*;
use rankfs_proto::{
    Caller, Core, Kind,
    access::{EXECUTE, READ, WRITE},
    powers::{DAC_OVERRIDE, DAC_READ_SEARCH},
};
use rustix::thread::{CapabilitySet, Pid, capabilities};

use crate::files::path;

use super::{
    Known, Stack, SystemCall, Unknown, field, id_map, intents::rights_wanted_by, membership, read,
    stacks::stack_of_checker,
};

/// The kernel's functions for calls that it answers after a check with no further request.
const FINAL: [&str; 6] = ["access", "chdir", "chroot", "pivot_root", "notify", "exec"];

pub struct Check {
    /// None if the call is not known, as one by io_uring or of 32 bits is not.
    pub wanted: Option<u16>,
    /// No further request need follow it.
    pub may_be_final: bool,
    /// It is for a user of an overlay, though the request has the ids of whoever mounted that.
    pub is_for_an_overlays_user: bool,
    /// An overlay asks for itself, with the rights of whoever mounted it, as it looks a name up or opens something.
    pub is_an_overlays_own: bool,
    /// It would remove or rename something in the directory.
    pub takes_a_name: bool,
    goes_by_real_ids: bool,
    renames: bool,
}

/// Whom the kernel checks.
pub struct Identity {
    /// Being root counts for nothing here. Only capabilities do.
    pub user: Caller,
    capabilities: u32,
    thread: u32,
}

impl Check {
    /// For a thread that waits for the attributes of such an inode. None if it is in no check, and so may be shown them.
    pub async fn of(thread: u32, kind: Kind) -> Known<Option<Check>> {
        let stack = stack_of_checker(thread).await.ok_or(Unknown::Hidden)?;
        if !stack.is_in_any(&["fuse_permission"]) {
            return Ok(None);
        }
        let call = SystemCall::of_writer(thread).await.ok();
        let is_for_an_overlays_user = stack.is_in_any(&[" ovl_permission"]);
        let is_an_overlays_own = stack.is_under_an_overlay() && !is_for_an_overlays_user;
        Ok(Some(Check {
            wanted: if is_an_overlays_own {
                let searches =
                    stack.is_in_any(&["lookup", "link_path_walk"]) && !stack.is_in_any(&["getxattr"]);
                Some(if kind == Kind::Directory && searches { EXECUTE } else { READ })
            } else if stack.walks() {
                Some(EXECUTE)
            } else {
                call.and_then(|call| wanted_by(call, &stack, kind))
            },
            may_be_final: stack.walks() || stack.is_in_any(&FINAL),
            is_for_an_overlays_user,
            is_an_overlays_own,
            takes_a_name: !stack.walks() && stack.is_in_any(&["unlink", "rmdir", "rename"]),
            renames: stack.is_locked_for_rename(),
            goes_by_real_ids: stack.is_in_any(&["faccessat", "sys_access"])
                && !call.is_some_and(|it| {
                    it.number == SYS_faccessat2 && it.arguments[3] as c_int & AT_EACCESS != 0
                }),
        }))
    }

    /// Whether the rights that it may want are this one's. `at_most` stands in for unknown ones.
    pub fn is_passed_by(&self, identity: &Identity, core: &Core, at_most: u16) -> bool {
        let may = |wanted| identity.may(wanted, core);
        // One that the caller cannot search is no parent of the rename's, but the directory that moves. That need only be writable.
        may(self.wanted.unwrap_or(at_most)) || self.renames && may(WRITE) && !may(EXECUTE)
    }

    /// The thread's own, whatever ids its request has.
    pub fn identity_of(&self, thread: u32) -> Known<Identity> {
        let status = read(thread, "status")?;
        let id = |name| {
            let mut ids = field(&status, name).split_whitespace();
            if self.goes_by_real_ids { ids.next() } else { ids.last() }?.parse().ok()
        };
        let (uid, gid) = id("Uid:").zip(id("Gid:")).ok_or(Unknown::Hidden)?;
        let own = membership(thread, uid, gid)?.ok_or(Unknown::Hidden)?;
        let is_its_namespaces_root =
            || id_map(thread, "uid_map").iter().any(|(inside, outside)| (*inside, outside.start) == (0, uid));
        let has_capabilities = own.capabilities != 0 && (!self.goes_by_real_ids || is_its_namespaces_root());
        Ok(Identity {
            user: Caller { uid, gid, groups: own.groups.into(), ..Caller::root() },
            capabilities: if has_capabilities { own.capabilities as u32 } else { 0 },
            thread,
        })
    }
}

impl Identity {
    /// As Linux would judge it.
    fn may(&self, wanted: u16, core: &Core) -> bool {
        let only_looks = wanted & WRITE == 0 && (wanted & EXECUTE == 0 || core.kind == Kind::Directory);
        self.user.has_rights(wanted, core)
            || self.has_capability(DAC_OVERRIDE, core)
            || only_looks && self.has_capability(DAC_READ_SEARCH, core)
    }

    pub fn has_capability(&self, capability: u32, over: &Core) -> bool {
        let maps = |file, id| id_map(self.thread, file).iter().any(|(_, outside)| outside.contains(&id));
        self.capabilities & capability != 0 && maps("uid_map", over.uid) && maps("gid_map", over.gid)
    }
}

/// Whether the thread surely passes every check. Capabilities in another user namespace count only for the ids that it maps.
pub fn overrides_every_mode(thread: u32) -> bool {
    let namespace = |pid| fs::metadata(path(pid, "ns/user")).map(|it| it.ino()).ok();
    let sets = Pid::from_raw(thread as i32).and_then(|pid| capabilities(Some(pid)).ok());
    sets.is_some_and(|sets| sets.effective.contains(CapabilitySet::DAC_OVERRIDE))
        && namespace(thread).is_some_and(|its| Some(its) == namespace(std::process::id()))
}

/// For a check at the end of a path.
fn wanted_by(call: SystemCall, stack: &Stack, kind: Kind) -> Option<u16> {
    let is_directory = kind == Kind::Directory;
    if let Some(flags) = call.open_flags() {
        let makes_a_file = flags & O_CREAT != 0 || flags & O_TMPFILE == O_TMPFILE;
        return Some(if is_directory && makes_a_file { WRITE | EXECUTE } else { rights_to_open(flags) });
    }
    let is_in = |functions: &[&str]| stack.is_in_any(functions);
    Some(match rights_wanted_by(call) {
        Some(wanted) => wanted,
        // Once a program is open, the kernel asks whether its caller may read it too.
        None if call.is_any(&[SYS_execve, SYS_execveat]) => {
            if is_in(&["path_openat"]) {
                EXECUTE
            } else {
                READ
            }
        }
        None if call.is_any(&[SYS_chroot, SYS_pivot_root]) => EXECUTE,
        None if call.is_any(&[SYS_inotify_add_watch, SYS_fanotify_mark]) || is_in(&["getxattr"]) => READ,
        None if stack.changes_names() && is_directory || call.number == SYS_bind => WRITE | EXECUTE,
        None if stack.changes_names() => READ | WRITE,
        None if is_in(&["unix_", "truncate", "utime", "setxattr", "removexattr"]) => WRITE,
        None => return None,
    })
}

fn rights_to_open(flags: c_int) -> u16 {
    let by_access_mode = match flags & O_ACCMODE {
        O_RDONLY => READ,
        O_WRONLY => WRITE,
        _ => READ | WRITE,
    };
    if flags & O_TRUNC == 0 { by_access_mode } else { by_access_mode | WRITE }
}
