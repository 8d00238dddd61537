//! `rankfs spread`: scatters a directory's new children over the ranks.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use rankfs_admin::subtree;

use super::{
    session,
    typed_path::{self, LastLink},
};

#[derive(clap::Args)]
#[command(after_help = typed_path::HELP)]
pub struct Args {
    /// A directory
    path: PathBuf,
    /// Keep new child directories with their parent again
    #[arg(long)]
    off: bool,
}

pub async fn run(dir: &Path, Args { path, off }: Args) -> Result<()> {
    let set = session::as_admin(dir, async |paths| {
        subtree::spread(paths, typed_path::resolve(paths, &path, LastLink::ItsTarget).await?, !off).await
    });
    set.await.with_context(|| format!("cannot spread {}", path.display()))
}
