//! Blocks whose index is damaged, and whose segments are all sound. No reader can use one, but a repair can work the
//! index out again, and then nothing is lost.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::executor::block_on;
use parking_lot::Mutex;
use rankfs_proto::{Ino, block::Block};
use rankfs_store::{SharedStore, StoreError, remains};

/// Those that have been met, by their objects' names, each with its file.
#[derive(Default)]
pub struct Unindexed(Mutex<BTreeMap<String, (Block, Ino)>>);

impl Unindexed {
    /// Says whether this block, which cannot be read, is such a one.
    pub fn note(&self, data: &SharedStore, block: Block, file: Ino) -> Result<bool> {
        let can_be_saved = made_anew(data, &block, file)?.is_some();
        self.0.lock().extend(can_be_saved.then(|| (block.name.object(), (block, file))));
        Ok(can_be_saved)
    }

    pub fn take(&self) -> BTreeMap<String, (Block, Ino)> {
        std::mem::take(&mut self.0.lock())
    }
}

pub fn made_anew(data: &SharedStore, block: &Block, file: Ino) -> Result<Option<Bytes>> {
    let object = block.name.object();
    match block_on(remains(&**data, &object)) {
        Ok(damaged) => Ok(rankfs_blocks::reindex(block, file, &damaged)),
        Err(StoreError::Missing | StoreError::Damaged(_)) => Ok(None),
        Err(outage) => Err(outage).with_context(|| format!("cannot read {object}")),
    }
}
