//! The command line. What is left out takes the scenario's own size.

use std::{fmt, path::PathBuf, str::FromStr};

use rankfs_proto::RankId;
use rankfs_testbed::StoreArgs;

use super::{
    layout::MAX_RANKS,
    scenario::{Dying, Silenced},
    workload::Sharing,
};

#[derive(Clone, clap::Args)]
pub struct Options {
    /// What to measure: rankfs (the library), rankfs-mount, cephfs (libcephfs), ceph-fuse, or
    /// posix:PATH[,PATH…] for mounts of any one file system
    #[arg(long, default_value = "rankfs")]
    pub target: Target,
    #[command(flatten)]
    pub store: StoreArgs,
    // Off by default, so that CephFS runs as it is shipped. With it, CephFS's takeover stalled for 8 to 14 s,
    // against 20 to 30. Turn it on to compare with CephFS at its best. See journals 20 and 33.
    /// Give CephFS a 3 s beacon grace and standbys that follow the journals
    #[arg(long)]
    pub tuned: bool,
    // Off by default, because other file systems cannot seal, and nor does a site until it is told to. Sealed
    // in place, a pipeline gains little or nothing. Turn it on to measure that. See journals 111 and 253.
    /// On rankfs, seal the software tree and, through mounts, make the names above it permanent. The command
    /// scenario's program does its own sealing, and imports has no upgrade
    #[arg(long)]
    pub seal: bool,
    /// On a rankfs cluster that is started for the run, how many witnesses each holder wants
    #[arg(long, value_name = "N")]
    pub witnesses: Option<usize>,
    /// Chooses the names, modes and traffic [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// Multiplies the scenario's clients, rates, durations and volumes
    #[arg(long, default_value_t = 1.0, value_parser = positive)]
    pub scale: f64,

    /// How many clients, each with its own sessions and cache
    #[arg(long, help_heading = "Sizes", value_parser = clap::value_parser!(u32).range(1..))]
    pub clients: Option<u32>,
    /// How many ranks
    #[arg(long, help_heading = "Sizes", value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_RANKS)))]
    pub ranks: Option<RankId>,
    /// How long each measured stage lasts
    #[arg(long, help_heading = "Sizes", value_parser = positive)]
    pub seconds: Option<f64>,
    /// How many seconds saturation's last stage lasts, if not as long as the others
    #[arg(long, help_heading = "Sizes", value_parser = positive)]
    pub overload: Option<f64>,
    /// Requests a second from all clients together (calls, if not the library). 0 is a closed loop
    #[arg(long, help_heading = "Sizes")]
    pub rate: Option<u32>,
    /// For kestrel, further stages after the steady one. Each begins with no arrears
    #[arg(long, help_heading = "Sizes", value_name = "RATE:SECONDS,...", value_delimiter = ',')]
    pub then: Vec<Pace>,
    /// How many times a server fails
    #[arg(long, help_heading = "Sizes")]
    pub faults: Option<u32>,
    /// Which machines die in the deaths scenario
    #[arg(long, help_heading = "Sizes", value_enum, value_delimiter = ',', default_value = "nodes")]
    pub dying: Vec<Dying>,
    /// What falls silent in the machines scenario [default: each in turn]
    #[arg(long, help_heading = "Sizes", value_enum, value_delimiter = ',')]
    pub silence: Vec<Silenced>,
    /// How many seconds the load runs on after each recovery
    #[arg(long, help_heading = "Sizes", default_value_t = 2.0, value_parser = positive)]
    pub calm: f64,
    /// How many capabilities each client holds before a storm
    #[arg(long, help_heading = "Sizes")]
    pub capabilities: Option<u32>,
    /// Import this many files into the busiest rank, for its jobs to read. They stay, for later runs
    #[arg(long, help_heading = "Sizes")]
    pub files: Option<u64>,
    // Off by default, because it takes the store as many times the room as there are ranks. It gains no speed: it
    // gives a namespace of Kestrel's size. Turn it on for a run at full scale. See journal 270.
    /// Import as many into every other rank
    #[arg(long, help_heading = "Sizes", requires = "files")]
    pub everywhere: bool,
    /// The median size of the files of small-files and flood. None is over 64 KiB
    #[arg(long, help_heading = "Sizes", default_value_t = 3000, value_parser = clap::value_parser!(u32).range(1..))]
    pub file_bytes: u32,
    // Off by default, because real jobs are skewed over the ranks. With it, no one rank limits the rate, a gain that
    // was not measured by itself. Turn it on to see how the rate grows with the ranks. It has no journal entry:
    // docs/scale.md has the runs.
    /// Give every rank the same share of the pipeline's jobs, to measure how throughput scales
    #[arg(long, help_heading = "Sizes")]
    pub even: bool,
    // These two are off by default, because only rankfs has them, and because a report's waits by rank go by the subtrees.
    // Turn them on where one rank cannot serve the busiest subtree. Journal 315 has what they gain.
    /// For kestrel, spread the jobs of this many of the busiest subtrees over all ranks, as `rankfs spread` does
    #[arg(long, help_heading = "Sizes", value_name = "N", default_value_t = 0)]
    pub spread: RankId,
    /// For kestrel, take the pins off once each subtree is on its rank, so that the balancer may split them
    #[arg(long, help_heading = "Sizes")]
    pub unpinned: bool,
    /// Confine the standbys to this many cores before a fault
    #[arg(long, help_heading = "Sizes", value_parser = clap::value_parser!(u16).range(1..))]
    pub standby_cores: Option<u16>,
    /// Which of mdtest's tests to run [default: all]
    #[arg(long, help_heading = "Sizes", value_enum, value_delimiter = ',')]
    pub only: Vec<Sharing>,

