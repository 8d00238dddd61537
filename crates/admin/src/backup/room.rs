//! Asking a pool for room before much is written to it. Ceph notices only after some seconds that a pool is full.

use anyhow::{Result, ensure};
use futures::executor::block_on;
use indicatif::BinaryBytes;
use rankfs_store::SharedStore;

/// `exactly` may take long, and is called only if `at_most` bytes do not fit.
///
/// A pool that cannot say, as while Ceph has no manager, passes. It still refuses the writes once it is full.
pub fn ensure(
    store: &SharedStore,
    pool: &str,
    at_most: u64,
    exactly: impl FnOnce() -> Result<u64>,
) -> Result<()> {
    let Some(free) = block_on(store.space()).ok().filter(|it| it.total_bytes > 0).map(|it| it.free_bytes)
    else {
        return Ok(());
    };
    let needed = if at_most <= free { at_most } else { exactly()? };
    ensure!(
        needed <= free,
        "{pool} needs room for {}, and has {}. Nothing was erased",
        BinaryBytes(needed),
        BinaryBytes(free)
    );
    Ok(())
}
