//! Who may have what in cache. A capability is a hash and a number: no inode is loaded to hold one.

use std::{collections::hash_map::Entry, time::Duration};

use rankfs_proto::{Instant, Topic, session::MAX_CAPABILITIES, time::CACHE_LEASE};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::reclaimed::Reclaimed;
use crate::{namespace::Mode, rows::SessionNo};

/// Many small tables, so that growing or sweeping one never stalls the rank.
const SHARDS: usize = 256;
/// A few milliseconds' work.
const ENTER_PER_SWEEP: usize = 128 << 10;
/// Counts that changed under a cache are likely to change again.
const COOLING: Duration = Duration::from_secs(1);

/// One life of a session's cache. Emptying the cache retires its number, which costs nothing per capability.
pub type CacheId = u32;

/// Sorted.
type Holders = SmallVec<[CacheId; 4]>;

struct Cache {
    session: SessionNo,
    /// One that is both in the table and among the reclaimed counts twice.
    held: usize,
}

pub struct Capabilities {
    /// `shards` and `reclaimed` hold topics as scrambled with this.
    seed: u64,
    shards: Vec<FxHashMap<Topic, Holders>>,
    reclaimed: Reclaimed,
    caches: FxHashMap<CacheId, Cache>,
    last_cache: CacheId,
    /// Topics that a change is waiting for. They are not leased, so readers cannot starve it.
    contended: FxHashMap<Topic, Instant>,
    /// How many clients have yet to answer a revoke of each topic.
    revoking: FxHashMap<Topic, u32>,
    next_sweep: usize,
    sweeps_due: usize,
}

fn shard_of(topic: Topic) -> usize {
    (topic.0 >> 32) as usize % SHARDS
}

/// A client can choose topics, and must not be able to choose where they are kept. No two come out the same.
fn scramble(topic: Topic, seed: u64) -> Topic {
    Topic(xxh3_64_with_seed(&topic.0.to_le_bytes(), seed))
}

impl Capabilities {
    pub fn new(seed: u64) -> Capabilities {
        Capabilities {
            seed,
            shards: (0..SHARDS).map(|_| FxHashMap::default()).collect(),
            reclaimed: Reclaimed::default(),
            caches: FxHashMap::default(),
            last_cache: 0,
            contended: FxHashMap::default(),
            revoking: FxHashMap::default(),
            next_sweep: 0,
            sweeps_due: 0,
        }
    }

    pub fn open_cache(&mut self, session: SessionNo) -> CacheId {
        loop {
            self.last_cache = self.last_cache.wrapping_add(1);
            if let Entry::Vacant(free) = self.caches.entry(self.last_cache) {
                free.insert(Cache { session, held: 0 });
                return self.last_cache;
            }
        }
    }

    pub fn close_cache(&mut self, cache: CacheId) {
        if self.caches.remove(&cache).is_some_and(|cache| cache.held > 0) {
            self.sweeps_due = SHARDS;
        }
    }

    pub fn held_by(&self, cache: CacheId) -> usize {
        self.caches.get(&cache).map_or(0, |cache| cache.held)
    }

    pub fn total(&self) -> u64 {
        self.caches.values().map(|cache| cache.held as u64).sum()
    }

    /// False if the cache is at its bound.
    pub fn add(&mut self, id: CacheId, topics: &[Topic]) -> bool {
        topics.iter().all(|&topic| self.enter(id, scramble(topic, self.seed)))
    }

    fn enter(&mut self, id: CacheId, scrambled: Topic) -> bool {
        let Some(cache) = self.caches.get_mut(&id).filter(|cache| cache.held < MAX_CAPABILITIES) else {
            return false;
        };
        let holders = self.shards[shard_of(scrambled)].entry(scrambled).or_default();
        if let Err(at) = holders.binary_search(&id) {
            holders.insert(at, id);
            cache.held += 1;
        }
        true
    }

    /// Like `add`, for a session that is back.
    pub fn reclaim(&mut self, id: CacheId, topics: &[Topic]) -> bool {
        match self.caches.get_mut(&id) {
            Some(cache) if cache.held + topics.len() <= MAX_CAPABILITIES => {
                let scrambled = topics.iter().map(|&topic| scramble(topic, self.seed));
                let left_over = self.reclaimed.add(id, scrambled);
                cache.held += topics.len() - left_over.len();
                left_over.into_iter().all(|topic| self.enter(id, topic))
            }
            // Those that it holds already may leave room after all.
            _ => self.add(id, topics),
        }
    }

    /// For the few topics that come with a change.
    pub fn release(&mut self, id: CacheId, topics: &[Topic]) {
        let Some(cache) = self.caches.get_mut(&id) else { return };
        for &topic in topics {
            cache.held -= self.reclaimed.extract(scramble(topic, self.seed), |holder| holder == id).count();
        }
        self.release_in_bulk(id, topics);
    }

