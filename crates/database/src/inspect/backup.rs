//! One rank's share of a backup, and putting that back.
//!
//! It is a snapshot's tables and ledger, and a list of the packs that those point into.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use rankfs_proto::{RankId, ids::Generation, snapshot::SnapshotId, time::HOLDER_LEASE};
use rankfs_store::{SharedStore, StoreError, create_exactly};
use serde::{Deserialize, Serialize};

use super::{Inspector, RankRows};
use crate::{
    Failure, Ledger,
    journal::Position,
    manifest::{Manifest, wrap},
    objects::{Id, Object, Objects, PREFIX},
    pack::{PackId, Pointer},
    salvage::Packs,
    table::StoredTable,
};

const DELETIONS_AT_ONCE: usize = 32;

/// The manifest of a rank that has only what it had in one snapshot, and that snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankImage {
    pub rank: RankId,
    manifest: Manifest,
}

/// How many bytes of each pack some tables of one rank point to, in hidden rows too.
#[derive(Default)]
pub struct PackUse(BTreeMap<PackId, u64>);

impl PackUse {
    pub fn count(&mut self, tail: Pointer) {
        *self.0.entry(tail.pack).or_default() += u64::from(tail.length);
    }

    pub fn add(&mut self, other: PackUse) {
        other.0.into_iter().for_each(|(pack, bytes)| *self.0.entry(pack).or_default() += bytes);
    }
}

impl Inspector {
    /// Of the present and the snapshots.
    pub fn table_bytes(&self) -> u64 {
        self.manifest.all_tables().values().map(|table| table.bytes).sum()
    }

    /// None if the rank has no part in the snapshot. The image must be [verified](RankImage::verify) before it is kept.
    pub fn image(self, id: SnapshotId) -> Option<RankImage> {
        let mut manifest = self.manifest;
        let snapshot = manifest.snapshots.all.remove(&id)?;
        (manifest.checkpoint, manifest.tables) = (snapshot.checkpoint, snapshot.tables.clone());
        (manifest.snapshots, manifest.hot) = Default::default();
        manifest.snapshots.all.insert(id, snapshot);
        Some(RankImage { rank: self.objects.rank, manifest })
    }
}

impl RankImage {
    /// The names of those that it needs in the metadata pool. None of them ever changes.
    pub fn objects(&self) -> impl Iterator<Item = String> {
        self.manifest.snapshots.objects().into_iter().map(|object| object.name(self.rank))
    }

    /// The names of the second copies of its tables' keys. Not every table has them, and it can do without any.
    pub fn keys(&self) -> impl Iterator<Item = String> {
        self.manifest
            .snapshots
            .objects()
            .into_iter()
            .filter_map(Object::keys)
            .map(|keys| keys.name(self.rank))
    }

    /// The names of the packs that any of its rows points into, hidden ones included, each with its length.
    pub fn packs(&self) -> impl Iterator<Item = (String, u32)> {
        self.manifest.packs.lengths().map(|(pack, length)| (Object::Pack(pack).name(self.rank), length))
    }

    pub fn table_bytes(&self) -> u64 {
        self.manifest.tables.iter().map(|table| table.bytes).sum()
    }

    /// With only the tables that `other` lacks. Tables never change, so no row outside those of the two differs between them.
    pub fn without_tables_of(&self, other: Option<&RankImage>) -> RankImage {
        let identity = |table: &StoredTable| (table.id, table.first.clone(), table.last.clone());
        let shared: BTreeSet<_> = other.iter().flat_map(|it| &it.manifest.tables).map(identity).collect();
        let mut image = self.clone();
        image.manifest.tables.retain(|table| !shared.contains(&identity(table)));
        image
    }

    pub async fn rows(&self, store: SharedStore) -> Result<RankRows, Failure> {
        let objects = Objects { store, rank: self.rank };
        Inspector { objects, manifest: self.manifest.clone(), epoch: 0 }.rows(&[], None).await
    }

    /// Does to its list of packs what [`verify`](Self::verify) does, from an earlier image's list and the tables in which the
    /// two differ. That is exact, since each pointer is in one table.
    pub fn recount_packs(
        &mut self,
        earlier: Option<&RankImage>,
        of_its_own: PackUse,
        of_the_earliers_own: PackUse,
    ) -> Result<(), Failure> {
        let mut used = of_its_own;
        for (pack, live) in earlier.iter().flat_map(|it| it.manifest.packs.all()) {
            *used.0.entry(pack).or_default() += u64::from(live);
        }
        let name = |pack| Object::Pack(pack).name(self.rank);
        for (pack, dropped) in of_the_earliers_own.0 {
            let bytes = used.0.entry(pack).or_default();
            let miscounted = || Failure::Damaged(format!("the last backup has miscounted {}", name(pack)));
            *bytes = bytes.checked_sub(dropped).ok_or_else(miscounted)?;
        }
        let live =
            used.0.into_iter().filter(|(_, bytes)| *bytes > 0).map(|(pack, bytes)| (pack, bytes as u32));
        self.manifest.packs.recount(&live.collect()).map_err(|pack| Failure::Missing(name(pack)))
    }

    pub fn pack_of(&self, tail: Pointer) -> String {
        Object::Pack(tail.pack).name(self.rank)
    }

    /// Its packs, as this pool or a copy of it has them.
    pub fn packs_in(&self, data: SharedStore) -> Packs {
        Packs::new(data, self.rank, &self.manifest)
    }

    pub async fn ledger<L: Ledger>(&self, store: SharedStore) -> Result<L, Failure> {
        let objects = Objects { store, rank: self.rank };
        Inspector { objects, manifest: self.manifest.clone(), epoch: 0 }.ledger().await
    }

