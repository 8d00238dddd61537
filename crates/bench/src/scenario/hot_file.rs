//! How fast one file can gain and lose names on every rank, and what it costs that all those names are one file's.

use anyhow::Result;

use crate::{
    conductor::Conductor,
    workload::{HotFile, Stage, Workload},
};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let options = conductor.options;
    for (name, is_shared) in [("one_file", true), ("a_file_each", false)] {
        let pool = conductor
            .start_workers(Workload::HotFile(HotFile { clients: options.clients(1000), is_shared }))?;
        conductor.measure_stage(name, pool, Stage::Load, Some(options.seconds(20.0)))?;
        conductor.audit(pool)?;
    }
    Ok(())
}
