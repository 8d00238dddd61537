//! The most that one rank can do, and whether it is mistaken for dead when the machine has no time for it.

use std::{
    hint,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use anyhow::Result;

use crate::{
    conductor::Conductor,
    workload::{Churn, Stage, Workload},
};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let options = conductor.options;
    let churn = Churn { clients: options.clients(2000), rank: conductor.layout.busiest() };
    let pool = conductor.start_workers(Workload::Churn(churn))?;
    conductor.measure_stage("safe_changes", pool, Stage::Load, Some(options.seconds(600.0)))?;
    conductor.run(pool, Stage::Create)?;
    conductor.measure_stage("reads", pool, Stage::Stat, Some(options.seconds(60.0)))?;

    let rivals = options.scaled(conductor.record.cores as u64);
    conductor.note("competing_threads", rivals as f64);
    let seconds = options.overload.unwrap_or(options.seconds(1800.0));
    amid_busy_threads(rivals, || {
        conductor.measure_stage("safe_changes_contended", pool, Stage::Load, Some(seconds))
    })?;
    conductor.audit(pool)
}

fn amid_busy_threads(count: u64, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..count {
            scope.spawn(|| while !hint::black_box(&done).load(Relaxed) {});
        }
        let result = work();
        done.store(true, Relaxed);
        result
    })
}
