//! A whole cluster on this machine, one process per node. `rankfs up`, the tests and the benchmarks
//! all use it. Its state is in its folder:
//!
//! | | |
//! |---|---|
//! | `rankfs.toml`, `credentials/` | What any cluster has |
//! | `local.toml` | The servers' addresses, and the mounts |
//! | `run/`, `logs/` | A process id and a log for each node |
//! | `store/` or `ceph/` | The data |

mod create;
mod layout;
mod mounts;
mod node;
mod plan;

use std::{
    fs,
    net::SocketAddr,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use parking_lot::Mutex;
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    RankId,
    control::{ClusterStatus, Phase},
};
use rankfs_store::{ceph::LocalCeph, free_port};
use rustix::fs::{FlockOperation, flock};
pub use rustix::process::Signal;
use tokio::{select, time::sleep};

use self::{layout::Layout, node::Node};
pub use self::{
    node::send_signal,
    plan::{Launch, Place, Plan, StoreArgs, StoreChoice},
};
use crate::admin::Admin;

const MONITORS: [&str; 3] = ["a", "b", "c"];
const PATIENCE: Duration = Duration::from_secs(120);

pub struct LocalCluster {
    dir: PathBuf,
    /// Changes apply to the nodes that start afterwards.
    pub launch: Launch,
    layout: Mutex<Layout>,
    admin: Admin,
}

impl LocalCluster {
    /// Makes a new cluster in `dir`, starts it, and returns once it serves.
    pub async fn start(dir: &Path, plan: Plan, launch: Launch) -> Result<LocalCluster> {
        let cluster = LocalCluster::create(dir, plan, launch).await?;
        cluster.start_missing().await?;
        cluster.wait_until_serving().await?;
        Ok(cluster)
    }

    /// A cluster that was made before, running or not. Call it inside a tokio runtime.
    pub fn open(dir: &Path, launch: Launch) -> Result<LocalCluster> {
        let dir = path::absolute(dir)?;
        Ok(LocalCluster { admin: Admin::open(&dir)?, layout: Mutex::new(Layout::load(&dir)?), launch, dir })
    }

    /// Keeps other commands from starting the same nodes, until the file is dropped.
    pub fn lock(dir: &Path) -> Result<fs::File> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let file = fs::File::open(dir)?;
        flock(&file, FlockOperation::LockExclusive)?;
        Ok(file)
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// As it is in the file now. A node reads the file when it starts.
    pub fn config(&self) -> Result<ClusterConfig> {
        Ok(ClusterConfig::load(&self.dir)?)
    }

    pub fn admin(&self) -> &Admin {
        &self.admin
    }

    /// The Ceph cluster that starts and stops with this one, if it has its own.
    pub fn ceph(&self) -> Option<LocalCeph> {
        self.layout.lock().own_ceph.then(|| own_ceph(&self.dir))
    }

    pub fn monitors(&self) -> Vec<String> {
        MONITORS.map(str::to_owned).into()
    }

    pub fn servers(&self) -> Vec<String> {
        (0..self.layout.lock().servers.len()).map(server_name).collect()
    }

    /// The names of all monitors and servers, running or not.
    pub fn nodes(&self) -> Vec<String> {
        node_names(self.layout.lock().servers.len()).collect()
    }

    /// None if the node is down.
    pub fn pid(&self, name: &str) -> Option<u32> {
        self.node(name).pid()
    }

    pub fn log(&self, name: &str) -> PathBuf {
        self.node(name).log()
    }

    fn node<'a>(&'a self, name: &'a str) -> Node<'a> {
        Node { dir: &self.dir, name }
    }
}

/// Starting and stopping.
impl LocalCluster {
    /// Starts the store, if it is the cluster's own, and every node that is down. It does not wait for
    /// the nodes.
    pub async fn start_missing(&self) -> Result<()> {
        if let Some(ceph) = self.ceph() {
            start_ceph(ceph).await?;
        }
        self.nodes().iter().try_for_each(|name| self.start_node(name))
    }

    /// Does nothing if the node is running.
    pub fn start_node(&self, name: &str) -> Result<()> {
        let node = self.node(name);
        if node.pid().is_some() {
            return Ok(());
        }
        if MONITORS.contains(&name) {
            return node.start(&self.launch, &["mon", "--name", name]);
        }
        let index = self.servers().iter().position(|server| server == name);
        let address =
            self.layout.lock().servers[index.with_context(|| format!("no node is named {name}"))?].clone();
        node.start(&self.launch, &["server", "--name", name, "--listen", &address])
    }

    /// Starts one more standby, and returns its name.
    pub fn add_server(&self) -> Result<String> {
        let mut layout = self.layout.lock();
        let name = server_name(layout.servers.len());
        layout.servers.push(free_address(&self.launch, &name)?);
        layout.save(&self.dir)?;
        drop(layout);
        self.start_node(&name)?;
        Ok(name)
    }

