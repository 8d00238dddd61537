//! A run from start to end: a cluster, the load and the faults, the audit, the verdict.

use std::{
    collections::BTreeMap,
    fs,
    path::{self, Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::{ValueEnum, value_parser};
use rankfs_admin::Admin;
use rankfs_testbed::{StoreArgs, StoreChoice};
use tokio::time::{Instant, sleep};

use super::{
    faults::{self, Kind, Schedule, Stage},
    history::{History, Recorder},
    jobs::{self, JobKind},
    layout::{Layout, Seat},
    load::{self, Clients, Setting},
    report,
    testbed::{Testbed, sandbox, store_probe::StoreProbe},
};

#[derive(clap::Args)]
pub struct LoadArgs {
    /// Decides the calls and the faults, though not how they interleave [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// For how long new faults and calls begin
    #[arg(long, value_name = "S", default_value_t = 60)]
    seconds: u64,
    /// How many clients use the library
    #[arg(long, value_name = "N", default_value_t = 6, value_parser = value_parser!(u8).range(1..=16))]
    clients: Seat,
    /// How many more use mounts
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u8).range(0..=16))]
    mounts: Seat,
    // Off by default, because jobs mostly keep to their own directories. It tests clients that share one. How many
    // more defects that finds was not measured. Turn it on for some of the runs after a change to intents or
    // caching. See journals 66 and 141.
    /// Put every client's own names in one directory, rather than in one each
    #[arg(long)]
    together: bool,
    // Off by default, because it is a load aimed at intents, unlike a pipeline's. On one rank it gave 5, 22 and 90
    // findings for three planted breaches, where `--together` on three gave none. Turn it on after a change to
    // intents or witnesses. See journal 141.
    /// Also have the library's clients wander over many directories, so that they keep earning intents, and race under them
    #[arg(long)]
    wandering: bool,
    // Off by default, because most trees have no quota, and each count takes back what clients have cached. It checks
    // that usage stays exact. Turn it on after a change to quotas, or to how rows are committed. See journal 275.
    /// Put a quota on the load's tree, have it counted again now and then, and compare its usage with a walk at the end
    #[arg(long)]
    quotas: bool,
    /// Run only these jobs on file contents and sealed trees, on each mount and in two clients of the C library [default: all]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    jobs: Vec<JobKind>,
    // Off by default, because no promise about contents or sealed trees is then checked. It leaves the processors
    // to the load on names, a gain that was not measured. Turn it on to follow up a finding about names. See
    // journal 80.
    /// Run no such jobs
    #[arg(long, conflicts_with = "jobs")]
    no_jobs: bool,
    /// The size of the large jobs. At 100 they write up to 256 MiB, and have up to 8,000 files open
    #[arg(long, value_name = "PERCENT", default_value_t = 100, value_parser = value_parser!(u64).range(1..=200))]
    job_scale: u64,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    #[command(flatten)]
    load: LoadArgs,
    #[command(flatten)]
    store: StoreArgs,
    #[arg(long, value_name = "N", default_value_t = 3, value_parser = value_parser!(u16).range(1..=16))]
    ranks: u16,
    /// How many witnesses each holder wants. With none, every takeover waits for replays
    #[arg(long, value_name = "N")]
    witnesses: Option<usize>,
    /// Inflict only these [default: all but lose-changes]
    #[arg(long, value_name = "KIND,...", value_delimiter = ',')]
    faults: Vec<Kind>,
    /// How many faults may be in force at once
    #[arg(long, value_name = "N", default_value_t = 3)]
    overlap: usize,
    /// A new folder for the history, logs and data [default: a temporary one, kept only on failure]
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

pub async fn whole(args: &Args, cluster: Option<&Path>, report: &report::Args) -> Result<()> {
    if let Some(folder) = sandbox::folder() {
        // The process outside judges.
        return on_own_cluster(args, &folder).await;
    }
    let mut scratch = tempfile::Builder::new().prefix("rankfs-chaos-").tempdir()?;
    let folder = path::absolute(args.keep.as_deref().unwrap_or(scratch.path()))?;
    let history = folder.join("history");
    ensure!(!history.exists(), "{} holds an earlier run: choose a new folder", folder.display());
    let ran = match cluster {
        Some(cluster) => on_given_cluster(args, cluster, &history).await,
        None if !matches!(args.store.choice()?, Some(StoreChoice::Given(_)))
            && sandbox::is_possible().await =>
        {
            sandbox::run_inside(&folder).await
        }
        None => on_own_cluster(args, &folder).await,
    };
    let verdict = ran.and_then(|()| report::judge(&history, report));
    if verdict.is_err() {
        scratch.disable_cleanup(args.keep.is_none());
        eprintln!("The run's files are in {}", folder.display());
    }
    verdict
}

async fn on_given_cluster(args: &Args, cluster: &Path, history: &Path) -> Result<()> {
    eprintln!("Skipping every fault, since the cluster is not the run's own");
    load_only(&args.load, cluster, history, false).await?;
    load::audit(cluster, history).await
}

