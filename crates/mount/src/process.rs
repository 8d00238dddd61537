//! What a request does not say about the thread that made it, read from `/proc`.
//!
//! A caller controls much of its own state there, so only its groups and capabilities, which the kernel guards, bear on its access.
//! `status` never blocks. The other files do while the process is in `execve`, which may be waiting for this mount,
//! so they are never read by a thread that the mount cannot do without.

mod directories;
mod family;
mod paths;
mod purposes;
mod transfers;

use std::{
    fs::{self, File},
    io::{ErrorKind, Read},
    path::Path,
    str::FromStr,
    sync::LazyLock,
    time::Duration,
};

use nix::unistd::getpgid;
use rankfs_proto::{Caller, Core, Kind};
use rustix::thread::{CapabilitySet, capabilities};
use tokio::{sync::Semaphore, time::sleep};

pub use self::{
    directories::working_directories,
    family::{Descriptor, Look, children, files_in_use, flock_in, mappings_of_program, threads, uses_of},
    paths::{is_making, may_be_renaming_to, names_a_directory, unmounts},
    purposes::{Purpose, Purposes, has_left},
    transfers::{Mapping, Transfer, read_shared_mappings},
};
use crate::readers::spawn_blocking;

/// The number of every thread that is in a namespace which the mount cannot see.
pub const UNSEEN: u32 = 0;
/// Fields of `/proc/PID/stat`, counted from the one after the name.
const EXIT_CODE: usize = 49;
const LAST_CORE: usize = 36;
const SCHEDULING_CLASS: usize = 38;
/// How many times to look, a millisecond apart, for a thread to go to sleep.
const LOOKS_FOR_SLEEP: u32 = 1000;

/// A thread's supplementary groups.
#[derive(Debug, PartialEq, Eq)]
pub struct Membership {
    pub groups: Vec<u32>,
    /// It has the privilege to change them by itself, as a file server has that takes each user's identity in turn.
    pub can_change: bool,
    /// Those in effect, within its user namespace.
    pub capabilities: u64,
}

/// None unless the thread is the user that the request names: it may be acting with credentials that the kernel
/// keeps for someone else, as under overlayfs, and `/proc` shows only its own.
pub fn membership(pid: u32, uid: u32, gid: u32) -> Option<Membership> {
    membership_in(&read(pid, "status"), uid, gid)
}

fn membership_in(status: &str, uid: u32, gid: u32) -> Option<Membership> {
    const CAP_SETGID: u64 = 1 << 6;
    let ids = |name| field(status, name).split_whitespace().filter_map(|id| id.parse::<u32>().ok());
    let is_that_user = ids("Uid:").any(|id| id == uid) && ids("Gid:").any(|id| id == gid);
    let permitted = u64::from_str_radix(field(status, "CapPrm:"), 16).unwrap_or(u64::MAX);
    is_that_user.then(|| Membership {
        groups: ids("Groups:").collect(),
        can_change: permitted & CAP_SETGID != 0,
        capabilities: u64::from_str_radix(field(status, "CapEff:"), 16).unwrap_or(0),
    })
}

/// Whether the kernel may let the thread through a directory whatever its mode.
pub fn may_override_modes(pid: u32) -> bool {
    let sets = rustix::thread::Pid::from_raw(pid as i32).and_then(|pid| capabilities(Some(pid)).ok());
    sets.is_none_or(|sets| {
        sets.effective.intersects(CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH)
    })
}

/// The thread's process, and that one's parent.
pub fn with_parent(pid: u32) -> Option<(u32, u32)> {
    let status = read(pid, "status");
    field(&status, "Tgid:").parse().ok().zip(field(&status, "PPid:").parse().ok())
}

/// A thread gives up its memory before it closes its files. This may be one of several, but only the last closes any.
pub fn is_exiting(pid: u32) -> bool {
    !runs_a_program(pid)
}

/// Whether the thread surely no longer has this descriptor of the file, which shows one of these inode numbers.
pub async fn has_closed(pid: u32, descriptor: i32, inode: [u64; 2]) -> bool {
    match spawn_blocking(move || std::fs::read_to_string(format!("/proc/{pid}/fdinfo/{descriptor}"))).await {
        Ok(Ok(info)) => field(&info, "ino:").parse().is_ok_and(|other| !inode.contains(&other)),
        Ok(Err(error)) => error.kind() == ErrorKind::NotFound,
        Err(_) => false,
    }
}

