//! Thousands of clients, each with thousands of capabilities, reconnect to one rank.

use anyhow::Result;

use super::pipeline;
use crate::{
    conductor::{Conductor, Outage},
    workload::{Pipeline, Placement},
};

/// Enough that hundreds of changes are unsafe at any moment.
pub const RATE: u32 = 50_000;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let rank = conductor.layout.busiest();
    let jobs = pipeline::start(conductor, crowd(conductor), RATE)?;
    pipeline::measure_before_fault(conductor)?;
    note_capabilities(conductor, "before")?;

    let mut outage = Outage::begin(conductor, "killing", &[rank])?;
    outage.kill(rank)?;
    outage.await_successors(conductor, |_, _| Ok(()))?;
    await_capabilities(conductor, &outage)?;
    outage.end(conductor)?;
    conductor.audit(jobs)
}

pub fn crowd(conductor: &Conductor) -> Pipeline {
    let pipeline = Pipeline::new(conductor.options.clients(6000), conductor.layout, Placement::Crowded);
    Pipeline { hoard: conductor.options.capabilities(2000), ..pipeline }
}

/// A session counts as absent until all its capabilities are back.
pub fn await_capabilities(conductor: &mut Conductor, outage: &Outage) -> Result<()> {
    let (rank, dead) = (usize::from(conductor.layout.busiest()), conductor.record.dead_clients as u64);
    conductor.wait_until("every live client is back", |conductor| {
        Ok(conductor.testbed.ranks()?[rank].counters.absent_sessions <= dead)
    })?;
    conductor.note("capabilities_back_s", outage.seconds());
    note_capabilities(conductor, "after")
}

pub fn note_capabilities(conductor: &mut Conductor, when: &str) -> Result<()> {
    let ranks = conductor.testbed.ranks()?;
    let at_rank =
        ranks.get(usize::from(conductor.layout.busiest())).map_or(0, |rank| rank.counters.capabilities);
    conductor.note(&format!("capabilities_at_rank_{when}"), at_rank as f64);
    conductor.note(&format!("capabilities_at_clients_{when}"), conductor.levels().capabilities as f64);
    Ok(())
}
