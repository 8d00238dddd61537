//! `rankfs seal`: seals a tree, removes a sealed one, or makes a directory's name permanent.

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use indicatif::{HumanCount, ProgressBar};
use rankfs_admin::{local_paths, subtree::directory};
use rankfs_client::{Paths, SealProgress, current_user};
use rankfs_proto::Errno;

use super::{
    session,
    typed_path::{self, LastLink},
};

const REDRAW: Duration = Duration::from_millis(100);
/// Between two lines of progress, where there is no terminal.
const REDRAWS_PER_LINE: u64 = 50;

#[derive(clap::Args)]
#[command(after_help = typed_path::HELP)]
pub struct Args {
    /// A directory. One in a mount needs no credential, except with --name
    path: PathBuf,
    /// Delete a sealed tree; its space is freed once no mount has it
    #[arg(long, conflicts_with = "name")]
    remove: bool,
    // Off by default. The kernel may keep permanent names, which saves the trips for the path above a sealed tree.
    // That gain was not timed by itself. It is off because it cannot be undone. Turn it on for directories such as
    // /software, which will never move or change hands. See journals 108 and 111.
    /// Make just this directory's name, owner and mode permanent, which cannot be undone (for administrators)
    #[arg(long)]
    name: bool,
    /// The name of a credential in the cluster's folder [default: client, or admin with --name or if the folder has only that]
    #[arg(long, value_name = "NAME")]
    credential: Option<String>,
}

pub async fn run(dir: &Path, Args { path, remove, name, credential }: Args) -> Result<()> {
    let context = || format!("cannot {} {}", if remove { "remove" } else { "seal" }, path.display());
    let last = if remove { LastLink::Itself } else { LastLink::ItsTarget };
    let is_for_a_mount = !name && credential.is_none();
    if is_for_a_mount && typed_path::is_in_a_mount(dir, &path, last).await.with_context(context)? {
        let done = if remove { remove_through_mount(&path) } else { seal_through_mount(&path).await };
        return done.with_context(context);
    }
    let credential = credential
        .as_deref()
        .unwrap_or_else(|| if name { "admin" } else { session::default_credential(dir) });
    let work = async |paths: &Paths| {
        let path = typed_path::resolve(paths, &path, last).await?;
        let path = typed_path::as_path(&path);
        match (remove, name) {
            (true, _) => remove_tree(paths, path).await,
            (_, true) => make_permanent(paths, path).await,
            _ => seal(paths, path).await,
        }
    };
    session::run(dir, credential, current_user(), work).await.with_context(context)
}

async fn seal(paths: &Paths, path: &Path) -> Result<()> {
    let (top, progress) = (directory(paths, path.as_os_str().as_bytes()).await?, SealProgress::default());
    tokio::select! {
        sealed = paths.client().seal(paths.caller(), top, &progress) => Ok(sealed?),
        () = show_progress(|| format!("{}: {} names", progress.stage(), HumanCount(progress.inodes()))) => unreachable!(),
    }
}

async fn seal_through_mount(path: &Path) -> Result<()> {
    let opened = local_paths::open(path)?;
    let path = &local_paths::path_of(&opened);
    let (top, report) = (path.to_owned(), || rankfs_mount::seal_report(path));
    tokio::select! {
        sealed = tokio::task::spawn_blocking(move || rankfs_mount::seal(&top)) => {
            sealed?.map_err(|error| report().map_or(error.into(), |why| anyhow!(why)))
        }
        () = show_progress(|| report().unwrap_or_default()) => unreachable!(),
    }
}

/// On standard error, until it is dropped.
async fn show_progress(describe: impl Fn() -> String) {
    let spinner = ProgressBar::new_spinner();
    for redraw in 1u64.. {
        tokio::time::sleep(REDRAW).await;
        if !spinner.is_hidden() {
            spinner.set_message(describe());
        } else if redraw % REDRAWS_PER_LINE == 0 {
            eprintln!("rankfs: {}", describe());
        }
    }
}

async fn remove_tree(paths: &Paths, path: &Path) -> Result<()> {
    let (dir, name) = paths.resolve_parent(path.as_os_str().as_bytes()).await?;
    paths
        .client()
        .remove_sealed(paths.caller(), dir, name)
        .await
        .map_err(|error| why_not_removed(error.errno() as i32, error))
}

fn remove_through_mount(path: &Path) -> Result<()> {
    let path = std::path::absolute(path)?;
    let (dir, name) = path.parent().zip(path.file_name()).context("it is not the top of a sealed tree")?;
    let dir = local_paths::open(dir)?;
    rankfs_mount::remove_sealed(&local_paths::path_of(&dir).join(name))
        .map_err(|error| why_not_removed(error.raw_os_error().unwrap_or_default(), error))
}

fn why_not_removed(errno: i32, error: impl Into<anyhow::Error>) -> anyhow::Error {
    match errno {
        libc::EINVAL => anyhow!("it is not the top of a sealed tree"),
        libc::EPERM => anyhow!("only its owner, or root, can remove a sealed tree"),
        _ => error.into(),
    }
}

async fn make_permanent(paths: &Paths, path: &Path) -> Result<()> {
    let dir = directory(paths, path.as_os_str().as_bytes()).await?;
    let Err(error) = paths.client().seal_name(paths.caller(), dir).await else { return Ok(()) };
    let parent = path.parent().unwrap_or(Path::new("/")).display();
    match error.errno() {
        Errno::Invalid => {
            bail!("its parent's name is not permanent: run `rankfs seal --name {parent}` first")
        }
        Errno::Denied => bail!("not everyone may search {parent}, so names in it cannot be cached"),
        Errno::NotPermitted => bail!("it is in a sealed tree, or this is not an administrator's credential"),
        _ => Err(error.into()),
    }
}
