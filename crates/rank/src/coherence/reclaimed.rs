//! Capabilities that clients have brought back, and that are not in the table yet.
//!
//! Entering millions of them in order of arrival is one cache miss after another, and every client in the
//! queue would wait for that. So they are only dealt into buckets, which are short enough to search.

use rankfs_proto::Topic;

use super::CacheId;

/// Few enough that the end of each stays in the processor's cache.
const BUCKETS: usize = 8 << 10;

#[derive(Default)]
pub struct Reclaimed {
    /// Either none, or all.
    buckets: Vec<Vec<(Topic, CacheId)>>,
    /// Those from here on are empty.
    end: usize,
}

fn bucket_of(topic: Topic) -> usize {
    (topic.0 >> 32) as usize % BUCKETS
}

impl Reclaimed {
    pub fn add(&mut self, cache: CacheId, topics: &[Topic]) {
        self.buckets.resize_with(BUCKETS, Vec::new);
        self.end = BUCKETS;
        topics.iter().for_each(|&topic| self.buckets[bucket_of(topic)].push((topic, cache)));
    }

    /// Takes out the topic, for those of its holders that are `wanted`.
    pub fn extract(
        &mut self,
        topic: Topic,
        wanted: impl Fn(CacheId) -> bool,
    ) -> impl Iterator<Item = CacheId> {
        let bucket = self.buckets.get_mut(bucket_of(topic));
        let found = bucket.map(|bucket| bucket.extract_if(.., move |it| it.0 == topic && wanted(it.1)));
        found.into_iter().flatten().map(|(_, cache)| cache)
    }

    pub fn pop_bucket(&mut self) -> Option<Vec<(Topic, CacheId)>> {
        let Some(last) = self.end.checked_sub(1) else {
            self.buckets = Vec::new();
            return None;
        };
        self.end = last;
        Some(std::mem::take(&mut self.buckets[last]))
    }
}
