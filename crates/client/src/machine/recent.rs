//! A bounded map for hints: what was noted longest ago is forgotten, a whole generation at a time.

use std::mem;

use rankfs_proto::Ino;
use rustc_hash::FxHashMap;

pub(super) struct Recent<V> {
    /// How many inodes each of the two generations holds.
    generation: usize,
    newer: FxHashMap<Ino, V>,
    older: FxHashMap<Ino, V>,
}

impl<V> Recent<V> {
    pub fn new(generation: usize) -> Recent<V> {
        Recent { generation, newer: FxHashMap::default(), older: FxHashMap::default() }
    }

    pub fn get(&self, ino: Ino) -> Option<&V> {
        self.newer.get(&ino).or_else(|| self.older.get(&ino))
    }

    pub fn insert(&mut self, ino: Ino, value: V) {
        if self.newer.len() >= self.generation {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(ino, value);
    }

    pub fn remove(&mut self, ino: Ino) {
        self.newer.remove(&ino);
        self.older.remove(&ino);
    }
}
