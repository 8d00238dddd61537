//! `rankfs quota`: sets, shows, lists and removes quotas.

use std::{
    collections::BTreeSet,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount};
use rankfs_admin::{output::say, quotas, status::quotas::as_table};
use rankfs_client::Paths;
use rankfs_proto::{
    RankId,
    quota::{CountStage, Owner, Quota, TreeId},
};
use serde_json::json;

use super::{
    Format, session,
    typed_path::{self, LastLink},
    values,
};

const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const LOOKS_AT_ONCE: usize = 64;

#[derive(clap::Subcommand)]
#[command(after_help = typed_path::HELP)]
pub enum Args {
    /// Limit a tree, or one owner's part of it. Its first quota has the tree counted, while it stays in use
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        #[command(flatten)]
        top: Top,
        #[command(flatten)]
        whose: Whose,
        /// Such as 500G or 1.5T, in powers of 1,024, or `none` [default: as it is]
        #[arg(long, group = "limits", value_name = "SIZE", value_parser = |it: &str| limit(it, values::size))]
        bytes: Option<Limit>,
        /// Inodes of every kind, such as 200k or 5M, or `none` [default: as it is]
        #[arg(long, group = "limits", value_name = "NUMBER", value_parser = |it: &str| limit(it, values::count))]
        files: Option<Limit>,
        /// Do not wait until the tree has been counted
        #[arg(long)]
        no_wait: bool,
    },
    /// Show the quotas that apply to a path, and who uses how much
    Show {
        /// A path in a mount needs no credential, and shows your own usage
        #[arg(default_value = ".")]
        path: PathBuf,
        #[command(flatten)]
        whose: Whose,
        #[command(flatten)]
        format: Format,
    },
    /// List every quota
    List(Format),
    /// Remove a quota. With its last one, a tree is no longer counted
    Remove {
        #[command(flatten)]
        top: Top,
        #[command(flatten)]
        whose: Whose,
        /// The tree's own, and those of all its users and groups
        #[arg(long, conflicts_with_all = ["user", "group"])]
        all: bool,
    },
    /// Count a tree afresh. That frees it of files which now have names only outside it
    Recount(Top),
}

#[derive(clap::Args)]
pub struct Top {
    /// A directory
    path: PathBuf,
    #[command(flatten)]
    format: Format,
}

#[derive(clap::Args)]
pub struct Whose {
    /// Only the files that this user owns, by name or number
    #[arg(long, value_parser = values::user, conflicts_with = "group")]
    user: Option<u32>,
    /// Only the files of this group, by name or number
    #[arg(long, value_parser = values::group)]
    group: Option<u32>,
}

impl Whose {
    fn owner(&self) -> Owner {
        self.user.map(Owner::User).or(self.group.map(Owner::Group)).unwrap_or(Owner::Anyone)
    }
}

#[derive(Clone, Copy)]
pub struct Limit(Option<u64>);

fn limit(text: &str, parse: fn(&str) -> Result<u64>) -> Result<Limit> {
    let limit = (!values::is_none(text)).then(|| parse(text)).transpose()?;
    // Other file systems take 0 for no limit, so either reading of it would surprise somebody.
    ensure!(limit != Some(0), "give `none` for no limit, or 1 to let nothing more be added");
    Ok(Limit(limit))
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    let context = match &args {
        Args::Set { top, .. } => format!("cannot set a quota on {}", top.path.display()),
        Args::Show { path, .. } => format!("cannot show the quotas of {}", path.display()),
        Args::List(_) => "cannot list the quotas".into(),
        Args::Remove { top, .. } => format!("cannot remove a quota from {}", top.path.display()),
        Args::Recount(top) => format!("cannot count {}", top.path.display()),
    };
    let work = async {
        if let Args::Show { path, whose, format } = &args
            && typed_path::is_in_a_mount(dir, path, LastLink::ItsTarget).await?
        {
            return show_own(path, whose.owner(), format);
        }
        session::as_admin(dir, async |paths| administer(paths, args).await).await
    };
    work.await.context(context)
}

/// From the root, and without repeated or final slashes.
async fn inside(paths: &Paths, typed: &Path) -> Result<Vec<u8>> {
    let path = typed_path::resolve(paths, typed, LastLink::ItsTarget).await?;
    Ok(typed_path::as_path(&path).components().collect::<PathBuf>().as_os_str().as_bytes().to_vec())
}

fn show_own(path: &Path, owner: Owner, format: &Format) -> Result<()> {
    let mut all = rankfs_mount::quotas(path)?;
    ensure!(
        all.is_empty() || all.iter().any(|it| it.account.owner == owner),
        "a mount shows only your own user, and those of your groups that have files or quotas there"
    );
    all.retain(|it| owner == Owner::Anyone || it.account.owner == owner);
    print(all, &BTreeSet::new(), &[], format)
}

