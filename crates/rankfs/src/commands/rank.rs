//! `rankfs rank`: adds, drains, hands over and fails ranks.

use std::{path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use rankfs_proto::{
    Epoch, RankId,
    control::{Action, ClusterStatus, Phase, RankInfo, Service},
};

use crate::{admin::Admin, output::say};

const TAKEOVER_PATIENCE: Duration = Duration::from_secs(120);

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
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let admin = Admin::open(dir)?;
    let status = admin.status().await?;
    match args {
        Args::Add { count } => add(&admin, &status, count).await,
        Args::Drain { rank, to } => drain(&admin, rank, to).await,
        Args::Handover { rank } => {
            let epoch = find(&status, rank)?.epoch;
            admin.act(Action::HandOver { rank, epoch }).await?;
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
    eprintln!(
        "It waits for file locks that were taken there. `rankfs status` names a client that holds it up."
    );
    let retired = |status: &ClusterStatus| Ok(find(status, rank)?.service.is_retired().then_some(()));
    admin.wait_for(Duration::MAX, retired).await?;
    say(format_args!("rank {rank} has retired"))
}

async fn await_successor(admin: &Admin, rank: RankId, old: Epoch) -> Result<()> {
    let taken_over = |status: &ClusterStatus| match find(status, rank)? {
        RankInfo { epoch, .. } if *epoch <= old => Ok(None),
        RankInfo { damage: Some(damage), .. } => bail!("rank {rank} is damaged: {damage}"),
        RankInfo { phase: Some(Phase::Active), server: Some(server), epoch, .. } => {
            Ok(Some((server.clone(), *epoch)))
        }
        _ => Ok(None),
    };
    let (server, epoch) = admin.wait_for(TAKEOVER_PATIENCE, taken_over).await?;
    say(format_args!("rank {rank} is active on {server}, at epoch {epoch}"))
}

fn find(status: &ClusterStatus, rank: RankId) -> Result<&RankInfo> {
    status
        .ranks
        .get(usize::from(rank))
        .with_context(|| format!("there is no rank {rank}: see `rankfs status`"))
}
