//! `rankfs spread`: scatters a directory's new children over the ranks.

use std::{ffi::OsString, os::unix::ffi::OsStrExt, path::Path};

use anyhow::{Context, Result};
use rankfs_admin::subtree;

use super::session;

#[derive(clap::Args)]
pub struct Args {
    /// A directory, from the root of the file system
    #[arg(value_parser = super::values::inner_path())]
    path: OsString,
    /// Keep new child directories with their parent again
    #[arg(long)]
    off: bool,
}

pub async fn run(dir: &Path, Args { path, off }: Args) -> Result<()> {
    let set = session::as_admin(dir, async |paths| subtree::spread(paths, path.as_bytes(), !off).await);
    set.await.with_context(|| format!("cannot spread {}", path.display()))
}
