//! Copies the metadata to a folder, and puts it back.
//!
//! A backup is a copy of a snapshot. Files' contents are not copied: the snapshot stays, and keeps them in the data
//! pool. Neither a backup nor a restore gives anything up before it has read and verified all that is to replace it.

mod claims;
mod copies;
mod folder;
mod home;
mod index;
mod named;
pub(crate) mod orphans;
pub(crate) mod replaced;
mod restore;
mod retention;

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    num::NonZeroU16,
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use futures::{TryFutureExt, executor::block_on};
use itertools::Itertools;
use rankfs_client::Client;
use rankfs_database::{
    Failure,
    inspect::{Inspector, RankImage},
};
use rankfs_monitor::backup::stored_map;
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    control::{RankMap, Service},
    snapshot::{BACKUP_PREFIX, Snapshot, SnapshotId, SnapshotRequest, count_like},
};
use rankfs_rank::Ledger;
use rankfs_store::{Pools, SharedStore};
use tokio::{task::spawn_blocking, time::timeout};

pub use self::{
    claims::without_abandoned_restores,
    home::update_home,
    index::Index as BackupIndex,
    replaced::undo_restore,
    restore::{Contents, Present, Restored, restore},
};
pub(crate) use self::{copies::Copies, restore::is_listening};
use self::{
    folder::{Backup, Folder},
    index::Index,
};
use crate::{
    output::progress,
    repair::silence::{self, Then},
    snapshots,
};

const THREADS: usize = 16;
/// A backup needs nothing from the data pool, and must not hang with it.
const DATA_POOL_PATIENCE: Duration = Duration::from_secs(10);

pub struct Copied {
    pub ranks: usize,
    /// The folder's backups, oldest first. The last is the new one.
    pub kept: Vec<Snapshot>,
    /// Of them all.
    pub bytes: u64,
    /// Snapshots of backups that the folder has given up, but that were made in another, which may still need them.
    pub spared: Vec<String>,
}

/// The backups in a folder, oldest first.
pub fn list(dir: &Path, path: &Path) -> Result<Vec<Snapshot>> {
    let cluster = ClusterConfig::load(dir)?.id;
    let backups = Folder::open_to_read(path).and_then(|folder| folder.backups(&cluster));
    Ok(snapshots_of(&backups.with_context(|| format!("cannot list {}", path.display()))?))
}

/// Needs an administrator's client. The folder must be new or empty, or hold earlier backups. It remembers `keep`.
pub async fn back_up(dir: &Path, client: &Client, path: &Path, keep: Option<NonZeroU16>) -> Result<Copied> {
    let config = ClusterConfig::load(dir)?;
    let opened = Folder::open_to_write(path).and_then(|folder| Ok((folder.backups(&config.id)?, folder)));
    let (mut backups, folder) = opened.with_context(|| format!("cannot back up to {}", path.display()))?;
    let folder = Arc::new(folder);
    remove_unfinished(client, &folder, &backups).await?;
    if backups.is_empty() {
        snapshots::ensure_room_for_another_backup(client).await?;
    }
    let keep = keep.or(backups.last().and_then(|latest| latest.index.keep));
    // Only those that leave no place for another snapshot.
    let mut spared = give_up_surplus(client, &folder, &mut backups, Some(NonZeroU16::MAX)).await?;
    folder.keep_only(&backups)?;

    let name = format!("{BACKUP_PREFIX}{}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
    let has_surplus = keep.is_some_and(|it| backups.len() > it.get().into());
    let noted = folder.note_begun(&name);
    if !(has_surplus && noted.as_ref().is_err_and(is_for_want_of_room)) {
        noted?;
    }
    let earlier_map = client.map();
    let snapshot = snapshots::create(client, &name).await?;
    // Off the runtime's thread, which must go on renewing the session.
    let copy = |backups: &[Backup]| {
        let (target, pools, snapshot) = (folder.clone(), config.pools(), snapshot.clone());
        let present = backups.iter().flat_map(|backup| backup.index.objects.clone()).collect();
        spawn_blocking(move || copy_out(pools, &target, snapshot, &present, keep))
    };
    let mut copied = copy(&backups).await?;
    // A lower number must help on a disk that has no room for one more.
    if has_surplus && copied.as_ref().is_err_and(is_for_want_of_room) {
        let (pools, id) = (config.pools(), snapshot.id);
        copied = async {
            spawn_blocking(move || verify_in_the_store(&pools, id)).await??;
            spared.extend(give_up_surplus(client, &folder, &mut backups, keep).await?);
            folder.keep_only(&backups)?;
            folder.note_begun(&name)?;
            copy(&backups).await?
        }
        .await;
    }
    let index = match copied {
        Ok(index) => index,
        Err(error) => {
            // A backup that has filled the disk must not leave it full.
            _ = folder.keep_only(&backups);
            remove_unfinished(client, &folder, &backups).await?;
            // The folder may have had no room to note this one.
            _ = snapshots::ask(client, SnapshotRequest::Remove(snapshot.id)).await;
            _ = folder.forget_begun();
            return Err(error);
        }
    };
    // A rank that had dropped its part would have been taken for a new one.
    snapshots::find(client, &name).await.context("the backup's snapshot was removed meanwhile")?;
    let ranks = index.ranks.len();
    backups.push(folder.commit(index)?);
    // The snapshot of a backup that was killed a moment ago may have been taken since. None is taken after this one's.
    remove_unfinished(client, &folder, &backups).await?;
    folder.forget_begun()?;
    spared.extend(give_up_surplus(client, &folder, &mut backups, keep).await?);
    let pools = config.pools().with_reserve();
    let noted = async {
        let (places, data) = (pools.places(), spawn_blocking(move || pools.open_data()).await??);
        anyhow::Ok(timeout(DATA_POOL_PATIENCE, home::make(&data, &places)).await??)
    };
    if let Err(error) = noted.await {
        eprintln!(
            "rankfs: the data pool has not noted this backup, so take another if you rename it: {error:#}"
        );
    }
    let latest = &backups[backups.len() - 1].index;
    if let Err(error) =
        orphans::free(client, config.pools().with_reserve(), folder.clone(), latest, earlier_map).await
    {
        eprintln!(
            "rankfs: what a repair may have left in the data pool stays until the next backup: {error:#}"
        );
    }
    Ok(Copied { ranks, bytes: folder.keep_only(&backups)?, kept: snapshots_of(&backups), spared })
}

fn is_for_want_of_room(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(io::Error::kind));
    kinds.any(|kind| matches!(kind, io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded))
}

