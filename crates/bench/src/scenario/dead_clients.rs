//! Some clients die with the server, so its successor waits for them in vain.

use anyhow::{Result, ensure};

use super::pipeline;
use crate::{
    conductor::{Conductor, Outage},
    options::Target,
    workload::{Pipeline, Placement},
};

pub const SHARE_THAT_DIES: f64 = 0.01;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (layout, rank) = (conductor.layout, conductor.layout.busiest());
    let has_sessions = matches!(conductor.options.target, Target::Rankfs | Target::Cephfs);
    ensure!(has_sessions, "a mount outlives the programs on it: use the target rankfs or cephfs");
    let pipeline = Pipeline::new(conductor.options.clients(1000), layout, Placement::Skewed);
    let jobs = pipeline::start(conductor, pipeline.losing(SHARE_THAT_DIES, layout), 0)?;
    pipeline::measure_before_fault(conductor)?;

    let mut outage = Outage::begin(conductor, "killing some clients and", &[rank])?;
    outage.kill(rank)?;
    outage.kill_doomed_clients(conductor);
    outage.end(conductor)?;
    conductor.audit(jobs)
}
