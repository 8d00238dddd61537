//! The newest rows, in the only structure that changes.
//!
//! Rows are appended to one buffer and found by hash. Their order is kept apart, as a few sorted stretches
//! that are merged as they grow: sorting in bulk costs a fraction of finding each row's place in a tree.
//!
//! A row that is made and deleted here leaves no tombstone, so temporary files do not slow later listings.

use std::hash::BuildHasher;

use hashbrown::{HashTable, hash_table::Entry};
use rankfs_proto::hash::Seeded;

use crate::format::{
    filter::Hashed,
    merge::Merge,
    row::{Row, head},
};

const TYPICAL_ROW_BYTES: usize = 32;
/// The most that a scan may have to sort first.
const MAX_UNSORTED: usize = 1024;
/// Each sorted stretch is at least this many times as long as the next.
const GROWTH: usize = 3;

pub struct Memtable {
    /// Every version of every row.
    log: Vec<u8>,
    /// For each key, by its number: where its latest version starts.
    latest: Vec<usize>,
    lives: Vec<Life>,
    by_hash: HashTable<u32>,
    /// A client chooses names, and knows the hash that tables store.
    hasher: Seeded,
    order: Vec<Ordered>,
    /// Where each sorted stretch of `order` ends.
    sorted_ends: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Life {
    /// Older rows may have the key too.
    Old,
    New,
    /// New, and deleted again. The next merge takes it out of `order`.
    Ended,
    Forgotten,
}

#[derive(Clone, Copy)]
struct Ordered {
    /// The key's first bytes, which settle most comparisons.
    head: [u64; 3],
    number: u32,
}

fn head_of(key: &[u8]) -> [u64; 3] {
    let bytes: [u8; 24] = head(key);
    std::array::from_fn(|i| u64::from_be_bytes(head(&bytes[8 * i..])))
}

impl Memtable {
    pub fn with_room(bytes: usize) -> Memtable {
        let rows = bytes / TYPICAL_ROW_BYTES;
        Memtable {
            log: Vec::with_capacity(bytes + bytes / 8),
            latest: Vec::with_capacity(rows),
            lives: Vec::with_capacity(rows),
            by_hash: HashTable::with_capacity(rows),
            hasher: Seeded::default(),
            order: Vec::with_capacity(rows),
            sorted_ends: Vec::new(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.log.len()
    }

    /// `was_absent` is asked if the key is new here, and promises that it has no live row in anything older.
    #[inline]
    pub fn insert(&mut self, key: Hashed, value: Option<&[u8]>, was_absent: impl FnOnce() -> bool) {
        let start = self.log.len();
        Row::new(key.key, value).put(&mut self.log);
        let key_of = |number: &u32| Row::at(&self.log, self.latest[*number as usize]).key;
        let number = match self.by_hash.entry(
            self.hasher.hash_one(key.key),
            |other| key_of(other) == key.key,
            |other| self.hasher.hash_one(key_of(other)),
        ) {
            Entry::Occupied(entry) => *entry.get(),
            Entry::Vacant(entry) => {
                let number = *entry.insert(self.latest.len() as u32).get();
                self.latest.push(start);
                self.lives.push(if was_absent() { Life::New } else { Life::Old });
                self.order.push(Ordered { head: head_of(key.key), number });
                number
            }
        };
        self.latest[number as usize] = start;
        let life = &mut self.lives[number as usize];
        if *life == Life::Forgotten {
            self.order.push(Ordered { head: head_of(key.key), number });
        }
        if *life != Life::Old {
            *life = if value.is_some() { Life::New } else { Life::Ended };
        }
        if self.order.len() - self.sorted() >= MAX_UNSORTED {
            self.sort();
        }
    }

    #[inline]
    pub fn get(&self, key: Hashed) -> Option<Row<'_>> {
        self.by_hash
            .find(self.hasher.hash_one(key.key), |number| self.row(*number).key == key.key)
            .map(|number| self.row(*number))
    }

    /// Must be called between `insert` and `rows_from`.
    pub fn sort(&mut self) {
        let (mut start, end) = (self.sorted(), self.order.len());
        if start == end {
            return;
        }
        while let Some(last_end) = self.sorted_ends.pop() {
            if last_end - self.sorted() >= GROWTH * (end - start) {
                self.sorted_ends.push(last_end);
                break;
            }
            start = self.sorted();
        }
        self.forget_ended(start);
        let key = |entry: &Ordered| Row::at(&self.log, self.latest[entry.number as usize]).key;
        // The stable sort finds the stretches that are sorted already, and only merges them.
        self.order[start..].sort_by(|a, b| a.head.cmp(&b.head).then_with(|| key(a).cmp(key(b))));
        self.sorted_ends.push(self.order.len());
    }

    fn forget_ended(&mut self, from: usize) {
        let has_ended = |entry: &mut Ordered| self.lives[entry.number as usize] == Life::Ended;
        let ended: Vec<_> = self.order.extract_if(from.., has_ended).collect();
        ended.iter().for_each(|entry| self.lives[entry.number as usize] = Life::Forgotten);
    }

    pub fn rows_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Row<'a>> + use<'a> {
        assert_eq!(self.sorted(), self.order.len(), "the memtable was not sorted");
        let (wanted, starts) = (head_of(key), std::iter::once(&0).chain(&self.sorted_ends));
        let is_before = |entry: &Ordered| {
            entry.head.cmp(&wanted).then_with(|| self.row(entry.number).key.cmp(key)).is_lt()
        };
        Merge::new(starts.zip(&self.sorted_ends).map(|(start, end)| {
            let stretch = &self.order[*start..*end];
            stretch[stretch.partition_point(is_before)..].iter().map(|entry| self.row(entry.number))
        }))
    }

    fn sorted(&self) -> usize {
        self.sorted_ends.last().copied().unwrap_or(0)
    }

    #[inline]
    fn row(&self, number: u32) -> Row<'_> {
        Row::at(&self.log, self.latest[number as usize])
    }
}
