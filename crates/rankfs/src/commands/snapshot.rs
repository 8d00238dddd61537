//! `rankfs snapshot`: takes, lists, compares, schedules and removes snapshots of the whole file system.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, ensure};
use jiff::SignedDuration;
use rankfs_admin::{
    diff::{Diff, diff},
    output::{print_bytes, say, table},
    snapshots,
};
use rankfs_client::Client;
use rankfs_proto::{
    Caller,
    snapshot::{MAX_SNAPSHOTS, Schedule, Snapshot, SnapshotList, SnapshotRequest, is_for_backups},
};
use serde_json::json;

use super::{Format, session, values::printable};

#[derive(clap::Subcommand)]
pub enum Args {
    /// Take one, with every change that has been answered so far. `rankfs mount --snapshot` shows it
    Create { name: String },
    /// Remove one. Its space comes back within seconds, and its mounts fail from then on
    Remove {
        name: String,
        /// Also if backups need it. Those cannot be restored once a file of theirs has been changed or removed
        #[arg(long)]
        yes: bool,
    },
    /// List them, oldest first, and show the schedule
    List {
        #[command(flatten)]
        format: Format,
        /// The credential to ask with [default: client, or admin if only that one is there]
        #[arg(long, value_name = "NAME")]
        credential: Option<String>,
    },
    /// Print each path that the second has made or changed, from the root, as `rsync --files-from` takes them
    Diff {
        from: String,
        to: String,
        /// End each path with a zero byte, for `rsync --from0`. A name with a line break needs it
        #[arg(short = '0', long, conflicts_with = "json")]
        print0: bool,
        #[command(flatten)]
        format: Format,
    },
    // A new cluster has no schedule. With one, what was deleted by mistake can be brought back. It is off because
    // snapshots keep deleted data in the store, and slow calls: with one every 2 s, the p99 of reads was 98 to 134
    // ms, against 26 to 35. Turn it on, at an interval such as an hour, if the store has room for what is deleted
    // in that time. See journals 145 and 146.
    /// Have the cluster take one at intervals, and remove the oldest of those. Each interval is a schedule of its own
    Schedule {
        /// Such as 15m, 6h or 1d
        #[arg(long, value_name = "INTERVAL", value_parser = seconds, required_unless_present = "off")]
        every: Option<u64>,
        /// How many to keep
        #[arg(long, value_parser = clap::value_parser!(u16).range(1..MAX_SNAPSHOTS as i64), required_unless_present = "off")]
        keep: Option<u16>,
        /// End the schedule that --every names, or else all. The snapshots that they have taken stay
        #[arg(long, conflicts_with = "keep")]
        off: bool,
        #[command(flatten)]
        format: Format,
    },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let credential = match &args {
        Args::List { credential: Some(named), .. } => named,
        Args::List { .. } => session::default_credential(dir),
        _ => "admin",
    };
    session::run(dir, credential, Caller::root(), async |paths| match &args {
        Args::Create { name } => {
            ensure!(!is_for_backups(name), "that name is kept for backups: choose another");
            snapshots::create(paths.client(), name).await.map(drop)
        }
        Args::Remove { name, yes } => {
            let is_needed = snapshots::find(paths.client(), name).await?.is_needed_by_backups();
            ensure!(
                *yes || !is_needed,
                "{name} keeps the files' contents for a backup, which would be lost. Give --yes if you want that. \
                 `rankfs backup FOLDER --keep N` gives up a folder's oldest"
            );
            snapshots::remove(paths.client(), name).await
        }
        Args::List { format, .. } => {
            show(snapshots::ask(paths.client(), SnapshotRequest::List).await?, format)
        }
        Args::Diff { from, to, print0, format } => show_diff(diff(paths.client(), from, to).await?, *print0, format),
        Args::Schedule { every, keep, format, .. } => schedule(paths.client(), *every, *keep, format).await,
    })
    .await
}