    /// Leaves those that are still among the reclaimed, since to find each would take a search. At worst such
    /// a one is revoked needlessly.
    pub fn release_in_bulk(&mut self, id: CacheId, topics: &[Topic]) {
        let Some(cache) = self.caches.get_mut(&id) else { return };
        for topic in topics.iter().map(|&topic| scramble(topic, self.seed)) {
            let Entry::Occupied(mut slot) = self.shards[shard_of(topic)].entry(topic) else { continue };
            if let Ok(at) = slot.get().binary_search(&id) {
                slot.get_mut().remove(at);
                cache.held -= 1;
            }
            if slot.get().is_empty() {
                slot.remove();
            }
        }
    }

    /// Takes a topic away from all who hold it, and names them.
    pub fn take(&mut self, topic: Topic) -> SmallVec<[SessionNo; 4]> {
        let topic = scramble(topic, self.seed);
        let mut holders = self.shards[shard_of(topic)].remove(&topic).unwrap_or_default();
        holders.extend(self.reclaimed.extract(topic, |_| true));
        holders.sort_unstable();
        let sessions = holders.into_iter().filter_map(|id| {
            let cache = self.caches.get_mut(&id)?;
            cache.held -= 1;
            Some(cache.session)
        });
        let mut sessions: SmallVec<_> = sessions.collect();
        sessions.dedup();
        sessions
    }

    pub fn is_contended(&self, topic: Topic, now: Instant) -> bool {
        self.contended.get(&topic).is_some_and(|&until| now < until) || self.is_revoking(topic)
    }

    /// Lasts until the change is made, or for as long as a revoke can take.
    pub fn contend(&mut self, topic: Topic, now: Instant) {
        self.contended.insert(topic, now + CACHE_LEASE + 2 * COOLING);
    }

    pub fn changed(&mut self, topic: Topic, mode: Mode, now: Instant) {
        match self.contended.get_mut(&topic) {
            Some(until) if mode == Mode::Intent => *until = now + COOLING,
            Some(_) => _ = self.contended.remove(&topic),
            None => {}
        }
    }

    pub fn is_revoking(&self, topic: Topic) -> bool {
        self.revoking.contains_key(&topic)
    }

    pub fn revoke_sent(&mut self, topic: Topic) {
        *self.revoking.entry(topic).or_default() += 1;
    }

    /// True if that was the last one.
    pub fn revoke_answered(&mut self, topic: Topic) -> bool {
        let Entry::Occupied(mut waiting) = self.revoking.entry(topic) else { return true };
        *waiting.get_mut() -= 1;
        *waiting.get() == 0 && waiting.remove() == 0
    }

    fn enter_some_reclaimed(&mut self) {
        let mut entered = 0;
        while entered < ENTER_PER_SWEEP
            && let Some(bucket) = self.reclaimed.pop_bucket()
        {
            entered += bucket.len();
            for (topic, id) in bucket {
                self.caches.entry(id).and_modify(|cache| cache.held -= 1);
                self.enter(id, topic);
            }
        }
    }

    /// Forgets old contention, enters some of what was reclaimed, and clears the next shard of closed caches.
    pub fn sweep(&mut self, now: Instant) {
        self.contended.retain(|_, until| now < *until);
        self.enter_some_reclaimed();
        if self.sweeps_due == 0 {
            return;
        }
        (self.sweeps_due, self.next_sweep) = (self.sweeps_due - 1, (self.next_sweep + 1) % SHARDS);
        let shard = &mut self.shards[self.next_sweep];
        shard.retain(|_, holders| {
            holders.retain(|holder| self.caches.contains_key(holder));
            !holders.is_empty()
        });
        shard.shrink_to(2 * shard.len());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coherence::reclaimed::MAX_BUCKET;

    #[test]
    fn what_is_reclaimed_counts_before_and_after_it_is_entered_in_the_table() {
        for swept in [false, true] {
            let mut table = Capabilities::new(7);
            let [a, b, gone] = [1, 2, 3].map(|session| table.open_cache(session));
            let [shared, released, kept] = [Topic(1), Topic(2), Topic(u64::MAX)];
            table.add(a, &[shared, released]);
            for cache in [a, b, gone] {
                assert!(table.reclaim(cache, &[shared, released, kept]));
            }
            table.close_cache(gone);
            if swept {
                table.sweep(Instant(0));
            }
            table.release(a, &[released]);
            assert_eq!(table.take(shared)[..], [1, 2]);
            assert_eq!(table.take(released)[..], [2]);
            assert_eq!((table.take(shared).len(), table.total()), (0, 2));
        }
    }

    #[test]
    fn a_topic_that_is_reclaimed_over_and_over_makes_no_long_bucket() {
        let mut table = Capabilities::new(7);
        let cache = table.open_cache(1);
        assert!(table.reclaim(cache, &vec![Topic(5); 500_000]));
        assert_eq!(table.held_by(cache), MAX_BUCKET + 1);
    }
}
