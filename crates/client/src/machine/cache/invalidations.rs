//! Which answers are too old to cache.
//!
//! A rank may hold an answer back after working it out, so one can arrive after its capability has been
//! given up or revoked. The rule: an answer is cached only if its request was sent after the last time
//! that we let go of the resource.

use rankfs_proto::Resource;
use rustc_hash::FxHashMap;

/// Numbers a session's requests in the order of sending, from 1.
pub type Stamp = u64;

/// After this many invalidations they are replaced by one for everything, which costs a few cache misses.
const MAX_INVALIDATIONS: usize = 256;

#[derive(Default)]
struct Invalidation {
    /// How many unanswered changes have released the resource.
    changes: u32,
    /// Requests up to this one get no capability for it.
    through: Stamp,
}

#[derive(Default)]
pub(super) struct Invalidations {
    latest: Stamp,
    /// Requests up to this one get no capability at all.
    all_through: Stamp,
    resources: FxHashMap<Resource, Invalidation>,
    added_since_sweep: usize,
}

impl Invalidations {
    pub fn stamp(&mut self) -> Stamp {
        self.latest += 1;
        self.latest
    }

    pub fn allows(&self, resource: Resource, stamp: Stamp) -> bool {
        stamp > self.all_through
            && self.resources.get(&resource).is_none_or(|entry| entry.changes == 0 && stamp > entry.through)
    }

    /// No answer to a request that has been sent so far may be cached for this resource.
    pub fn invalidate(&mut self, resource: Resource) {
        self.resources.entry(resource).or_default().through = self.latest;
        self.added_since_sweep += 1;
        if self.added_since_sweep > MAX_INVALIDATIONS.max(self.resources.len() / 2) {
            self.invalidate_all();
        }
    }

    pub fn invalidate_all(&mut self) {
        self.all_through = self.latest;
        self.resources.retain(|_, entry| entry.changes > 0);
        self.added_since_sweep = 0;
    }

    /// No answer at all may be cached for the resource, until `change_answered`.
    pub fn change_sent(&mut self, resource: Resource) {
        self.resources.entry(resource).or_default().changes += 1;
    }

    /// The change's own reply may now be cached. Then `invalidate` must follow, for requests that overlapped it.
    pub fn change_answered(&mut self, resource: Resource) {
        if let Some(entry) = self.resources.get_mut(&resource) {
            entry.changes -= 1;
        }
    }
}
