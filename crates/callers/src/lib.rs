//! What a request does not say about the thread that made it, read from `/proc`.
//!
//! No other crate of the mount looks at another process. This one knows nothing of FUSE's requests or of the cluster.
//!
//! A caller controls much of its own state there, so only its groups and capabilities, which the kernel guards, bear on its access.
//! `status` never blocks. The other files do while the process is in `execve`, which may be waiting for this mount,
//! so they are never read by a thread that the mount cannot do without.

mod calls;
mod checks;
mod directories;
mod family;
mod files;
pub mod kills;
pub mod links;
pub mod machine;
pub mod mount_points;
mod paths;
mod purposes;
mod sight;
mod transfers;

use std::{fs, ops::Range, os::unix::fs::FileExt, str::FromStr, sync::LazyLock, time::Duration};

use nix::unistd::getpgid;
use rankfs_proto::{Caller, Core, Kind};
use rustix::thread::{CapabilitySet, capabilities};
use tokio::{sync::Semaphore, time::sleep};

use self::files::{field, numbers_in, path, read, read_aside, spawn_blocking};
pub use self::{
    calls::{SystemCall, waiting_call},
    checks::Check,
    directories::{held_by_path, number_on, unopened_directories},
    family::{
        Descriptor, Look, all_shared_mappings, children, files_in_use, flock_in, has_a_file_on, has_no_code,
        living_thread, mappings_of_program, only_awaits_its_child, open_files, threads, uses_of,
    },
    files::{
        Known, LOOK_AGAIN_AFTER, UNSEEN, Unknown, all_locks, aside, before_spawning, exists, find_own_proc,
        unless_stuck,
    },
    paths::{Named, climbs, levels_climbed, may_be_renaming, names_a_directory, paths_of_rename, unmounts},
    purposes::{Purpose, has_left},
    sight::{Blindness, can_trace, has_a_private_pid_namespace, prove_sight},
    transfers::{MAX_TRANSFER_BYTES, Mapping, Transfer, parse_mapping, read_shared_mappings},
};

