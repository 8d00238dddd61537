//! Counts the bytes of a backup, shows its progress, and holds it to a rate.

use std::{
    num::NonZeroU64,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use parking_lot::Mutex;

pub struct Meter {
    /// On standard error, if that is a terminal.
    bar: ProgressBar,
    copied: AtomicU64,
    bytes_per_second: Option<NonZeroU64>,
    next_turn: Mutex<Instant>,
}

impl Meter {
    pub fn new(doing: &'static str, bytes_per_second: Option<NonZeroU64>) -> Meter {
        let style = ProgressStyle::with_template(
            "{msg:8} {wide_bar} {bytes} of {total_bytes}, {bytes_per_sec}, {eta} left",
        );
        let bar = ProgressBar::new(0).with_style(style.expect("the template is sound")).with_message(doing);
        let bar = bar.with_finish(ProgressFinish::AndClear);
        Meter { bar, copied: AtomicU64::new(0), bytes_per_second, next_turn: Mutex::new(Instant::now()) }
    }

    pub fn expect(&self, bytes: u64) {
        self.bar.inc_length(bytes);
    }

    /// Returns once so many more bytes are within the rate. A pause earns no burst.
    pub fn await_turn(&self, bytes: u64) {
        let Some(rate) = self.bytes_per_second else { return };
        let turn = {
            let mut next = self.next_turn.lock();
            *next = Instant::now().max(*next) + Duration::from_secs_f64(bytes as f64 / rate.get() as f64);
            *next
        };
        std::thread::sleep(turn.saturating_duration_since(Instant::now()));
    }

    pub fn advance(&self, bytes: u64, were_copied: bool) {
        self.bar.inc(bytes);
        self.copied.fetch_add(bytes * u64::from(were_copied), Relaxed);
    }

    pub fn copied(&self) -> u64 {
        self.copied.load(Relaxed)
    }
}
