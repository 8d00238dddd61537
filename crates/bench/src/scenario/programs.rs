//! Ordinary programs on a real software tree. Each stage runs on another mount than the one before.

use std::{fs, os::unix::fs::MetadataExt, path::Path, process::Command, thread, time::Instant};

use anyhow::{Result, ensure};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::{
    conductor::Conductor,
    jobs::{self, Nodes, Software, quantile},
};

const WARM_STARTS: u64 = 20;
const RANDOM_NAMES: u64 = 2400;
const WRITERS: u64 = 16;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (nodes, software) = (Nodes::of(conductor.testbed.access())?, Software::pack()?);
    let (options, layout) = (conductor.options, conductor.layout);
    let (tree, links, spool) =
        (layout.software(), layout.subtree(0).join("links"), layout.subtree(0).join("spool"));

    conductor.time("unpack", || software.unpack(&nodes.path(0, &tree)))?;
    let (entries, bytes) = conductor.time("read", || software.verify(&nodes.path(1, &tree)))?;
    conductor.note("tree_entries", entries as f64);
    conductor.note("tree_bytes", bytes as f64);

    if options.seals() {
        super::sealing::seal_software(conductor, &nodes)?;
    }
    time_starts(conductor, "", || software.start(&nodes.path(2, &tree)))?;
    if options.seals() {
        let scratch = tempfile::tempdir()?;
        let mount = conductor.testbed.mount_sealed(&tree, scratch.path())?;
        time_starts(conductor, "own_mount_", || software.start(mount.first()))?;
        time_starts(conductor, "local_", || software.start(&software.local_copy()))?;
    }

    let [from, to] = [&tree, &links].map(|place| nodes.path(3, place));
    conductor.time("link", || jobs::run(Command::new("cp").arg("-al").arg(from).arg(to)))?;
    let count = fs::metadata(software.python(&nodes.path(0, &links)))?.nlink();
    ensure!(count == 2, "a file that was linked once has {count} links");

    let each = options.scaled(RANDOM_NAMES).div_ceil(WRITERS);
    fs::create_dir(nodes.path(0, &spool))?;
    conductor.time("random_names", || {
        thread::scope(|scope| {
            let write = |writer| {
                let dir = nodes.path(writer as usize, &spool);
                scope.spawn(move || write_small_files(&dir, layout.seed ^ writer << 32, each))
            };
            let writers: Vec<_> = (0..WRITERS).map(write).collect();
            writers.into_iter().try_for_each(|writer| writer.join().expect("a writer does not panic"))
        })
    })?;
    let listed = fs::read_dir(nodes.path(1, &spool))?.count() as u64;
    ensure!(listed == each * WRITERS, "{spool} lists {listed} of {} files", each * WRITERS);

    let all = [&tree, &links, &spool].map(|place| nodes.path(1, place));
    conductor.time("delete", || {
        if options.seals() {
            rankfs_mount::remove_sealed(&all[0])?;
        }
        jobs::run(Command::new("rm").arg("-r").args(&all[usize::from(options.seals())..])).map(drop)
    })
}

fn time_starts(conductor: &mut Conductor, prefix: &str, start: impl Fn() -> Result<()>) -> Result<()> {
    conductor.time(&format!("{prefix}cold_start"), &start)?;
    let timed_start = |_| {
        let began = Instant::now();
        start().map(|()| began.elapsed().as_secs_f64())
    };
    let count = conductor.options.scaled(WARM_STARTS);
    let starts = conductor.time(&format!("{prefix}warm_starts"), || (0..count).map(timed_start).collect())?;
    conductor.note(&format!("{prefix}warm_start_ms"), 1e3 * quantile(starts, 0.5));
    Ok(())
}

fn write_small_files(dir: &Path, seed: u64, count: u64) -> Result<()> {
    let mut dice = SmallRng::seed_from_u64(seed);
    for _ in 0..count {
        fs::write(
            dir.join(format!("{:032x}", dice.random::<u128>())),
            vec![b'x'; dice.random_range(1..8192)],
        )?;
    }
    Ok(())
}
