//! The rows of a rank's snapshots, for verifying the contents that they name. A damaged table is passed over, since that
//! is reported by itself.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{RankId, snapshot::SnapshotId};
use rankfs_store::SharedStore;
use serde::de::DeserializeOwned;

use super::Inspector;
use crate::{
    Failure, Key, Value,
    failure::Fallible,
    format::row::Row,
    objects::Objects,
    pack::Pointer,
    salvage::{Packs, best_manifest},
    table::{
        StoredTable, Table,
        read::{Input, Reader, Version},
    },
};

/// A rank, living or retired, as its manifest or the spare shows it.
pub struct Past {
    inspector: Inspector,
    /// What the journal has changed, once that has been read.
    recent: BTreeMap<Key, Option<Value>>,
}

impl Past {
    /// None if no manifest can be read.
    pub async fn open(store: SharedStore, rank: RankId) -> Result<Option<Past>, Failure> {
        let objects = Objects { store, rank };
        let found = match best_manifest(&objects).await {
            Err(failure) if failure.is_damage() => None,
            other => other?,
        };
        let inspector = found.map(|(manifest, _)| Inspector { objects, manifest, epoch: 0 });
        Ok(inspector.map(|inspector| Past { inspector, recent: BTreeMap::new() }))
    }

    pub fn snapshots(&self) -> impl Iterator<Item = SnapshotId> {
        self.inspector.manifest.snapshots.all.keys().copied()
    }

    pub fn packs(&self, data_pool: SharedStore) -> Packs {
        Packs::new(data_pool, self.inspector.objects.rank, &self.inspector.manifest)
    }

    /// As far as it is sound.
    pub async fn read_journal<N: DeserializeOwned>(&mut self) -> Result<(), Failure> {
        match self.inspector.journal::<N>(|record| self.recent.extend(record.rows)).await {
            Err(outage @ Failure::Store(_)) => Err(outage),
            _ => Ok(()),
        }
    }

    /// Visits the values that the present has for these keys.
    pub async fn present(&self, from: Key, to: Key, mut visit: impl FnMut(&[u8])) -> Result<(), Failure> {
        self.recent.range(from.clone()..to.clone()).flat_map(|(_, value)| value).for_each(|it| visit(it));
        let mut walk = self.walk(self.inspector.manifest.tables.clone(), from);
        let mut see = |row: Row, version| {
            if matches!(version, Version::Newest(_)) && !self.recent.contains_key(row.key) {
                row.value.into_iter().for_each(&mut visit);
            }
        };
        while walk.step(Some(&to), &mut see).await? {}
        Ok(())
    }

    /// Visits one snapshot's rows in order, each without its packed tail.
    pub async fn rows_of(
        &self,
        id: SnapshotId,
        mut visit: impl FnMut(&[u8], &[u8], Option<Pointer>),
    ) -> Result<(), Failure> {
        let Some(snapshot) = self.inspector.manifest.snapshots.all.get(&id) else { return Ok(()) };
        let mut walk = self.walk(snapshot.tables.clone(), Key::new());
        let mut see = |row: Row, version| {
            if matches!(version, Version::Newest(_)) {
                show(row, &mut visit);
            }
        };
        while walk.step(None, &mut see).await? {}
        Ok(())
    }

    /// The same for every row in any snapshot's tables that the present lacks. Some may be hidden in every snapshot. It
    /// reads each table once, however many snapshots have it. A rank that `is_retired` has no present.
    pub async fn rows_of_all(
        &self,
        is_retired: bool,
        mut visit: impl FnMut(&[u8], &[u8], Option<Pointer>),
    ) -> Result<(), Failure> {
        let manifest = &self.inspector.manifest;
        let mut tables = Vec::from_iter(manifest.snapshots.tables().into_values().cloned());
        tables.sort_by(|a, b| (a.layer, a.id.writer, &a.first).cmp(&(b.layer, b.id.writer, &b.first)));
        let (mut all, mut present) =
            (self.walk(tables, Key::new()), self.walk(manifest.tables.clone(), Key::new()));
        let own = |row: Row| (Key::from_slice(row.key), row.value.map(Value::from), row.is_packed);
        let mut batch = BTreeSet::new();
        while all.step(None, |row, _| _ = batch.insert(own(row))).await? {
            let mut strike_out = |row: Row, version| {
                if matches!(version, Version::Newest(_)) && !self.recent.contains_key(row.key) {
                    batch.remove(&own(row));
                }
            };
            while !is_retired && present.step(Some(&all.reader.position), &mut strike_out).await? {}
            for (key, value, is_packed) in std::mem::take(&mut batch) {
                show(Row { key: &key, value: value.as_deref(), is_packed }, &mut visit);
            }
        }
        Ok(())
    }

    fn walk(&self, tables: Vec<StoredTable>, from: Key) -> Walk {
        let objects = self.inspector.objects.clone();
        Walk { reader: reader(&objects, &tables, from), objects, tables }
    }
}

fn show(row: Row, mut visit: impl FnMut(&[u8], &[u8], Option<Pointer>)) {
    match (row.value.filter(|_| row.is_packed).and_then(Pointer::split), row.value) {
        (Some((pointer, head)), _) => visit(row.key, head, Some(pointer)),
        (None, Some(value)) => visit(row.key, value, None),
        (None, None) => {}
    }
}

struct Walk {
    objects: Objects,
    tables: Vec<StoredTable>,
    reader: Reader,
}

impl Walk {
    /// False if there are no more rows before `end`.
    async fn step(&mut self, end: Option<&[u8]>, mut visit: impl FnMut(Row, Version)) -> Fallible<bool> {
        let see = |row: Row, version| {
            visit(row, version);
            true
        };
        match self.reader.visit_batch(end, see).await {
            Err(Failure::InTable(damaged, _)) => {
                self.tables.retain(|table| table.id != damaged);
                self.reader = reader(&self.objects, &self.tables, self.reader.position.clone());
                Ok(true)
            }
            other => other,
        }
    }
}

/// `tables` are by layer, oldest first. A repair gives a table's replacement its layer, so those of one may overlap.
fn reader(objects: &Objects, tables: &[StoredTable], from: Key) -> Reader {
    let input = |mut stored: StoredTable| stored.trim(&from).then(|| Input::new(&Table::cold(stored)));
    let runs = tables.chunk_by(|a, b| a.layer == b.layer && a.last < b.first).rev();
    let mut reader =
        Reader::new(objects.clone(), runs.map(|run| run.iter().cloned().filter_map(input).collect()));
    reader.position = from;
    reader
}
