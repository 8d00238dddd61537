//! `rankfs mount --replace`, which asks a mount to hand itself to this program.

use std::{io, path::Path, time::Duration};

use anyhow::{Context, Result, ensure};
use rankfs_admin::output::say;
use rankfs_mount::{Replaced, Wish};

/// For how long a replacement may hold calls up.
pub const USUAL_PAUSE_SECONDS: u64 = 2;
/// A client that has been silent for 30 s must doubt its locks.
pub const LONGEST_PAUSE_SECONDS: u64 = 20;

pub fn run(path: &Path, seconds: u64) -> Result<()> {
    ask(path, seconds, false)
}

/// For a remount. A mount that runs this very program is left alone, and one that cannot be asked is no reason to fail.
pub fn if_outdated(path: &Path) -> Result<()> {
    let is_out_of_reach = |error: &anyhow::Error| {
        error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::NotFound)
    };
    match ask(path, USUAL_PAUSE_SECONDS, true) {
        Err(error) if is_out_of_reach(&error) => eprintln!("rankfs: {error:#}"),
        outcome => outcome?,
    }
    Ok(())
}

fn ask(path: &Path, seconds: u64, unless_running: bool) -> Result<()> {
    ensure!(rankfs_mount::is_mounted(path), "rankfs is not mounted on {}", path.display());
    let wish = Wish::for_this_program(Duration::from_secs(seconds), unless_running)
        .context("cannot find this program")?;
    let replaced = rankfs_mount::replace(&path.components().as_path().canonicalize()?, &wish);
    if let Some(Replaced { process, build, pause }) =
        replaced.with_context(|| format!("cannot replace the mount on {}", path.display()))?
    {
        let (path, pause) = (path.display(), pause.as_secs_f64());
        say(format_args!(
            "{path} is now served by rankfs {build}, as process {process}. Calls were held up for {pause:.3} s"
        ))?;
    }
    Ok(())
}
