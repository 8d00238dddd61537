//! Which capabilities the kernel relies on too.

use rankfs_proto::{Ino, Instant, Topic};
use rustc_hash::FxHashMap;

use super::{Cached, Table};

#[derive(Default)]
pub struct Loans(FxHashMap<Topic, Lent>);

#[derive(Default)]
struct Lent {
    times: u32,
    recalled: bool,
}

impl Loans {
    pub fn topics(&self) -> impl Iterator<Item = &Topic> {
        self.0.keys()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn include(&self, topic: Topic) -> bool {
        self.0.contains_key(&topic)
    }

    /// No topics means all.
    pub fn recall(&mut self, topics: &[Topic]) {
        for (topic, lent) in &mut self.0 {
            lent.recalled |= topics.is_empty() || topics.contains(topic);
        }
    }

    pub fn any_recalled(&self) -> bool {
        self.0.values().any(|lent| lent.recalled)
    }

    pub fn repay(&mut self, topics: [Topic; 2]) {
        for topic in topics {
            self.0.entry(topic).and_modify(|lent| lent.times -= 1);
        }
        self.0.retain(|_, lent| lent.times > 0);
    }
}

impl Table {
    /// The kernel checks no permission for a name that it has, so everyone must be allowed to search.
    pub fn lend(&mut self, dir: Ino, name: &[u8], child: Ino, until: Instant) -> Option<[Topic; 2]> {
        let topics = [Topic::name(dir, name), Topic::core(dir)];
        let lendable = self.lease_end? > until
            && self.core(dir)?.mode & 0o111 == 0o111
            && matches!(self.get(topics[0])?, Cached::Name { .. })
            && self.entry(dir, name)??.handle.ino == child;
        lendable.then(|| {
            topics.iter().for_each(|&topic| self.loans.0.entry(topic).or_default().times += 1);
            topics
        })
    }
}
