//! The table of capabilities itself, which the rank shares with its [readers](super::readers).

use std::{
    collections::hash_map::Entry,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use parking_lot::{Mutex, MutexGuard};
use rankfs_proto::{Resource, hash::HashMap, session::MAX_CAPABILITIES};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Many small tables, so that growing or sweeping one never stalls the rank, and threads seldom meet.
pub const SHARDS: usize = 256;

/// One life of a session's cache. Emptying the cache retires its number, which costs nothing per capability.
pub type CacheId = u32;

/// Sorted.
pub type CacheIds = SmallVec<[CacheId; 4]>;

#[derive(Clone)]
pub struct Holder {
    pub id: CacheId,
    /// One that is both in the table and among the reclaimed counts twice.
    held: Arc<AtomicUsize>,
}

impl Holder {
    pub fn new(id: CacheId) -> Holder {
        Holder { id, held: Arc::default() }
    }

    pub fn held(&self) -> usize {
        self.held.load(Relaxed)
    }

    pub fn gain(&self, count: usize) {
        self.held.fetch_add(count, Relaxed);
    }

    pub fn lose(&self, count: usize) {
        self.held.fetch_sub(count, Relaxed);
    }
}

#[derive(Default)]
#[repr(align(64))]
struct Shard(Mutex<HashMap<Resource, CacheIds>>);

/// Its resources are all [scrambled](Holders::scramble).
pub struct Holders {
    seed: u64,
    shards: Box<[Shard]>,
}

impl Holders {
    pub fn new(seed: u64) -> Holders {
        Holders { seed, shards: (0..SHARDS).map(|_| Shard::default()).collect() }
    }

    /// A client can choose resources, and must not be able to choose where they are kept. No two come out the same.
    pub fn scramble(&self, resource: Resource) -> Resource {
        Resource(xxh3_64_with_seed(&resource.0.to_le_bytes(), self.seed))
    }

    fn shard_of(&self, scrambled: Resource) -> MutexGuard<'_, HashMap<Resource, CacheIds>> {
        self.shards[(scrambled.0 >> 32) as usize % SHARDS].0.lock()
    }

    /// False if the holder is at its bound.
    pub fn enter(&self, holder: &Holder, scrambled: Resource) -> bool {
        if holder.held() >= MAX_CAPABILITIES {
            return false;
        }
        let mut shard = self.shard_of(scrambled);
        let ids = shard.entry(scrambled).or_default();
        if let Err(at) = ids.binary_search(&holder.id) {
            ids.insert(at, holder.id);
            holder.gain(1);
        }
        true
    }

    pub fn release(&self, holder: &Holder, resources: &[Resource]) {
        for scrambled in resources.iter().map(|&resource| self.scramble(resource)) {
            let mut shard = self.shard_of(scrambled);
            let Entry::Occupied(mut slot) = shard.entry(scrambled) else { continue };
            if let Ok(at) = slot.get().binary_search(&holder.id) {
                slot.get_mut().remove(at);
                holder.lose(1);
            }
            if slot.get().is_empty() {
                slot.remove();
            }
        }
    }

    /// The caller counts what each loses.
    pub fn take(&self, scrambled: Resource) -> CacheIds {
        self.shard_of(scrambled).remove(&scrambled).unwrap_or_default()
    }

    pub fn sweep(&self, shard: usize, is_open: impl Fn(&CacheId) -> bool) {
        let shard = &mut *self.shards[shard].0.lock();
        shard.retain(|_, ids| {
            ids.retain(|id| is_open(id));
            !ids.is_empty()
        });
        shard.shrink_to(2 * shard.len());
    }
}
