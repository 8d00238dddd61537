//! `rankfs du`: a tree's bytes and files, by directory or by owner.

use std::{
    cmp::Reverse,
    path::{Path, PathBuf},
};

use anyhow::Result;
use indicatif::HumanBytes;
use rankfs_admin::{
    output::{say, table},
    scan::usage::{Subtree, Sum, Usage, usage},
};
use serde::Serialize;

use super::{Format, session, typed_path, values};

#[derive(clap::Args)]
#[command(after_help = format!("A file with several names counts once. Holes count only among the apparent bytes.\n\n{}", typed_path::HELP))]
pub struct Args {
    /// A directory
    path: PathBuf,
    /// Also show each directory down to this many levels below it
    #[arg(short, long, value_name = "LEVELS", default_value_t = 0)]
    depth: u32,
    /// Also show each owner's part
    #[arg(long)]
    by: Option<Owner>,
    #[command(flatten)]
    format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Owner {
    User,
    Group,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    top: OfTree,
    /// The largest first, as are the owners.
    below: Vec<OfTree>,
    owners: Vec<OfOwner>,
}

#[derive(Serialize)]
struct OfTree {
    path: String,
    #[serde(flatten)]
    sum: Sum,
    directories: u64,
}

#[derive(Serialize)]
struct OfOwner {
    id: u32,
    name: String,
    #[serde(flatten)]
    sum: Sum,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let top = typed_path::top_of_scan(paths, &args.path).await?;
        let report = Report::new(usage(paths.client(), top, args.depth).await?, args.by);
        if args.format.json { say(serde_json::to_string(&report)?) } else { report.print() }
    })
    .await
}

impl Report {
    fn new(Usage { subtrees, by_user, by_group }: Usage, by: Option<Owner>) -> Report {
        let of_tree = |Subtree { path, sum, directories }| OfTree {
            path: values::printable(&path).into(),
            sum,
            directories,
        };
        let mut below: Vec<_> = subtrees.into_iter().map(of_tree).collect();
        let top = below.remove(0);
        below.sort_by_key(|tree| Reverse(tree.sum.bytes));
        let (sums, name): (_, fn(u32) -> String) = match by {
            Some(Owner::User) => (by_user, values::user_name),
            Some(Owner::Group) => (by_group, values::group_name),
            None => return Report { top, below, owners: Vec::new() },
        };
        let mut owners: Vec<_> =
            sums.into_iter().map(|(id, sum)| OfOwner { id, name: name(id), sum }).collect();
        owners.sort_by_key(|owner| Reverse(owner.sum.bytes));
        Report { top, below, owners }
    }

    fn print(self) -> Result<()> {
        let size = |bytes| HumanBytes(bytes).to_string();
        let trees = [self.top].into_iter().chain(self.below).map(|OfTree { path, sum, directories }| {
            [size(sum.bytes), size(sum.apparent_bytes), sum.files.to_string(), directories.to_string(), path]
        });
        say(table(["BYTES", "APPARENT", "FILES", "DIRECTORIES", "PATH"], trees))?;
        if self.owners.is_empty() {
            return Ok(());
        }
        let owners = self.owners.into_iter();
        let owners = owners.map(|OfOwner { name, sum, .. }| {
            [size(sum.bytes), size(sum.apparent_bytes), sum.files.to_string(), name]
        });
        say(format_args!("\n{}", table(["BYTES", "APPARENT", "FILES", "OWNER"], owners)))
    }
}
