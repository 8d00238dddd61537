//! The same skewed jobs twice: pinned by hand, and then all on one rank for the balancer to spread.

use anyhow::{Result, ensure};
use rankfs_proto::RankId;

use super::pipeline;
use crate::{
    conductor::{Conductor, PoolId},
    layout::{Layout, MAX_RANKS},
    workload::{Pipeline, Placement},
};

const PROJECTS_PER_RANK: RankId = 4;
const WINDOWS: usize = 18;

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let (layout, window_s) = (conductor.layout, conductor.options.seconds(10.0));
    let projects = layout.ranks * PROJECTS_PER_RANK;
    ensure!(projects <= MAX_RANKS, "this scenario takes {} ranks at most", MAX_RANKS / PROJECTS_PER_RANK);

    let jobs = start(conductor, Layout { ranks: projects, letter: 'p', ..layout }, &by_hand(layout.ranks))?;
    conductor.wait(window_s)?;
    conductor.measure("pinned", 2.0 * window_s)?;
    conductor.audit(jobs)?;

    let jobs = start(conductor, Layout { ranks: projects, letter: 'u', ..layout }, &[])?;
    conductor.measure("one_rank", window_s)?;
    conductor.testbed.set_balancer(true)?;
    watch(conductor, "", WINDOWS, window_s)?;
    conductor.audit(jobs)
}

/// Measures so many windows, and notes how many directories move in each.
pub fn watch(conductor: &mut Conductor, prefix: &str, windows: usize, window_s: f64) -> Result<()> {
    let mut moved = directories_moved(conductor)?;
    for window in 1..=windows {
        let name = format!("{prefix}by_{:03.0}_s", window as f64 * window_s);
        conductor.measure(&name, window_s)?;
        let before = std::mem::replace(&mut moved, directories_moved(conductor)?);
        if conductor.leads() {
            conductor.note(&format!("directories_moved_{name}"), moved.saturating_sub(before) as f64);
        }
    }
    Ok(())
}

/// The rank of each project, busiest first: always the one that has least so far.
fn by_hand(ranks: RankId) -> Vec<RankId> {
    let mut loads = vec![0.0; ranks.into()];
    let place = |project: RankId| {
        let (rank, load) =
            (0..).zip(&mut loads).min_by(|a, b| f64::total_cmp(a.1, b.1)).expect("it has a rank");
        *load += 1.0 / f64::from(project + 1);
        rank
    };
    (0..ranks * PROJECTS_PER_RANK).map(place).collect()
}

/// Runs jobs in `projects`, with the balancer off. Those that `pins` leaves out stay on rank 0.
fn start(conductor: &mut Conductor, projects: Layout, pins: &[RankId]) -> Result<PoolId> {
    conductor.lead(|conductor| {
        conductor.testbed.set_balancer(false)?;
        (0..projects.ranks).try_for_each(|project| conductor.mkdir(&projects.subtree(project)))?;
        pins.iter().enumerate().try_for_each(|(place, &rank)| {
            conductor.testbed.move_to(&projects.subtree(projects.by_traffic(place)), rank)
        })
    })?;
    let layout = std::mem::replace(&mut conductor.layout, projects);
    let pipeline = Pipeline::new(conductor.options.clients(1024), projects, Placement::Skewed);
    let jobs = pipeline::start(conductor, pipeline, 0);
    conductor.layout = layout;
    jobs
}

fn directories_moved(conductor: &mut Conductor) -> Result<u64> {
    Ok(conductor.testbed.ranks()?.iter().map(|rank| rank.counters.directories_exported_total).sum())
}
