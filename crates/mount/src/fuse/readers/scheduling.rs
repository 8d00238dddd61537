//! What the readers ask of Linux's scheduler.

use std::{io, thread};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

use crate::callers;

/// The cores on which the mount may run. They are those of its first thread, which never follows, as `taskset` last left them.
pub struct Cores(Pid);

impl Cores {
    /// None unless a thread can return from the idle class, which takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20.
    pub fn if_class_can_change() -> Option<Cores> {
        // An administrator has chosen another class for the mount.
        if callers::scheduling_class(gettid().as_raw_pid() as u32) != Some(libc::SCHED_OTHER) {
            return None;
        }
        let there_and_back =
            || set_class(gettid(), libc::SCHED_IDLE).and(set_class(gettid(), libc::SCHED_OTHER));
        thread::spawn(there_and_back).join().ok()?.ok()?;
        Some(Cores(rustix::process::getpid())).filter(|cores| cores.now().count() > 1)
    }

    fn now(&self) -> CpuSet {
        sched_getaffinity(Some(self.0)).unwrap_or_default()
    }

    /// Binds the calling thread to this core, unless the mount may not use it.
    pub fn move_to(&self, core: usize) -> bool {
        core < CpuSet::MAX_CPU && self.now().is_set(core) && {
            let mut only = CpuSet::new();
            only.set(core);
            sched_setaffinity(None, &only).is_ok()
        }
    }

    /// Gives the calling thread the normal class and all the cores again.
    pub fn restore(&self) {
        _ = set_class(gettid(), libc::SCHED_OTHER);
        _ = sched_setaffinity(None, &self.now());
    }

    /// Gives another thread the normal class, and moves it off the core on which it has been waiting for a turn.
    pub fn evict(&self, thread: Pid, core: usize) {
        let mut others = self.now();
        others.unset(core);
        _ = sched_setaffinity(Some(thread), &others);
        _ = set_class(thread, libc::SCHED_OTHER);
    }
}

pub fn enter_idle_class() {
    _ = set_class(gettid(), libc::SCHED_IDLE);
}

pub fn current_core() -> usize {
    sched_getcpu()
}

#[allow(unsafe_code, reason = "neither rustix nor nix binds this call")]
fn set_class(thread: Pid, class: i32) -> io::Result<()> {
    let no_priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads the parameters, which outlive it.
    match unsafe { libc::sched_setscheduler(thread.as_raw_pid(), class, &no_priority) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
