//! The locks that one client holds on one file, as the rank that granted them has them.

use std::collections::BTreeMap;

use rankfs_proto::lock::{FileLock, LockFamily, LockMode};

/// Each lock carries a tag, such as the session through which it was taken. One owner's locks never overlap,
/// so their last bytes put them in order.
pub struct LockSet<T>(BTreeMap<(LockFamily, u64, u64), (FileLock, T)>);

impl<T> Default for LockSet<T> {
    fn default() -> Self {
        LockSet(BTreeMap::new())
    }
}

fn key(lock: &FileLock) -> (LockFamily, u64, u64) {
    (lock.family, lock.owner, lock.last)
}

impl<T: Copy + PartialEq> LockSet<T> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether the owner of `range` has some lock on each of its bytes.
    pub fn covers(&self, range: FileLock) -> bool {
        let bytes = |lock: FileLock| u128::from(lock.last - lock.first) + 1;
        self.within(range).map(|(held, _)| bytes(held.clipped_to(&range))).sum::<u128>() == bytes(range)
    }

    /// By owner, and then by range.
    pub fn iter(&self) -> impl Iterator<Item = (FileLock, T)> {
        self.0.values().copied()
    }

    /// The locks that the owner of `range` has in it, in order.
    pub fn within(&self, range: FileLock) -> impl Iterator<Item = (FileLock, T)> {
        let FileLock { family, owner, first, last, .. } = range;
        let from_first = self.0.range((family, owner, first)..=(family, owner, u64::MAX));
        from_first.map(|(_, held)| *held).take_while(move |(held, _)| held.first <= last)
    }

    /// Takes in a lock or an unlock, which replaces whatever its owner had in the range.
    pub fn apply(&mut self, lock: &FileLock, tag: T) {
        for (old, old_tag) in self.within(*lock).collect::<Vec<_>>() {
            self.0.remove(&key(&old));
            self.0.extend(old.left_after(lock).map(|part| (key(&part), (part, old_tag))));
        }
        if lock.mode != LockMode::Unlock {
            self.0.insert(key(lock), (*lock, tag));
        }
    }

    pub fn take_where(&mut self, is_wanted: impl Fn(T) -> bool) -> Vec<(FileLock, T)> {
        let taken = self.iter().filter(|(_, tag)| is_wanted(*tag)).collect();
        self.0.retain(|_, (_, tag)| !is_wanted(*tag));
        taken
    }
}

impl<T> FromIterator<(FileLock, T)> for LockSet<T> {
    fn from_iter<I: IntoIterator<Item = (FileLock, T)>>(locks: I) -> Self {
        LockSet(locks.into_iter().map(|(lock, tag)| (key(&lock), (lock, tag))).collect())
    }
}
