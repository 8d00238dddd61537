//! `rankfs server`: a server's process.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use rankfs_admin::{
    backup::{update_home, without_abandoned_restores},
    runtime::{StopRequests, block_on},
};
use rankfs_net::{ClusterConfig, Driver, Threads};
use rankfs_proto::{Level, Role, control::ServerId};
use rankfs_rank::server::{Server, ServerConfig};
use tokio::{select, time::sleep};

use super::daemon::{self, DaemonArgs, Location};

const HANDOVER_PATIENCE: Duration = Duration::from_secs(30);
/// Each further one slows every early reply, and helps only if the holder and a witness are lost at the same moment.
const USUAL_WITNESSES: usize = 1;

#[derive(clap::Args)]
pub struct Args {
    /// Unique in the cluster [default: this machine's host name]
    #[arg(long, value_parser = with_hyphens)]
    name: Option<String>,
    /// Where clients and other servers connect
    #[arg(long, value_name = "HOST:PORT", value_parser = with_hyphens)]
    listen: String,
    /// The address by which they reach it, if that is not the one that it listens on
    #[arg(long, value_name = "HOST:PORT")]
    advertise: Option<String>,
    #[command(flatten)]
    location: Location,
    #[command(flatten)]
    daemon: DaemonArgs,
}

/// The unit passes its instance's name unescaped, for which systemd turns each hyphen into a slash. No host has one
/// of those, so `rankfs-server@mds-1:7100` still means what it says.
fn with_hyphens(word: &str) -> Result<String> {
    Ok(word.replace('/', "-"))
}

pub fn run(dir: &Path, args: Args) -> Result<()> {
    let config = ClusterConfig::load(dir)?;
    let pools = config.pools();
    let ClusterConfig { monitors, tuning, .. } = config;
    let credential = daemon::credential(dir, Role::Server)?;
    args.daemon.prepare_process();
    rankfs_net::start_threads_for_replay();
    rankfs_net::spin_as_a_server();
    if tuning.huge_pages == Some(true) {
        rustix::thread::disable_transparent_huge_pages(false)?;
    }
    let threads = Threads::start(tuning.threads.unwrap_or_else(daemon::usual_threads));
    let listener = daemon::listen(&args.listen)?;
    let bound = listener.local_addr()?;
    ensure!(
        args.advertise.is_some() || !bound.ip().is_unspecified(),
        "nobody can dial {bound}: add --advertise"
    );
    let id = ServerId {
        name: args.name.unwrap_or_else(|| rustix::system::uname().nodename().to_string_lossy().into_owned()),
        incarnation: rand::random(),
        address: args.advertise.unwrap_or(bound.to_string()),
    };
    let pools = pools.with_reserve();
    let metadata = daemon::open_store(|| pools.open_metadata())?;
    let data = without_abandoned_restores(daemon::open_store(|| pools.open_data())?);
    tracing::info!("server {} listens on {bound}", id.name);

    let mut limits = rankfs_rank::Limits::default();
    limits.work.busy_queries = tuning.readers_from.unwrap_or(limits.work.busy_queries);
    limits.crowd = tuning.crowded_from.map_or(limits.crowd, |sessions| (sessions / 2).max(1));
    let config = ServerConfig {
        id,
        rack: args.location.rack,
        pid: std::process::id(),
        build: crate::BUILD.clone(),
        level: Level::NEWEST,
        monitors,
        tuning: database_tuning(&tuning),
        limits,
        witnesses: tuning.witnesses.unwrap_or(USUAL_WITNESSES),
    };
    let server = Server::new(config, metadata.clone(), data.clone());
    super::watchdog::start(server.activity(), metadata.clone());
    if let Err(error) = super::coroner::start(dir, &server.activity()) {
        tracing::warn!("if a request gets this server killed, its successors will not be warned: {error}");
    }
    super::stalls::count(server.stalled_micros())?;
    super::losses::watch(server.loses_few_packets())?;
    super::steal::watch(server.stolen_percent())?;
    block_on(async {
        let mut stop = StopRequests::new()?;
        let driver = Arc::new(Driver::start_on(threads, server, credential, Some(listener)));
        let watched = driver.clone();
        super::watchdog::watch_turns(move || watched.read(|_, _| ()));
        let places = pools.places();
        tokio::spawn(async move {
            if let Err(error) = update_home(metadata, &data, &places).await {
                tracing::warn!("cannot note the pools' names in the data pool: {error}");
            }
        });
        select! {
            () = stop.next() => {}
            misfit = daemon::await_misfit(|| driver.read(|server, _| server.misfit())) => daemon::fail(misfit),
        }
        select! {
            () = hand_over(&driver) => {}
            () = sleep(HANDOVER_PATIENCE) => tracing::warn!("the rank could not be handed over in time"),
            () = stop.next() => {}
        }
        daemon::exit()
    })
}

async fn hand_over(driver: &Driver<Server>) {
    tracing::info!("asked to stop; a rank is handed over first, unless asked again");
    driver.with(|server, _, _| server.stop());
    while !driver.read(|server, _| server.is_stopped()) {
        sleep(Duration::from_millis(10)).await;
    }
}

fn database_tuning(wishes: &rankfs_net::Tuning) -> rankfs_database::Tuning {
    let usual = rankfs_database::Tuning::default();
    rankfs_database::Tuning {
        cache_bytes: wishes.cache_bytes.unwrap_or(usual.cache_bytes),
        memtable_bytes: wishes.memtable_bytes.unwrap_or(usual.memtable_bytes),
        checkpoint_bytes: wishes.checkpoint_bytes.unwrap_or(usual.checkpoint_bytes),
        segment_bytes: wishes.segment_bytes.unwrap_or(usual.segment_bytes),
        hold_checkpoints: wishes.hold_checkpoints.unwrap_or(usual.hold_checkpoints),
        ..usual
    }
}
