//! Setting, listing, removing and verifying quotas. All need an administrator's credential.
//!
//! Rank 0 has the limits, and a tree's top has its id. The steps here are in such an order that a command which is cut
//! short between the two can simply be run again.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::future::try_join_all;
use rankfs_client::{Client, Paths};
use rankfs_proto::{
    Errno, Handle, RankId,
    level::Newest,
    ops::{Answer, Change, Query},
    quota::{
        Account, Amount, CountStage, LimitsSwap, MAX_ACCOUNTS, MAX_TREES, Owner, Quota, QuotaAnswer,
        QuotaLimits, QuotaRequest, TreeId,
    },
};
use tokio::time::sleep;

use crate::subtree::directory;

const POLL_PAUSE: Duration = Duration::from_millis(50);
/// Longer than a takeover, and than a new holder of rank 0 waits for the others.
const PATIENCE: Duration = Duration::from_secs(5);
/// Each try that fails has lost to another command, which has then ended.
const TRIES: usize = 32;

#[derive(Debug, thiserror::Error)]
#[error("another command has just changed this quota, or begun to count it again")]
struct Raced;

/// Starts over whenever another command has come between two of its steps.
async fn in_turn<T>(steps: impl AsyncFn() -> Result<T>) -> Result<T> {
    for _ in 1..TRIES {
        match steps().await {
            Err(error) if error.is::<Raced>() => sleep(POLL_PAUSE).await,
            outcome => return outcome,
        }
    }
    steps().await
}

async fn ask(client: &Client, rank: RankId, request: QuotaRequest) -> Result<QuotaAnswer> {
    match client.query(rank, Query::ManageQuotas(request.into())).await? {
        Answer::Quota(answer) => Ok(answer),
        Answer::Error(Errno::Again) => bail!(Raced),
        Answer::Error(Errno::TooBig) => {
            bail!("there can be {MAX_ACCOUNTS} quotas at most, on {MAX_TREES} trees")
        }
        Answer::Error(errno) => Err(errno.into()),
        other => bail!("rank {rank} answered {other:?}"),
    }
}

fn unexpected(answer: QuotaAnswer) -> anyhow::Error {
    anyhow!("a rank answered {answer:?}")
}

/// One tree's accounts, or else every quota, and each tree's own account. Rank 0's figures are a moment old.
pub async fn list(client: &Client, tree: Option<TreeId>) -> Result<Vec<Quota>> {
    let mut all: Vec<Quota> = Vec::new();
    loop {
        match ask(client, 0, QuotaRequest::List { tree, after: all.last().map(|it| it.account) }).await? {
            QuotaAnswer::Quotas(page) if page.is_empty() => return Ok(with_one_id_each(all)),
            QuotaAnswer::Quotas(page) => all.extend(page),
            other => return Err(unexpected(other)),
        }
    }
}

/// A recount that was cut short leaves its tree a second id. The one in force is the newest that anything is charged to.
fn with_one_id_each(mut all: Vec<Quota>) -> Vec<Quota> {
    let mut in_force = BTreeMap::new();
    for quota in &all {
        let id = in_force.entry(quota.tree.top.ino).or_insert(quota.account.tree);
        if quota.used.files > 0 {
            *id = quota.account.tree;
        }
    }
    all.retain(|quota| in_force[&quota.tree.top.ino] == quota.account.tree);
    all
}

/// Waits until every rank has the present limits, and rank 0 their present usage. Returns those that it has given up on.
pub async fn settle(client: &Client) -> Result<Vec<RankId>> {
    let (mut since, began) = (None, Instant::now());
    loop {
        match ask(client, 0, QuotaRequest::Lagging { since }).await? {
            QuotaAnswer::Lagging { ranks, .. }
                if ranks.is_empty() || (since.is_some() && began.elapsed() > PATIENCE) =>
            {
                return Ok(ranks);
            }
            QuotaAnswer::Lagging { now, .. } => since = since.or(Some(now)),
            other => return Err(unexpected(other)),
        }
        sleep(POLL_PAUSE).await;
    }
}

/// The trees that a directory is charged to, and the one of them whose top it is.
pub async fn trees_at(paths: &Paths, path: &[u8]) -> Result<rankfs_proto::quota::Trees> {
    let node = paths.resolve(path, true).await?.handle;
    Ok(paths.client().core(paths.caller(), node).await?.trees)
}

/// The accounts of the tree whose top this is, its own first. None if it has no id, or one that has ended.
async fn accounts_below(paths: &Paths, top: Handle) -> Result<Vec<Quota>> {
    match paths.client().core(paths.caller(), top).await?.trees.own() {
        Some(tree) => list(paths.client(), Some(tree)).await,
        None => Ok(Vec::new()),
    }
}

async fn mark(paths: &Paths, dir: Handle, tree: Option<TreeId>) -> Result<()> {
    match paths.client().change(paths.caller(), Change::QuotaTop { dir, tree }).await?.done() {
        Err(error) if error.errno() == Errno::Again => bail!(Raced),
        marked => Ok(marked?.into_safe().await?),
    }
}

/// Gives the tree a new id, unless it is to `keep` one. The ranks then count it.
async fn open(paths: &Paths, top: Handle, path: &[u8], keep: Option<TreeId>) -> Result<TreeId> {
    let (client, path) = (paths.client(), String::from_utf8_lossy(path).into_owned());
    let tree = match keep {
        Some(tree) => tree,
        None => match ask(client, 0, QuotaRequest::Open { top, path: path.clone() }).await? {
            QuotaAnswer::Opened(tree) => {
                // After a repair that has lost rank 0's ledger, the top may have a higher id that nobody knows.
                let present = client.core(paths.caller(), top).await?.trees.own();
                if present > Some(tree) && list(client, present).await?.is_empty() {
                    mark(paths, top, None).await?;
                }
                mark(paths, top, Some(tree)).await.map(|()| tree)?
            }
            other => return Err(unexpected(other)),
        },
    };
    ask(client, 0, QuotaRequest::Marked { tree, path }).await.map(|_| tree)
}