/// Fields of `/proc/PID/stat`, counted from the one after the name.
const FLAGS: usize = 6;
const EXIT_CODE: usize = 49;
const LAST_CORE: usize = 36;
/// Among those flags.
const PF_IO_WORKER: u32 = 0x10;
const PF_DUMPCORE: u32 = 0x200;
const PF_KTHREAD: u32 = 0x20_0000;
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
pub fn membership(pid: u32, uid: u32, gid: u32) -> Known<Option<Membership>> {
    let status = read(pid, "status")?;
    // A worker of io_uring acts for the thread that submitted the call, but shows the identity with which it began. A thread
    // that takes such a name gains only what another in its own memory has.
    let is_a_worker = |status: &str| field(status, "Name:").starts_with("iou-");
    if is_a_worker(&status) {
        for thread in threads(pid)? {
            let other = read(thread, "status")?;
            if let Some(membership) = membership_in(&other, uid, gid).filter(|_| !is_a_worker(&other)) {
                return Ok(Some(membership));
            }
        }
    }
    Ok(membership_in(&status, uid, gid))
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

/// For each range of a namespace's ids: its first, and what they are outside.
pub type IdMap = Vec<(u32, Range<u32>)>;

pub static OWN_UIDS: LazyLock<IdMap> = LazyLock::new(|| id_map(std::process::id(), "uid_map"));

/// One that is unknown maps nobody, and so gives no power over any file.
pub fn id_map(pid: u32, file: &str) -> IdMap {
    let numbers: Vec<u32> =
        read(pid, file).unwrap_or_default().split_whitespace().map_while(|it| it.parse().ok()).collect();
    let lines = numbers.as_chunks().0.iter();
    lines.map(|&[inside, outside, count]| (inside, outside..outside.saturating_add(count))).collect()
}

/// The user and group by which the thread itself uses files.
pub fn own_ids(pid: u32) -> Known<(u32, u32)> {
    let status = read(pid, "status")?;
    let id = |name| field(&status, name).split_whitespace().last()?.parse().ok();
    id("Uid:").zip(id("Gid:")).ok_or(Unknown::Hidden)
}

/// Whether the kernel may let the thread through a directory whatever its mode.
pub fn may_override_modes(pid: u32) -> bool {
    let sets = rustix::thread::Pid::from_raw(pid as i32).and_then(|pid| capabilities(Some(pid)).ok());
    sets.is_none_or(|sets| {
        sets.effective.intersects(CapabilitySet::DAC_OVERRIDE | CapabilitySet::DAC_READ_SEARCH)
    })
}

pub fn is_named(pid: u32, name: &str) -> bool {
    read(pid, "comm").is_ok_and(|own| own.trim() == name)
}

pub fn is_a_thread_of(process: u32, thread: u32) -> bool {
    path(process, &format!("task/{thread}")).exists()
}

/// Its line of `stat`, by one `read`. Gives the length.
pub fn read_stat(pid: u32, into: &mut [u8]) -> Option<usize> {
    read_once(pid, "stat", into)
}

pub fn is_surely_childless(process: u32, thread: u32) -> bool {
    read_once(process, &format!("task/{thread}/children"), &mut [0]) == Some(0)
}

fn read_once(pid: u32, file: &str, into: &mut [u8]) -> Option<usize> {
    fs::File::open(path(pid, file)).ok()?.read_at(into, 0).ok()
}

/// The thread's process, and that one's parent. None if it has gone.
pub fn with_parent(pid: u32) -> Known<Option<(u32, u32)>> {
    let status = read(pid, "status")?;
    Ok(field(&status, "Tgid:").parse().ok().zip(field(&status, "PPid:").parse().ok()))
}

/// A thread gives up its memory before it closes its files. This may be one of several, but only the last closes any.
pub fn is_exiting(pid: u32) -> Known<bool> {
    Ok(!runs_a_program(pid)?)
}

/// Whether the thread no longer has this descriptor of the file, which shows one of these inode numbers.
pub async fn has_closed(pid: u32, descriptor: i32, inode: [u64; 2]) -> Known<bool> {
    let info = aside(move || read(pid, &format!("fdinfo/{descriptor}"))).await?;
    Ok(info.is_empty() || field(&info, "ino:").parse().is_ok_and(|other| !inode.contains(&other)))
}

/// Any user may see this, and the two below. They block while its process is in `execve`.
pub fn is_a_ring_worker(pid: u32) -> Known<bool> {
    has_any_flag(pid, PF_IO_WORKER)
}

pub fn dumps_core(pid: u32) -> Known<bool> {
    has_any_flag(pid, PF_DUMPCORE)
}

/// Whether its writes are the kernel's own, as for a loop device or a core dump.
pub fn writes_for_the_kernel(pid: u32) -> Known<bool> {
    has_any_flag(pid, PF_DUMPCORE | PF_KTHREAD)
}

fn has_any_flag(pid: u32, wanted: u32) -> Known<bool> {
    let flags: u32 = stat_field(&read(pid, &format!("task/{pid}/stat"))?, FLAGS).ok_or(Unknown::Hidden)?;
    Ok(flags & wanted != 0)
}

/// The thread's process group. All the threads that the mount cannot see share [`UNSEEN`].
pub fn group_of(pid: u32) -> u32 {
    // Not by rustix, which assumes that no group is 0, as one outside the mount's namespace is.
    let group = (pid != UNSEEN).then(|| getpgid(Some(nix::unistd::Pid::from_raw(pid as i32))));
    group.and_then(Result::ok).map_or(UNSEEN, |group| group.as_raw() as u32)
}

/// By the environment that its program was started with, or else that of the nearest ancestor which names one: `env -` and
/// containers begin with an empty one. Reading that can wait for as long as one of the process's own calls does, so no request
/// may wait for this.
pub fn scheduler_job(pid: u32) -> std::io::Result<Option<rankfs_proto::load::Tag>> {
    const MAX_ANCESTORS: usize = 32;
    let parent = |&pid: &u32| Some(with_parent(pid).ok()??.1).filter(|&parent| parent > 1);
    let mut ancestors = std::iter::successors(Some(pid), parent).skip(1).take(MAX_ANCESTORS);
    Ok(job_in_environment(pid)?.or_else(|| ancestors.find_map(|it| job_in_environment(it).ok()?)))
}

fn job_in_environment(pid: u32) -> std::io::Result<Option<rankfs_proto::load::Tag>> {
    let mut environment = Vec::with_capacity(16 << 10);
    std::io::Read::read_to_end(&mut fs::File::open(path(pid, "environ"))?, &mut environment)?;
    let variables: Vec<_> = environment.split(|&byte| byte == 0).collect();
    let value =
        |name: &str| variables.iter().find_map(|it| it.strip_prefix(name.as_bytes())?.strip_prefix(b"="));
    Ok(rankfs_proto::load::Tag::of_job(value))
}

/// False for one of the kernel's own threads, such as an NFS server's.
pub fn runs_a_program(pid: u32) -> Known<bool> {
    Ok(has_memory(&read(pid, "status")?))
}

fn has_memory(status: &str) -> bool {
    !field(status, "VmSize:").is_empty()
}

/// Whether a signal is about to end the thread, or is ending its process. Such a thread repeats no call.
/// `was_dying` says that it was a moment ago, so that we need only make sure that its number has not been reused.
/// Thousands of threads may be waiting, so the others take `turns`, on threads that serve no requests.
pub async fn is_dying(pid: u32, was_dying: bool, turns: &Semaphore) -> Known<bool> {
    let status = if was_dying {
        read(pid, "status")
    } else {
        let _turn = turns.acquire().await;
        read_aside(pid, "status").await
    }?;
    // A thread gives up its memory before it closes its files.
    let may_be_exiting = !status.is_empty() && !has_memory(&status);
    let is_fatal = |pending| has_fatal_signal(&status, pending);
    // When a program exits, Linux ends its other threads with a SIGKILL of their own, and the last one closes its
    // files. So what happened to that thread says nothing of whether the job was killed.
    Ok(is_fatal("ShdPnd:")
        || if may_be_exiting {
            exits_by_signal(&read_aside(pid, "stat").await?)
        } else {
            is_fatal("SigPnd:")
        })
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
    let fails = |stat: String| stat_field(&stat, EXIT_CODE).is_some_and(|code: i32| code != 0);
    is_exiting(pid) == Ok(true) && read_aside(pid, "stat").await.is_ok_and(fails)
}

/// The core on which the thread last ran. This blocks while its process is in `execve`.
pub fn last_core(pid: u32) -> Option<usize> {
    // The process's own `stat` would add up the times of all its threads.
    stat_field(&read(pid, &format!("task/{pid}/stat")).ok()?, LAST_CORE)
}

/// Whether the process has ended, though some of its other threads may be left.
pub fn has_lost_its_first_thread(pid: u32) -> Known<bool> {
    Ok(field(&read(pid, "status")?, "State:").starts_with('Z'))
}

/// Whether the thread has a core, or wants one.
pub fn is_runnable(pid: u32) -> Known<bool> {
    Ok(field(&read(pid, "status")?, "State:").starts_with('R'))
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
    pub fn of(pid: u32) -> Known<Activity> {
        let status = read(pid, "status")?;
        Ok(match field(&status, "State:").chars().next() {
            Some('R') => {
                let nanoseconds =
                    read(pid, "schedstat")?.split_whitespace().next().and_then(|it| it.parse().ok());
                let sleeps = field(&status, "voluntary_ctxt_switches:").parse().unwrap_or(0);
                Activity::Runnable { sleeps, ran: Duration::from_nanos(nanoseconds.unwrap_or(0)) }
            }
            Some('D') => Activity::Blocked,
            _ => Activity::Idle,
        })
    }
}

/// The processor time that the thread has had, in hundredths of a second.
pub fn ticks_used(pid: u32) -> Known<u64> {
    let stat = read(pid, &format!("task/{pid}/stat"))?;
    Ok([11, 12].into_iter().filter_map(|index| stat_field::<u64>(&stat, index)).sum())
}

fn stat_field<T: FromStr>(stat: &str, index: usize) -> Option<T> {
    stat.rsplit(')').next()?.split_whitespace().nth(index)?.parse().ok()
}

/// The flags of the `open` or `openat` in which the thread waits, if it does and the mount may see it.
/// The thread can hide or forge them.
pub async fn open_flags(pid: u32) -> Option<i32> {
    SystemCall::of(pid).await.ok()?.open_flags()
}

/// The descriptor and the command of a thread that waits for a record lock. Only `fcntl` asks for one, so the call's number
/// need not be known.
pub async fn fcntl_arguments(pid: u32) -> Known<(i32, i32)> {
    let call = waiting_call(pid).await.ok_or(Unknown::Hidden)?;
    let mut arguments = call.split_whitespace().skip(1).map_while(calls::hexadecimal).map(|it| it as i32);
    arguments.next().zip(arguments.next()).ok_or(Unknown::Hidden)
}

/// Those of the `renameat2` in which it waits. Any other call has none.
pub async fn flags_of_rename(pid: u32) -> Known<u32> {
    let SystemCall { number, arguments } = SystemCall::of(pid).await?;
    Ok(if number == libc::SYS_renameat2 { arguments[4] as u32 } else { 0 })
}

/// Whether it waits in a rename with `RENAME_NOREPLACE`.
pub async fn renames_without_replacing(pid: u32) -> Known<bool> {
    Ok(flags_of_rename(pid).await? == libc::RENAME_NOREPLACE)
}

/// The rights that its `access` or `chdir` needs, if it waits in the check of the path's end.
pub async fn rights_asked_about(pid: u32) -> Option<u16> {
    // This is far cheaper to read than the stack, and rules most calls out.
    let wanted = rights_wanted_by(SystemCall::of(pid).await.ok()?)?;
    let stack = stack(pid).await?;
    // An overlay that lies on this mount asks for other rights than its caller does.
    let is_for_something_else = stack.is_in_any(&["path_lookupat", "link_path_walk", "ovl_"]);
    (stack.is_in_any(&["access", "chdir"]) && !is_for_something_else).then_some(wanted)
}

/// False if a first look shows that it waits in no such call. Any thread may take that look at one that waits for attributes.
pub fn may_ask_about_rights(pid: u32) -> bool {
    let may_ask = |line: String| {
        line.starts_with("running") || SystemCall::parse(&line).ok().and_then(rights_wanted_by).is_some()
    };
    read(pid, "syscall").is_ok_and(may_ask)
}

fn rights_wanted_by(call: SystemCall) -> Option<u16> {
    match call.number {
        libc::SYS_chdir | libc::SYS_fchdir => Some(libc::X_OK as u16),
        libc::SYS_faccessat | libc::SYS_faccessat2 => Some(call.arguments[2] as u16),
        #[cfg(target_arch = "x86_64")]
        libc::SYS_access => Some(call.arguments[1] as u16),
        _ => None,
    }
}

/// Whether it waits in `sync`, which tells its caller of no error.
pub async fn syncs_the_machine(pid: u32) -> Known<bool> {
    Ok(SystemCall::of(pid).await?.number == libc::SYS_sync)
}

/// Whether it waits in `lseek`.
pub async fn seeks(pid: u32) -> Known<bool> {
    match SystemCall::of(pid).await {
        Ok(call) => Ok(call.number == libc::SYS_lseek),
        Err(_) => waits_in(pid, "lseek").await,
    }
}

/// Whether it waits in a page fault, which an error would end with SIGBUS or EFAULT.
pub async fn is_in_a_fault(pid: u32) -> Known<bool> {
    use libc::*;
    if let Ok(faults) = waits_in(pid, "_fault").await {
        return Ok(faults);
    }
    let call = SystemCall::of(pid).await?;
    let reads = call.is_any(&[SYS_read, SYS_readv, SYS_pread64, SYS_preadv, SYS_preadv2])
        || call.is_any(&[SYS_sendfile, SYS_splice, SYS_copy_file_range]);
    if reads || call.number == SystemCall::NONE { Ok(!reads) } else { Err(Unknown::Hidden) }
}

/// Whether it has asked for its truncation by descriptor. If not, that is the kernel's own, after a failed write.
pub async fn truncates_to(pid: u32, size: u64) -> Known<bool> {
    match SystemCall::of_writer(pid).await {
        Ok(call) => Ok(call.number == libc::SYS_ftruncate && call.arguments[1] == size),
        Err(_) => waits_in(pid, "notify_change").await,
    }
}

/// Whether it surely waits in `close`, which unlike `exit` or `dup2` gives the program its error.
pub async fn is_in_close(pid: u32) -> bool {
    is_in_call(pid, libc::SYS_close).await
}

/// Whether it surely does.
pub async fn is_in_call(pid: u32, wanted: libc::c_long) -> bool {
    has_no_code(pid) == Ok(false) && SystemCall::of(pid).await.is_ok_and(|call| call.number == wanted)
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
        let sleeps = field(&read(pid, "status").ok()?, "voluntary_ctxt_switches:").parse().ok()?;
        Some(CallMark { call, sleeps, ticks: aside(move || ticks_used(pid)).await.ok()? })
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

/// Whether the thread, which is waiting for this mount, does so within that function of the kernel. It cannot forge that.
pub async fn waits_in(pid: u32, function: &str) -> Known<bool> {
    Ok(stack(pid).await.ok_or(Unknown::Hidden)?.0.contains(function))
}

/// The same for a thread that waits for a directory's attributes.
/// A look at that one never blocks, so it needs no other thread unless it has yet to go to sleep.
pub async fn checker_waits_in(pid: u32, function: &str) -> Known<bool> {
    Ok(stack_of_checker(pid).await.ok_or(Unknown::Hidden)?.0.contains(function))
}

async fn stack_of_checker(pid: u32) -> Option<Stack> {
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

pub fn flags_of_open(call: &str) -> Option<i32> {
    SystemCall::parse(call).ok()?.open_flags()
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
