//! A server's thread goes on polling for a millisecond after its last request, for as long as another tends to come in that time.
//!
//! One busy job sends a request every few hundred microseconds. A thread that slept in between would take longer to wake, and
//! then to fill its caches again, than to do the work. An idle server, or one that is short of cores, sleeps as before.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use rankfs_proto::Instant;
use rankfs_spinner::{Spin, Spinner};

use crate::clock;

const LONGEST: Duration = Duration::from_millis(1);
/// Between two looks at its sockets, the thread may start a commit or end one.
const LOST_CORE: Duration = Duration::from_micros(200);

static IS_SERVER: AtomicBool = AtomicBool::new(false);
static SPUN_NANOS: AtomicU64 = AtomicU64::new(0);

/// For a process whose machine is there to serve.
pub fn spin_as_a_server() {
    IS_SERVER.store(true, Relaxed);
}

/// The processor time that this process has spent so, which is no load.
pub fn time_spun() -> Duration {
    Duration::from_nanos(SPUN_NANOS.load(Relaxed))
}

pub struct LongSpin {
    spinner: Spinner,
    /// With its start.
    spin: Option<(Spin, Instant)>,
    /// Since the thread last had work.
    has_begun: bool,
}

impl LongSpin {
    pub fn new() -> LongSpin {
        LongSpin { spinner: Spinner::new(LONGEST).with_lost_core(LOST_CORE), spin: None, has_begun: false }
    }

    /// For a thread that has found nothing to do. Says whether to look again.
    pub fn goes_on(&mut self) -> bool {
        if !std::mem::replace(&mut self.has_begun, true) && IS_SERVER.load(Relaxed) {
            self.spin = self.spinner.begin().map(|spin| (spin, clock::instant()));
        }
        self.spin.iter_mut().for_each(|(spin, _)| spin.give_way());
        self.settle(false);
        self.spin.is_some()
    }

    pub fn note_work(&mut self) {
        self.settle(true);
        self.has_begun = false;
    }

    fn settle(&mut self, has_found: bool) {
        if let Some((_, began)) = self.spin.take_if(|(spin, _)| !self.spinner.goes_on(spin, has_found)) {
            SPUN_NANOS.fetch_add((clock::instant() - began).min(LONGEST).as_nanos() as u64, Relaxed);
        }
    }
}
