//! The command line: one module for each command, each with its `Args` and its `run`.
//! They share `daemon` (a long-lived process), `session` (a client for one command) and `survey` (asking every rank).

mod backup;
mod balancer;
mod blocked;
mod check;
mod client;
mod coroner;
mod credential;
mod daemon;
mod down;
mod du;
mod find;
mod fs;
mod help;
mod import;
mod init;
mod journal;
mod limit;
mod losses;
mod manuals;
mod mon;
mod mount;
mod pin;
mod prepare_ceph;
mod quota;
mod rank;
mod remount;
mod repair;
mod replace;
mod restore;
mod seal;
mod server;
mod session;
mod snapshot;
mod spread;
mod stalls;
mod status;
mod steal;
mod survey;
mod top;
mod typed_path;
mod up;
mod upgrade;
mod values;
mod watchdog;

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::Result;
use clap::{CommandFactory, FromArgMatches, Parser, Subcommand};
use rankfs_admin::runtime::block_on;
use tracing_subscriber::EnvFilter;

/// A shared file system whose metadata service survives the death of its servers
#[derive(Parser)]
#[command(name = "rankfs", version = crate::BUILD.as_str())]
pub struct Cli {
    /// The folder that holds rankfs.toml and the credentials [default: .rankfs]
    #[arg(long, global = true, env = "RANKFS_CLUSTER", value_name = "DIR")]
    cluster: Option<PathBuf>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Start a cluster on this machine, or whatever is missing of it
    Up(up::Args),
    /// Unmount and stop all that `up` started; the data stays
    Down,
    /// Show the ranks, standbys and monitors, and what is wrong
    Status(Format),
    /// Watch each rank's load and the busiest subtrees, or the busiest users, jobs or nodes
    Top(top::Args),
    /// Cap the rate of a user's or a job's requests, or list the caps
    Limit(limit::Args),
    /// List the requests that wait, and what each waits for
    Blocked(Format),
    /// Mount the file system as a new client; `fusermount3 -u PATH` ends it
    Mount(mount::Args),
    /// What a mount runs to make the kernel take a file's attributes
    #[command(hide = true, name = rankfs_mount::HELPER_COMMAND)]
    MountHelper { path: PathBuf },
    /// What a mount runs to be ended safely if it dies
    #[command(hide = true, name = rankfs_mount::KEEPER_COMMAND)]
    MountKeeper,
    /// What a mount in the foreground becomes once it has been replaced
    #[command(hide = true, name = rankfs_mount::WAITER_COMMAND)]
    MountWaiter,
    /// What the C library runs to reach Ceph from an exit handler
    #[command(hide = true, name = rankfs_store::EXIT_HELPER_COMMAND)]
    ExitHelper { errand: String },
    /// What a server runs to have its sudden death reported
    #[command(hide = true, name = coroner::COMMAND)]
    Coroner,
    /// Work on the namespace without a mount; a change returns once it is safe
    Fs(fs::Args),
    /// Sum up a tree's bytes and files, without walking it
    Du(du::Args),
    /// List or remove a tree's files by age, use, size and owner, without walking it
    Find(find::Args),
    /// Move a directory and all below it to a rank, and keep it there
    Pin(pin::Args),
    /// Place each new child of a directory on a rank chosen by its name
    Spread(spread::Args),
    /// Make a tree immutable, so that every client can cache it for good; or remove such a tree
    Seal(seal::Args),
    /// Limit the bytes and files of a tree, a user or a group, and show what they use
    #[command(subcommand)]
    Quota(quota::Args),
    /// Take, list, schedule or remove snapshots of the whole file system
    #[command(subcommand)]
    Snapshot(snapshot::Args),
    /// Copy the file system to a folder, while the cluster serves
    Backup(backup::Args),
    /// Put a backup into a stopped cluster
    Restore(restore::Args),
    /// Copy a tree in, or bulk-load names without contents, while the cluster serves
    Import(import::Args),
    /// Verify the stored metadata, the namespace and the contents; the exit status is not 0 on any damage
    Check(check::Args),
    /// Say what is damaged and what mending it would lose; with --yes, mend it
    Repair(repair::Args),
    /// Add, drain, hand over or fail a rank
    #[command(subcommand)]
    Rank(rank::Args),
    /// List or evict clients
    #[command(subcommand)]
    Client(client::Args),
    /// Let busy ranks move subtrees to idle ones, or stop them
    Balancer(balancer::Args),
    /// Show which release each daemon and mount runs, and what is left of an upgrade; or take one of its steps
    Upgrade(upgrade::Args),
    /// Read or verify what a rank has stored, without any daemon
    #[command(subcommand)]
    Journal(journal::Args),
    /// Prepare a cluster of several machines, on existing Ceph pools
    Init(init::Args),
    /// Let the monitors mark a silent OSD down, as `init` does; it needs Ceph's admin key
    PrepareCeph,
    /// Issue, list or revoke credentials
    #[command(subcommand)]
    Credential(credential::Args),
    /// Write the man pages and shell completions
    #[command(hide = true)]
    Manuals(manuals::Args),
    /// Measure speed and takeovers, on a cluster of its own unless --cluster names one
    Bench(Box<rankfs_bench::Args>),
    /// Check every promise under load and faults, on a cluster of its own unless --cluster names one
    Chaos(rankfs_chaos::Args),
    /// Run one monitor in the foreground
    Mon(mon::Args),
    /// Run one server in the foreground; on SIGTERM it hands its rank over and exits
    Server(server::Args),
}

