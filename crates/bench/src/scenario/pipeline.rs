//! The everyday load, which most other scenarios run while something goes wrong.

use anyhow::Result;

use crate::{
    conductor::{Conductor, PoolId},
    workload::{Pipeline, Placement, Stage, Workload},
};

const CLIENTS: u32 = 128;
const WARM_UP_S: f64 = 3.0;
const FEWEST_OPERATIONS: u64 = 100;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let jobs = start_usual(conductor)?;
    conductor.measure("steady", conductor.options.seconds(20.0))?;
    conductor.audit(jobs)
}

/// Skewed over the ranks, in a closed loop.
pub fn start_usual(conductor: &mut Conductor) -> Result<PoolId> {
    let placement = if conductor.options.even { Placement::Even } else { Placement::Skewed };
    let pipeline = Pipeline::new(conductor.options.clients(CLIENTS), conductor.layout, placement);
    start(conductor, pipeline, 0)
}

/// Returns with the jobs running and warm. A usual rate of 0 is a closed loop.
pub fn start(conductor: &mut Conductor, pipeline: Pipeline, usual_rate: u32) -> Result<PoolId> {
    start_at(conductor, pipeline, conductor.options.rate(usual_rate))
}

pub fn start_at(conductor: &mut Conductor, pipeline: Pipeline, rate: Option<f64>) -> Result<PoolId> {
    let jobs = conductor.start_workers(Workload::Pipeline(pipeline))?;
    conductor.record.dead_clients = pipeline.doomed_teams * Pipeline::TEAM;
    if pipeline.hoard > 0 {
        conductor.announce(format!("gathering {} capabilities each", pipeline.hoard));
        conductor.run(jobs, Stage::Hoard)?;
    }
    conductor.announce("warming up");
    conductor.record.offered_rate = rate;
    conductor.begin(jobs, Stage::Load, conductor.record.offered_rate)?;
    conductor.wait(WARM_UP_S.min(conductor.options.seconds(WARM_UP_S)))?;
    Ok(jobs)
}

/// A short look at the load before a fault, to compare the takeover with. One stall of the store can fill the whole of
/// that, so it lasts until there is something to compare with.
pub fn measure_before_fault(conductor: &mut Conductor) -> Result<()> {
    conductor.measure_during("steady", |conductor| {
        conductor.wait(conductor.options.seconds(5.0))?;
        conductor.wait_until("the jobs get on", |conductor| {
            let seen = conductor.seen();
            let is_enough = seen.operations() >= FEWEST_OPERATIONS && seen.safe.count() > 0;
            // A job that got a wrong answer has stopped.
            Ok(is_enough || conductor.record.problems.wrong_answers > 0)
        })
    })
}
