//! Which answers are too old to cache.
//!
//! A rank may hold an answer back after working it out, so one can arrive after its capability has been
//! given up or revoked. The rule: an answer is cached only if its request was sent after the last time
//! that we let go of the topic.

use rankfs_proto::Topic;
use rustc_hash::FxHashMap;

/// Numbers a session's requests in the order of sending, from 1.
pub type Stamp = u64;

/// After this many bars they are replaced by one for everything, which costs a few cache misses.
const MAX_BARS: usize = 256;

#[derive(Default)]
struct Bar {
    /// How many unanswered changes have released the topic.
    changes: u32,
    /// Requests up to this one get no capability for it.
    through: Stamp,
}

#[derive(Default)]
pub(super) struct Bars {
    latest: Stamp,
    /// Requests up to this one get no capability at all.
    all_through: Stamp,
    topics: FxHashMap<Topic, Bar>,
    barred_since_sweep: usize,
}

impl Bars {
    pub fn stamp(&mut self) -> Stamp {
        self.latest += 1;
        self.latest
    }

    pub fn allows(&self, topic: Topic, stamp: Stamp) -> bool {
        stamp > self.all_through
            && self.topics.get(&topic).is_none_or(|bar| bar.changes == 0 && stamp > bar.through)
    }

    /// Bars the topic to every request that has been sent so far.
    pub fn bar(&mut self, topic: Topic) {
        self.topics.entry(topic).or_default().through = self.latest;
        self.barred_since_sweep += 1;
        if self.barred_since_sweep > MAX_BARS.max(self.topics.len() / 2) {
            self.bar_everything();
        }
    }

    pub fn bar_everything(&mut self) {
        self.all_through = self.latest;
        self.topics.retain(|_, bar| bar.changes > 0);
        self.barred_since_sweep = 0;
    }

    /// Bars the topic to all requests, until `change_answered`.
    pub fn change_sent(&mut self, topic: Topic) {
        self.topics.entry(topic).or_default().changes += 1;
    }

    /// The change's own reply may now be cached. Then `bar` must follow, for requests that overlapped it.
    pub fn change_answered(&mut self, topic: Topic) {
        if let Some(bar) = self.topics.get_mut(&topic) {
            bar.changes -= 1;
        }
    }
}
