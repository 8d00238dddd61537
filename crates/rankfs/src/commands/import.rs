//! `rankfs import`: bulk-loads a tree.

use std::{
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result};
use indicatif::{HumanBytes, HumanCount};
use rankfs_admin::{
    import::{Archive, FIND_FORMAT, Imported, Source, import},
    output::say,
};
use rankfs_namespace::import::MAX_INODES;
use rankfs_net::ClusterConfig;
use rankfs_proto::RankId;

use super::session;

/// Without `--ignore-times` rsync takes the files for up to date, and without `--whole-file` it may try to read them.
const HOW_TO_FILL: &str =
    "To bring the contents in: rsync -aH --ignore-times --whole-file SOURCE/ MOUNT/PATH/";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
#[command(after_help = format!(
    "Only metadata is imported: a file has its size and time, and gives EIO until it is replaced or emptied.\n\
     {HOW_TO_FILL}\n\
     Extended attributes are left out.\n\
     Several imports can run at once, from any machines that can write to the metadata store.\n\n\
     A listing is made, in any order, by:\n  find DIR -printf '{FIND_FORMAT}'"
))]
pub struct Args {
    /// The directory to make, from the root of the file system
    path: OsString,
    /// Take the names and attributes of this local directory
    #[arg(long, group = "source", value_name = "DIR")]
    tree: Option<PathBuf>,
    /// Take them from this listing, or with - from standard input
    #[arg(long, group = "source", value_name = "FILE")]
    listing: Option<PathBuf>,
    /// Make up a sequencing archive of this many files
    #[arg(long, group = "source", value_name = "FILES", value_parser = clap::value_parser!(u64).range(1..=MAX_INODES))]
    generate: Option<u64>,
    /// Chooses the archive's names and attributes
    #[arg(long, default_value_t = 0, conflicts_with_all = ["tree", "listing"])]
    seed: u64,
    /// Pin the tree to this rank [default: it stays on its parent's, unpinned]
    #[arg(long)]
    rank: Option<RankId>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(dir: &Path, Args { path, tree, listing, generate, seed, rank, json }: Args) -> Result<()> {
    let generated = generate.map(|files| Source::Generated(Archive { files, seed }));
    let source = tree.map(Source::Directory).or(listing.map(Source::Listing)).or(generated);
    let source = source.expect("clap requires one of the three");
    let (store, began) = (ClusterConfig::load(dir)?.pools().open_metadata()?, Instant::now());
    let imported = session::as_admin(dir, async |paths| {
        let imported @ Imported { rank, inodes, stored_bytes } =
            import(paths, store, source, path.as_bytes(), rank).await?;
        if json {
            return say(serde_json::to_string(&imported)?);
        }
        let (inodes, bytes, took) = (HumanCount(inodes), HumanBytes(stored_bytes), began.elapsed());
        say(format_args!("{inodes} inodes imported to rank {rank} in {took:.1?}, taking {bytes}"))?;
        match generate {
            Some(_) => Ok(()),
            None => say(format_args!(
                "The files have no contents yet, and plain `rsync -a` would skip them.\n{HOW_TO_FILL}"
            )),
        }
    });
    imported.await.with_context(|| format!("cannot import {}", path.display()))
}
