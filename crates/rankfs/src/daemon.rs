//! What the monitor's and the server's processes have in common.

use std::{io, net::TcpListener, thread};

use anyhow::{Context, Result};
use rankfs_net::{Threads, Tuning};
use tokio::{
    select,
    signal::unix::{Signal, SignalKind, signal},
};

/// One lock guards a machine, so more threads than this would only wait for it.
const USUAL_THREADS: usize = 4;

#[derive(clap::Args)]
pub struct DaemonArgs {
    /// Exit when standard input ends, so as not to outlive a test
    #[arg(long, hide = true)]
    exit_with_stdin: bool,
}

impl DaemonArgs {
    /// Prepares the process, and returns the threads for clients' connections.
    pub fn begin(&self, tuning: &Tuning) -> Result<Threads> {
        // A daemon that has lost a thread would look alive and do nothing.
        let report = std::panic::take_hook();
        std::panic::set_hook(Box::new(move |panic| {
            report(panic);
            std::process::abort()
        }));
        if self.exit_with_stdin {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                exit()
            });
        }
        rankfs_net::raise_descriptor_limit();
        let threads = tuning.threads.unwrap_or(thread::available_parallelism()?.get().min(USUAL_THREADS));
        Ok(Threads::start(threads))
    }
}

pub fn listen(address: &str) -> Result<TcpListener> {
    rankfs_net::listen(address).with_context(|| format!("cannot listen on {address}"))
}

/// Ends the process without waiting for the store, which may never answer. Nothing is left to save.
pub fn exit() -> ! {
    tracing::info!("exiting");
    std::process::exit(0)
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
