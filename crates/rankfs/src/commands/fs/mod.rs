//! Namespace operations without a mount, in the manner of coreutils.

mod make;
mod name;
mod remove;
mod show;

use std::{
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use rankfs_admin::output::OutputClosed;
use rankfs_client::{Paths, protections::Protections};
use rankfs_proto::{Caller, Entry, Errno};
use rustix::{
    fs::{FileType, Mode},
    io::Errno as Local,
    process::umask,
};

use super::{
    session,
    typed_path::{
        self,
        LastLink::{self, ItsTarget, Itself},
    },
};

#[derive(clap::Args)]
#[command(after_help = typed_path::HELP)]
pub struct Args {
    /// The name of a credential in the cluster's folder [default: client, or admin if the folder has only that]
    #[arg(long, global = true, value_name = "NAME")]
    credential: Option<String>,
    #[command(subcommand)]
    operation: Operation,
}

#[derive(clap::Subcommand)]
enum Operation {
    /// Make directories
    Mkdir {
        /// Make missing parents too, and accept a directory that exists
        #[arg(short, long)]
        parents: bool,
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
    /// Make empty files, or set the times of those that exist
    Touch {
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
    /// List directories, a name a line
    Ls {
        /// Show the mode, links, owner, group, size and time of each
        #[arg(short)]
        long: bool,
        /// [default: the working directory if that is in a mount, or else the root]
        paths: Vec<PathBuf>,
    },
    /// Show attributes, and the rank that has them
    Stat {
        /// Follow a symbolic link
        #[arg(short = 'L', long)]
        dereference: bool,
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
    /// Rename, or move into a directory
    Mv {
        /// Fail rather than replace
        #[arg(short, long)]
        no_clobber: bool,
        #[command(flatten)]
        names: name::Names,
    },
    /// Make hard links
    Ln {
        /// Make symbolic links instead
        #[arg(short, long)]
        symbolic: bool,
        #[command(flatten)]
        names: name::Names,
    },
    /// Remove files and empty directories
    Rm {
        /// Remove directories with all that they hold
        #[arg(short, short_alias = 'R', long)]
        recursive: bool,
        /// Accept a name that does not exist
        #[arg(short, long)]
        force: bool,
        #[arg(required = true)]
        paths: Vec<PathBuf>,
    },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    // The only way to read the mask is to set it.
    let mask = umask(Mode::empty());
    umask(mask);
    let caller = Caller { umask: mask.bits() as u16, ..rankfs_client::current_user() };
    let credential = args.credential.as_deref().unwrap_or_else(|| session::default_credential(dir));
    let perform =
        async |fs: &Paths| perform(&fs.clone().with(Protections::of_this_machine()), args.operation).await;
    session::run(dir, credential, caller, perform).await
}

async fn perform(fs: &Paths, operation: Operation) -> Result<()> {
    let inside = async |path: &Path, last: LastLink| typed_path::resolve(fs, path, last).await;
    match operation {
        Operation::Mkdir { parents, paths } => {
            let last = if parents { ItsTarget } else { Itself };
            each("make", &paths, async |path| make::mkdir(fs, &inside(path, last).await?, parents).await)
                .await
        }
        Operation::Touch { paths } => {
            each("touch", &paths, async |path| make::touch(fs, &inside(path, ItsTarget).await?).await).await
        }
        Operation::Ls { long, mut paths } => {
            if paths.is_empty() {
                paths.push(if rankfs_mount::is_in_a_mount(".".as_ref()) { "." } else { ":/" }.into());
            }
            let list = async |path: &Path| {
                let found = inside(path, directory_or_itself(path).await?).await?;
                show::list(fs, (bytes(path), &found), long, paths.len() > 1).await
            };
            each("list", &paths, list).await
        }
        Operation::Stat { dereference, paths } => {
            let last = if dereference { ItsTarget } else { Itself };
            each("stat", &paths, async |path| show::stat(fs, &inside(path, last).await?, dereference).await)
                .await
        }
        Operation::Mv { no_clobber, names } => name::rename(fs, names, no_clobber).await,
        Operation::Ln { symbolic, names } => name::link(fs, names, symbolic).await,
        Operation::Rm { recursive, force, paths } => {
            let remove =
                async |path: &Path| remove::remove(fs, &inside(path, Itself).await?, recursive, force).await;
            each("remove", &paths, remove).await
        }
    }
}

/// None only if the path is known to lead nowhere.
async fn lead_to(fs: &Paths, path: &[u8], follow: bool) -> Result<Option<Entry>> {
    match fs.resolve(path, follow).await {
        Err(error) if matches!(error.errno(), Errno::NotFound | Errno::NotDirectory | Errno::Loop) => {
            Ok(None)
        }
        found => Ok(Some(found?)),
    }
}

/// For a path whose last link is followed only if it leads to a directory.
async fn directory_or_itself(path: &Path) -> Result<LastLink> {
    let path = path.to_owned();
    match tokio::task::spawn_blocking(move || rustix::fs::stat(path)).await? {
        Ok(found) if FileType::from_raw_mode(found.st_mode).is_dir() => Ok(ItsTarget),
        // The path may be meant from the root of the file system, and so be nothing to this machine.
        Ok(_) | Err(Local::NOENT | Local::NOTDIR | Local::LOOP | Local::ACCESS | Local::NAMETOOLONG) => {
            Ok(Itself)
        }
        Err(error) => Err(error).context("cannot tell whether it is a directory"),
    }
}

/// Goes on past a path that fails, and reports every failure.
async fn each(verb: &str, paths: &[PathBuf], act: impl AsyncFn(&Path) -> Result<()>) -> Result<()> {
    let mut outcome = Ok(());
    for path in paths {
        match act(path).await {
            Ok(()) => {}
            Err(error) if error.is::<OutputClosed>() => return Err(error),
            failed => {
                let failed = failed.with_context(|| format!("cannot {verb} {}", path.display()));
                if let Err(earlier) = std::mem::replace(&mut outcome, failed) {
                    eprintln!("rankfs: {earlier:#}");
                }
            }
        }
    }
    outcome
}

fn bytes(path: &Path) -> &[u8] {
    path.as_os_str().as_bytes()
}
