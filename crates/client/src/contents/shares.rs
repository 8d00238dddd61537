//! Dividing a pool so that a dead rank or a flooding user holds up nobody else.
//!
//! A share may grow only while it is smaller than what is still free. So one that never gives anything back
//! stops at half of the pool, a second at half of the rest, and there is no fixed number of them. Shared-memory
//! switches divide their buffers like this, and call it a dynamic threshold.

use std::collections::{BTreeMap, VecDeque};

use rankfs_proto::RankId;

/// One user's files on one rank.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Share {
    pub rank: RankId,
    pub uid: u32,
}

pub struct Pool {
    size: usize,
    used: usize,
    by_share: BTreeMap<Share, usize>,
}

impl Pool {
    pub fn new(size: usize) -> Pool {
        Pool { size, used: 0, by_share: BTreeMap::new() }
    }

    /// Whether the share may take one more item, of whatever size. One that has nothing needs only some room.
    pub fn admits(&self, share: Share) -> bool {
        let (own, free) = (self.used_by(share), self.size.saturating_sub(self.used));
        let leaves_room = |kin: &dyn Fn(&Share) -> bool| {
            self.by_share.iter().filter(|(other, _)| kin(other)).map(|(_, used)| used).sum::<usize>()
                < 2 * free
        };
        own < free
            && (own == 0
                || leaves_room(&|other| other.rank == share.rank)
                    && leaves_room(&|other| other.uid == share.uid))
    }

    pub fn take(&mut self, share: Share, amount: usize) {
        self.used += amount;
        *self.by_share.entry(share).or_default() += amount;
    }

    pub fn give_back(&mut self, share: Share, amount: usize) {
        self.used -= amount;
        match self.used_by(share) - amount {
            0 => self.by_share.remove(&share),
            left => self.by_share.insert(share, left),
        };
    }

    pub fn used(&self) -> usize {
        self.used
    }

    pub fn used_by(&self, share: Share) -> usize {
        self.by_share.get(&share).copied().unwrap_or(0)
    }
}

/// Those who wait for a pool, in a line for each share.
pub struct Lines<T>(BTreeMap<Share, VecDeque<T>>);

impl<T> Default for Lines<T> {
    fn default() -> Lines<T> {
        Lines(BTreeMap::new())
    }
}

impl<T> Lines<T> {
    pub fn push(&mut self, share: Share, item: T) {
        self.0.entry(share).or_default().push_back(item);
    }

    pub fn shares(&self) -> Vec<Share> {
        self.0.keys().copied().collect()
    }

    pub fn front(&self, share: Share) -> Option<&T> {
        self.0.get(&share)?.front()
    }

    /// Takes these out of their lines.
    pub fn extract(&mut self, mut is_meant: impl FnMut(&T) -> bool) -> Vec<T> {
        let mut extracted = Vec::new();
        self.0.retain(|_, line| {
            let (meant, others): (VecDeque<_>, _) = line.drain(..).partition(&mut is_meant);
            extracted.extend(meant);
            *line = others;
            !line.is_empty()
        });
        extracted
    }

    pub fn pop(&mut self, share: Share) -> Option<T> {
        let line = self.0.get_mut(&share)?;
        let first = line.pop_front();
        if line.is_empty() {
            self.0.remove(&share);
        }
        first
    }
}

#[test]
fn neither_many_users_of_a_dead_rank_nor_one_user_of_many_fill_the_pool() {
    for hog in [|n| Share { rank: 1, uid: n }, |n| Share { rank: n as RankId, uid: 1 }] {
        let mut pool = Pool::new(10_000);
        for share in (1..=100).map(hog) {
            while pool.admits(share) {
                pool.take(share, 1);
            }
        }
        assert!((6_600..7_000).contains(&pool.used()), "{}", pool.used());
        assert!(pool.admits(Share { rank: 0, uid: 0 }) && pool.admits(hog(101)));
    }
}
