//! `rankfs chaos hostile`: a client that is confined to a path attacks real servers, while others use them.
//!
//! No fault is inflicted, so there is no excuse for a takeover. The bystanders change nothing that the
//! attacker may cache or lock, so there is none for a long wait either.

mod bystanders;
mod scene;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use rankfs_admin::{check::check, output::say};
use rankfs_hostile::{Hostile, Scale, Tally};
use rankfs_net::{Credential, Driver};
use rankfs_proto::control::{Action, ClusterStatus};
use rankfs_testbed::{Launch, LocalCluster, Plan, StoreArgs};
use tokio::{
    runtime,
    time::{Instant, sleep},
};

use self::{
    bystanders::{Bystanders, LONGEST_WAIT},
    scene::{ATTACKER, Scene},
};

/// What one confined credential may add to a server, as docs/security.md states it.
const MEMORY_LIMIT: u64 = 2 << 30;
const SCALE: Scale = Scale {
    sessions: 256,
    burst: 1024,
    bytes: 2 << 20,
    pause: Duration::from_millis(1),
    mood_lasts: Duration::from_secs(2),
    squats: true,
};
/// One thread cannot make up messages as fast as a rank reads them.
const MACHINES: usize = 4;
const REPORT_EVERY: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Args {
    /// Decides what is sent, though not how it interleaves [default: a new one]
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    #[arg(long, value_name = "S", default_value_t = 60)]
    seconds: u64,
    #[command(flatten)]
    store: StoreArgs,
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = clap::value_parser!(u16).range(1..=16))]
    ranks: u16,
    /// How many sessions the attacker has connected at most. 0 shows how the bystanders fare without it
    #[arg(long, value_name = "N", default_value_t = SCALE.sessions)]
    sessions: usize,
    // Off by default, because a client that stalls others would then pass. It lets a busy machine judge everything
    // else, a gain that was not measured. Turn it on when there are more runnable processes than cores. It has no
    // journal entry of its own: journal 88 has such a starved run.
    /// The machine is too busy for timing: report waits and takeovers, and do not fail for them
    #[arg(long)]
    starved: bool,
    /// A new folder for the logs and data [default: a temporary one, kept only on failure]
    #[arg(long, value_name = "DIR")]
    keep: Option<PathBuf>,
}

pub async fn run(args: &Args) -> Result<()> {
    rankfs_net::raise_descriptor_limit();
    let mut scratch = tempfile::Builder::new().prefix("rankfs-hostile-").tempdir()?;
    let folder = args.keep.clone().unwrap_or(scratch.path().to_owned());
    let verdict = attack(args, &folder).await;
    if verdict.is_err() {
        scratch.disable_cleanup(args.keep.is_none());
        eprintln!("The run's files are in {}", folder.display());
    }
    verdict
}

async fn attack(args: &Args, folder: &Path) -> Result<()> {
    let plan = Plan {
        ranks: args.ranks,
        standbys: 1,
        store: args.store.choice()?.unwrap_or_default(),
        ..Plan::default()
    };
    let cluster = LocalCluster::start(folder, plan, Launch::tied(std::env::current_exe()?)).await?;
    let scene = Scene::set(&cluster, args.ranks).await?;
    let (before, epochs_before) = (scene.snapshot().await?, epochs(&cluster.status().await?));
    let bystanders = Bystanders::start(cluster.dir(), &scene).await?;
    let idle_memory = peak_memory(&cluster)?;

    let seed = args.seed.unwrap_or_else(rand::random);
    eprintln!("Attacking for {} s, with --seed {seed}", args.seconds);
    let (scale, monitors) = (
        Scale { sessions: args.sessions.div_ceil(MACHINES), squats: args.sessions > 0, ..SCALE },
        cluster.config()?.monitors,
    );
    let hostile =
        |machine| Hostile::new(seed, machine as u64, monitors.clone(), scene.targets.clone(), scale);
    let attacker = Attacker::start((0..MACHINES).map(hostile), &Credential::load(cluster.dir(), ATTACKER)?)?;
    let watched = watch(&cluster, &attacker, &bystanders, Duration::from_secs(args.seconds));
    cluster.unless_a_node_exits(watched).await?;
    let (tally, mut broken) =
        (attacker.tally().await, attacker.look(|it| it.breaches().to_vec()).await.concat());

    cluster.admin().act(Action::Revoke { credential: ATTACKER.to_owned() }).await?;
    let given_back =
        cluster.wait_for(|status| keeps_only(status, bystanders.clients() + 1).then_some(())).await;
    broken.extend(
        given_back.err().map(|_| "sessions or requests outlived the credential's revocation".to_owned()),
    );
    let (waits, wrong) = bystanders.finish().await;
    broken.extend(wrong.map(|error| format!("a bystander failed: {error:#}")));
    let changed = before.into_iter().zip(scene.snapshot().await?).filter(|(before, after)| before != after);
    broken.extend(changed.map(|(before, after)| format!("outside the path, {before:?} became {after:?}")));
    broken.extend(check(scene.admin.client()).await?.damage.iter().map(ToString::to_string));
    let grown = peak_memory(&cluster)?.saturating_sub(idle_memory);
    broken.extend((grown > MEMORY_LIMIT).then(|| "a node outgrew its limit of memory".to_owned()));
    let takeovers = epochs(&cluster.status().await?) - epochs_before;
    if !args.starved {
        broken.extend((takeovers > 0).then(|| "there was a takeover".to_owned()));
        broken.extend((waits.too_long > 0).then(|| format!("bystanders waited for over {LONGEST_WAIT:?}")));
    }

    let Tally { messages, bytes, connections, changes_made, forbidden, deferred, .. } = tally;
    say(format_args!(
        "attacker    {messages} messages, {} MiB, {connections} connections; {changes_made} changes made, \
         {forbidden} forbidden requests answered, {deferred} deferred\n\
         bystanders  {waits}\n\
         servers     {takeovers} takeovers; the largest grew by {} MiB, of {} allowed; \
         their threads waited for a core for {}% as long as they ran",
        bytes >> 20,
        grown >> 20,
        MEMORY_LIMIT >> 20,
        starvation(&cluster)?,
    ))?;
    if !broken.is_empty() {
        bail!("a promise was broken:\n{}", broken.join("\n"));
    }
    say("Every promise was kept")
}