async fn schedule(client: &Client, every: Option<u64>, keep: Option<u16>, format: &Format) -> Result<()> {
    let before = snapshots::ask(client, SnapshotRequest::List).await?.schedules;
    let (same, others): (Vec<_>, Vec<_>) = before.into_iter().partition(|it| Some(it.every_seconds) == every);
    let request = match every.zip(keep) {
        Some((every_seconds, keep)) => {
            let room = MAX_SNAPSHOTS as u16 - 1 - others.iter().map(|it| it.keep).sum::<u16>();
            ensure!(
                keep <= room,
                "the other schedules leave room to keep only {room}: have one of them keep fewer"
            );
            SnapshotRequest::Schedule(Schedule { every_seconds, keep })
        }
        None => {
            ensure!(
                every.is_none() || !same.is_empty(),
                "no schedule has that interval: see `rankfs snapshot list`"
            );
            SnapshotRequest::Unschedule(every)
        }
    };
    let schedules = snapshots::ask(client, request).await?.schedules;
    if format.json {
        return say(json!({ "schedules": schedules }));
    }
    if schedules.len() > 1 {
        tell_of(&schedules);
    }
    Ok(())
}

fn show_diff(
    Diff { made, changed, removed, renamed, linked }: Diff,
    print0: bool,
    format: &Format,
) -> Result<()> {
    if format.json {
        let [made, changed, removed, linked] =
            [&made, &changed, &removed, &linked].map(|it| Vec::from_iter(it.iter().map(|it| printable(it))));
        let renamed =
            renamed.iter().map(|(from, to)| json!({ "from": printable(from), "to": printable(to) }));
        return say(
            json!({ "made": made, "changed": changed, "removed": removed, "renamed": Vec::from_iter(renamed), "linked": linked }),
        );
    }
    // For `/`, rsync would copy all that is in the root.
    let paths = made
        .iter()
        .chain(&changed)
        .chain(&linked)
        .chain(renamed.iter().map(|(_, to)| to))
        .filter(|path| *path != b"/");
    let mut text = Vec::new();
    for path in BTreeSet::from_iter(paths) {
        let is_one_line = !path.contains(&b'\n') && !path.contains(&b'\r');
        ensure!(
            print0 || is_one_line,
            "{} has a line break: give --print0, and `rsync --from0`",
            printable(path)
        );
        text.extend_from_slice(path);
        text.push(if print0 { 0 } else { b'\n' });
    }
    print_bytes(&text)
}

fn seconds(interval: &str) -> Result<u64> {
    Some(super::values::duration(interval)?.as_secs())
        .filter(|seconds| *seconds > 0)
        .context("it must be a second at least")
}

pub fn taken(snapshot: &Snapshot) -> String {
    jiff::Timestamp::from_second(snapshot.time.seconds).unwrap_or_default().to_string()
}

pub fn as_table(snapshots: &[Snapshot]) -> String {
    table(["NAME", "TAKEN"], snapshots.iter().map(|it| [it.name.clone(), taken(it)]))
}

/// Standard output has only the snapshots, so that a script can look for a name in it.
fn show(SnapshotList { snapshots, schedules, hindrance }: SnapshotList, format: &Format) -> Result<()> {
    if format.json {
        let snapshots: Vec<_> =
            snapshots.iter().map(|it| json!({ "name": it.name, "taken": taken(it) })).collect();
        return say(json!({
            "snapshots": snapshots,
            "schedule": schedules.first(),
            "schedules": schedules,
            "hindrance": hindrance,
        }));
    }
    if !snapshots.is_empty() {
        say(as_table(&snapshots))?;
    }
    tell_of(&schedules);
    hindrance.inspect(|why| eprintln!("One is due, but {why}."));
    Ok(())
}

fn tell_of(schedules: &[Schedule]) {
    for &Schedule { every_seconds, keep } in schedules {
        eprintln!(
            "One is taken every {:#}, and {keep} of those are kept.",
            SignedDuration::from_secs(every_seconds as i64)
        );
    }
}
