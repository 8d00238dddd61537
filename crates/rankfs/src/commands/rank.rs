//! `rankfs rank`: adds, drains, hands over and fails ranks, and resumes their background tasks.

use std::{
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use rankfs_admin::{Admin, output::say};
use rankfs_proto::{
    Epoch, RankId,
    control::{Action, ClusterStatus, Phase, RankInfo, Service},
    manage::Manage,
};

use super::{session, survey};

const TAKEOVER_PATIENCE: Duration = Duration::from_secs(120);
/// While the leader is slow, the status comes from a monitor that may not have heard of an order yet.
const MONITORS_AGREE_WITHIN: Duration = Duration::from_secs(10);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Turn standbys into new, empty ranks
    Add {
        #[arg(default_value_t = 1)]
        count: u16,
    },
    /// Move all that a rank has to another, and retire it
    Drain {
        rank: RankId,
        /// The rank that takes its subtrees
        #[arg(long, default_value_t = 0, value_name = "RANK")]
        to: RankId,
    },
    /// Move a rank to a standby with the help of its holder, as before an upgrade
    Handover { rank: RankId },
    /// Move a rank to a standby as if its holder had died, or give a damaged rank another try
    Fail { rank: RankId },
    /// Take up again the background tasks that a rank has set aside, once their cause is mended
    Resume { rank: RankId },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let admin = Admin::open(dir)?;
    let status = admin.status().await?;
    match args {
        Args::Add { count } => add(&admin, &status, count).await,
        Args::Drain { rank, to } => drain(&admin, rank, to).await,
        Args::Resume { rank } => resume(dir, &admin, find(&status, rank)?).await,
        Args::Handover { rank } => {
            let epoch = find(&status, rank)?.epoch;
            admin.act(Action::HandOver { rank, epoch }).await?;
            await_release(&admin, rank, epoch).await?;
            await_successor(&admin, rank, epoch).await
        }
        Args::Fail { rank } => {
            let epoch = find(&status, rank)?.epoch;
            admin.act(Action::Fail { rank, epoch }).await?;
            await_successor(&admin, rank, epoch).await
        }
    }
}

async fn add(admin: &Admin, status: &ClusterStatus, count: u16) -> Result<()> {
    let standbys = status.standbys.len();
    ensure!(
        standbys >= count.into(),
        "each new rank takes a standby, and there are {standbys}: start more servers first"
    );
    let serving = status.ranks.iter().filter(|rank| rank.service == Service::Serving).count() as u16 + count;
    admin.act(Action::Grow { serving }).await?;
    let ranks = status.ranks.len() + usize::from(count);
    admin
        .wait_for(TAKEOVER_PATIENCE, |now| Ok((now.ranks.len() >= ranks && now.is_serving()).then_some(())))
        .await?;
    (status.ranks.len()..ranks).try_for_each(|rank| say(format_args!("rank {rank} is active")))
}

async fn drain(admin: &Admin, rank: RankId, heir: RankId) -> Result<()> {
    admin.act(Action::Drain { rank, heir }).await?;
    eprintln!("Draining rank {rank} to rank {heir}. That goes on even if you interrupt this command.");
    eprintln!("It waits for clients to leave. `rankfs status` names one that holds it up.");
    let retired = |now: &RankInfo| Ok(now.service.is_retired().then_some(()));
    await_rank(admin, rank, Duration::MAX, retired).await?;
    say(format_args!("rank {rank} has retired"))
}

async fn resume(dir: &Path, admin: &Admin, before: &RankInfo) -> Result<()> {
    let (rank, epoch) = (before.rank, before.epoch);
    let set_aside = |info: &RankInfo| info.status.as_ref().map(|status| status.set_aside.clone());
    let tasks =
        set_aside(before).with_context(|| format!("rank {rank} has no holder: see `rankfs status`"))?;
    ensure!(!tasks.is_empty(), "rank {rank} has set no task aside");
    session::as_admin(dir, async |paths| survey::ask(paths.client(), rank, Manage::Resume).await.map(drop))
        .await?;
    let resumed = |now: &RankInfo| {
        ensure!(now.epoch == epoch, "rank {rank} has lost its holder again: see `rankfs status`");
        Ok(set_aside(now).filter(Vec::is_empty))
    };
    await_rank(admin, rank, TAKEOVER_PATIENCE, resumed).await?;
    tasks.iter().try_for_each(|task| say(format_args!("rank {rank} has taken up {task} again")))
}

/// Until the holder has let go. The monitors call a handover off if no standby is left for it.
async fn await_release(admin: &Admin, rank: RankId, old: Epoch) -> Result<()> {
    let mut called_off = None;
    let has_let_go = |now: &RankInfo| {
        if now.epoch > old {
            return Ok(Some(()));
        }
        let stays = !now.handing_over && now.phase == Some(Phase::Active);
        called_off = stays.then(|| called_off.unwrap_or_else(Instant::now));
        ensure!(
            called_off.is_none_or(|since| since.elapsed() < MONITORS_AGREE_WITHIN),
            "the handover was called off, and rank {rank} stays where it is: see `rankfs status` for its standbys"
        );
        Ok(None)
    };
    await_rank(admin, rank, TAKEOVER_PATIENCE, has_let_go).await
}

async fn await_successor(admin: &Admin, rank: RankId, old: Epoch) -> Result<()> {
    let taken_over = |now: &RankInfo| match now {
        RankInfo { epoch, .. } if *epoch <= old => Ok(None),
        RankInfo { damage: Some(damage), .. } => bail!("rank {rank} is damaged: {damage}"),
        RankInfo { phase: Some(Phase::Active), server: Some(server), epoch, .. } => {
            Ok(Some((server.clone(), *epoch)))
        }
        _ => Ok(None),
    };
    let (server, epoch) = await_rank(admin, rank, TAKEOVER_PATIENCE, taken_over).await?;
    say(format_args!("rank {rank} is active on {server}, at epoch {epoch}"))
}

/// A monitor that has just started knows of no ranks until it has read the map.
async fn await_rank<T>(
    admin: &Admin,
    rank: RankId,
    patience: Duration,
    mut check: impl FnMut(&RankInfo) -> Result<Option<T>>,
) -> Result<T> {
    admin.wait_for(patience, |status| status.ranks.get(usize::from(rank)).map_or(Ok(None), &mut check)).await
}

fn find(status: &ClusterStatus, rank: RankId) -> Result<&RankInfo> {
    status
        .ranks
        .get(usize::from(rank))
        .with_context(|| format!("there is no rank {rank}: see `rankfs status`"))
}
