//! Objects that the store can no longer open, though it still has their bytes.
//!
//! On the local store, one bad sector at a file's start does that. Nothing in such an object need be lost, so a repair
//! reads it as if it could be opened, and then stores it anew. That is done only for the kinds that never change.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use parking_lot::Mutex;
use rankfs_store::{Guard, Layer, Layered, Pending, SharedStore, StoreError};

/// The names of those that have been met.
#[derive(Clone, Default)]
pub struct Unopenable(Arc<Mutex<BTreeSet<String>>>);

impl Unopenable {
    pub fn over(&self, store: SharedStore) -> SharedStore {
        Arc::new(Layered(self.clone(), store))
    }

    pub fn take(&self) -> BTreeSet<String> {
        std::mem::take(&mut self.0.lock())
    }

    async fn instead_of(
        self,
        error: StoreError,
        store: SharedStore,
        name: String,
    ) -> Result<Bytes, StoreError> {
        let never_changes =
            is_contents(&name) || [".table.", ".keys.", ".ledger."].iter().any(|it| name.contains(it));
        let is_damage = |error: &StoreError| matches!(error, StoreError::Damaged(_));
        if !never_changes || !is_damage(&error) || !store.guard(&name).await.is_err_and(|it| is_damage(&it)) {
            return Err(error);
        }
        let bytes = store.scavenge(&name).await?.filter(|bytes| !bytes.is_empty()).ok_or(error)?;
        self.0.lock().insert(name);
        Ok(bytes)
    }
}

/// Whether it is a block or a pack.
pub fn is_contents(object: &str) -> bool {
    object.starts_with("block.") || object.contains(".pack.")
}

impl Layer for Unopenable {
    fn around<T: Send + 'static>(&self, _: Option<&str>, operation: Pending<T>) -> Pending<T> {
        operation
    }

    fn read(&self, store: &SharedStore, name: &str, offset: u64, length: usize) -> Pending<Bytes> {
        let (this, store, name) = (self.clone(), store.clone(), name.to_owned());
        Box::pin(async move {
            let mut bytes = match store.read(&name, offset, length).await {
                Err(error) => this.instead_of(error, store, name).await?,
                read => return read,
            };
            bytes.truncate((offset as usize).saturating_add(length));
            Ok(bytes.slice(bytes.len().min(offset as usize)..))
        })
    }

    fn load(&self, store: &SharedStore, name: &str) -> Pending<(Bytes, Guard)> {
        let (this, store, name) = (self.clone(), store.clone(), name.to_owned());
        Box::pin(async move {
            match store.load(&name).await {
                Err(error) => {
                    Ok((this.instead_of(error, store, name).await?, Guard { epoch: 0, position: 0 }))
                }
                loaded => loaded,
            }
        })
    }
}
