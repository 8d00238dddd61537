//! Capabilities that clients have brought back, and that are not in the table yet.
//!
//! Entering millions of them in order of arrival is one cache miss after another, and every client in the
//! queue would wait for that. So they are only dealt into buckets, which are short enough to search.

use super::{holders::CacheId, table::Scrambled};

/// Few enough that the end of each stays in the processor's cache.
const BUCKETS: usize = 8 << 10;
/// Searching one takes about ten microseconds at most.
pub(super) const MAX_BUCKET: usize = 16 << 10;

#[derive(Default)]
pub struct Reclaimed {
    /// Either none, or all.
    buckets: Vec<Vec<(Scrambled, CacheId)>>,
    /// Those from here on are empty.
    end: usize,
}

fn bucket_of(resource: Scrambled) -> usize {
    (resource.get() >> 32) as usize % BUCKETS
}

impl Reclaimed {
    /// Returns those whose bucket is full.
    pub fn add(&mut self, cache: CacheId, resources: impl Iterator<Item = Scrambled>) -> Vec<Scrambled> {
        self.buckets.resize_with(BUCKETS, Vec::new);
        self.end = BUCKETS;
        let mut left_over = Vec::new();
        for resource in resources {
            match &mut self.buckets[bucket_of(resource)] {
                bucket if bucket.len() < MAX_BUCKET => bucket.push((resource, cache)),
                _ => left_over.push(resource),
            }
        }
        left_over
    }

    /// Takes out the resource, for those of its holders that are `wanted`.
    pub fn extract(
        &mut self,
        resource: Scrambled,
        wanted: impl Fn(CacheId) -> bool,
    ) -> impl Iterator<Item = CacheId> {
        let bucket = self.buckets.get_mut(bucket_of(resource));
        let found = bucket.map(|bucket| bucket.extract_if(.., move |it| it.0 == resource && wanted(it.1)));
        found.into_iter().flatten().map(|(_, cache)| cache)
    }

    pub fn pop_bucket(&mut self) -> Option<Vec<(Scrambled, CacheId)>> {
        let Some(last) = self.end.checked_sub(1) else {
            self.buckets = Vec::new();
            return None;
        };
        self.end = last;
        Some(std::mem::take(&mut self.buckets[last]))
    }
}
