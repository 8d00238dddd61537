//! The simulator's command: run a range of seeds, or tell the story of one.

use std::{
    collections::BTreeMap, io::Write, ops::Range, process::ExitCode, sync::atomic::Ordering,
    thread::available_parallelism, time::Instant,
};

use clap::Parser;
use indicatif::{ProgressBar, ProgressStyle};
use parking_lot::Mutex;
use rankfs_sim::{
    random::Jobs,
    seeds::{Tally, run_many, run_one},
    world::Trace,
};

/// Runs rankfs on a seeded network, clock and store, and checks every promise.
/// RANKFS_BREACH=NoFence and the like take out a safeguard.
#[derive(Parser)]
struct Cli {
    /// What the clients do
    #[arg(long, global = true, value_enum, default_value_t)]
    jobs: Jobs,
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Runs many seeds. Fails if one does, or if none reaches some rare branch.
    Run {
        count: u64,
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// Default: one for each core.
        #[arg(long)]
        threads: Option<usize>,
        /// Stop after this many seeds have failed.
        #[arg(long, default_value_t = 20)]
        max_failures: u64,
    },
    /// Prints everything that happens in one seed.
    Trace { seed: u64 },
}

fn main() -> ExitCode {
    if !cfg!(debug_assertions) {
        eprintln!("a release build counts no rare branches: leave out --release");
        return ExitCode::FAILURE;
    }
    let Cli { jobs, command } = Cli::parse();
    let passed = match command {
        Command::Run { count, first, threads, max_failures } => {
            let threads = threads.unwrap_or_else(|| available_parallelism().map_or(1, usize::from));
            run(first..first.saturating_add(count), jobs, threads, max_failures) & print_marks(jobs)
        }
        Command::Trace { seed } => trace(seed, jobs),
    };
    if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(seeds: Range<u64>, jobs: Jobs, threads: usize, max_failures: u64) -> bool {
    let style =
        ProgressStyle::with_template("{wide_bar} {pos}/{len} seeds, {eta} left").expect("it is valid");
    let (bar, started) = (ProgressBar::new(seeds.end - seeds.start).with_style(style), Instant::now());
    let totals = Mutex::new((Tally::default(), 0u64));
    run_many(seeds, jobs, threads, |seed, result| {
        let (total, failed) = &mut *totals.lock();
        match result {
            Ok(tally) => total.add(tally),
            Err(failure) => {
                *failed += 1;
                bar.suspend(|| println!("seed {seed} {failure}\n"));
            }
        }
        bar.inc(1);
        *failed < max_failures
    });
    let ((total, failed), ran) = (totals.into_inner(), bar.position());
    bar.finish_and_clear();
    println!(
        "{} seeds passed and {failed} failed, in {:.0?} on {threads} threads",
        ran - failed,
        started.elapsed()
    );
    println!("{total:#?}");
    if failed > 0 {
        println!("`rankfs-sim trace SEED`, with the same --jobs, replays a seed exactly");
    }
    failed == 0
}

/// Whether every rare branch was reached. File contents, seals, quotas, snapshots and deposits have their own, for their own runs.
fn print_marks(jobs: Jobs) -> bool {
    let mut marks = BTreeMap::<_, u64>::new();
    let is_for_this_run = |name: &str| {
        let own = [
            ("contents: ", Jobs::Contents),
            ("seal: ", Jobs::Sealing),
            ("quota: ", Jobs::Quotas),
            ("snapshot: ", Jobs::Snapshots),
            ("deposit: ", Jobs::Order),
        ];
        own.into_iter().all(|(prefix, kind)| name.starts_with(prefix) == (jobs == kind))
    };
    for mark in rankfs_proto::probe::marks().filter(|mark| is_for_this_run(mark.name)) {
        *marks.entry(mark.name).or_default() += mark.hits.load(Ordering::Relaxed);
    }
    marks.iter().for_each(|(name, hits)| println!("{hits:>12}  {name}"));
    let missed = marks.values().filter(|&&hits| hits == 0).count();
    println!("{missed} of {} rare branches were never reached", marks.len());
    missed == 0
}

fn trace(seed: u64, jobs: Jobs) -> bool {
    let trace = Trace::on();
    let result = run_one(seed, jobs, trace.clone());
    let verdict = result.as_ref().map_or_else(String::clone, |tally| format!("passed: {tally:?}"));
    // The reader may be `head`.
    _ = writeln!(std::io::stdout(), "{}seed {seed} {verdict}", trace.take());
    result.is_ok()
}
