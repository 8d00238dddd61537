//! The real cluster's ranks, for `rankfs_client::expiry`.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use indicatif::ProgressBar;
use rankfs_client::{Client, expiry::Ranks};
use rankfs_proto::{
    Epoch, RankId,
    ops::{Answer, Query},
};
use tokio::runtime;

/// It blocks, so it is for another thread than the runtime's.
pub struct LiveRanks<'a> {
    pub client: &'a Client,
    pub runtime: &'a runtime::Handle,
    pub progress: &'a ProgressBar,
    pub is_stopped: &'a AtomicBool,
    pub has_explained: bool,
}

impl Ranks for LiveRanks<'_> {
    fn ask(&mut self, rank: RankId, query: Query) -> rankfs_client::Result<Answer> {
        self.runtime.block_on(self.client.query(self.client.map().resolve(rank), query))
    }

    fn pause(&mut self, length: Duration, waits_for: Option<String>) {
        let has_explained = std::mem::replace(&mut self.has_explained, waits_for.is_some());
        if let Some(clients) = waits_for.filter(|_| !has_explained) {
            self.progress.suspend(|| {
                eprintln!("rankfs: waiting for {clients} to say what it has open; if it is dead, evict it")
            });
        }
        thread::sleep(length);
    }

    fn epoch_of(&mut self, rank: RankId) -> Epoch {
        let map = self.client.map();
        map.ranks.get(usize::from(map.resolve(rank))).map_or(0, |rank| rank.epoch)
    }

    fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }
}
