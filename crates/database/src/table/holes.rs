//! The widest ranges of keys in which a small table has no row. The manifest keeps them.
//!
//! A checkpoint of a few changes has rows of every kind, so its table's range spans nearly all keys. A read that cannot
//! tell whether the table has its key must fail if the table is lost. These spare the reads that lie between its rows.
//! A table with more rows than holes has [keys](super::keys) too.

use std::collections::BinaryHeap;

use serde::{Deserialize, Serialize};

use crate::{Key, Tuning};

/// In order. Each is the keys of two neighbouring rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holes(Vec<(Key, Key)>);

impl Holes {
    /// Of the rows on either side of each.
    pub fn keys(&self) -> impl Iterator<Item = &Key> {
        self.0.iter().flat_map(|(low, high)| [low, high])
    }

    /// The first key from `key` on that the table may have.
    pub fn skip<'a>(&'a self, key: &'a [u8]) -> &'a [u8] {
        let earlier = self.0.partition_point(|(low, _)| **low < *key);
        self.0[..earlier].last().map_or(key, |(_, high)| key.max(high))
    }
}

#[derive(Default)]
pub struct HoleFinder {
    last: Option<Key>,
    /// The narrowest is on top.
    widest: BinaryHeap<(Narrowness, Key, Key)>,
}

/// How many bytes two keys have in common, and how close the next ones are.
type Narrowness = (usize, u8);

impl HoleFinder {
    /// Keys must come in ascending order.
    pub fn add(&mut self, key: &[u8], tuning: &Tuning) {
        let Some(last) = self.last.replace(key.into()) else { return };
        let common = last.iter().zip(key).take_while(|(a, b)| a == b).count();
        let next_of = |key: &[u8]| key.get(common).copied().unwrap_or(0);
        let narrowness = (common, u8::MAX - next_of(key).abs_diff(next_of(&last)));
        if self.widest.len() >= tuning.holes_per_table {
            if self.widest.peek().is_none_or(|(narrowest, ..)| narrowness >= *narrowest) {
                return;
            }
            self.widest.pop();
        }
        self.widest.push((narrowness, last, key.into()));
    }

    pub fn finish(self) -> Holes {
        let mut holes: Vec<_> = self.widest.into_iter().map(|(_, low, high)| (low, high)).collect();
        holes.sort_unstable();
        Holes(holes)
    }
}
