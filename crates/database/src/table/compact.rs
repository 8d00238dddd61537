//! Merges layers into the oldest of them, a step at a time.
//!
//! A step moves one range of keys: it writes at most one table, which takes that range's place in the oldest layer,
//! and takes the range out of the newer ones. What is left after any step is a whole set of layers, and the tables
//! that it has used up can be deleted. So a compaction needs room for a table or so for each layer, however large
//! those are, and a failure loses only a step. Tables in whose range no newer layer has a row are not read at all.

use std::{collections::BTreeSet, sync::Arc};

use super::{
    build::{Built, TableBuilder},
    read::{Input, Reader, Version},
    stored::StoredTable,
    tree::Table,
};
use crate::{
    Key,
    failure::Fallible,
    format::row::{Row, successor},
    objects::{Id, Objects},
    pack::PackId,
};

/// Of each layer. This ends a step that finds little but dead rows.
const MAX_TABLES_READ: usize = 8;

pub struct Step {
    /// The newer layers, newest first.
    newer: Vec<Vec<Input>>,
    oldest: Vec<Input>,
    pub from: Key,
    /// Some layer has rows from here on that the step was not given.
    limit: Option<Key>,
    rules: Rules,
}

pub struct Rules {
    /// Tombstones can go when no older layer remains for them to hide anything in.
    pub drops_tombstones: bool,
    pub table_bytes: u64,
    pub repacking: Repacking,
}

/// The packs that a compaction empties, by rewriting every table that may point into one.
#[derive(Clone, Default)]
pub struct Repacking {
    pub victims: Arc<BTreeSet<PackId>>,
    /// Tables of later writers have been dealt with.
    pub began_after: Id,
}

impl Repacking {
    fn concerns(&self, table: &StoredTable) -> bool {
        let may_point =
            |(oldest, newest)| self.victims.range(oldest..).next().is_some_and(|pack| *pack <= newest);
        table.id.writer <= self.began_after && table.packs.is_some_and(may_point)
    }
}

impl Rules {
    /// Whether a table of the oldest layer must be rewritten even if no row joins it.
    fn has_waste(&self, table: &StoredTable) -> bool {
        table.trimmed || (self.drops_tombstones && table.tombstones > 0) || self.repacking.concerns(table)
    }

    /// Such a table is rewritten with its neighbour, or there would be ever more of them.
    fn is_small(&self, table: &StoredTable) -> bool {
        table.bytes < self.table_bytes / 4
    }
}

pub struct Stepped {
    pub built: Built,
    /// The range of the oldest layer that was rewritten.
    pub rewritten: std::ops::Range<Key>,
    /// The newer layers have no row left before this, or none at all.
    pub newer_resume_at: Option<Key>,
    /// Rows of the [`Sample`](super::Sample).
    pub dropped: u64,
}

impl Step {
    /// `None` when the layers, of which the oldest is first, have become one.
    pub fn next(layers: &[&[Table]], rules: Rules) -> Option<Step> {
        let (oldest, newer) = layers.split_first()?;
        let wasteful = oldest.iter().find(|table| rules.has_waste(&table.stored));
        let firsts = newer.iter().filter_map(|layer| layer.first()).chain(wasteful);
        let key = firsts.map(|table| &table.stored.first).min()?;
        let mut start = oldest.partition_point(|table| table.stored.last < *key);
        start -= usize::from(start > 0 && rules.is_small(&oldest[start - 1].stored));
        let oldest = &oldest[start..];
        let beyond = newer.iter().chain([&oldest]).filter_map(|layer| layer.get(MAX_TABLES_READ));
        let inputs = |layer: &[Table]| layer.iter().take(MAX_TABLES_READ).map(Input::new).collect();
        Some(Step {
            newer: newer.iter().rev().map(|layer| inputs(layer)).collect(),
            oldest: inputs(oldest),
            from: oldest.first().map_or(key, |table| key.min(&table.stored.first)).clone(),
            limit: beyond.map(|table| &table.stored.first).min().cloned(),
            rules,
        })
    }

    /// After a failure it deletes what it wrote.
    pub async fn run(self, objects: Objects, output: TableBuilder) -> Fallible<Stepped> {
        let Step { newer, oldest, from, limit, rules } = self;
        let mut merger = Merger { reader: Reader::new(objects, newer), output, limit, rules, dropped: 0 };
        merger.reader.position = from.clone();
        let merged = merger.merge_into(oldest).await;
        let Merger { reader, mut output, dropped, .. } = merger;
        let newer_resume_at = output.discard_unless(merged).await?;
        Ok(Stepped {
            built: output.finish().await?,
            rewritten: from..reader.position,
            newer_resume_at,
            dropped,
        })
    }
}

struct Merger {
    reader: Reader,
    output: TableBuilder,
    limit: Option<Key>,
    rules: Rules,
    dropped: u64,
}

impl Merger {
    /// Returns the first key that is left in the newer layers.
    async fn merge_into(&mut self, oldest: Vec<Input>) -> Fallible<Option<Key>> {
        let mut tables = oldest.into_iter();
        loop {
            let table = tables.next();
            let crossed_gap = self.copy(table.as_ref().map(|table| &table.stored.first)).await?;
            let Some(table) = table.filter(|_| crossed_gap) else { break };
            let gains_rows = self.reader.next_key().await?.is_some_and(|key| key <= table.stored.last);
            if !gains_rows && !self.rules.has_waste(&table.stored) && !self.rules.is_small(&table.stored) {
                break;
            }
            let end = successor(&table.stored.last);
            self.reader.add_oldest(vec![table]);
            let used_up = self.copy(Some(&end)).await?;
            self.reader.remove_oldest();
            if !used_up {
                break;
            }
        }
        Ok(self.reader.next_key().await?.into_iter().chain(self.limit.take()).min())
    }

    /// Copies the rows before `end`. False if the step has to stop.
    async fn copy(&mut self, end: Option<&Key>) -> Fallible<bool> {
        let Merger { reader, output, limit, rules, dropped } = self;
        let stop = end.into_iter().chain(&*limit).min();
        while !output.has_ended_a_table() {
            let keep = |row: Row, version| {
                match version {
                    Version::Hidden => *dropped += u64::from(output.drop_hidden(row)),
                    Version::Newest(_) if row.value.is_none() && rules.drops_tombstones => {}
                    Version::Newest(warmth) => _ = output.push(row, warmth),
                }
                !output.has_ended_a_table()
            };
            if !reader.visit_batch(stop.map(|key| &key[..]), keep).await? {
                return Ok(stop == end);
            }
            output.write().await?;
        }
        Ok(false)
    }
}
