//! What the workers of one round did and saw.

use std::{fmt, ops::Range, time::Duration};

use itertools::Itertools;
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// Nanoseconds on the machine's monotonic clock, which all the workers share.
pub type Time = u64;

pub fn now() -> Time {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}

pub const PAGE: u64 = 4096;

/// The byte with which a round fills its file. No worker writes it, and nobody writes zero.
pub const FILLING: u8 = 255;
const VALUES_PER_WORKER: u64 = 42;
pub const MOST_WORKERS: usize = 6;

/// The byte that a worker writes in its change of this number.
pub fn value_of(worker: usize, change: u64) -> u8 {
    (1 + worker as u64 * VALUES_PER_WORKER + change % VALUES_PER_WORKER) as u8
}

pub fn writer_of(value: u8) -> Option<usize> {
    Some(usize::from(value.checked_sub(1)?) / VALUES_PER_WORKER as usize)
        .filter(|&worker| worker < MOST_WORKERS)
}

/// Bytes, as runs of one value.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Runs(pub Vec<(u8, u64)>);

impl Runs {
    pub fn of(bytes: &[u8]) -> Self {
        Self(bytes.chunk_by(u8::eq).map(|run| (run[0], run.len() as u64)).collect())
    }

    pub fn length(&self) -> u64 {
        self.0.iter().map(|(_, length)| length).sum()
    }

    pub fn bytes(&self) -> Vec<u8> {
        self.0.iter().flat_map(|&(value, length)| std::iter::repeat_n(value, length as usize)).collect()
    }
}

impl fmt::Debug for Runs {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        const SHOWN: usize = 40;
        let runs = self.0.iter().take(SHOWN).map(|(value, length)| format!("{value}x{length}")).join(" ");
        write!(f, "[{runs}{}]", if self.0.len() > SHOWN { " ..." } else { "" })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Way {
    Read,
    Sendfile,
    Mapping,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Call {
    Write {
        range: Range<u64>,
        value: u8,
    },
    /// Through a shared mapping. If it got SIGBUS, some of its bytes may have been stored all the same.
    Store {
        range: Range<u64>,
        value: u8,
        bus_error_at: Option<u64>,
    },
    /// A worker knows where its append went only if it had the lock.
    Append {
        at: Option<u64>,
        length: u64,
        value: u8,
    },
    /// By `ftruncate`, or by an `open` with `O_TRUNC`.
    Truncate {
        size: u64,
    },
    /// Fewer bytes than were asked for mean the end of the file, or SIGBUS for a mapping.
    Look {
        way: Way,
        range: Range<u64>,
        got: Runs,
    },
    Stat {
        size: u64,
    },
    Open,
    Close,
    Fsync,
    Msync,
    Munmap,
    Lock,
    Unlock,
    /// No call of a round has a reason to fail.
    Failed(String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    pub worker: usize,
    /// Which of the two mounts it used.
    pub node: usize,
    pub begin: Time,
    pub end: Time,
    pub call: Call,
}

impl Event {
    pub fn duration(&self) -> Duration {
        Duration::from_nanos(self.end - self.begin)
    }
}

impl fmt::Display for Event {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self { worker, node, begin, end, call } = self;
        write!(f, "{}..{} µs, worker {worker} on node {node}: {call:?}", begin / 1000, end / 1000)
    }
}

pub struct History {
    /// The file began with this many bytes of [`FILLING`].
    pub first_size: u64,
    /// In the order of their beginnings, which count from the round's and are above zero.
    pub events: Vec<Event>,
    /// What each node read after all the workers had synced and ended. These reads are among the events too.
    pub last_contents: [Runs; 2],
}
