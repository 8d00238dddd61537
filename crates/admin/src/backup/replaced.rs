//! Keeping the file system that a restore replaces, and going back to it.
//!
//! A stopped cluster cannot be backed up, since its journals and open transactions have yet to be settled. So its objects are
//! copied as they are, to other names in the metadata pool. Put back, they are a cluster that has been stopped for a while.
//!
//! Its contents need no copy. The snapshot `restored` keeps every block and pack from before a restore, and the copy is
//! [discarded](discard_all) before that snapshot is removed.

use std::{ops::RangeInclusive, path::Path};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use itertools::Itertools;
use rankfs_database::inspect::{Inspector, last_epoch};
use rankfs_monitor::backup::{is_part_of_the_map, raise_map, stored_generation, stored_map};
use rankfs_net::ClusterConfig;
use rankfs_proto::{
    control::{MAP_OBJECT, RANK_OBJECTS},
    ids::Generation,
};
use rankfs_rank::DEPOSIT_OBJECTS;
use rankfs_store::{Guard, PoolState, Pools, SharedStore, StoreError, create_exactly};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    claims, in_parallel, room,
    stopped::{Stopped, is_listening},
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

/// Whether a restore would erase anything that has not been kept. An interrupted one of an earlier release has left the pool
/// with no label, and has deleted the map first.
pub fn has_a_file_system(store: &SharedStore, state: PoolState) -> Result<bool> {
    let parts = parts_in(store)?;
    Ok(match state {
        PoolState::Open | PoolState::Preparing => !parts.is_empty(),
        PoolState::Closed => parts.iter().any(|name| name == MAP_OBJECT),
        PoolState::Erasing => false,
    })
}

/// For so many bytes that take the place of the pool's file system. They are written once that has been erased, and then must
/// not fail, so they may use a part of the reserve.
pub fn ensure_room_to_replace(store: &SharedStore, bytes: u64) -> Result<()> {
    room::ensure(store, "the metadata pool", bytes, || {
        Ok(bytes.saturating_sub(table_bytes(store)? + block_on(store.space())?.reserve_bytes / 4))
    })
}

