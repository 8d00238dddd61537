//! Each step creates a file and, for every other one, unlinks it again a little later.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use rankfs_database::Tuning;

use crate::{
    driver::{Holder, Site, memory, thread_time},
    files::{BATCH, FILES_PER_DIRECTORY, File},
};

const LIFETIME: u64 = 20_000;

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 20)]
    seconds: u64,
    /// Changes a second. By default, as many as it takes.
    #[arg(long, default_value_t = f64::MAX, hide_default_value = true)]
    rate: f64,
}

pub fn run(site: &Site, options: Options, seed: u64) {
    let mut holder = site.take_over(site.standby(Tuning::default()), "new rank");
    let (mut standby, stop) = (site.standby(Tuning::default()), AtomicBool::new(false));
    let files = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !stop.load(Ordering::Relaxed) {
                standby.turn();
            }
        });
        let files = churn(&mut holder, &options);
        stop.store(true, Ordering::Relaxed);
        files
    });
    println!("{:?}; MiB resident with the standby, now and at most: {:?}", holder.machine.sizes(), memory());
    let mut successor = site.take_over(standby, "warm takeover");
    assert_eq!(successor.machine.ledger().count, holder.machine.submitted());
    let mut rng = SmallRng::seed_from_u64(seed);
    for number in (0..2000).map(|_| rng.random_range(0..files)) {
        let exists = number % 2 == 1 || number + LIFETIME >= files;
        successor.retry(|database| File(number).check(database, exists));
    }
    list(
        &mut successor,
        (0..2000).map(|_| File(rng.random_range(0..files.saturating_sub(BATCH + LIFETIME).max(1)))),
    );
    site.take_over(site.standby(Tuning::default()), "cold takeover");
}

/// Directories with even numbers have been emptied. The second time round, their blocks are cached.
fn list(holder: &mut Holder, files: impl Iterator<Item = File>) {
    let (mut time, mut count) = ([Duration::ZERO; 2], [0; 2]);
    for file in files {
        let is_full = file.0 % 2;
        file.siblings(holder);
        let before = thread_time();
        assert_eq!(file.siblings(holder), is_full * FILES_PER_DIRECTORY);
        time[is_full as usize] += thread_time() - before;
        count[is_full as usize] += 1;
    }
    let [emptied, full] = [0, 1].map(|i| time[i].checked_div(count[i]).unwrap_or_default());
    println!(
        "listing a cached directory of {FILES_PER_DIRECTORY}: {full:.1?}; an emptied one: {emptied:.1?}"
    );
}

fn churn(holder: &mut Holder, options: &Options) -> u64 {
    let (started, mut files) = (Instant::now(), 0);
    let (mut working, mut throttled, mut longest_debt) = (Duration::ZERO, Duration::ZERO, 0);
    while started.elapsed().as_secs() < options.seconds {
        let (batch, is_throttled) = (Instant::now(), holder.machine.throttled());
        if is_throttled || holder.machine.submitted() as f64 > options.rate * started.elapsed().as_secs_f64()
        {
            holder.turn(Duration::from_micros(500));
            throttled += batch.elapsed() * is_throttled.into();
            continue;
        }
        let before = thread_time();
        for number in files..files + 64 {
            holder.retry(|database| File(number).check(database, false));
            File(number).change(&mut holder.machine, true);
            if let Some(old) = number.checked_sub(LIFETIME).filter(|old| old % 2 == 0) {
                holder.retry(|database| File(old).check(database, true));
                File(old).change(&mut holder.machine, false);
            }
        }
        files += 64;
        holder.turn(Duration::ZERO);
        working += thread_time() - before;
        longest_debt = longest_debt.max(holder.machine.sizes().journal_bytes >> 20);
    }
    holder.run_until(|database| database.durable() == database.submitted());
    let changes = holder.machine.durable() as f64;
    println!(
        "{:.0} changes/s, {:.0} ns each on the thread; throttled for {throttled:.1?}; longest turn {:.1?}; \
         journal at most {longest_debt} MiB",
        changes / started.elapsed().as_secs_f64(),
        working.as_nanos() as f64 / changes,
        holder.longest_turn,
    );
    files
}
