//! A file that is used as a database would use it, by one thread. Each stage runs on another mount than the one before.

use std::{
    fs::File,
    io::Write,
    os::unix::fs::FileExt,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    conductor::Conductor,
    jobs::{Nodes, quantile},
};

const PAGE_BYTES: usize = 4096;
/// A large file's writes seldom meet in a chunk. A small one's keep compaction busy, and it is soon all in cache.
const FILES: [(&str, u64); 2] = [("large", 256 << 10), ("small", 4 << 10)];
const SECONDS: f64 = 8.0;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let nodes = Nodes::of(conductor.testbed.access())?;
    let (options, layout) = (conductor.options, conductor.layout);
    let (mut dice, duration) =
        (SmallRng::seed_from_u64(layout.seed), Duration::from_secs_f64(options.seconds(SECONDS)));
    for (name, pages) in FILES {
        let path = |node| nodes.path(node, &layout.subtree(0).join(name));
        let mut versions = vec![0; options.scaled(pages) as usize];
        conductor.time(&format!("{name}_fill"), || fill(&path(0), versions.len()))?;
        let mut stage = |stage: &str, work: &mut dyn FnMut(usize) -> Result<()>, pages: usize| {
            let name = format!("{name}_{stage}");
            let times =
                conductor.time(&name, || repeat(duration, pages, || work(dice.random_range(0..pages))))?;
            conductor
                .note(&format!("{name}_per_s"), (times.len() as f64 / times.iter().sum::<f64>()).round());
            conductor.note(&format!("{name}_p99_ms"), 1e3 * quantile(times, 0.99));
            anyhow::Ok(())
        };
        let pages = versions.len();

        let file = File::options().write(true).open(path(1))?;
        let mut write = |number: usize| {
            versions[number] += 1;
            file.write_all_at(&page(number, versions[number]), (number * PAGE_BYTES) as u64)?;
            Ok(file.sync_all()?)
        };
        stage("synced_writes", &mut write, pages)?;
        drop(file);

        let (file, mut found) = (File::open(path(2))?, [0; PAGE_BYTES]);
        let mut read = |number: usize| {
            file.read_exact_at(&mut found, (number * PAGE_BYTES) as u64)?;
            ensure!(found[..] == page(number, versions[number]), "page {number} has the wrong contents");
            Ok(())
        };
        stage("reads", &mut read, pages)?;
    }
    Ok(())
}

fn fill(path: &Path, pages: usize) -> Result<()> {
    let mut file = std::io::BufWriter::with_capacity(1 << 20, File::create(path)?);
    (0..pages).try_for_each(|number| file.write_all(&page(number, 0)))?;
    Ok(file.into_inner()?.sync_all()?)
}

fn page(number: usize, version: u32) -> Vec<u8> {
    [number as u32, version].map(u32::to_le_bytes).concat().repeat(PAGE_BYTES / 8)
}

/// Returns the seconds that each time took. It stops after `most`, lest the kernel's cache be all that is measured.
fn repeat(duration: Duration, most: usize, mut work: impl FnMut() -> Result<()>) -> Result<Vec<f64>> {
    let (began, mut times) = (Instant::now(), Vec::new());
    while times.len() < most && began.elapsed() < duration {
        let start = Instant::now();
        work()?;
        times.push(start.elapsed().as_secs_f64());
    }
    Ok(times)
}
