//! The pieces of tables that cannot be read.
//!
//! Such a piece is never stepped over, since older layers would bring deleted rows back. A read that needs it fails,
//! and its layer is not compacted. So nothing is made of the damage that restoring the object would not undo.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::Epoch;

use super::{
    fetch::{ColdPiece, Piece},
    stored::{Extent, Mask, StoredTable, TableId, numbers},
};
use crate::{
    failure::{Failure, Fallible},
    format::block::Block,
    objects::Objects,
};

#[derive(Default)]
pub struct Damage(BTreeMap<TableId, Findings>);

/// Of one table. It is sound if there is no reason.
#[derive(Default)]
pub struct Findings {
    /// Roots, indexes and single blocks. A compaction does not say which piece it failed on, so there may be none.
    pieces: BTreeSet<Piece>,
    reason: Option<String>,
}

impl Findings {
    /// Passes on a failure that is no damage, and notes one that is.
    pub fn note<T>(&mut self, piece: Option<Piece>, result: Fallible<T>) -> Fallible<Option<T>> {
        match result {
            Err(damage) if damage.is_damage() => {
                self.pieces.extend(piece);
                self.reason.get_or_insert_with(|| damage.to_string());
                Ok(None)
            }
            other => other.map(Some),
        }
    }

    pub fn into_reason(self) -> Option<String> {
        self.reason
    }

    /// Reads and decodes all of a table that counts, past the cache.
    pub async fn of(table: StoredTable, objects: Objects, holder: Epoch) -> Fallible<Findings> {
        let (StoredTable { id, root, first, .. }, mut findings) = (&table, Findings::default());
        let root = objects.as_holder(holder, id.read_root(&objects, *root).await).await;
        let Some(root) = findings.note(Some(Piece::Root), root)? else { return Ok(findings) };
        for partition in root.floor(first).unwrap_or(0)..root.len() {
            let read = async {
                let index = id.read_index(&objects, Extent::of(&root, partition)).await?;
                let wanted = index.select(Mask::MAX << index.directory.floor(first).unwrap_or(0));
                id.read_each_block(&objects, &wanted, Block::decode).await
            };
            let blocks = objects.as_holder(holder, read.await).await;
            let blocks = findings.note(Some(Piece::Partition(partition, 0)), blocks)?;
            for (number, block) in blocks.into_iter().flatten() {
                findings.note(Some(Piece::Partition(partition, 1 << number)), block)?;
            }
        }
        Ok(findings)
    }
}

impl Damage {
    /// Whether the first thing that this would fetch is damaged.
    pub fn covers(&self, cold: ColdPiece) -> bool {
        self.0.get(&cold.table).is_some_and(|findings| {
            let Piece::Partition(partition, blocks) = cold.piece else {
                return findings.pieces.contains(&Piece::Root);
            };
            let first = numbers(blocks).next().map_or(0, |number| 1 << number);
            findings.pieces.contains(&Piece::Partition(partition, first))
        })
    }

    pub fn add(&mut self, table: TableId, Findings { pieces, reason }: Findings) {
        let Some(reason) = reason else { return };
        let findings = self.0.entry(table).or_default();
        findings.pieces.extend(pieces);
        findings.reason.get_or_insert(reason);
    }

    /// For findings that cover the whole table.
    pub fn replace(&mut self, table: TableId, findings: Findings) {
        self.0.remove(&table);
        self.add(table, findings);
    }

    pub fn tables(&self) -> impl Iterator<Item = TableId> {
        self.0.keys().copied()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn retain(&mut self, is_in_use: impl Fn(TableId) -> bool) {
        self.0.retain(|table, _| is_in_use(*table));
    }

    pub fn trouble(&self) -> Option<String> {
        let reason = self.0.values().find_map(|findings| findings.reason.as_ref())?;
        let others = match self.0.len() {
            1 => String::new(),
            all => format!(" ({all} tables are damaged in all)"),
        };
        Some(format!("{reason}{others}. The names and files in it give EIO until it is restored"))
    }
}

impl Failure {
    /// Says which table was being read through.
    pub(super) fn in_table(self, table: TableId) -> Failure {
        if self.is_damage() { Failure::InTable(table, Box::new(self)) } else { self }
    }
}
