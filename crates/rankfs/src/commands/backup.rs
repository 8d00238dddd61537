//! `rankfs backup`: copies the file system to a folder while the cluster serves, and reads such folders.

use std::{
    num::{NonZeroU16, NonZeroU64},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use indicatif::BinaryBytes;
use itertools::Itertools;
use rankfs_admin::{
    Admin,
    backup::{self, Copied, Destination, Fetched, Listed, Options, Verified, back_up},
    local_paths::refuse_users_links,
    output::{say, table},
};
use rankfs_proto::{control::GoodBackup, snapshot::MAX_SNAPSHOTS};
use tokio::task::spawn_blocking;

use super::{session, snapshot, typed_path, values};

/// Of one backup's problems. A lost disk may have had millions of blocks.
const MOST_SHOWN: usize = 20;

#[derive(clap::Args)]
#[command(
    after_help = format!("A later backup to the same folder copies only what that lacks, so one that was interrupted goes on where it \
    stopped.\nThe folder gives up its oldest backups by itself. --list, --verify and --fetch need no cluster.\n\
    S3 needs AWS_ENDPOINT_URL, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and perhaps AWS_REGION.\n\n{}", typed_path::HELP),
    group = clap::ArgGroup::new("reading").args(["list", "verify", "fetch"]).conflicts_with_all(["metadata_only", "exclude", "keep", "rate", "warn_after"]),
    group = clap::ArgGroup::new("of_one").args(["verify", "fetch"]),
)]
pub struct Args {
    /// A folder outside the file system, or s3://BUCKET/FOLDER: a new one, or one with earlier backups
    folder: PathBuf,
    #[command(flatten)]
    key: Key,
    /// Copy no contents. A snapshot then keeps them in the data pool, and they are lost with that
    #[arg(long)]
    metadata_only: bool,
    /// Leave out the contents of the files below this directory. It may be repeated
    #[arg(long, value_name = "PATH", conflicts_with = "metadata_only")]
    exclude: Vec<PathBuf>,
    /// How many backups the folder keeps from now on [default: 7, and all that were its latest in the last two days]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..MAX_SNAPSHOTS as i64))]
    keep: Option<u16>,
    /// Read no more from the cluster in a second, such as 200M
    #[arg(long, value_name = "BYTES", value_parser = rate)]
    rate: Option<NonZeroU64>,
    /// Have `rankfs status` warn once this backup is so old, unless another has followed it; or `off`
    #[arg(long, value_name = "AGE", default_value = "8d", value_parser = age_or_none)]
    // With its whole path, clap takes the type for one value, and not for an option that may be absent.
    warn_after: std::option::Option<Duration>,
    /// Make none, and show those that it has
    #[arg(long)]
    list: bool,
    /// Make none, and read every byte of those that it has against its digest
    #[arg(long)]
    verify: bool,
    /// Make none, and copy this file or tree out of the latest
    #[arg(long, value_name = "PATH", requires = "to")]
    fetch: Option<PathBuf>,
    /// The new local name for what is fetched
    #[arg(long, value_name = "NEW", requires = "fetch")]
    to: Option<PathBuf>,
    /// Which backup to verify or fetch from, by the name that --list shows
    #[arg(long, value_name = "NAME", requires = "of_one")]
    snapshot: Option<String>,
}

#[derive(clap::Args)]
pub struct Key {
    /// For S3: the key that encrypts the tables. The first backup makes it [default: backup.key in the cluster's folder]
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
}

fn rate(text: &str) -> Result<NonZeroU64> {
    let bytes = values::size(text.trim().trim_end_matches("/s"))?;
    NonZeroU64::new(bytes)
        .filter(|_| bytes >= 64 << 10)
        .context("it is in bytes a second, and must be 64K at least")
}

