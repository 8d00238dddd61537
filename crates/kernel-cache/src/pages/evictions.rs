//! Getting rid of pages, and so of their [originals](super::originals), without taking any that is in use.
//!
//! A notice would drop a page that a device is filling, and its bytes would be lost. `POSIX_FADV_DONTNEED` spares every page that
//! is mapped, pinned or dirty. So the helper gives that advice, and only the originals go whose pages it then finds gone.

use std::{
    sync::Weak,
    time::{Duration, Instant},
};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{PageCache, Pages};

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A large mapping may stay for days, so the retries rest this many times as long as they take.
const RESTS_PER_RETRY: u32 = 10;

/// Nothing tells a mount that a page is no longer mapped.
pub(super) async fn retry_now_and_then(cache: Weak<PageCache>) {
    while let Some(cache) = cache.upgrade() {
        let (began, files) = (Instant::now(), cache.kernel.originals.table.lock().retry_stayed());
        let retries: Vec<_> = files.into_iter().map(|id| tokio::spawn(cache.of(id).evict())).collect();
        drop(cache);
        // One that waits for its rank goes on by itself, and is left out until it has ended.
        _ = timeout(RETRY_EVERY, join_all(retries)).await;
        sleep(RETRY_EVERY.max(RESTS_PER_RETRY * began.elapsed())).await;
    }
}

impl Pages {
    pub(super) async fn evict(self) {
        let (kernel, id) = (self.kernel(), self.id);
        let next_round = || kernel.originals.table.lock().next_round(id);
        while let Some(round) = next_round() {
            // If the helper cannot open the file, its pages count as being in use.
            let Ok(are_resident) = kernel.helper.evict(id, &round.evicted, &round.looked_for).await else {
                continue;
            };
            kernel.originals.table.lock().end_round(id, &round, &are_resident);
            self.keep_within_bound();
        }
    }
}
