//! `rankfs restore`: puts a backup of the metadata into a stopped cluster.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use rankfs_admin::{
    backup::{Contents, Restored, restore},
    output::say,
};
use rankfs_proto::snapshot::RESTORED;
use rankfs_testbed::{Launch, LocalCluster};
use tokio::task::spawn_blocking;

#[derive(clap::Args)]
#[command(after_help = "Every change since the backup is lost, and so are all other snapshots.\n\
    The metadata pool must exist, and may be empty. The data pool must be the one that the cluster had.")]
pub struct Args {
    /// A folder that `rankfs backup` has filled
    folder: PathBuf,
    /// Which of its backups, by the name that `rankfs backup --list` shows [default: the latest]
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    // Off by default. It brings back the names and the whole files of a backup that would be refused, so there is
    // no gain to measure. It is off because such a backup would otherwise replace a healthy cluster unnoticed. Turn
    // it on when no better backup is left. See journal bug-F2.
    /// Go on though the data pool has lost some of the files' contents. Those files will give EIO
    #[arg(long)]
    accept_lost_contents: bool,
}

pub async fn run(dir: &Path, Args { folder, snapshot, accept_lost_contents }: Args) -> Result<()> {
    // `rankfs down` stops the Ceph that `rankfs up` made, too.
    if let Ok(local) = LocalCluster::open(dir, Launch::lasting()?) {
        local.start_store().await?;
    }
    let contents = if accept_lost_contents { Contents::MayBeLost } else { Contents::MustBeWhole };
    let dir = dir.to_owned();
    let Restored { snapshot, ranks } =
        spawn_blocking(move || restore(&dir, &folder, snapshot.as_deref(), contents, confirm)).await??;
    let taken = super::snapshot::taken(&snapshot);
    say(format_args!(
        "The {ranks} ranks are as they were at {taken}. Start the cluster, run `rankfs check`, and mount afresh.\n\
         The snapshot `{RESTORED}` keeps the files' contents for all backups so far. Remove it once you want none of them."
    ))
}

/// A script is not asked.
fn confirm() -> Result<()> {
    if !io::stdin().is_terminal() {
        return Ok(());
    }
    eprint!(
        "The metadata pool has a file system, which will lose every change since the backup. Type yes to go on: "
    );
    let mut answer = String::new();
    io::stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was changed");
    Ok(())
}