fn age_or_none(text: &str) -> Result<Option<Duration>> {
    (!values::is_none(text)).then(|| values::age(text)).transpose()
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let Args { folder, metadata_only, exclude, keep, rate, warn_after, snapshot, .. } = args;
    let folder = Destination::new(folder, args.key.key, dir)?;
    refuse_users_links(&folder.local_paths()[0])?;
    if args.list {
        return spawn_blocking(move || list(&folder)).await?;
    } else if args.verify {
        return spawn_blocking(move || verify(&folder, snapshot.as_deref())).await?;
    } else if let Some((path, to)) = args.fetch.zip(args.to) {
        let path = typed_path::resolve_alone(dir, "admin", &path)
            .await
            .with_context(|| format!("cannot fetch {path:?}"))?;
        return spawn_blocking(move || fetch(&folder, snapshot.as_deref(), &path, &to)).await?;
    }
    for path in folder.local_paths() {
        refuse_users_links(&path)?;
        typed_path::refuse_own_mounts(dir, &path)
            .with_context(|| format!("cannot use {}", path.display()))?;
    }
    session::as_admin(dir, async |paths| {
        let mut left_out = Vec::new();
        for path in &exclude {
            let top = typed_path::top_of_scan(paths, path).await.with_context(|| format!("cannot leave out {path:?}"))?;
            left_out.push(top.into_path());
        }
        let options = Options { metadata_only, keep: keep.and_then(NonZeroU16::new), left_out, bytes_per_second: rate };
        let Copied { ranks, kept, bytes, new_bytes, spared } =
            back_up(dir, paths.client(), &folder, options).await?;
        let time = kept[kept.len() - 1].snapshot.time;
        let good = GoodBackup { time, has_contents: !metadata_only, warn_after };
        if let Err(error) = Admin::open(dir)?.record_backup(good).await {
            eprintln!("rankfs: the backup is good, but `rankfs status` may not show it: {error:#}");
        }
        for name in spared {
            eprintln!(
                "rankfs: a backup that this folder has given up was made in another. Its snapshot {name} stays: \
                 remove it if that folder is gone"
            );
        }
        if let Some(key) = folder.key_file() {
            say(format_args!("Nothing can be restored without the key {}: keep a copy of it off the site.", key.display()))?;
        }
        let name = &kept[kept.len() - 1].snapshot.name;
        say(match metadata_only {
            true => format!(
                "{folder} has the metadata of {ranks} ranks, in {} MiB. The snapshot {name} keeps the files' contents for it.",
                bytes.div_ceil(1 << 20)
            ),
            false => format!("{folder} has {name}, with the files' contents. It copied {}.", BinaryBytes(new_bytes)),
        })?;
        say(format_args!("Backups in the folder: {}, the oldest from {}.", kept.len(), snapshot::taken(&kept[0].snapshot)))
    })
    .await
}

fn list(folder: &Destination) -> Result<()> {
    let backups = backup::list(folder)?;
    ensure!(!backups.is_empty(), "{folder} has no finished backup");
    if backups.iter().all(|backup| backup.contents.is_none()) {
        return say(snapshot::as_table(&backups.into_iter().map(|backup| backup.snapshot).collect_vec()));
    }
    let row = |Listed { snapshot, contents }| {
        let contents = contents.map_or("none".to_owned(), |contents| {
            let trees = contents
                .left_out
                .iter()
                .flat_map(|(trees, _)| trees)
                .map(|it| values::printable(it).into_owned());
            let lacking = trees.chain((contents.lost > 0).then(|| "what was lost".to_owned())).join(", ");
            if lacking.is_empty() { "all".to_owned() } else { format!("all but {lacking}") }
        });
        [snapshot.name.clone(), snapshot::taken(&snapshot), contents]
    };
    say(table(["NAME", "TAKEN", "CONTENTS"], backups.into_iter().map(row)))
}

fn verify(folder: &Destination, snapshot: Option<&str>) -> Result<()> {
    let Verified { backups, without_contents, bytes } = backup::verify(folder, snapshot)?;
    for (name, problems) in &backups {
        match problems.len() {
            0 => say(format_args!("{name} is whole"))?,
            count => say(format_args!("{name} is damaged, in {count} places:"))?,
        }
        problems.iter().take(MOST_SHOWN).try_for_each(|problem| say(format_args!("  {problem}")))?;
    }
    let damaged = backups.iter().filter(|(_, problems)| !problems.is_empty()).count();
    ensure!(
        damaged == 0,
        "{damaged} of {} backups are damaged. The next backup copies again what the cluster still has",
        backups.len()
    );
    if without_contents > 0 {
        say(format_args!(
            "{without_contents} of them have only the metadata, so their contents were not read."
        ))?;
    }
    say(format_args!("{} were read.", BinaryBytes(bytes)))
}

fn fetch(folder: &Destination, snapshot: Option<&str>, path: &[u8], to: &Path) -> Result<()> {
    refuse_users_links(to)?;
    let Fetched { names, bytes, problems } = backup::fetch(folder, snapshot, path, to)?;
    problems.iter().for_each(|problem| eprintln!("rankfs: {problem}"));
    ensure!(
        problems.is_empty(),
        "{} names are missing or lack attributes, and the other {names} are whole",
        problems.len()
    );
    say(format_args!("{} has {names} names, and {}.", to.display(), BinaryBytes(bytes)))
}
