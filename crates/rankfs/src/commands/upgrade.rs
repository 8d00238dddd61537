//! `rankfs upgrade`: the steps of an upgrade while jobs run.

use std::{path::Path, time::Duration};

use anyhow::Result;
use rankfs_admin::{
    Admin,
    output::say,
    upgrade::{Progress, finish, prepare, raise_if_too_old},
};
use rankfs_proto::Level;

use super::Format;

/// Long enough for a new standby to read a large journal.
const PREPARE_PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    step: Option<Step>,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Return once a daemon can be restarted without holding up jobs; a server's rank is moved to a standby
    Prepare {
        /// A monitor's or a server's, as `rankfs upgrade` shows it
        name: String,
    },
    /// Raise the cluster to this release's level, once every daemon runs it, or from an older level while all are stopped; the earlier release then cannot be put back
    Finish,
}

pub async fn run(dir: &Path, Args { step, format }: Args) -> Result<()> {
    match step {
        None => {
            let progress = Progress::ask(&Admin::open_to_watch(dir)?).await?;
            if format.json { say(serde_json::to_string_pretty(&progress)?) } else { say(progress) }
        }
        Some(Step::Prepare { name }) => {
            prepare(&Admin::open(dir)?, &name, PREPARE_PATIENCE, |lack| eprintln!("Waiting, because {lack}"))
                .await?;
            say(format_args!("{name} can be restarted now"))
        }
        Some(Step::Finish) => {
            let (admin, level) = (Admin::open(dir)?, Level::NEWEST);
            if admin.status().await.is_err() && raise_stopped(dir).await?.is_some() {
                return say(format_args!(
                    "the stopped cluster is at level {level}: start this release's daemons"
                ));
            }
            match finish(&admin).await? {
                Level::NEWEST => {
                    say(format_args!("the cluster is at level {level} already, which is this program's"))
                }
                _ => say(format_args!(
                    "the cluster is at level {level}: `rankfs upgrade` shows the mounts to replace"
                )),
            }
        }
    }
}

pub(super) async fn raise_stopped(dir: &Path) -> Result<Option<Level>> {
    let dir = dir.to_owned();
    tokio::task::spawn_blocking(move || raise_if_too_old(&dir)).await?
}