pub fn exists(pid: u32) -> bool {
    Path::new(&format!("/proc/{pid}")).exists()
}

/// The thread's process group. All the threads that the mount cannot see share [`UNSEEN`].
pub fn group_of(pid: u32) -> u32 {
    // Not by rustix, which assumes that no group is 0, as one outside the mount's namespace is.
    let group = (pid != UNSEEN).then(|| getpgid(Some(nix::unistd::Pid::from_raw(pid as i32))));
    group.and_then(Result::ok).map_or(UNSEEN, |group| group.as_raw() as u32)
}

/// By the environment that its program was started with. Reading that can wait for as long as one of the process's own
/// calls does, so no request may wait for this.
pub fn scheduler_job(pid: u32) -> std::io::Result<Option<rankfs_proto::load::Tag>> {
    let mut environment = Vec::with_capacity(16 << 10);
    std::io::Read::read_to_end(&mut std::fs::File::open(format!("/proc/{pid}/environ"))?, &mut environment)?;
    let variables: Vec<_> = environment.split(|&byte| byte == 0).collect();
    let value =
        |name: &str| variables.iter().find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="));
    Ok(rankfs_proto::load::Tag::of_job(value))
}

/// False for one of the kernel's own threads, such as an NFS server's, and for one that the mount cannot see.
pub fn runs_a_program(pid: u32) -> bool {
    has_memory(&read(pid, "status"))
}

fn has_memory(status: &str) -> bool {
    !field(status, "VmSize:").is_empty()
}

/// Whether a signal is about to end the thread, or is ending its process. Such a thread repeats no call.
/// `was_dying` says that it was a moment ago, so that we need only make sure that its number has not been reused.
/// Thousands of threads may be waiting, so the others take `turns`, on threads that serve no requests.
pub async fn is_dying(pid: u32, was_dying: bool, turns: &Semaphore) -> bool {
    let status = if was_dying {
        read(pid, "status")
    } else {
        let _turn = turns.acquire().await;
        read_aside(pid, "status").await
    };
    // A thread gives up its memory before it closes its files.
    let may_be_exiting = !status.is_empty() && !has_memory(&status);
    let is_fatal = |pending| has_fatal_signal(&status, pending);
    // When a program exits, Linux ends its other threads with a SIGKILL of their own, and the last one closes its
    // files. So what happened to that thread says nothing of whether the job was killed.
    is_fatal("ShdPnd:")
        || if may_be_exiting { exits_by_signal(&read_aside(pid, "stat").await) } else { is_fatal("SigPnd:") }
}

/// `pending` names the field: the process's signals, or the thread's own.
fn has_fatal_signal(status: &str, pending: &str) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let harmless: u64 = harmless.iter().map(|signal| 1 << (signal - 1)).sum();
    let set = |name| u64::from_str_radix(field(status, name), 16).unwrap_or(0);
    // A debugger hears of each signal first, and may let the thread go on without it.
    let harmless =
        if matches!(field(status, "TracerPid:"), "" | "0") { harmless } else { !(1 << (libc::SIGKILL - 1)) };
    set(pending) & !(set("SigBlk:") | set("SigIgn:") | set("SigCgt:") | harmless) != 0
}

/// A killed process closes its files after it has taken its signal. One that caught the signal says so by the custom
/// of shells, with a status of 128 more than the signal's number. Nothing else could end its wait, because Linux
/// discards a SIGKILL for a process that is exiting.
fn exits_by_signal(stat: &str) -> bool {
    let code = stat_field(stat, EXIT_CODE).unwrap_or(0);
    libc::WIFSIGNALED(code) || (129..=128 + libc::SIGSYS).contains(&libc::WEXITSTATUS(code))
}

/// Whether the thread is surely exiting, with a status that is not 0.
pub async fn exits_in_failure(pid: u32) -> bool {
    is_exiting(pid)
        && stat_field(&read_aside(pid, "stat").await, EXIT_CODE).is_some_and(|code: i32| code != 0)
}