/// Says what the attacker was doing whenever a bystander has waited too long.
async fn watch(
    cluster: &LocalCluster,
    attacker: &Attacker,
    bystanders: &Bystanders,
    time: Duration,
) -> Result<()> {
    let began = Instant::now();
    let mut reported = began;
    while began.elapsed() < time {
        sleep(Duration::from_millis(250)).await;
        let seconds = began.elapsed().as_secs();
        if let Some((call, wait)) = bystanders.take_long_wait() {
            let mood = attacker.look(Hostile::mood).await.remove(0);
            eprintln!("{seconds:>5} s: a bystander's {call} took {wait:.0?}, under {mood}");
        }
        if reported.elapsed() >= REPORT_EVERY {
            reported = Instant::now();
            let (messages, memory) = (attacker.tally().await.messages, peak_memory(cluster)? >> 20);
            eprintln!("{seconds:>5} s: {messages} messages; {memory} MiB at most; {}", bystanders.waits());
        }
    }
    Ok(())
}

/// The hostile client, on threads of its own, so that its work does not count as the bystanders' waiting.
struct Attacker {
    drivers: Arc<[Driver<Hostile>]>,
    threads: Option<runtime::Runtime>,
}

impl Attacker {
    fn start(machines: impl Iterator<Item = Hostile>, credential: &Credential) -> Result<Attacker> {
        let threads =
            runtime::Builder::new_multi_thread().worker_threads(MACHINES + 1).enable_all().build()?;
        let drivers = {
            let _inside = threads.enter();
            machines.map(|hostile| Driver::start(hostile, credential.clone(), None)).collect()
        };
        Ok(Attacker { drivers, threads: Some(threads) })
    }

    async fn look<T: Send + 'static>(&self, look: fn(&Hostile) -> T) -> Vec<T> {
        let drivers = self.drivers.clone();
        let look = move || drivers.iter().map(|driver| driver.read(|hostile, _| look(hostile))).collect();
        tokio::task::spawn_blocking(look).await.expect("looking does not panic")
    }

    async fn tally(&self) -> Tally {
        self.look(Hostile::tally).await.into_iter().fold(Tally::default(), Tally::plus)
    }
}

impl Drop for Attacker {
    fn drop(&mut self) {
        self.drivers.iter().for_each(Driver::stop);
        self.threads.take().into_iter().for_each(runtime::Runtime::shutdown_background);
    }
}

fn epochs(status: &ClusterStatus) -> u64 {
    status.ranks.iter().map(|rank| rank.epoch).sum()
}

/// The bystanders go on, and each may have a request that waits for a moment.
fn keeps_only(status: &ClusterStatus, clients: u64) -> bool {
    let counters = status.ranks.iter().map(|rank| rank.status.as_ref().map(|status| status.counters));
    counters
        .into_iter()
        .all(|it| it.is_some_and(|it| it.sessions <= clients && it.blocked_requests <= clients))
}

/// The most that any node has ever had resident.
fn peak_memory(cluster: &LocalCluster) -> Result<u64> {
    cluster.nodes().iter().try_fold(0, |most, name| {
        let pid = cluster.pid(name).with_context(|| format!("{name} has exited"))?;
        let peak = procfs::process::Process::new(pid as i32)?.status()?.vmhwm.unwrap_or_default();
        Ok(most.max(peak << 10))
    })
}

/// In percent. If it is high, long waits say more about the machine than about the attack.
fn starvation(cluster: &LocalCluster) -> Result<u64> {
    let (mut waited, mut ran) = (0, 1);
    for pid in cluster.servers().iter().filter_map(|name| cluster.pid(name)) {
        for times in procfs::process::Process::new(pid as i32)?.tasks()?.flat_map(|task| task?.schedstat()) {
            (waited, ran) = (waited + times.run_delay, ran + times.sum_exec_runtime);
        }
    }
    Ok(100 * waited / ran)
}
