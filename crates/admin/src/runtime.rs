//! Running a command's future to its end, hearing a request to stop, and ending the process.

use std::io::{self, Write};

use anyhow::Result;
use tokio::{
    select,
    signal::unix::{Signal, SignalKind, signal},
};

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
pub struct StopRequests([Signal; 2]);

impl StopRequests {
    pub fn new() -> Result<StopRequests> {
        Ok(StopRequests([signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?]))
    }

    pub async fn next(&mut self) {
        let [terminate, interrupt] = &mut self.0;
        select! {
            _ = terminate.recv() => {}
            _ = interrupt.recv() => {}
        }
    }
}
