//! Large files, at two sizes. As for [trees](super::trees), each stage runs on the local disk, and then through the mounts.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::FileExt,
    path::Path,
    thread,
};

use anyhow::{Result, ensure};
use rand::{Rng, RngCore, SeedableRng, rngs::StdRng};
use rustix::fs::{Advice, fadvise};

use super::trees::{Comparison, sites};
use crate::conductor::Conductor;

const MIB: usize = 1 << 20;
const SIZES_MIB: [(&str, u64); 2] = [("small", 32), ("large", 2048)];
/// What programs choose, by a mount's `st_blksize`.
const STEP: usize = 128 << 10;
const JOBS: usize = 8;
/// About one block of a BAM file.
const QUERY_BYTES: usize = 16 << 10;
const QUERIES: usize = 500;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let scratch = tempfile::tempdir()?;
    let sites = sites(conductor, scratch.path())?;
    for (size, mib) in SIZES_MIB {
        let stream = Stream::new(conductor.layout.seed, conductor.options.scaled(mib));
        let mut run = Comparison { conductor, sites: &sites, size };
        let file = run.place("stream");
        let uncache = |run: &Comparison, node| {
            run.prepare(|nodes| Ok(fadvise(File::open(nodes.path(node, &file))?, 0, None, Advice::DontNeed)?))
        };
        run.time("write", |nodes| stream.write(&nodes.path(0, &file)))?;
        run.time("read_back", |nodes| stream.read(&nodes.path(0, &file)))?;
        uncache(&run, 1)?;
        run.time("read_cold", |nodes| stream.read(&nodes.path(1, &file)))?;
        run.time("read_again", |nodes| stream.read(&nodes.path(1, &file)))?;
        uncache(&run, 2)?;
        run.time("jobs_load", |nodes| {
            thread::scope(|scope| {
                let jobs = [(); JOBS].map(|()| scope.spawn(|| stream.read(&nodes.path(2, &file))));
                jobs.into_iter().try_for_each(|job| job.join().expect("reading does not panic"))
            })
        })?;
        uncache(&run, 3)?;
        run.time("query", |nodes| stream.query(&nodes.path(3, &file)))?;
        run.prepare(|nodes| Ok(fs::remove_file(nodes.path(0, &file))?))?;
    }
    Ok(())
}

/// Each step of the file is a window into random bytes, at a place of its own. So checking it costs only a comparison.
struct Stream {
    seed: u64,
    steps: usize,
    noise: Vec<u8>,
}

impl Stream {
    fn new(seed: u64, mib: u64) -> Stream {
        let steps = mib as usize * (MIB / STEP);
        let mut noise = vec![0; STEP + steps];
        StdRng::seed_from_u64(seed).fill_bytes(&mut noise);
        Stream { seed, steps, noise }
    }

    fn write(&self, path: &Path) -> Result<()> {
        fs::create_dir_all(path.parent().expect("it is some levels down"))?;
        let mut file = File::create_new(path)?;
        self.noise.windows(STEP).take(self.steps).try_for_each(|bytes| file.write_all(bytes))?;
        Ok(file.sync_all()?)
    }

    fn read(&self, path: &Path) -> Result<()> {
        self.check(path, 0..self.steps, STEP)
    }

    fn query(&self, path: &Path) -> Result<()> {
        let mut random = StdRng::seed_from_u64(self.seed);
        self.check(path, (0..QUERIES).map(|_| random.random_range(0..self.steps)), QUERY_BYTES)
    }

    /// Reads this much of each step.
    fn check(&self, path: &Path, steps: impl Iterator<Item = usize>, length: usize) -> Result<()> {
        let (file, mut bytes) = (File::open(path)?, vec![0; length]);
        for step in steps {
            file.read_exact_at(&mut bytes, (step * STEP) as u64)?;
            ensure!(
                bytes == self.noise[step..step + length],
                "{} is wrong at {}",
                path.display(),
                step * STEP
            );
        }
        Ok(())
    }
}