/// Of the ranks whose manifests can be read.
fn table_bytes(store: &SharedStore) -> Result<u64> {
    let opened = block_on(Inspector::ranks(store))?
        .into_iter()
        .map(|rank| block_on(Inspector::open(store.clone(), rank)));
    Ok(opened.flatten().flatten().map(|rank| rank.table_bytes()).sum())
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

/// For a restore that was told to keep nothing.
pub fn discard_all(store: &SharedStore) -> Result<()> {
    discard(store, 0..=Generation::LAST.0)
}

/// For the removal of `restored`, while the cluster serves.
pub fn discard_all_while_open(pools: &Pools) -> Result<()> {
    discard_all(&while_open(pools)?)
}

/// Discards the copy of a restore that has failed before it erased anything.
pub(super) fn discard_unused(pools: &Pools) -> Result<()> {
    let store = while_open(pools)?;
    present_generation(&store)?.map_or(Ok(()), |present| discard(&store, present.0..=present.0))
}

/// It deletes nothing once a restore has begun.
fn while_open(pools: &Pools) -> Result<SharedStore> {
    let (store, _) = silence::watch_both(pools, pools.open_to_restore()?, Then::Wait);
    let turn = pools.turn(store.clone());
    block_on(turn.share_while_open())?;
    Ok(turn.over(store))
}

fn discard(store: &SharedStore, generations: RangeInclusive<u8>) -> Result<()> {
    let names = block_on(store.list(PREFIX)).context("cannot list the metadata pool")?;
    let wanted = index_of(*generations.start())..index_of(generations.end() + 1);
    let (indexes, objects): (Vec<_>, Vec<_>) =
        names.into_iter().filter(|it| wanted.contains(it)).partition(|it| it.len() == index_of(0).len());
    delete(store, &indexes).and_then(|()| delete(store, &objects))
}

pub fn can_be_undone(store: &SharedStore) -> Result<bool> {
    Ok(!indexes(store)?.is_empty())
}

fn indexes(store: &SharedStore) -> Result<Vec<String>> {
    let names = block_on(store.list(PREFIX)).context("cannot list the metadata pool")?;
    Ok(names.into_iter().filter(|it| it.len() == index_of(0).len()).collect())
}

fn delete(store: &SharedStore, names: &[String]) -> Result<()> {
    let one = |name: &String| block_on(store.delete(name)).with_context(|| format!("cannot delete {name}"));
    in_parallel("deleting", names, one).map(drop)
}

impl Replaced {
    /// The copy does not count until it is [finished](Self::finish).
    pub fn copy(Stopped { store, sparing_store, .. }: &Stopped) -> Result<Replaced> {
        let generation = present_generation(store)?.unwrap_or_default().0;
        let index = index_of(generation);
        discard(store, generation..=generation)?;
        let bytes = table_bytes(store)?;
        room::ensure(store, "the metadata pool", bytes, || Ok(bytes))?;
        let objects = in_parallel("keeping", &parts_in(store)?, |name| {
            let (bytes, Guard { epoch, position }) = match block_on(store.load(name)) {
                Err(StoreError::Damaged(_)) if is_dispensable(name) => return Ok(None),
                loaded => loaded.with_context(|| format!("cannot read {name}"))?,
            };
            let object = Object { name: name.clone(), epoch, position, hash: xxh3_64(&bytes) };
            block_on(create_exactly(sparing_store, &format!("{index}.{name}"), 0, bytes))?;
            Ok(Some(object))
        });
        let objects = objects.inspect_err(|_| _ = discard(store, generation..=generation))?;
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

    /// `present` is the generation of the pool's file system, if that is whole. A restore that got no further than its copy of
    /// that has replaced nothing, and the file system may have gone on since.
    fn latest(store: &SharedStore, present: Option<Generation>) -> Result<Option<Replaced>> {
        let names = indexes(store)?;
        let Some(name) = names.iter().rfind(|it| present.is_none_or(|present| **it < index_of(present.0)))
        else {
            return Ok(None);
        };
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
pub fn undo_restore(dir: &Path, pools: Pools) -> Result<()> {
    let config = ClusterConfig::load(dir)?;
    Stopped::in_turn(&config, pools, undo)
}

fn undo(cluster: &Stopped) -> Result<()> {
    let &Stopped { ref store, ref data, state, .. } = cluster;
    cluster.pools.check_data_to_restore()?;
    cluster.ensure_stopped()?;
    let map = block_on(stored_map(store)).unwrap_or_default();
    let holders = map.ranks.iter().filter_map(|slot| Some(&slot.holder.as_ref()?.address));
    if let Some(server) = holders.chain(&map.standbys).find(|it| is_listening(it)) {
        bail!("the server at {server} is running: stop every monitor, server and mount first");
    }
    let present = present_generation(store)?.unwrap_or_default();
    let replaced = Replaced::latest(store, (state == PoolState::Preparing).then_some(present))?.context(
        "there is nothing to go back to: no restore has kept what it replaced, or the snapshot `restored` has been removed",
    )?;
    let lengths =
        in_parallel("checking", &replaced.objects, |object| Ok(replaced.read(store, object)?.len() as u64))?;
    ensure_room_to_replace(store, lengths.iter().sum())?;
    // If this is run again, it must come to the same copy.
    discard(store, replaced.generation + 1..=Generation::LAST.0)?;

    cluster.ensure_stopped()?;
    let _held = cluster.pools.hold_deletions()?;
    let revoked = block_on(revocations::remember(data, map.revoked.iter().cloned()))?;
    cluster.begin_to_erase()?;
    block_on(store.delete(MAP_OBJECT))?;
    delete(store, &parts_in(store)?)?;
    // The map comes last, since it tells a restore of an earlier release that the pool has a whole file system.
    let (maps, others): (Vec<_>, Vec<_>) = replaced.objects.iter().partition(|it| it.name == MAP_OBJECT);
    for objects in [others, maps] {
        in_parallel("copying", &objects, |object| {
            replaced.put_back(store, object).with_context(|| format!("cannot write {}", object.name))
        })?;
    }
    let last = block_on(claims::take_back_after(data, Generation(replaced.generation)))?;
    block_on(raise_map(store, map.version.max(last.first_version()), revoked)).map_err(anyhow::Error::msg)?;
    cluster.reopen()?;
    // A failure now must not have this run again, which would undo one more restore.
    if let Err(error) = discard(store, replaced.generation..=replaced.generation) {
        eprintln!(
            "rankfs: the restore is undone, but its copy still takes room until the next restore: {error:#}"
        );
    }
    Ok(())
}
