//! Copies the metadata to a folder, and puts it back.
//!
//! A backup is a copy of a snapshot. Files' contents are not copied: the snapshot stays, and keeps them in the data
//! pool. The folder has each object under its own name, and an index, which is replaced last. So a backup that is
//! interrupted leaves the one before it whole, and objects that the two share are copied once.

use std::{
    collections::BTreeMap,
    fs::{self, DirBuilder, File},
    io::{ErrorKind, Write},
    net::{TcpStream, ToSocketAddrs},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::Path,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_client::Client;
use rankfs_database::inspect::{Inspector, RankImage, erase_ranks};
use rankfs_monitor::backup::{restore_map, stored_map};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    control::{MAP_OBJECT, RankMap, Service},
    ids::Generation,
    snapshot::{Snapshot, SnapshotRequest},
    token::ClusterKey,
};
use rankfs_store::{SharedStore, StoreError};
use serde::{Deserialize, Serialize};
use tokio::task::spawn_blocking;
use xxhash_rust::xxh3::xxh3_64;

use crate::{output::progress, snapshots};

const INDEX: &str = "rankfs-backup";
const DRAFT: &str = "rankfs-backup.draft";
/// Begins the index, and is followed by the version of the objects' format.
const MAGIC: &[u8] = b"rankfs backup 1\n";
const OBJECT_PREFIX: &str = "rank.";
const THREADS: usize = 16;
const DIAL_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
struct Index {
    cluster: String,
    snapshot: Snapshot,
    map: RankMap,
    ranks: Vec<RankImage>,
    /// Each with its hash.
    objects: BTreeMap<String, u64>,
}

pub struct Copied {
    pub snapshot: Snapshot,
    pub ranks: usize,
    pub bytes: u64,
}

/// Needs an administrator's client. The folder must be new or empty, or hold a backup that this one is to replace.
pub async fn back_up(dir: &Path, client: &Client, folder: &Path) -> Result<Copied> {
    let config = ClusterConfig::load(dir)?;
    let earlier =
        prepare(folder, &config).with_context(|| format!("cannot back up to {}", folder.display()))?;
    let pools = config.pools();
    let store = spawn_blocking(move || pools.open_metadata()).await??;
    let name = format!("backup-{}", SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis());
    let snapshot = snapshots::create(client, &name).await?;
    let (taken, replaced) = (snapshot.id, earlier.as_ref().map(|earlier| earlier.snapshot.id));
    let folder = folder.to_owned();
    // Off the runtime's thread, which must go on renewing the session.
    let copied = spawn_blocking(move || {
        copy_out(&store, &folder, config.id, snapshot, earlier).map(|it| (it, folder))
    })
    .await?;
    let (index, folder) = match copied {
        Ok(copied) => copied,
        Err(error) => return snapshots::ask(client, SnapshotRequest::Remove(taken)).await.and(Err(error)),
    };
    // A rank that had dropped its part would have been taken for a new one.
    snapshots::find(client, &name).await.context("the backup's snapshot was removed meanwhile")?;
    let bytes = index.commit(&folder)?;
    if let Some(replaced) = replaced {
        snapshots::ask(client, SnapshotRequest::Remove(replaced)).await?;
    }
    Ok(Copied { ranks: index.ranks.len(), snapshot: index.snapshot, bytes })
}

/// Returns the backup that is there, if any.
fn prepare(folder: &Path, config: &ClusterConfig) -> Result<Option<Index>> {
    // Tables have the keys of all blocks.
    DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    let is_ours =
        |name: &String| name.starts_with(OBJECT_PREFIX) || name.starts_with(INDEX) || name == "lost+found";
    if let Some(stranger) = names_in(folder)?.iter().find(|name| !is_ours(name)) {
        bail!("it has {stranger}, which is no part of a backup: name a new folder");
    }
    folder.join(INDEX).exists().then(|| Index::read(folder, config)).transpose()
}

fn copy_out(
    store: &SharedStore,
    folder: &Path,
    cluster: String,
    snapshot: Snapshot,
    earlier: Option<Index>,
) -> Result<Index> {
    let mut map = RankMap::clone(&*block_on(stored_map(store)).map_err(anyhow::Error::msg)?);
    let images = in_parallel("reading", &map.living().collect_vec(), |&rank| {
        let image = async {
            let Some(inspector) = Inspector::open(store.clone(), rank).await? else { return Ok(None) };
            inspector.image(snapshot.id).await
        };
        block_on(image).with_context(|| format!("cannot read the tables of rank {rank}"))
    })?;
    // A rank that was added after the snapshot has no part in it, and a drain that was ordered since has not begun.
    let ranks: Vec<_> = images.into_iter().flatten().collect();
    let is_new = |rank| ranks.iter().all(|image| image.rank != rank);
    let first_new = map.living().find(|&rank| is_new(rank)).map_or(map.ranks.len(), usize::from);
    map.ranks.truncate(first_new);
    map.ranks
        .iter_mut()
        .filter(|slot| !slot.service.is_retired())
        .for_each(|slot| slot.service = Service::Serving);

    let kept = earlier.map(|earlier| earlier.objects).unwrap_or_default();
    let names = ranks.iter().flat_map(RankImage::objects).collect_vec();
    let hashes = in_parallel("copying", &names, |name| match kept.get(name) {
        Some(&hash) if read_object(folder, name, hash).is_ok() => Ok(hash),
        _ => {
            let (bytes, _) = block_on(store.load(name)).with_context(|| format!("cannot read {name}"))?;
            write_file(&folder.join(name), &bytes).map(|()| xxh3_64(&bytes))
        }
    })?;
    Ok(Index { cluster, snapshot, map, ranks, objects: names.into_iter().zip(hashes).collect() })
}

