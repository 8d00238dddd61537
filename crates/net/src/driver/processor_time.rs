//! How much of its cores the process uses. Where they are few, they run out before the machine's turns fill the clock,
//! because the threads of the connections need about as much time again.

use std::{thread, time::Duration};

use rankfs_proto::Instant;
use rustix::time::{ClockId, clock_gettime};

const READ_EVERY: Duration = Duration::from_millis(100);

pub struct ProcessorTime {
    cores: u32,
    used: Duration,
    next_reading: Instant,
}

impl ProcessorTime {
    pub fn new() -> ProcessorTime {
        let cores = thread::available_parallelism().map_or(1, |cores| cores.get() as u32);
        ProcessorTime { cores, used: used_so_far(), next_reading: Instant::default() }
    }

    /// What the process has used of each core since the last reading, if another is due.
    pub fn read(&mut self, now: Instant) -> Option<Duration> {
        (self.next_reading <= now).then(|| {
            self.next_reading = now + READ_EVERY;
            let before = std::mem::replace(&mut self.used, used_so_far());
            self.used.saturating_sub(before) / self.cores
        })
    }
}

fn used_so_far() -> Duration {
    let used = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    used.saturating_sub(super::threads::time_spun())
}
