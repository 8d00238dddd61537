//! A hash table by resource, which the rank shares with its [readers](super::readers).
//!
//! It is probed linearly, with each key beside its value. So a look-up is one cache miss where the standard table has two in a
//! row, and that one can be prefetched without a lock.

use std::{
    mem,
    num::NonZeroU64,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use parking_lot::{RwLock, RwLockReadGuard};
use rankfs_proto::prefetch::{prefetch, prefetch_at};

/// Many small tables, so that growing or sweeping one never stalls the rank, and threads seldom meet.
pub const SHARDS: usize = 256;
const FEWEST_SLOTS: usize = 8;

/// A resource under a secret hash. A client can choose resources, and must not be able to choose where they are kept.
pub type Scrambled = NonZeroU64;

pub fn shard_of(key: Scrambled) -> usize {
    (key.get() >> 32) as usize % SHARDS
}

/// On a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
pub struct Padded<T>(pub T);

pub struct Table<V> {
    shards: Box<[Padded<RwLock<Shard<V>>>]>,
    /// Where each shard's slots begin, and how many there are. They may be out of date, and serve only to prefetch.
    extents: Box<[[AtomicUsize; 2]]>,
}

type Slot<V> = Option<(Scrambled, V)>;

pub struct Shard<V> {
    /// None, or a power of two of which a quarter at least are free.
    slots: Box<[Slot<V>]>,
    len: usize,
}

impl<V> Default for Table<V> {
    fn default() -> Table<V> {
        Table {
            shards: (0..SHARDS).map(|_| Padded::default()).collect(),
            extents: (0..SHARDS).map(|_| <_>::default()).collect(),
        }
    }
}

impl<V> Table<V> {
    pub fn prefetch(&self, key: Scrambled) {
        let [start, slots] = self.extents[shard_of(key)].each_ref().map(|it| it.load(Relaxed));
        prefetch(&self.shards[shard_of(key)]);
        let (home, bytes) = (key.get() as usize & slots.saturating_sub(1), size_of::<Slot<V>>());
        prefetch_at(start + home * bytes, 2 * bytes);
    }

    pub fn read(&self, shard: usize) -> RwLockReadGuard<'_, Shard<V>> {
        self.shards[shard].0.read()
    }

    pub fn write<T>(&self, shard: usize, change: impl FnOnce(&mut Shard<V>) -> T) -> T {
        let mut locked = self.shards[shard].0.write();
        let before = locked.extent();
        let result = change(&mut locked);
        if locked.extent() != before {
            self.extents[shard]
                .iter()
                .zip(locked.extent())
                .for_each(|(noted, now)| noted.store(now, Relaxed));
        }
        result
    }
}

impl<V> Default for Shard<V> {
    fn default() -> Shard<V> {
        Shard { slots: Box::default(), len: 0 }
    }
}

impl<V> Shard<V> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn values(&self) -> impl Iterator<Item = &V> {
        self.slots.iter().flatten().map(|(_, value)| value)
    }

    pub fn get(&self, key: Scrambled) -> Option<&V> {
        Some(&self.slots[self.place_of(key)?].as_ref()?.1)
    }

    pub fn get_mut(&mut self, key: Scrambled) -> Option<&mut V> {
        Some(&mut self.slots[self.place_of(key)?].as_mut()?.1)
    }

    pub fn get_or_insert_with(&mut self, key: Scrambled, make: impl FnOnce() -> V) -> &mut V {
        if 4 * self.len >= 3 * self.slots.len() {
            self.resize(FEWEST_SLOTS.max(2 * self.slots.len()));
        }
        let slot = &mut self.slots[self.place_of(key).expect("there are slots")];
        self.len += usize::from(slot.is_none());
        &mut slot.get_or_insert_with(|| (key, make())).1
    }

    pub fn remove(&mut self, key: Scrambled) -> Option<V> {
        let mut hole = self.place_of(key)?;
        let (_, value) = self.slots[hole].take()?;
        self.len -= 1;
        // No key may be left with a free slot between its home and itself.
        let mut next = self.wrap(hole + 1);
        while let Some((later, _)) = &self.slots[next] {
            if self.wrap(next.wrapping_sub(later.get() as usize)) >= self.wrap(next.wrapping_sub(hole)) {
                self.slots.swap(mem::replace(&mut hole, next), next);
            }
            next = self.wrap(next + 1);
        }
        Some(value)
    }

    /// It also gives back the memory that is no longer needed.
    pub fn retain(&mut self, mut keep: impl FnMut(&mut V) -> bool) {
        self.len -= self.slots.iter_mut().filter_map(|slot| slot.take_if(|(_, value)| !keep(value))).count();
        self.resize(if self.len == 0 { 0 } else { FEWEST_SLOTS.max((self.len * 3 / 2).next_power_of_two()) });
    }

    fn resize(&mut self, slots: usize) {
        for (key, value) in
            mem::replace(&mut self.slots, (0..slots).map(|_| None).collect()).into_iter().flatten()
        {
            self.slots[self.place_of(key).expect("there are slots")] = Some((key, value));
        }
    }

    /// Where the key is, or else the free slot that it would get.
    fn place_of(&self, key: Scrambled) -> Option<usize> {
        let mut place = self.wrap(key.get() as usize);
        while self.slots.get(place)?.as_ref().is_some_and(|(other, _)| *other != key) {
            place = self.wrap(place + 1);
        }
        Some(place)
    }

    fn wrap(&self, place: usize) -> usize {
        place & self.slots.len().wrapping_sub(1)
    }

    fn extent(&self) -> [usize; 2] {
        [self.slots.as_ptr().addr(), self.slots.len()]
    }
}

#[test]
fn a_shard_agrees_with_the_standard_map_however_its_keys_collide() {
    let (mut shard, mut model) = (Shard::default(), std::collections::BTreeMap::new());
    for step in 0..100_000_u64 {
        let draw = xxhash_rust::xxh3::xxh3_64(&step.to_le_bytes());
        // Their homes are the last few slots and the first, so that runs wrap around.
        let key = Scrambled::new(((draw % 7 + 1) << 40) + (draw >> 8) % 12 - 6).unwrap();
        match (draw >> 20) % 100 {
            0 => {
                shard.retain(|value| *value % 3 == 0);
                model.retain(|_, value| *value % 3 == 0);
            }
            1..55 => assert_eq!(shard.get_or_insert_with(key, || step), model.entry(key).or_insert(step)),
            _ => assert_eq!(shard.remove(key), model.remove(&key)),
        }
        assert!(
            shard.len() == model.len() && model.iter().all(|(&key, value)| shard.get(key) == Some(value))
        );
    }
}
