//! Copying a whole tree in, through an ordinary client. Each change takes effect once, so a takeover costs only time.
//!
//! ```text
//! walk.rs ─▶ files.rs ─▶ contents.rs, attributes.rs ─▶ stage.rs: a rename gives the whole file its name
//! ```
//! A run compares each name with what it finds, so the same code resumes and brings a copy up to date. `records.rs` and `merge.rs`
//! keep it from undoing what users have done to the copy.

mod attributes;
mod contents;
mod files;
mod links;
mod merge;
mod origins;
mod records;
mod replacing;
mod review;
mod source;
mod stage;
mod stamps;
mod tally;
mod walk;

use std::{os::unix::ffi::OsStrExt, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use rankfs_client::{Client, Paths, file::Files, placed::Placed};
use rankfs_proto::{Attr, Caller, Errno, Handle, Kind, Name, RankId};
use tokio::{select, sync::Semaphore, task::spawn_blocking};

pub use self::tally::Totals;
use self::{
    attributes::XattrFilter,
    links::Links,
    records::Records,
    replacing::Replacer,
    review::Listed,
    source::Original,
    stage::Stage,
    tally::{Done, Tally},
    walk::{DIRECTORIES_AT_ONCE, NAMES_AT_ONCE},
};
pub(super) use self::{origins::note_for_listed, stamps::Stamp};
use crate::subtree::{locate, pin};

pub struct Options {
    /// To pin the tree to.
    pub rank: Option<RankId>,
    /// Compares the contents of every file that is there already.
    pub checksum: bool,
    /// Undoes all that users have done to the copy, and opens directories that are not their sources' copies.
    pub overwrite: bool,
    pub without_xattrs: Vec<Name>,
}

struct Importer {
    client: Client,
    files: Files,
    options: Options,
    xattrs: XattrFilter,
    stage: Stage,
    links: Links,
    replacer: Replacer,
    listed: Listed,
    records: Records,
    tally: Tally,
    name_turns: Arc<Semaphore>,
    directory_turns: Arc<Semaphore>,
}

/// Makes the directory `path` like `source`, except that it removes no name which the source lacks, and keeps users'
/// changes. `paths` must be an
/// administrator's. All that it has done is safe when it returns, and each name that failed has been reported.
pub async fn import_tree(paths: &Paths, source: PathBuf, path: &[u8], options: Options) -> Result<Totals> {
    rankfs_net::raise_descriptor_limit();
    let (client, shown) = (paths.client(), source.as_os_str().as_bytes().to_vec());
    let open = move || Original::top(&source).with_context(|| format!("cannot read {}", source.display()));
    let original = Arc::new(spawn_blocking(open).await??);
    let xattrs = XattrFilter { left_out: options.without_xattrs.clone() };
    xattrs.wanted_of(&original)?;
    let (top, is_new) = find_or_make_top(paths, path, options.rank).await?;
    let mut placed = Placed::at(paths, path).await?;
    ensure!(placed.handle.ino == top.handle.ino, "another directory has just been given its name");
    placed.handle = top.handle;
    // One that has been given its look before may since have got another from its users, which stays.
    if Records::new(client).note(&top, records::LOOK).await?.is_none() {
        origins::adopt(client, &options, &original, &top).await?;
    }

    let importer = Arc::new(Importer {
        client: client.clone(),
        files: Files::new(client.clone()),
        options,
        xattrs,
        stage: Stage::replace_all_in(client, top.handle).await?,
        links: Links::default(),
        replacer: Replacer::new(client),
        listed: Listed::default(),
        records: Records::new(client),
        tally: Tally::new(top.handle.rank),
        name_turns: Semaphore::new(NAMES_AT_ONCE).into(),
        directory_turns: Semaphore::new(DIRECTORIES_AT_ONCE).into(),
    });
    let dir = match importer.enter(original, (&top, placed, is_new), (shown, Stamp::of(path))).await {
        Err(error) => return importer.stage.remove(client).await.and(Err(error)),
        Ok(dir) => dir,
    };
    let fill = async {
        let mut guarded = importer.guard(&dir.original, &top).await?;
        importer.fill(&dir).await?;
        importer.note_look(&top, &mut guarded).await?;
        if !importer.tally.has_given_up() {
            let (importer, top) = (importer.clone(), dir.clone());
            spawn_blocking(move || importer.listed.review(&top, &importer.tally)).await?;
        }
        anyhow::Ok(guarded.has_changed)
    };
    let filled = select! {
        filled = fill => filled,
        never = importer.tally.show() => match never {},
    };
    let removed = importer.stage.remove(client).await;
    let has_changed = filled? || top.counts.mtime != dir.original.mtime();
    removed.context("cannot remove its stage: has another import to this directory begun?")?;
    importer.restore_times(&dir).await?;
    importer.tally.count(if is_new { Done::Copied } else { Done::updated_if(has_changed) });
    importer.files.sync().await.context("some of it was lost: run this again")?;
    ensure!(
        !importer.tally.has_given_up(),
        "too many names failed, so it stopped: {}",
        importer.tally.totals()
    );
    Ok(importer.tally.totals())
}

/// Says too whether it is new. Then it is closed to all but root.
async fn find_or_make_top(paths: &Paths, path: &[u8], rank: Option<RankId>) -> Result<(Attr, bool)> {
    let client = paths.client();
    rank.into_iter().try_for_each(|rank| super::check_serves(client, rank))?;
    let (top, is_new) = match paths.stat(path).await {
        Err(error) if error.errno() == Errno::NotFound => match paths.mkdir(path, 0).await {
            Err(error) if error.errno() == Errno::NotPermitted => return Err(error).context(super::SEALED),
            made => (made?.outcome, true),
        },
        found => (found?, false),
    };
    ensure!(top.core.kind == Kind::Directory, "it exists already, and is not a directory");
    if let Some(rank) = rank {
        pin(paths, path, rank).await?;
    }
    Ok((Attr { handle: locate(client, top.handle).await?, ..top }, is_new))
}

async fn find(client: &Client, dir: Handle, name: &[u8]) -> Result<Option<Attr>> {
    match client.lookup(&Caller::root(), dir, name).await {
        Err(error) if error.errno() == Errno::NotFound => Ok(None),
        found => Ok(Some(found?)),
    }
}
