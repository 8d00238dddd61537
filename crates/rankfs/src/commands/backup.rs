//! `rankfs backup`: copies the metadata to a folder while the cluster serves.

use std::{
    num::NonZeroU16,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rankfs_admin::{
    backup::{self, Copied, back_up},
    output::say,
};
use rankfs_proto::snapshot::MAX_SNAPSHOTS;

use super::{session, snapshot, typed_path};

#[derive(clap::Args)]
#[command(
    after_help = "Files' contents are not copied. The backup takes a snapshot, which keeps them in the data pool.\n\
    A later backup to the same folder copies only what has changed. The folder gives up its oldest backups, and their snapshots, by itself."
)]
pub struct Args {
    /// A folder outside the file system: a new one, or one with earlier backups
    folder: PathBuf,
    /// How many backups the folder keeps from now on [default: 7, and all that were its latest in the last two days]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..MAX_SNAPSHOTS as i64))]
    keep: Option<u16>,
    /// Make none, and show those that it has. The cluster may be down
    #[arg(long, conflicts_with = "keep")]
    list: bool,
}

pub async fn run(dir: &Path, Args { folder, keep, list }: Args) -> Result<()> {
    rankfs_admin::local_paths::refuse_users_links(&folder)?;
    if list {
        let backups = backup::list(dir, &folder)?;
        ensure!(!backups.is_empty(), "{} has no finished backup", folder.display());
        return say(snapshot::as_table(&backups));
    }
    typed_path::refuse_own_mounts(dir, &folder)
        .with_context(|| format!("cannot back up to {}", folder.display()))?;
    session::as_admin(dir, async |paths| {
        let Copied { ranks, kept, bytes, spared } =
            back_up(dir, paths.client(), &folder, keep.and_then(NonZeroU16::new)).await?;
        for name in spared {
            eprintln!(
                "rankfs: a backup that this folder has given up was made in another. Its snapshot {name} stays: \
                 remove it if that folder is gone"
            );
        }
        say(format_args!(
            "{} has the metadata of {ranks} ranks, in {} MiB. The snapshot {} keeps the files' contents for it.\n\
             Backups in the folder: {}, the oldest from {}.",
            folder.display(),
            bytes.div_ceil(1 << 20),
            kept[kept.len() - 1].name,
            kept.len(),
            snapshot::taken(&kept[0]),
        ))
    })
    .await
}