/// The core on which the thread last ran. This blocks while its process is in `execve`.
pub fn last_core(pid: u32) -> Option<usize> {
    // The process's own `stat` would add up the times of all its threads.
    stat_field(&read(pid, &format!("task/{pid}/stat")), LAST_CORE)
}

/// Only for the mount's own threads, which are never in `execve`.
pub fn scheduling_class(pid: u32) -> Option<i32> {
    stat_field(&read(pid, "stat"), SCHEDULING_CLASS)
}

/// Whether the process has ended, though some of its other threads may be left.
pub fn has_lost_its_first_thread(pid: u32) -> bool {
    field(&read(pid, "status"), "State:").starts_with('Z')
}

/// Whether the thread has a core, or wants one.
pub fn is_runnable(pid: u32) -> bool {
    field(&read(pid, "status"), "State:").starts_with('R')
}

pub enum Activity {
    /// It has a core, or wants one. `ran` is zero on a kernel that does not count it.
    Runnable { sleeps: u64, ran: Duration },
    /// It sleeps where no ordinary signal wakes it, as for a page.
    Blocked,
    /// It sleeps otherwise, is stopped, or has gone.
    Idle,
}

impl Activity {
    /// It never blocks.
    pub fn of(pid: u32) -> Activity {
        let status = read(pid, "status");
        match field(&status, "State:").chars().next() {
            Some('R') => {
                let nanoseconds =
                    read(pid, "schedstat").split_whitespace().next().and_then(|it| it.parse().ok());
                let sleeps = field(&status, "voluntary_ctxt_switches:").parse().unwrap_or(0);
                Activity::Runnable { sleeps, ran: Duration::from_nanos(nanoseconds.unwrap_or(0)) }
            }
            Some('D') => Activity::Blocked,
            _ => Activity::Idle,
        }
    }
}

/// The processor time that the thread has had, in hundredths of a second.
pub fn ticks_used(pid: u32) -> u64 {
    let stat = read(pid, &format!("task/{pid}/stat"));
    [11, 12].into_iter().filter_map(|index| stat_field::<u64>(&stat, index)).sum()
}

fn stat_field<T: FromStr>(stat: &str, index: usize) -> Option<T> {
    stat.rsplit(')').next()?.split_whitespace().nth(index)?.parse().ok()
}

/// The flags of the `open` or `openat` in which the thread waits, if it does and the mount may see it.
/// The thread can hide or forge them.
pub async fn open_flags(pid: u32) -> Option<i32> {
    flags_of_open(&waiting_call(pid).await?)
}

/// The descriptor and the command of the `fcntl` in which it waits, likewise.
pub async fn fcntl_arguments(pid: u32) -> Option<(i32, i32)> {
    let call = waiting_call(pid).await?;
    let mut words = call.split_whitespace();
    words.next().filter(|number| number.parse() == Ok(libc::SYS_fcntl))?;
    argument(words.next()?).zip(argument(words.next()?))
}

/// Whether it waits in a rename with `RENAME_NOREPLACE`, likewise.
pub async fn renames_without_replacing(pid: u32) -> bool {
    let call = waiting_call(pid).await.unwrap_or_default();
    let mut words = call.split_whitespace();
    words.next().is_some_and(|number| number.parse() == Ok(libc::SYS_renameat2))
        && words.nth(4).and_then(argument) == Some(libc::RENAME_NOREPLACE as i32)
}

/// The rights that its `access` or `chdir` needs, if it waits in the check of the path's end.
pub async fn rights_asked_about(pid: u32) -> Option<u16> {
    // This is far cheaper to read than the stack, and rules most calls out.
    let wanted = rights_wanted_by(&waiting_call(pid).await?)?;
    let stack = stack(pid).await?;
    // An overlay that lies on this mount asks for other rights than its caller does.
    let is_for_something_else = stack.is_in_any(&["path_lookupat", "link_path_walk", "ovl_"]);
    (stack.is_in_any(&["access", "chdir"]) && !is_for_something_else).then_some(wanted)
}

/// False if a first look shows that it waits in no such call. Any thread may take that look at one that waits for attributes,
/// if the mount [can see every check](can_see_every_check).
pub fn may_ask_about_rights(pid: u32) -> bool {
    let call = read(pid, "syscall");
    call.starts_with("running") || rights_wanted_by(&call).is_some()
}

