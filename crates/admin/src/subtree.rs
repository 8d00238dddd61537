//! Placing subtrees on ranks. `pin` and `spread` need an administrator's credential.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use rankfs_client::{Client, Paths};
use rankfs_proto::{
    Errno, Handle, Kind, Name, RankId,
    ops::{Answer, Change, Query},
};
use tokio::time::{sleep, timeout};

const POLL_PAUSE: Duration = Duration::from_millis(10);
const ANSWER_PATIENCE: Duration = Duration::from_secs(4);
/// How often to start a move that the ranks then give up, as they do when one of them fails.
const MOVE_ATTEMPTS: usize = 20;

/// Moves a directory and all below it that is not pinned or spread, and returns once `rank` owns them.
pub async fn pin(paths: &Paths, path: impl AsRef<[u8]>, rank: RankId) -> Result<()> {
    let client = paths.client();
    let mut dir = directory(paths, path.as_ref()).await?;
    ensure!(dir != Handle::ROOT || rank == 0, "the root stays on rank 0: pin the directories in it");
    for _ in 0..MOVE_ATTEMPTS {
        let source = locate(client, dir).await?;
        await_earlier_move(client, source).await?;
        let started =
            client.change(paths.caller(), Change::Move { dir: source, to: rank, pinned: true }).await?;
        match started.done() {
            Ok(reply) => reply.into_safe().await?,
            // Another move is under way.
            Err(error) if error.errno() == Errno::Busy => {}
            Err(_) if !client.map().serving().any(|serving| serving == rank) => {
                bail!("rank {rank} does not exist or is being drained: see `rankfs status`")
            }
            Err(error) => return Err(error.into()),
        }
        await_moves(client, source.rank).await?;
        dir = locate(client, source).await?;
        if dir.rank == rank {
            return await_parts(client, dir).await;
        }
        sleep(POLL_PAUSE).await;
    }
    bail!("the directory is still on rank {}: see `rankfs status`", dir.rank)
}

async fn await_moves(client: &Client, from: RankId) -> Result<()> {
    while let Answer::Usage { exporting: true, .. } = client.query(from, Query::Usage).await? {
        sleep(POLL_PAUSE).await;
    }
    Ok(())
}

/// What has yet to follow a directory from its former ranks is out of a new order's reach, and would stop halfway.
async fn await_earlier_move(client: &Client, dir: Handle) -> Result<()> {
    let stub = Query::GetAttr { node: dir.ino, counts: false };
    await_other_ranks(client, dir, stub, |answer| matches!(answer, Answer::Moved(_))).await
}

/// Waits for the other ranks that had parts of a subtree, which are those that keep a shadow of its top.
async fn await_parts(client: &Client, dir: Handle) -> Result<()> {
    let shadow = Query::Shadow { dir: dir.ino, name: Name::default() };
    await_other_ranks(client, dir, shadow, |answer| matches!(answer, Answer::Lookup { .. })).await
}

async fn await_other_ranks(
    client: &Client,
    dir: Handle,
    question: Query,
    has_part: fn(&Answer) -> bool,
) -> Result<()> {
    let map = client.map();
    let waits = map.living().filter(|&rank| rank != dir.rank).map(async |rank| {
        // One that is down has no part, or the move could not have begun without it.
        match timeout(ANSWER_PATIENCE, client.query(rank, question.clone())).await {
            Ok(Ok(answer)) if has_part(&answer) => await_moves(client, rank).await,
            _ => Ok(()),
        }
    });
    try_join_all(waits).await.map(drop)
}

/// Sets whether each new child directory goes to a rank chosen by its name.
pub async fn spread(paths: &Paths, path: impl AsRef<[u8]>, on: bool) -> Result<()> {
    let dir = directory(paths, path.as_ref()).await?;
    Ok(paths.client().change(paths.caller(), Change::Spread { dir, on }).await?.done()?.into_safe().await?)
}

/// The inode's handle as of now. One from a cache may name a rank that only forwards.
pub async fn locate(client: &Client, mut node: Handle) -> Result<Handle> {
    loop {
        node.rank = client.map().resolve(node.rank);
        match client.query(node.rank, Query::GetAttr { node: node.ino, counts: false }).await? {
            Answer::Moved(rank) => node.rank = rank,
            Answer::Error(errno) => return Err(errno.into()),
            _ => return Ok(node),
        }
    }
}

pub async fn directory(paths: &Paths, path: &[u8]) -> Result<Handle> {
    let entry = paths.resolve(path, true).await?;
    ensure!(entry.kind == Kind::Directory, Errno::NotDirectory);
    Ok(entry.handle)
}
