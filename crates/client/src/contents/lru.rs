//! What a cache's entries cost, and which of them to evict.

use std::hash::Hash;

use lru::LruCache;

pub struct ByteLru<K: Hash + Eq> {
    costs: LruCache<K, usize>,
    bytes: usize,
    most_bytes: usize,
}

impl<K: Hash + Eq> ByteLru<K> {
    pub fn new(most_bytes: usize) -> ByteLru<K> {
        ByteLru { costs: LruCache::unbounded(), bytes: 0, most_bytes }
    }

    /// The caller then takes out whatever [`evict`](ByteLru::evict) names.
    pub fn insert(&mut self, key: K, cost: usize) {
        self.bytes += cost;
        self.bytes -= self.costs.put(key, cost).unwrap_or(0);
    }

    /// The entry that was used longest ago, for as long as all together cost too much.
    pub fn evict(&mut self) -> Option<K> {
        let (oldest, cost) = (self.bytes > self.most_bytes).then(|| self.costs.pop_lru())??;
        self.bytes -= cost;
        Some(oldest)
    }

    pub fn note_use(&mut self, key: &K) {
        self.costs.promote(key);
    }

    pub fn remove(&mut self, key: &K) {
        self.bytes -= self.costs.pop(key).unwrap_or(0);
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}
