//! What a new cluster is to be like, and how its processes are to be run.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr},
    path::{self, PathBuf},
};

use anyhow::{Result, bail};
use rankfs_net::Tuning;
use rankfs_store::StoreConfig;

#[derive(Clone, Debug)]
pub struct Plan {
    pub ranks: u16,
    pub standbys: u16,
    /// The monitors are dealt out over so many, and so are the servers. With 0 they have no rack.
    pub racks: u16,
    pub store: StoreChoice,
    pub tuning: Tuning,
}

impl Default for Plan {
    fn default() -> Plan {
        Plan { ranks: 1, standbys: 2, racks: 0, store: StoreChoice::Folder, tuning: Tuning::default() }
    }
}

#[derive(Clone, Debug, Default)]
pub enum StoreChoice {
    /// `store` in the cluster's folder.
    #[default]
    Folder,
    /// RADOS, on a Ceph cluster in `ceph` in the cluster's folder, which starts and stops with it.
    OwnCeph {
        erasure_coded: bool,
    },
    Given(StoreConfig),
}

/// The options with which any command that starts a cluster chooses its store.
#[derive(clap::Args, Clone, Debug)]
pub struct StoreArgs {
    /// Where a new cluster keeps its data [default: local]
    #[arg(long)]
    store: Option<StoreKind>,
    /// Use this Ceph cluster, instead of starting one
    #[arg(long, value_name = "FILE", requires = "pool")]
    ceph_conf: Option<PathBuf>,
    /// An existing pool of that Ceph cluster, which nothing else uses
    #[arg(long, value_name = "NAME", requires = "ceph_conf")]
    pool: Option<String>,
}

#[derive(clap::ValueEnum, Clone, Copy, Debug)]
enum StoreKind {
    /// A folder on this machine, with one copy
    Local,
    /// Ceph's object store
    Rados,
    /// The same, with an erasure-coded data pool
    RadosEc,
}

impl StoreArgs {
    /// None if no option was given.
    pub fn choice(&self) -> Result<Option<StoreChoice>> {
        Ok(match (self.store, self.ceph_conf.as_ref().zip(self.pool.as_ref())) {
            (None, None) => None,
            (Some(StoreKind::Local), None) => Some(StoreChoice::Folder),
            (Some(StoreKind::Rados), None) => Some(StoreChoice::OwnCeph { erasure_coded: false }),
            (Some(StoreKind::RadosEc), None) => Some(StoreChoice::OwnCeph { erasure_coded: true }),
            (Some(StoreKind::Local | StoreKind::RadosEc), Some(_)) => {
                bail!("--ceph-conf and --pool go with --store rados")
            }
            (_, Some((file, pool))) => {
                Some(StoreChoice::Given(StoreConfig::rados(path::absolute(file)?, pool)))
            }
        })
    }
}

#[derive(Clone, Debug)]
pub struct Launch {
    /// The `rankfs` program.
    pub binary: PathBuf,
    pub environment: Vec<(String, String)>,
    /// By node name: monitors are `a`, `b` and `c`, and servers `s0`, `s1` and so on.
    pub places: BTreeMap<String, Place>,
    /// The cluster stops when its `LocalCluster` is dropped, and its nodes exit if this process dies.
    pub tied: bool,
}

/// Where one node runs.
#[derive(Clone, Debug)]
pub struct Place {
    /// Counts only when the node is first made.
    pub host: IpAddr,
    /// Words before the program's name, such as `ip netns exec red` or `taskset -c 0,1`. The command
    /// must replace itself with the program.
    pub prefix: Vec<String>,
}

impl Default for Place {
    fn default() -> Place {
        Place { host: Ipv4Addr::LOCALHOST.into(), prefix: Vec::new() }
    }
}

impl Launch {
    /// For tests and benchmarks.
    pub fn tied(binary: impl Into<PathBuf>) -> Launch {
        Launch { binary: binary.into(), environment: Vec::new(), places: BTreeMap::new(), tied: true }
    }

    /// Runs this very program, and leaves it running.
    pub fn lasting() -> Result<Launch> {
        Ok(Launch { tied: false, ..Launch::tied(std::env::current_exe()?) })
    }

    pub(super) fn place(&self, name: &str) -> Place {
        self.places.get(name).cloned().unwrap_or_default()
    }
}
