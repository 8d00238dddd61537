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
use rankfs_monitor::UNKNOWN_STOLEN_PERCENT;

const SECONDS_AVERAGED: usize = 8;

pub fn watch(percent: Arc<AtomicU8>) -> io::Result<()> {
    percent.store(UNKNOWN_STOLEN_PERCENT, Relaxed);
    let keep_watching = move || {
        let mut readings = Readings::default();
        loop {
            let reading = KernelStats::current().ok().map(|stats| Ticks::of(&stats.total));
            percent.store(readings.add(reading).unwrap_or(UNKNOWN_STOLEN_PERCENT), Relaxed);
            thread::sleep(Duration::from_secs(1));
        }
    };
    thread::Builder::new().name("steal".into()).spawn(keep_watching).map(drop)
}

#[derive(Clone, Copy)]
struct Ticks {
    stolen: u64,
    all: u64,
}

impl Ticks {
    /// Guests' ticks are among the user's.
    fn of(time: &CpuTime) -> Ticks {
        let others: u64 = [time.iowait, time.irq, time.softirq, time.steal].into_iter().flatten().sum();
        let all = time.user + time.nice + time.system + time.idle + others;
        Ticks { stolen: time.steal.unwrap_or(0), all }
    }
}

/// One for each second. A reading can fail, as when the process is out of descriptors.
#[derive(Default)]
struct Readings(VecDeque<Option<Ticks>>);

impl Readings {
    /// Returns the percentage that was stolen in the last seconds, if that is known.
    fn add(&mut self, reading: Option<Ticks>) -> Option<u8> {
        self.0.push_back(reading);
        let before = if self.0.len() > SECONDS_AVERAGED { self.0.pop_front()? } else { None };
        let (before, now) = before.zip(reading)?;
        let (stolen, all) = (now.stolen.checked_sub(before.stolen)?, now.all.checked_sub(before.all)?);
        Some(stolen.saturating_mul(100).checked_div(all)?.min(100) as u8)
    }
}

/// G2720.
#[test]
fn the_share_is_unknown_at_first_and_while_a_reading_is_missing_and_never_zero() {
    let mut readings = Readings::default();
    let reading = |second: u64| (second != 10).then_some(Ticks { stolen: 50 * second, all: 100 * second });
    let shares = Vec::from_iter((0..20).map(|second| readings.add(reading(second))));
    let known = Vec::from_iter((0..20_usize).filter(|&second| shares[second] == Some(50)));
    assert_eq!(known, [8, 9, 11, 12, 13, 14, 15, 16, 17, 19]);
    assert_eq!(shares.iter().flatten().count(), known.len());
}
