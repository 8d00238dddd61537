//! What the readers ask of Linux's scheduler.

use std::{io, thread};

use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

/// The cores on which the process may run. They are those of its first thread, which is no poller, as `taskset` or a cpuset
/// last left them.
pub struct Cores(Pid);

impl Cores {
    /// None unless a thread can return from the idle class, which takes `CAP_SYS_NICE` or an `RLIMIT_NICE` of 20. With one
    /// core, nobody is ever woken on another.
    pub fn if_class_can_change() -> Option<Cores> {
        // An administrator has chosen another class for the mount.
        if own_class() != libc::SCHED_OTHER {
            return None;
        }
        let there_and_back =
            || set_class(gettid(), libc::SCHED_IDLE).and(set_class(gettid(), libc::SCHED_OTHER));
        thread::Builder::new().spawn(there_and_back).ok()?.join().ok()?.ok()?;
        Some(Cores(rustix::process::getpid())).filter(|cores| cores.now().count() > 1)
    }

    /// The number of each of the machine's cores is below this.
    #[allow(unsafe_code, reason = "rustix does not bind this call")]
    pub fn bound(&self) -> usize {
        // SAFETY: the call takes no pointer.
        let configured = unsafe { libc::sysconf(libc::_SC_NPROCESSORS_CONF) };
        let now = self.now();
        let own = (0..CpuSet::MAX_CPU).rfind(|&core| now.is_set(core)).map_or(0, |last| last + 1);
        (configured.max(0) as usize).clamp(own, CpuSet::MAX_CPU)
    }

    pub fn has(&self, core: usize) -> bool {
        core < CpuSet::MAX_CPU && self.now().is_set(core)
    }

    /// Binds the calling thread to this core, and then gives it the idle class. False if the kernel refuses either.
    pub fn settle_on(&self, core: usize) -> bool {
        sched_setaffinity(None, &only(core)).is_ok() && set_class(gettid(), libc::SCHED_IDLE).is_ok()
    }

    /// False once `taskset` or a change of the cpuset has undone that.
    pub fn is_settled_on(&self, core: usize) -> bool {
        sched_getaffinity(None) == Ok(only(core))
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

    fn now(&self) -> CpuSet {
        sched_getaffinity(Some(self.0)).unwrap_or_default()
    }
}

fn only(core: usize) -> CpuSet {
    let mut only = CpuSet::new();
    only.set(core);
    only
}

#[allow(unsafe_code, reason = "rustix does not bind this call")]
fn own_class() -> i32 {
    // SAFETY: the call takes no pointer.
    unsafe { libc::sched_getscheduler(0) }
}

#[allow(unsafe_code, reason = "rustix does not bind this call")]
fn set_class(thread: Pid, class: i32) -> io::Result<()> {
    let no_priority = libc::sched_param { sched_priority: 0 };
    // SAFETY: the call only reads the parameters, which outlive it.
    match unsafe { libc::sched_setscheduler(thread.as_raw_pid(), class, &no_priority) } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
