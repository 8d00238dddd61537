//! Stores what was salvaged as a checkpoint with an empty journal. Sound tables stay as they are.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Hold, Salvage};
use crate::{
    Failure, Key, Ledger, Tuning, Value,
    failure::Fallible,
    format::{block::Block, filter::Hashed, row::Row},
    journal::Position,
    ledger::StoredLedger,
    manifest::{Checkpoint, wrap},
    objects::{Id, Object},
    pack::{PackChanges, Pointer},
    table::{Budget, Built, StoredTable, TableBuilder, Warmth},
};

impl<L: Ledger> Salvage<L> {
    /// It must have been read under this hold. Nothing counts until that is [committed](Hold::commit).
    pub async fn rewrite(
        mut self,
        hold: &mut Hold,
        changes: impl IntoIterator<Item = (Key, Option<Value>)>,
    ) -> Result<(), Failure> {
        let mut id = Id { epoch: hold.epoch, number: 0 };
        let has_lost_pointers = !self.remains.is_empty();
        for (table, blocks) in std::mem::take(&mut self.remains) {
            id = id.next();
            let blocks = Vec::from_iter(blocks.iter().flat_map(|block| Block::decode(block)));
            let rows = blocks.iter().flat_map(Block::rows);
            let rows = rows.map(|row| Row { is_packed: row.is_packed && row.value.is_some(), ..row });
            let built = self.write_tables(id, rows).await?;
            let tables = &mut self.manifest.tables;
            let at = tables.iter().position(|it| it.id == table).expect("only present tables have remains");
            let layer = tables[at].layer;
            tables.splice(at..=at, built.tables.into_iter().map(|it| StoredTable { layer, ..it.stored }));
        }
        if has_lost_pointers {
            self.recount_packs().await?;
        }

        id = id.next();
        self.recent.extend(changes);
        let rows = self.recent.iter().map(|(key, value)| Row::new(key, value.as_deref()));
        let built = self.write_tables(id, rows).await?;
        let (objects, mut manifest) = (&hold.objects, self.manifest);
        let hashes = self.recent.keys().map(|key| Hashed::new(key).hash);
        let hidden = hashes.filter(|hash| manifest.sample.has_live(*hash)).collect();
        manifest.sample.add_layer(hidden, built.sampled);
        manifest.tables.extend(built.tables.into_iter().map(|table| table.stored));

        let ledger = StoredLedger::write(objects, id, &self.ledger, Tuning::default().object_bytes).await?;
        if self.has_lost_ledger || self.has_lost_keys || !self.gaps.is_empty() {
            // Its counters have jumped, and no row may show how far if it is lost again.
            let copy = Object::RecoveredLedger(id.epoch);
            objects.ensure(copy, id.epoch, wrap(objects, copy, &self.ledger)).await?;
        }
        objects.create_segment(id).await?;
        objects.ensure(Object::Formatted, id.epoch, Bytes::new()).await?;
        let position = Position { segment: id, offset: 0, seq: self.end.seq + 1, volume: self.end.volume };
        (manifest.checkpoint, manifest.reached) = (Checkpoint { position, ledger }, position);
        manifest.hot.clear();
        hold.next = Some(manifest);
        Ok(())
    }

    async fn write_tables(&self, id: Id, rows: impl Iterator<Item = Row<'_>>) -> Fallible<Built> {
        let (tuning, rank_bytes) = (Tuning::default(), self.manifest.tables.iter().map(|it| it.bytes).sum());
        let budget = Budget::new(0, &tuning);
        let mut builder = TableBuilder::new(self.objects.clone(), id, tuning, budget, rank_bytes);
        for row in rows {
            if builder.push(row, Warmth::Cold) {
                builder.write().await?;
            }
        }
        builder.finish().await
    }

    /// No compaction will ever meet the pointers in lost rows.
    async fn recount_packs(&mut self) -> Fallible<()> {
        let mut released: BTreeMap<_, _> = self.manifest.packs.all().collect();
        let mut count = |row: Row, _| {
            if let Some(pointer) = Pointer::of(row) {
                released
                    .entry(pointer.pack)
                    .and_modify(|bytes| *bytes = bytes.saturating_sub(pointer.length));
            }
            true
        };
        let mut reader = self.reader(&Key::new());
        while reader.visit_batch(None, &mut count).await? {}
        released.retain(|_, bytes| *bytes > 0);
        for emptied in self.manifest.packs.apply(&PackChanges { released, ..PackChanges::default() }) {
            self.manifest.snapshots.retain_pack(emptied);
        }
        Ok(())
    }
}
