//! How a process ends once it has been replaced.
//!
//! A supervisor takes the end of the process that it has started for the service's, and may then kill the rest. So that one stays as the
//! *waiter*, which adopts all the later ones, passes signals on to whichever serves, and ends when that does.

use std::{
    io,
    os::{fd::AsFd, unix::process::CommandExt},
    process::Command,
};

use nix::sys::signal::{SigSet, Signal, kill};
use rustix::process::{WaitOptions, getpid, set_child_subreaper, wait};

use super::{Baton, Succession};

/// A program that sets [`Succession::is_supervised`] must answer `PROGRAM mount-waiter` by calling [`run_waiter`].
pub const WAITER_COMMAND: &str = "mount-waiter";

fn awaited() -> SigSet {
    SigSet::from_iter([Signal::SIGTERM, Signal::SIGINT, Signal::SIGCHLD])
}

/// It runs no destructor, since those would answer requests and remove files that are the successor's now.
#[allow(unsafe_code, reason = "a call of the C library")]
pub(super) fn leave(baton: &Baton, succession: &Succession) -> ! {
    (succession.flush_log)();
    if succession.is_supervised
        && let Ok(baton) = baton.as_fd().try_clone_to_owned()
    {
        _ = set_child_subreaper(Some(getpid()));
        _ = awaited().thread_block();
        _ = Command::new("/proc/self/exe").arg0("rankfs").arg(WAITER_COMMAND).stdin(baton).exec();
    }
    // SAFETY: it takes only a number.
    unsafe { libc::_exit(0) }
}

/// Its standard input is the baton. It returns the status with which the mount has ended, as a shell would give that.
pub fn run_waiter() -> io::Result<i32> {
    awaited().thread_block()?;
    _ = rustix::thread::set_name(c"rankfs-waiter");
    let baton = Baton::open(io::stdin().as_fd().try_clone_to_owned()?)?;
    loop {
        while let Some((child, status)) = wait(WaitOptions::NOHANG)? {
            if child.as_raw_pid() as u32 == baton.holder() {
                return Ok(status
                    .exit_status()
                    .or(status.terminating_signal().map(|it| 128 + it))
                    .unwrap_or(1));
            }
        }
        match awaited().wait()? {
            Signal::SIGCHLD => {}
            signal => _ = kill(nix::unistd::Pid::from_raw(baton.holder() as i32), signal),
        }
    }
}
