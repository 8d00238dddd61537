//! Look-ups of three gets each. The file of popularity n is drawn in proportion to 1/n, and popular files
//! are scattered over the whole rank, which is the worst case for a cache of blocks.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rankfs_database::{Cold, Loader, Miss, Tuning};

use crate::{
    driver::{Holder, Site, memory, thread_time},
    files::File,
};

const MAX_WAITING: usize = 256;
const SCATTER: u64 = 2_654_435_761;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 2_000_000)]
    files: u64,
    /// How many of them are ever looked up. By default, all.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    working_set: u64,
    #[arg(long, default_value_t = 3)]
    seconds: u64,
    // Off by default, because a first run has nothing to reuse. Turn it on in later ones, to save the loading. That
    // gain was not measured, and it has no journal entry.
    /// They have been loaded already.
    #[arg(long)]
    reuse: bool,
}

pub fn run(site: &Site, options: Options, seed: u64) {
    if !options.reuse {
        load(site, options.files);
    }
    let mut holder = site.take_over(site.standby(Tuning::default()), "cold takeover");
    let started = Instant::now();
    holder.retry(|database| File(options.files / 2).check(database, true));
    println!("first look-up: {:.1?}", started.elapsed());

    let (mut rng, popular) = (SmallRng::seed_from_u64(seed), options.working_set.min(options.files) as f64);
    let mut draw = || File(popular.powf(rng.random()) as u64 * SCATTER % options.files);
    for _ in 0..4 {
        look_up(&mut holder, &mut draw, Duration::from_secs(options.seconds));
    }
    let cached = holder.machine.sizes().cache_bytes;
    println!("cache: {} bytes a file; MiB resident, now and at most: {:?}", cached / options.files, memory());
}

fn load(site: &Site, files: u64) {
    let mut holder = site.take_over(site.standby(Tuning::default()), "new rank");
    let name = holder.machine.reserve_layer(rankfs_proto::Instant::NEVER);
    let (mut loader, started) =
        (Loader::new(site.store.clone(), site.rank, name, Tuning::default()), Instant::now());
    let loaded = site.runtime.block_on(async {
        for (key, value) in
            File::sorted(files).map(File::entry).chain(File::sorted(files).flat_map(File::inode))
        {
            loader.push(&key, &value).await?;
        }
        loader.finish().await
    });
    holder.machine.ingest(loaded.unwrap());
    holder.run_until(|database| database.is_published());
    let (took, files) = (started.elapsed().as_secs_f64(), File::sorted(files).count() as f64);
    let stored = holder.machine.sizes().table_bytes as f64;
    println!(
        "loaded {:.1} million rows/s; {:.1} bytes a stored file",
        3.0 * files / took / 1e6,
        stored / files
    );
}

fn look_up(holder: &mut Holder, draw: &mut impl FnMut() -> File, duration: Duration) {
    let (started, mut answered, mut misses) = (Instant::now(), 0u64, 0u64);
    let before = thread_time();
    let mut waiting: BTreeMap<Cold, Vec<File>> = BTreeMap::new();
    while started.elapsed() < duration {
        let busy = waiting.len() < MAX_WAITING;
        holder.turn(if busy { Duration::ZERO } else { Duration::from_millis(1) });
        let woken: Vec<File> =
            holder.machine.take_warmed().iter().filter_map(|cold| waiting.remove(cold)).flatten().collect();
        for file in woken.into_iter().chain((0..if busy { 256 } else { 0 }).map(|_| draw())) {
            match file.check(&mut holder.machine, true) {
                Ok(()) => answered += 1,
                Err(Miss::Damaged) => panic!("a row is damaged"),
                Err(Miss::Cold(cold)) => {
                    misses += 1;
                    waiting.entry(cold).or_default().push(file);
                }
            }
        }
    }
    let seconds = started.elapsed().as_secs_f64();
    println!(
        "{:.0} look-ups/s ({:.0} ns of the thread a get), {:.0} misses/s; longest turn {:.1?}",
        answered as f64 / seconds,
        (thread_time() - before).as_nanos() as f64 / 3.0 / answered as f64,
        misses as f64 / seconds,
        std::mem::take(&mut holder.longest_turn),
    );
}
