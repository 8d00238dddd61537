//! Asking rank 0 for snapshots. Only listing them does not need an administrator's credential.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rankfs_client::Client;
use rankfs_proto::{
    ops::{Answer, Query},
    snapshot::{
        BACKUP_PREFIX, MAX_NAME_BYTES, MAX_SNAPSHOTS, RESTORED, SCHEDULED_PREFIX, Snapshot, SnapshotList,
        SnapshotRequest, count_like, is_valid_name,
    },
};
use tokio::task::spawn_blocking;

use crate::backup::replaced;

const POLL_PAUSE: Duration = Duration::from_millis(20);
/// A hindrance that passes sooner is not worth a line.
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// Longer than it takes to evict a dead client.
const PATIENCE: Duration = Duration::from_secs(90);

pub async fn ask(client: &Client, request: SnapshotRequest) -> Result<SnapshotList> {
    match client.query(0, Query::Snapshots(request)).await? {
        Answer::Snapshots(list) => Ok(*list),
        Answer::Error(errno) => Err(errno.into()),
        other => bail!("rank 0 answered {other:?}"),
    }
}

pub async fn find(client: &Client, name: &str) -> Result<Snapshot> {
    let found = ask(client, SnapshotRequest::List).await?.named(name).cloned();
    found.with_context(|| format!("there is no snapshot {name:?}: see `rankfs snapshot list`"))
}

/// Returns once it is durable. It has every change that was answered before this call.
pub async fn create(client: &Client, name: &str) -> Result<Snapshot> {
    ensure!(
        is_valid_name(name),
        "a snapshot's name has 1 to {MAX_NAME_BYTES} letters, digits and any of . _ - : + and does not begin with \
         {SCHEDULED_PREFIX}, which is for the schedule. It cannot be . or .."
    );
    let (nonce, began, mut explained) = (rand::random(), Instant::now(), None);
    loop {
        let list = ask(client, SnapshotRequest::Create { name: name.to_owned(), nonce }).await?;
        if let Some(snapshot) = list.named(name) {
            ensure!(
                snapshot.nonce == nonce,
                "there is a snapshot {name:?} already: remove it, or choose another name"
            );
            return Ok(snapshot.clone());
        }
        ensure!(
            count_like(name, &list.snapshots) < MAX_SNAPSHOTS,
            "there are {MAX_SNAPSHOTS} snapshots already: remove one first"
        );
        if let Some(why) = list.hindrance.filter(|_| began.elapsed() >= EXPLAIN_AFTER) {
            ensure!(began.elapsed() < PATIENCE, "gave up on the snapshot, because {why}");
            if explained.replace(why.clone()).as_ref() != Some(&why) {
                eprintln!("rankfs: still trying, because {why}");
            }
        }
        tokio::time::sleep(POLL_PAUSE).await;
    }
}

/// A backup's successor takes its snapshot before the last one's is removed, so one place must stay free.
pub async fn ensure_room_for_another_backup(client: &Client) -> Result<()> {
    let backups = count_like(BACKUP_PREFIX, &ask(client, SnapshotRequest::List).await?.snapshots);
    ensure!(
        backups + 1 < MAX_SNAPSHOTS,
        "there are {backups} backups already: reuse the folder of one, or give one up with `rankfs snapshot remove --yes`"
    );
    Ok(())
}

/// The ranks free its space afterwards.
pub async fn remove(client: &Client, name: &str) -> Result<()> {
    let snapshot = find(client, name).await?;
    if name == RESTORED {
        // What a restore has replaced cannot be gone back to once its contents may be freed.
        let pools = client.pools().clone().with_reserve();
        spawn_blocking(move || replaced::discard_all_while_open(&pools)).await??;
    }
    ask(client, SnapshotRequest::Remove(snapshot.id)).await.map(drop)
}
