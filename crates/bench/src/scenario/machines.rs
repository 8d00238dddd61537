//! Each kind of machine falls silent in turn, and then each rack, again and again under the load of `deaths`.
//!
//! Processes are stopped, since a machine that dies closes no socket. They stay so until every call that they delayed has
//! been answered. Every call of every client counts, except those of the nodes that are among the victims.

use anyhow::Result;
use clap::ValueEnum;
use rankfs_proto::RankId;

use super::deaths;
use crate::{
    conductor::{Conductor, Outage},
    testbed::Machines,
};

pub const RACKS: u16 = 3;
/// Each client makes as many requests as one of `kestrel`'s.
const CLIENTS_AND_RATE: (u32, u32) = (600, 12_500);
const ROUNDS: u32 = 20;
/// At least. By then the neighbours of a silent node have met what it held.
const SILENCE_S: f64 = 4.0;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Silenced {
    /// 1% of the compute nodes. Through mounts they share the last mount
    Nodes,
    /// Each rank's holder in turn
    Holder,
    /// Both of those at once
    HolderAndNodes,
    /// Each rank's witness, which is its standby
    Witness,
    /// The leading monitor
    Monitor,
    /// Each OSD, if the store has any
    Osd,
    /// Each rack, with its holders, witnesses, monitor, OSD and monitor of Ceph's, and those nodes
    Rack,
}

pub fn run(conductor: &mut Conductor) -> Result<()> {
    let options = conductor.options;
    let pools = deaths::start_load(conductor, CLIENTS_AND_RATE, true)?;
    // They come back each time, so they must not be evicted, and are audited too.
    conductor.record.dead_clients = 0;
    let nodes = conductor.set_doomed_clients_apart()?;
    for &kind in if options.silence.is_empty() { Silenced::value_variants() } else { &options.silence } {
        let name = kind.to_possible_value().expect("none is hidden").get_name().replace('-', "_");
        let mut waits = Vec::new();
        for round in 0..options.faults(ROUNDS) {
            waits.extend(silence(conductor, kind, round, &nodes)?);
        }
        waits.sort_by(f64::total_cmp);
        if let Some(&worst) = waits.last() {
            conductor.note(&format!("{name}_median_wait_s"), waits[waits.len() / 2]);
            conductor.note(&format!("{name}_worst_wait_s"), worst);
        }
    }
    conductor.take_doomed_clients_back();
    pools.into_iter().try_for_each(|pool| conductor.audit(pool))
}

/// Returns the longest wait of a live job, in seconds, unless the cluster has no such machine.
fn silence(conductor: &mut Conductor, kind: Silenced, round: usize, nodes: &[u32]) -> Result<Option<f64>> {
    conductor.wait_until("the cluster is whole again", |conductor| conductor.testbed.is_whole())?;
    let rank = conductor.layout.by_traffic(round);
    let mut pids = match kind {
        Silenced::Nodes => Vec::new(),
        Silenced::Holder | Silenced::HolderAndNodes => conductor.testbed.pids(Machines::Holder(rank))?,
        Silenced::Witness => conductor.testbed.pids(Machines::Witnesses(rank))?,
        Silenced::Monitor => conductor.testbed.pids(Machines::LeadingMonitor)?,
        Silenced::Osd => conductor.testbed.pids(Machines::Osd(round))?,
        Silenced::Rack => conductor.testbed.pids(Machines::Rack(round))?,
    };
    if matches!(kind, Silenced::Nodes | Silenced::HolderAndNodes | Silenced::Rack) {
        pids.extend(nodes);
    }
    if pids.is_empty() {
        return Ok(None);
    }
    let states = (0..).zip(conductor.testbed.ranks()?);
    let hit = states.filter(|(_, state)| state.pid.is_some_and(|pid| pids.contains(&pid)));
    let ranks: Vec<RankId> = hit.map(|(rank, _)| rank).collect();

    let mut outage = Outage::begin(conductor, &format!("stopping {} processes, and", pids.len()), &ranks)?;
    pids.iter().try_for_each(|&pid| outage.stop_bystander(pid))?;
    outage.await_successors(conductor, |_, _| Ok(()))?;
    conductor.wait(conductor.options.seconds(SILENCE_S) - outage.seconds())?;
    outage.end(conductor)?;
    // As its machine would. The monitors leave a process to Ceph that keeps being marked down.
    conductor.testbed.restart_osds(&pids)?;
    Ok(conductor.record.takeovers.last().map(|takeover| takeover.stall_s))
}
