//! `kill -9` under load, again and again.

use anyhow::Result;
use rankfs_proto::RankId;

use super::pipeline;
use crate::conductor::{Conductor, Outage};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    repeat(conductor, 20, "killing", |outage, _, rank| outage.kill(rank))
}

/// Runs the pipeline while `strike` hits the busiest rank and rank 0 in turn.
pub fn repeat(
    conductor: &mut Conductor,
    usual_faults: u32,
    what: &str,
    strike: fn(&mut Outage, &mut Conductor, RankId) -> Result<()>,
) -> Result<()> {
    let jobs = pipeline::start_usual(conductor)?;
    pipeline::measure_before_fault(conductor)?;
    for rank in
        [conductor.layout.busiest(), 0].into_iter().cycle().take(conductor.options.faults(usual_faults))
    {
        conductor.testbed.restart_missing()?;
        let mut outage = Outage::begin(conductor, what, &[rank])?;
        strike(&mut outage, conductor, rank)?;
        outage.end(conductor)?;
    }
    conductor.audit(jobs)
}
