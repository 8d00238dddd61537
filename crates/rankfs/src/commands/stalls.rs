//! Measures how long this process stands still, as under a cgroup's quota or on a host that lacks cores.
//!
//! Pauses that are shorter than the time between two beacons hardly delay those, however little runs in between.
//! A thread that does nothing but sleep sees them, and is not misled by the process's own work.
//! The processor time that the process got meanwhile is not lost. Many threads can use up a whole quota within one nap.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::time::{ClockId, clock_gettime};

const NAP: Duration = Duration::from_millis(10);
/// A sleeper on a busy machine may wait for less than this.
const STALL: Duration = Duration::from_millis(30);

pub fn count(micros: Arc<AtomicU64>) -> io::Result<()> {
    let keep_counting = move || {
        rankfs_net::run_ahead_of_other_threads();
        let mut last = Instant::now();
        loop {
            let used_before = processor_time();
            thread::sleep(NAP);
            let took = last.elapsed();
            last += took;
            if took >= NAP + STALL {
                let lost = took.saturating_sub(processor_time().saturating_sub(used_before));
                micros.fetch_add(lost.as_micros() as u64, Relaxed);
            }
        }
    };
    thread::Builder::new().name("stalls".into()).spawn(keep_counting).map(drop)
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
