//! The one mutable object, from which all others of a rank are found. Only its holder's epoch can change it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::future::join;
use rankfs_proto::{Epoch, mark};
use rankfs_store::Guard;
use serde::{Deserialize, Serialize};

use crate::{
    bookmark,
    failure::{Failure, Fallible},
    format::{self, envelope::Place},
    journal::Position,
    ledger::StoredLedger,
    objects::{Id, Object, Objects},
    pack::Catalog,
    snapshot::Snapshots,
    table::{HotBlocks, Sample, StoredTable, TableId},
};

const FIRST_FORMAT_WITH_SPARES: u8 = 13;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// Rises with each one that is stored, and is never below the object's position.
    pub version: u64,
    pub checkpoint: Checkpoint,
    /// How far the journal was durable when this was written. A journal that ends sooner has lost its end.
    pub reached: Position,
    /// By layer, oldest first, and then by key.
    pub tables: Vec<StoredTable>,
    pub sample: Sample,
    pub packs: Catalog,
    pub snapshots: Snapshots,
    /// The table that the scrub read last.
    pub scrubbed: TableId,
    /// What the holder had cached, for followers to cache too.
    pub hot: Vec<HotBlocks>,
    /// It was read in a format whose writers left no spare.
    #[serde(skip)]
    pub lacks_spare: bool,
}

/// The layers and this ledger hold every record before `position`, and none after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub position: Position,
    pub ledger: StoredLedger,
}

/// The bytes of the manifest, or of a spare, with these contents.
pub fn wrap(objects: &Objects, object: Object, contents: &impl Serialize) -> Bytes {
    let (mut body, mut bytes) = (Vec::new(), Vec::new());
    format::put(&mut body, contents);
    Place { object: &objects.name(object), offset: 0 }.wrap(&[&body], &mut bytes);
    bytes.into()
}

impl Manifest {
    pub fn encode(&self, objects: &Objects) -> Bytes {
        wrap(objects, Object::Manifest, self)
    }

    /// The present's and the snapshots'. A compaction may have trimmed one since, so the oldest snapshot's entry counts.
    pub fn all_tables(&self) -> BTreeMap<TableId, &StoredTable> {
        self.tables.iter().map(|table| (table.id, table)).chain(self.snapshots.tables()).collect()
    }

    /// The objects of the present's and the snapshots'.
    pub fn tables_and_ledgers(&self) -> BTreeSet<Object> {
        let present =
            self.tables.iter().flat_map(|table| table.objects()).chain(self.checkpoint.ledger.objects());
        present.chain(self.snapshots.objects()).collect()
    }

    /// Checks a journal that was read after this manifest, and has `volume` at its end in the segment `last`.
    pub fn ensure_reached(&self, objects: &Objects, last: Id, volume: u64) -> Fallible<()> {
        if volume >= self.reached.volume {
            return Ok(());
        }
        let [last, reached] = [last, self.reached.segment].map(|id| objects.name(Object::Segment(id)));
        Err(Failure::Damaged(format!(
            "cannot use {last}: it is an older copy, for the journal ends in it, and once reached record {} at offset \
             {} of {reached}. Restore the latest copy",
            self.reached.seq, self.reached.offset
        )))
    }

    /// Checks this manifest against the version that the journal's last frame knew of.
    pub fn ensure_version(&self, objects: &Objects, known: u64) -> Fallible<()> {
        if self.version >= known {
            return Ok(());
        }
        Err(Failure::Damaged(format!(
            "cannot use {}: it is version {}, and there has been a version {known}. Restore the latest copy",
            objects.name(Object::Manifest),
            self.version,
        )))
    }

    /// Says a failure in words. An object may be missing only because a later manifest than this one has dropped it.
    pub fn explain(objects: &Objects, failure: &Failure) -> String {
        match failure {
            Failure::Missing(_) => {
                format!("{failure}, or that of {} if that has been put back", objects.name(Object::Manifest))
            }
            other => other.to_string(),
        }
    }

