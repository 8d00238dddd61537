//! Whether a thread runs, sleeps or is dying.

use std::{fs, os::unix::fs::FileExt, str::FromStr, time::Duration};

use super::{Known, Unknown, field, path, read, read_aside};

/// Fields of `/proc/PID/stat`, counted from the one after the name.
const FLAGS: usize = 6;
const EXIT_CODE: usize = 49;
const LAST_CORE: usize = 36;
const STARTED_AT: usize = 19;
/// Among those flags.
const PF_EXITING: u32 = 0x4;
const PF_IO_WORKER: u32 = 0x10;
const PF_DUMPCORE: u32 = 0x200;
const PF_SIGNALED: u32 = 0x400;
const PF_KTHREAD: u32 = 0x20_0000;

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

/// A thread gives up its memory before it closes its files. This may be one of several, but only the last closes any.
pub fn is_exiting(pid: u32) -> Known<bool> {
    Ok(!runs_a_program(pid)?)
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

/// False for one of the kernel's own threads, such as an NFS server's.
pub fn runs_a_program(pid: u32) -> Known<bool> {
    Ok(has_memory(&read(pid, "status")?))
}

fn has_memory(status: &str) -> bool {
    !field(status, "VmSize:").is_empty()
}

/// What is becoming of a thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Lives,
    /// It has asked to end.
    Exits,
    /// Another thread of its process has called `exit` or `execve`, for which Linux ends this one with a SIGKILL of its own.
    /// Its call will never return, but its job has not been killed, and counts on all that it has written.
    IsCutShort,
    /// A signal is ending its whole process.
    IsKilled,
    HasGone,
}

impl Fate {
    /// For a thread with this `status`.
    pub(super) async fn of(pid: u32, status: &str) -> Known<Fate> {
        let own = fatal_signals(status, "SigPnd:");
        if status.is_empty() {
            return Ok(Fate::HasGone);
        } else if (fatal_signals(status, "ShdPnd:") | (own & !KILL)) != 0 {
            return Ok(Fate::IsKilled);
        } else if !has_memory(status) {
            // A thread gives up its memory before it closes its files.
            return Ok(Fate::of_exiting(&read_aside(pid, "stat").await?));
        } else if own == 0 {
            return Ok(Fate::Lives);
        }
        // Only the process's status tells who sent that SIGKILL. Before Linux 5.17 it shows once the first thread has ended.
        let process = field(status, "Tgid:").parse().map_err(|_| Unknown::Hidden)?;
        let is_killed =
            field(status, "CoreDumping:") == "1" || exits_by_signal(&read_aside(process, "stat").await?);
        Ok(if is_killed { Fate::IsKilled } else { Fate::IsCutShort })
    }

    fn of_exiting(stat: &str) -> Fate {
        match stat_field::<u32>(stat, FLAGS) {
            None => Fate::HasGone,
            // The kernel's own threads never have any memory.
            Some(flags) if flags & PF_EXITING == 0 => Fate::Lives,
            Some(_) if exits_by_signal(stat) => Fate::IsKilled,
            Some(flags) if flags & PF_SIGNALED != 0 => Fate::IsCutShort,
            Some(_) => Fate::Exits,
        }
    }

    /// Whether Linux is ending the thread, wherever it has got to. Such a thread repeats no call, and hears no answer.
    pub fn is_dying(self) -> bool {
        matches!(self, Fate::IsCutShort | Fate::IsKilled)
    }
}

/// See [`Fate::is_dying`].
pub async fn is_dying(pid: u32) -> Known<bool> {
    Ok(Fate::of(pid, &read_aside(pid, "status").await?).await?.is_dying())
}

const KILL: u64 = 1 << (libc::SIGKILL - 1);

/// As a mask. `pending` names the field: the process's signals, or the thread's own.
fn fatal_signals(status: &str, pending: &str) -> u64 {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let harmless: u64 = harmless.iter().map(|signal| 1 << (signal - 1)).sum();
    let set = |name| u64::from_str_radix(field(status, name), 16).unwrap_or(0);
    // A debugger hears of each signal first, and may let the thread go on without it.
    let harmless = if matches!(field(status, "TracerPid:"), "" | "0") { harmless } else { !KILL };
    set(pending) & !(set("SigBlk:") | set("SigIgn:") | set("SigCgt:") | harmless)
}

/// A killed process closes its files after it has taken its signal. One that caught the signal says so by the custom
/// of shells, with a status of 128 more than the signal's number. Nothing else could end its wait, because Linux
/// discards a SIGKILL for a process that is exiting.
fn exits_by_signal(stat: &str) -> bool {
    let code = stat_field(stat, EXIT_CODE).unwrap_or(0);
    libc::WIFSIGNALED(code) || (129..=128 + libc::SIGSYS).contains(&libc::WEXITSTATUS(code))
}

/// Whether the process may have been started within this time. It blocks while that is in `execve`.
pub fn may_be_younger_than(pid: u32, age: Duration) -> Known<bool> {
    const TICK: Duration = Duration::from_millis(10);
    let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    let then = Duration::new(now.tv_sec as u64, now.tv_nsec as u32).saturating_sub(age);
    let ticks: u64 =
        stat_field(&read(pid, &format!("task/{pid}/stat"))?, STARTED_AT).ok_or(Unknown::Hidden)?;
    Ok(u128::from(ticks + 2) * TICK.as_nanos() > then.as_nanos())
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

/// Whether one of the mount's own threads is asleep until a page is unlocked.
pub fn waits_for_a_page(thread: u32) -> Known<bool> {
    let place = read(thread, "wchan")?;
    Ok(["folio_wait_bit", "wait_on_page_bit"].iter().any(|function| place.starts_with(function)))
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

#[test]
fn only_a_signal_that_will_kill_counts() {
    let fatal = |pending: i32, caught: i32| {
        let status = format!("ShdPnd:\t{:x}\nSigCgt:\t{:x}\n", 1 << (pending - 1), 1 << (caught - 1));
        fatal_signals(&status, "ShdPnd:") != 0
    };
    assert!(fatal(libc::SIGTERM, libc::SIGINT));
    assert!(!fatal(libc::SIGTERM, libc::SIGTERM));
    assert!(!fatal(libc::SIGTSTP, libc::SIGINT));
    let traced = |pending: i32| {
        fatal_signals(&format!("TracerPid:\t7\nShdPnd:\t{:x}\n", 1 << (pending - 1)), "ShdPnd:") != 0
    };
    assert!(traced(libc::SIGKILL) && !traced(libc::SIGINT));
}

#[test]
fn only_the_status_of_the_process_says_that_an_exiting_thread_was_killed() {
    // The flags have PF_SIGNALED, as those of a program's other threads do however it ends.
    let stat = |code: i32| format!("7 (a) b) S 1 1 1 0 -1 1028 {}{code}\n", "0 ".repeat(42));
    let fates =
        [0, 1 << 8, libc::SIGKILL, libc::SIGSEGV | 0x80, 143 << 8].map(|code| Fate::of_exiting(&stat(code)));
    assert_eq!(fates, [Fate::IsCutShort, Fate::IsCutShort, Fate::IsKilled, Fate::IsKilled, Fate::IsKilled]);
}
