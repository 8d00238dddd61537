//! Microseconds since 1970, on a clock that never jumps, so that processes can compare their times.

use std::{
    sync::LazyLock,
    time::{Duration, Instant, SystemTime},
};

pub type Micros = u64;

static ANCHOR: LazyLock<(Instant, Duration)> =
    LazyLock::new(|| (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()));

pub fn now() -> Micros {
    let (instant, wall) = *ANCHOR;
    (wall + instant.elapsed()).as_micros() as Micros
}

pub fn seconds(micros: Micros) -> f64 {
    micros as f64 / 1e6
}

pub fn micros(seconds: f64) -> Micros {
    (seconds * 1e6) as Micros
}

pub fn seconds_since(then: Micros) -> f64 {
    seconds(now().saturating_sub(then))
}
