//! One huge directory is filled, listed, moved to another rank and emptied, while others use both ranks.

use anyhow::{Result, ensure};

use crate::{
    clock,
    conductor::Conductor,
    layout::Needs,
    workload::{Churn, Heap, Stage, Workload},
};

const ENTRIES: u64 = 10_000_000;
/// For each rank.
const BYSTANDERS: usize = 16;
const BYSTANDERS_RATE: f64 = 160.0;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, layout) = (conductor.options, conductor.layout);
    ensure!(layout.ranks >= 2, "the directory needs a second rank to move to");
    let mut bystanders = Vec::new();
    for rank in [layout.busiest(), 0] {
        let pool = conductor.start_workers(Workload::Churn(Churn { clients: BYSTANDERS, rank }))?;
        conductor.begin(pool, Stage::Load, Some(BYSTANDERS_RATE))?;
        bystanders.push(pool);
    }
    let heap = Heap { clients: options.clients(2048), entries: options.scaled(ENTRIES) };
    let pool = conductor.start_workers(Workload::Heap(heap))?;

    conductor.measure_stage("fill", pool, Stage::Create, None)?;
    conductor.measure_stage("list", pool, Stage::Stat, None)?;
    conductor.measure_during("migrate", |conductor| conductor.testbed.move_to(&Heap::dir(layout), 0))?;
    conductor.measure_stage("list_moved", pool, Stage::Stat, None)?;
    conductor.measure_stage("empty", pool, Stage::Unlink, None)?;
    conductor.measure_stage("list_emptied", pool, Stage::Audit, None)?;

    let is_bystander = |needs| needs == Needs::rank(0) || needs == Needs::rank(layout.busiest());
    for window in &conductor.record.windows {
        let longest = window.tally.longest_where(is_bystander).map_or(0.0, clock::seconds);
        conductor.record.facts.insert(format!("others_longest_wait_ms_in_{}", window.name), 1e3 * longest);
    }
    bystanders.into_iter().try_for_each(|pool| conductor.audit(pool))
}
