//! Hash tables for a server, whose keys a client may choose.
//!
//! Whoever knows a table's hash can send keys that all share a bucket, and each insertion then costs as much as all
//! those before it. So the hash has a secret seed, drawn once for each process.

use std::{
    cell::Cell,
    collections,
    hash::{BuildHasher, RandomState},
    sync::LazyLock,
};

use foldhash::{SharedSeed, quality::FoldHasher};

pub type HashMap<K, V> = collections::HashMap<K, V, Seeded>;
pub type HashSet<K> = collections::HashSet<K, Seeded>;

struct Seeds(u64, SharedSeed);

static SECRET: LazyLock<Seeds> = LazyLock::new(|| {
    let [own, shared] = [0, 1].map(|which| RandomState::new().hash_one(which));
    Seeds(own, SharedSeed::from_u64(shared))
});
static FIXED: Seeds = Seeds(0, SharedSeed::from_u64(0));

thread_local! {
    static IS_FIXED: Cell<bool> = const { Cell::new(false) };
}

/// For the simulator, whose runs must repeat: the tables that this thread makes from now on have a known seed.
pub fn fix_seed() {
    IS_FIXED.set(true);
}

#[derive(Clone, Copy)]
pub struct Seeded(&'static Seeds);

impl Default for Seeded {
    fn default() -> Seeded {
        Seeded(if IS_FIXED.get() { &FIXED } else { &SECRET })
    }
}

impl BuildHasher for Seeded {
    type Hasher = FoldHasher<'static>;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        FoldHasher::with_seed(self.0.0, &self.0.1)
    }
}

#[test]
fn keys_that_share_a_bucket_under_the_known_seed_are_spread_by_the_secret_one() {
    let (known, secret) = (Seeded(&FIXED), Seeded::default());
    let keys = (0_u64..).filter(|key| known.hash_one(key) % 1024 == 0).take(256);
    let buckets: HashSet<_> = keys.map(|key| secret.hash_one(key) % 1024).collect();
    assert!(buckets.len() > 128, "256 keys share {} buckets", buckets.len());
}
