//! `rankfs bench`: the load generator with which every claim is measured. See `docs/benchmarks.md`.
//!
//! ```text
//! scenario    what happens when: one module each
//! conductor   runs a scenario: starts workers, injects faults, keeps the record ── testbed (the servers)
//! jobs        real programs, which a scenario runs through mounts
//! worker      a process of many clients
//! workload    what one client does and expects
//! probe       paces, times and tallies each call
//! session     the library, a mount or libcephfs
//! report      the record as JSON, as text and as a plot
//! ```

mod clock;
mod conductor;
mod jobs;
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
use rankfs_admin::output::say;

use self::{
    options::{Options, Target},
    report::{Record, Summary},
    scenario::Scenario,
};

#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(subcommand_value_name = "TOOL", subcommand_help_heading = "Tools")]
pub struct Args {
    #[arg(required = true)]
    scenario: Option<Scenario>,
    #[command(flatten)]
    options: Options,
    /// Then run the same work on this target, and compare the two
    #[arg(long, value_name = "TARGET", conflicts_with = "part")]
    against: Option<Target>,
    /// Print each result as a JSON object, on one line
    #[arg(long, global = true)]
    json: bool,
    /// Print only the main figures of each result, on one line
    #[arg(long, global = true, conflicts_with = "json")]
    brief: bool,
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
    match (&args.tool, args.scenario) {
        (Some(Tool::Worker), _) => worker::run(),
        (Some(Tool::Plot { results }), _) => say(report::plot(&Record::load(results)?)?),
        (Some(Tool::PlotScaling { results }), _) => say(report::scaling::plot(&Record::load(results)?)?),
        (Some(Tool::Merge { results }), _) => args.show(&Record::merge(Record::load(results)?)?),
        (None, Some(scenario)) => args.measure(scenario, cluster),
        (None, None) => unreachable!("clap requires one of the two"),
    }
}

impl Args {
    fn measure(&self, scenario: Scenario, cluster: Option<&Path>) -> Result<()> {
        let record = scenario.run(&self.options, cluster)?;
        self.show(&record)?;
        let Some(target) = self.against.clone() else { return Ok(()) };
        let rival =
            scenario.run(&Options { target, seed: Some(record.seed), ..self.options.clone() }, None)?;
        self.show(&rival)?;
        let verdict = Summary::of(&record).against(&Summary::of(&rival));
        if self.json {
            eprintln!("{verdict}");
            return Ok(());
        }
        say(verdict)
    }

    fn show(&self, record: &Record) -> Result<()> {
        let summary = Summary::of(record);
        let text = match (self.json, self.brief) {
            (true, _) => serde_json::to_string(&summary)?,
            (_, true) => summary.brief(),
            _ => summary.to_string(),
        };
        say(text.trim_end())?;
        ensure!(
            summary.is_clean(),
            "the run does not count: it had a wrong answer, an eviction or a false alarm"
        );
        Ok(())
    }
}
