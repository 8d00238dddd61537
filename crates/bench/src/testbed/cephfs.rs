//! CephFS, on a Ceph cluster like the one that rankfs gets from `--store rados`.

use std::{
    path::Path,
    process::Command,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use rankfs_proto::RankId;
use rankfs_testbed::{
    TiedCeph,
    ceph::{self, LocalCeph, MetadataServer},
};

use super::{Process, RankState, Shape, Testbed, ceph_processes, mounts::Mounts};
use crate::{
    layout::{Layout, Place},
    session::{Access, libcephfs::CephMount},
};

/// For a minute after it starts, a monitor replaces no server, which would be unfair to a new cluster.
const AS_IF_OLD: &str = "mds_beacon_mon_down_grace = 0";
const TUNED_TIMERS: &str = "mds_beacon_grace = 3\nmds_beacon_interval = 1";
const PIN_PATIENCE: Duration = Duration::from_secs(120);

pub struct CephFs {
    mounts: Mounts,
    cephfs: ceph::CephFs,
    ceph: TiedCeph,
    tuned: bool,
    holders: Vec<Holder>,
}

/// Ceph's map has no history, so holders are counted and their phases timed as they are seen.
#[derive(Clone, Default)]
struct Holder {
    gid: u64,
    epoch: u64,
    phases: Vec<(String, Instant)>,
}

impl Holder {
    fn observe(&mut self, server: &MetadataServer) {
        if self.gid != server.gid {
            *self = Holder { gid: server.gid, epoch: self.epoch + 1, phases: Vec::new() };
        }
        if self.phases.last().is_none_or(|(phase, _)| *phase != server.state) {
            self.phases.push((server.state.clone(), Instant::now()));
        }
    }

    fn state(&self, server: Option<&MetadataServer>) -> RankState {
        let duration =
            |pair: &[(String, Instant)]| (pair[0].0.clone(), (pair[1].1 - pair[0].1).as_secs_f64());
        RankState {
            epoch: self.epoch,
            active: server.is_some_and(|server| server.state == "active"),
            pid: server.and_then(|server| server.pid),
            phases: self.phases.windows(2).map(duration).collect(),
            counters: Default::default(),
        }
    }
}

impl CephFs {
    pub fn start(scratch: &Path, shape: Shape, tuned: bool, mounts: u16) -> Result<CephFs> {
        let ceph = TiedCeph(LocalCeph::new(scratch.join("ceph")));
        let extra_conf = format!("{AS_IF_OLD}\n{}", if tuned { TUNED_TIMERS } else { "" });
        ceph.0.start(&ceph::Options { extra_conf, ..Default::default() })?;
        let cephfs = ceph.0.start_cephfs(shape.ranks.into(), shape.standbys.into())?;
        cephfs.set("allow_standby_replay", &tuned.to_string())?;
        let mounts = Mounts::make(scratch, mounts, || {
            let mut command = Command::new("ceph-fuse");
            command.arg("--conf").arg(ceph.0.conf_path());
            Ok(command)
        })?;
        Ok(CephFs { mounts, cephfs, ceph, tuned, holders: vec![Holder::default(); shape.ranks.into()] })
    }

    fn serves(&self, dir: &Place, rank: RankId) -> Result<bool> {
        let servers = self.cephfs.servers()?;
        let holder =
            servers.iter().find(|server| server.rank == Some(rank.into())).context("a rank has no holder")?;
        let subtrees = self.cephfs.ask(holder, "get subtrees")?;
        let mut subtrees = subtrees.as_array().into_iter().flatten();
        Ok(subtrees.any(|subtree| subtree["dir"]["path"] == dir.path && subtree["is_auth"] == true))
    }
}

impl Testbed for CephFs {
    fn access(&self) -> Access {
        self.mounts.access().unwrap_or(Access::Libcephfs { conf: self.ceph.0.conf_path() })
    }

    fn describe(&self) -> String {
        let client = if self.mounts.access().is_some() { "ceph-fuse" } else { "libcephfs" };
        format!("CephFS ({client}, {} timers)", if self.tuned { "tuned" } else { "default" })
    }

    fn pin(&mut self, layout: Layout) -> Result<()> {
        let client = CephMount::new(&self.ceph.0.conf_path())?;
        for rank in 0..layout.ranks {
            client.set_xattr(&layout.subtree(rank).path, c"ceph.dir.pin", &rank.to_string())?;
        }
        client.unmount();
        let began = Instant::now();
        for rank in 1..layout.ranks {
            while !self.serves(&layout.subtree(rank), rank)? {
                ensure!(began.elapsed() < PIN_PATIENCE, "CephFS did not move a subtree to rank {rank}");
                thread::sleep(Duration::from_millis(100));
            }
        }
        Ok(())
    }

    fn ranks(&mut self) -> Result<Vec<RankState>> {
        let servers = self.cephfs.servers()?;
        let state = |(rank, holder): (u32, &mut Holder)| {
            let server = servers.iter().find(|server| server.rank == Some(rank));
            server.into_iter().for_each(|server| holder.observe(server));
            holder.state(server)
        };
        Ok((0..).zip(&mut self.holders).map(state).collect())
    }

    fn processes(&mut self) -> Result<Vec<Process>> {
        let mut processes: Vec<_> = ceph_processes(&self.ceph.0).chain(self.mounts.processes()).collect();
        for server in self.cephfs.servers()? {
            let Some(pid) = server.pid else { continue };
            processes.push(match server.rank {
                None => Process::local("standby", pid),
                Some(_) => {
                    let counters = self.cephfs.ask(&server, "perf dump")?;
                    let requests = counters["mds"]["request"].as_u64().unwrap_or(0);
                    Process { requests, ..Process::local("holder", pid) }
                }
            });
        }
        Ok(processes)
    }

    fn evictions(&mut self) -> Result<u64> {
        Ok(self.cephfs.evictions()? as u64)
    }

    fn restart_missing(&mut self) -> Result<()> {
        self.cephfs.start_missing()
    }

    fn standbys_ready(&mut self) -> Result<bool> {
        self.cephfs.is_complete()
    }

    fn hand_over(&mut self, rank: RankId) -> Result<()> {
        self.cephfs.fail(rank.into())
    }
}
