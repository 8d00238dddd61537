//! Ordinary clients that work outside the attacker's path, on every rank, and time each call.

use std::{
    fmt,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rankfs_client::{Client, Options};
use rankfs_hostile::OUTSIDER;
use rankfs_proto::{Caller, Handle, ops::RenameMode};
use tokio::{task::JoinSet, time::Instant};

use super::scene::{BYSTANDERS, Scene};

pub const LONGEST_WAIT: Duration = Duration::from_millis(250);
/// Each job has a directory of its own on each rank, and makes one call at a time.
const JOBS_PER_CLIENT: usize = 8;

#[derive(Clone)]
pub struct Waits {
    micros: Histogram<u64>,
    pub too_long: u64,
    /// The longest that has not been reported yet, if any was too long.
    unreported: Option<(&'static str, Duration)>,
}

impl fmt::Display for Waits {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, longest] =
            [0.5, 0.99, 1.0].map(|at| Duration::from_micros(self.micros.value_at_quantile(at)));
        let (calls, too_long) = (self.micros.len(), self.too_long);
        write!(
            f,
            "{calls} calls: median {median:.1?}, 99% {p99:.1?}, longest {longest:.1?}, {too_long} over {LONGEST_WAIT:?}"
        )
    }
}

struct Shared {
    waits: Mutex<Waits>,
    stopping: AtomicBool,
}

impl Shared {
    async fn time<T>(
        &self,
        what: &'static str,
        call: impl Future<Output = rankfs_client::Result<T>>,
    ) -> Result<T> {
        let began = Instant::now();
        let result = call.await;
        let (wait, mut waits) = (began.elapsed(), self.waits.lock());
        waits.micros.record(wait.as_micros() as u64)?;
        waits.too_long += u64::from(wait > LONGEST_WAIT);
        if wait > waits.unreported.map_or(LONGEST_WAIT, |(_, longest)| longest) {
            waits.unreported = Some((what, wait));
        }
        Ok(result?)
    }
}

pub struct Bystanders {
    shared: Arc<Shared>,
    jobs: JoinSet<Result<()>>,
}

impl Bystanders {
    pub async fn start(cluster: &Path, scene: &Scene) -> Result<Bystanders> {
        let waits = Mutex::new(Waits { micros: Histogram::new(2)?, too_long: 0, unreported: None });
        let (shared, mut jobs) = (Arc::new(Shared { waits, stopping: false.into() }), JoinSet::new());
        let caller = Caller { uid: OUTSIDER, ..Caller::root() };
        for (credential, workplaces) in BYSTANDERS.into_iter().zip(&scene.workplaces) {
            let client =
                Client::connect(cluster, Options { credential: credential.to_owned(), ..Options::default() })
                    .await?;
            for job in 0..JOBS_PER_CLIENT {
                let mut dirs = Vec::new();
                for &place in workplaces {
                    dirs.push(
                        client.mkdir(&caller, place, job.to_string().as_bytes(), 0o777).await?.outcome.handle,
                    );
                }
                jobs.spawn(work(shared.clone(), client.clone(), caller.clone(), dirs));
            }
        }
        Ok(Bystanders { shared, jobs })
    }

    pub fn clients(&self) -> u64 {
        BYSTANDERS.len() as u64
    }

    pub fn waits(&self) -> Waits {
        self.shared.waits.lock().clone()
    }

    pub fn take_long_wait(&self) -> Option<(&'static str, Duration)> {
        self.shared.waits.lock().unreported.take()
    }

    /// Also returns the first wrong answer that any got.
    pub async fn finish(self) -> (Waits, Option<anyhow::Error>) {
        self.shared.stopping.store(true, Relaxed);
        let wrong = self.jobs.join_all().await.into_iter().find_map(Result::err);
        (self.shared.waits.lock().clone(), wrong)
    }
}

/// Makes a file on one rank, moves it to the next, and finds it there, alone and as it was made.
async fn work(shared: Arc<Shared>, client: Client, caller: Caller, dirs: Vec<Handle>) -> Result<()> {
    for (&here, &there) in dirs.iter().cycle().zip(dirs.iter().cycle().skip(1)) {
        if shared.stopping.load(Relaxed) {
            break;
        }
        let made = shared.time("create", client.create(&caller, here, b"f", 0o666)).await?;
        shared.time("fsync", async { Ok(made.safe().await?) }).await?;
        shared
            .time("rename", client.rename(&caller, (here, b"f"), (there, b"n0"), RenameMode::NoReplace))
            .await?;
        let found = shared.time("lookup", client.lookup(&caller, there, b"n0")).await?;
        let listed = shared.time("list", client.list_all(&caller, there, true)).await?;
        ensure!(
            found.core == made.outcome.core && listed.len() == 1,
            "it made {:?}, and found {listed:?}",
            made.outcome
        );
        shared.time("unlink", client.unlink(&caller, there, b"n0")).await?;
    }
    Ok(())
}
