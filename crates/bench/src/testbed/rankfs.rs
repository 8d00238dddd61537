//! A rankfs cluster: one that is started for the run, or one that is running already.

use std::{
    env,
    path::{self, Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, ensure};
use futures::{FutureExt, StreamExt, stream};
use rankfs_admin::{
    Admin,
    import::{Archive, Source, import},
    subtree,
};
use rankfs_client::{Client, Options, Paths};
use rankfs_net::{ClusterConfig, Tuning};
use rankfs_proto::{
    Caller, RankId,
    control::{Action, ClusterStatus, Phase, Rack, RankInfo},
    ops::Change,
};
use rankfs_store::{SharedStore, StoreConfig};
use rankfs_testbed::{Launch, LocalCluster, Plan, StoreChoice, ceph::OSDS};
use tokio::runtime::Handle;

use super::{Machines, Process, RankState, Shape, Testbed, ceph_processes, mounts::Mounts};
use crate::{
    layout::{Layout, Place},
    session::Access,
};

/// Only for the holders that grow a long journal, which would otherwise search hundreds of runs for each row.
const HELD_MEMTABLE_BYTES: usize = 128 << 20;

const POOL_READS_AT_ONCE: usize = 8;

pub struct Rankfs {
    mounts: Mounts,
    dir: PathBuf,
    admin: Admin,
    /// None if the cluster was not made on this machine by `rankfs up`.
    local: Option<LocalCluster>,
}

impl Rankfs {
    pub fn start(
        scratch: &Path,
        shape: Shape,
        store: StoreChoice,
        witnesses: Option<usize>,
        mounts: u16,
    ) -> Result<Rankfs> {
        let dir = scratch.join("cluster");
        let held = Tuning {
            hold_checkpoints: Some(true),
            memtable_bytes: Some(HELD_MEMTABLE_BYTES),
            ..Tuning::default()
        };
        let tuning = Tuning { witnesses, ..if shape.hold_checkpoints { held } else { Tuning::default() } };
        let plan = Plan { ranks: shape.ranks, standbys: shape.standbys, racks: shape.racks, store, tuning };
        let local = wait(LocalCluster::start(&dir, plan, Launch::tied(env::current_exe()?)))?;
        Rankfs::new(dir, Some(local), scratch, mounts)
    }

    pub fn join(dir: &Path, scratch: &Path, shape: Shape, mounts: u16) -> Result<Rankfs> {
        let local = LocalCluster::open(dir, Launch::lasting()?).ok();
        let cluster = Rankfs::new(path::absolute(dir)?, local, scratch, mounts)?;
        let (has, needs) = (cluster.status()?.ranks.len(), usize::from(shape.ranks));
        ensure!(
            has >= needs,
            "the scenario uses {needs} ranks and the cluster has {has}: give --ranks {has}"
        );
        Ok(cluster)
    }

    fn new(dir: PathBuf, local: Option<LocalCluster>, scratch: &Path, mounts: u16) -> Result<Rankfs> {
        let admin = Admin::open(&dir)?;
        let mounts = Mounts::make(scratch, mounts, || mount_command(&dir, &[]))?;
        Ok(Rankfs { mounts, dir, admin, local })
    }

    fn status(&self) -> Result<ClusterStatus> {
        wait(self.admin.status())
    }

    fn as_admin<T>(&self, work: impl AsyncFnOnce(&Paths) -> Result<T>) -> Result<T> {
        wait(async {
            let options = Options { credential: "admin".to_owned(), ..Options::default() };
            let client = Client::connect(&self.dir, options).await?;
            let result = work(&client.paths(Caller::root())).await;
            client.close().await?;
            result
        })
    }

    /// A process id in the status means nothing here unless the node is one of this machine's.
    fn local_pid(&self, node: &str) -> Option<u32> {
        self.local.as_ref()?.pid(node)
    }

    fn state(&self, rank: &RankInfo) -> RankState {
        let phases = rank.status.iter().flat_map(|status| &status.phase_micros);

        RankState {
            epoch: rank.epoch,
            active: rank.phase == Some(Phase::Active),
            pid: rank.server.as_ref().and_then(|server| self.local_pid(server)),
            phases: phases.map(|(phase, micros)| (phase.to_string(), *micros as f64 / 1e6)).collect(),
            counters: rank.status.as_ref().map(|status| status.counters).unwrap_or_default(),
        }
    }
}

impl Testbed for Rankfs {
    fn access(&self) -> Access {
        self.mounts.access().unwrap_or(Access::Library { cluster: self.dir.clone() })
    }

    fn describe(&self) -> String {
        let client = if self.mounts.access().is_some() { "mounts" } else { "library" };
        let config = ClusterConfig::load(&self.dir).ok();
        let on_rados = config.is_some_and(|config| matches!(config.store, StoreConfig::Rados { .. }));
        format!("rankfs ({client}, {})", if on_rados { "RADOS" } else { "local store" })
    }

    fn pin(&mut self, layout: Layout) -> Result<()> {
        (0..layout.ranks).try_for_each(|rank| self.move_to(&layout.subtree(rank), rank))
    }

    fn move_to(&mut self, dir: &Place, rank: RankId) -> Result<()> {
        self.as_admin(async |paths| subtree::pin(paths, &dir.path, rank).await)
    }

    fn unpin(&mut self, dir: &Place) -> Result<()> {
        self.as_admin(async |paths| {
            let dir = subtree::directory(paths, dir.path.as_bytes()).await?;
            let dir = subtree::locate(paths.client(), dir).await?;
            let change = Change::Move { dir, to: dir.rank, pinned: false };
            Ok(paths.client().change(paths.caller(), change).await?.done()?.into_safe().await?)
        })
    }

    fn spread(&mut self, dir: &Place) -> Result<()> {
        self.as_admin(async |paths| subtree::spread(paths, &dir.path, true).await)
    }

    fn import(&mut self, top: &Place, archive: Archive, rank: RankId) -> Result<u64> {
        let (store, source) =
            (ClusterConfig::load(&self.dir)?.pools().open_metadata()?, Source::Generated(archive));
        let imported =
            self.as_admin(async |paths| import(paths, store, source, top.path.as_bytes(), Some(rank)).await);
        Ok(imported.with_context(|| format!("cannot import {top}"))?.stored_bytes)
    }

    fn pools(&mut self) -> Result<Vec<(&'static str, usize, u64)>> {
        let pools = ClusterConfig::load(&self.dir)?.pools();
        let measure = |(pool, store): (_, SharedStore)| {
            let names = wait(store.list(""))?;
            // An object that has gone since the listing takes no space.
            let sizes = stream::iter(&names)
                .map(|name| store.load(name).map(|it| it.map_or(0, |it| it.0.len() as u64)));
            let bytes =
                wait(sizes.buffer_unordered(POOL_READS_AT_ONCE).fold(0, async |sum, size| sum + size));
            Ok((pool, names.len(), bytes))
        };
        [("metadata", pools.open_metadata()?), ("data", pools.open_data()?)]
            .into_iter()
            .map(measure)
            .collect()
    }

    fn set_balancer(&mut self, on: bool) -> Result<()> {
        wait(self.admin.act(Action::Balancer { on }))
    }

    fn seal_names(&mut self, dir: &str) -> Result<()> {
        self.as_admin(async |paths| {
            for above in Path::new(dir).ancestors().collect::<Vec<_>>().into_iter().rev() {
                let above = subtree::directory(paths, above.as_os_str().as_encoded_bytes()).await?;
                paths.client().seal_name(paths.caller(), above).await?;
            }
            Ok(())
        })
    }

    fn mount_sealed(&mut self, tree: &Place, scratch: &Path) -> Result<Mounts> {
        Mounts::make(scratch, 1, || mount_command(&self.dir, &["--sealed", &tree.path]))
    }

    fn ranks(&mut self) -> Result<Vec<RankState>> {
        Ok(self.status()?.ranks.iter().map(|rank| self.state(rank)).collect())
    }

    fn processes(&mut self) -> Result<Vec<Process>> {
        let status = self.status()?;
        let holders = status.ranks.iter().map(|rank| {
            let RankState { pid, counters, .. } = self.state(rank);
            let mut replies = vec![("early", counters.early_replies_total)];
            replies.extend(counters.late_replies_total.by_reason());
            Process {
                kind: "holder",
                pid,
                requests: counters.queries_total + counters.changes_total,
                replies,
            }
        });
        let standbys = status.standbys.iter().map(|standby| ("standby", &standby.server));
        let monitors = status.monitors.iter().map(|monitor| ("monitor", &monitor.name));
        let others = standbys
            .chain(monitors)
            .filter_map(|(kind, node)| Some(Process::local(kind, self.local_pid(node)?)));
        let ceph = self.local.as_ref().and_then(LocalCluster::ceph);
        Ok(holders
            .chain(others)
            .chain(ceph.iter().flat_map(ceph_processes))
            .chain(self.mounts.processes())
            .collect())
    }

    fn evictions(&mut self) -> Result<u64> {
        Ok(self.ranks()?.iter().map(|rank| rank.counters.evictions_total).sum())
    }

    fn restart_missing(&mut self) -> Result<()> {
        self.local
            .iter()
            .try_for_each(|local| local.servers().iter().try_for_each(|name| local.start_node(name)))
    }

    fn standbys_ready(&mut self) -> Result<bool> {
        let status = self.status()?;
        let running =
            self.local.iter().flat_map(LocalCluster::servers).filter(|name| self.local_pid(name).is_some());
        let all_known = status.ranks.len() + status.standbys.len() >= running.count();
        let warm = status.standbys.iter().filter(|standby| standby.warm).count();
        Ok(all_known && warm >= status.standbys.len().min(status.ranks.len()))
    }

    fn hand_over(&mut self, rank: RankId) -> Result<()> {
        let epoch = self.status()?.ranks[usize::from(rank)].epoch;
        wait(self.admin.act(Action::HandOver { rank, epoch }))
    }

    fn pids(&mut self, machines: Machines) -> Result<Vec<u32>> {
        let (status, local) =
            (self.status()?, self.local.as_ref().context("the cluster is not on this machine")?);
        let rank = |rank: RankId| &status.ranks[usize::from(rank)];
        let rack = |number| Rack::dealt(number, local.racks());
        ensure!(!matches!(machines, Machines::Rack(_)) || local.racks() > 0, "the cluster has no racks");
        let nodes = local.nodes().into_iter().filter(|name| match machines {
            Machines::Holder(its) => rank(its).server.as_ref() == Some(name),
            Machines::Witnesses(its) => status.witnesses_of(rank(its)).contains(&name.as_str()),
            Machines::LeadingMonitor => status.monitors.iter().any(|it| it.leader && it.name == *name),
            Machines::Osd(_) => false,
            Machines::Rack(number) => local.rack_of(name) == rack(number),
        });
        let osds = (0..OSDS).filter(|&id| match machines {
            Machines::Osd(number) => number % OSDS as usize == id as usize,
            Machines::Rack(number) => rack(id as usize) == rack(number),
            _ => false,
        });
        let osds = osds.filter_map(|id| local.ceph()?.osd_pid(id));
        let is_in_rack = |index| matches!(machines, Machines::Rack(number) if rack(index) == rack(number));
        let cephs_monitors = (0..).map_while(|index| Some((index, local.ceph()?.monitor_pid(index)?)));
        let cephs_monitors = cephs_monitors.filter_map(|(index, pid)| is_in_rack(index).then_some(pid));
        Ok(nodes.filter_map(|name| local.pid(&name)).chain(osds).chain(cephs_monitors).collect())
    }

    fn restart_osds(&mut self, pids: &[u32]) -> Result<()> {
        let Some(ceph) = self.local.as_ref().and_then(LocalCluster::ceph) else { return Ok(()) };
        let mut osds = (0..OSDS).filter(|&id| ceph.osd_pid(id).is_some_and(|pid| pids.contains(&pid)));
        osds.try_for_each(|id| ceph.kill_osd(id).and_then(|()| ceph.start_osd(id)))
    }

    fn is_whole(&mut self) -> Result<bool> {
        if let Some(ceph) = self.local.as_ref().and_then(LocalCluster::ceph) {
            ceph.wait_until_clean()?;
            if !ceph.has_full_quorum()? {
                return Ok(false);
            }
        }
        let status = self.status()?;
        let has_monitors = status.monitors.iter().all(|monitor| monitor.pid.is_some());
        Ok(status.is_serving() && has_monitors && self.standbys_ready()?)
    }

    fn start_cold_standbys(&mut self, count: u16) -> Result<()> {
        let local = self.local.as_ref().context("the cluster is not on this machine")?;
        let mut config = local.config()?;
        config.tuning = Tuning { witnesses: config.tuning.witnesses, ..Tuning::default() };
        config.save(&self.dir)?;
        (0..count).try_for_each(|_| local.add_server().map(drop))
    }
}

fn mount_command(cluster: &Path, options: &[&str]) -> Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.arg("--cluster").arg(cluster).arg("mount").args(options);
    Ok(command)
}

fn wait<T>(work: impl Future<Output = T>) -> T {
    Handle::current().block_on(work)
}
