//! Thousands of interpreters start at once with cold caches during an upgrade, and then once more.

use anyhow::Result;

use crate::bench::{
    conductor::Conductor,
    workload::{Imports, Stage, Workload},
};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let crew =
        conductor.hire(Workload::Imports(Imports { clients: conductor.options.clients(3000).max(2) }))?;
    conductor.measure_stage("first_start_with_upgrade", crew, Stage::Load, None)?;
    conductor.measure_stage("second_start", crew, Stage::Stat, None)?;
    conductor.audit(crew)
}
