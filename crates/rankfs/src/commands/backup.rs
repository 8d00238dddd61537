//! `rankfs backup`: copies the metadata to a folder while the cluster serves.

use std::path::{Path, PathBuf};

use anyhow::Result;
use rankfs_admin::{
    backup::{Copied, back_up},
    output::say,
};

use super::session;

#[derive(clap::Args)]
#[command(
    after_help = "Files' contents are not copied. The backup takes a snapshot, which keeps them in the data pool: do not remove it.\n\
    A later backup to the same folder copies only what has changed, and replaces this one and its snapshot."
)]
pub struct Args {
    /// A folder outside the file system: a new one, or one with an earlier backup
    folder: PathBuf,
}

pub async fn run(dir: &Path, Args { folder }: Args) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let Copied { snapshot, ranks, bytes, spared } = back_up(dir, paths.client(), &folder).await?;
        if let Some(name) = spared {
            eprintln!(
                "rankfs: the backup that this one replaces was made in another folder. Its snapshot {name} stays: \
                 remove it if that folder is gone"
            );
        }
        say(format_args!(
            "{} has the metadata of {ranks} ranks, in {} MiB. The snapshot {} keeps the files' contents for it.",
            folder.display(),
            bytes.div_ceil(1 << 20),
            snapshot.name
        ))
    })
    .await
}
