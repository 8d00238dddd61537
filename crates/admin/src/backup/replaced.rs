//! Keeping the file system that a restore replaces, and going back to it.
//!
//! A stopped cluster cannot be backed up, since its journals and open transactions have yet to be settled. So its objects are
//! copied as they are, to other names in the metadata pool. Put back, they are a cluster that has been stopped for a while.
//!
//! Its contents need no copy. The snapshot `restored` keeps every block and pack from before a restore, and the copy is
//! [discarded](discard_all) before that snapshot is removed.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::inspect::last_epoch;
use rankfs_monitor::backup::{is_part_of_the_map, raise_map, stored_generation, stored_map};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    control::{MAP_OBJECT, RANK_OBJECTS},
    ids::Generation,
};
use rankfs_rank::DEPOSIT_OBJECTS;
use rankfs_store::{Guard, Pools, SharedStore, StoreError, create_exactly};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    claims, in_parallel,
    restore::{ensure_stopped, is_listening},
};
use crate::{
    repair::silence::{self, Then},
    revocations,
};

/// A copy's index is `replaced.GENERATION`, and is written last. Its objects have their own names after that and a dot.
const PREFIX: &str = "replaced.";
const FORMAT: u8 = 1;

/// It is stored, so its fields must stay as they are.
#[derive(Serialize, Deserialize)]
pub struct Replaced {
    generation: u8,
    objects: Vec<Object>,
}

#[derive(Serialize, Deserialize)]
struct Object {
    name: String,
    epoch: u64,
    position: u64,
    hash: u64,
}

/// Whether a restore would erase anything. One that was interrupted has closed the pool, and deletes the map first.
pub fn has_a_file_system(pools: &Pools, store: &SharedStore) -> Result<bool> {
    let has_map = block_on(store.guard(MAP_OBJECT)) != Err(StoreError::Missing);
    Ok(has_map || (!pools.is_metadata_closed(store) && !parts_in(store)?.is_empty()))
}

fn parts_in(store: &SharedStore) -> Result<Vec<String>> {
    let is_part = |name: &str| {
        // The data pool may be the same pool.
        let is_a_ranks = name.starts_with(RANK_OBJECTS) && !name.contains(".pack.");
        is_a_ranks || name.starts_with(DEPOSIT_OBJECTS) || is_part_of_the_map(name)
    };
    let names = block_on(store.list_where(Box::new(is_part))).context("cannot list the metadata pool")?;
    Ok(names.into_iter().sorted().collect())
}

/// A rank does without any of these, so neither a check nor a repair minds one that is damaged.
fn is_dispensable(object: &str) -> bool {
    [".keys.", ".fence.", ".bookmark.", ".spare."].iter().any(|kind| object.contains(kind))
}

fn present_generation(store: &SharedStore) -> Result<Option<Generation>> {
    Ok(block_on(stored_generation(store)).max(block_on(last_epoch(store))?.map(Generation::of)))
}

fn index_of(generation: u8) -> String {
    format!("{PREFIX}{generation:02}")
}

/// For a restore that was told to keep nothing, and for the removal of `restored`.
pub fn discard_all(store: &SharedStore) -> Result<()> {
    discard(store, PREFIX)
}

fn discard(store: &SharedStore, prefix: &str) -> Result<()> {
    let names = block_on(store.list(prefix)).context("cannot list the metadata pool")?;
    let (indexes, objects): (Vec<_>, Vec<_>) =
        names.into_iter().partition(|it| it.len() == index_of(0).len());
    delete(store, &indexes).and_then(|()| delete(store, &objects))
}

fn delete(store: &SharedStore, names: &[String]) -> Result<()> {
    let one = |name: &String| block_on(store.delete(name)).with_context(|| format!("cannot delete {name}"));
    in_parallel("deleting", names, one).map(drop)
}

impl Replaced {
    /// The copy does not count until it is [finished](Self::finish).
    pub fn copy(store: &SharedStore) -> Result<Replaced> {
        let generation = present_generation(store)?.unwrap_or_default().0;
        let index = index_of(generation);
        discard(store, &index)?;
        let objects = in_parallel("keeping", &parts_in(store)?, |name| {
            let (bytes, Guard { epoch, position }) = match block_on(store.load(name)) {
                Err(StoreError::Damaged(_)) if is_dispensable(name) => return Ok(None),
                loaded => loaded.with_context(|| format!("cannot read {name}"))?,
            };
            let object = Object { name: name.clone(), epoch, position, hash: xxh3_64(&bytes) };
            block_on(create_exactly(store, &format!("{index}.{name}"), 0, bytes))?;
            Ok(Some(object))
        });
        let objects = objects.inspect_err(|_| _ = discard(store, &index))?;
        Ok(Replaced { generation, objects: objects.into_iter().flatten().collect() })
    }

