//! Runs a scenario: it starts the servers and the workers, tells them what to do and keeps the record.

mod fixture;
mod meter;
mod outage;
mod parts;
mod pool;
mod progress;
mod setup;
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
    fixture::Fixture,
    meter::{Meter, Reading},
    pool::{Accesses, WorkerPool},
    progress::Progress,
};
pub use self::{outage::Outage, setup::conduct};
use super::{
    clock::{self, Micros},
    layout::Layout,
    options::{Options, Part, Target},
    report::Record,
    session::Access,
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
pub struct PoolId(usize);

pub struct Conductor<'a> {
    pub options: &'a Options,
    pub layout: Layout,
    pub testbed: &'a mut dyn Testbed,
    pub record: Record,
    part: Part,
    pools: Vec<WorkerPool>,
    fixture: Fixture,
    progress: Progress,
    meter: Meter,
    interrupted: Arc<AtomicBool>,
    window: Tally,
    window_began: Micros,
    last_report: Micros,
    meetings: usize,
    /// If there are mounts, the last is kept for clients that will die.
    has_doomed_mount: bool,
    /// Ranks whose holders were killed outside any [`Outage`].
    killed_beforehand: Vec<RankId>,
    /// For each report in the open window: when it came, and the p99 of its reads in milliseconds.
    read_p99s: Vec<(Micros, f64)>,
}

impl Conductor<'_> {
    /// Connects the workload's clients, and has them make the files that they start from.
    pub fn start_workers(&mut self, workload: Workload) -> Result<PoolId> {
        self.announce(format!("connecting {} clients", workload.teams() * workload.team_size()));
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let workers = self.options.workers.map_or(cores.div_ceil(2), usize::from);
        self.has_doomed_mount |= workload.doomed_teams() > 0;
        let (mut living, mut doomed) = (self.testbed.access(), self.testbed.access());
        if let (Access::Mounts(living), Access::Mounts(doomed)) = (&mut living, &mut doomed)
            && self.has_doomed_mount
        {
            ensure!(living.len() > 1, "one mount is to die, so give --mounts 2 or more");
            *doomed = living.split_off(living.len() - 1);
        }
        let began = clock::now();
        self.pools.push(WorkerPool::start(
            Accesses { living: &living, doomed: &doomed },
            self.layout,
            workload,
            self.part,
            workers,
        )?);
        self.record.add_finish("connect", clock::seconds_since(began));
        let connected = self.pools.iter().map(|pool| pool.clients).sum();
        self.record.clients = self.record.clients.max(connected);
        let pool = PoolId(self.pools.len() - 1);
        self.announce("making their files");
        self.run(pool, Stage::PrepareShared)?;
        self.begin(pool, Stage::Prepare, None)?;
        self.time_phase("prepare", |conductor| conductor.join(pool))?;
        Ok(pool)
    }

    /// Stops the pool, checks what it has left, and ends its sessions.
    pub fn audit(&mut self, pool: PoolId) -> Result<()> {
        self.order(pool, Order::Stop)?;
        self.join_unmeasured(pool)?;
        self.announce("auditing");
        self.begin(pool, Stage::Audit, None)?;
        self.time_phase("audit", |conductor| conductor.join_unmeasured(pool))?;
        self.pools[pool.0].dismiss();
        self.pools[pool.0].clients = 0;
        Ok(())
    }

    fn time_phase(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let began = clock::now();
        work(self)?;
        self.record.add_finish(name, clock::seconds_since(began));
        Ok(())
    }

    /// Runs a stage that ends by itself.
    pub fn run(&mut self, pool: PoolId, stage: Stage) -> Result<()> {
        self.begin(pool, stage, None)?;
        self.join(pool)
    }

    /// `rate` is for the whole pool. None is a closed loop.
    pub fn begin(&mut self, pool: PoolId, stage: Stage, rate: Option<f64>) -> Result<()> {
        self.meet()?;
        self.order(
            pool,
            Order::Begin { stage, rate: rate.map(|rate| rate / self.pools[pool.0].clients as f64) },
        )
    }

    /// Ends a stage that would go on.
    pub fn finish(&mut self, pool: PoolId) -> Result<()> {
        self.order(pool, Order::Stop)?;
        self.join(pool)
    }

    fn join(&mut self, pool: PoolId) -> Result<()> {
        while self.pools[pool.0].levels.running > 0 {
            self.tick()?;
        }
        Ok(())
    }

    /// Once the load has stopped, CephFS flushes its journal only every 5 s, and each of the links that are
    /// queued for a reference file waits for one flush. That would take minutes.
    fn join_unmeasured(&mut self, pool: PoolId) -> Result<()> {
        let is_ceph = matches!(self.options.target, Target::Cephfs | Target::CephFuse);
        while is_ceph && self.pools[pool.0].levels.running > 0 {
            (0..self.layout.ranks).try_for_each(|rank| self.fixture.flush_journal(&self.anchor(rank)))?;
            self.tick()?;
        }
        self.join(pool)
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

    /// How many requests the pool's clients have sent so far.
    pub fn requests_of(&self, pool: PoolId) -> u64 {
        self.pools[pool.0].requests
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
        self.pools.iter().fold(Levels::default(), |levels, pool| levels.and(pool.levels))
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

    fn order(&mut self, pool: PoolId, order: Order) -> Result<()> {
        let mut update = Tally::default();
        self.pools[pool.0].order(order, &mut update)?;
        self.progress.count(&update);
        self.pools[pool.0].requests += update.requests;
        self.record.problems.add(&mem::take(&mut update.problems));
        self.read_p99s.extend(update.reads.quantile_ms(0.99).map(|p99| (clock::now(), p99)));
        self.window.add(&update);
        Ok(())
    }

    fn order_all(&mut self, order: Order) -> Result<()> {
        self.last_report = clock::now();
        (0..self.pools.len()).try_for_each(|pool| self.order(PoolId(pool), order))
    }
}
