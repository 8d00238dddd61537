//! `mv` and `ln`, which both give sources new names.

use std::{
    ffi::OsStr,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use rankfs_client::Paths;
use rankfs_proto::{Kind, ops::RenameMode};

use super::{bytes, each};

#[derive(clap::Args)]
pub struct Names {
    /// Take the target as the new name, even if it is a directory
    #[arg(short = 'T', long)]
    no_target_directory: bool,
    #[arg(required = true)]
    sources: Vec<PathBuf>,
    /// The new name, or a directory in which each source keeps its own
    target: PathBuf,
}

pub async fn rename(fs: &Paths, names: Names, no_clobber: bool) -> Result<()> {
    let mode = if no_clobber { RenameMode::NoReplace } else { RenameMode::Replace };
    names.each(fs, "move", async |from, to| fs.rename(from, to, mode).await.map(drop)).await
}

pub async fn link(fs: &Paths, names: Names, symbolic: bool) -> Result<()> {
    let link = async |from: &[u8], to: &[u8]| {
        if symbolic { fs.symlink(from, to).await } else { fs.link(from, to).await }
    };
    names.each(fs, "link", async |from, to| link(from, to).await.map(drop)).await
}

impl Names {
    async fn each(
        &self,
        fs: &Paths,
        verb: &str,
        act: impl AsyncFn(&[u8], &[u8]) -> rankfs_client::Result<()>,
    ) -> Result<()> {
        let target = fs.resolve(bytes(&self.target), true).await;
        let into = !self.no_target_directory && target.is_ok_and(|entry| entry.kind == Kind::Directory);
        ensure!(
            into || self.sources.len() == 1,
            "several sources need a directory, and {} is none",
            self.target.display()
        );
        each(verb, &self.sources, async |source| {
            let own_name = Path::new(OsStr::from_bytes(source)).file_name().filter(|_| into);
            let target = own_name.map_or(self.target.clone(), |name| self.target.join(name));
            act(source, bytes(&target)).await.with_context(|| format!("to {}", target.display()))
        })
        .await
    }
}