    /// It fails if a daemon has run since the copy was begun.
    pub fn finish(&self, store: &SharedStore) -> Result<()> {
        let stays = |&Object { ref name, epoch, position, .. }: &Object| {
            Ok(block_on(store.guard(name)) == Ok(Guard { epoch, position }))
        };
        let (present, is_needed) = (parts_in(store)?, |name: &&String| !is_dispensable(name));
        ensure!(
            present.iter().filter(is_needed).eq(self.objects.iter().map(|it| &it.name).filter(is_needed))
                && !in_parallel("comparing", &self.objects, stays)?.contains(&false),
            "a daemon has been at work meanwhile, so nothing was erased: stop it, and restore again"
        );
        let mut bytes = postcard::to_extend(self, vec![FORMAT])?;
        bytes.extend(xxh3_64(&bytes).to_le_bytes());
        Ok(block_on(create_exactly(store, &index_of(self.generation), 0, bytes.into()))?)
    }

    pub fn discard(&self, store: &SharedStore) -> Result<()> {
        discard(store, &index_of(self.generation))
    }

    fn latest(store: &SharedStore) -> Result<Option<Replaced>> {
        let names = block_on(store.list(PREFIX)).context("cannot list the metadata pool")?;
        let Some(name) = names.iter().rfind(|it| it.len() == index_of(0).len()) else { return Ok(None) };
        let (bytes, _) = block_on(store.load(name)).with_context(|| format!("cannot read {name}"))?;
        match bytes.split_last_chunk().filter(|(body, hash)| xxh3_64(body).to_le_bytes() == **hash) {
            Some(([FORMAT, body @ ..], _)) => Ok(Some(postcard::from_bytes(body)?)),
            _ => bail!("the object {name} is damaged, or of a later release"),
        }
    }

    fn read(&self, store: &SharedStore, object: &Object) -> Result<Bytes> {
        let name = format!("{}.{}", index_of(self.generation), object.name);
        let (bytes, _) = block_on(store.load(&name)).with_context(|| format!("cannot read {name}"))?;
        ensure!(xxh3_64(&bytes) == object.hash, "the object {name} is damaged");
        Ok(bytes)
    }

    fn put_back(&self, store: &SharedStore, object: &Object) -> Result<()> {
        let (&Object { ref name, epoch, position, .. }, bytes) = (object, self.read(store, object)?);
        // A journal's position must be its length, which only an append makes it.
        if bytes.is_empty() || position != bytes.len() as u64 {
            return Ok(block_on(create_exactly(store, name, epoch, bytes))?);
        }
        block_on(create_exactly(store, name, epoch, Bytes::new()))?;
        Ok(block_on(store.append(name, Guard { epoch, position: 0 }, bytes))?)
    }
}

/// Erases the file system, and puts back the one that the last restore replaced. If it is interrupted, the cluster does not
/// start until it has been run again.
///
/// It blocks the thread, which must not be one that runs async tasks.
pub fn undo_restore(dir: &Path) -> Result<()> {
    let config = ClusterConfig::load(dir)?;
    let pools = config.pools().with_reserve();
    let (store, data) = silence::watch_both(&pools, pools.open_to_restore()?, Then::Wait);
    ensure_stopped(&config, &store)?;
    let map = block_on(stored_map(&store)).unwrap_or_default();
    let holders = map.ranks.iter().filter_map(|slot| Some(&slot.holder.as_ref()?.address));
    if let Some(server) = holders.chain(&map.standbys).find(|it| is_listening(it)) {
        bail!("the server at {server} is running: stop every monitor, server and mount first");
    }
    // A restore that got no further than its copy has replaced nothing, and the file system may have gone on since.
    let (is_closed, present) = (pools.is_metadata_closed(&store), present_generation(&store)?);
    let replaced =
        Replaced::latest(&store)?.filter(|it| is_closed || present > Some(Generation(it.generation)));
    let replaced = replaced.context(
        "there is nothing to go back to: no restore has kept what it replaced, or the snapshot `restored` has been removed",
    )?;
    in_parallel("checking", &replaced.objects, |object| replaced.read(&store, object).map(drop))?;

    ensure_stopped(&config, &store)?;
    let _held = pools.hold_deletions()?;
    let revoked = block_on(revocations::remember(&data, map.revoked.iter().cloned()))?;
    pools.close_metadata(&store)?;
    block_on(store.delete(MAP_OBJECT))?;
    delete(&store, &parts_in(&store)?)?;
    // The map comes last, since it tells a restore that the pool has a whole file system.
    let (maps, others): (Vec<_>, Vec<_>) = replaced.objects.iter().partition(|it| it.name == MAP_OBJECT);
    for objects in [others, maps] {
        in_parallel("copying", &objects, |object| {
            replaced.put_back(&store, object).with_context(|| format!("cannot write {}", object.name))
        })?;
    }
    let last = block_on(claims::take_back_after(&data, Generation(replaced.generation)))?;
    block_on(raise_map(&store, map.version.max(last.first_version()), revoked))
        .map_err(anyhow::Error::msg)?;
    pools.reopen_metadata(&store)?;
    replaced.discard(&store)
}
