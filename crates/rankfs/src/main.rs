//! The `rankfs` command. `commands` has a module for each subcommand, and `web` serves the status page and metrics.
//! `threads` keeps librados from aborting it.

mod allocator;
mod commands;
mod threads;
mod web;

use std::{io::Write, sync::LazyLock};

use crate::commands::Cli;
use rankfs_admin::{log::Log, output::OutputClosed, runtime::exit};
use rankfs_proto::level::RELEASE;

/// What `--version` prints, and `status` shows of each daemon.
static BUILD: LazyLock<String> = LazyLock::new(|| format!("{RELEASE} ({})", env!("RANKFS_COMMIT")));

fn main() {
    match Cli::from_arguments().run() {
        Ok(()) => exit(0),
        // The reader has seen enough, as with `rankfs fs ls | head`.
        Err(error) if error.is::<OutputClosed>() => exit(0),
        Err(error) => {
            _ = Log.write_all(format!("rankfs: {error:#}\n").as_bytes());
            exit(1)
        }
    }
}
