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
    let dir = directory(paths, path.as_ref()).await?;
    ensure!(dir != Handle::ROOT || rank == 0, "the root stays on rank 0: pin the directories in it");
    // What has yet to follow the directory from a former rank is out of an order's reach, and needs a second one.
    let stub = Query::GetAttr { node: dir.ino, counts: false };
    let unfinished = migrating_ranks(client, stub, |answer| matches!(answer, Answer::Moved(_))).await?;
    move_tree(paths, dir, rank).await?;
    if !unfinished.is_empty() {
        try_join_all(unfinished.into_iter().map(|from| await_moves(client, from))).await?;
        move_tree(paths, dir, rank).await?;
    }
    Ok(())
}

async fn move_tree(paths: &Paths, mut dir: Handle, rank: RankId) -> Result<()> {
    let client = paths.client();
    for _ in 0..MOVE_ATTEMPTS {
        let source = locate(client, dir).await?;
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

/// Waits for the other ranks that had parts of a subtree, which are those that keep a shadow of its top.
async fn await_parts(client: &Client, dir: Handle) -> Result<()> {
    let shadow = Query::Shadow { dir: dir.ino, name: Name::default() };
    let ranks = migrating_ranks(client, shadow, |answer| matches!(answer, Answer::Lookup { .. })).await?;
    try_join_all(ranks.into_iter().filter(|&rank| rank != dir.rank).map(|rank| await_moves(client, rank)))
        .await
        .map(drop)
}

/// Those with a migration under way whose answer to the question shows a part in the subtree.
async fn migrating_ranks(
    client: &Client,
    question: Query,
    has_part: fn(&Answer) -> bool,
) -> Result<Vec<RankId>> {
    let map = client.map();
    let looks = map.living().map(async |rank| {
        // One that is down has no part, or the move could not have begun without it.
        let answer = timeout(ANSWER_PATIENCE, client.query(rank, question.clone())).await;
        let is_migrating = matches!(answer, Ok(Ok(answer)) if has_part(&answer))
            && matches!(client.query(rank, Query::Usage).await?, Answer::Usage { exporting: true, .. });
        anyhow::Ok(is_migrating.then_some(rank))
    });
    Ok(try_join_all(looks).await?.into_iter().flatten().collect())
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
