//! A small process beside each server, which reports the request that the server has died in: see `rankfs_rank::quarantine`.
//!
//! Its standard input is a pipe that ends with the server, and its standard output is the memory that they share. It opens
//! the store only if it has something to report.

use std::{
    fs::File,
    io,
    os::{
        fd::{AsFd, AsRawFd},
        unix::process::CommandExt,
    },
    path::Path,
    process::{Command, Stdio},
    ptr, thread,
    time::Duration,
};

use anyhow::Result;
use rankfs_admin::runtime::exit;
use rankfs_net::ClusterConfig;
use rankfs_rank::quarantine::{self, Activity, BlackBox};
use rustix::fs::{MemfdFlags, memfd_create};

pub const COMMAND: &str = "coroner";
/// A supervisor may wait for this process before it starts the server again.
const STORES_TIME: Duration = Duration::from_secs(3);

pub fn start(dir: &Path, activity: &Activity) -> Result<()> {
    let memory = File::from(memfd_create("black-box", MemfdFlags::CLOEXEC)?);
    memory.set_len(size_of::<BlackBox>() as u64)?;
    activity.record_in(map(&memory)?);
    let mut coroner = Command::new("/proc/self/exe");
    coroner.arg0("rankfs").arg(COMMAND).env("RANKFS_CLUSTER", dir).stdin(Stdio::piped()).stdout(memory);
    // Its pipe must stay open for as long as this process lives.
    std::mem::forget(coroner.spawn()?);
    Ok(())
}

pub fn run(dir: &Path) -> Result<()> {
    // systemd sends this to all that a service's main process leaves behind.
    signal_hook::flag::register(libc::SIGTERM, std::sync::Arc::default())?;
    let black_box = map(io::stdout())?;
    io::copy(&mut io::stdin(), &mut io::sink())?;
    let Some(running) = black_box.read() else { return Ok(()) };
    thread::spawn(|| {
        thread::sleep(STORES_TIME);
        exit(1)
    });
    let metadata = ClusterConfig::load(dir)?.pools().with_reserve().open_metadata()?;
    futures::executor::block_on(quarantine::report(metadata, running, quarantine::Report::Stall));
    exit(0)
}

#[expect(unsafe_code, reason = "shared memory")]
fn map(memory: impl AsFd) -> io::Result<&'static BlackBox> {
    let (length, rights) = (size_of::<BlackBox>(), libc::PROT_READ | libc::PROT_WRITE);
    if rustix::fs::fstat(&memory)?.st_size != length as i64 {
        return Err(io::Error::other("only a server can start this"));
    }
    // SAFETY: the mapping is new, long enough, aligned to a page and never removed. Any bits are a valid box, which is all atomics.
    unsafe {
        match libc::mmap(ptr::null_mut(), length, rights, libc::MAP_SHARED, memory.as_fd().as_raw_fd(), 0) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            address => Ok(&*address.cast()),
        }
    }
}
