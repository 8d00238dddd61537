//! A quota on all that the load does. It is never reached, and its usage must end as what a walk finds.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use anyhow::{Result, bail};
use rankfs_admin::quotas;
use rankfs_client::{Client, Paths};
use rankfs_proto::{
    Kind,
    manage::{Manage, Report},
    ops::{Answer, Query},
    quota::{Account, Amount, Owner, QuotaLimits, TreeId},
};
use tokio::time::{Instant, sleep};

use crate::layout::Layout;

const RECOUNT_EVERY: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);
const PURGE_PATIENCE: Duration = Duration::from_secs(60);

pub async fn set(paths: &Paths, layout: &Layout) -> Result<TreeId> {
    let far = QuotaLimits { bytes: Some(1 << 50), files: Some(1 << 40) };
    let tree = quotas::set(paths, layout.root.as_bytes(), Owner::Anyone, |limits| *limits = far).await?;
    quotas::await_count(paths.client(), tree, drop).await.map(|()| tree)
}

/// So that faults and the load meet counts. One that fails is as if its command had been killed.
pub async fn keep_recounting(paths: &Paths, layout: &Layout) -> Infallible {
    loop {
        sleep(RECOUNT_EVERY).await;
        if layout.quotas {
            _ = quotas::recount(paths, layout.root.as_bytes()).await;
        }
    }
}

/// Says in words what is wrong.
pub async fn audit(paths: &Paths, layout: &Layout) -> Result<Vec<String>> {
    let (client, caller, tree) = (paths.client(), paths.caller(), set(paths, layout).await?);
    let (mut found, mut seen) = (BTreeMap::<Account, Amount>::new(), BTreeSet::new());
    let mut unread = vec![paths.lstat(&layout.root).await?];
    while let Some(attr) = unread.pop() {
        if !seen.insert(attr.handle.ino) {
            continue;
        }
        for account in Account::all_for(tree, attr.core.uid, attr.core.gid) {
            let sum = found.entry(account).or_default();
            *sum = sum.plus(Amount { bytes: attr.core.charged_bytes(), files: 1 });
        }
        if attr.core.kind == Kind::Directory {
            for entry in client.list_all(caller, attr.handle, false).await? {
                unread.push(client.lookup(caller, attr.handle, &entry.name).await?);
            }
        }
    }

    evict_the_dead(client).await?;
    let (mut wrong, give_up_at) = (quotas::verify(client).await?, Instant::now() + PURGE_PATIENCE);
    loop {
        let all = quotas::list(client, Some(tree)).await?;
        let said: BTreeMap<_, _> = all.iter().map(|it| (it.account, it.used)).collect();
        let Some(account) = said.keys().chain(found.keys()).find(|it| said.get(it) != found.get(it)) else {
            break;
        };
        if Instant::now() > give_up_at {
            let (owner, said, found) = (account.owner, said.get(account), found.get(account));
            wrong.push(format!("the quota's usage ({owner}) is {said:?}, and a walk finds {found:?}"));
            break;
        }
        sleep(PAUSE).await;
    }
    Ok(wrong)
}

/// Deleted files count until they are purged, and that waits for the clients which were killed.
async fn evict_the_dead(admin: &Client) -> Result<()> {
    for rank in admin.map().living() {
        let ask = async |request| match admin.query(rank, Query::Manage(request)).await? {
            Answer::Report(Report::Clients(clients)) => Ok(clients),
            other => bail!("rank {rank} answered {other:?}"),
        };
        for dead in ask(Manage::Clients { after: 0 }).await?.iter().filter(|it| !it.connected) {
            while !ask(Manage::Evict { client: dead.client, up_to_session: dead.session }).await?.is_empty() {
                sleep(PAUSE).await;
            }
        }
    }
    Ok(())
}
