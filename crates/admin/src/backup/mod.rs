//! Copies the metadata to a folder, and puts it back.
//!
//! A backup is a copy of a snapshot. Files' contents are not copied: the snapshot stays, and keeps them in the data
//! pool. Neither a backup nor a restore gives anything up before it has read and verified all that is to replace it.

mod claims;
mod folder;
mod restore;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::Arc,
    time::SystemTime,
};

use anyhow::{Context, Result};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_client::Client;
use rankfs_database::inspect::{Inspector, RankImage};
use rankfs_monitor::backup::stored_map;
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    control::{RankMap, Service},
    snapshot::{BACKUP_PREFIX, Snapshot, SnapshotRequest},
};
use rankfs_rank::Ledger;
use rankfs_store::Pools;
use tokio::task::spawn_blocking;

use self::folder::{Folder, Index};
pub use self::{
    claims::without_abandoned_restores,
    restore::{Contents, restore},
};
use crate::{output::progress, snapshots};

const THREADS: usize = 16;

pub struct Copied {
    pub snapshot: Snapshot,
    pub ranks: usize,
    pub bytes: u64,
    /// The snapshot of the backup that this one has replaced, if that was made in another folder, which may still
    /// need it.
    pub spared: Option<String>,
}

/// Needs an administrator's client. The folder must be new or empty, or hold a backup that this one is to replace.
pub async fn back_up(dir: &Path, client: &Client, path: &Path) -> Result<Copied> {
    let config = ClusterConfig::load(dir)?;
    let (folder, earlier) = Folder::open_to_write(path, &config.id)
        .with_context(|| format!("cannot back up to {}", path.display()))?;
    let folder = Arc::new(folder);
    if earlier.is_none() {
        snapshots::ensure_room_for_another_backup(client).await?;
    }
    let replaced = earlier.as_ref().map(|it| (it.snapshot.clone(), it.folder == folder.path()));
    let name = format!("{BACKUP_PREFIX}{}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
    let snapshot = snapshots::create(client, &name).await?;
    let (taken, target) = (snapshot.id, folder.clone());
    let kept = earlier.map(|earlier| earlier.objects).unwrap_or_default();
    // A backup that has filled the disk must not leave it full.
    let copy = move || {
        copy_out(config.pools(), &target, snapshot, &kept).inspect_err(|_| _ = target.keep_only(&kept))
    };
    // Off the runtime's thread, which must go on renewing the session.
    let index = match spawn_blocking(copy).await? {
        Ok(index) => index,
        Err(error) => return snapshots::ask(client, SnapshotRequest::Remove(taken)).await.and(Err(error)),
    };
    // A rank that had dropped its part would have been taken for a new one.
    snapshots::find(client, &name).await.context("the backup's snapshot was removed meanwhile")?;
    let bytes = folder.commit(&index)?;
    let mut spared = None;
    match replaced {
        Some((replaced, true)) => _ = snapshots::ask(client, SnapshotRequest::Remove(replaced.id)).await?,
        Some((replaced, false)) => spared = snapshots::find(client, &replaced.name).await.ok(),
        None => {}
    }
    Ok(Copied { ranks: index.ranks.len(), snapshot: index.snapshot, bytes, spared: spared.map(|it| it.name) })
}

fn copy_out(
    pools: Pools,
    folder: &Arc<Folder>,
    snapshot: Snapshot,
    kept: &BTreeMap<String, u64>,
) -> Result<Index> {
    let store = pools.open_metadata()?;
    let mut map = RankMap::clone(&*block_on(stored_map(&store)).map_err(anyhow::Error::msg)?);
    let images = map.living().map(|rank| {
        let inspector = block_on(Inspector::open(store.clone(), rank))
            .with_context(|| format!("cannot read the manifest of rank {rank}"))?;
        Ok(inspector.and_then(|inspector| inspector.image(snapshot.id)))
    });
    // A rank that was added after the snapshot has no part in it, and a drain that was ordered since has not begun.
    let ranks: Vec<RankImage> = images.flatten_ok().collect::<Result<_>>()?;
    let is_new = |rank| ranks.iter().all(|image| image.rank != rank);
    let first_new = map.living().find(|&rank| is_new(rank)).map_or(map.ranks.len(), usize::from);
    if let Some(later) = ranks.iter().find(|image| usize::from(image.rank) > first_new) {
        anyhow::bail!("rank {} has its part of the snapshot, and rank {first_new} has none", later.rank);
    }
    map.ranks.truncate(first_new);
    map.ranks
        .iter_mut()
        .filter(|slot| !slot.service.is_retired())
        .for_each(|slot| slot.service = Service::Serving);

    let keys: BTreeSet<_> = ranks.iter().flat_map(RankImage::keys).collect();
    let names = ranks.iter().flat_map(RankImage::objects).chain(keys.iter().cloned()).collect_vec();
    let hashes = in_parallel("copying", &names, |name| match kept.get(name) {
        Some(&hash) if folder.read_object(name, hash).is_ok() => Ok(Some(hash)),
        _ => match block_on(store.load(name)) {
            Ok((bytes, _)) => folder.write_object(name, &bytes).map(Some),
            Err(_) if keys.contains(name) => Ok(None),
            Err(error) => Err(error).context(format!("cannot read {name}")),
        },
    })?;
    // The copies are verified, since the originals may have been read differently, or have changed since.
    let ranks = in_parallel("verifying", &ranks, |image| {
        block_on(image.clone().verify::<Ledger>(folder.clone(), |_, _| {}))
            .with_context(|| format!("rank {} is damaged, so the last backup stays", image.rank))
    })?;
    let index = Index {
        folder: folder.path().to_owned(),
        pools: pools.places(),
        cluster: pools.cluster,
        snapshot,
        map,
        ranks,
        objects: names.into_iter().zip(hashes).filter_map(|(name, hash)| Some((name, hash?))).collect(),
    };
    folder.write_draft(&index)?;
    Ok(index)
}

/// Gives each thread an equal share of the items, and returns the results in their order.
fn in_parallel<T: Sync, R: Send>(
    doing: &'static str,
    items: &[T],
    work: impl Fn(&T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    let progress = progress(doing, items.len() as u64);
    let run = |share: &[T]| {
        share.iter().map(|item| work(item).inspect(|_| progress.inc(1))).collect::<Result<Vec<R>>>()
    };
    let results = std::thread::scope(|scope| {
        let shares = items.chunks(items.len().div_ceil(THREADS).max(1));
        let threads = shares.map(|share| scope.spawn(|| run(share))).collect_vec();
        threads.into_iter().map(|thread| thread.join().expect("it does not panic")).flatten_ok().collect()
    });
    progress.finish_and_clear();
    results
}
