//! Which tables make up which layer, and the ways in which that changes.

use std::{collections::BTreeMap, ops::Range};

use super::{
    cache::Tables,
    compact::Stepped,
    stored::{StoredTable, TableId},
    tree::Table,
};
use crate::{objects::Id, work::Trash};

/// Tables whose ranges of keys do not overlap, in the order of those.
pub struct Layer {
    pub id: Id,
    places: Range<usize>,
    pub rows: u64,
    pub tombstones: u64,
    pub bytes: u64,
}

/// Derived from the list of tables, whenever that changes.
#[derive(Default)]
pub(super) struct Layout {
    layers: Vec<Layer>,
    places: BTreeMap<TableId, usize>,
}

impl Tables {
    /// Oldest first.
    pub fn layers(&self) -> &[Layer] {
        &self.layout.layers
    }

    /// None, if there is no such layer.
    pub fn of_layer(&self, id: Id) -> &[Table] {
        self.layers().iter().find(|layer| layer.id == id).map_or(&[], |layer| &self.all[layer.places.clone()])
    }

    /// For each layer, newest first: its tables that may have rows at or after `key`.
    #[inline]
    pub fn onwards_from(&self, key: &[u8]) -> impl Iterator<Item = &[Table]> {
        self.layers().iter().rev().map(move |layer| {
            let tables = &self.all[layer.places.clone()];
            &tables[tables.partition_point(|table| *table.stored.last < *key)..]
        })
    }

    pub(super) fn place(&self, id: TableId) -> Option<usize> {
        self.layout.places.get(&id).copied()
    }

    pub fn ids(&self) -> impl Iterator<Item = TableId> {
        self.layout.places.keys().copied()
    }

    pub fn find(&self, id: TableId) -> Option<&Table> {
        self.place(id).map(|place| &self.all[place])
    }

    /// Whether some table in use lies in this object.
    pub fn use_object(&self, writer: Id, part: u32) -> bool {
        let candidate = self.layout.places.range(..=TableId { writer, first_part: part }).next_back();
        candidate.is_some_and(|(id, place)| id.writer == writer && part <= self.all[*place].stored.root.part)
    }

    pub fn stored(&self) -> Vec<StoredTable> {
        self.all.iter().map(|table| table.stored.clone()).collect()
    }

    pub fn stored_bytes(&self) -> u64 {
        self.layers().iter().map(|layer| layer.bytes).sum()
    }

    pub fn push_layer(&mut self, tables: Vec<Table>) {
        self.insert(self.all.len(), tables);
    }

    /// For keys that no layer has, which can therefore lie anywhere. They go among layers of their own size, so
    /// that merging them does not rewrite a far larger one.
    pub fn insert_layer_by_size(&mut self, tables: Vec<Table>) {
        let bytes: u64 = tables.iter().map(|table| table.stored.bytes).sum();
        let larger = self.layers().iter().rfind(|layer| layer.bytes > bytes);
        self.insert(larger.map_or(0, |layer| layer.places.end), tables);
    }

    /// Puts a step of the compaction of these layers into effect. Returns the tables that it has used up.
    pub fn take_step(&mut self, layers: &[Id], stepped: Stepped) -> Vec<Table> {
        let Stepped { built, rewritten, newer_resume_at, .. } = stepped;
        let (oldest, newer) = layers.split_first().expect("a step has inputs");
        let is_earlier = |table: &Table| table.stored.layer == *oldest && table.stored.last < rewritten.start;
        let first = self.all.iter().position(|table| table.stored.layer == *oldest).expect("it was an input");
        let place = first + self.all[first..].iter().take_while(|table| is_earlier(table)).count();
        let mut is_used_up = |Table { stored, .. }: &mut Table| match &newer_resume_at {
            _ if stored.layer == *oldest => !stored.trim(&rewritten.end),
            Some(key) => newer.contains(&stored.layer) && !stored.trim(key),
            None => newer.contains(&stored.layer),
        };
        let used_up = self.all.extract_if(place.., &mut is_used_up).collect();
        let mut written = built.tables;
        written.iter_mut().for_each(|table| table.stored.layer = *oldest);
        self.insert(place, written);
        used_up
    }

    /// Takes on a manifest's tables, keeping what is cached of those that stay.
    pub fn adopt(&mut self, stored: &[StoredTable], trash: &mut Trash) {
        let mut old: BTreeMap<_, _> = self.all.drain(..).map(|table| (table.stored.id, table)).collect();
        self.all.extend(stored.iter().cloned().map(|stored| match old.remove(&stored.id) {
            Some(kept) => Table { stored, ..kept },
            None => Table::cold(stored),
        }));
        trash.put(old);
        self.lay_out();
    }

    fn insert(&mut self, place: usize, mut tables: Vec<Table>) {
        tables.iter_mut().for_each(|table| table.born = self.tick);
        self.all.splice(place..place, tables);
        self.lay_out();
    }

    fn lay_out(&mut self) {
        let mut end = 0;
        let layers = self.all.chunk_by(|a, b| a.stored.layer == b.stored.layer).map(|tables| {
            let sum = |count: fn(&StoredTable) -> u64| tables.iter().map(|table| count(&table.stored)).sum();
            end += tables.len();
            Layer {
                id: tables[0].stored.layer,
                places: end - tables.len()..end,
                rows: sum(|table| table.rows),
                tombstones: sum(|table| table.tombstones),
                bytes: sum(|table| table.bytes),
            }
        });
        let places = self.all.iter().enumerate().map(|(place, table)| (table.stored.id, place));
        self.layout = Layout { layers: layers.collect(), places: places.collect() };
        self.cached_bytes = self.all.iter().map(|table| table.cached_bytes).sum();
    }
}
