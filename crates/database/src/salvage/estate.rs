//! What a retired rank has left for snapshots. Only its manifest and those snapshots' tables count.

use std::collections::BTreeSet;

use bytes::Bytes;
use rankfs_proto::{RankId, snapshot::SnapshotId};
use rankfs_store::{overwrite, version_if_any};

use super::{Harm, Remedy, Salvage, Sources, is_given_up, manifest, problem_of};
use crate::{
    Failure, Ledger,
    manifest::Manifest,
    objects::{Id, Object, Objects},
    table::TableId,
};

/// No table has this id, so its mark says that the manifest has been given up.
const THE_MANIFEST: TableId = TableId { writer: Id { epoch: 0, number: 0 }, first_part: 0 };

impl<L: Ledger> Salvage<L> {
    /// `needing` are the snapshots that still exist, and may have a part there. The heir is deleting any others.
    pub async fn read_estate(
        sources: Sources<'_>,
        rank: RankId,
        needing: &BTreeSet<SnapshotId>,
    ) -> Result<Self, Failure> {
        let objects = Objects { store: sources.store.clone(), rank };
        let best = manifest::best(&objects).await;
        let (mut manifest, mut harm) = <(Manifest, _)>::default();
        if problem_of(&best)?.is_none() {
            (manifest, harm) = best?.unwrap_or_default();
        } else if needing.is_empty() || !is_given_up(&objects, THE_MANIFEST).await? {
            let object = objects.name(Object::Manifest);
            let problem = format!("{object} is missing or damaged, and has no spare");
            let remedy = if needing.is_empty() { Remedy::Rebuild } else { Remedy::GiveUp };
            harm = Some(Harm { object, problem, remedy });
        }
        manifest.tables.clear();
        manifest.snapshots.all.retain(|id, _| needing.contains(id));
        let mut estate = Salvage::new(objects, manifest, harm, BTreeSet::new());
        if estate.harm.iter().any(|harm| harm.remedy == Remedy::GiveUp) {
            estate.hopeless.insert(THE_MANIFEST);
            estate.lost_snapshots.clone_from(needing);
        }
        estate.read_tables(sources).await.map(|()| estate)
    }

    /// Replaces an estate's manifest by its spare, or by an empty one if no snapshot needs it.
    pub async fn rebuild_estate(&self) -> Result<(), Failure> {
        if self.harm.iter().all(|harm| harm.remedy != Remedy::Rebuild) {
            return Ok(());
        }
        let (objects, name) = (&self.objects, self.objects.name(Object::Manifest));
        let seen = version_if_any(&objects.store, &name).await.map_err(Failure::Store)?;
        let best = manifest::best(objects).await;
        problem_of(&best)?;
        let (manifest, _) = best.ok().flatten().unwrap_or_default();
        let epoch = manifest.checkpoint.position.segment.epoch;
        objects.ensure(Object::Formatted, epoch, Bytes::new()).await?;
        overwrite(&objects.store, &name, seen, epoch, manifest.encode(objects)).await.map_err(Failure::Store)
    }
}