fn rights_wanted_by(call: &str) -> Option<u16> {
    let mut words = call.split_whitespace();
    let before_rights = match words.next()?.parse().ok()? {
        libc::SYS_chdir | libc::SYS_fchdir => return Some(libc::X_OK as u16),
        libc::SYS_faccessat | libc::SYS_faccessat2 => 2,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access => 1,
        _ => return None,
    };
    Some(argument(words.nth(before_rights)?)? as u16)
}

/// Whether it waits in `sync`, which tells its caller of no error.
pub async fn syncs_the_machine(pid: u32) -> bool {
    let call = waiting_call(pid).await.unwrap_or_default();
    call.split_whitespace().next().is_some_and(|number| number.parse() == Ok(libc::SYS_sync))
}

/// Whether it waits in `lseek`.
pub async fn seeks(pid: u32) -> bool {
    waiting_call_number(pid).await == Some(libc::SYS_lseek)
}

/// Whether it waits in `read`, `sendfile` or one of their like.
pub async fn reads(pid: u32) -> bool {
    use libc::{
        SYS_copy_file_range, SYS_pread64, SYS_preadv, SYS_preadv2, SYS_read, SYS_readv, SYS_sendfile,
        SYS_splice,
    };
    let calls = [
        SYS_read,
        SYS_readv,
        SYS_pread64,
        SYS_preadv,
        SYS_preadv2,
        SYS_sendfile,
        SYS_splice,
        SYS_copy_file_range,
    ];
    waiting_call_number(pid).await.is_some_and(|number| calls.contains(&number))
}

async fn waiting_call_number(pid: u32) -> Option<libc::c_long> {
    waiting_call(pid).await?.split_whitespace().next()?.parse().ok()
}

/// Whether it waits in a call that writes. io_uring truncates only in its workers, and only their stacks tell what those do.
pub async fn writes(pid: u32) -> bool {
    use libc::{
        SYS_io_submit, SYS_io_uring_enter, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_write, SYS_writev,
    };
    let calls =
        [SYS_write, SYS_writev, SYS_pwrite64, SYS_pwritev, SYS_pwritev2, SYS_io_submit, SYS_io_uring_enter];
    match waiting_call_number(pid).await {
        Some(number) => calls.contains(&number),
        None => waits_in(pid, "fuse_direct_IO").await,
    }
}

/// Whether it surely waits in `close`, which unlike `exit` or `dup2` gives the program its error.
pub async fn is_in_close(pid: u32) -> bool {
    is_in_call(pid, libc::SYS_close).await
}

pub async fn is_in_call(pid: u32, wanted: libc::c_long) -> bool {
    let call = waiting_call(pid).await.unwrap_or_default();
    call.split_whitespace().next().and_then(|number| number.parse().ok()) == Some(wanted)
}

/// The call's number, its arguments and its place in the program.
pub async fn waiting_call(pid: u32) -> Option<String> {
    for _ in 0..LOOKS_FOR_SLEEP {
        // It says "running" until the thread has gone to sleep for the answer.
        match read_aside(pid, "syscall").await {
            call if call.starts_with("running") => sleep(Duration::from_millis(1)).await,
            call => return Some(call).filter(|call| can_be_believed(call)),
        }
    }
    None
}

/// What tells the call in which a thread waits from its later ones.
#[derive(Clone)]
pub struct CallMark {
    call: String,
    sleeps: u64,
    ticks: u64,
}

impl CallMark {
    /// A thread sleeps once for each request, and two walks along a path make fewer than this.
    const MOST_SLEEPS: u64 = 256;
    /// They also take far less of a processor than this, in hundredths of a second.
    const MOST_TICKS: u64 = 20;

    pub async fn of(pid: u32) -> Option<CallMark> {
        let call = waiting_call(pid).await?;
        let sleeps = field(&read(pid, "status"), "voluntary_ctxt_switches:").parse().ok()?;
        Some(CallMark { call, sleeps, ticks: spawn_blocking(move || ticks_used(pid)).await.ok()? })
    }

    /// Whether the thread surely waits in some other call.
    pub async fn is_in_another(&self, pid: u32) -> bool {
        waiting_call(pid).await.is_some_and(|call| call != self.call)
    }

