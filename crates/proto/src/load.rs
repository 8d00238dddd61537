//! Whose the load is, and limits on that.
//!
//! A client counts what it sends for each user and scheduler job, and reports that to each rank once a second. The rank
//! sums the reports, divides each limit among the clients that it concerns, and tells them their allowances. They then
//! hold calls back before those become requests. So a limited job costs the rank nothing, and fills none of its node's windows.

use std::{collections::BTreeMap, fmt, hash::Hash, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};

pub const MAX_TAG_BYTES: usize = 64;
/// A report has only the busiest owners.
pub const MAX_TALLIES: usize = 32;
pub const MAX_LIMITS: usize = 64;
pub const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The clients of a crowded rank report a few requests only this often.
pub const REPORT_TRICKLE_EVERY: Duration = Duration::from_secs(8);

/// The first of these in a process's environment names its job.
pub const JOB_VARIABLES: [&str; 7] =
    ["RANKFS_JOB", "SLURM_ARRAY_JOB_ID", "SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID", "JOB_ID"];

/// A job's or a node's name. A user chooses it, so it has nothing that means anything to a terminal, a page or a metric.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tag(Arc<str>);

impl Tag {
    /// It is cut short, and each byte that is not allowed becomes `_`.
    pub fn new(text: &[u8]) -> Tag {
        let letter = |byte: &u8| if Tag::allows(byte) { char::from(*byte) } else { '_' };
        Tag(text.iter().take(MAX_TAG_BYTES).map(letter).collect::<String>().into())
    }

    /// The job of a process, given a way to read its environment.
    pub fn of_job<T: AsRef<[u8]>>(variable: impl Fn(&str) -> Option<T>) -> Option<Tag> {
        JOB_VARIABLES
            .into_iter()
            .filter_map(variable)
            .find(|it| !it.as_ref().is_empty())
            .map(|it| Tag::new(it.as_ref()))
    }

    /// One that has come in a message may not be.
    pub fn is_sound(&self) -> bool {
        self.0.len() <= MAX_TAG_BYTES && self.0.as_bytes().iter().all(Tag::allows)
    }

    fn allows(byte: &u8) -> bool {
        byte.is_ascii_alphanumeric() || b"._-+:@[]".contains(byte)
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// The thread that has made a call, or 0 for the client's own process. It only says whose load the call is, so callers
/// that differ in nothing else are equal.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Thread(pub u32);

impl PartialEq for Thread {
    fn eq(&self, _: &Thread) -> bool {
        true
    }
}

impl Hash for Thread {
    fn hash<H>(&self, _: &mut H) {}
}

/// A user, a job, or one user's part of a job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Subject {
    pub uid: Option<u32>,
    pub job: Option<Tag>,
}

impl Subject {
    pub fn covers(&self, uid: u32, job: Option<&Tag>) -> bool {
        self.uid.is_none_or(|own| own == uid) && self.job.as_ref().is_none_or(|own| Some(own) == job)
    }

    pub fn is_sound(&self) -> bool {
        self.job.as_ref().map_or(self.uid.is_some(), Tag::is_sound)
    }
}

/// In requests a second at each rank, from all nodes together.
pub type RateLimits = BTreeMap<Subject, u32>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadReport {
    /// The time that it covers.
    pub span: Duration,
    pub tallies: Vec<(u32, Option<Tag>, Tally)>,
    /// Of all users.
    pub calls: Box<CallTimes>,
}

/// How many calls took up to each of [`CallTimes::BOUNDS`] and more than the one before, and then how many took longer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallTimes(pub [u64; CallTimes::BOUNDS.len() + 1]);

impl CallTimes {
    /// In microseconds.
    pub const BOUNDS: [u64; 9] = [300, 1_000, 3_000, 10_000, 30_000, 100_000, 500_000, 2_000_000, 10_000_000];

    pub fn note(&mut self, took: Duration) {
        self.0[CallTimes::BOUNDS.partition_point(|&bound| u128::from(bound) < took.as_micros())] += 1;
    }

    pub fn add(&mut self, other: CallTimes) {
        self.0.iter_mut().zip(other.0).for_each(|(sum, count)| *sum = sum.wrapping_add(count));
    }
}

/// What one user's job has sent, moved and waited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    pub queries: u32,
    pub changes: u32,
    /// Of files' contents. What a kernel answers from its own cache is not seen.
    pub read_bytes: u64,
    pub written_bytes: u64,
    /// By the calls that have ended, added up.
    pub waited_micros: u64,
    /// It would have sent more, but for a limit.
    pub was_held_back: bool,
}

impl Tally {
    pub fn requests(self) -> u32 {
        self.queries.saturating_add(self.changes)
    }

    pub fn weight(self) -> u64 {
        weight(self.requests().into(), self.read_bytes.saturating_add(self.written_bytes))
    }

    pub fn add(&mut self, other: Tally) {
        self.queries += other.queries;
        self.changes += other.changes;
        self.read_bytes += other.read_bytes;
        self.written_bytes += other.written_bytes;
        self.waited_micros += other.waited_micros;
        self.was_held_back |= other.was_held_back;
    }
}

/// What the busiest are chosen and sorted by. A job that streams sends hardly any requests.
pub fn weight(requests: u64, bytes: u64) -> u64 {
    const BYTES_LIKE_A_REQUEST: u64 = 64 << 10;
    requests.saturating_add(bytes / BYTES_LIKE_A_REQUEST)
}

/// One client's part of a limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Allowance {
    pub subject: Subject,
    /// Between two requests.
    pub spacing: Duration,
    /// A new holder has yet to hear who shares the limit, so a client keeps any wider spacing that it has.
    pub is_guess: bool,
}

/// The heaviest loads on one rank, each list with the heaviest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Busiest {
    pub users: Vec<Load>,
    pub jobs: Vec<Load>,
    pub nodes: Vec<Load>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Load {
    /// None for a node.
    pub uid: Option<u32>,
    /// None for a user, and for what a user does outside any job.
    pub name: Option<Tag>,
    pub queries_per_s: u64,
    pub changes_per_s: u64,
    pub read_bytes_per_s: u64,
    pub written_bytes_per_s: u64,
    /// A thousand for each call that is waiting, on average.
    pub waited_ms_per_s: u64,
    /// The lowest that covers all of it.
    pub limit: Option<u32>,
}

impl Load {
    pub fn weight(&self) -> u64 {
        weight(
            self.queries_per_s.saturating_add(self.changes_per_s),
            self.read_bytes_per_s.saturating_add(self.written_bytes_per_s),
        )
    }
}
