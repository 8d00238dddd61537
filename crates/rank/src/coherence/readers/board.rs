//! The rows that a rank has posted for its readers.
//!
//! A posted row is durable, is the rank's current one, and is locked by no change. The rank withdraws it before any of
//! that ends. Only the rank posts and withdraws.

use std::sync::{
    Arc,
    atomic::{
        AtomicU64, AtomicUsize,
        Ordering::{Relaxed, SeqCst},
    },
};

use rankfs_database::Value;
use rankfs_namespace::{queries::ReadyPages, rows::Key};
use rankfs_proto::{Ino, Instant, Resource, ops::WholeDirectory};

use super::grants::OwedGrants;
use crate::coherence::{
    holders::Holders,
    looks::ReadersLooks,
    table::{Padded, SHARDS, Table, shard_of},
};

/// About half a million rows in all. A shard that has more starts again from none.
const SHARD_BYTES: usize = 384 << 10;
const COUNTERS: usize = 16;

pub struct Board {
    pub holders: Arc<Holders>,
    /// Of sealed directories. They never change, so they are never withdrawn.
    pub pages: Arc<ReadyPages>,
    pub owed: Padded<OwedGrants>,
    pub looks: ReadersLooks,
    /// The latest that `open_until` has been. Only the rank uses it.
    ever_open_until: Padded<AtomicU64>,
    /// Readers may answer queries that have arrived before this time.
    open_until: Padded<AtomicU64>,
    /// How many resources have something posted.
    posted: Padded<AtomicUsize>,
    posts: Table<Post>,
    /// These two are by shard.
    bytes: Box<[AtomicUsize]>,
    withdrawals: Box<[AtomicU64]>,
    answered: [Padded<AtomicU64>; COUNTERS],
}

/// All that is posted under one resource.
struct Post {
    first: Item,
    more: Vec<Item>,
    /// Before this it is contended, and is answered with no capability.
    leasable_from: Instant,
}

#[derive(Clone)]
pub enum Item {
    /// None for one that is absent.
    Row(Key, Option<Value>),
    /// The sorted [fingerprints](fingerprint) of all a directory's names. Any other name is absent.
    Names(Ino, Box<[u32]>),
    Whole(Ino, Arc<WholeDirectory>),
}

impl Item {
    /// Whatever changes the item claims this.
    pub fn resource(&self) -> Resource {
        match self {
            Item::Row(key, _) => key.resource(),
            Item::Names(dir, _) => Resource::counts(*dir),
            Item::Whole(dir, _) => Resource::directory(*dir),
        }
    }

    fn bytes(&self) -> usize {
        let beyond = match self {
            Item::Row(key, value) => {
                key.name().len() + value.as_ref().filter(|it| it.spilled()).map_or(0, Value::len)
            }
            Item::Names(_, names) => size_of_val(&**names),
            Item::Whole(_, whole) => {
                let names = whole.entries.iter().map(|entry| size_of_val(entry) + entry.0.len());
                names.chain(whole.files.iter().map(|file| size_of_val(file) + file.core.acls.bytes())).sum()
            }
        };
        size_of::<Post>() + beyond
    }
}

impl Post {
    fn items(&self) -> impl Iterator<Item = &Item> {
        std::iter::once(&self.first).chain(&self.more)
    }
}

pub fn fingerprint(name: Resource) -> u32 {
    name.0 as u32
}

