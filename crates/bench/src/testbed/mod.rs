//! The servers under test. One that is started here is stopped when it is dropped.

mod cephfs;
mod mounts;
mod rankfs;

use std::path::Path;

use anyhow::{Result, bail, ensure};
use rankfs_admin::import::Archive;
use rankfs_proto::{RankId, control::RankCounters};
use rankfs_testbed::ceph::LocalCeph;

use self::{
    cephfs::CephFs,
    mounts::{Foreign, Mounts},
    rankfs::Rankfs,
};
use super::{
    layout::{Layout, Place},
    options::{Options, Target},
    session::Access,
};

const ONLY_RANKFS: &str = "only rankfs can run this scenario";

/// The cluster that a scenario needs.
#[derive(Clone, Copy)]
pub struct Shape {
    pub ranks: RankId,
    pub standbys: u16,
    pub racks: u16,
    /// Journals are not trimmed, except by servers from [`Testbed::start_cold_standbys`].
    pub hold_checkpoints: bool,
}

impl Shape {
    pub fn with_standbys(ranks: RankId) -> Shape {
        Shape { ranks, standbys: ranks, racks: 0, hold_checkpoints: false }
    }
}

#[derive(Clone, Default)]
pub struct RankState {
    /// Rises by one with each new holder.
    pub epoch: u64,
    pub active: bool,
    /// None unless the holder lives, on this machine.
    pub pid: Option<u32>,
    /// The holder's phases so far, in seconds.
    pub phases: Vec<(String, f64)>,
    /// All zero unless this is rankfs.
    pub counters: RankCounters,
}

pub struct Process {
    /// Such as "holder", "standby" or "osd".
    pub kind: &'static str,
    /// None if it is on another machine.
    pub pid: Option<u32>,
    /// Requests served since it started or last changed its role.
    pub requests: u64,
    /// Its replies to changes: the early ones, and the rest by their reason.
    pub replies: Vec<(&'static str, u64)>,
}

impl Process {
    pub fn local(kind: &'static str, pid: u32) -> Process {
        Process { kind, pid: Some(pid), requests: 0, replies: Vec::new() }
    }
}

#[derive(Clone, Copy)]
pub enum Machines {
    Holder(RankId),
    Witnesses(RankId),
    LeadingMonitor,
    /// These two count round and round. The OSDs are dealt out over the racks as the daemons are.
    Osd(usize),
    Rack(usize),
}

pub trait Testbed {
    fn access(&self) -> Access;

    /// What it is, for the report.
    fn describe(&self) -> String;

    /// Returns once each rank serves its subtree, none of which is empty.
    fn pin(&mut self, layout: Layout) -> Result<()>;

    /// Empty if the servers cannot be seen.
    fn ranks(&mut self) -> Result<Vec<RankState>>;

    fn processes(&mut self) -> Result<Vec<Process>>;

    /// How many clients the servers have evicted, dead ones included.
    fn evictions(&mut self) -> Result<u64>;

    /// Restarts the servers that were killed.
    fn restart_missing(&mut self) -> Result<()>;

    fn standbys_ready(&mut self) -> Result<bool>;

    /// Starts a planned move of the rank to a standby.
    fn hand_over(&mut self, rank: RankId) -> Result<()>;

    /// Those of their processes that run on this machine.
    fn pids(&mut self, _machines: Machines) -> Result<Vec<u32>> {
        bail!(ONLY_RANKFS)
    }

    /// Kills the OSDs that are among these processes, and starts them again.
    fn restart_osds(&mut self, _pids: &[u32]) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Whether nothing is left of an earlier fault. It may wait for the store to have all its copies.
    fn is_whole(&mut self) -> Result<bool> {
        bail!(ONLY_RANKFS)
    }

    fn start_cold_standbys(&mut self, _count: u16) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Returns the bytes that it takes in the store.
    fn import(&mut self, _top: &Place, _archive: Archive, _rank: RankId) -> Result<u64> {
        bail!("only rankfs can import files")
    }

    /// Leaves the directory on the rank that has it, for the balancer to move or split.
    fn unpin(&mut self, _dir: &Place) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Has each new directory in this one go to a rank that its name chooses.
    fn spread(&mut self, _dir: &Place) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Returns once the directory and all below it are pinned to the rank.
    fn move_to(&mut self, _dir: &Place, _rank: RankId) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Each pool's name, objects and bytes, by listing and reading it.
    fn pools(&mut self) -> Result<Vec<(&'static str, usize, u64)>> {
        bail!(ONLY_RANKFS)
    }

    fn set_balancer(&mut self, _on: bool) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Makes the name of this directory permanent, and of each one above it.
    fn seal_names(&mut self, _dir: &str) -> Result<()> {
        bail!(ONLY_RANKFS)
    }

    /// Mounts a sealed tree by itself, until the result is dropped. Its mount point is made in `scratch`.
    fn mount_sealed(&mut self, _tree: &Place, _scratch: &Path) -> Result<Mounts> {
        bail!(ONLY_RANKFS)
    }
}

/// Uses `cluster` if there is one, and otherwise starts a cluster in `scratch`.
pub fn start(
    options: &Options,
    shape: Shape,
    cluster: Option<&Path>,
    scratch: &Path,
) -> Result<Box<dyn Testbed>> {
    let mounts =
        if matches!(options.target, Target::RankfsMount | Target::CephFuse) { options.mounts } else { 0 };
    let is_rankfs = matches!(options.target, Target::Rankfs | Target::RankfsMount);
    ensure!(
        is_rankfs || cluster.is_none(),
        "--cluster names a rankfs cluster, but the target is {}",
        options.target
    );
    ensure!(
        !shape.hold_checkpoints || (is_rankfs && cluster.is_none()),
        "this scenario holds checkpoints back, so it must start a rankfs cluster of its own"
    );
    ensure!(
        !(options.seal && matches!(options.target, Target::RankfsMount)) || cluster.is_none(),
        "through mounts, --seal makes names permanent, which cannot be undone, so it must start a cluster of its own"
    );
    Ok(match (&options.target, cluster) {
        (Target::Posix(paths), _) => Box::new(Foreign(paths.clone())),
        (Target::Cephfs | Target::CephFuse, _) => {
            Box::new(CephFs::start(scratch, shape, options.tuned, mounts)?)
        }
        (_, Some(cluster)) => Box::new(Rankfs::join(cluster, scratch, shape, mounts)?),
        (_, None) => {
            let store = options.store.choice()?.unwrap_or_default();
            Box::new(Rankfs::start(scratch, shape, store, options.witnesses, mounts)?)
        }
    })
}

/// The object store's own daemons.
fn ceph_processes(ceph: &LocalCeph) -> impl Iterator<Item = Process> {
    ceph.pids().into_iter().filter_map(|pid| {
        match procfs::process::Process::new(pid.try_into().ok()?).ok()?.stat().ok()?.comm.as_str() {
            "ceph-osd" => Some(Process::local("osd", pid)),
            "ceph-mon" | "ceph-mgr" => Some(Process::local("monitor", pid)),
            _ => None,
        }
    })
}
