//! `rankfs bench`: the load generator with which every claim is measured. See `docs/benchmarks.md`.
//!
//! ```text
//! scenario    what happens when: one module each
//! conductor   runs a scenario: hires workers, injects faults, keeps the record ── testbed (the servers)
//! worker      a process of many clients
//! workload    what one client does and expects
//! probe       paces, times and tallies each call
//! session     the library, a mount or libcephfs
//! report      the record as JSON, as text and as a plot
//! ```

mod clock;
mod conductor;
mod layout;
mod options;
mod probe;
mod report;
mod scenario;
mod session;
mod tally;
mod testbed;
mod worker;
mod workload;

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use self::{options::Options, report::Record, scenario::Scenario};
use crate::output::say;

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(subcommand_value_name = "TOOL", subcommand_help_heading = "Tools")]
pub struct Args {
    #[arg(required = true)]
    scenario: Option<Scenario>,
    #[command(flatten)]
    options: Options,
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    json: bool,
    #[command(subcommand)]
    tool: Option<Tool>,
}

#[derive(clap::Subcommand)]
enum Tool {
    /// Add up the JSON results of the parts of one run
    Merge {
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
    /// Draw operations per second through the first takeover of each JSON result, as SVG
    Plot {
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
    /// Draw requests per second against the number of ranks, as SVG
    PlotScaling {
        #[arg(required = true)]
        results: Vec<PathBuf>,
    },
    #[command(hide = true)]
    Worker,
}

/// With no `cluster`, the scenario gets one of its own.
pub fn run(args: Args, cluster: Option<&Path>) -> Result<()> {
    let load = |paths: &[PathBuf]| paths.iter().map(|path| Record::load(path)).collect::<Result<Vec<_>>>();
    let record = match (args.tool, args.scenario) {
        (Some(Tool::Worker), _) => return worker::run(),
        (Some(Tool::Plot { results }), _) => return say(report::plot(&load(&results)?)?),
        (Some(Tool::PlotScaling { results }), _) => return say(report::scaling::plot(&load(&results)?)?),
        (Some(Tool::Merge { results }), _) => Record::merge(load(&results)?)?,
        (None, Some(scenario)) => scenario.run(&args.options, cluster)?,
        (None, None) => unreachable!("clap requires one of the two"),
    };
    let summary = report::Summary::of(&record);
    say(if args.json { serde_json::to_string(&summary)? } else { summary.to_string() }.trim_end())?;
    ensure!(
        summary.is_clean(),
        "the run does not count: it had a wrong answer, an eviction or a false alarm"
    );
    Ok(())
}
