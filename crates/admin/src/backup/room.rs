//! Asking a pool for room before much is written to it. Ceph notices only after some seconds that a pool is full.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::executor::block_on;
use indicatif::BinaryBytes;
use rankfs_store::{SharedStore, Space, StoreError, Version, overwrite};

/// `exactly` may take long, and is called only if `at_most` bytes do not fit.
///
/// A pool that cannot say, as while Ceph has no manager, passes. It still refuses the writes once it is full.
pub fn ensure(
    store: &SharedStore,
    pool: &str,
    at_most: u64,
    exactly: impl FnOnce() -> Result<u64>,
) -> Result<()> {
    let Some(free) = space_of(store).map(|it| it.free_bytes) else { return Ok(()) };
    let needed = if at_most <= free { at_most } else { exactly()? };
    ensure!(
        needed <= free,
        "{pool} needs room for {} more: add space, or raise its quota. Nothing was erased",
        BinaryBytes(needed - free)
    );
    Ok(())
}

fn space_of(store: &SharedStore) -> Option<Space> {
    block_on(store.space()).ok().filter(|it| it.total_bytes > 0)
}

/// Writes lost contents to the data pool. Nothing can be deleted from a full one until its file system works again, so they
/// may take a part of its reserve. All of Ceph needs the rest in order to delete anything.
pub struct ContentsWriter<'a> {
    sparing: &'a SharedStore,
    with_reserve: &'a SharedStore,
    reserve_left: AtomicU64,
}

impl<'a> ContentsWriter<'a> {
    pub fn new(sparing: &'a SharedStore, with_reserve: &'a SharedStore) -> ContentsWriter<'a> {
        // A pool with a small quota is told of the reserve of all the OSDs.
        let share = space_of(sparing).map_or(0, |it| it.reserve_bytes.min(it.total_bytes / 4) / 2);
        ContentsWriter { sparing, with_reserve, reserve_left: share.into() }
    }

    pub fn pool(&self) -> &SharedStore {
        self.sparing
    }

    pub fn ensure_room(&self, at_most: u64, exactly: impl FnOnce() -> Result<u64>) -> Result<()> {
        ensure(self.sparing, "the data pool", at_most, || {
            Ok(exactly()?.saturating_sub(self.reserve_left.load(Relaxed)))
        })
    }

    /// See [`overwrite`].
    pub fn write(&self, object: &str, seen: Option<Version>, epoch: u64, bytes: Bytes) -> Result<()> {
        let take = |left: u64| left.checked_sub(bytes.len() as u64);
        match block_on(overwrite(self.sparing, object, seen, epoch, bytes.clone())) {
            Err(StoreError::Full) if self.reserve_left.fetch_update(Relaxed, Relaxed, take).is_ok() => {
                block_on(overwrite(self.with_reserve, object, seen, epoch, bytes))
            }
            written => written,
        }
        .with_context(|| format!("cannot write {object} to the data pool"))
    }
}
