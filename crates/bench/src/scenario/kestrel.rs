//! Kestrel Genomics' cluster at its usual rate, and then the death of its busiest server.

use anyhow::Result;

use super::pipeline;
use crate::{
    clock,
    conductor::{Conductor, Outage},
    options::Pace,
    workload::{Pipeline, Placement, Stage},
};

pub const CLIENTS: u32 = 12_000;
pub const RATE: u32 = 250_000;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, rank) = (conductor.options, conductor.layout.busiest());
    conductor.lead(loosen_subtrees)?;
    let pipeline = Pipeline::new(options.clients(CLIENTS), conductor.layout, Placement::Skewed);
    let jobs = pipeline::start(conductor, pipeline, RATE)?;
    warm_up(conductor)?;
    conductor.measure("steady", options.seconds(60.0))?;
    note_finish(conductor, "steady", options.seconds(60.0));
    for (number, &Pace { rate, seconds }) in (1..).zip(&options.then) {
        conductor.finish(jobs)?;
        conductor.begin(jobs, Stage::Load, (rate > 0).then_some(rate.into()))?;
        let name = format!("{number}: {rate}/s");
        conductor.measure(&name, seconds)?;
        note_finish(conductor, &name, seconds);
    }
    for _ in 0..options.faults(1) {
        conductor.testbed.restart_missing()?;
        let mut outage = Outage::begin(conductor, "killing", &[rank])?;
        outage.kill(rank)?;
        outage.end(conductor)?;
    }
    conductor.audit(jobs)
}

/// The earliest that this part's slowest client could have done the stage's work.
fn note_finish(conductor: &mut Conductor, stage: &str, seconds: f64) {
    let behind = clock::seconds(conductor.levels().arrears.longest);
    conductor.record.add_finish(stage, seconds + behind);
}

/// Each subtree begins pinned to a rank of its own, whose one thread then limits it.
fn loosen_subtrees(conductor: &mut Conductor) -> Result<()> {
    let (options, layout) = (conductor.options, conductor.layout);
    for place in 0..layout.ranks {
        let subtree = layout.subtree(layout.by_traffic(place.into()));
        if options.unpinned {
            conductor.testbed.unpin(&subtree)?;
        }
        if place < options.spread {
            conductor.testbed.spread(&subtree)?;
        }
    }
    Ok(())
}

/// A client makes a step a second, so it takes a while to meet every rank that it will use.
pub fn warm_up(conductor: &mut Conductor) -> Result<()> {
    conductor.wait(conductor.options.seconds(15.0).min(15.0))
}
