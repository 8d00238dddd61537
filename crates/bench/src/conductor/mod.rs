//! Runs a scenario: it starts the servers, hires workers, tells them what to do and keeps the record.

mod crew;
mod meter;
mod outage;
mod parts;
mod progress;
mod setup;
mod steward;
mod windows;

use std::{
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use anyhow::{Result, ensure};
use rankfs_proto::RankId;

use self::{
    crew::Crew,
    meter::{Meter, Reading},
    progress::Progress,
    steward::Steward,
};
pub use self::{outage::Outage, setup::conduct};
use super::{
    clock::{self, Micros},
    layout::Layout,
    options::{Options, Part, Target},
    report::Record,
    tally::Tally,
    testbed::Testbed,
    worker::orders::{Levels, Order},
    workload::{Stage, Workload},
};

/// How often workers report.
const REPORT_EVERY: Micros = 200_000;
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// A call or a takeover that has taken this long is stuck. CephFS closes a dead session after 300 s.
const PATIENCE_S: f64 = 420.0;

/// The clients of one workload.
#[derive(Clone, Copy)]
pub struct CrewId(usize);

pub struct Conductor<'a> {
    pub options: &'a Options,
    pub layout: Layout,
    pub testbed: &'a mut dyn Testbed,
    pub record: Record,
    part: Part,
    crews: Vec<Crew>,
    steward: Steward,
    progress: Progress,
    meter: Meter,
    interrupted: Arc<AtomicBool>,
    window: Tally,
    window_began: Micros,
    last_report: Micros,
    meetings: usize,
    /// Ranks whose holders were killed outside any [`Outage`].
    killed_beforehand: Vec<RankId>,
    /// For each report in the open window: when it came, and the p99 of its reads in milliseconds.
    read_p99s: Vec<(Micros, f64)>,
}

impl Conductor<'_> {
    /// Connects the workload's clients, and has them make the files that they start from.
    pub fn hire(&mut self, workload: Workload) -> Result<CrewId> {
        self.announce(format!("connecting {} clients", workload.teams() * workload.team_size()));
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = self.options.workers.map_or(cores.div_ceil(2), usize::from);
        self.crews.push(Crew::hire(&self.testbed.access(), self.layout, workload, self.part, workers)?);
        let connected = self.crews.iter().map(|crew| crew.clients).sum();
        self.record.clients = self.record.clients.max(connected);
        let crew = CrewId(self.crews.len() - 1);
        self.announce("making their files");
        self.run(crew, Stage::PrepareShared)?;
        self.run(crew, Stage::Prepare)?;
        Ok(crew)
    }

    /// Stops the crew, checks what it has left, and ends its sessions.
    pub fn audit(&mut self, crew: CrewId) -> Result<()> {
        self.order(crew, Order::Stop)?;
        self.join_unmeasured(crew)?;
        self.announce("auditing");
        self.begin(crew, Stage::Audit, None)?;
        self.join_unmeasured(crew)?;
        self.crews[crew.0].dismiss();
        self.crews[crew.0].clients = 0;
        Ok(())
    }

    /// Runs a stage that ends by itself.
    pub fn run(&mut self, crew: CrewId, stage: Stage) -> Result<()> {
        self.begin(crew, stage, None)?;
        self.join(crew)
    }

    /// `rate` is for the whole crew. None is a closed loop.
    pub fn begin(&mut self, crew: CrewId, stage: Stage, rate: Option<f64>) -> Result<()> {
        self.meet()?;
        self.order(
            crew,
            Order::Begin { stage, rate: rate.map(|rate| rate / self.crews[crew.0].clients as f64) },
        )
    }

    /// Ends a stage that would go on.
    pub fn finish(&mut self, crew: CrewId) -> Result<()> {
        self.order(crew, Order::Stop)?;
        self.join(crew)
    }

    fn join(&mut self, crew: CrewId) -> Result<()> {
        while self.crews[crew.0].levels.running > 0 {
            self.tick()?;
        }
        Ok(())
    }

    /// Once the load has stopped, CephFS flushes its journal only every 5 s, and each of the links that are
    /// queued for a reference file waits for one flush. That would take minutes.
    fn join_unmeasured(&mut self, crew: CrewId) -> Result<()> {
        let is_ceph = matches!(self.options.target, Target::Cephfs | Target::CephFuse);
        while is_ceph && self.crews[crew.0].levels.running > 0 {
            (0..self.layout.ranks).try_for_each(|rank| self.steward.flush_journal(&self.anchor(rank)))?;
            self.tick()?;
        }
        self.join(crew)
    }

    pub fn wait(&mut self, seconds: f64) -> Result<()> {
        let began = clock::now();
        while clock::seconds_since(began) < seconds {
            self.tick()?;
        }
        Ok(())
    }

    pub fn wait_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> Result<bool>) -> Result<()> {
        let began = clock::now();
        while !done(self)? {
            ensure!(clock::seconds_since(began) < PATIENCE_S, "gave up waiting until {what}");
            self.tick()?;
        }
        Ok(())
    }

    pub fn announce(&mut self, doing: impl Into<String>) {
        self.progress.announce(doing);
    }

    /// Adds a figure of the scenario's own to the report.
    pub fn note(&mut self, name: &str, value: f64) {
        self.record.facts.insert(name.to_owned(), value);
    }

    /// What the clients have seen in the open window.
    pub fn seen(&self) -> &Tally {
        &self.window
    }

    /// The bytes in a holder's cache, and in its whole process if that is on this machine.
    pub fn memory_of(&mut self, rank: RankId) -> Result<(f64, f64)> {
        // Until the monitors have heard of the latest.
        self.wait(1.0)?;
        let state = &self.testbed.ranks()?[usize::from(rank)];
        let process_mib = state.pid.and_then(Reading::of).map_or(0.0, |reading| reading.memory_mib);
        Ok((state.counters.cache_bytes as f64, process_mib * f64::from(1 << 20)))
    }

    pub fn levels(&self) -> Levels {
        self.crews.iter().fold(Levels::default(), |levels, crew| levels.and(crew.levels))
    }

    /// Lets a moment pass.
    fn tick(&mut self) -> Result<()> {
        thread::sleep(LOOK_EVERY);
        ensure!(!self.interrupted.load(Relaxed), "interrupted");
        if clock::now() - self.last_report >= REPORT_EVERY {
            self.order_all(Order::Report)?;
            let levels = self.levels();
            self.progress.show(levels);
            let waited = levels.oldest_call.map_or(0.0, clock::seconds_since);
            ensure!(waited < PATIENCE_S, "a call has had no answer for {waited:.0} s");
        }
        Ok(())
    }

    fn order(&mut self, crew: CrewId, order: Order) -> Result<()> {
        let mut news = Tally::default();
        self.crews[crew.0].order(order, &mut news)?;
        self.progress.count(&news);
        self.record.problems.add(&mem::take(&mut news.problems));
        self.read_p99s.extend(news.reads.quantile_ms(0.99).map(|p99| (clock::now(), p99)));
        self.window.add(&news);
        Ok(())
    }

    fn order_all(&mut self, order: Order) -> Result<()> {
        self.last_report = clock::now();
        (0..self.crews.len()).try_for_each(|crew| self.order(CrewId(crew), order))
    }
}
