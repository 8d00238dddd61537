//! Stops a mount, or its helper, for a while in the midst of a round, so that leases lapse and waits run out.

use std::{thread::sleep, time::Duration};

use anyhow::{Context, Result};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use rustix::process::{Pid, Signal, kill_process};

/// Well past a lease, and past the mount's waits of a second.
const LONGEST: Duration = Duration::from_millis(2500);

/// Stalls one of these processes or their children, at some time within a round of this length.
pub fn stall_one(mounts: &[i32], seed: u64, length: Duration) -> Result<()> {
    let mut random = StdRng::seed_from_u64(seed);
    let Some(&mount) = mounts.choose(&mut random) else { return Ok(()) };
    sleep(length.mul_f64(random.random()));
    let tasks = procfs::process::Process::new(mount)?.tasks()?.flatten();
    let children: Vec<_> = tasks.flat_map(|task| task.children().unwrap_or_default()).collect();
    let child = children.choose(&mut random).filter(|_| random.random());
    let victim = Pid::from_raw(child.map_or(mount, |&child| child as i32)).context("that is no process")?;
    // A helper may end, or be killed by its mount, at any time.
    if kill_process(victim, Signal::STOP).is_ok() {
        sleep(LONGEST.mul_f64(random.random()));
        _ = kill_process(victim, Signal::CONT);
    }
    Ok(())
}
