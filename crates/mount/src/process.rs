//! What a request does not say about the thread that made it, read from `/proc`.
//!
//! Beware of `stat` there: some kernels hold it back during `execve`, which may be waiting for this mount.

use std::{
    fs,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rankfs_proto::Caller;
use rustc_hash::FxHashMap;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

/// Only root can change its groups, so a thread with the same user and group rarely has.
const GROUPS_KEPT_FOR: Duration = Duration::from_secs(1);
const MAX_REMEMBERED: usize = 4096;
const LOOK_EVERY: Duration = Duration::from_millis(1);
const STAT_PATIENCE: Duration = Duration::from_millis(100);
/// The number of every thread that is in a namespace which the mount cannot see.
const UNSEEN: u32 = 0;
/// Fields of `/proc/PID/stat`, counted from the one after the name.
const FLAGS: usize = 6;
const USER_TICKS: usize = 11;

#[derive(Default)]
pub struct Callers(Mutex<FxHashMap<u32, (Instant, Caller)>>);

impl Callers {
    /// Adds the supplementary groups, which never matter to root.
    pub fn get(&self, pid: u32, uid: u32, gid: u32) -> Caller {
        if uid == 0 {
            return Caller { uid, gid, ..Caller::default() };
        }
        if let Some((read_at, caller)) = self.0.lock().get(&pid)
            && (caller.uid, caller.gid) == (uid, gid)
            && read_at.elapsed() < GROUPS_KEPT_FOR
        {
            return caller.clone();
        }
        let status = read(pid, "status");
        let groups =
            field(&status, "Groups:").split_whitespace().filter_map(|group| group.parse().ok()).collect();
        let caller = Caller { uid, gid, groups, token: None };
        let mut known = self.0.lock();
        if known.len() >= MAX_REMEMBERED {
            known.clear();
        }
        known.insert(pid, (Instant::now(), caller.clone()));
        caller
    }
}

pub fn exists(pid: u32) -> bool {
    !read(pid, "status").is_empty()
}

/// False for one of the kernel's own threads, such as an NFS server's, and for one that the mount cannot see.
pub fn runs_a_program(pid: u32) -> bool {
    !field(&read(pid, "status"), "VmSize:").is_empty()
}

pub fn is_our_child(pid: u32) -> bool {
    field(&read(pid, "status"), "PPid:").parse() == Ok(std::process::id())
}

/// Whether a signal is about to end the thread, or is ending it. Such a thread repeats no call.
pub fn is_dying(pid: u32) -> bool {
    let status = read(pid, "status");
    // Only a thread that has given up its memory is exiting, and so is surely not in `execve`.
    has_fatal_signal(&status) || (field(&status, "VmSize:").is_empty() && exits_by_signal(&read(pid, "stat")))
}

fn has_fatal_signal(status: &str) -> bool {
    use libc::{SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH};
    let harmless = [SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH];
    let harmless: u64 = harmless.iter().map(|signal| 1 << (signal - 1)).sum();
    let set = |name| u64::from_str_radix(field(status, name), 16).unwrap_or(0);
    (set("SigPnd:") | set("ShdPnd:")) & !(set("SigBlk:") | set("SigIgn:") | set("SigCgt:") | harmless) != 0
}

/// A killed process closes its files after it has taken its signal.
fn exits_by_signal(stat: &str) -> bool {
    const PF_SIGNALED: u64 = 0x400;
    stat_field(stat, FLAGS).parse::<u64>().is_ok_and(|flags| flags & PF_SIGNALED != 0)
}

/// A thread that has been woken by an answer, and has a little left to do in the kernel.
pub struct Woken {
    pub pid: u32,
}

impl Woken {
    /// Waits until it has surely done that: it is `asker`, or has gone, slept again, or run code of its own.
    /// False at once if nothing could show it.
    pub async fn has_run(&self, asker: u32) -> bool {
        if self.pid == UNSEEN {
            return false;
        }
        let mut first = None;
        while self.pid != asker && field(&read(self.pid, "status"), "State:").starts_with('R') {
            // The last moments in the kernel may be rounded up to one tick.
            if self.user_ticks().await.is_some_and(|ticks| ticks > *first.get_or_insert(ticks) + 1) {
                break;
            }
            sleep(LOOK_EVERY).await;
        }
        true
    }

    async fn user_ticks(&self) -> Option<u64> {
        let pid = self.pid;
        let stat = timeout(STAT_PATIENCE, spawn_blocking(move || read(pid, "stat"))).await.ok()?.ok()?;
        stat_field(&stat, USER_TICKS).parse().ok()
    }
}

fn stat_field(stat: &str, index: usize) -> &str {
    stat.rsplit(')').next().and_then(|fields| fields.split_whitespace().nth(index)).unwrap_or_default()
}

/// The flags of the `open` or `openat` in which the thread waits, if it does and the mount may see it.
pub fn open_flags(pid: u32) -> Option<i32> {
    // It says "running" until the thread has gone to sleep for the answer.
    let call = (0..1000).map(|_| read(pid, "syscall")).find(|call| {
        std::thread::yield_now();
        !call.starts_with("running")
    })?;
    let mut words = call.split_whitespace();
    let before_flags = match words.next()?.parse().ok()? {
        libc::SYS_openat => 2,
        #[cfg(target_arch = "x86_64")]
        libc::SYS_open => 1,
        _ => return None,
    };
    u64::from_str_radix(words.nth(before_flags)?.strip_prefix("0x")?, 16).ok().map(|flags| flags as i32)
}

/// Empty if the thread is gone, or is in a namespace that the mount cannot see.
fn read(pid: u32, file: &str) -> String {
    String::from_utf8_lossy(&fs::read(format!("/proc/{pid}/{file}")).unwrap_or_default()).into_owned()
}

fn field<'a>(status: &'a str, name: &str) -> &'a str {
    status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().trim()
}

#[test]
fn only_a_signal_that_will_kill_counts() {
    let fatal = |pending: i32, caught: i32| {
        has_fatal_signal(&format!("ShdPnd:\t{:x}\nSigCgt:\t{:x}\n", 1 << (pending - 1), 1 << (caught - 1)))
    };
    assert!(fatal(libc::SIGTERM, libc::SIGINT));
    assert!(!fatal(libc::SIGTERM, libc::SIGTERM));
    assert!(!fatal(libc::SIGTSTP, libc::SIGINT));
}