    /// Does nothing if the node is down.
    pub fn signal(&self, name: &str, signal: Signal) {
        self.node(name).signal(signal);
    }

    /// `kill -9`. Returns once the process is gone.
    pub async fn kill(&self, name: &str) {
        self.signal(name, Signal::KILL);
        self.node(name).exited().await;
    }

    /// Asks the node to exit, and returns once it has. A holder hands its rank over first.
    pub async fn terminate(&self, name: &str) {
        self.signal(name, Signal::TERM);
        self.node(name).exited().await;
    }

    pub fn pause(&self, name: &str) {
        self.signal(name, Signal::STOP);
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    pub async fn restart(&self, name: &str) -> Result<()> {
        self.kill(name).await;
        self.start_node(name)
    }

    /// Kills every monitor and server at once.
    pub async fn kill_all(&self) {
        join_all(self.nodes().iter().map(|name| self.kill(name))).await;
    }

    /// Unmounts, and stops everything. The nodes are simply killed, since they keep nothing that the store lacks.
    pub async fn stop(&self) -> Result<()> {
        self.unmount_all().await?;
        self.kill_all().await;
        Ok(self.ceph().map_or(Ok(()), |ceph| ceph.stop())?)
    }
}

/// Watching.
impl LocalCluster {
    pub async fn status(&self) -> Result<ClusterStatus> {
        self.admin.status().await
    }

    /// Polls the status until `check` finds something in it, for two minutes at most.
    pub async fn wait_for<T>(&self, mut check: impl FnMut(&ClusterStatus) -> Option<T>) -> Result<T> {
        self.admin.wait_for(PATIENCE, |status| Ok(check(status))).await
    }

    /// Waits until a running server has the rank active, and returns its name.
    pub async fn holder(&self, rank: RankId) -> Result<String> {
        self.wait_for(|status| {
            let rank = status.ranks.get(usize::from(rank))?;
            let active = rank.phase == Some(Phase::Active) && rank.pid.is_some();
            rank.server.clone().filter(|name| active && self.pid(name) == rank.pid)
        })
        .await
    }

    /// Waits until the monitors know every node and every rank is active. It fails if a node is down.
    pub async fn wait_until_serving(&self) -> Result<ClusterStatus> {
        let serving = self.admin.wait_for(PATIENCE, |status| {
            if let Some((rank, damage)) =
                status.ranks.iter().find_map(|rank| Some((rank.rank, rank.damage.as_ref()?)))
            {
                bail!("rank {rank} is damaged: {damage}");
            }
            Ok((status.is_serving() && self.are_all_known(status)).then(|| status.clone()))
        });
        self.unless_a_node_exits(serving).await
    }

    /// Gives up on `work`, with the node's last words, as soon as any node is down.
    pub async fn unless_a_node_exits<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let exited = async {
            loop {
                match self.nodes().into_iter().find(|name| self.pid(name).is_none()) {
                    Some(name) => return name,
                    None => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        select! {
            result = work => result,
            name = exited => Err(self.node(&name).obituary()),
        }
    }

    fn are_all_known(&self, status: &ClusterStatus) -> bool {
        let holders = status.ranks.iter().map(|rank| rank.pid);
        let standbys = status.standbys.iter().map(|standby| Some(standby.pid));
        let known: Vec<_> =
            holders.chain(standbys).chain(status.monitors.iter().map(|monitor| monitor.pid)).collect();
        status.monitors.iter().any(|monitor| monitor.leader)
            && self.nodes().iter().all(|name| self.pid(name).is_some_and(|pid| known.contains(&Some(pid))))
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if self.launch.tied {
            self.abandon_mounts();
            self.nodes().iter().for_each(|name| self.signal(name, Signal::KILL));
            let _ = self.ceph().map(|ceph| ceph.stop());
        }
    }
}

/// A Ceph cluster that stops when this is dropped.
pub struct TiedCeph(pub LocalCeph);

impl Drop for TiedCeph {
    fn drop(&mut self) {
        _ = self.0.stop();
    }
}

/// What the monitors and servers of a new cluster will be called.
pub fn node_names(servers: usize) -> impl Iterator<Item = String> {
    MONITORS.map(str::to_owned).into_iter().chain((0..servers).map(server_name))
}

fn free_address(launch: &Launch, node: &str) -> Result<String> {
    Ok(SocketAddr::new(launch.place(node).host, free_port()?).to_string())
}

fn own_ceph(dir: &Path) -> LocalCeph {
    LocalCeph::new(dir.join("ceph"))
}

async fn start_ceph(ceph: LocalCeph) -> Result<()> {
    Ok(tokio::task::spawn_blocking(move || ceph.start(&Default::default())).await??)
}

fn server_name(index: usize) -> String {
    format!("s{index}")
}
