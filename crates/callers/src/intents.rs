//! What a thread means to do, by the call in which it waits.

use serde::{Deserialize, Serialize};

use super::{
    Known, SystemCall, Unknown, aside, calls, field, has_no_code, read, stack, ticks_used, waiting_call,
    waits_in,
};

/// Whether the thread no longer has this descriptor of the file, which shows one of these inode numbers.
pub async fn has_closed(pid: u32, descriptor: i32, inode: [u64; 2]) -> Known<bool> {
    let info = aside(move || read(pid, &format!("fdinfo/{descriptor}"))).await?;
    Ok(info.is_empty() || field(&info, "ino:").parse().is_ok_and(|other| !inode.contains(&other)))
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

pub(super) fn rights_wanted_by(call: SystemCall) -> Option<u16> {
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
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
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

pub fn flags_of_open(call: &str) -> Option<i32> {
    SystemCall::parse(call).ok()?.open_flags()
}
