//! `rankfs pin`: moves a subtree to a rank.

use std::{ffi::OsString, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context, Result};
use rankfs_admin::subtree;
use rankfs_proto::RankId;

use super::session;

#[derive(clap::Args)]
pub struct Args {
    /// A directory, from the root of the file system
    #[arg(value_parser = super::values::inner_path())]
    path: OsString,
    rank: RankId,
}

pub async fn run(dir: &Path, Args { path, rank }: Args) -> Result<()> {
    let pinned = session::as_admin(dir, async |paths| subtree::pin(paths, path.as_bytes(), rank).await);
    pinned.await.with_context(|| format!("cannot pin {}", path.display()))
}
