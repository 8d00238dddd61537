//! The worker processes that run one workload.

use std::{
    io::{BufRead, BufReader, Write},
    os::unix::process::CommandExt,
    process::{Child, ChildStdout, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use serde::Serialize;

use crate::{
    layout::Layout,
    options::Part,
    session::Access,
    tally::Tally,
    worker::orders::{Levels, Order, Plan, Report},
    workload::Workload,
};

/// Under the 20,000 that a process may be allowed.
const SOCKETS_PER_WORKER: usize = 16_000;
const EXIT_PATIENCE: Duration = Duration::from_secs(15);

/// Through mounts a node dies with its mount, which no survivor may then be using.
pub struct Accesses<'a> {
    pub living: &'a Access,
    pub doomed: &'a Access,
}

pub struct WorkerPool {
    workers: Vec<Worker>,
    /// They keep working, but get no orders and are not counted.
    apart: Vec<Worker>,
    /// In all parts together.
    pub clients: usize,
    pub levels: Levels,
    pub requests: u64,
}

impl WorkerPool {
    /// Starts about `workers` processes, and one more for the teams that are to die.
    pub fn start(
        access: Accesses,
        layout: Layout,
        workload: Workload,
        part: Part,
        workers: usize,
    ) -> Result<WorkerPool> {
        let survivors = workload.teams() - workload.doomed_teams();
        let teams: Vec<_> = (part.index..survivors).step_by(part.of).collect();
        // A client that cannot reach rank 0 may try every other, and more than one monitor.
        let sockets = teams.len() * workload.team_size() * (2 + usize::from(layout.ranks));
        let count = workers.max(sockets.div_ceil(SOCKETS_PER_WORKER)).min(teams.len());
        let shares =
            (0..count).map(|first| (teams.iter().copied().skip(first).step_by(count).collect(), false));
        let doomed = (workload.doomed_teams() > 0).then(|| ((survivors..workload.teams()).collect(), true));

        let clients = workload.teams() * workload.team_size();
        let mut pool = WorkerPool {
            workers: Vec::new(),
            apart: Vec::new(),
            clients,
            levels: Levels::default(),
            requests: 0,
        };
        for (teams, doomed) in shares.chain(doomed) {
            let access = if doomed { access.doomed } else { access.living }.clone();
            pool.workers.push(Worker::spawn(&Plan { access, layout, workload, teams }, doomed)?);
        }
        pool.gather(&mut Tally::default())?;
        Ok(pool)
    }

    /// Adds what the workers have seen since the last order to `tally`.
    pub fn order(&mut self, order: Order, tally: &mut Tally) -> Result<()> {
        self.workers.iter_mut().try_for_each(|worker| worker.send(&order))?;
        self.gather(tally)
    }

    fn gather(&mut self, tally: &mut Tally) -> Result<()> {
        self.levels = Levels::default();
        for worker in &mut self.workers {
            let report = worker.receive()?;
            tally.add(&report.tally);
            self.levels = self.levels.and(report.levels);
        }
        Ok(())
    }

    pub fn pids(&self) -> impl Iterator<Item = u32> {
        self.workers.iter().map(Worker::pid)
    }

    pub fn kill_doomed(&mut self) {
        self.workers.retain(|worker| !worker.doomed);
    }

    /// Takes no more notice of the doomed workers, and returns them still running.
    pub fn abandon_doomed(&mut self) -> Vec<Worker> {
        self.workers.extract_if(.., |worker| worker.doomed).collect()
    }

    /// Returns their processes.
    pub fn set_doomed_apart(&mut self) -> Vec<u32> {
        self.apart = self.abandon_doomed();
        self.apart.iter().map(Worker::pid).collect()
    }

    pub fn take_doomed_back(&mut self) {
        self.workers.append(&mut self.apart);
    }

    /// Lets the clients end their sessions. Dropping the pool just kills them.
    pub fn dismiss(&mut self) {
        self.workers.iter_mut().for_each(|worker| worker.process.stdin = None);
        let began = Instant::now();
        while !self.workers.is_empty() && began.elapsed() < EXIT_PATIENCE {
            thread::sleep(Duration::from_millis(10));
            self.workers.retain_mut(|worker| matches!(worker.process.try_wait(), Ok(None)));
        }
        self.workers.clear();
    }
}

pub struct Worker {
    process: Child,
    reports: BufReader<ChildStdout>,
    doomed: bool,
}

impl Worker {
    pub fn pid(&self) -> u32 {
        self.process.id()
    }

    fn spawn(plan: &Plan, doomed: bool) -> Result<Worker> {
        // In a group of its own, so that Ctrl-C reaches only the conductor, which then cleans up.
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["bench", "worker"]).process_group(0);
        let mut process =
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().context("cannot start a worker")?;
        let reports = BufReader::new(process.stdout.take().expect("it is piped"));
        let mut worker = Worker { process, reports, doomed };
        worker.send(plan)?;
        Ok(worker)
    }

    fn send(&mut self, message: &impl Serialize) -> Result<()> {
        let line = serde_json::to_string(message)? + "\n";
        self.process
            .stdin
            .as_mut()
            .expect("it is piped")
            .write_all(line.as_bytes())
            .context("a worker has died")
    }

    fn receive(&mut self) -> Result<Report> {
        let mut line = String::new();
        self.reports.read_line(&mut line)?;
        serde_json::from_str(&line).ok().context("a worker has died")
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        _ = self.process.kill();
        // One that is stuck on a mount ends only when the mount does, which may be later.
        for _ in 0..1000 {
            if !matches!(self.process.try_wait(), Ok(None)) {
                break;
            }
            thread::sleep(Duration::from_millis(1));
        }
    }
}
