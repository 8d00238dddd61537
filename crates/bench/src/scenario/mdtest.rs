//! One rank's speed at each kind of operation, and the cost of crossing to a second.

use anyhow::Result;
use clap::ValueEnum;

use crate::{
    conductor::Conductor,
    workload::{Mdtest, Sharing, Stage, Workload},
};

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let options = conductor.options;
    let tests = if options.only.is_empty() { Sharing::value_variants() } else { &options.only };
    let limit = Some(options.seconds(5.0));
    for &sharing in tests {
        let stages = match sharing {
            Sharing::CrossRank if conductor.layout.ranks < 2 => continue,
            Sharing::CrossRank => [
                ("link", Stage::Link, limit),
                ("unlink", Stage::Unlink, None),
                ("rename", Stage::Rename, limit),
            ],
            _ => [
                ("create", Stage::Create, limit),
                ("stat", Stage::Stat, None),
                ("unlink", Stage::Unlink, None),
            ],
        };
        let pool = conductor
            .start_workers(Workload::Mdtest(Mdtest { pairs: options.clients(16).div_ceil(2), sharing }))?;
        for (name, stage, limit) in stages {
            conductor.measure_stage(&format!("{}_{name}", sharing.name()), pool, stage, limit)?;
        }
        conductor.audit(pool)?;
    }
    Ok(())
}
