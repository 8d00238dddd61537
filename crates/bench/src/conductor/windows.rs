//! Time is divided into windows. What clients see goes into the open one, which is either kept under a
//! name or thrown away. Wrong answers and evictions count whichever window they fall in.

use std::mem;

use anyhow::Result;

use super::{Conductor, PoolId, pool::WorkerPool};
use crate::{
    clock::{self, Micros},
    report::Window,
    tally::Tally,
    testbed::Process,
    worker::orders::Order,
    workload::Stage,
};

/// How long the servers' counters take to reach the monitors.
const COUNTERS_LAG_S: f64 = 0.3;

impl Conductor<'_> {
    /// Measures a stage from its start to its last client's end. Clients are told to stop after `seconds`.
    pub fn measure_stage(
        &mut self,
        name: &str,
        pool: PoolId,
        stage: Stage,
        seconds: Option<f64>,
    ) -> Result<()> {
        self.meet()?;
        self.open_window(name)?;
        self.order(pool, Order::Begin { stage, rate: None })?;
        if let Some(seconds) = seconds {
            self.wait(seconds)?;
            self.order(pool, Order::Stop)?;
        }
        self.join(pool)?;
        let end = self.window.last_finish;
        self.keep_window(name, Some(end)).map(drop)
    }

    /// Measures whatever is running.
    pub fn measure(&mut self, name: &str, seconds: f64) -> Result<()> {
        self.measure_during(name, |conductor| conductor.wait(seconds))
    }

    pub fn measure_during(&mut self, name: &str, work: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        self.open_window(name)?;
        work(self)?;
        self.keep_window(name, None).map(drop)
    }

    /// Measures work that the scenario does by itself, and notes its seconds and the requests that it took.
    pub fn time<T>(&mut self, name: &str, work: impl FnOnce() -> Result<T>) -> Result<T> {
        self.meet()?;
        self.wait(COUNTERS_LAG_S)?;
        self.open_window(name)?;
        let (done, end) = (work()?, clock::now());
        self.wait(COUNTERS_LAG_S)?;
        let window = self.turn_window(name, Some(end))?;
        self.note(&format!("{name}_s"), window.seconds);
        self.note(&format!("{name}_requests"), window.usage.requests as f64);
        if let Some(mounts) = window.usage.costs.get("mount") {
            self.note(&format!("{name}_cpu_s_of_mounts"), mounts.cpu_s);
        }
        for (kind, &count) in window.usage.replies.iter().filter(|(_, count)| **count > 0) {
            self.note(&format!("{name}_replies_{kind}"), count as f64);
        }
        self.record.add_window(window);
        Ok(done)
    }

    /// Throws away what has been seen since the last window that was kept.
    pub(super) fn open_window(&mut self, name: &str) -> Result<()> {
        self.wait(self.options.start_at.map_or(0.0, |start| start - clock::seconds(clock::now())))?;
        self.announce(format!("measuring {name}"));
        self.turn_window(name, None).map(drop)
    }

    /// Records the open window, and opens the next without a gap.
    pub(super) fn keep_window(&mut self, name: &str, end: Option<Micros>) -> Result<Tally> {
        let window = self.turn_window(name, end)?;
        let tally = window.tally.clone();
        self.record.add_window(window);
        Ok(tally)
    }

    fn turn_window(&mut self, name: &str, end: Option<Micros>) -> Result<Window> {
        self.read_meter()?;
        self.order_all(Order::Report)?;
        self.read_p99s.clear();
        let began = mem::replace(&mut self.window_began, self.last_report);
        let seconds = clock::seconds(end.unwrap_or(self.last_report).saturating_sub(began));
        Ok(Window {
            name: name.to_owned(),
            seconds,
            tally: mem::take(&mut self.window),
            usage: self.meter.take(),
            arrears: self.levels().arrears,
        })
    }

    fn read_meter(&mut self) -> Result<()> {
        // Only one part counts the servers, so that parts add up.
        let mut processes = if self.leads() { self.testbed.processes()? } else { Vec::new() };
        processes
            .extend(self.pools.iter().flat_map(WorkerPool::pids).map(|pid| Process::local("generator", pid)));
        self.meter.read(&processes);
        Ok(())
    }
}
