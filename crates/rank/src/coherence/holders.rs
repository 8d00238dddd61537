//! The table of capabilities itself, which the rank shares with its [readers](super::readers).

use std::sync::{
    Arc,
    atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Acquire, Relaxed, Release},
    },
};

use rankfs_proto::{Resource, prefetch::prefetch, session::MAX_CAPABILITIES};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::table::{Scrambled, Table, shard_of};

/// One life of a session's cache. Emptying the cache retires its number, which costs nothing per capability.
pub type CacheId = u32;

/// Sorted.
pub type CacheIds = SmallVec<[CacheId; 4]>;

/// With the counts before them, they fill a cache line.
const REMEMBERED: usize = 5;

#[derive(Clone)]
pub struct Holder {
    pub id: CacheId,
    holdings: Arc<Holdings>,
}

#[derive(Default)]
struct Holdings {
    /// One that is both in the table and among the reclaimed counts twice.
    count: AtomicUsize,
    /// Some that it is known to have in the table. Each answer leases its directory again, and without these all threads
    /// would meet at a popular one's lock.
    known: [AtomicU64; REMEMBERED],
}

impl Holder {
    pub fn new(id: CacheId) -> Holder {
        Holder { id, holdings: Arc::default() }
    }

    pub fn prefetch(&self) {
        prefetch(&*self.holdings);
    }

    pub fn held(&self) -> usize {
        self.holdings.count.load(Relaxed)
    }

    pub fn gain(&self, count: usize) {
        self.holdings.count.fetch_add(count, Relaxed);
    }

    /// For those that were among the reclaimed.
    pub fn lose(&self, count: usize) {
        self.holdings.count.fetch_sub(count, Relaxed);
    }

    /// For one that may have been in the table.
    pub fn lose_one(&self, resource: Scrambled) {
        self.lose(1);
        _ = self.note_for(resource).compare_exchange(resource.get(), 0, Release, Relaxed);
    }

    fn note_for(&self, resource: Scrambled) -> &AtomicU64 {
        &self.holdings.known[resource.get() as usize % REMEMBERED]
    }
}

pub struct Holders {
    seed: u64,
    table: Table<CacheIds>,
}

impl Holders {
    pub fn new(seed: u64) -> Holders {
        Holders { seed, table: Table::default() }
    }

    pub fn scramble(&self, resource: Resource) -> Scrambled {
        Scrambled::new(xxh3_64_with_seed(&resource.0.to_le_bytes(), self.seed)).unwrap_or(Scrambled::MAX)
    }

    pub fn prefetch(&self, resource: Resource) {
        self.table.prefetch(self.scramble(resource));
    }

    /// False if the holder is at its bound.
    pub fn enter(&self, holder: &Holder, resource: Scrambled) -> bool {
        if holder.held() >= MAX_CAPABILITIES {
            return false;
        }
        // Just after a `take` the note may be wrong. But a withdrawal has come before that, so the reader will not confirm.
        if holder.note_for(resource).load(Acquire) != resource.get() {
            self.table.write(shard_of(resource), |shard| {
                let ids = shard.get_or_insert_with(resource, CacheIds::new);
                match ids.binary_search(&holder.id) {
                    Ok(_) => holder.note_for(resource).store(resource.get(), Release),
                    Err(at) => {
                        ids.insert(at, holder.id);
                        holder.gain(1);
                    }
                }
            });
        }
        true
    }

    pub fn release(&self, holder: &Holder, resources: &[Resource]) {
        resources.iter().for_each(|&resource| self.prefetch(resource));
        for resource in resources.iter().map(|&resource| self.scramble(resource)) {
            self.table.write(shard_of(resource), |shard| {
                let Some(ids) = shard.get_mut(resource) else { return };
                if let Ok(at) = ids.binary_search(&holder.id) {
                    ids.remove(at);
                    holder.lose_one(resource);
                }
                if ids.is_empty() {
                    shard.remove(resource);
                }
            });
        }
    }

    /// The caller must have each [lose it](Holder::lose_one).
    pub fn take(&self, resource: Scrambled) -> CacheIds {
        self.table.write(shard_of(resource), |shard| shard.remove(resource)).unwrap_or_default()
    }

    pub fn sweep(&self, shard: usize, is_open: impl Fn(&CacheId) -> bool) {
        let keep = |ids: &mut CacheIds| {
            ids.retain(|id| is_open(id));
            !ids.is_empty()
        };
        self.table.write(shard, |shard| shard.retain(keep));
    }
}
