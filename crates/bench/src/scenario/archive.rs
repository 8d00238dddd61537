//! A rank far larger than its memory: what a file costs, and how fast warm and cold ones are found.

use anyhow::{Result, ensure};

use crate::{
    conductor::Conductor,
    workload::{Popularity, Readers, Stage, Workload},
};

pub const FILES: u64 = 112_000_000;
/// Few enough to fit the rank's cache, so that nothing is evicted while their cost is measured.
const CACHED_FILES: u64 = 4_000_000;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, layout) = (conductor.options, conductor.layout);
    ensure!(layout.files > 0, "this scenario reads imported files: give --files a number above 0");
    let readers = Readers { clients: options.clients(256), hoard: layout.files.min(CACHED_FILES) };
    let pool = conductor.start_workers(Workload::Readers(readers))?;

    let before = conductor.memory_of(layout.busiest())?;
    conductor.measure_stage("first_reads", pool, Stage::Hoard, None)?;
    let after = conductor.memory_of(layout.busiest())?;
    for (name, before, after) in [("cache", before.0, after.0), ("process", before.1, after.1)] {
        conductor.note(&format!("{name}_bytes_per_cached_file"), (after - before) / readers.hoard as f64);
    }

    for (name, popularity) in
        [("skewed", Popularity::Skewed), ("scattered", Popularity::Scattered), ("cold", Popularity::Even)]
    {
        conductor.announce("warming up");
        conductor.begin(pool, Stage::Browse(popularity), options.rate(0))?;
        conductor.wait(options.seconds(30.0))?;
        conductor.measure(name, options.seconds(30.0))?;
        conductor.finish(pool)?;
    }
    conductor.audit(pool)
}
