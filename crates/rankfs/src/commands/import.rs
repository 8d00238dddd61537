//! `rankfs import`: copies a tree in, or loads names and attributes in bulk.

use std::{
    ffi::OsString,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use indicatif::{HumanBytes, HumanCount};
use rankfs_admin::{
    import::{
        Archive, FIND_FORMAT, Imported, Source, import,
        tree::{Options, import_tree},
    },
    output::say,
};
use rankfs_namespace::import::MAX_INODES;
use rankfs_net::ClusterConfig;
use rankfs_proto::{Name, RankId};

use super::{
    session,
    typed_path::{self, LastLink},
};

const HOW_TO_FILL: &str =
    "To bring the contents in: rankfs import PATH --tree SOURCE, or rsync -aH SOURCE/ MOUNT/PATH/";

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true))]
#[command(after_help = format!(
    "--tree copies contents, holes, extended attributes, access lists, hard links, special files, owners and times.\n\
     A file gets its name only once it has been read back whole. Run it again to resume, or to copy what has changed.\n\
     It removes no name that the source lacks, and undoes nothing that users have done to the copy.\n\n\
     --listing and --generate make a new directory, with no contents and no extended attributes: a file is a byte short,\n\
     shows the year 1970, and gives EIO until it is replaced or emptied.\n\
     {HOW_TO_FILL}\n\
     A listing is made, in any order, by:\n  find DIR -printf '{FIND_FORMAT}'\n\n\
     Imports to different directories can run at once, from any machines that have an administrator's credential.\n\n{}", typed_path::HELP
))]
pub struct Args {
    /// The directory to make or bring up to date
    path: PathBuf,
    /// Copy all that is in this local directory
    #[arg(long, group = "source", value_name = "DIR")]
    tree: Option<PathBuf>,
    /// Take only names and attributes, from this listing, or with - from standard input
    #[arg(long, group = "source", value_name = "FILE")]
    listing: Option<PathBuf>,
    // Off by default. It gains no speed. It is off because a listing cannot show a list, and the mode alone would then open a
    // file to its whole group. Turn it on if the source uses no lists. See journal bug-H1311.
    /// The listed files have no access control lists, so give each group all its rights, and not just those that everyone has
    #[arg(long, conflicts_with_all = ["tree", "generate"])]
    no_acls: bool,
    /// Make up a sequencing archive of this many files
    #[arg(long, group = "source", value_name = "FILES", value_parser = clap::value_parser!(u64).range(1..=MAX_INODES))]
    generate: Option<u64>,
    /// Chooses the archive's names and attributes
    #[arg(long, default_value_t = 0, conflicts_with_all = ["tree", "listing"])]
    seed: u64,
    // Off by default. It finds a copy that differs although its size and times give no sign of that, as after damage. It is
    // off because it reads both trees whole. Turn it on for a last run before the source is deleted. See journal 190.
    /// Compare the contents of every file that is there already, whatever its times say
    #[arg(long, conflicts_with_all = ["listing", "generate"])]
    checksum: bool,
    // Off by default. It gains no speed. It is off because such a file may be somebody's only copy. Turn it on if nobody has
    // begun to work in the new place. See journal 190.
    /// Undo what users have written, changed or removed in rankfs, and open directories that are not copies of their sources
    #[arg(long, conflicts_with_all = ["listing", "generate"])]
    overwrite: bool,
    /// Leave out this extended attribute; may be repeated
    #[arg(long, value_name = "NAME", conflicts_with_all = ["listing", "generate"])]
    without_xattr: Vec<OsString>,
    /// Pin the tree to this rank [default: it stays on its parent's, unpinned]
    #[arg(long)]
    rank: Option<RankId>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let generated = args.generate.map(|files| Source::Generated(Archive { files, seed: args.seed }));
    let listed = args.listing.clone().map(|file| Source::Listing { file, has_no_acls: args.no_acls });
    let imported = match listed.or(generated) {
        Some(source) => load(dir, source, &args).await,
        None => copy(dir, args.tree.clone().expect("clap requires one of the three"), &args).await,
    };
    imported.with_context(|| format!("cannot import {}", args.path.display()))
}

async fn copy(dir: &Path, tree: PathBuf, args: &Args) -> Result<()> {
    let &Args { rank, checksum, overwrite, json, .. } = args;
    let without_xattrs = args.without_xattr.iter().map(|name| Name::new(name.as_bytes())).collect();
    let (options, began) = (Options { rank, checksum, overwrite, without_xattrs }, Instant::now());
    session::as_admin(dir, async |paths| {
        let path = typed_path::resolve(paths, &args.path, LastLink::ItsTarget).await?;
        let totals = import_tree(paths, tree, &path, options).await?;
        if json {
            say(serde_json::to_string(&totals)?)?;
        } else {
            say(format_args!("{totals}, on rank {} in {:.1?}", totals.rank, began.elapsed()))?;
        }
        ensure!(
            totals.failed == 0,
            "{} names failed, so keep the source; a second run tries them again",
            totals.failed
        );
        Ok(())
    })
    .await
}

async fn load(dir: &Path, source: Source, args: &Args) -> Result<()> {
    let (store, began) = (ClusterConfig::load(dir)?.pools().open_metadata()?, Instant::now());
    session::as_admin(dir, async |paths| {
        let path = typed_path::resolve(paths, &args.path, LastLink::ItsTarget).await?;
        let imported @ Imported { rank, inodes, stored_bytes } =
            import(paths, store, source, &path, args.rank).await?;
        if args.json {
            return say(serde_json::to_string(&imported)?);
        }
        let (inodes, bytes, took) = (HumanCount(inodes), HumanBytes(stored_bytes), began.elapsed());
        say(format_args!("{inodes} inodes imported to rank {rank} in {took:.1?}, taking {bytes}"))?;
        match args.generate {
            Some(_) => Ok(()),
            None => say(format_args!("The files have no contents yet.\n{HOW_TO_FILL}")),
        }
    })
    .await
}
