//! Measures the share of a virtual machine's cores that its host takes away. A process on such a machine seldom stands
//! still as a whole, yet its packets wait for seconds.

use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use procfs::{CpuTime, CurrentSI, KernelStats};

const SECONDS_AVERAGED: usize = 8;

pub fn watch(percent: Arc<AtomicU8>) -> io::Result<()> {
    let keep_watching = move || {
        let mut readings = VecDeque::new();
        while let Ok(stats) = KernelStats::current() {
            let (stolen, all) = ticks(&stats.total);
            readings.push_back((stolen, all));
            if readings.len() > SECONDS_AVERAGED
                && let Some((stolen_before, all_before)) = readings.pop_front()
            {
                let share =
                    100 * stolen.saturating_sub(stolen_before) / all.saturating_sub(all_before).max(1);
                percent.store(share.min(100) as u8, Relaxed);
            }
            thread::sleep(Duration::from_secs(1));
        }
        percent.store(0, Relaxed);
    };
    thread::Builder::new().name("steal".into()).spawn(keep_watching).map(drop)
}

/// Those that were stolen, and all. Guests' ticks are among the user's.
fn ticks(time: &CpuTime) -> (u64, u64) {
    let others: u64 = [time.iowait, time.irq, time.softirq, time.steal].into_iter().flatten().sum();
    (time.steal.unwrap_or(0), time.user + time.nice + time.system + time.idle + others)
}