impl Cli {
    /// Reads this process's arguments. Under the name `mount.rankfs` they are those of a mount helper.
    pub fn from_arguments() -> Cli {
        let arguments = mount::translate_helper_call(std::env::args_os().collect());
        let matches = help::with_groups(Cli::command()).get_matches_from(arguments);
        Cli::from_arg_matches(&matches).unwrap_or_else(|error| error.exit())
    }

    pub fn run(self) -> Result<()> {
        start_logging(match self.command {
            Command::Mon(_) | Command::Server(_) => "info",
            Command::Mount(_) => "warn,slow=info",
            _ => "warn",
        });
        let dir = self.cluster.as_deref().unwrap_or(Path::new(".rankfs"));
        match self.command {
            Command::Up(args) => block_on(up::run(dir, args)),
            Command::Down => block_on(down::run(dir)),
            Command::Status(args) => block_on(status::run(dir, args)),
            Command::Mount(args) => mount::run(dir, args),
            Command::MountHelper { path } => Ok(rankfs_mount::run_helper(&path)?),
            Command::MountKeeper => mount::keep(),
            Command::MountWaiter => rankfs_admin::runtime::exit(rankfs_mount::run_waiter()?),
            Command::ExitHelper { errand } => Ok(rankfs_store::run_exit_helper(&errand)?),
            Command::Coroner => coroner::run(dir),
            Command::Fs(args) => block_on(fs::run(dir, args)),
            Command::Du(args) => block_on(du::run(dir, args)),
            Command::Find(args) => block_on(find::run(dir, args)),
            Command::Pin(args) => block_on(pin::run(dir, args)),
            Command::Spread(args) => block_on(spread::run(dir, args)),
            Command::Seal(args) => block_on(seal::run(dir, args)),
            Command::Quota(args) => block_on(quota::run(dir, args)),
            Command::Snapshot(args) => block_on(snapshot::run(dir, args)),
            Command::Backup(args) => block_on(backup::run(dir, args)),
            Command::Restore(args) => block_on(restore::run(dir, args)),
            Command::Import(args) => block_on(import::run(dir, args)),
            Command::Check(args) => block_on(check::run(dir, args)),
            Command::Repair(args) => block_on(repair::run(dir, args)),
            Command::Rank(args) => block_on(rank::run(dir, args)),
            Command::Top(args) => block_on(top::run(dir, args)),
            Command::Limit(args) => block_on(limit::run(dir, args)),
            Command::Blocked(args) => block_on(blocked::run(dir, args)),
            Command::Client(args) => block_on(client::run(dir, args)),
            Command::Balancer(args) => block_on(balancer::run(dir, args)),
            Command::Upgrade(args) => block_on(upgrade::run(dir, args)),
            Command::Journal(args) => block_on(journal::run(dir, args)),
            Command::Init(args) => init::run(dir, args),
            Command::PrepareCeph => prepare_ceph::run(dir),
            Command::Credential(args) => block_on(credential::run(dir, args)),
            Command::Manuals(args) => manuals::run(args),
            Command::Bench(args) => rankfs_bench::run(*args, self.cluster.as_deref()),
            Command::Chaos(args) => rankfs_chaos::run(args, self.cluster.as_deref()),
            Command::Mon(args) => mon::run(dir, args),
            Command::Server(args) => server::run(dir, args),
        }
    }
}

/// `RANKFS_LOG` overrides the level, in the syntax of `RUST_LOG`.
fn start_logging(level: &str) {
    let filter = EnvFilter::try_from_env("RANKFS_LOG").unwrap_or_else(|_| level.into());
    let colors = io::stderr().is_terminal();
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(colors)
        .with_writer(|| rankfs_admin::log::Log)
        .init();
}

/// The option of each command that can report to a script.
#[derive(clap::Args)]
pub struct Format {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}
