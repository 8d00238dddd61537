//! `rankfs up`: starts or completes a cluster on this machine.

use std::{
    convert::Infallible,
    future,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use rankfs_admin::{
    output::say,
    status::report::{self, Report},
};
use rankfs_net::ClusterConfig;
use rankfs_proto::control::{Action, ClusterStatus, Service};
use rankfs_store::StoreConfig;
use rankfs_testbed::{Launch, LocalCluster, Plan, StoreArgs, StoreChoice};

const EXPLAIN_AFTER: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// How many ranks share the namespace [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    ranks: Option<u16>,
    /// How many servers wait to take a rank over [default: 2]
    #[arg(long, value_name = "M", value_parser = clap::value_parser!(u16).range(0..=256))]
    standbys: Option<u16>,
    /// Deal a new cluster's monitors and servers out over this many racks, named r0, r1 and so on
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    racks: Option<u16>,
    /// Mount the file system on this directory
    #[arg(long, value_name = "PATH")]
    mount: Option<PathBuf>,
    #[command(flatten)]
    store: StoreArgs,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let store = args.store.choice()?;
    let _only_one = LocalCluster::lock(dir)?;
    let exists = ClusterConfig::path(dir).exists();
    let cluster = if exists {
        let cluster = LocalCluster::open(dir, Launch::lasting()?)?;
        check_store(&cluster, store)?;
        ensure!(
            args.racks.is_none_or(|racks| racks == cluster.racks()),
            "the cluster in {} was made with {} racks: choose a new folder with --cluster",
            dir.display(),
            cluster.racks()
        );
        cluster
    } else {
        let usual = Plan::default();
        let (ranks, standbys) = (args.ranks.unwrap_or(usual.ranks), args.standbys.unwrap_or(usual.standbys));
        let racks = args.racks.unwrap_or(usual.racks);
        let plan = Plan { ranks, standbys, racks, store: store.unwrap_or_default(), ..usual };
        LocalCluster::create(dir, plan, Launch::lasting()?).await?
    };
    let raise = async {
        if exists && let Some(level) = super::upgrade::raise_stopped(dir).await? {
            eprintln!(
                "rankfs: the cluster has been raised from level {level}, which this release cannot serve"
            );
        }
        Ok(())
    };
    let found = cluster.start_missing_after(raise).await?;
    let status = tokio::select! {
        status = serve(&cluster, &args, found) => status?,
        never = explain_delay(&cluster) => match never {},
    };
    for path in cluster.mounts().iter().chain(&args.mount) {
        cluster.mount(path).await?;
    }
    say(Report(&status))?;
    cluster.mounts().iter().try_for_each(|path| say(format_args!("\nmounted on {}", path.display())))
}

/// A node that was `found` running may have been dying just then, so it is started once more. One that exits after
/// that, or that this command has started, ends the wait with its last words.
async fn serve(cluster: &LocalCluster, args: &Args, mut found: Vec<String>) -> Result<ClusterStatus> {
    loop {
        let serving = async {
            cluster.unless_a_node_exits(grow(cluster, args)).await?;
            cluster.wait_until_serving().await
        };
        let result = serving.await;
        match found.iter().position(|name| cluster.pid(name).is_none()) {
            Some(index) => cluster.start_node(&found.swap_remove(index))?,
            None => return result,
        }
    }
}

/// The cause may be one that no wait will mend, such as a store of another release.
async fn explain_delay(cluster: &LocalCluster) -> Infallible {
    tokio::time::sleep(EXPLAIN_AFTER).await;
    if let Ok(status) = cluster.status().await {
        eprintln!("rankfs: the cluster does not serve yet\n{}", report::health(&status));
    }
    future::pending().await
}

fn check_store(cluster: &LocalCluster, wanted: Option<StoreChoice>) -> Result<()> {
    let store = cluster.config()?.store;
    let same = match wanted {
        None => true,
        Some(StoreChoice::Folder) => matches!(store, StoreConfig::Local { .. }),
        Some(StoreChoice::OwnCeph { .. }) => matches!(store, StoreConfig::Rados { .. }),
        Some(StoreChoice::Given(given)) => given == store,
    };
    ensure!(
        same,
        "the cluster in {} uses another store: choose a new folder with --cluster",
        cluster.dir().display()
    );
    Ok(())
}

/// Adds the ranks and standbys that are asked for beyond those that exist.
async fn grow(cluster: &LocalCluster, args: &Args) -> Result<()> {
    let status = cluster.wait_for(|status| (!status.ranks.is_empty()).then(|| status.clone())).await?;
    let serving = status.ranks.iter().filter(|rank| rank.service == Service::Serving).count();
    let ranks = args.ranks.map_or(serving, usize::from);
    if ranks < serving {
        bail!("the cluster already has {serving} ranks: remove some with `rankfs rank drain`");
    }
    let standbys = args.standbys.map_or(cluster.servers().len().saturating_sub(serving), usize::from);
    while cluster.servers().len() < ranks + standbys {
        cluster.add_server()?;
    }
    if ranks > serving {
        cluster.admin().act(Action::Grow { serving: ranks as u16 }).await?;
        cluster.wait_for(|now| (now.ranks.len() > status.ranks.len()).then_some(())).await?;
    }
    Ok(())
}
