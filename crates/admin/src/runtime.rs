//! Running a command's future to its end, hearing a request to stop, and ending the process.

use std::{
    fs,
    io::{self, Write},
};

use anyhow::Result;
use futures::future::select_all;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Runs a command that needs only one thread. It does not wait for blocking work, which may be stuck
/// on a store that never answers.
pub fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(command);
    runtime.shutdown_background();
    result
}

/// Ends the process without the C libraries' exit handlers. Those of librados and OpenSSL free what librados's
/// threads still use, so a connection to Ceph that broke just then would end it with a segmentation fault.
pub fn exit(status: i32) -> ! {
    _ = io::stdout().flush();
    crate::log::flush();
    signal_hook::low_level::exit(status)
}

/// SIGTERM and SIGINT.
pub struct StopRequests(Vec<Signal>);

impl StopRequests {
    pub fn new() -> Result<StopRequests> {
        Ok(StopRequests(vec![signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    /// SIGHUP too, unless the process was started to ignore it, as by `nohup`.
    pub fn or_hang_up(mut self) -> Result<StopRequests> {
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        if ignored.is_some_and(|mask| mask & 1 << (libc::SIGHUP - 1) == 0) {
            self.0.push(signal(SignalKind::hangup())?);
        }
        Ok(self)
    }

    pub async fn next(&mut self) {
        select_all(self.0.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
    }
}
