//! `rankfs restore`: puts a backup into a stopped cluster, or takes that back.

use std::path::{Path, PathBuf};

use anyhow::Result;
use rankfs_admin::{
    backup::{Contents, Destination, Present, Restored, restore, undo_restore},
    output::say,
};
use rankfs_net::ClusterConfig;
use rankfs_proto::{Level, snapshot::RESTORED};
use rankfs_testbed::{Launch, LocalCluster};
use tokio::task::spawn_blocking;

#[derive(clap::Args)]
#[command(
    after_help = "The file system goes back to the backup, and loses all other snapshots. Unless --yes is given, \
    what it replaces\nis first copied within the metadata pool, and --undo goes back to that.\n\
    The pools must exist, and may be empty. With --yes, the cluster may be a new one that has no files.\n\
    A backup of only the metadata needs the cluster and the data pool that it was made from."
)]
pub struct Args {
    /// A folder, or s3://BUCKET/FOLDER, that `rankfs backup` has filled
    #[arg(required_unless_present = "undo")]
    folder: Option<PathBuf>,
    #[command(flatten)]
    key: super::backup::Key,
    /// Which of its backups, by the name that `rankfs backup --list` shows [default: the latest]
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    // Off by default. It brings back the names and the whole files of a backup that would be refused, so there is
    // no gain to measure. It is off because such a backup would otherwise replace a healthy cluster unnoticed. Turn
    // it on when no better backup is left. See journal bug-F2.
    /// Go on though some of the files' contents are lost. Those files will give EIO
    #[arg(long)]
    accept_lost_contents: bool,
    /// Erase for good what the metadata pool has now
    #[arg(long)]
    yes: bool,
    /// Go back to the file system that the last restore replaced. All work since then is lost, so it needs --yes
    #[arg(long, requires = "yes", conflicts_with_all = ["folder", "snapshot", "accept_lost_contents"])]
    undo: bool,
}

pub async fn run(
    dir: &Path,
    Args { folder, key, snapshot, accept_lost_contents, yes, .. }: Args,
) -> Result<()> {
    // `rankfs down` stops the Ceph that `rankfs up` made, too.
    if let Ok(local) = LocalCluster::open(dir, Launch::lasting()?) {
        local.start_store().await?;
    }
    let (dir, pools) = (dir.to_owned(), ClusterConfig::load(dir)?.pools());
    let Some(folder) = folder else {
        spawn_blocking(move || undo_restore(&dir, pools)).await??;
        return say(
            "The file system is as it was before the restore. Start the cluster, run `rankfs check`, and mount afresh.",
        );
    };
    let folder = Destination::new(folder, key.key, &dir)?;
    let contents = if accept_lost_contents { Contents::MayBeLost } else { Contents::MustBeWhole };
    let present = if yes { Present::Erase } else { Present::Keep };
    let Restored { snapshot, ranks, can_be_undone, has_contents, left_out, lost, level } =
        spawn_blocking(move || restore(&dir, pools, (&folder, snapshot.as_deref()), contents, present))
            .await??;
    let taken = super::snapshot::taken(&snapshot);
    say(format_args!(
        "The {ranks} ranks are as they were at {taken}. Start the cluster, run `rankfs check`, and mount afresh."
    ))?;
    say(match has_contents {
        true => format!(
            "The snapshot `{RESTORED}` keeps all that the data pool has now. Remove it once you are content, and want no \
             earlier backup of only the metadata."
        ),
        false => format!(
            "The snapshot `{RESTORED}` keeps the files' contents for all backups so far. Remove it once you want none of them."
        ),
    })?;
    if level < Level::NEWEST {
        say(format_args!(
            "The cluster is at level {level}: run `rankfs upgrade finish` before you mount with this release."
        ))?;
    }
    if let Some(first) = lost.first() {
        say(format_args!(
            "{} blocks and packs have lost bytes that files need, such as {first}. Those files give EIO, and `rankfs check` \
             names them.",
            lost.len()
        ))?;
    }
    for tree in left_out {
        let tree = super::values::printable(&tree);
        say(format_args!(
            "{tree} was left out. Its files give EIO unless the data pool still has them: remove those."
        ))?;
    }
    if can_be_undone {
        say(
            "Until then all later work is kept too, out of sight: `rankfs restore --undo --yes` goes back to it.",
        )?;
    }
    Ok(())
}
