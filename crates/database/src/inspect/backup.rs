//! One rank's share of a backup, and putting that back.
//!
//! A backup is a copy of a snapshot's tables and ledger. Its packs stay in the data pool, where the snapshot keeps them.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use rankfs_proto::{Epoch, RankId, snapshot::SnapshotId};
use rankfs_store::SharedStore;
use serde::{Deserialize, Serialize};

use super::Inspector;
use crate::{
    Failure,
    journal::Position,
    manifest::Manifest,
    objects::{Id, Object, Objects, PREFIX},
};

const DELETIONS_AT_ONCE: usize = 32;

/// The manifest of a rank that has only what it had in one snapshot, and that snapshot.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RankImage {
    pub rank: RankId,
    manifest: Manifest,
}

impl Inspector {
    /// Reads and verifies all of the snapshot's tables. None if the rank has no part in it.
    pub async fn image(mut self, id: SnapshotId) -> Result<Option<RankImage>, Failure> {
        let manifest = &mut self.manifest;
        let Some(snapshot) = manifest.snapshots.all.remove(&id) else { return Ok(None) };
        (manifest.checkpoint, manifest.tables) = (snapshot.checkpoint, snapshot.tables.clone());
        (manifest.snapshots, manifest.hot) = Default::default();
        manifest.snapshots.all.insert(id, snapshot);
        let pointed = self.count_pointers(|_, _| {}).await?;
        self.manifest
            .packs
            .recount(&pointed)
            .map_err(|pack| Failure::Missing(self.objects.name(Object::Pack(pack))))?;
        Ok(Some(RankImage { rank: self.objects.rank, manifest: self.manifest }))
    }
}

impl RankImage {
    /// The names of those that it needs in the metadata pool. None of them ever changes.
    pub fn objects(&self) -> impl Iterator<Item = String> {
        self.manifest.snapshots.objects().into_iter().map(|object| object.name(self.rank))
    }

    /// Gives the rank this manifest and an empty journal. `epoch` must be above any that the rank has had, and below
    /// that of its next holder.
    pub async fn install(mut self, store: SharedStore, epoch: Epoch) -> Result<(), Failure> {
        let (objects, segment) = (Objects { store, rank: self.rank }, Id { epoch, number: 0 });
        objects.create_segment(segment).await?;
        let start = Position { segment, offset: 0, ..self.manifest.checkpoint.position };
        (self.manifest.checkpoint.position, self.manifest.reached) = (start, start);
        objects.ensure(Object::Manifest, epoch, self.manifest.encode(&objects)).await?;
        objects.ensure(Object::Formatted, epoch, Bytes::new()).await
    }
}

/// Deletes all that any rank has in the metadata pool. That may be the data pool too, so packs are spared.
pub async fn erase_ranks(store: &SharedStore) -> Result<(), Failure> {
    let names = store.list(PREFIX).await.map_err(Failure::Store)?;
    let deletions = names.iter().filter(|name| !name.contains(".pack.")).map(|name| store.delete(name));
    stream::iter(deletions).buffer_unordered(DELETIONS_AT_ONCE).try_collect().await.map_err(Failure::Store)
}
