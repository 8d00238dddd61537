//! Checkpoints are held back until the journal is huge, and the successor starts only after the kill.

use anyhow::Result;

use super::pipeline;
use crate::{
    conductor::{Conductor, Outage, PoolId},
    workload::{Churn, Stage, Workload},
};

const JOURNAL_BYTES: u64 = 4 << 30;
pub const WRITERS: u64 = 256;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let rank = conductor.layout.busiest();
    let writers = grow_journal(conductor)?;
    let jobs = pipeline::start_usual(conductor)?;
    pipeline::measure_before_fault(conductor)?;
    note_journal(conductor)?;

    let mut outage = Outage::begin(conductor, "killing", &[rank])?;
    outage.kill(rank)?;
    conductor.testbed.start_cold_standbys(1)?;
    outage.end(conductor)?;
    conductor.audit(jobs)?;
    conductor.audit(writers)
}

/// Returns the writers, which are idle now, so that what they wrote can be audited after the replay.
pub fn grow_journal(conductor: &mut Conductor) -> Result<PoolId> {
    let wanted = conductor.options.scaled(JOURNAL_BYTES);
    let churn =
        Churn { clients: conductor.options.scaled(WRITERS) as usize, rank: conductor.layout.busiest() };
    let writers = conductor.start_workers(Workload::Churn(churn))?;
    conductor.announce("filling the busiest rank");
    conductor.begin(writers, Stage::Fill, None)?;
    while journal_bytes(conductor)? < wanted && conductor.record.problems.wrong_answers == 0 {
        conductor.wait(0.1)?;
    }
    conductor.finish(writers)?;
    conductor.note("changes_before_load", conductor.seen().changes.count() as f64);
    Ok(writers)
}

pub fn note_journal(conductor: &mut Conductor) -> Result<()> {
    let bytes = journal_bytes(conductor)?;
    conductor.note("journal_mib", (bytes >> 20) as f64);
    Ok(())
}

pub fn journal_bytes(conductor: &mut Conductor) -> Result<u64> {
    Ok(conductor.testbed.ranks()?[usize::from(conductor.layout.busiest())].counters.journal_bytes)
}
