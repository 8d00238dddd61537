//! Races a few processes on two mounts over one small file, on the real kernel.
//!
//! The simulator cannot reach what happens between the mount and the kernel's page cache, so this program does. A
//! [shape](shapes) says what each process may do. In each [round] the [workers](worker) follow a seed for a moment, and
//! record the time and result of each call in a [history]. Every byte that they write names its writer, and the [judge]
//! then asks of every byte and size that anybody saw whether a file system could have shown it.
//!
//! A seed fixes the calls, but not how the kernel interleaves them. So a round that failed may need many tries to fail again.

mod history;
mod judge;
mod mapping;
mod round;
mod shapes;
mod stalls;
mod worker;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    process::ExitCode,
    thread,
    time::{Duration, Instant},
};

use anyhow::Result;
use clap::{Parser, builder::PossibleValuesParser};
use itertools::Itertools;

use crate::{
    judge::Promise,
    round::Round,
    shapes::{SHAPES, Shape},
};

/// How many rounds of a shape have their first finding printed. The rest are only counted.
const ROUNDS_SHOWN: u64 = 2;
/// A rank waits at least this long for a node to give up its pages. If no call has taken as long, no lease has lapsed.
const SHORTEST_LAPSE: Duration = Duration::from_millis(200);

/// Races processes on two mounts over one small file, and judges every byte that they saw.
///
/// Give one local directory twice for a control. Exits with 1 if anything was found.
#[derive(Parser)]
struct Options {
    /// A directory on the first mount
    first: PathBuf,
    /// The same directory on the second mount
    second: PathBuf,
    /// The shapes to run [default: all]
    #[arg(value_parser = PossibleValuesParser::new(SHAPES.iter().map(|shape| shape.name)))]
    shapes: Vec<String>,
    /// How long to run each shape
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// The seed of each shape's first round. Later rounds count up from it
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Give every round the same seed, to meet a finding again
    #[arg(long)]
    repeat: bool,
    /// How long the workers of one round race
    #[arg(long, default_value_t = 200)]
    round_ms: u64,
    /// Demand that another node's synced changes show at once, and not only after an `open` or a lock, unless a lease may
    /// have lapsed
    #[arg(long)]
    coherent: bool,
    /// In each round, stop one of these mount processes, or its helper, for up to 2.5 s
    #[arg(long, value_name = "PID", value_delimiter = ',')]
    stall: Vec<i32>,
    /// Write the history of each round that fails into this directory
    #[arg(long)]
    histories: Option<PathBuf>,
}

fn main() -> Result<ExitCode> {
    if std::env::args().nth(1).as_deref() == Some(worker::ARGUMENT) {
        worker::main()?;
        return Ok(ExitCode::SUCCESS);
    }
    let options = Options::parse();
    let mut is_sound = true;
    for shape in SHAPES {
        if options.shapes.is_empty() || options.shapes.iter().any(|name| name == shape.name) {
            is_sound &= run(shape, &options)?;
        }
    }
    Ok(if is_sound { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Runs rounds of one shape until its time is over. Returns whether nothing was found.
fn run(shape: &'static Shape, options: &Options) -> Result<bool> {
    let (mut rounds, mut failed, mut slow, mut calls) = (0, 0, 0, 0);
    let (mut counts, mut slowest) = (BTreeMap::new(), None);
    let began = Instant::now();
    while rounds == 0 || began.elapsed().as_secs() < options.seconds {
        let seed = options.seed.wrapping_add(if options.repeat { 0 } else { rounds });
        let length = Duration::from_millis(options.round_ms);
        let round = Round { shape, seed, length, directories: [&options.first, &options.second] };
        let history = thread::scope(|scope| {
            let stalling = scope.spawn(|| stalls::stall_one(&options.stall, seed, length));
            let history = round.run();
            stalling.join().expect("it does not panic").and(history)
        })?;
        let may_have_lapsed = history.events.iter().any(|event| event.duration() >= SHORTEST_LAPSE);
        let promise = Promise {
            is_coherent: options.coherent && !may_have_lapsed,
            orders_repeated_stores: shape.repeats_values && !may_have_lapsed,
        };
        let findings = judge::judge(&history, promise);
        rounds += 1;
        slow += u64::from(may_have_lapsed);
        calls += history.events.len();
        slowest = history.events.iter().chain(&slowest).max_by_key(|event| event.duration()).cloned();
        for finding in &findings {
            *counts.entry(finding.label()).or_insert(0) += 1;
        }
        let Some(first) = findings.iter().find(|finding| finding.is_fault()) else { continue };
        failed += 1;
        if failed <= ROUNDS_SHOWN {
            println!("{}, seed {seed}: {first}", shape.name);
        }
        if let Some(directory) = &options.histories {
            let text = format!("{}\n\n{}\n", findings.iter().join("\n"), history.events.iter().join("\n"));
            std::fs::write(directory.join(format!("{}-{seed}-{rounds}.txt", shape.name)), text)?;
        }
    }
    println!(
        "{} {}: {failed} of {rounds} rounds failed and {slow} were slow, in {calls} calls{}",
        if failed == 0 { "ok   " } else { "WRONG" },
        shape.name,
        counts.iter().map(|(label, count)| format!("; {count} {label}")).join("")
    );
    if let Some(event) = slowest.filter(|_| slow > 0) {
        println!("      the slowest took {:.2?}: {event}", event.duration());
    }
    Ok(failed == 0)
}
