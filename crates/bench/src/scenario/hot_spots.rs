//! With no pins, 30% of a steady load moves unannounced to one file and its directory, and later to another subtree.

use anyhow::Result;
use rankfs_proto::RankId;

use crate::{
    conductor::{Conductor, PoolId},
    layout::{Layout, MAX_RANKS},
    workload::{HotFile, Pipeline, Placement, Stage, Workload},
};

const MOVING_SHARE: f64 = 0.3;
const RATE: u32 = 60_000;
/// For each place of the load. Together they last a minute.
const WINDOWS: usize = 6;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, projects) = (conductor.options, MAX_RANKS.min(4 * conductor.layout.ranks));
    let (clients, window_s) = (options.clients(1024), options.seconds(10.0));
    let movers = (clients as f64 * MOVING_SHARE) as usize;
    let rate_of = |share: f64| options.rate(RATE).map(|rate| rate * share);
    let jobs = |clients| move |layout| Workload::Pipeline(Pipeline::new(clients, layout, Placement::Even));
    let hot_file = |_| Workload::HotFile(HotFile { clients: movers, is_shared: true });

    let staying = prepare(conductor, 's', projects, jobs(clients - movers))?;
    let places = [
        ("spread", prepare(conductor, 'e', projects, jobs(movers))?),
        ("one_file", prepare(conductor, 'f', 1, hot_file)?),
        ("one_subtree", prepare(conductor, 't', 1, jobs(movers))?),
    ];
    conductor.begin(staying, Stage::Load, rate_of(1.0 - MOVING_SHARE))?;
    conductor.record.offered_rate = rate_of(1.0);
    for (place, pool) in places {
        conductor.begin(pool, Stage::Load, rate_of(MOVING_SHARE))?;
        super::balance::watch(conductor, &format!("{place}_"), WINDOWS, window_s)?;
        conductor.finish(pool)?;
    }
    conductor.audit(staying)?;
    places.into_iter().try_for_each(|(_, pool)| conductor.audit(pool))
}

/// Makes so many projects, wherever the root is, and connects their clients.
fn prepare(
    conductor: &mut Conductor,
    letter: char,
    projects: RankId,
    workload: impl FnOnce(Layout) -> Workload,
) -> Result<PoolId> {
    let layout = Layout { ranks: projects, letter, ..conductor.layout };
    conductor
        .lead(|conductor| (0..projects).try_for_each(|project| conductor.mkdir(&layout.subtree(project))))?;
    let usual = std::mem::replace(&mut conductor.layout, layout);
    let pool = conductor.start_workers(workload(layout));
    conductor.layout = usual;
    pool
}
