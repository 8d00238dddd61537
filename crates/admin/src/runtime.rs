//! Running a command's future to its end, hearing a request to stop, and ending the process.

use std::{
    fs,
    io::{self, Write},
    time::{Duration, Instant},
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

/// `timeout` signals its child and then the whole group, and at a hang-up both the shell and the kernel do.
const ONE_REQUEST_WITHIN: Duration = Duration::from_secs(1);

/// SIGTERM and SIGINT.
pub struct StopRequests {
    signals: Vec<Signal>,
    last_at: Option<Instant>,
}

impl StopRequests {
    pub fn new() -> Result<StopRequests> {
        let signals = vec![signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?];
        Ok(StopRequests { signals, last_at: None })
    }

    /// SIGHUP too, unless the process was started to ignore it, as by `nohup`.
    pub fn or_hang_up(mut self) -> Result<StopRequests> {
        let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
        let ignored = status.lines().find_map(|line| line.strip_prefix("SigIgn:"));
        let ignored = ignored.and_then(|mask| u64::from_str_radix(mask.trim(), 16).ok());
        if ignored.is_some_and(|mask| mask & 1 << (libc::SIGHUP - 1) == 0) {
            self.signals.push(signal(SignalKind::hangup())?);
        }
        Ok(self)
    }

    pub async fn next(&mut self) {
        loop {
            select_all(self.signals.iter_mut().map(|signal| Box::pin(signal.recv()))).await;
            if self.last_at.is_none_or(|last| last.elapsed() >= ONE_REQUEST_WITHIN) {
                return self.last_at = Some(Instant::now());
            }
        }
    }
}
