//! A holder takes no checkpoint until its journal is long. A cold successor then pays that off while serving.

use std::time::{Duration, Instant};

use rankfs_database::Tuning;

use crate::{
    driver::{Site, memory},
    files::File,
};

#[derive(clap::Args)]
pub struct Options {
    #[arg(long, default_value_t = 512)]
    journal_mib: u64,
    // This and `reuse` are off by default, since one process is simpler. Turn them on in turn to keep the writer's
    // memory out of the replay's figure. That difference was not measured. Journal 07 is about the replay.
    /// Only write the journal, so that another process can measure its replay and memory with `--reuse`.
    #[arg(long)]
    prepare: bool,
    #[arg(long)]
    reuse: bool,
}

const CHANGES_PER_SECOND: f64 = 100_000.0;

pub fn run(site: &Site, options: Options) {
    if !options.reuse {
        write_journal(site, options.journal_mib);
    }
    if options.prepare {
        return;
    }
    let mut holder = site.take_over(site.standby(Tuning::default()), "cold takeover");
    let (inherited, debt) = (holder.machine.ledger().count, holder.machine.sizes().journal_bytes);
    println!("{inherited} records, {} MiB; MiB resident, now and at most: {:?}", debt >> 20, memory());

    let (started, mut next, mut throttled) = (Instant::now(), inherited, Duration::ZERO);
    while holder.machine.sizes().journal_bytes > 64 << 20 {
        let (turn, is_throttled) = (Instant::now(), holder.machine.throttled());
        if is_throttled || (next - inherited) as f64 > CHANGES_PER_SECOND * started.elapsed().as_secs_f64() {
            holder.turn(Duration::from_micros(500));
            throttled += turn.elapsed() * is_throttled.into();
            continue;
        }
        holder.retry(|database| File(next - 1000).check(database, true));
        for _ in 0..64 {
            holder.retry(|database| File(next).check(database, false));
            File(next).change(&mut holder.machine, true);
            next += 1;
        }
        holder.turn(Duration::ZERO);
    }
    let (took, longest) = (started.elapsed(), holder.longest_turn);
    println!(
        "paid off in {took:.1?} beside {:.0} changes/s; throttled for {throttled:.1?}; longest turn {longest:.1?}; \
         MiB resident: {:?}",
        (next - inherited) as f64 / took.as_secs_f64(),
        memory(),
    );
    (0..next)
        .step_by(next as usize / 1000)
        .for_each(|file| holder.retry(|database| File(file).check(database, true)));
}

fn write_journal(site: &Site, mib: u64) {
    let mut holder =
        site.take_over(site.standby(Tuning { hold_checkpoints: true, ..Tuning::default() }), "new rank");
    while holder.machine.sizes().journal_bytes < mib << 20 {
        holder.run_until(|database| !database.throttled());
        let next = holder.machine.submitted();
        (next..next + 256).for_each(|file| File(file).change(&mut holder.machine, true));
    }
    holder.run_until(|database| database.durable() == database.submitted());
}