async fn administer(paths: &Paths, args: Args) -> Result<()> {
    let has_quota = |it: &Quota| it.limits.is_some();
    match args {
        Args::Set { top, whose, bytes, files, no_wait } => {
            let tree = quotas::set(paths, &inside(paths, &top.path).await?, whose.owner(), |limits| {
                limits.bytes = bytes.map_or(limits.bytes, |Limit(new)| new);
                limits.files = files.map_or(limits.files, |Limit(new)| new);
            })
            .await?;
            if !no_wait {
                await_count(paths, tree).await?;
            }
            report(paths, &[Some(tree)], |it| it.account.owner == whose.owner(), &top.format).await
        }
        Args::Show { path, whose, format } => {
            let trees = quotas::trees_at(paths, &inside(paths, &path).await?).await?;
            let is_wanted = |it: &Quota| [Owner::Anyone, it.account.owner].contains(&whose.owner());
            report(paths, &Vec::from_iter(trees.ids().map(Some)), is_wanted, &format).await
        }
        Args::List(format) => report(paths, &[None], |_| true, &format).await,
        Args::Remove { top, whose, all } => {
            let tree = quotas::remove(paths, &inside(paths, &top.path).await?, (!all).then(|| whose.owner()))
                .await?;
            report(paths, &[Some(tree)], has_quota, &top.format).await
        }
        Args::Recount(top) => {
            let tree = quotas::recount(paths, &inside(paths, &top.path).await?).await?;
            await_count(paths, tree).await?;
            report(paths, &[Some(tree)], has_quota, &top.format).await
        }
    }
}

async fn await_count(paths: &Paths, tree: TreeId) -> Result<()> {
    let mut shown_at = Instant::now();
    quotas::await_count(paths.client(), tree, |found| {
        if shown_at.elapsed() >= PROGRESS_EVERY {
            shown_at = Instant::now();
            eprintln!("counting: {} in {} files so far", HumanBytes(found.bytes), HumanCount(found.files));
        }
    })
    .await
}

async fn report(
    paths: &Paths,
    trees: &[Option<TreeId>],
    is_wanted: impl Fn(&Quota) -> bool,
    format: &Format,
) -> Result<()> {
    let (mut all, silent_ranks) = (Vec::new(), quotas::settle(paths.client()).await?);
    for &tree in trees {
        all.extend(quotas::list(paths.client(), tree).await?.into_iter().filter(&is_wanted));
    }
    // A look at a top could wait for as long as its rank is down.
    let wholes = all.iter().filter(|it| it.account.owner == Owner::Anyone && silent_ranks.is_empty());
    let looks = wholes
        .map(async |it| anyhow::Ok(quotas::is_deleted(paths, it.tree.top).await?.then_some(it.account.tree)));
    let deleted: Vec<_> = stream::iter(looks).buffer_unordered(LOOKS_AT_ONCE).try_collect().await?;
    print(all, &deleted.into_iter().flatten().collect(), &silent_ranks, format)
}

fn print(
    mut all: Vec<Quota>,
    deleted: &BTreeSet<TreeId>,
    silent_ranks: &[RankId],
    format: &Format,
) -> Result<()> {
    all.sort_by(|one, other| (&one.tree.path, one.account).cmp(&(&other.tree.path, other.account)));
    if !silent_ranks.is_empty() {
        eprintln!("rankfs: ranks {silent_ranks:?} do not answer, so their usage may be old or missing here");
    }
    if format.json {
        let quotas = all.iter().map(|Quota { account, tree, used, limits }| {
            json!({
                "path": tree.path,
                "tree": account.tree,
                "user": if let Owner::User(uid) = account.owner { Some(uid) } else { None },
                "group": if let Owner::Group(gid) = account.owner { Some(gid) } else { None },
                "bytes": used.bytes,
                "files": used.files,
                "max_bytes": limits.and_then(|it| it.bytes),
                "max_files": limits.and_then(|it| it.files),
                "counted": tree.stage == CountStage::Counted,
                "deleted": deleted.contains(&account.tree),
            })
        });
        say(json!({ "quotas": quotas.collect::<Vec<_>>(), "silent_ranks": silent_ranks }))
    } else if all.is_empty() {
        say("no quotas")
    } else {
        say(as_table(&all, deleted, |owner| match owner {
            Owner::Anyone => owner.to_string(),
            Owner::User(uid) => format!("user {}", values::user_name(uid)),
            Owner::Group(gid) => format!("group {}", values::group_name(gid)),
        }))
    }
}
