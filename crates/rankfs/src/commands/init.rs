//! `rankfs init`: makes the folder of a cluster of several machines.

use std::path::{self, Path, PathBuf};

use anyhow::{Result, ensure};
use rankfs_admin::output::say;
use rankfs_net::{Authority, ClusterConfig};
use rankfs_proto::{Identity, Role, control::MAP_OBJECT};
use rankfs_store::{Login, RadosStore, Store, StoreConfig, StoreError};

#[derive(clap::Args)]
pub struct Args {
    /// Where the monitors a, b, c and so on will listen
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT,...")]
    monitors: Vec<String>,
    /// Where each monitor serves the page and the metrics, to anyone who can reach it [default: nowhere]
    #[arg(long, value_name = "HOST:PORT")]
    web: Option<String>,
    /// How many ranks to start with
    #[arg(long, default_value_t = 1, value_name = "N")]
    ranks: u16,
    #[arg(long, default_value = "/etc/ceph/ceph.conf", value_name = "FILE")]
    ceph_conf: PathBuf,
    /// Has the key of --server-user
    #[arg(long, value_name = "FILE")]
    keyring: PathBuf,
    /// For journals and tables; nothing else may use it
    #[arg(long, default_value = "rankfs-metadata", value_name = "NAME")]
    metadata_pool: String,
    /// For file contents; nothing else may use it
    #[arg(long, default_value = "rankfs-data", value_name = "NAME")]
    data_pool: String,
    /// The Ceph user of monitors and servers, who may use both pools
    #[arg(long, default_value = "rankfs-server", value_name = "NAME")]
    server_user: String,
    // Off by default, since a silent OSD then stops jobs for 25 s in place of 2. It gains only that rankfs changes
    // nothing in Ceph. Turn it on if Ceph's other users must not be touched. See journal 235.
    /// Do not run `prepare-ceph`, which lowers some of Ceph's cluster-wide timers
    #[arg(long)]
    no_prepare_ceph: bool,
}

pub fn run(dir: &Path, args: Args) -> Result<()> {
    ensure!(!ClusterConfig::path(dir).exists(), "{} already holds a cluster", dir.display());
    let (ceph_conf, keyring) = (path::absolute(&args.ceph_conf)?, Some(path::absolute(&args.keyring)?));
    let server = Login {
        ceph_conf: ceph_conf.clone(),
        user: Some(args.server_user.clone()),
        keyring: keyring.clone(),
    };
    check_access(&args, &server)?;

    let config = ClusterConfig {
        version: ClusterConfig::VERSION,
        id: ClusterConfig::new_id(),
        monitors: args.monitors.iter().map(|it| it.trim().to_owned()).collect(),
        web: args.web,
        initial_ranks: args.ranks,
        store: StoreConfig::Rados {
            ceph_conf,
            user: Some(args.server_user),
            keyring,
            data_user: None,
            data_keyring: None,
            metadata_pool: args.metadata_pool,
            data_pool: args.data_pool,
        },
        tuning: Default::default(),
    };
    let authority = Authority::open_or_create(dir, &config.id)?;
    config.create(dir)?;
    authority.issue_first(&Identity::unrestricted(Role::Admin, Role::Admin.name()))?;
    if !args.no_prepare_ceph
        && let Err(error) = super::prepare_ceph::run(dir)
    {
        eprintln!(
            "rankfs: {error:#}\nrankfs: until `rankfs prepare-ceph` has run, a silent OSD stops jobs for about 25 s"
        );
    }
    say(format_args!(
        "{} is ready; keep it safe, and give each machine a `rankfs credential issue`",
        dir.display()
    ))
}

/// Finds a wrong capability now, rather than in a daemon's log or never.
fn check_access(args: &Args, server: &Login) -> Result<()> {
    for pool in [&args.metadata_pool, &args.data_pool] {
        let found = futures::executor::block_on(RadosStore::connect(server, pool)?.guard(MAP_OBJECT));
        ensure!(found.is_err(), "the pool {pool} already holds a file system: use that cluster's folder");
        ensure!(
            matches!(found, Err(StoreError::Missing)),
            "client.{} cannot use the pool {pool}: give it `allow rw pool={pool}`",
            args.server_user
        );
    }
    Ok(())
}
