//! Where in the kernel a thread waits. It cannot forge that.

use std::time::Duration;

use rankfs_proto::{Caller, Core, Kind};
use tokio::time::sleep;

use super::{
    Known, LOOKS_FOR_SLEEP, SystemCall, UNSEEN, Unknown, can_trace, exists, files, numbers_in, read,
    read_aside, spawn_blocking,
};

/// The function of the kernel that checks permissions.
pub const CHECK: &str = "fuse_permission";

/// Whether the thread, which is waiting for this mount, does so within that function of the kernel. It cannot forge that.
pub async fn waits_in(pid: u32, function: &str) -> Known<bool> {
    Ok(stack(pid).await.ok_or(Unknown::Hidden)?.0.contains(function))
}

/// The same for a thread that waits for a directory's attributes.
/// A look at that one never blocks, so it needs no other thread unless it has yet to go to sleep.
pub async fn checker_waits_in(pid: u32, function: &str) -> Known<bool> {
    Ok(stack_of_checker(pid).await.ok_or(Unknown::Hidden)?.0.contains(function))
}

/// The same, if a first look shows it.
pub fn checker_surely_waits_in(pid: u32, function: &str) -> bool {
    read(pid, "stack").is_ok_and(|stack| stack.contains(function))
}

pub(super) async fn stack_of_checker(pid: u32) -> Option<Stack> {
    match read(pid, "stack") {
        Ok(asleep) if asleep.contains("fuse_") => Some(Stack(asleep)),
        _ => stack(pid).await,
    }
}

/// The functions of the kernel in which a thread waits for this mount.
pub struct Stack(String);

impl Stack {
    pub fn is_under_an_overlay(&self) -> bool {
        self.0.contains(" ovl_")
    }

    /// Its look-up is of a name for which the kernel has an entry.
    pub fn revalidates(&self) -> bool {
        self.0.contains("fuse_dentry_revalidate")
    }

    /// It is on its way along a path, and so holds no lock between its requests.
    pub fn walks(&self) -> bool {
        self.0.contains("link_path_walk")
    }

    /// Its look-up is the last of a change, which has the directory to itself.
    pub fn holds_the_directory(&self) -> bool {
        self.is_in_any(&["lookup_one_qstr_excl", "__lookup_hash", "lookup_open"])
    }

    /// Its look-up is of a name that it means to make, as `mkdir` and `link` do. The kernel never repeats that after ESTALE.
    pub fn makes_the_name(&self) -> bool {
        self.holds_the_directory() && self.0.contains("filename_create")
    }

    /// Its look-up is of the directory that it means to remove.
    pub fn removes_the_directory(&self) -> bool {
        self.holds_the_directory() && self.0.contains("rmdir")
    }

    /// Its call makes, removes or renames a name, unless that is an `open`.
    pub fn changes_names(&self) -> bool {
        self.is_in_any(&["rename", "_linkat", "symlinkat", "unlink", "mkdir", "mknod", "rmdir"])
    }

    /// It is on its way to what it opens with `O_PATH`, or with `O_TMPFILE`.
    pub fn opens_only_a_path(&self) -> bool {
        self.walks() && self.0.contains("path_openat") && self.0.contains("path_lookupat")
    }

    pub fn is_locked_for_rename(&self) -> bool {
        self.0.contains("rename") && !self.is_in_any(&["link_path_walk", "path_parentat"])
    }

    /// If its look-up finds such a thing. `call` is the one in which it waits.
    pub fn asks_for_attributes_next(&self, is_directory: bool, call: &str) -> bool {
        self.is_in_any(&["link_path_walk", "faccessat"])
            || is_directory && self.0.contains("chdir")
            || self.0.contains("vfs_statx") && !is_statx_from_memory(call)
    }

    /// It means to change the attributes of what its look-up finds, and walks again if that gives ESTALE. False if the kernel
    /// may refuse the caller by itself, with no request.
    pub fn sets_attributes_next(&self, caller: &Caller, found: &Core) -> bool {
        caller.owns(found) && self.is_in_any(&["utime", "chmod"])
            || caller.is_root() && self.0.contains("chown")
            || found.kind != Kind::Directory && self.0.contains("truncate")
    }

    pub fn is_in_any(&self, functions: &[&str]) -> bool {
        functions.iter().any(|function| self.0.contains(function))
    }
}

/// None if it is unknown.
pub async fn stack(pid: u32) -> Option<Stack> {
    if pid == UNSEEN || !can_trace() {
        return None;
    }
    for _ in 0..LOOKS_FOR_SLEEP {
        match read_aside(pid, "stack").await {
            Ok(stack) if stack.contains("fuse_") => return Some(Stack(stack)),
            // The thread may have yet to go to sleep for the answer.
            Ok(_) | Err(Unknown::Failed) if exists(pid) => sleep(Duration::from_millis(1)).await,
            _ => break,
        }
    }
    None
}

/// Which of these threads, or of all that the mount can see, wait within that function of the kernel.
pub async fn waiting_in(function: &'static str, among: Option<Vec<u32>>) -> Vec<u32> {
    let look = move || {
        let of_process = |pid| numbers_in(pid, "task").unwrap_or_default();
        let all = || files::all_processes().into_iter().flatten().flat_map(of_process).collect();
        let shows = |pid, file, word| read(pid, file).is_ok_and(|text| text.contains(word));
        let mut threads = among.unwrap_or_else(all);
        // Reading `wchan` costs little, and passes over most.
        threads.retain(|&pid| shows(pid, "wchan", "request") && shows(pid, "stack", function));
        threads
    };
    spawn_blocking(look).await.unwrap_or_default()
}

/// The kernel answers such a call by itself.
fn is_statx_from_memory(call: &str) -> bool {
    SystemCall::parse(call).is_ok_and(|SystemCall { number, arguments: [_, _, flags, mask, ..] }| {
        number == libc::SYS_statx
            && (flags as i32 & libc::AT_STATX_DONT_SYNC != 0 || mask as u32 & libc::STATX_BASIC_STATS == 0)
    })
}
