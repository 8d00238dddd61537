//! Getting rid of pages, and so of their [originals](super::originals), without taking any that is in use.
//!
//! A notice would drop a page that a device is filling, and its bytes would be lost. `POSIX_FADV_DONTNEED` spares every page that
//! is mapped, pinned or dirty. So the helper gives that advice, and only the originals go whose pages it then finds gone.

use std::{
    ops::Range,
    sync::Weak,
    time::{Duration, Instant},
};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::{
    DROPS_WAIT_FOR_WRITE_BACKS, PageCache, Pages,
    notices::Notice,
    originals::{Page, Round},
    sweeps::page_bytes,
};

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A large mapping may stay for days, so the retries rest this many times as long as they take.
const RESTS_PER_RETRY: u32 = 10;

/// Nothing tells a mount that a page is no longer mapped.
pub(super) async fn retry_now_and_then(cache: Weak<PageCache>) {
    while let Some(cache) = cache.upgrade() {
        let (began, files) = (Instant::now(), cache.kernel.originals.lock().retry_stayed());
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
        let next_round = || kernel.originals.lock().next_round(id);
        while let Some(Round { evicted, looked_for, is_retry }) = next_round() {
            let (gone, stayed) = match kernel.helper.evict(id, &runs(&evicted), &runs(&looked_for)).await {
                Ok(are_resident) => {
                    let mut are_resident = are_resident.into_iter();
                    evicted.iter().chain(&looked_for).partition(|_| are_resident.next() == Some(false))
                }
                Err(_) if is_retry => (Vec::new(), [evicted, looked_for].concat()),
                // The helper cannot open the file, and its originals would take all the mount's memory in the end.
                Err(_) => {
                    for run in runs(&evicted) {
                        Notice::drop_pages(kernel, id, run).done().await;
                    }
                    (evicted, looked_for)
                }
            };
            if !*DROPS_WAIT_FOR_WRITE_BACKS {
                // There a page can go before its write-back, which needs the original, has been sent.
                _ = kernel.helper.fsync(id).await;
            }
            let mut originals = kernel.originals.lock();
            originals.forget(id, &gone);
            originals.note_stayed(id, &stayed);
        }
    }
}

fn runs(pages: &[Page]) -> Vec<Range<u64>> {
    let runs = pages.chunk_by(|one, next| one.0 + page_bytes() == next.0);
    runs.map(|run| run[0].0..run[run.len() - 1].0 + page_bytes()).collect()
}
