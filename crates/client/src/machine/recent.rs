//! A bounded map for hints: what was noted longest ago is forgotten, a whole generation at a time.
//! What is noted of an inode that is held is never forgotten.

use std::mem;

use rankfs_proto::Ino;
use rustc_hash::FxHashMap;

pub(super) struct Recent<V> {
    /// How many inodes each of the two generations holds.
    generation: usize,
    newer: FxHashMap<Ino, V>,
    older: FxHashMap<Ino, V>,
    held: FxHashMap<Ino, Option<V>>,
}

impl<V: Copy> Recent<V> {
    pub fn new(generation: usize) -> Recent<V> {
        let (newer, older, held) = Default::default();
        Recent { generation, newer, older, held }
    }

    pub fn get(&self, ino: Ino) -> Option<V> {
        let recent = || self.newer.get(&ino).or_else(|| self.older.get(&ino)).copied();
        self.held.get(&ino).copied().unwrap_or_else(recent)
    }

    pub fn insert(&mut self, ino: Ino, value: V) {
        if let Some(held) = self.held.get_mut(&ino) {
            return *held = Some(value);
        }
        if self.newer.len() >= self.generation {
            self.older = mem::take(&mut self.newer);
        }
        self.newer.insert(ino, value);
    }

    pub fn remove(&mut self, ino: Ino) {
        self.newer.remove(&ino);
        self.older.remove(&ino);
        self.held.entry(ino).and_modify(|held| *held = None);
    }

    /// In the order in which they are to be inserted again.
    pub fn all(&self) -> Vec<(Ino, V)> {
        let held = self.held.iter().filter_map(|(ino, value)| Some((ino, value.as_ref()?)));
        self.older.iter().chain(&self.newer).chain(held).map(|(&ino, &value)| (ino, value)).collect()
    }

    pub fn hold(&mut self, ino: Ino) {
        self.held.insert(ino, self.get(ino));
    }

    pub fn let_go(&mut self, ino: Ino) {
        if let Some(Some(value)) = self.held.remove(&ino) {
            self.insert(ino, value);
        }
    }
}
