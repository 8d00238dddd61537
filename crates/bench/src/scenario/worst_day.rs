//! Everything at once: a storm, dead clients, a long journal and a double failure, with cold standbys.

use anyhow::Result;

use super::{dead_clients::SHARE_THAT_DIES, double_failure, long_journal, pipeline, storm};
use crate::conductor::Conductor;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let writers = long_journal::grow_journal(conductor)?;
    let crowd = storm::crowd(conductor).losing(SHARE_THAT_DIES, conductor.layout);
    let jobs = pipeline::start(conductor, crowd, storm::RATE)?;
    let renamers = double_failure::start_renames(conductor)?;
    pipeline::measure_before_fault(conductor)?;
    long_journal::note_journal(conductor)?;
    storm::note_capabilities(conductor, "before")?;

    let mut outage = double_failure::strike(conductor)?;
    outage.kill_doomed_clients(conductor);
    conductor.testbed.start_cold_standbys(2)?;
    double_failure::flicker_until_recovered(conductor, &mut outage)?;
    storm::await_capabilities(conductor, &outage)?;
    outage.end(conductor)?;
    [renamers, jobs, writers].into_iter().try_for_each(|pool| conductor.audit(pool))
}
