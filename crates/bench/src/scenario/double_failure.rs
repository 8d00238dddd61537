//! Two ranks fail amid cross-rank renames. One holder is killed. The other is frozen with its appends
//! in hand, and once it is deposed it runs in short bursts, as if behind a flaky link.

use anyhow::{Result, ensure};
use rankfs_proto::RankId;

use super::pipeline;
use crate::{
    clock,
    conductor::{Conductor, Outage, PoolId},
    workload::{Shuttle, Stage, Workload},
};

const HALF_COMMITTED: u64 = 400;
/// Each has one rename in flight, which is prepared for only part of that time.
const RENAMERS: u64 = 1200;
/// If so many renames are never prepared at once, the fault comes anyway, and the report says how many were.
const RIPENING_S: f64 = 5.0;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let jobs = pipeline::start_usual(conductor)?;
    let renamers = start_renames(conductor)?;
    pipeline::measure_before_fault(conductor)?;

    let mut outage = strike(conductor)?;
    flicker_until_recovered(conductor, &mut outage)?;
    outage.end(conductor)?;
    conductor.audit(renamers)?;
    conductor.audit(jobs)
}

/// The one that is killed, and the one that lingers.
fn victims(conductor: &Conductor) -> [RankId; 2] {
    [0, 1].map(|place| conductor.layout.by_traffic(place))
}

pub fn start_renames(conductor: &mut Conductor) -> Result<PoolId> {
    ensure!(conductor.layout.ranks >= 2, "a double failure needs at least two ranks");
    let shuttle =
        Shuttle { clients: conductor.options.scaled(RENAMERS) as usize, between: victims(conductor) };
    let renamers = conductor.start_workers(Workload::Shuttle(shuttle))?;
    conductor.begin(renamers, Stage::Load, None)?;
    Ok(renamers)
}

pub fn strike(conductor: &mut Conductor) -> Result<Outage> {
    let (ranks @ [killed, lingering], began) = (victims(conductor), clock::now());
    let mut outage = Outage::begin_when(conductor, "killing and freezing", &ranks, |conductor| {
        let states = conductor.testbed.ranks()?;
        let prepared: u64 =
            ranks.iter().map(|&rank| states[usize::from(rank)].counters.prepared_transactions).sum();
        conductor.note("transactions_prepared_at_last_report", prepared as f64);
        Ok(prepared >= conductor.options.scaled(HALF_COMMITTED) || clock::seconds_since(began) > RIPENING_S)
    })?;
    outage.set_stopped(lingering, true)?;
    outage.kill(killed)?;
    Ok(outage)
}

pub fn flicker_until_recovered(conductor: &mut Conductor, outage: &mut Outage) -> Result<()> {
    let ([_, lingering], mut turn) = (victims(conductor), 0);
    outage.await_successors(conductor, |outage, replaced| {
        if !replaced.contains(&lingering) {
            return Ok(());
        }
        turn += 1;
        outage.set_stopped(lingering, turn % 4 != 1)
    })
}