/// `change` is given the limits that there were.
pub async fn set(
    paths: &Paths,
    path: &[u8],
    owner: Owner,
    change: impl Fn(&mut QuotaLimits),
) -> Result<TreeId> {
    let top = directory(paths, path).await?;
    in_turn(async || {
        let present = accounts_below(paths, top).await?.first().map(|it| it.account.tree);
        let account = Account { tree: open(paths, top, path, present).await?, owner };
        let all = list(paths.client(), Some(account.tree)).await?;
        let was = all.iter().find(|it| it.account == account).and_then(|it| it.limits);
        let mut limits = was.unwrap_or_default();
        change(&mut limits);
        let swap = Newest::at(paths.client().map().level, LimitsSwap { account, was, limits });
        let request = swap.map_or(QuotaRequest::Set { account, limits: Some(limits) }, QuotaRequest::Swap);
        ask(paths.client(), 0, request).await.map(|_| account.tree)
    })
    .await
}

/// Has a tree counted from nothing, as when its first quota was set.
pub async fn recount(paths: &Paths, path: &[u8]) -> Result<TreeId> {
    let top = directory(paths, path).await?;
    find(paths, path).await?;
    in_turn(async || open(paths, top, path, None).await).await
}

/// The quotas of the tree at this path, or of one that had the path and has been deleted. Its own account comes first.
async fn find(paths: &Paths, path: &[u8]) -> Result<Vec<Quota>> {
    let (mut all, top) = (list(paths.client(), None).await?, directory(paths, path).await);
    let mut tree = all
        .iter()
        .find(|it| top.as_ref().is_ok_and(|top| top.ino == it.tree.top.ino))
        .map(|it| it.account.tree);
    for named in all.iter().filter(|it| it.tree.path == String::from_utf8_lossy(path)) {
        if tree.is_none() && is_deleted(paths, named.tree.top).await? {
            tree = Some(named.account.tree);
        }
    }
    let Some(tree) = tree else {
        return top.and(Err(anyhow!("no quota is set there: see `rankfs quota list`")));
    };
    all.retain(|it| it.account.tree == tree);
    Ok(all)
}

pub async fn is_deleted(paths: &Paths, top: Handle) -> Result<bool> {
    match paths.client().getattr(paths.caller(), top).await {
        Err(error) if error.errno() == Errno::Stale => Ok(true),
        attr => Ok(attr?.counts.links == 0),
    }
}

/// Removes one of a tree's quotas, or all. With the last, the tree is no longer counted.
pub async fn remove(paths: &Paths, path: &[u8], owner: Option<Owner>) -> Result<TreeId> {
    let all = match find(paths, path).await {
        Ok(all) => all,
        // A repair that has lost rank 0's ledger leaves tops with no quota, which would still refuse renames across them.
        Err(error) => {
            let Ok(Some(tree)) = trees_at(paths, path).await.map(|trees| trees.own()) else {
                return Err(error);
            };
            return mark(paths, directory(paths, path).await?, None).await.map(|()| tree);
        }
    };
    let (tree, top) = (all[0].account.tree, all[0].tree.top);
    let owners: Vec<_> = all.iter().filter(|it| it.limits.is_some()).map(|it| it.account.owner).collect();
    match owner {
        Some(owner) if owners.iter().any(|&other| other != owner) => {
            ensure!(
                owners.contains(&owner),
                "it has no such quota: name a user or group that has one, or give --all"
            );
            ask(paths.client(), 0, QuotaRequest::Set { account: Account { tree, owner }, limits: None })
                .await?;
        }
        _ => {
            if !is_deleted(paths, top).await? {
                mark(paths, top, None).await?;
            }
            ask(paths.client(), 0, QuotaRequest::End(tree)).await?;
        }
    }
    Ok(tree)
}

/// Shows `progress` what has been found so far, until that is all.
pub async fn await_count(client: &Client, tree: TreeId, mut progress: impl FnMut(Amount)) -> Result<()> {
    loop {
        let whole = match ask(client, 0, QuotaRequest::List { tree: Some(tree), after: None }).await? {
            QuotaAnswer::Quotas(page) => page.into_iter().next().context(Raced)?,
            other => return Err(unexpected(other)),
        };
        if whole.tree.stage == CountStage::Counted {
            return Ok(());
        }
        progress(whole.used);
        sleep(POLL_PAUSE).await;
    }
}

/// Has each rank add up its rows afresh, and says in words where that differs from what it has counted.
pub async fn verify(client: &Client) -> Result<Vec<String>> {
    let (all, map) = (list(client, None).await?, client.map());
    let verdicts = map.living().filter(|_| !all.is_empty()).map(async |rank| {
        let wrong = loop {
            match ask(client, rank, QuotaRequest::Verify).await? {
                QuotaAnswer::Verifying => {}
                QuotaAnswer::Verified(wrong) => break wrong,
                other => return Err(unexpected(other)),
            }
        };
        let in_words = wrong.into_iter().filter_map(|(Account { tree, owner }, counted, found)| {
            let path = &all.iter().find(|it| it.account.tree == tree)?.tree.path;
            Some(format!(
                "rank {rank} counts {} bytes in {} files for the quota on {path:?} ({owner}), and has {} in {}: \
                 run `rankfs quota recount`",
                counted.bytes, counted.files, found.bytes, found.files
            ))
        });
        Ok(in_words.collect::<Vec<_>>())
    });
    Ok(try_join_all(verdicts).await?.concat())
}
