//! Imports. [`tree`] copies a directory, with its contents.
//!
//! The rest loads names and attributes alone, in bulk: they become one layer of a rank's tables. The rank's side is
//! `rankfs_namespace::import`.
//!
//! ```text
//! listing.rs ─▶ sorted.rs ─┬─ rows, in key order ─▶ the store ─▶ one swap of the manifest
//!               archive.rs ╯
//! ```

mod archive;
mod listing;
mod rows;
mod sorted;
pub mod tree;

use std::{path::PathBuf, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use rankfs_client::{Client, Paths};
use rankfs_database::{Loaded, Loader, Reservation, Tuning};
use rankfs_namespace::{
    import::{MAX_INODES, Reply, Request},
    rows::decode,
};
use rankfs_proto::{
    Errno, Ino, Name, RankId,
    ops::{Answer, SetAttr},
};
use rankfs_store::SharedStore;
use tokio::{select, sync::mpsc, task::spawn_blocking, time::sleep};

use self::rows::{Site, Tree};
pub use self::{archive::Archive, listing::FIND_FORMAT};
use super::subtree::locate;
use crate::output::progress;

const RENEW_EVERY: Duration = Duration::from_secs(1);
const POLL_PAUSE: Duration = Duration::from_millis(10);
const ROWS_PER_BATCH: usize = 8192;
/// Enough for the rows to keep coming while an object is being written.
const BATCHES_AHEAD: usize = 32;
const LOST: &str = "the rank changed holders or is being drained; nothing was imported, so run this again";
const SEALED: &str = "nothing can be imported into a sealed tree";

pub enum Source {
    /// In [`FIND_FORMAT`]. `-` is standard input.
    Listing {
        file: PathBuf,
        has_no_acls: bool,
    },
    Generated(Archive),
}

#[derive(serde::Serialize)]
pub struct Imported {
    pub rank: RankId,
    pub inodes: u64,
    /// Before replication.
    pub stored_bytes: u64,
}

/// Makes `path`, which must not exist, with all that `source` has. It is pinned to `rank`, or else stays
/// on its parent's. `paths` must be an administrator's, and `store` the cluster's metadata store.
pub async fn import(
    paths: &Paths,
    store: SharedStore,
    source: Source,
    path: &[u8],
    rank: Option<RankId>,
) -> Result<Imported> {
    let client = paths.client();
    let (parent, name) = paths.resolve_parent(path).await?;
    let (parent, name, pinned) = (locate(client, parent).await?, Name::new(name), rank.is_some());
    match client.lookup(paths.caller(), parent, &name).await {
        Err(error) if error.errno() == Errno::NotFound => name.check()?,
        other => bail!(other.map(|_| "it exists already, and an import makes a new directory")?),
    }
    // Only a change can tell whether a mark belongs to a finished seal.
    if client.core(paths.caller(), parent).await?.seal.has_marks() {
        let probed = client.setattr(paths.caller(), parent, SetAttr::default()).await;
        probed.context(SEALED)?;
    }
    let rank = rank.unwrap_or(parent.rank);
    check_serves(client, rank)?;

    let (top, may_be_in_use) = (path.to_vec(), matches!(source, Source::Listing { .. }));
    let tree = spawn_blocking(move || read(source, &top)).await??;
    let inodes = tree.most_inodes();
    ensure!(inodes <= MAX_INODES, "one import takes {MAX_INODES} entries at most");
    let Reply::Begun { layer, first } = ask(client, rank, Request::Begin { inodes }).await? else {
        bail!(LOST)
    };
    let site = Site {
        rank,
        top: first,
        parent,
        name: name.clone(),
        pinned,
        may_be_in_use,
        begun: paths.client().wall_time(),
    };
    let (layer, inodes) = select! {
        loaded = load(tree, site, Loader::new(store, rank, layer, Tuning::default())) => loaded?,
        lost = keep_reserved(client, rank, layer) => return Err(lost),
    };
    let (dir, got) = commit(client, rank, &layer, first).await?;
    let within = if dir == parent.ino {
        "the same directory"
    } else {
        "the root, with root as its owner and mode 700"
    };
    ensure!((dir, &got) == (parent.ino, &name), "its place went meanwhile, so it is {got:?} in {within}");
    Ok(Imported { rank, inodes, stored_bytes: layer.bytes() })
}

fn check_serves(client: &Client, rank: RankId) -> Result<()> {
    let serves = client.map().serving().any(|serving| serving == rank);
    ensure!(serves, "rank {rank} does not exist or is being drained: see `rankfs status`");
    Ok(())
}

fn read(source: Source, top: &[u8]) -> Result<Box<dyn Tree>> {
    Ok(match source {
        Source::Listing { file, has_no_acls } => Box::new(sorted::Sorted::new(
            listing::parse(&file, has_no_acls)?.map(|found| Ok(found?.stamped(top))),
        )?),
        Source::Generated(archive) => Box::new(archive),
    })
}

/// One thread makes the rows while this one packs and stores them. Returns the number of inodes too.
async fn load(tree: Box<dyn Tree>, site: Site, mut loader: Loader) -> Result<(Loaded, u64)> {
    const NOT_STORED: &str = "cannot write to the metadata store; nothing was imported";
    let progress = progress("storing", rows::PER_INODE * tree.most_inodes());
    let (sender, mut batches) = mpsc::channel(BATCHES_AHEAD);
    let maker = spawn_blocking(move || {
        let mut batch = Vec::new();
        let inodes = tree.rows(&site, &mut |row| {
            batch.push(row);
            if batch.len() == ROWS_PER_BATCH {
                sender.blocking_send(std::mem::replace(&mut batch, Vec::with_capacity(ROWS_PER_BATCH)))?;
            }
            Ok(())
        })?;
        batch.push(site.arrival(inodes));
        sender.blocking_send(batch)?;
        anyhow::Ok(inodes)
    });
    while let Some(batch) = batches.recv().await {
        for (key, value) in &batch {
            loader.push(key, value).await.context(NOT_STORED)?;
        }
        progress.inc(batch.len() as u64);
        // The same thread must go on renewing the session.
        tokio::task::yield_now().await;
    }
    let inodes = maker.await??;
    Ok((loader.finish().await.context(NOT_STORED)?, inodes))
}

async fn keep_reserved(client: &Client, rank: RankId, layer: Reservation) -> anyhow::Error {
    loop {
        sleep(RENEW_EVERY).await;
        match ask(client, rank, Request::Renew(layer)).await {
            Ok(Reply::Pending) => {}
            other => return other.err().unwrap_or(anyhow!(LOST)),
        }
    }
}

/// Returns the directory and the name that the tree got.
async fn commit(client: &Client, rank: RankId, layer: &Loaded, top: Ino) -> Result<(Ino, Name)> {
    loop {
        match ask(client, rank, Request::Commit { layer: layer.clone(), top }).await? {
            Reply::Pending => sleep(POLL_PAUSE).await,
            Reply::Attached { parent, name } => return Ok((parent, name)),
            Reply::Lost | Reply::Begun { .. } => bail!(LOST),
        }
    }
}

async fn ask(client: &Client, rank: RankId, request: Request) -> Result<Reply> {
    match client.query(rank, request.query_for(rank)).await? {
        Answer::Bytes(reply) => decode(&reply.value).context("the rank runs another version of rankfs"),
        Answer::Error(errno) => bail!("rank {rank} refuses the import: {errno}"),
        other => bail!("rank {rank} answered {other:?}"),
    }
}
