//! A bound on write-backs of many files at once, since each errand takes a thread of the helper's.

use std::sync::Arc;

use parking_lot::Mutex;
use rankfs_proto::RankId;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// The bound is for each rank, so that one which is down holds up no other's files.
pub const WRITE_BACKS_FOR_A_RANK: usize = 32;

#[derive(Default)]
pub struct WriteBackTurns(Mutex<FxHashMap<RankId, Arc<Semaphore>>>);

impl WriteBackTurns {
    /// The turn lasts until the outcome is dropped.
    pub fn take(&self, rank: RankId) -> impl Future<Output = Option<OwnedSemaphorePermit>> + use<> {
        let new = || Arc::new(Semaphore::new(WRITE_BACKS_FOR_A_RANK));
        let turns = self.0.lock().entry(rank).or_insert_with(new).clone();
        async move { turns.acquire_owned().await.ok() }
    }
}