    /// The stages for which the command scenario runs its program, in turn. For trees, some of software, scan, conda and workflow
    #[arg(long, help_heading = "Sizes", value_delimiter = ',', default_value = "run")]
    pub stages: Vec<String>,
    /// The command scenario's program, and its first arguments
    #[arg(last = true)]
    pub command: Vec<String>,

    /// How many processes the clients are spread over [default: half the cores]
    #[arg(long, help_heading = "Generator", value_parser = clap::value_parser!(u16).range(1..))]
    pub workers: Option<u16>,
    /// How many mounts rankfs-mount and ceph-fuse get
    #[arg(long, help_heading = "Generator", default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..))]
    pub mounts: u16,
    /// Run the I-th of N equal shares of the clients, counting from 0. Give every machine the same
    /// command and seed; the parts wait for each other before each stage
    #[arg(long, help_heading = "Generator", value_name = "I/N", requires = "seed")]
    pub part: Option<Part>,
    /// Begin to measure no earlier than this, in seconds since 1970
    #[arg(long, help_heading = "Generator", value_name = "TIME")]
    pub start_at: Option<f64>,
    /// Where a cluster that is started keeps its data [default: the temporary folder]
    #[arg(long, help_heading = "Generator", value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    // Off by default, because runs would fill the disk. It leaves what a later run or a look at the logs needs, so
    // turn it on for those. It has no gain to measure, and no journal entry.
    /// Leave the files behind, or the folder and logs of a cluster that was started
    #[arg(long, help_heading = "Generator")]
    pub keep: bool,
}

impl Options {
    /// Other targets ignore `--seal`, so that they can be compared with.
    pub fn seals(&self) -> bool {
        self.seal && matches!(self.target, Target::Rankfs | Target::RankfsMount)
    }

    pub fn scaled(&self, usual: u64) -> u64 {
        (usual as f64 * self.scale).ceil() as u64
    }

    fn given_or_scaled(&self, given: Option<u32>, usual: u32) -> usize {
        given.map_or_else(|| self.scaled(usual.into()), u64::from) as usize
    }

    pub fn clients(&self, usual: u32) -> usize {
        self.given_or_scaled(self.clients, usual)
    }

    pub fn faults(&self, usual: u32) -> usize {
        self.given_or_scaled(self.faults, usual)
    }

    pub fn capabilities(&self, usual: u32) -> usize {
        self.given_or_scaled(self.capabilities, usual)
    }

    /// None is a closed loop.
    pub fn rate(&self, usual: u32) -> Option<f64> {
        Some(self.given_or_scaled(self.rate, usual) as f64).filter(|&rate| rate > 0.0)
    }

    pub fn seconds(&self, usual: f64) -> f64 {
        self.seconds.unwrap_or((usual * self.scale).max(1.0))
    }
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite() && *number > 0.0)
        .ok_or("give a number above 0")
}

#[derive(Clone, PartialEq, Eq)]
pub enum Target {
    Rankfs,
    RankfsMount,
    Cephfs,
    CephFuse,
    Posix(Vec<PathBuf>),
}

impl FromStr for Target {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Target, Self::Err> {
        if let Some(paths) = text.strip_prefix("posix:") {
            return Ok(Target::Posix(paths.split(',').map(PathBuf::from).collect()));
        }
        [Target::Rankfs, Target::RankfsMount, Target::Cephfs, Target::CephFuse]
            .into_iter()
            .find(|target| target.to_string() == text)
            .ok_or("give rankfs, rankfs-mount, cephfs, ceph-fuse or posix:PATH")
    }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Target::Rankfs => "rankfs",
            Target::RankfsMount => "rankfs-mount",
            Target::Cephfs => "cephfs",
            Target::CephFuse => "ceph-fuse",
            Target::Posix(_) => "posix",
        })
    }
}

#[derive(Clone, Copy)]
pub struct Pace {
    /// Requests a second. 0 is a closed loop.
    pub rate: u32,
    pub seconds: f64,
}

impl FromStr for Pace {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Pace, Self::Err> {
        text.split_once(':')
            .and_then(|(rate, seconds)| {
                Some(Pace { rate: rate.parse().ok()?, seconds: positive(seconds).ok()? })
            })
            .ok_or("give a rate and its seconds, such as 500000:60")
    }
}

#[derive(Clone, Copy)]
pub struct Part {
    pub index: usize,
    pub of: usize,
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, of: 1 };
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        text.split_once('/')
            .and_then(|(index, of)| Some(Part { index: index.parse().ok()?, of: of.parse().ok()? }))
            .filter(|part| part.index < part.of)
            .ok_or("give I/N with I below N, such as 0/4")
    }
}
