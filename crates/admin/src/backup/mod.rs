//! Copies the file system to a folder, and puts it back.
//!
//! A backup is a copy of a snapshot. If it has only the metadata, the snapshot stays, and keeps the files' contents in the data
//! pool. Neither a backup nor a restore gives anything up before it has read and verified all that is to replace it.

mod adoption;
mod claims;
mod contents;
mod copies;
mod copy_out;
mod fetch;
mod folder;
mod home;
mod index;
mod last_generation;
pub(crate) mod lineage;
mod medium;
mod meter;
mod named;
pub(crate) mod omissions;
pub(crate) mod orphans;
pub(crate) mod replaced;
mod restore;
mod retention;
mod room;
mod stopped;
mod verify;

use std::{
    io,
    num::{NonZeroU16, NonZeroU64},
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_client::Client;
use rankfs_database::inspect::Inspector;
use rankfs_monitor::backup::stored_map;
use rankfs_net::ClusterConfig;
use rankfs_proto::snapshot::{BACKUP_PREFIX, Snapshot, SnapshotId, SnapshotRequest, count_like};
use rankfs_store::Pools;
use tokio::{runtime::Handle, task::spawn_blocking, time::timeout};

pub use self::{
    claims::without_abandoned_restores,
    contents::Catalog as BackupCatalog,
    fetch::{Fetched, fetch},
    home::update_home,
    index::Index as BackupIndex,
    medium::Destination,
    replaced::undo_restore,
    restore::{Contents, Present, Restored, restore},
    verify::{Verified, verify},
};
use self::{
    contents::sweep::sweep,
    copy_out::{CopyOut, Draft, verified},
    folder::{Backup, Folder},
    index::Index,
    verify::Verifier,
};
pub(crate) use self::{
    contents::{
        mender::{Mend, Mender},
        needed::by_soundness,
    },
    copies::Copies,
    room::ContentsWriter,
    stopped::{ensure_stopped, is_listening},
};
use crate::{
    frozen::with_threads,
    output::progress,
    repair::silence::{self, Then},
    snapshots,
};

const THREADS: usize = 16;
/// A backup of the metadata needs nothing from the data pool, and must not hang with it.
const DATA_POOL_PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Options {
    pub metadata_only: bool,
    /// The folder remembers it.
    pub keep: Option<NonZeroU16>,
    /// Paths from the root, of trees whose large files' contents are not copied.
    pub left_out: Vec<Vec<u8>>,
    pub bytes_per_second: Option<NonZeroU64>,
}

pub struct Copied {
    pub ranks: usize,
    /// The folder's backups, oldest first. The last is the new one.
    pub kept: Vec<Listed>,
    /// Of the metadata of them all.
    pub bytes: u64,
    /// What this one has had to copy, of the metadata and the contents.
    pub new_bytes: u64,
    /// Snapshots of backups that the folder has given up, but that were made in another, which may still need them.
    pub spared: Vec<String>,
}

pub struct Listed {
    pub snapshot: Snapshot,
    pub contents: Option<BackupCatalog>,
}

/// The backups in a folder, oldest first. It needs no cluster.
pub fn list(path: &Destination) -> Result<Vec<Listed>> {
    let backups = Folder::open_to_read(path).and_then(|folder| folder.backups());
    Ok(listed(&backups.with_context(|| format!("cannot list {path}"))?))
}

/// Needs an administrator's client. The folder must be new or empty, or hold earlier backups.
pub async fn back_up(dir: &Path, client: &Client, path: &Destination, options: Options) -> Result<Copied> {
    let (dir, client, path, runtime) = (dir.to_owned(), client.clone(), path.clone(), Handle::current());
    // Any step may wait for the folder, and the runtime's thread must go on renewing the session.
    spawn_blocking(move || runtime.block_on(back_up_blocking(&dir, &client, &path, options))).await?
}

async fn back_up_blocking(
    dir: &Path,
    client: &Client,
    path: &Destination,
    mut options: Options,
) -> Result<Copied> {
    ensure!(!options.left_out.contains(&Vec::new()), "to leave everything out, give --metadata-only");
    let config = ClusterConfig::load(dir)?;
    let opened = Folder::open_to_write(path).and_then(|folder| Ok((folder.backups_of(&config.id)?, folder)));
    let (mut backups, folder) = opened.with_context(|| format!("cannot back up to {path}"))?;
    ensure!(
        !options.metadata_only || backups.iter().all(|backup| backup.index.contents.is_none()),
        "{path} has backups with contents, which those without would push out: name another folder"
    );
    for name in remove_unfinished(client, &folder, &backups).await? {
        eprintln!(
            "rankfs: a backup that was begun in this folder under another path, or in the one that this is a copy of, has left \
             the snapshot {name}: remove it unless that folder has finished it"
        );
    }
    if backups.is_empty() {
        snapshots::ensure_room_for_another_backup(client).await?;
    }
    options.keep = options.keep.or(backups.last().and_then(|latest| latest.index.keep));
    let keep = options.keep;
    // The cluster may have no place left for the new snapshot. No backup goes yet for any other reason.
    let mut spared = give_up_surplus(client, &folder, &mut backups, Some(NonZeroU16::MAX)).await?.spared;

    // Backups that start together often come here in one millisecond, and each folder knows its snapshots by their names.
    let name = format!("{BACKUP_PREFIX}{}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos());
    let has_surplus = keep.is_some_and(|it| backups.len() > it.get().into());
    // What a killed backup has left stays while there is room. This one may copy the same names again, and in S3 a deletion
    // may land late.
    let can_make_room = has_surplus || !folder.leftovers(&backups)?.is_empty();
    let noted = folder.note_begun(&name);
    if !(can_make_room && noted.as_ref().is_err_and(is_for_want_of_room)) {
        noted?;
    }
    let (earlier_map, pools) = (client.map(), config.pools().with_reserve());
    let lineage = if options.metadata_only { 0 } else { lineage::present(&pools.open_metadata()?) };
    let snapshot = snapshots::create(client, &name).await?;
    let copy = |earlier: &[Backup]| {
        let copy_out = CopyOut {
            folder: &folder,
            pools: &pools,
            snapshot: &snapshot,
            lineage,
            earlier,
            options: &options,
        };
        // Whatever has failed after a read with no answer is no sign of damage.
        with_threads(|| copy_out.run()).or_else(|error| folder.ensure_answered().and(Err(error)))
    };
    let free = |backups: &[Backup]| with_threads(|| sweep(&folder, backups));
    let mut copied = copy(&backups);
    // A lower number must help on a disk that has no room for one more.
    if can_make_room && copied.as_ref().is_err_and(is_for_want_of_room) {
        copied = async {
            if has_surplus {
                verify_in_the_store(&pools, snapshot.id)?;
                spared.extend(give_up_surplus(client, &folder, &mut backups, keep).await?.spared);
            }
            folder.keep_only(&backups)?;
            if !backups.is_empty() {
                free(&backups)?;
            }
            folder.note_begun(&name)?;
            copy(&backups)
        }
        .await;
    }
    let Draft { index, new_bytes, lost, has_read_all } = match copied {
        Ok(draft) => draft,
        Err(error) => {
            // A backup that has filled the disk must not leave it full. A first one may have taken weeks, and spoils no other.
            if is_for_want_of_room(&error) {
                _ = folder.keep_only(&backups);
                if !backups.is_empty() {
                    _ = free(&backups);
                }
            }
            _ = remove_unfinished(client, &folder, &backups).await;
            // The folder may have had no room to note this one, or may be gone.
            if snapshots::ask(client, SnapshotRequest::Remove(snapshot.id)).await.is_ok() {
                _ = folder.forget_begun();
            }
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
    if let Some(first) = lost.first() {
        bail!(
            "files need objects that the data pool has lost, {} in all, such as {first}: run `rankfs repair \
             --backup {path}`. {name} has all the rest, and no older backup was given up",
            lost.len()
        );
    }
    folder.end_mending()?;
    let given_up = give_up_surplus(client, &folder, &mut backups, keep).await?;
    if let Some(problem) = given_up.damage_in_the_latest {
        bail!(
            "{name} is not whole, since {problem}. The older backups stay, and the next one copies that again"
        );
    }
    spared.extend(given_up.spared);
    let noted = async {
        let (places, data) = (pools.places(), pools.open_data()?);
        anyhow::Ok(timeout(DATA_POOL_PATIENCE, home::make(&data, &places)).await??)
    };
    if let Err(error) = noted.await {
        eprintln!(
            "rankfs: the data pool has not noted this backup, so take another if you rename it: {error:#}"
        );
    }
    let latest = &backups[backups.len() - 1].index;
    if let Err(error) = orphans::free(client, pools, folder.as_store(), latest, earlier_map).await {
        eprintln!(
            "rankfs: what a repair may have left in the data pool stays until the next backup: {error:#}"
        );
    }
    folder.keep_only(&backups)?;
    let bytes = folder.metadata_bytes(&backups)?;
    // That reads every table and lists every block, so a large folder does it only once a week, or to keep fewer.
    let sweeps = !options.metadata_only && has_read_all;
    if sweeps && let Err(error) = free(&backups) {
        _ = folder.note_damage();
        eprintln!("rankfs: {name} is whole, but no room was freed: run `rankfs backup --verify`: {error:#}");
    }
    Ok(Copied { ranks, bytes, new_bytes, kept: listed(&backups), spared })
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

fn listed(backups: &[Backup]) -> Vec<Listed> {
    let listed =
        |index: &Index| Listed { snapshot: index.snapshot.clone(), contents: index.contents.clone() };
    backups.iter().map(|backup| listed(&backup.index)).collect()
}

/// Removes the snapshots that this folder's backups have taken and do not need: those of interrupted ones, which would crowd
/// out the finished, and those of backups that have their own contents.
///
/// Returns those that another folder may have begun, and that it has therefore left.
async fn remove_unfinished(client: &Client, folder: &Folder, backups: &[Backup]) -> Result<Vec<String>> {
    let (all, mut left) = (snapshots::ask(client, SnapshotRequest::List).await?, Vec::new());
    for (name, is_own) in folder.begun()? {
        let is_needed =
            backups.iter().any(|it| it.index.snapshot.name == name && it.index.contents.is_none());
        match all.named(&name).filter(|_| !is_needed) {
            Some(snapshot) if is_own => {
                _ = snapshots::ask(client, SnapshotRequest::Remove(snapshot.id)).await?
            }
            Some(_) => left.push(name),
            None => {}
        }
    }
    Ok(left)
}

struct GivenUp {
    /// See [`Copied::spared`].
    spared: Vec<String>,
    damage_in_the_latest: Option<String>,
}

/// How many of the oldest `surplus` may go, given that a later one must have been read and found whole. Also returns what is
/// wrong with the latest, if it came to reading that.
fn proved_surplus(folder: &Folder, backups: &[Backup], surplus: usize) -> Result<(usize, Option<String>)> {
    let (verifier, mut in_the_latest) = (Verifier::new(folder), None);
    // One that lacks something is no replacement for those before it.
    let is_complete = |&at: &usize| backups[at].index.contents.as_ref().is_none_or(|it| it.lost == 0);
    for at in (surplus..backups.len()).chain((1..surplus).rev()).filter(is_complete).filter(|_| surplus > 0) {
        let (stays, goes) = (&backups[at].index, backups[..at.min(surplus)].iter().map(|it| &it.index));
        // Within a lineage, what it shares with the oldest it shares with all between.
        let oldest = goes.unique_by(|it| it.contents.as_ref().map(|it| it.lineage));
        let problems: Vec<_> =
            oldest.map(|goes| verifier.problems_beyond(stays, goes)).flatten_ok().try_collect()?;
        let Some(problem) = problems.into_iter().next() else { return Ok((at.min(surplus), in_the_latest)) };
        eprintln!("rankfs: {} cannot replace an older backup, since {problem}", stays.snapshot.name);
        // A full disk may have no room for the note.
        _ = folder.note_damage();
        in_the_latest = in_the_latest.or((at + 1 == backups.len()).then_some(problem));
    }
    Ok((0, in_the_latest))
}

async fn give_up_surplus(
    client: &Client,
    folder: &Folder,
    backups: &mut Vec<Backup>,
    keep: Option<NonZeroU16>,
) -> Result<GivenUp> {
    let all = snapshots::ask(client, SnapshotRequest::List).await?;
    let times = backups.iter().map(|backup| backup.index.snapshot.time).collect_vec();
    let has_snapshots = backups.first().is_some_and(|oldest| oldest.index.contents.is_none());
    let crowd = if has_snapshots { count_like(BACKUP_PREFIX, &all.snapshots) } else { 0 };
    let (surplus, damage_in_the_latest) =
        proved_surplus(folder, backups, retention::surplus(&times, keep, crowd))?;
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
    Ok(GivenUp { spared, damage_in_the_latest })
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