pub async fn load_only(
    args: &LoadArgs,
    cluster: &Path,
    history: &Path,
    until_stdin_ends: bool,
) -> Result<()> {
    let ranks = Admin::open(cluster)?.status().await?.ranks.len();
    ensure!(ranks > 0, "the cluster has no ranks yet: see `rankfs status`");
    let (load, history) = (Load::new(args, ranks as u16), path::absolute(history)?);
    let (clients, recorder) = load.start(cluster, &history, &history, BTreeMap::new()).await?;
    let end_of_input = async { tokio::io::copy(&mut tokio::io::stdin(), &mut tokio::io::sink()).await };
    tokio::select! {
        () = sleep(load.time) => {}
        _ = end_of_input, if until_stdin_ends => {}
    }
    clients.finish(&recorder).await;
    Ok(())
}

async fn on_own_cluster(args: &Args, folder: &Path) -> Result<()> {
    let (load, history) = (Load::new(&args.load, args.ranks), folder.join("history"));
    let wanted = if args.faults.is_empty() { &Kind::usual() } else { &args.faults };
    let store = args.store.choice()?.unwrap_or_default();
    let testbed =
        Testbed::start(folder, &load.layout, store, args.witnesses, wanted.contains(&Kind::JumpClock))
            .await?;
    let (kinds, store_probe) = (possible(wanted, &testbed), StoreProbe::open(&testbed.cluster).await?);
    let (clients, recorder) = load.start(folder, &history, folder, testbed.prefixes.clone()).await?;
    let probing = store_probe.start(Recorder::create(&history, "store")?);

    let stage =
        Stage::new(&testbed, &clients, &load.layout, &recorder, load::connect(folder, "admin").await?);
    let schedule =
        Schedule { kinds, injectors: args.overlap, seed: !load.seed, end: Instant::now() + load.time };
    let work = async {
        tokio::try_join!(faults::inflict(&stage, &schedule), stage.replace_stopped_clients(schedule.end))?;
        eprintln!("All is healed: waiting for the last answers");
        clients.finish(&recorder).await;
        stage.await_retirements().await;
        anyhow::Ok(())
    };
    tokio::select! {
        result = work => result?,
        never = stage.watch() => match never {},
    }
    drop(probing);
    stage.close().await;

    eprintln!("Killing every node, so that the audit sees only what the store has");
    testbed.cluster.kill_all().await;
    testbed.cluster.start_missing().await?;
    load::audit(folder, &history).await?;
    testbed.record_panics(&recorder);
    Ok(())
}

fn possible(wanted: &[Kind], testbed: &Testbed) -> Vec<Kind> {
    let mut by_lack: BTreeMap<_, Vec<_>> = BTreeMap::new();
    wanted.iter().for_each(|kind| by_lack.entry(kind.lacks(testbed)).or_default().push(*kind));
    let possible = by_lack.remove(&None).unwrap_or_default();
    for (lack, kinds) in by_lack {
        let kinds: Vec<_> = kinds.iter().map(Kind::to_string).collect();
        eprintln!("Skipping {}: that needs {}", kinds.join(", "), lack.unwrap_or_default());
    }
    possible
}

/// How many clients run jobs through the C library.
fn c_clients() -> Seat {
    if jobs::library_is_installed() {
        return 2;
    }
    eprintln!("Skipping jobs through the C library: that needs librankfs.so");
    0
}

struct Load {
    seed: u64,
    time: Duration,
    seats_with_jobs: Seat,
    layout: Layout,
}

impl Load {
    fn new(args: &LoadArgs, ranks: u16) -> Load {
        let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("Seed {seed}");
        let mut mounts = args.mounts;
        if mounts > 0 && !(rustix::process::geteuid().is_root() && fs::exists("/dev/fuse").unwrap_or(false)) {
            eprintln!("Skipping mounts: that needs root and /dev/fuse");
            mounts = 0;
        }
        let (jobs, seats_with_jobs) = match &args.jobs[..] {
            _ if args.no_jobs => (&[][..], 0),
            chosen => {
                let jobs = if chosen.is_empty() { JobKind::value_variants() } else { chosen };
                (jobs, mounts + c_clients())
            }
        };
        let layout = Layout {
            root: format!("chaos-{seed}"),
            ranks,
            seats: args.clients + mounts,
            mounts,
            together: args.together,
            wandering: args.wandering,
            quotas: args.quotas,
            jobs: jobs.to_vec(),
            job_scale: args.job_scale,
        };
        Load { seed, time: Duration::from_secs(args.seconds), seats_with_jobs, layout }
    }

    async fn start(
        &self,
        cluster: &Path,
        history: &Path,
        scratch: &Path,
        prefixes: BTreeMap<String, Vec<String>>,
    ) -> Result<(Clients, Recorder)> {
        History::begin(history, &self.layout)?;
        load::prepare(cluster, &self.layout).await?;
        let recorder = Recorder::create(history, "conductor")?;
        let (cluster, history, scratch) = (cluster.into(), history.into(), scratch.into());
        let (mounts, seats_with_jobs) = (self.layout.mounts, self.seats_with_jobs);
        let setting = Setting { cluster, history, scratch, mounts, seats_with_jobs, prefixes };
        Ok((Clients::start(setting, self.layout.seats, self.seed).await?, recorder))
    }
}
