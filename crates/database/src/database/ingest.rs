//! Bulk loading: sorted rows go straight into a layer, past the journal and the memtable.
//!
//! The holder reserves a layer's name, any process writes the layer, and the holder's manifest takes it in.

use rankfs_proto::{Instant, RankId};
use rankfs_store::SharedStore;
use serde::{Deserialize, Serialize};

use super::Database;
use crate::{
    Failure, Key, Ledger, Tuning,
    format::row::Row,
    objects::{Id, Objects},
    table::{Budget, StoredTable, Table, TableBuilder, Warmth},
};

/// The name of a layer that is yet to be written. Only the holder that gave it will take the layer in.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Reservation(Id);

/// Writes one layer while the database carries on.
pub struct Loader {
    builder: TableBuilder,
    last: Option<Key>,
}

/// A stored layer that no manifest names yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loaded {
    id: Id,
    tables: Vec<StoredTable>,
    sampled: Vec<u64>,
}

impl Loader {
    /// For rows whose keys the rank has never had.
    pub fn new(store: SharedStore, rank: RankId, Reservation(id): Reservation, tuning: Tuning) -> Loader {
        let budget = Budget::new(0, &tuning);
        Loader { builder: TableBuilder::new(Objects { store, rank }, id, tuning, budget, 0), last: None }
    }

    /// Panics unless keys come in ascending order.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        assert!(self.last.as_deref() < Some(key), "rows must be loaded in ascending order");
        self.last = Some(Key::from_slice(key));
        if self.builder.push(Row::new(key, Some(value)), Warmth::Cold) {
            let written = self.builder.write().await;
            self.builder.discard_unless(written).await?;
        }
        Ok(())
    }

    /// Panics if there was no row.
    pub async fn finish(self) -> Result<Loaded, Failure> {
        let built = self.builder.finish().await?;
        let tables: Vec<_> = built.tables.into_iter().map(|table| table.stored).collect();
        Ok(Loaded { id: tables.first().expect("a row was pushed").layer, tables, sampled: built.sampled })
    }
}

impl Loaded {
    pub fn reservation(&self) -> Reservation {
        Reservation(self.id)
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.bytes).sum()
    }
}

impl<L: Ledger> Database<L> {
    /// What is written under this name is deleted if the reservation lapses, or the holder changes.
    pub fn reserve_layer(&mut self, until: Instant) -> Reservation {
        let id = self.new_id();
        self.loading.insert(id, until);
        Reservation(id)
    }

    /// False if it has lapsed, or is another holder's.
    pub fn renew_reservation(&mut self, Reservation(id): Reservation, until: Instant) -> bool {
        self.loading.get_mut(&id).map(|lapses| *lapses = until).is_some()
    }

    /// Does nothing unless the layer's name is still reserved. The rows can be read at once. All of them are
    /// durable once [`is_published`](Self::is_published), and until then none may be, so commit nothing that
    /// depends on them before that.
    pub fn ingest(&mut self, Loaded { id, tables, sampled }: Loaded) {
        if self.loading.remove(&id).is_some() {
            // It may remember these keys as absent.
            self.row_cache.clear();
            self.rows.tables.insert_layer_by_size(tables.into_iter().map(Table::cold).collect());
            self.rows.sample.add_layer(Vec::new(), sampled);
            self.publisher.change(std::iter::empty());
        }
    }

    /// Whether the stored manifest names every layer in use.
    pub fn is_published(&self) -> bool {
        self.publisher.is_idle()
    }

    pub(super) fn lapse_reservations(&mut self, now: Instant) {
        let before = self.loading.len();
        self.loading.retain(|_, lapses| now < *lapses);
        if self.loading.len() < before {
            self.garbage.suspect_leak(now);
        }
    }
}