    /// Reads and verifies the ledger and all the tables in `store`, and visits the rows in order. The image then knows
    /// only of the packs that those point into. Also returns the packs that files need, each with the end of the last
    /// bytes that one needs. A hidden row may point into a pack whose loss a repair has dealt with.
    pub async fn verify<L: Ledger>(
        self,
        store: SharedStore,
        mut visit: impl FnMut(&[u8], &[u8]),
    ) -> Result<(RankImage, Vec<(String, u32)>), Failure> {
        let RankImage { rank, manifest } = self;
        let inspector = Inspector { objects: Objects { store, rank }, manifest, epoch: 0 };
        inspector.ledger::<L>().await?;
        let mut ends = BTreeMap::<_, u32>::new();
        let see = |key: &[u8], head: &[u8], tail: Option<Pointer>| {
            if let Some(tail) = tail {
                let end = ends.entry(tail.pack).or_default();
                *end = tail.end().max(*end);
            }
            visit(key, head)
        };
        let pointed = inspector.count_pointers(see).await?;
        let mut manifest = inspector.manifest;
        manifest.packs.recount(&pointed).map_err(|pack| Failure::Missing(Object::Pack(pack).name(rank)))?;
        let needed = ends.into_iter().map(|(pack, end)| (Object::Pack(pack).name(rank), end));
        Ok((RankImage { rank, manifest }, needed.collect()))
    }

    /// Comes before one of its packs is put back into the data pool. If the rank that is in `store` now is started again, it
    /// then deletes the pack unless it needs it.
    pub async fn mark_pack(&self, store: &SharedStore, pack: &str) -> Result<(), Failure> {
        let objects = Objects { store: store.clone(), rank: self.rank };
        let mut ids = self.manifest.packs.lengths().map(|(id, _)| id);
        match (ids.find(|&id| objects.name(Object::Pack(id)) == pack), objects.guard(Object::Manifest).await)
        {
            (Some(id), Ok(_)) => objects.ensure(Object::Marker(id), id.writer.epoch, Bytes::new()).await,
            (_, Err(failure)) if !failure.is_damage() => Err(failure),
            _ => Ok(()),
        }
    }

    /// Gives the rank this manifest and an empty journal. The snapshot gets a new id, so that it does not go when the
    /// backup is replaced: it now stands for all the others too.
    pub async fn install(mut self, store: SharedStore, generation: Generation) -> Result<(), Failure> {
        let epoch = generation.first_epoch();
        let (objects, segment) = (Objects { store, rank: self.rank }, Id { epoch, number: 0 });
        let snapshots = &mut self.manifest.snapshots.all;
        *snapshots =
            snapshots.pop_first().map(|(_, it)| (generation.first_version(), it)).into_iter().collect();
        let start = Position { segment, offset: 0, ..self.manifest.checkpoint.position };
        (self.manifest.checkpoint.position, self.manifest.reached) = (start, start);
        let manifest = self.manifest.encode(&objects);
        let spare = Object::SpareManifest(Id { epoch, number: self.manifest.version });
        for (object, bytes) in [
            (Object::Segment(segment), Bytes::new()),
            (Object::Manifest, manifest),
            (spare, wrap(&objects, spare, &self.manifest)),
            (Object::Formatted, Bytes::new()),
        ] {
            create_exactly(&objects.store, &objects.name(object), epoch, bytes)
                .await
                .map_err(Failure::Store)?;
        }
        Ok(())
    }
}

/// The name of a journal's segment that is growing, if any is. Even an idle holder appends, to keep its lease.
pub async fn find_a_holder(store: &SharedStore) -> Result<Option<String>, Failure> {
    let mut segments = store.list(PREFIX).await.map_err(Failure::Store)?;
    segments.retain(|name| name.contains(".journal."));
    let end = async |name: &String| match store.guard(name).await {
        Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(None),
        found => found.map(Some).map_err(Failure::Store),
    };
    let ends = || try_join_all(segments.iter().map(end));
    let before = ends().await?;
    if !segments.is_empty() {
        store.pause(2 * HOLDER_LEASE).await;
    }
    let has_grown = |ends| matches!(ends, (Some(before), Some(after)) if before != after);
    Ok(before.into_iter().zip(ends().await?).position(has_grown).map(|at| segments[at].clone()))
}

/// The highest epoch that a journal's segment is named after, if there is any.
pub async fn last_epoch(store: &SharedStore) -> Result<Option<u64>, Failure> {
    let names = store.list(PREFIX).await.map_err(Failure::Store)?;
    Ok(names.iter().filter_map(|name| name.split_once(".journal.")?.1.split('.').next()?.parse().ok()).max())
}

/// Deletes all that any rank has in the metadata pool. That may be the data pool too, so packs are spared.
pub async fn erase_ranks(store: &SharedStore) -> Result<(), Failure> {
    let names = store.list(PREFIX).await.map_err(Failure::Store)?;
    let deletions = names.iter().filter(|name| !name.contains(".pack.")).map(|name| store.delete(name));
    stream::iter(deletions).buffer_unordered(DELETIONS_AT_ONCE).try_collect().await.map_err(Failure::Store)
}

#[test]
fn a_backup_needs_a_packs_whole_length_though_part_of_it_is_dead() {
    use crate::pack::{PackChanges, PackId};
    let (mut manifest, pack) = (Manifest::default(), PackId::default());
    let released = [(pack, 900)].into();
    manifest.packs.apply(&PackChanges { written: vec![(pack, 1000)], released, pages: Vec::new() });
    let lengths = Vec::from_iter(RankImage { rank: 0, manifest }.packs().map(|(_, length)| length));
    assert_eq!(lengths, [1000]);
}
