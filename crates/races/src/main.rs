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
mod worker;

use std::{
    collections::BTreeMap,
    path::PathBuf,
    process::ExitCode,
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
    /// Demand that another node's synced changes show at once, and not only after an `open` or a lock
    #[arg(long)]
    coherent: bool,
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
    let promise = Promise { is_coherent: options.coherent, orders_repeated_stores: shape.repeats_values };
    let (mut rounds, mut failed, mut calls, mut slowest) = (0, 0, 0, 0);
    let mut counts = BTreeMap::new();
    let began = Instant::now();
    while rounds == 0 || began.elapsed().as_secs() < options.seconds {
        let seed = options.seed.wrapping_add(if options.repeat { 0 } else { rounds });
        let length = Duration::from_millis(options.round_ms);
        let history = Round { shape, seed, length, directories: [&options.first, &options.second] }.run()?;
        let findings = judge::judge(&history, promise);
        rounds += 1;
        calls += history.events.len();
        slowest = history.events.iter().map(|event| event.end - event.begin).fold(slowest, u64::max);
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
        "{} {}: {failed} of {rounds} rounds failed, in {calls} calls, of which the slowest took {} ms{}",
        if failed == 0 { "ok   " } else { "WRONG" },
        shape.name,
        slowest / 1_000_000,
        counts.iter().map(|(label, count)| format!("; {count} {label}")).join("")
    );
    Ok(failed == 0)
}
