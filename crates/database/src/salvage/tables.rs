//! Finds the damaged tables, and every sound block in them.
//!
//! Each block has its own envelope, whose checksum covers its place. So the blocks can be found without the root or
//! any index. The second copy of the keys then says exactly which rows are not among them.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::{Harm, Remedy, Salvage, Sources, problem_of};
use crate::{
    Failure, Key, Ledger, Tuning,
    failure::Fallible,
    format::{
        block::{Block, BlockBuilder},
        envelope::{HEADER_BYTES, Place},
        row::{Row, successor},
    },
    objects::{Object, Objects},
    table::{Findings, Keys, StoredTable, TableId},
};

/// Stands for a lost row, in memory only. It is a tombstone, so that no older row comes back.
pub fn lost(key: &[u8]) -> Row<'_> {
    Row { key, value: None, is_packed: true }
}

/// Whether an administrator has accepted that snapshots have lost parts of this table.
pub async fn is_given_up(objects: &Objects, table: TableId) -> Fallible<bool> {
    let found = objects.guard(Object::GivenUp(table.writer, table.first_part)).await;
    Ok(problem_of(&found)?.is_none())
}

async fn problem_in(table: &StoredTable, objects: &Objects) -> Fallible<Option<String>> {
    let reason = Findings::of(table.clone(), objects.clone(), u64::MAX).await?.into_reason();
    Ok(reason.map(|words| words.split(": restore ").next().unwrap_or_default().to_owned()))
}

impl<L: Ledger> Salvage<L> {
    pub(super) async fn read_tables(&mut self, sources: Sources<'_>) -> Fallible<()> {
        let unverified =
            self.manifest.all_tables().into_values().filter(|it| !self.verified.contains(&it.id));
        for table in Vec::from_iter(unverified.cloned()) {
            let Some(problem) = problem_in(&table, &self.objects).await? else {
                self.verified.insert(table.id);
                continue;
            };
            let with_keys = table.objects().chain(table.objects().filter_map(Object::keys));
            let (copies, put_back) = self.with_backup(sources, with_keys, &problem).await?;
            let present = self.manifest.tables.iter().find(|it| it.id == table.id).cloned();
            let (blocks, damaged) = sound_blocks(&table, &copies).await;
            if problem_in(&table, &copies).await?.is_none() {
                self.harm.extend(put_back);
            } else if present.is_some() || !is_given_up(&self.objects, table.id).await? {
                let remedy = if present.is_some() { Remedy::Salvage } else { Remedy::GiveUp };
                self.harm.extend(damaged.into_iter().map(|object| Harm {
                    object,
                    problem: problem.clone(),
                    remedy,
                }));
                self.hopeless.insert(table.id);
            }
            if let Some(present) = present {
                let keys = Keys::read(copies, table.clone()).await?;
                self.keep_remains(&present, &blocks, keys);
            }
        }
        Ok(())
    }

    fn keep_remains(&mut self, table: &StoredTable, blocks: &[Block], keys: Option<Keys>) {
        let keys: Vec<Key> = match &keys {
            Some(keys) => std::iter::successors(keys.next_from(&[]), |key| keys.next_from(&successor(key)))
                .map(Key::from_slice)
                .collect(),
            // For a small table these are all.
            None => table.holes.keys().chain([&table.last]).cloned().collect(),
        };
        let sound = blocks.iter().flat_map(Block::rows);
        let rows: BTreeMap<_, _> =
            keys.iter().map(|key| lost(key)).chain(sound).map(|it| (it.key, it)).collect();
        self.has_lost_rows |= (blocks.iter().map(Block::len).sum::<usize>() as u64) < table.rows;
        self.has_lost_keys |= (rows.len() as u64) < table.rows;

        let (mut remains, mut block) = (Vec::new(), BlockBuilder::default());
        for row in rows.into_values().filter(|row| *row.key >= *table.first) {
            block.push(row);
            if block.bytes() >= Tuning::default().object_bytes {
                remains.push(block.finish().encode());
            }
        }
        remains.extend((!block.is_empty()).then(|| block.finish().encode()));
        self.remains.insert(table.id, remains);
    }

    /// The snapshots that have a damaged table which cannot be put back.
    pub fn damaged_snapshots(&self) -> impl Iterator<Item = rankfs_proto::snapshot::SnapshotId> {
        let snapshots = self.manifest.snapshots.all.iter();
        snapshots
            .filter(|(_, it)| it.tables.iter().any(|it| self.hopeless.contains(&it.id)))
            .map(|(&id, _)| id)
            .chain(self.lost_snapshots.iter().copied())
    }

    /// Those tables then no longer count as damage, once only snapshots have them.
    pub async fn give_up_in_snapshots(&self) -> Result<(), Failure> {
        for table in &self.hopeless {
            self.objects.ensure(Object::GivenUp(table.writer, table.first_part), 0, Bytes::new()).await?;
        }
        Ok(())
    }
}

/// Also returns the names of the objects that are not whole.
async fn sound_blocks(table: &StoredTable, copies: &Objects) -> (Vec<Block>, Vec<String>) {
    let (mut blocks, mut damaged) = (Vec::new(), Vec::new());
    for (part, object) in (table.id.first_part..).zip(table.objects()) {
        let (name, bytes) =
            (copies.name(object), copies.load(object).await.map(|it| it.0).unwrap_or_default());
        let (mut offset, mut is_whole) = (0, !bytes.is_empty());
        while offset < bytes.len() {
            let Ok(body) = (Place { object: &name, offset: offset as u64 }).open(&bytes[offset..]) else {
                (offset, is_whole) = (offset + 1, false);
                continue;
            };
            let is_root = (part, offset as u32) == (table.root.part, table.root.offset);
            if !is_root && crate::table::stored::Index::decode(body).is_err() {
                blocks.extend(Block::decode(body));
            }
            offset += HEADER_BYTES + body.len();
        }
        damaged.extend((!is_whole).then_some(name));
    }
    if damaged.is_empty() {
        // One of them ends too soon, and just between two envelopes.
        damaged.extend(table.objects().map(|object| copies.name(object)));
    }
    (blocks, damaged)
}