    /// `None` if neither it nor the mark of a formatted rank is there.
    pub async fn read(objects: &Objects) -> Fallible<Option<(Manifest, Guard)>> {
        let (bytes, guard) = match objects.load(Object::Manifest).await {
            Err(Failure::Missing(_)) if objects.find(Object::Formatted).await?.is_none() => return Ok(None),
            // It may have been formatted between the two reads.
            Err(Failure::Missing(_)) => objects.load(Object::Manifest).await.map_err(lost)?,
            other => other?,
        };
        let place = Place { object: &objects.name(Object::Manifest), offset: 0 };
        let (mut manifest, is_held): (Manifest, _) =
            place.decode(&bytes, |mut body| Ok((format::take(&mut body)?, !body.is_empty())))?;
        if is_held {
            return Err(Failure::Damaged(format!(
                "rank {} is being repaired. If that was interrupted, run `rankfs repair --yes` again",
                objects.rank
            )));
        }
        // A copy that is put over the object leaves its position as it was. One that is put in the place of a deleted
        // object has its length for a position, which shows nothing.
        if guard.position != bytes.len() as u64 {
            manifest.ensure_version(objects, guard.position)?;
        }
        manifest.lacks_spare = bytes[0] < FIRST_FORMAT_WITH_SPARES;
        Ok(Some((manifest, guard)))
    }

    /// For a rank of which [`read`](Self::read) has found nothing: fails if it has left other objects. It lists the pool.
    pub async fn ensure_not_lost(objects: &Objects) -> Fallible<()> {
        for object in objects.list().await? {
            // Whoever formats a rank makes an empty segment first, and may have died then.
            let is_used = !matches!(object, Object::Segment(_))
                || objects.find(object).await?.is_some_and(|guard| guard.position > 0);
            if is_used {
                // Unless it has been formatted since the caller looked.
                return objects.guard(Object::Manifest).await.map(drop).map_err(lost);
            }
        }
        Ok(())
    }

    /// Seals the manifest and then reads it, formatting the rank if nothing shows that it has served.
    /// `first_segment` must not have been offered before. The former bookmark comes with it. That is read before the
    /// manifest shows that no later epoch has come, so no such epoch has moved it.
    pub async fn claim(
        objects: &Objects,
        first_segment: Id,
        has_served: bool,
    ) -> Fallible<(Manifest, Guard, u64)> {
        let epoch = first_segment.epoch;
        let (sealed, bookmark) =
            join(objects.seal(Object::Manifest, epoch), bookmark::read_former(objects, epoch)).await;
        if let Err(failure) = sealed {
            let Failure::Missing(_) = failure else { return Err(failure) };
            if !has_served && Manifest::read(objects).await?.is_none() {
                Manifest::ensure_not_lost(objects).await?;
                Manifest::format(objects, first_segment).await?;
            }
            objects.seal(Object::Manifest, epoch).await.map_err(lost)?;
        }
        let gone = || lost(Failure::Missing(objects.name(Object::Manifest)));
        let (manifest, guard) = Manifest::read(objects).await?.ok_or_else(gone)?;
        if guard.epoch != epoch {
            mark!("database: a later successor sealed the manifest between our seal and our read");
            return Err(Failure::Fenced);
        }
        mark_formatted(objects, guard, epoch).await?;
        Ok((manifest, guard, bookmark?))
    }

    /// Does nothing but leak a segment if another epoch formats the rank first.
    async fn format(objects: &Objects, segment: Id) -> Fallible<()> {
        objects.create_segment(segment).await?;
        let mut manifest = Manifest::default();
        (manifest.checkpoint.position.segment, manifest.reached.segment) = (segment, segment);
        objects.ensure(Object::Manifest, segment.epoch, manifest.encode(objects)).await
    }
}

/// Whoever formatted the rank may have died just before this, unless the manifest has changed since.
async fn mark_formatted(objects: &Objects, manifest: Guard, epoch: Epoch) -> Fallible<()> {
    if manifest.position == 0 && objects.find(Object::Formatted).await?.is_none() {
        objects.ensure(Object::Formatted, epoch, Bytes::new()).await?;
    }
    Ok(())
}

fn lost(failure: Failure) -> Failure {
    match failure {
        Failure::Missing(_) => Failure::Damaged(failure.to_string()),
        other => other,
    }
}
