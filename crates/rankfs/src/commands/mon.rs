//! `rankfs mon`: a monitor's process.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use rankfs_admin::runtime::{StopRequests, block_on};
use rankfs_monitor::{Monitor, MonitorConfig};
use rankfs_net::{ClusterConfig, Driver, Threads};
use rankfs_proto::{Level, Role, machine::Machine};

use super::daemon::{self, DaemonArgs, Location};
use crate::web;

const LOOK_FOR_REVOCATION_EVERY: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    /// Which monitor this is: `a` for the first in rankfs.toml, `b` for the second, and so on
    #[arg(long)]
    name: char,
    /// Listen here instead of on the monitor's address in rankfs.toml
    #[arg(long, value_name = "HOST:PORT")]
    listen: Option<String>,
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    daemon: DaemonArgs,
}

pub fn run(dir: &Path, args: Args) -> Result<()> {
    let config = ClusterConfig::load(dir)?;
    let pools = config.pools();
    let osds = rankfs_store::CephOsds::of(dir, &config.store);
    let ClusterConfig { monitors, initial_ranks, tuning, web, .. } = config;
    let index = ('a'..).take(monitors.len()).position(|name| name == args.name).with_context(|| {
        format!("there is no monitor {}: rankfs.toml lists {}, named from `a` on", args.name, monitors.len())
    })?;
    let credential = daemon::credential(dir, Role::Monitor)?;
    args.daemon.prepare_process();
    let threads = Threads::start(tuning.threads.unwrap_or_else(daemon::usual_threads));
    let pools = pools.with_reserve();
    let metadata = daemon::open_store(|| pools.open_metadata())?;
    let listener = daemon::listen(args.listen.as_ref().unwrap_or(&monitors[index]))?;
    tracing::info!("monitor {} listens on {}", args.name, listener.local_addr()?);

    let own_name = credential.identity().name.clone();
    let config = MonitorConfig {
        initial_key: rankfs_proto::token::ClusterKey(rand::random()),
        index,
        rack: args.location.rack,
        monitors,
        initial_ranks,
        initial_level: Level::NEWEST,
        level: Level::NEWEST,
        credential: own_name.clone(),
        pid: std::process::id(),
        build: crate::BUILD.clone(),
        incarnation: rand::random(),
    };
    let mut monitor = Monitor::new(config, metadata);
    if let Some(osds) = osds {
        monitor.watch_osds(osds);
    }
    block_on(async {
        let mut stop = StopRequests::new()?;
        let driver = Driver::start_on(threads, monitor, credential, Some(listener));
        let driver = Arc::new(driver);
        let watched = driver.clone();
        super::watchdog::watch_turns(move || watched.read(|_, _| ()));
        if let Some(address) = web {
            let driver = driver.clone();
            tokio::spawn(web::serve(address, move || {
                driver.read(|monitor, now| monitor.status(now.instant))
            }));
        }
        let revoked = async {
            while !driver.read(|monitor, _| monitor.knows_revoked(&own_name)) {
                tokio::time::sleep(LOOK_FOR_REVOCATION_EVERY).await;
            }
        };
        tokio::select! {
            _ = stop.next() => daemon::exit(),
            misfit = daemon::await_misfit(|| driver.read(|monitor, _| monitor.misfit())) => daemon::fail(misfit),
            () = revoked => bail!("the credential {own_name} has been revoked: issue a new one for this monitor"),
        }
    })
}
