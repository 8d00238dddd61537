//! A rank that comes and goes.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::Rng;
use rankfs_proto::{RankId, control::Action};
use tokio::time::{Instant, sleep, timeout};

use super::{Injector, Kind};
use crate::history::Fault;

const DIRECTORIES: usize = 3;
const MOVE_PATIENCE: Duration = Duration::from_secs(3);
const MONITOR_PATIENCE: Duration = Duration::from_secs(300);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

impl Injector<'_> {
    /// It excuses nothing, and other faults may hit the new rank like any other. It leaves the drain under
    /// way, since that can take minutes in which this injector would do no harm.
    pub(super) async fn add_and_drain(&mut self) -> Result<bool> {
        let (stage, status, usual) = (self.stage, self.stage.status(), self.stage.layout.ranks);
        if status.living_ranks().count() != usize::from(usual) {
            return Ok(false);
        }
        let (rank, heir) = (status.ranks.len() as RankId, self.random.random_range(0..usual));
        let what = format!("rank {rank} to rank {heir}");
        let fault = Fault { kind: Kind::AddAndDrain, what, servers: Vec::new(), silenced: Vec::new() };
        let Some(_harm) = stage.begin(fault, &["a further rank".into()]) else { return Ok(false) };
        // The monitors may be down or without the store, and asking twice does no harm.
        let (admin, give_up_at) = (stage.testbed.cluster.admin(), Instant::now() + MONITOR_PATIENCE);
        while stage.status().ranks.len() == status.ranks.len() {
            ensure!(Instant::now() < give_up_at, "rank {rank} could not be added");
            _ = admin.act(Action::Grow { serving: usual + 1 }).await;
            sleep(RETRY_PAUSE).await;
        }
        for _ in 0..DIRECTORIES {
            let directory = self.pick(&stage.layout.movable()).expect("there are directories");
            _ = timeout(MOVE_PATIENCE, stage.migrate(&directory, rank)).await;
            self.wait(0.0, 1.0).await;
        }
        while let Err(error) = admin.act(Action::Drain { rank, heir }).await {
            ensure!(Instant::now() < give_up_at, error);
            sleep(RETRY_PAUSE).await;
        }
        Ok(true)
    }
}
