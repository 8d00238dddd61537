//! `mv` and `ln`, which both give sources new names.

use std::{cell::RefCell, collections::HashSet, path::PathBuf};

use anyhow::{Context, Result, ensure};
use rankfs_client::Paths;
use rankfs_proto::{Kind, ops::RenameMode};

use super::{bytes, directory_or_itself, each, lead_to};
use crate::commands::typed_path::{self, LastLink, as_path};

/// Programs follow an absolute link from their machine's root.
const MAY_LEAD_THROUGH_A_MOUNT: &str =
    "it is a link that leads nowhere from the root of the file system, but may lead through a mount";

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
    let given = RefCell::new(HashSet::new());
    let rename = async |from: &[u8], to: &[u8]| {
        ensure!(!given.borrow().contains(to), "it would replace what has just been moved there");
        refuse_the_same_file(fs, from, to).await?;
        fs.rename(from, to, mode).await?;
        given.borrow_mut().insert(to.to_vec());
        Ok(())
    };
    names.each(fs, "move", false, rename).await
}

/// A rename between two names of one file does nothing, and one of a link over the file that it leads to destroys that.
async fn refuse_the_same_file(fs: &Paths, from: &[u8], to: &[u8]) -> Result<()> {
    let Some(replaced) = lead_to(fs, to, false).await? else { return Ok(()) };
    let mut moved = Some(fs.resolve(from, false).await?);
    if moved.is_some_and(|it| it.kind == Kind::Symlink) && replaced.kind != Kind::Symlink {
        // It only looks, so anybody's link may be followed.
        moved = lead_to(&fs.client().paths(fs.caller().clone()), from, true).await?;
        ensure!(
            moved.is_some(),
            "{MAY_LEAD_THROUGH_A_MOUNT}, and so to that very file: remove the file first"
        );
    }
    ensure!(moved.is_none_or(|it| it.handle.ino != replaced.handle.ino), "they are the same file");
    Ok(())
}

async fn is_directory(fs: &Paths, target: &[u8]) -> Result<bool> {
    let found = lead_to(fs, target, true).await?;
    ensure!(
        found.is_some() || lead_to(fs, target, false).await?.is_none(),
        "{MAY_LEAD_THROUGH_A_MOUNT}: give the path that it leads to, or -T to mean the link itself"
    );
    Ok(found.is_some_and(|it| it.kind == Kind::Directory))
}

pub async fn link(fs: &Paths, names: Names, symbolic: bool) -> Result<()> {
    let link = async |from: &[u8], to: &[u8]| {
        if symbolic { fs.symlink(from, to).await } else { fs.link(from, to).await }
    };
    names.each(fs, "link", symbolic, async |from, to| Ok(link(from, to).await.map(drop)?)).await
}

impl Names {
    /// With `are_text`, the sources are what symbolic links are to hold, and are taken as they are.
    async fn each(
        &self,
        fs: &Paths,
        verb: &str,
        are_text: bool,
        act: impl AsyncFn(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        let last = if self.no_target_directory {
            LastLink::Itself
        } else {
            directory_or_itself(&self.target).await?
        };
        let context = || format!("cannot {verb} to {}", self.target.display());
        let target = typed_path::resolve(fs, &self.target, last).await.with_context(context)?;
        let into = !self.no_target_directory && is_directory(fs, &target).await.with_context(context)?;
        ensure!(
            into || self.sources.len() == 1,
            "several sources need a directory, and {} is none",
            self.target.display()
        );
        each(verb, &self.sources, async |source| {
            let source = match are_text {
                true => bytes(source).to_vec(),
                false => typed_path::resolve(fs, source, LastLink::Itself).await?,
            };
            let (own_name, target) = (as_path(&source).file_name().filter(|_| into), as_path(&target));
            let target = own_name.map_or(target.to_owned(), |name| target.join(name));
            act(&source, bytes(&target)).await.with_context(|| format!("to {}", target.display()))
        })
        .await
    }
}
