//! A random number that stands for an unbroken stretch of a file system's life. Every restore and repair ends one.
//!
//! A backup builds on the last one only if both have the same. Within a lineage, an object's name always means the same
//! bytes, and a row that a newer one has hidden stays hidden. Two restores of one backup give the same names to different
//! objects, and a repair may uncover rows.

use anyhow::{Context, Result};
use futures::executor::block_on;
use rankfs_store::{SharedStore, StoreError};
use xxhash_rust::xxh3::xxh3_64;

/// A restore erases it along with the ranks.
const OBJECT: &str = "rank.0.lineage";

/// It begins one if there is none. If that fails, it gives a number that no other backup has.
pub(super) fn present(store: &SharedStore) -> u64 {
    if block_on(store.guard(OBJECT)) == Err(StoreError::Missing) {
        _ = block_on(store.create(OBJECT, 0, rand::random::<[u8; 16]>().to_vec().into()));
    }
    block_on(store.load(OBJECT)).map_or_else(|_| rand::random(), |(bytes, _)| xxh3_64(&bytes))
}

pub fn end(store: &SharedStore) -> Result<()> {
    block_on(store.delete(OBJECT)).with_context(|| format!("cannot delete {OBJECT}"))
}
