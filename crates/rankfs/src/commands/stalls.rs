//! Measures how long this process stands still, as under a cgroup's quota or on a host that lacks cores.
//!
//! Pauses that are shorter than the time between two beacons hardly delay those, however little runs in between.
//! A thread that does nothing but sleep sees them, and is not misled by the process's own work.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

const NAP: Duration = Duration::from_millis(10);
/// A sleeper on a busy machine may wait for less than this.
const STALL: Duration = Duration::from_millis(30);

pub fn count(micros: Arc<AtomicU64>) -> io::Result<()> {
    let keep_counting = move || {
        let mut last = Instant::now();
        loop {
            thread::sleep(NAP);
            let took = last.elapsed();
            last += took;
            if took >= NAP + STALL {
                micros.fetch_add(took.as_micros() as u64, Relaxed);
            }
        }
    };
    thread::Builder::new().name("stalls".into()).spawn(keep_counting).map(drop)
}
