//! What the processes of a monitor, a server and a mount have in common.

use std::{
    backtrace::Backtrace,
    io::{self, Write},
    net::TcpListener,
    path::Path,
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use rankfs_admin::log::{self, Log};
use rankfs_net::Credential;
use rankfs_proto::{Identity, Role, control::Rack, level::Misfit};
use rankfs_store::{SetupError, SharedStore};

/// Enough to read and write for one machine at its fastest.
const USUAL_THREADS: usize = 12;
const LOOK_FOR_MISFIT_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct DaemonArgs {
    // Off by default, because a service's standard input ends at once. With it, a test that crashes leaves no
    // daemon behind. Turn it on only in tests. It has no gain to measure, and no journal entry.
    /// Exit when standard input ends, so as not to outlive a test
    #[arg(long, hide = true)]
    pub exit_with_stdin: bool,
}

#[derive(clap::Args)]
pub struct Location {
    /// The rack that this machine is in, or whatever else fails as one
    #[arg(long, value_name = "NAME", env = "RANKFS_RACK")]
    pub rack: Option<Rack>,
}

impl DaemonArgs {
    pub fn prepare_process(&self) {
        if let Err(error) = log::start_queueing() {
            tracing::warn!("cannot start a thread for the log: {error}");
        }
        // A daemon that has lost a thread would look alive and do nothing. So would one that waits to say why.
        std::panic::set_hook(Box::new(|panic| {
            let name = thread::current().name().unwrap_or("unnamed").to_owned();
            _ = Log.write_all(format!("thread '{name}' {panic}\n{}\n", Backtrace::capture()).as_bytes());
            if !rankfs_mount::is_saving() {
                log::flush();
                std::process::abort()
            }
        }));
        if self.exit_with_stdin {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                exit()
            });
        }
        rankfs_net::raise_descriptor_limit();
        rankfs_net::start_threads_for_jobs();
        // Buffers of every size come and go on many threads, and each that is left would keep a huge page.
        _ = rustix::thread::disable_transparent_huge_pages(true);
    }
}

/// How many threads to give to clients.
pub fn usual_threads() -> usize {
    thread::available_parallelism().map_or(1, usize::from).min(USUAL_THREADS)
}

/// With another role's, the daemon would run and nobody would talk to it.
pub fn credential(dir: &Path, role: Role) -> Result<Credential> {
    let credential = Credential::load(dir, role.name())?;
    let Identity { name, role: found, .. } = credential.identity();
    ensure!(
        *found == role,
        "{name} is a {}'s credential: issue one with --role {}",
        found.name(),
        role.name()
    );
    Ok(credential)
}

/// A daemon that starts during an outage of the store waits for it, since nothing would start it again.
pub fn open_store(open: impl Fn() -> Result<SharedStore, SetupError>) -> Result<SharedStore> {
    loop {
        match open() {
            Err(SetupError::Silent(why)) => tracing::warn!("waiting for the store: {why}"),
            opened => return Ok(opened?),
        }
    }
}

pub fn listen(address: &str) -> Result<TcpListener> {
    rankfs_net::listen(address).with_context(|| format!("cannot listen on {address}"))
}

pub async fn await_misfit(look: impl Fn() -> Option<Misfit>) -> Misfit {
    loop {
        tokio::time::sleep(LOOK_FOR_MISFIT_EVERY).await;
        if let Some(misfit) = look() {
            return misfit;
        }
    }
}

/// A service manager starts it again, and so runs the right release as soon as that is installed.
pub fn fail(misfit: Misfit) -> ! {
    tracing::error!("{misfit}");
    rankfs_admin::runtime::exit(1)
}

/// Ends the process without waiting for the store, which may never answer. Nothing is left to save.
pub fn exit() -> ! {
    tracing::info!("exiting");
    rankfs_admin::runtime::exit(0)
}
