//! `rankfs chaos`: checks the promises of docs/promises.md from outside.
//!
//! ```text
//! testbed ─▶ load ──┬─▶ history ─▶ check ─▶ report
//!        ├─▶ jobs ──┤
//!        ╰─▶ faults ╯
//! ```

mod check;
mod faults;
mod history;
mod hostile;
mod jobs;
mod layout;
mod load;
mod report;
mod run;
mod testbed;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail};
use rankfs_admin::runtime::{StopRequests, block_on};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    #[command(subcommand)]
    part: Option<Part>,
    #[command(flatten)]
    run: run::Args,
    #[command(flatten)]
    report: report::Args,
}

#[derive(clap::Subcommand)]
enum Part {
    /// Only load the cluster that --cluster names, while something else inflicts faults
    Load {
        /// A new folder for the history
        history: PathBuf,
        #[command(flatten)]
        load: run::LoadArgs,
        /// End sooner than --seconds, when standard input ends
        #[arg(long)]
        until_stdin_ends: bool,
    },
    /// End a history with an audit of the cluster that --cluster names, on the machine that ran the load
    Audit { history: PathBuf },
    /// Check a saved history
    Check { history: PathBuf },
    /// Attack a new cluster with a valid credential that is confined to a path, while others use it
    Hostile(hostile::Args),
    #[command(hide = true)]
    Client(load::worker::Args),
    #[command(hide = true)]
    Scheduler(jobs::scheduler::Args),
    #[command(hide = true)]
    Job(jobs::program::Args),
}

pub fn run(args: Args, cluster: Option<&Path>) -> Result<()> {
    let named = || cluster.context("name a running cluster with --cluster");
    match args.part {
        None => until_stopped(run::whole(&args.run, cluster, &args.report)),
        Some(Part::Load { history, load, until_stdin_ends }) => {
            until_stopped(run::load_only(&load, named()?, &history, until_stdin_ends))
        }
        Some(Part::Audit { history }) => block_on(load::audit(named()?, &history)),
        Some(Part::Check { history }) => report::judge(&history, &args.report),
        Some(Part::Hostile(attack)) => until_stopped(hostile::run(&attack)),
        Some(Part::Client(client)) => block_on(load::worker::run(named()?, client)),
        Some(Part::Scheduler(scheduler)) => jobs::scheduler::run(named()?, scheduler),
        Some(Part::Job(job)) => jobs::program::main(job),
    }
}

/// A signal drops the work, which stops all that it has started.
fn until_stopped(work: impl Future<Output = Result<()>>) -> Result<()> {
    block_on(async {
        let mut stop = StopRequests::new()?;
        tokio::select! {
            result = work => result,
            () = stop.next() => bail!("interrupted"),
        }
    })
}
