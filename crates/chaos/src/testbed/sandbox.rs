//! A run as root happens in namespaces of its own. However it ends, the kernel takes away its processes,
//! mounts and links, and none of its packets can leave it.

use std::{env, path::Path, process::Stdio};

use anyhow::{Result, ensure};
use tokio::process::Command;

/// Tells the process inside where to keep its files.
const FOLDER: &str = "RANKFS_CHAOS_SANDBOX";
const ENTER: &str = "setpriv --pdeathsig KILL unshare --net --mount --pid --mount-proc --kill-child";
/// A new namespace has copies of the machine's mounts, and those of rankfs could not end while it kept them.
const LET_GO: &str = "umount --all --lazy --no-canonicalize --types fuse.rankfs,fuseblk.rankfs; exec \"$@\"";

/// The run's folder, if this process is inside.
pub fn folder() -> Option<std::path::PathBuf> {
    env::var_os(FOLDER).map(Into::into)
}

pub async fn is_possible() -> bool {
    let mut trial = enter();
    trial
        .args(["sh", "-c", "ip link add name trial type veth && nft add table ip trial"])
        .stderr(Stdio::null());
    trial.status().await.is_ok_and(|status| status.success())
}

/// Runs this very command again inside.
pub async fn run_inside(folder: &Path) -> Result<()> {
    let mut command = enter();
    command
        .args(["sh", "-c", LET_GO, "sh"])
        .arg(env::current_exe()?)
        .args(env::args_os().skip(1))
        .env(FOLDER, folder);
    let status = command.status().await?;
    ensure!(status.success(), "the run could not be completed: {status}");
    Ok(())
}

fn enter() -> Command {
    let mut words = ENTER.split(' ');
    let mut command = Command::new(words.next().expect("there are words"));
    command.args(words).kill_on_drop(true);
    command
}