    /// The calls of a loop can all look the same, and then only what the thread has done since ends that doubt.
    pub async fn may_go_on(&self, pid: u32) -> bool {
        let now = CallMark::of(pid).await;
        now.is_some_and(|now| {
            now.call == self.call
                && now.sleeps.abs_diff(self.sleeps) < Self::MOST_SLEEPS
                && now.ticks.abs_diff(self.ticks) < Self::MOST_TICKS
        })
    }
}

/// A worker of io_uring has no stack, and shows for good the call that its program was in when it began.
fn can_be_believed(call: &str) -> bool {
    stack_of(call).is_some_and(|stack| stack != 0)
}

fn stack_of(call: &str) -> Option<u64> {
    u64::from_str_radix(call.rsplit(' ').nth(1)?.strip_prefix("0x")?, 16).ok()
}

/// Whether the thread, which is waiting for this mount, does so within that function of the kernel. It cannot forge that.
/// False if the mount [cannot see](can_see_stacks).
pub async fn waits_in(pid: u32, function: &str) -> bool {
    stack(pid).await.is_some_and(|stack| stack.0.contains(function))
}

/// The same for a thread that waits for a directory's attributes, on a mount that [can see every check](can_see_every_check).
/// A look at that one never blocks, so it needs no other thread unless it has yet to go to sleep.
pub async fn checker_waits_in(pid: u32, function: &str) -> bool {
    let stack = read(pid, "stack");
    if stack.contains("fuse_") { stack.contains(function) } else { waits_in(pid, function).await }
}

/// The functions of the kernel in which a thread waits for this mount.
pub struct Stack(String);

impl Stack {
    pub fn is_under_an_overlay(&self) -> bool {
        self.0.contains(" ovl_")
    }

