//! Bulk loading: sorted rows go straight into a layer, past the journal and the memtable.

use super::Database;
use crate::{
    Failure, Key, Ledger,
    format::row::Row,
    objects::Id,
    table::{Layer, LayerBuilder, Warmth},
};

/// Writes one layer, on any thread, while the database carries on.
pub struct Loader {
    id: Id,
    builder: LayerBuilder,
    last: Option<Key>,
}

/// A stored layer that no manifest names yet.
pub struct Loaded {
    id: Id,
    layer: Option<Layer>,
}

impl Loader {
    /// Panics unless keys come in ascending order.
    pub async fn push(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        assert!(self.last.as_deref() < Some(key), "rows must be loaded in ascending order");
        self.last = Some(Key::from_slice(key));
        if self.builder.push(Row { key, value: Some(value) }, Warmth::Cold) {
            self.builder.write().await?;
        }
        Ok(())
    }

    pub async fn finish(self) -> Result<Loaded, Failure> {
        Ok(Loaded { id: self.id, layer: self.builder.finish().await? })
    }
}

impl<L: Ledger> Database<L> {
    /// For rows whose keys the rank has never had. If it is abandoned, the next holder deletes what it wrote.
    pub fn loader(&mut self) -> Loader {
        let id = self.new_id();
        self.loading.push(id);
        Loader {
            id,
            builder: LayerBuilder::new(self.objects.clone(), id, self.tuning.clone(), 0),
            last: None,
        }
    }

    /// The rows can be read at once. All of them are durable once [`is_published`](Self::is_published), and
    /// until then none may be, so commit nothing that depends on them before that.
    pub fn ingest(&mut self, Loaded { id, layer }: Loaded) {
        assert!(self.loading.contains(&id), "the rows were loaded for another database");
        self.loading.retain(|loading| *loading != id);
        // It may remember these keys as absent.
        self.row_cache.clear();
        self.rows.tables.replace(0..0, layer, &mut self.rows.trash);
        self.publisher.change(std::iter::empty());
    }

    /// Whether the stored manifest names every layer in use.
    pub fn is_published(&self) -> bool {
        self.publisher.is_idle()
    }
}