/// Replaces all that the metadata pool holds, unless the backup is unsound or `may_replace`, which is asked only if the
/// pool has a file system, says no. If it is interrupted, the cluster does not start until it has been run again.
pub fn restore(dir: &Path, folder: &Path, may_replace: impl FnOnce() -> Result<()>) -> Result<Copied> {
    let config = ClusterConfig::load(dir)?;
    let index =
        Index::read(folder, &config).with_context(|| format!("cannot restore from {}", folder.display()))?;
    let answers = |address: &&String| {
        let mut addresses = address.to_socket_addrs().into_iter().flatten();
        addresses.any(|address| TcpStream::connect_timeout(&address, DIAL_PATIENCE).is_ok())
    };
    if let Some(monitor) = config.monitors.iter().find(answers) {
        bail!("the monitor at {monitor} is running: stop every monitor, server and mount first");
    }
    let objects = index.objects.iter().collect_vec();
    let sizes =
        in_parallel(
            "checking",
            &objects,
            |(name, hash)| Ok(read_object(folder, name, **hash)?.len() as u64),
        )?;

    let pools = config.pools();
    let (store, data) = pools.open_to_restore()?;
    if block_on(store.guard(MAP_OBJECT)) != Err(StoreError::Missing) {
        may_replace()?;
    }
    let generation = block_on(claim_generation(&data))?;
    pools.close_metadata(&store)?;
    block_on(store.delete(MAP_OBJECT))?;
    block_on(erase_ranks(&store))?;
    in_parallel("copying", &objects, |(name, hash)| {
        let created =
            block_on(store.create(name, generation.first_epoch(), read_object(folder, name, **hash)?.into()));
        created.with_context(|| format!("cannot write {name}"))
    })?;
    let ranks = index.ranks.len();
    index
        .ranks
        .into_iter()
        .try_for_each(|image| block_on(image.install(store.clone(), generation.first_epoch())))?;
    block_on(restore_map(&store, index.map, generation, ClusterKey(rand::random())))
        .map_err(anyhow::Error::msg)?;
    pools.reopen_metadata(&store)?;
    Ok(Copied { snapshot: index.snapshot, ranks, bytes: sizes.into_iter().sum() })
}

/// Only the data pool can remember earlier restores, since one backup may be restored twice.
async fn claim_generation(data: &SharedStore) -> Result<Generation> {
    for number in 1..=Generation::LAST.0 {
        match data.create(&format!("generation.{number}"), 0, Default::default()).await {
            Err(StoreError::Exists) => {}
            created => return created.map(|()| Generation(number)).context("cannot write to the data pool"),
        }
    }
    bail!("the cluster has been restored {} times, and cannot be again", Generation::LAST.0)
}

impl Index {
    fn read(folder: &Path, config: &ClusterConfig) -> Result<Index> {
        let bytes = fs::read(folder.join(INDEX)).map_err(|error| match error.kind() {
            ErrorKind::NotFound => anyhow!("it has no finished backup"),
            _ => error.into(),
        })?;
        let sound = bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash);
        let (body, _) = sound.with_context(|| format!("its file {INDEX} is damaged"))?;
        let index =
            body.strip_prefix(&*header()).and_then(|fields| postcard::from_bytes::<Index>(fields).ok());
        let index = index.context("its backup was made by another version of rankfs")?;
        ensure!(
            index.cluster == config.id,
            "its backup is of the cluster {}, and this is {}",
            index.cluster,
            config.id
        );
        Ok(index)
    }

    /// Makes this the folder's backup, and deletes what only others had. Returns its size.
    fn commit(&self, folder: &Path) -> Result<u64> {
        let mut bytes = postcard::to_extend(self, header())?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        write_file(&folder.join(DRAFT), &bytes)?;
        File::open(folder)?.sync_all()?;
        fs::rename(folder.join(DRAFT), folder.join(INDEX))?;
        File::open(folder)?.sync_all()?;
        let mut size = 0;
        for name in names_in(folder)?.into_iter().filter(|name| name.starts_with(OBJECT_PREFIX)) {
            match self.objects.contains_key(&name) {
                true => size += fs::metadata(folder.join(name))?.len(),
                false => fs::remove_file(folder.join(name))?,
            }
        }
        Ok(size)
    }
}

fn header() -> Vec<u8> {
    [MAGIC, &[rankfs_database::FORMAT_VERSION]].concat()
}

fn names_in(folder: &Path) -> Result<Vec<String>> {
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
}

fn read_object(folder: &Path, name: &str, hash: u64) -> Result<Vec<u8>> {
    let path = folder.join(name);
    let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(xxh3_64(&bytes) == hash, "{} is damaged: use another copy of the backup", path.display());
    Ok(bytes)
}

fn write_file(path: &Path, bytes: &[u8]) -> Result<()> {
    let write = || {
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(bytes).and_then(|()| file.sync_all())
    };
    write().with_context(|| format!("cannot write {}", path.display()))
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