    /// An overlay's caller has asked for `O_TMPFILE`, and not the overlay itself for a copy.
    pub fn makes_an_overlays_unnamed_file(&self) -> bool {
        self.0.contains(" ovl_tmpfile")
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

    pub fn is_locked_for_rename(&self) -> bool {
        self.0.contains("rename") && !self.is_in_any(&["link_path_walk", "path_parentat"])
    }

    /// If its look-up finds such a thing, and the kernel checks permissions. `call` is the one in which it waits.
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

pub async fn stack(pid: u32) -> Option<Stack> {
    if pid == UNSEEN || !can_see_stacks() {
        return None;
    }
    for _ in 0..LOOKS_FOR_SLEEP {
        match spawn_blocking(move || fs::read_to_string(format!("/proc/{pid}/stack"))).await {
            Ok(Ok(stack)) if stack.contains("fuse_") => return Some(Stack(stack)),
            // The thread has yet to go to sleep for the answer.
            Ok(Ok(_)) => sleep(Duration::from_millis(1)).await,
            _ => break,
        }
    }
    None
}

/// Which of these threads, or of all that the mount can see, wait within that function of the kernel.
pub async fn waiting_in(function: &'static str, among: Option<Vec<u32>>) -> Vec<u32> {
    let numbers_in = |path: String| {
        let entries = fs::read_dir(path).into_iter().flatten().flatten();
        entries.filter_map(|entry| entry.file_name().to_str()?.parse::<u32>().ok())
    };
    let look = move || {
        let all =
            || numbers_in("/proc".into()).flat_map(|pid| numbers_in(format!("/proc/{pid}/task"))).collect();
        let mut threads = among.unwrap_or_else(all);
        // Reading `wchan` costs little, and passes over most.
        threads
            .retain(|&pid| read(pid, "wchan").contains("request") && read(pid, "stack").contains(function));
        threads
    };
    spawn_blocking(look).await.unwrap_or_default()
}

/// It takes privileges, and a kernel that can trace stacks and name their functions.
pub fn can_see_stacks() -> bool {
    const CAP_SYS_PTRACE: u64 = 1 << 19;
    static CAN: LazyLock<bool> = LazyLock::new(|| {
        let own = |file| fs::read_to_string(format!("/proc/thread-self/{file}")).unwrap_or_default();
        let capabilities = u64::from_str_radix(field(&own("status"), "CapEff:"), 16).unwrap_or(0);
        // In the `/proc` of another namespace, a caller's number is some other thread's.
        let is_our_proc =
            fs::read_link("/proc/self").is_ok_and(|it| it == Path::new(&std::process::id().to_string()));
        is_our_proc && capabilities & CAP_SYS_PTRACE != 0 && own("stack").contains("read")
    });
    *CAN
}

/// Before Linux 5.7, a look at a thread waits for the whole of its `execve`, and so for the checks in that.
pub fn can_see_every_check() -> bool {
    let release = fs::read_to_string("/proc/sys/kernel/osrelease").unwrap_or_default();
    can_see_stacks() && release.split('.').map_while(|part| part.parse::<u32>().ok()).ge([5, 7])
}

/// The kernel answers such a call by itself.
fn is_statx_from_memory(call: &str) -> bool {
    let mut words = call.split_whitespace();
    words.next().is_some_and(|number| number.parse() == Ok(libc::SYS_statx))
        && words.nth(2).and_then(argument).zip(words.next().and_then(argument)).is_some_and(
            |(flags, mask)| {
                flags & libc::AT_STATX_DONT_SYNC != 0 || mask as u32 & libc::STATX_BASIC_STATS == 0
            },
        )
}

pub fn flags_of_open(call: &str) -> Option<i32> {
    let mut words = call.split_whitespace();
    let before_flags = match words.next()?.parse().ok()? {
        libc::SYS_openat => 2,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => 1,
        _ => return None,
    };
    argument(words.nth(before_flags)?)
}

fn argument(word: &str) -> Option<i32> {
    u64::from_str_radix(word.strip_prefix("0x")?, 16).ok().map(|value| value as i32)
}

/// Empty if the thread is gone, or is in a namespace that the mount cannot see.
pub fn read(pid: u32, file: &str) -> String {
    let mut bytes = Vec::with_capacity(4096);
    // Through `take`, because a file's own `read_to_end` first asks for its size and position.
    let read = File::open(format!("/proc/{pid}/{file}"))
        .and_then(|file| file.take(u64::MAX).read_to_end(&mut bytes));
    read.map_or(String::new(), |_| String::from_utf8_lossy(&bytes).into_owned())
}

async fn read_aside(pid: u32, file: &'static str) -> String {
    spawn_blocking(move || read(pid, file)).await.unwrap_or_default()
}

fn field<'a>(status: &'a str, name: &str) -> &'a str {
    status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_signal_that_will_kill_counts() {
        let fatal = |pending: i32, caught: i32| {
            let status = format!("ShdPnd:\t{:x}\nSigCgt:\t{:x}\n", 1 << (pending - 1), 1 << (caught - 1));
            has_fatal_signal(&status, "ShdPnd:")
        };
        assert!(fatal(libc::SIGTERM, libc::SIGINT));
        assert!(!fatal(libc::SIGTERM, libc::SIGTERM));
        assert!(!fatal(libc::SIGTSTP, libc::SIGINT));
        let traced = |pending: i32| {
            has_fatal_signal(&format!("TracerPid:\t7\nShdPnd:\t{:x}\n", 1 << (pending - 1)), "ShdPnd:")
        };
        assert!(traced(libc::SIGKILL) && !traced(libc::SIGINT));
    }

    #[test]
    fn only_the_status_of_the_process_says_that_an_exiting_thread_was_killed() {
        // The flags have PF_SIGNALED, as those of a program's other threads do however it ends.
        let stat = |code: i32| format!("7 (a) b) S 1 1 1 0 -1 1028 {}{code}\n", "0 ".repeat(42));
        let killed = [0, 1 << 8, libc::SIGKILL, libc::SIGSEGV | 0x80, 143 << 8]
            .map(|code| exits_by_signal(&stat(code)));
        assert_eq!(killed, [false, false, true, true, true]);
    }

    #[test]
    fn only_the_groups_of_the_user_who_asks_count() {
        let status = "Name:\tGroups: 0\nUid:\t7\t7\t7\t8\nGid:\t9\t9\t9\t9\nGroups:\t20 21 \nCapPrm:\t00bf\n";
        assert_eq!(
            membership_in(status, 8, 9),
            Some(Membership { groups: vec![20, 21], can_change: false, capabilities: 0 })
        );
        assert!(membership_in(&status.replace("00bf", "0040"), 8, 9).unwrap().can_change);
        assert_eq!(membership_in(status, 6, 9), None);
        assert_eq!(membership_in("", 8, 9), None);
    }
}
