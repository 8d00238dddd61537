//! All that a run measured, before any figure is derived. The JSON result carries it, so that results
//! can be merged and plotted later.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use rankfs_proto::RankId;
use serde::{Deserialize, Serialize};

use crate::{
    clock::Micros,
    tally::{Problems, Tally},
    worker::orders::Arrears,
};

/// The name of the window that runs from the first fault to the last recovery.
pub const TAKEOVERS: &str = "takeovers";

#[derive(Default, Serialize, Deserialize)]
pub struct Record {
    pub scenario: String,
    pub target: String,
    pub seed: u64,
    pub ranks: RankId,
    /// The most that were connected at once.
    pub clients: usize,
    pub dead_clients: usize,
    pub offered_rate: Option<f64>,
    pub cores: usize,
    /// The machine's load average before anything was started.
    pub load_before: f32,
    /// Whether the clients counted their own requests, cache hits and evictions.
    pub counts_hits: bool,
    pub windows: Vec<Window>,
    pub takeovers: Vec<Takeover>,
    pub facts: BTreeMap<String, f64>,
    #[serde(default)]
    pub phases: Vec<Phase>,
    pub problems: Problems,
    pub healthy_servers_deposed: u64,
}

impl Record {
    /// A file may hold several.
    pub fn load(paths: &[PathBuf]) -> Result<Vec<Record>> {
        #[derive(Deserialize)]
        struct Saved {
            record: Record,
        }
        let mut records = Vec::new();
        for path in paths {
            let mut read = || {
                for saved in serde_json::Deserializer::from_slice(&fs::read(path)?).into_iter::<Saved>() {
                    records.push(saved?.record);
                }
                anyhow::Ok(())
            };
            read().with_context(|| {
                format!("cannot read {} as results of `rankfs bench --json`", path.display())
            })?;
        }
        ensure!(records.len() >= paths.len(), "a file has no result in it");
        Ok(records)
    }

    /// A window continues an earlier one of the same name.
    pub fn add_window(&mut self, window: Window) {
        match self.windows.iter_mut().find(|known| known.name == window.name) {
            Some(known) => known.append(&window),
            None => self.windows.push(window),
        }
    }

    pub fn add_finish(&mut self, name: &str, seconds: f64) {
        match self.phases.iter_mut().find(|phase| phase.name == name) {
            Some(phase) => phase.seconds.push(seconds),
            None => self.phases.push(Phase { name: name.to_owned(), seconds: vec![seconds] }),
        }
    }

    /// Adds up parts that ran side by side.
    pub fn merge(mut parts: Vec<Record>) -> Result<Record> {
        let mut whole = parts.pop().context("there is nothing to merge")?;
        for part in parts {
            let same = (&part.scenario, part.seed) == (&whole.scenario, whole.seed);
            ensure!(same && part.windows.len() == whole.windows.len(), "these are not parts of one run");
            for (window, other) in whole.windows.iter_mut().zip(&part.windows) {
                let side_by_side = (window.seconds.max(other.seconds), window.arrears.and(other.arrears));
                window.append(other);
                (window.seconds, window.arrears) = side_by_side;
            }
            whole.facts.extend(part.facts);
            for Phase { name, seconds } in part.phases {
                seconds.into_iter().for_each(|seconds| whole.add_finish(&name, seconds));
            }
            whole.problems.add(&part.problems);
            whole.healthy_servers_deposed += part.healthy_servers_deposed;
        }
        Ok(whole)
    }

    /// Operations in each tick since 1970 that had any.
    pub fn timeline(&self) -> BTreeMap<u64, u64> {
        self.joined(|_| true).tally.timeline
    }

    pub fn joined(&self, wanted: impl Fn(&Window) -> bool) -> Window {
        let mut joined = Window::default();
        self.windows.iter().filter(|window| wanted(window)).for_each(|window| joined.append(window));
        joined
    }
}

/// How long each part of a run, and so each machine, took over a share of some work.
#[derive(Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub seconds: Vec<f64>,
}

impl Phase {
    /// When half had finished, when 90% had, and when the last had.
    pub fn finishes(&self) -> [f64; 3] {
        let mut seconds = self.seconds.clone();
        seconds.sort_by(f64::total_cmp);
        [50, 90, 100].map(|percent| {
            seconds
                .get((seconds.len() * percent).div_ceil(100).saturating_sub(1))
                .copied()
                .unwrap_or_default()
        })
    }
}

/// A stretch of time that was measured.
#[derive(Default, Serialize, Deserialize)]
pub struct Window {
    pub name: String,
    pub seconds: f64,
    pub tally: Tally,
    pub usage: Usage,
    /// As it ended.
    #[serde(default)]
    pub arrears: Arrears,
}

impl Window {
    fn append(&mut self, other: &Window) {
        self.seconds += other.seconds;
        self.tally.add(&other.tally);
        self.arrears = other.arrears;
        self.usage.requests += other.usage.requests;
        for (kind, cost) in &other.usage.costs {
            self.usage.note(kind, cost.cpu_s, cost.peak_memory_mib);
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct Usage {
    /// As the servers count them.
    pub requests: u64,
    /// Replies to changes: the early ones, and the rest by their reason.
    #[serde(skip)]
    pub replies: BTreeMap<&'static str, u64>,
    /// By kind of process, for those on the generator's machine.
    pub costs: BTreeMap<String, Cost>,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    /// Of all processes of the kind together.
    pub cpu_s: f64,
    /// Of the largest.
    pub peak_memory_mib: f64,
}

impl Usage {
    pub fn note(&mut self, kind: &str, cpu_s: f64, peak_memory_mib: f64) {
        let cost = self.costs.entry(kind.to_owned()).or_default();
        cost.cpu_s += cpu_s;
        cost.peak_memory_mib = cost.peak_memory_mib.max(peak_memory_mib);
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Takeover {
    pub ranks: Vec<RankId>,
    /// When the fault came.
    pub at: Micros,
    /// The longest wait of any call outside a dead client's grants, or the time until a failed rank made
    /// a new change safe, whichever is longer.
    pub stall_s: f64,
    /// The longest wait of a call that needed no failed rank.
    pub other_ranks_stall_s: Option<f64>,
    pub inside_dead_grants_s: Option<f64>,
    /// The longest wait of a read that needed nothing from the store.
    pub no_store_stall_s: Option<f64>,
    /// Of a rename or removal of a shared directory, and of any other call.
    pub directory_stall_s: Option<f64>,
    pub file_stall_s: Option<f64>,
    /// A call waits for its worker at each of its steps, so a stall of a few times this may be the generator's own.
    #[serde(default)]
    pub generator_pause_s: f64,
    /// When the cluster's status showed the last of the ranks as active.
    pub active_after_s: f64,
    /// None if the p99 of reads was not back to normal by the end of the calm.
    pub p99_normal_after_s: Option<f64>,
    /// That rank's phases, in order, as its holder timed them. Detection comes before them.
    pub phases: Vec<(String, f64)>,
    pub successor_peak_memory_mib: Option<f64>,
    pub successor_added_memory_mib: Option<f64>,
}

impl Takeover {
    pub fn name_ranks(ranks: &[RankId]) -> String {
        if ranks.is_empty() {
            return "no holder".to_owned();
        }
        ranks.iter().map(|rank| format!("rank {rank}")).collect::<Vec<_>>().join(" and ")
    }
}