/// Shows later whether a row that was read is still posted.
#[derive(Clone, Copy)]
pub struct Sighting {
    resource: Resource,
    shard: usize,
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
        let (pages, owed, looks, ever_open_until, open_until, posted, posts, answered) = Default::default();
        let bytes = (0..SHARDS).map(|_| <_>::default()).collect();
        let withdrawals = (0..SHARDS).map(|_| <_>::default()).collect();
        Board {
            holders,
            pages,
            owed,
            looks,
            ever_open_until,
            open_until,
            posted,
            posts,
            bytes,
            withdrawals,
            answered,
        }
    }

    pub fn is_open_at(&self, now: Instant) -> bool {
        now.0 < self.open_until.0.load(SeqCst)
    }

    pub fn open_until(&self, end: Instant) {
        // Every reader has this line in its cache, and most turns leave the time as it is.
        if self.open_until.0.load(Relaxed) != end.0 {
            self.ever_open_until.0.fetch_max(end.0, Relaxed);
            self.open_until.0.store(end.0, SeqCst);
        }
    }

    /// The turn's time will not do for this: readers have gone on answering since it was taken.
    fn note_withdrawn(&self, post: &Post) {
        self.looks.note(post.first.resource(), Instant(self.ever_open_until.0.load(Relaxed)));
    }

    /// For a resource that is about to be read and leased, or withdrawn and revoked.
    pub fn prefetch(&self, resource: Resource) {
        self.posts.prefetch(self.holders.scramble(resource));
        self.holders.prefetch(resource);
    }

    fn look<T>(&self, resource: Resource, look: impl FnMut(&Item) -> Option<T>) -> Option<(T, Sighting)> {
        let key = self.holders.scramble(resource);
        let shard = shard_of(key);
        let posts = self.posts.read(shard);
        let post = posts.get(key)?;
        let (withdrawals, leasable_from) = (self.withdrawals[shard].load(SeqCst), post.leasable_from);
        Some((post.items().find_map(look)?, Sighting { resource, shard, leasable_from, withdrawals }))
    }

    /// None if the board cannot tell. The resource is the key's.
    pub fn row(&self, key: &Key, resource: Resource) -> Option<(Option<Value>, Sighting)> {
        let value = |item: &Item| match item {
            Item::Row(posted, value) if posted == key => Some(value.as_deref().map(Value::from_slice)),
            _ => None,
        };
        self.look(resource, value).or_else(|| match *key {
            Key::Entry(dir, _) => {
                self.names(dir, |names| names.binary_search(&fingerprint(resource)).err().map(|_| None))
            }
            _ => None,
        })
    }

    pub fn names<T>(&self, dir: Ino, look: impl Fn(&[u32]) -> Option<T>) -> Option<(T, Sighting)> {
        self.look(Resource::counts(dir), |item| match item {
            Item::Names(of, names) if *of == dir => look(names),
            _ => None,
        })
    }

    pub fn whole(&self, dir: Ino) -> Option<(Arc<WholeDirectory>, Sighting)> {
        self.look(Resource::directory(dir), |item| match item {
            Item::Whole(of, whole) if *of == dir => Some(whole.clone()),
            _ => None,
        })
    }

    /// It may say no because of another row.
    pub fn still_holds(&self, sighting: Sighting) -> bool {
        self.withdrawals[sighting.shard].load(SeqCst) == sighting.withdrawals
    }

    /// For an item that is not posted yet.
    pub fn post(&self, item: Item, leasable_from: Instant) {
        let key = self.holders.scramble(item.resource());
        let shard = shard_of(key);
        if self.bytes[shard].load(Relaxed) >= SHARD_BYTES {
            self.clear_shard(shard);
        }
        self.bytes[shard].fetch_add(item.bytes(), Relaxed);
        self.posts.write(shard, |posts| match posts.get_mut(key) {
            Some(post) => {
                post.more.reserve_exact(1);
                post.more.push(item);
            }
            None => {
                posts.get_or_insert_with(key, || Post { first: item, more: Vec::new(), leasable_from });
                self.posted.0.fetch_add(1, Relaxed);
            }
        });
    }

    pub fn withdraw(&self, resource: Resource) {
        if self.len() == 0 {
            return;
        }
        let key = self.holders.scramble(resource);
        let shard = shard_of(key);
        if self.posts.read(shard).get(key).is_none() {
            return;
        }
        let post = self.posts.write(shard, |posts| {
            self.withdrawals[shard].fetch_add(1, SeqCst);
            posts.remove(key)
        });
        post.iter().for_each(|post| self.note_withdrawn(post));
        self.bytes[shard].fetch_sub(post.iter().flat_map(Post::items).map(Item::bytes).sum(), Relaxed);
        self.posted.0.fetch_sub(1, Relaxed);
    }

    pub fn clear(&self) {
        (0..SHARDS).for_each(|shard| self.clear_shard(shard));
    }

    fn clear_shard(&self, shard: usize) {
        let posts = self.posts.write(shard, |posts| {
            self.withdrawals[shard].fetch_add(1, SeqCst);
            std::mem::take(posts)
        });
        posts.values().for_each(|post| self.note_withdrawn(post));
        self.bytes[shard].store(0, Relaxed);
        self.posted.0.fetch_sub(posts.len(), Relaxed);
    }

    pub fn len(&self) -> usize {
        self.posted.0.load(Relaxed)
    }

    pub fn items(&self) -> impl Iterator<Item = Item> {
        (0..SHARDS)
            .flat_map(|shard| Vec::from_iter(self.posts.read(shard).values().flat_map(Post::items).cloned()))
    }

    /// Readers that give different numbers seldom share a counter.
    pub fn count_answer(&self, reader: u32) {
        self.answered[reader as usize % COUNTERS].0.fetch_add(1, Relaxed);
    }

    pub fn take_answered(&self) -> u64 {
        self.answered.iter().map(|count| count.0.swap(0, Relaxed)).sum()
    }
}
