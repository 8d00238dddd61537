//! Thousands of interpreters start at once with cold caches during an upgrade or from a sealed tree, and then once more.

use anyhow::Result;

use crate::{
    conductor::Conductor,
    workload::{Imports, Stage, Workload},
};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (clients, sealed) = (conductor.options.clients(3000).max(2), conductor.options.seals());
    let pool = conductor.start_workers(Workload::Imports(Imports { clients, sealed }))?;
    conductor.measure_stage(
        if sealed { "first_start" } else { "first_start_with_upgrade" },
        pool,
        Stage::Load,
        None,
    )?;
    conductor.measure_stage("second_start", pool, Stage::Stat, None)?;
    conductor.audit(pool)
}
