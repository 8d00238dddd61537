//! `rankfs restore`: puts a backup of the metadata into a stopped cluster.

use std::{
    io::{self, IsTerminal},
    path::{Path, PathBuf},
};

use anyhow::{Result, ensure};
use rankfs_admin::{
    backup::{Copied, restore},
    output::say,
};
use rankfs_testbed::{Launch, LocalCluster};

#[derive(clap::Args)]
#[command(
    after_help = "Every change since the backup is lost, and so are all other snapshots. Credentials that were revoked since are valid again.\n\
    The metadata pool must exist, and may be empty. The data pool must be the one that the cluster had."
)]
pub struct Args {
    /// A folder that `rankfs backup` has filled
    folder: PathBuf,
}

pub async fn run(dir: &Path, Args { folder }: Args) -> Result<()> {
    // `rankfs down` stops the Ceph that `rankfs up` made, too.
    if let Ok(local) = LocalCluster::open(dir, Launch::lasting()?) {
        local.start_store().await?;
    }
    let Copied { snapshot, ranks, .. } = restore(dir, &folder, confirm)?;
    let taken = jiff::Timestamp::from_second(snapshot.time.seconds).unwrap_or_default();
    say(format_args!(
        "The {ranks} ranks are as they were at {taken}. Start the cluster, run `rankfs check`, and mount afresh."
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
