//! Kestrel Genomics' cluster at its usual rate, while machines of any kind die. A tenth of the nodes work in shared
//! directories, and a tenth of those are the ones that may die.

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use super::{kestrel, pipeline};
use crate::{
    conductor::{Conductor, Outage, PoolId},
    options::Target,
    workload::{Commons, Pipeline, Placement, Stage, Workload},
};

/// Long enough for every neighbour of a dead node to meet what it held, and for Ceph to give up on an OSD.
const SILENCE_S: f64 = 15.0;
const NO_ROOT_S: f64 = 60.0;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Dying {
    /// 1% of the compute nodes stop, and close no socket. Through mounts they share the last mount, which stops
    Nodes,
    /// The busiest rank's holder is killed
    Holder,
    /// The busiest rank's holder stops, as if its machine were lost
    HolderMachine,
    /// Rank 0's holder stops, and no server can replace it for a minute
    Root,
    /// An OSD stops
    Osd,
}

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (options, layout) = (conductor.options, conductor.layout);
    let dies = |what| options.dying.contains(&what);
    let pools = start_load(conductor, (kestrel::CLIENTS, kestrel::RATE), dies(Dying::Nodes))?;

    let busiest = (dies(Dying::Holder) || dies(Dying::HolderMachine)).then_some(layout.busiest());
    let ranks: Vec<_> = busiest.into_iter().chain(dies(Dying::Root).then_some(0)).collect();
    let mut outage = Outage::begin(conductor, "losing machines, and", &ranks)?;
    if dies(Dying::Root) {
        conductor.kill_standbys()?;
        outage.set_stopped(0, true)?;
    }
    if dies(Dying::Nodes) {
        outage.silence_doomed_clients(conductor)?;
    }
    if dies(Dying::Osd) {
        let osd =
            conductor.pids_of("osd")?.pop().context("it needs OSDs on this machine: give --store rados")?;
        outage.stop_bystander(osd)?;
    }
    match busiest {
        Some(rank) if dies(Dying::Holder) => outage.kill(rank)?,
        Some(rank) => outage.set_stopped(rank, true)?,
        None => {}
    }
    if dies(Dying::Root) {
        conductor.wait(options.seconds(NO_ROOT_S))?;
        conductor.testbed.restart_missing()?;
    }
    if !ranks.is_empty() {
        outage.await_successors(conductor, |_, _| Ok(()))?;
    }
    conductor.wait(options.seconds(SILENCE_S) - outage.seconds())?;
    outage.end(conductor)?;
    pools.into_iter().try_for_each(|pool| conductor.audit(pool))
}

/// Takes the usual number of clients and their rate, and whether some are to fail. Returns once the load has been measured.
pub fn start_load(
    conductor: &mut Conductor,
    (clients, rate): (u32, u32),
    are_doomed: bool,
) -> Result<[PoolId; 2]> {
    let (options, layout) = (conductor.options, conductor.layout);
    ensure!(
        matches!(options.target, Target::Rankfs | Target::RankfsMount),
        "this scenario needs the target rankfs or rankfs-mount"
    );
    let (clients, per_directory) = (options.clients(clients), 10 * Commons::MEMBERS);
    let commons = Commons { directories: clients.div_ceil(per_directory), are_doomed };
    let pipeline = Pipeline::new(clients.saturating_sub(commons.clients()), layout, Placement::Skewed);
    let share = commons.clients() as f64 / (commons.clients() + pipeline.teams * Pipeline::TEAM) as f64;
    let rate = options.rate(rate);

    let sharers = conductor.start_workers(Workload::Commons(commons))?;
    let jobs = pipeline::start_at(conductor, pipeline, rate.map(|rate| rate * (1.0 - share)))?;
    conductor.begin(sharers, Stage::Load, rate.map(|rate| rate * share))?;
    conductor.record.offered_rate = rate;
    conductor.record.dead_clients = if commons.are_doomed { commons.directories } else { 0 };
    kestrel::warm_up(conductor)?;
    conductor.measure("steady", options.seconds(10.0))?;
    Ok([sharers, jobs])
}