fn verify_in_the_store(pools: &Pools, snapshot: SnapshotId) -> Result<()> {
    let store = silence::open_metadata(pools, Then::Wait)?;
    let ranks = block_on(stored_map(&store)).map_err(anyhow::Error::msg)?.living().collect_vec();
    let opened = ranks.into_iter().map(|rank| block_on(Inspector::open(store.clone(), rank)));
    let images: Vec<_> = opened.filter_map_ok(|inspector| inspector?.image(snapshot)).try_collect()?;
    verified(&images, &store).map(drop)
}

fn verified(images: &[RankImage], objects: &SharedStore) -> Result<Vec<RankImage>> {
    in_parallel("verifying", images, |image| {
        block_on(image.clone().verify::<Ledger>(objects.clone(), |_, _| {}).map_ok(|(image, _)| image))
            .with_context(|| format!("rank {} is damaged, so the earlier backups stay", image.rank))
    })
}

fn snapshots_of(backups: &[Backup]) -> Vec<Snapshot> {
    backups.iter().map(|backup| backup.index.snapshot.clone()).collect()
}

/// Removes the snapshots that this folder's interrupted backups have left, which would crowd out the finished ones.
async fn remove_unfinished(client: &Client, folder: &Folder, backups: &[Backup]) -> Result<()> {
    let all = snapshots::ask(client, SnapshotRequest::List).await?;
    for snapshot in folder.begun()?.iter().filter_map(|name| all.named(name)) {
        if backups.iter().all(|backup| backup.index.snapshot.name != snapshot.name) {
            snapshots::ask(client, SnapshotRequest::Remove(snapshot.id)).await?;
        }
    }
    Ok(())
}

/// Returns the snapshots that it has [spared](Copied::spared).
async fn give_up_surplus(
    client: &Client,
    folder: &Folder,
    backups: &mut Vec<Backup>,
    keep: Option<NonZeroU16>,
) -> Result<Vec<String>> {
    let all = snapshots::ask(client, SnapshotRequest::List).await?;
    let times = backups.iter().map(|backup| backup.index.snapshot.time).collect_vec();
    let surplus = retention::surplus(&times, keep, count_like(BACKUP_PREFIX, &all.snapshots));
    let mut spared = Vec::new();
    for backup in backups.drain(..surplus) {
        let Index { snapshot, folder: made_in, .. } = &backup.index;
        // The snapshot goes first, since only the index tells the next run that it is this folder's.
        if made_in == folder.path() {
            // A repair by an earlier build may have given its id to another. A recovered one has no nonce.
            let is_its = |it: &Snapshot| it.id == snapshot.id && [snapshot.nonce, 0].contains(&it.nonce);
            if all.snapshots.iter().any(is_its) {
                snapshots::ask(client, SnapshotRequest::Remove(snapshot.id)).await?;
            }
        } else {
            spared.extend(all.named(&snapshot.name).map(|it| it.name.clone()));
        }
        folder.forget(&backup)?;
    }
    Ok(spared)
}

fn copy_out(
    pools: Pools,
    folder: &Arc<Folder>,
    snapshot: Snapshot,
    present: &BTreeMap<String, u64>,
    keep: Option<NonZeroU16>,
) -> Result<Index> {
    let store = silence::open_metadata(&pools, Then::Wait)?;
    let mut map = RankMap::clone(&*block_on(stored_map(&store)).map_err(anyhow::Error::msg)?);
    for rank in map.living().flat_map(|heir| map.wards_of(heir)) {
        let part =
            block_on(Inspector::open(store.clone(), rank)).map(|it| it.and_then(|it| it.image(snapshot.id)));
        match part {
            Ok(Some(_)) => anyhow::bail!("rank {rank} has retired meanwhile: back up again"),
            Err(outage @ Failure::Store(_)) => return Err(outage.into()),
            _ => {}
        }
    }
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
    let hashes = in_parallel("copying", &names, |name| match present.get(name) {
        Some(&hash) if folder.read_object(name, hash).is_ok() => Ok(Some(hash)),
        _ => match block_on(store.load(name)) {
            Ok((bytes, _)) => folder.write_object(name, &bytes).map(Some),
            Err(_) if keys.contains(name) => Ok(None),
            Err(error) => Err(error).context(format!("cannot read {name}")),
        },
    })?;
    // The copies are verified, since the originals may have been read differently, or have changed since.
    let ranks = verified(&ranks, &(folder.clone() as SharedStore))?;
    let index = Index {
        folder: folder.path().to_owned(),
        pools: pools.places(),
        cluster: pools.cluster,
        snapshot,
        map,
        ranks,
        keep,
        objects: names.into_iter().zip(hashes).filter_map(|(name, hash)| Some((name, hash?))).collect(),
    };
    folder.write_draft(&index)?;
    Ok(index)
}

/// Gives each thread an equal share of the items, and returns the results in their order.
pub(crate) fn in_parallel<T: Sync, R: Send>(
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
