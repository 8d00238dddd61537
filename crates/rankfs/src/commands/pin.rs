//! `rankfs pin`: moves a subtree to a rank.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rankfs_admin::subtree;
use rankfs_proto::RankId;

use super::{
    session,
    typed_path::{self, LastLink},
};

#[derive(clap::Args)]
#[command(after_help = typed_path::HELP)]
pub struct Args {
    /// A directory
    path: PathBuf,
    rank: RankId,
}

pub async fn run(dir: &Path, Args { path, rank }: Args) -> Result<()> {
    let pinned = session::as_admin(dir, async |paths| {
        subtree::pin(paths, typed_path::resolve(paths, &path, LastLink::ItsTarget).await?, rank).await
    });
    pinned.await.with_context(|| format!("cannot pin {}", path.display()))
}
