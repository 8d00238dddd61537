//! A whole cluster on this machine, one process per node. `rankfs up`, the tests and the benchmarks
//! all use it. Its state is in its folder:
//!
//! | | |
//! |---|---|
//! | `rankfs.toml`, `credentials/` | What any cluster has |
//! | `local.toml` | The servers' addresses, and the mounts |
//! | `run/`, `logs/` | A process id and a log for each node |
//! | `store/` or `ceph/` | The data |

pub mod ceph;
mod control;
mod create;
mod layout;
mod mounts;
mod node;
mod plan;
mod ports;
mod watch;

use std::{
    fs,
    net::{SocketAddr, UdpSocket},
    path::{self, Path, PathBuf},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rankfs_net::ClusterConfig;
use rankfs_proto::control::Rack;
use rustix::fs::{FlockOperation, flock};
pub use rustix::process::Signal;

use self::{ceph::LocalCeph, layout::Layout, node::Node};
pub use self::{
    node::send_signal,
    plan::{Launch, Place, Plan, StoreArgs, StoreChoice},
    ports::free_port,
};
use rankfs_admin::Admin;

const MONITORS: [&str; 3] = ["a", "b", "c"];

pub struct LocalCluster {
    dir: PathBuf,
    /// Changes apply to the nodes that start afterwards.
    pub launch: Launch,
    layout: Mutex<Layout>,
    admin: Admin,
    /// So that no other cluster takes the port of a node while that is down.
    claims: Mutex<Vec<UdpSocket>>,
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
        let (admin, layout, config) = (Admin::open(&dir)?, Layout::load(&dir)?, ClusterConfig::load(&dir)?);
        let addresses = layout.servers.iter().chain(&config.monitors).chain(&config.web);
        let claims = Mutex::new(addresses.filter_map(|address| ports::claim(address)).collect());
        Ok(LocalCluster { admin, layout: Mutex::new(layout), claims, launch, dir })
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

    pub fn racks(&self) -> u16 {
        self.layout.lock().racks
    }

    pub fn rack_of(&self, name: &str) -> Option<Rack> {
        let place = |names: Vec<String>| names.iter().position(|it| it == name);
        Rack::dealt(place(self.monitors()).or_else(|| place(self.servers()))?, self.racks())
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

async fn start_ceph(ceph: LocalCeph, options: ceph::Options) -> Result<()> {
    tokio::task::spawn_blocking(move || ceph.start(&options)).await?
}

fn server_name(index: usize) -> String {
    format!("s{index}")
}
