//! A rank's objects: their names, and store operations that settle an unknown outcome.

use bytes::Bytes;
use rankfs_proto::{Epoch, RankId, ids::Generation, mark};
use rankfs_store::{Guard, Pending, SharedStore, StoreError, read_around, remains};
use serde::{Deserialize, Serialize};

use crate::{
    failure::{Failure, Fallible, SHORT_PAUSE},
    journal::Tail,
    pack::PackId,
};

pub const PREFIX: &str = rankfs_proto::control::RANK_OBJECTS;

/// Tries within one job, so that a long compaction survives a hiccup.
const ATTEMPTS: u32 = 4;

/// No object grows past this, and so no write is longer. RADOS refuses a write of 90 MiB, and an object of 128.
/// Whoever writes keeps well within it by waiting or by dividing its work, so reaching it is a bug. The rank then
/// halts with nothing written, and a successor finds the store as it was.
pub const MAX_OBJECT_BYTES: u64 = 88 << 20;

/// Never reused: an epoch has one holder, and it counts upwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Id {
    pub epoch: Epoch,
    pub number: u64,
}

impl Id {
    pub fn next(self) -> Id {
        Id { number: self.number.wrapping_add(1), ..self }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Object {
    Manifest,
    /// A copy of the manifest, by its writer's epoch and its version. Only a repair reads it.
    SpareManifest(Id),
    /// Exists once the rank has been formatted, so that a lost manifest is not taken for a new rank.
    Formatted,
    /// Empty. Only its epoch matters.
    Fence(u8),
    /// By generation and slot. It says how far the journal has come.
    Bookmark(u8, u8),
    /// Empty, and no longer written. One for each generation, whose epoch says the same.
    FormerBookmark(u8),
    Segment(Id),
    /// Empty. An administrator has consented to the loss of exactly these bytes.
    Abandoned(Tail),
    Table(Id, u32),
    /// The keys in that object of a table. It comes and goes with that, and no manifest names it.
    Keys(Id, u32),
    /// Empty. The table that begins with this object is damaged, and an administrator has left it so in snapshots.
    GivenUp(Id, u32),
    Ledger(Id, u32),
    /// A copy of a ledger that a repair has recovered, by that one's epoch. Only a later repair reads it.
    RecoveredLedger(Epoch),
    /// A list of [`leftovers`](crate::leftovers), by the first epoch of its restore.
    Leftovers(Id),
    /// The only kind that lies in the data pool.
    Pack(PackId),
    /// Empty. This pack may exist, though no manifest names it.
    Marker(PackId),
}

impl Object {
    /// For an object of a table, the one that may lie beside it.
    pub fn keys(self) -> Option<Object> {
        let Object::Table(id, part) = self else { return None };
        Some(Object::Keys(id, part))
    }

    pub fn name(self, rank: RankId) -> String {
        let prefix = prefix(rank);
        match self {
            Object::Manifest => format!("{prefix}manifest"),
            Object::SpareManifest(id) => format!("{prefix}spare.{:08}.{:08}", id.epoch, id.number),
            Object::GivenUp(id, part) => format!("{prefix}given-up.{:08}.{:08}.{part}", id.epoch, id.number),
            Object::Leftovers(id) => format!("{prefix}leftovers.{:08}.{:08}", id.epoch, id.number),
            Object::Formatted => format!("{prefix}formatted"),
            Object::Fence(number) => format!("{prefix}fence.{number}"),
            Object::Bookmark(generation, slot) => format!("{prefix}bookmark.{generation}.{slot}"),
            Object::FormerBookmark(generation) => format!("{prefix}bookmark.{generation}"),
            Object::Segment(id) => format!("{prefix}journal.{:08}.{:08}", id.epoch, id.number),
            Object::Abandoned(Tail { segment: id, offset, end }) => {
                format!("{prefix}abandoned.{:08}.{:08}.{offset}-{end}", id.epoch, id.number)
            }
            Object::Table(id, part) => format!("{prefix}table.{:08}.{:08}.{part}", id.epoch, id.number),
            Object::Keys(id, part) => format!("{prefix}keys.{:08}.{:08}.{part}", id.epoch, id.number),
            Object::Ledger(id, part) => format!("{prefix}ledger.{:08}.{:08}.{part}", id.epoch, id.number),
            Object::RecoveredLedger(epoch) => format!("{prefix}recovered.{epoch:08}.0"),
            Object::Pack(PackId { writer: id, part }) => {
                format!("{prefix}pack.{:08}.{:08}.{part}", id.epoch, id.number)
            }
            Object::Marker(PackId { writer: id, part }) => {
                format!("{prefix}marker.{:08}.{:08}.{part}", id.epoch, id.number)
            }
        }
    }
}

fn prefix(rank: RankId) -> String {
    format!("{PREFIX}{rank}.")
}

#[derive(Clone)]
pub struct Objects {
    pub store: SharedStore,
    pub rank: RankId,
}

impl Objects {
    pub fn name(&self, object: Object) -> String {
        object.name(self.rank)
    }

    /// The inverse of `name`, for the objects of the metadata pool that only a listing finds.
    pub fn parse(&self, name: &str) -> Option<Object> {
        let fields: Vec<&str> = name.strip_prefix(&prefix(self.rank))?.split('.').collect();
        let id = Id { epoch: fields.get(1)?.parse().ok()?, number: fields.get(2)?.parse().ok()? };
        match (fields[0], &fields[3..]) {
            ("journal", []) => Some(Object::Segment(id)),
            ("leftovers", []) => Some(Object::Leftovers(id)),
            ("spare", []) => Some(Object::SpareManifest(id)),
            ("recovered", []) => Some(Object::RecoveredLedger(id.epoch)),
            ("given-up", [part]) => Some(Object::GivenUp(id, part.parse().ok()?)),
            ("table", [part]) => Some(Object::Table(id, part.parse().ok()?)),
            ("keys", [part]) => Some(Object::Keys(id, part.parse().ok()?)),
            ("ledger", [part]) => Some(Object::Ledger(id, part.parse().ok()?)),
            ("marker", [part]) => Some(Object::Marker(PackId { writer: id, part: part.parse().ok()? })),
            _ => None,
        }
    }

    /// Those objects. It may take as long as the whole pool is large.
    pub async fn list(&self) -> Fallible<Vec<Object>> {
        let names = self.store.list(&prefix(self.rank)).await.map_err(Failure::Store)?;
        Ok(names.iter().filter_map(|name| self.parse(name)).collect())
    }

    pub async fn read(&self, object: Object, offset: u64, length: usize) -> Fallible<Bytes> {
        self.persist(object, |name| self.store.read(name, offset, length)).await
    }

    /// The same, with zeros for the bytes that the store cannot read, unless those are all.
    pub async fn read_around(&self, object: Object, offset: u64, length: usize) -> Fallible<Bytes> {
        self.persist(object, |name| {
            let (store, name) = (self.store.clone(), name.to_owned());
            Box::pin(read_around(offset, length, move |offset, length| store.read(&name, offset, length)))
        })
        .await
    }

    /// The same for a whole object.
    pub async fn remains(&self, object: Object) -> Fallible<Bytes> {
        self.persist(object, |name| {
            let (store, name) = (self.store.clone(), name.to_owned());
            Box::pin(async move { remains(&*store, &name).await })
        })
        .await
    }

    pub async fn load(&self, object: Object) -> Fallible<(Bytes, Guard)> {
        self.persist(object, |name| self.store.load(name)).await
    }

    pub async fn guard(&self, object: Object) -> Fallible<Guard> {
        self.persist(object, |name| self.store.guard(name)).await
    }

    pub async fn find(&self, object: Object) -> Fallible<Option<Guard>> {
        match self.guard(object).await {
            Err(Failure::Missing(_)) => Ok(None),
            other => other.map(Some),
        }
    }

    pub async fn seal(&self, object: Object, epoch: Epoch) -> Fallible<()> {
        self.persist(object, |name| self.store.seal(name, epoch)).await
    }

    /// Spares what a restore has put back since the deleter's generation.
    pub async fn delete(&self, object: Object, deleter: Generation) -> Fallible<()> {
        self.persist(object, |name| self.store.delete_up_to(name, deleter.last_epoch())).await
    }

    /// If `result` is a failure, deletes the objects, which nothing may name. Any that are left count as leaked.
    pub async fn discard_unless<T>(
        &self,
        result: Fallible<T>,
        objects: impl Iterator<Item = Object>,
    ) -> Fallible<T> {
        if result.is_err() {
            let deletions: Vec<_> =
                objects.map(|object| self.persist(object, |name| self.store.delete(name))).collect();
            futures::future::join_all(deletions).await;
        }
        result
    }

    /// Makes an object unless it exists, which an earlier try may have seen to.
    pub async fn ensure(&self, object: Object, epoch: Epoch, data: Bytes) -> Fallible<()> {
        self.check_size(object, data.len() as u64)?;
        match self.persist(object, |name| self.store.create(name, epoch, data.clone())).await {
            Err(Failure::Store(StoreError::Exists)) => Ok(()),
            other => other,
        }
    }

    /// Tries once only, and after a failure the name must not be used. A second try could leave the first
    /// in flight, to bring the segment back unsealed after a successor had trimmed it.
    pub async fn create_segment(&self, id: Id) -> Fallible<()> {
        self.store
            .create(&self.name(Object::Segment(id)), id.epoch, Bytes::new())
            .await
            .map_err(Failure::Store)
    }

    /// May be repeated, with the same arguments, until it succeeds.
    pub async fn append(&self, object: Object, expected: Guard, data: Bytes) -> Fallible<()> {
        let after = Guard { position: expected.position + data.len() as u64, ..expected };
        self.check_size(object, after.position)?;
        let result = self.persist(object, |name| self.store.append(name, expected, data.clone())).await;
        self.settle(object, expected, after, result).await
    }

    /// May be repeated, with the same arguments, until it succeeds.
    pub async fn swap(&self, object: Object, expected: Guard, data: Bytes) -> Fallible<()> {
        let after = Guard { position: expected.position + 1, ..expected };
        self.check_size(object, data.len() as u64)?;
        let result = self.persist(object, |name| self.store.swap(name, expected, data.clone())).await;
        self.settle(object, expected, after, result).await
    }

    fn check_size(&self, object: Object, bytes: u64) -> Fallible<()> {
        if bytes <= MAX_OBJECT_BYTES {
            return Ok(());
        }
        let name = self.name(object);
        Err(Failure::Damaged(format!(
            "{name} would grow to {bytes} bytes, and was not written: this is a bug"
        )))
    }

    /// An epoch has one writer, so a guard that moved within it was moved by an earlier try. None moves back.
    async fn settle(
        &self,
        object: Object,
        before: Guard,
        after: Guard,
        result: Fallible<()>,
    ) -> Fallible<()> {
        if result != Err(Failure::Fenced) {
            return result;
        }
        match self.guard(object).await? {
            found if found == after => {
                mark!("database: a write of unknown outcome had landed");
                Ok(())
            }
            found if found.epoch <= before.epoch && found.position < before.position => {
                Err(Failure::Damaged(format!(
                    "cannot use {}: it was at {}, and has gone back to {}. Restore the latest copy",
                    self.name(object),
                    before.position,
                    found.position
                )))
            }
            _ => result,
        }
    }

    /// For a holder, an object is missing either because a successor dropped it, or through damage.
    pub async fn as_holder<T>(&self, epoch: Epoch, result: Fallible<T>) -> Fallible<T> {
        if result.as_ref().is_err_and(Failure::is_missing) {
            self.still_holds(epoch).await?;
        }
        result
    }

    pub async fn still_holds(&self, epoch: Epoch) -> Fallible<()> {
        match self.find(Object::Manifest).await? {
            Some(guard) if guard.epoch > epoch => Err(Failure::Fenced),
            _ => Ok(()),
        }
    }

    async fn persist<T>(&self, object: Object, operation: impl Fn(&str) -> Pending<T>) -> Fallible<T> {
        let name = self.name(object);
        let mut attempt = 1;
        loop {
            match operation(&name).await {
                Ok(value) => return Ok(value),
                Err(StoreError::Missing) => return Err(Failure::Missing(name)),
                Err(StoreError::Damaged(why)) => {
                    return Err(Failure::Damaged(format!("cannot use {name}: {why}")));
                }
                Err(StoreError::Refused) => return Err(Failure::Fenced),
                Err(StoreError::Unknown(_)) if attempt < ATTEMPTS => {
                    self.store.pause(SHORT_PAUSE * attempt).await
                }
                Err(error) => return Err(Failure::Store(error)),
            }
            attempt += 1;
        }
    }
}
