//! The rows that a rank has posted for its readers.
//!
//! A posted row is durable, is the rank's current one, and is locked by no change. The rank withdraws it before any of
//! that ends. Only the rank writes here.

use std::sync::{
    Arc,
    atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
};

use parking_lot::RwLock;
use rankfs_database::Value;
use rankfs_namespace::rows::Key;
use rankfs_proto::{Ino, Instant, Resource, hash::HashMap};

use crate::coherence::holders::{Holders, SHARDS};

/// About half a million rows in all. A shard that has more starts again from none.
const SHARD_BYTES: usize = 384 << 10;
const COUNTERS: usize = 16;

pub struct Board {
    pub holders: Arc<Holders>,
    /// Readers may answer queries that have arrived before this time.
    open_until: AtomicU64,
    /// How many resources have something posted.
    posted: Padded<AtomicUsize>,
    shards: Box<[Padded<Shard>]>,
    answered: [Padded<AtomicU64>; COUNTERS],
}

/// On a cache line of its own.
#[derive(Default)]
#[repr(align(64))]
struct Padded<T>(T);

#[derive(Default)]
struct Shard {
    posts: RwLock<Posts>,
    withdrawals: AtomicU64,
}

#[derive(Default)]
struct Posts {
    by_resource: HashMap<Resource, Post>,
    bytes: usize,
}

#[derive(Clone)]
pub struct Post {
    pub key: Key,
    /// None for a name that is absent.
    pub value: Option<Value>,
    /// With a directory's counts: the sorted [fingerprints](fingerprint) of all its names. Any other name is absent.
    pub names: Option<Box<[u32]>>,
    /// Before this it is contended, and is answered with no capability.
    pub leasable_from: Instant,
}

impl Post {
    fn bytes(&self) -> usize {
        let spilled = self.value.as_ref().filter(|value| value.spilled()).map_or(0, |value| value.len());
        size_of::<Post>() + self.key.name().len() + spilled + self.names.as_deref().map_or(0, size_of_val)
    }
}

pub fn fingerprint(name: Resource) -> u32 {
    name.0 as u32
}

/// Shows later whether a row that was read is still posted.
#[derive(Clone, Copy)]
pub struct Sighting {
    resource: Resource,
    withdrawals: u64,
    leasable_from: Instant,
}

impl Sighting {
    pub fn bars_lease(&self, resource: Resource, now: Instant) -> bool {
        self.resource == resource && now < self.leasable_from
    }
}

impl Board {
    pub fn new(holders: Arc<Holders>) -> Board {
        let (open_until, posted, answered) = Default::default();
        Board {
            holders,
            open_until,
            posted,
            answered,
            shards: (0..SHARDS).map(|_| Padded::default()).collect(),
        }
    }

    fn shard_of(&self, resource: Resource) -> &Shard {
        &self.shards[self.holders.scramble(resource).0 as usize % SHARDS].0
    }

    pub fn is_open_at(&self, now: Instant) -> bool {
        now.0 < self.open_until.load(SeqCst)
    }

    pub fn open_until(&self, end: Instant) {
        // Every reader has this line in its cache, and most turns leave the time as it is.
        if self.open_until.load(Relaxed) != end.0 {
            self.open_until.store(end.0, SeqCst);
        }
    }

    pub fn look<T>(
        &self,
        resource: Resource,
        look: impl FnOnce(&Post) -> Option<T>,
    ) -> Option<(T, Sighting)> {
        let shard = self.shard_of(resource);
        let posts = shard.posts.read();
        let post = posts.by_resource.get(&resource)?;
        let (seen, leasable_from) = (look(post)?, post.leasable_from);
        Some((seen, Sighting { resource, leasable_from, withdrawals: shard.withdrawals.load(SeqCst) }))
    }

    /// None if the board cannot tell.
    pub fn row(&self, key: &Key) -> Option<(Option<Value>, Sighting)> {
        let resource = key.resource();
        self.look(resource, |post| (post.key == *key).then(|| post.value.clone())).or_else(|| match *key {
            Key::Entry(dir, _) => self.lacks_name(dir, resource).map(|sighting| (None, sighting)),
            _ => None,
        })
    }

    fn lacks_name(&self, dir: Ino, name: Resource) -> Option<Sighting> {
        let lacks = |post: &Post| {
            post.names
                .as_ref()
                .filter(|_| post.key == Key::Counts(dir))?
                .binary_search(&fingerprint(name))
                .err()
        };
        self.look(Resource::counts(dir), lacks).map(|(_, sighting)| sighting)
    }

    /// It may say no because of another row.
    pub fn still_holds(&self, sighting: Sighting) -> bool {
        self.shard_of(sighting.resource).withdrawals.load(SeqCst) == sighting.withdrawals
    }

    pub fn post(&self, resource: Resource, post: Post) {
        self.withdraw(resource);
        let shard = self.shard_of(resource);
        if shard.posts.read().bytes >= SHARD_BYTES {
            self.clear_shard(shard);
        }
        let mut posts = shard.posts.write();
        posts.bytes += post.bytes();
        posts.by_resource.insert(resource, post);
        self.posted.0.fetch_add(1, Relaxed);
    }

    pub fn withdraw(&self, resource: Resource) {
        if self.len() == 0 {
            return;
        }
        let shard = self.shard_of(resource);
        if !shard.posts.read().by_resource.contains_key(&resource) {
            return;
        }
        let mut posts = shard.posts.write();
        posts.bytes -= posts.by_resource.remove(&resource).map_or(0, |post| post.bytes());
        shard.withdrawals.fetch_add(1, SeqCst);
        self.posted.0.fetch_sub(1, Relaxed);
    }

    pub fn clear(&self) {
        self.shards.iter().for_each(|shard| self.clear_shard(&shard.0));
    }

    fn clear_shard(&self, shard: &Shard) {
        let mut posts = shard.posts.write();
        shard.withdrawals.fetch_add(1, SeqCst);
        self.posted.0.fetch_sub(std::mem::take(&mut *posts).by_resource.len(), Relaxed);
    }

    pub fn len(&self) -> usize {
        self.posted.0.load(Relaxed)
    }

    pub fn posts(&self) -> impl Iterator<Item = Post> {
        self.shards
            .iter()
            .flat_map(|shard| Vec::from_iter(shard.0.posts.read().by_resource.values().cloned()))
    }

    /// Readers that give different numbers seldom share a counter.
    pub fn count_answer(&self, reader: u32) {
        self.answered[reader as usize % COUNTERS].0.fetch_add(1, Relaxed);
    }

    pub fn take_answered(&self) -> u64 {
        self.answered.iter().map(|count| count.0.swap(0, Relaxed)).sum()
    }
}
