//! Upgrading a cluster while it serves. The administrator restarts the daemons, and these commands do the rest. None keeps
//! any state, so each can be interrupted and run again.

mod prepare;
mod progress;
mod stopped;

use std::time::Duration;

use anyhow::{Result, ensure};
use rankfs_proto::{
    Level,
    control::{Action, AdminRequest, AdminResponse, ClusterStatus},
};
use tokio::time::{Instant, sleep};

pub use self::{prepare::prepare, progress::Progress, stopped::raise_if_too_old};
use crate::Admin;

const MONITORS_AGREE_WITHIN: Duration = Duration::from_secs(30);
const CHECK_EVERY: Duration = Duration::from_millis(50);

/// Raises the cluster to this program's level, and returns the one that it had.
pub async fn finish(admin: &Admin) -> Result<Level> {
    let levels = |status: &ClusterStatus| Ok(status.level.map(|level| (level, progress::target(status))));
    let (before, target) = admin.wait_for(MONITORS_AGREE_WITHIN, levels).await?;
    Level::NEWEST.check_daemon(before)?;
    ensure!(
        target == Level::NEWEST,
        "this program has level {}, and some daemons have level {target}: run this with the daemons' release",
        Level::NEWEST
    );
    admin.act(Action::Raise(Level::NEWEST)).await?;
    // A new mount would be refused if it asked a monitor that lags.
    let lags = |answer: &_| matches!(answer, AdminResponse::Status(its) if its.level.is_some_and(|it| it < Level::NEWEST));
    let deadline = Instant::now() + MONITORS_AGREE_WITHIN;
    while admin.ask_each(AdminRequest::Status).await.iter().flatten().any(lags) {
        ensure!(
            Instant::now() < deadline,
            "the level has been raised, but some monitor has not heard: see `rankfs status`"
        );
        sleep(CHECK_EVERY).await;
    }
    Ok(before)
}
