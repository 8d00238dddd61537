//! Who may have what in cache. A capability is a hash and a number: no inode is loaded to hold one.

use std::{collections::hash_map::Entry, sync::Arc, time::Duration};

use rankfs_namespace::{Mode, rows::SessionNo};
use rankfs_proto::{
    Instant, Resource, hash::HashMap, session::MAX_CAPABILITIES, time::SLOW_STORE_CACHE_LEASE,
};
use smallvec::SmallVec;

use super::{
    holders::{CacheId, Holder, Holders},
    reclaimed::Reclaimed,
    table::{SHARDS, Scrambled},
};

/// A few milliseconds' work. More would take the rank's time just when its clients are catching up. See journal 267.
const ENTER_PER_SWEEP: usize = 16 << 10;
/// Counts that changed under a cache are likely to change again.
const COOLING: Duration = Duration::from_secs(1);

struct Cache {
    session: SessionNo,
    holder: Holder,
}

struct Contention {
    until: Instant,
    /// Whose change was the last to be answered early, and whether the one before was its too. It then seems to work
    /// there alone, as a task does in its directory. It gives a capability back with each change, which costs no revoke.
    author: Option<SessionNo>,
    is_alone: bool,
}

pub struct Capabilities {
    holders: Arc<Holders>,
    /// Its resources are scrambled too.
    reclaimed: Reclaimed,
    caches: HashMap<CacheId, Cache>,
    last_cache: CacheId,
    /// Resources that a change is waiting for. They are not leased, so readers cannot starve it.
    contended: HashMap<Resource, Contention>,
    /// How many clients have yet to answer a revoke of each resource.
    revoking: HashMap<Resource, u32>,
    next_sweep: usize,
    sweeps_due: usize,
}

impl Capabilities {
    pub fn new(seed: u64) -> Capabilities {
        Capabilities {
            holders: Arc::new(Holders::new(seed)),
            reclaimed: Reclaimed::default(),
            caches: HashMap::default(),
            last_cache: 0,
            contended: HashMap::default(),
            revoking: HashMap::default(),
            next_sweep: 0,
            sweeps_due: 0,
        }
    }

    pub fn open_cache(&mut self, session: SessionNo) -> CacheId {
        loop {
            self.last_cache = self.last_cache.wrapping_add(1);
            if let Entry::Vacant(free) = self.caches.entry(self.last_cache) {
                free.insert(Cache { session, holder: Holder::new(self.last_cache) });
                return self.last_cache;
            }
        }
    }

    pub fn close_cache(&mut self, cache: CacheId) {
        if self.caches.remove(&cache).is_some_and(|cache| cache.holder.held() > 0) {
            self.sweeps_due = SHARDS;
        }
    }

    pub fn held_by(&self, cache: CacheId) -> usize {
        self.holder(cache).map_or(0, Holder::held)
    }

    pub fn holders(&self) -> &Arc<Holders> {
        &self.holders
    }

    pub fn holder(&self, cache: CacheId) -> Option<&Holder> {
        self.caches.get(&cache).map(|cache| &cache.holder)
    }

    /// False if the cache is at its bound.
    pub fn add(&mut self, id: CacheId, resources: &[Resource]) -> bool {
        resources.iter().all(|&resource| self.enter(id, self.holders.scramble(resource)))
    }

    fn enter(&self, id: CacheId, scrambled: Scrambled) -> bool {
        self.holder(id).is_some_and(|holder| self.holders.enter(holder, scrambled))
    }

    /// Like `add`, for a session that is back.
    pub fn reclaim(&mut self, id: CacheId, resources: &[Resource]) -> bool {
        match self.caches.get_mut(&id) {
            Some(cache) if cache.holder.held() + resources.len() <= MAX_CAPABILITIES => {
                let scrambled = resources.iter().map(|&resource| self.holders.scramble(resource));
                let left_over = self.reclaimed.add(id, scrambled);
                cache.holder.gain(resources.len() - left_over.len());
                left_over.into_iter().all(|resource| self.enter(id, resource))
            }
            // Those that it holds already may leave room after all.
            _ => self.add(id, resources),
        }
    }

    /// For the few resources that come with a change.
    pub fn release(&mut self, id: CacheId, resources: &[Resource]) {
        let Some(cache) = self.caches.get_mut(&id) else { return };
        for &resource in resources {
            cache
                .holder
                .lose(self.reclaimed.extract(self.holders.scramble(resource), |holder| holder == id).count());
        }
        self.release_in_bulk(id, resources);
    }

    /// Leaves those that are still among the reclaimed, since to find each would take a search. At worst such
    /// a one is revoked needlessly.
    pub fn release_in_bulk(&mut self, id: CacheId, resources: &[Resource]) {
        if let Some(holder) = self.holder(id) {
            self.holders.release(holder, resources);
        }
    }

    /// Takes a resource away from all who hold it, and names them.
    pub fn take(&mut self, resource: Resource) -> SmallVec<[SessionNo; 4]> {
        let resource = self.holders.scramble(resource);
        let mut holders = self.holders.take(resource);
        holders.extend(self.reclaimed.extract(resource, |_| true));
        holders.sort_unstable();
        let sessions = holders.into_iter().filter_map(|id| {
            let cache = self.caches.get_mut(&id)?;
            cache.holder.lose_one(resource);
            Some(cache.session)
        });
        let mut sessions: SmallVec<_> = sessions.collect();
        sessions.dedup();
        sessions
    }

    pub fn is_contended(&self, resource: Resource, reader: SessionNo, now: Instant) -> bool {
        let bars = |it: &Contention| now < it.until && !(it.is_alone && it.author == Some(reader));
        self.contended.get(&resource).is_some_and(bars) || self.is_revoking(resource)
    }

    /// When it will be contended for no reader. None if that depends on a revoke.
    pub fn uncontended_from(&self, resource: Resource) -> Option<Instant> {
        (!self.is_revoking(resource)).then(|| self.contended.get(&resource).map_or(Instant(0), |it| it.until))
    }

    /// Lasts until the change is made, or for as long as a revoke can take.
    pub fn contend(&mut self, resource: Resource, now: Instant) {
        let until = now + SLOW_STORE_CACHE_LEASE + 2 * COOLING;
        self.contended.insert(resource, Contention { until, author: None, is_alone: false });
    }

    pub fn changed(&mut self, resource: Resource, mode: Mode, early_for: Option<SessionNo>, now: Instant) {
        match self.contended.get_mut(&resource) {
            Some(contention) if mode == Mode::Adjusting => {
                contention.until = now + COOLING;
                if early_for.is_some() {
                    (contention.is_alone, contention.author) = (contention.author == early_for, early_for);
                }
            }
            Some(_) => _ = self.contended.remove(&resource),
            None => {}
        }
    }

    pub fn is_revoking(&self, resource: Resource) -> bool {
        self.revoking.contains_key(&resource)
    }

    pub fn revoke_sent(&mut self, resource: Resource) {
        *self.revoking.entry(resource).or_default() += 1;
    }

    /// True if that was the last one.
    pub fn revoke_answered(&mut self, resource: Resource) -> bool {
        let Entry::Occupied(mut waiting) = self.revoking.entry(resource) else { return true };
        *waiting.get_mut() -= 1;
        *waiting.get() == 0 && waiting.remove() == 0
    }

    fn enter_some_reclaimed(&mut self) {
        let mut entered = 0;
        while entered < ENTER_PER_SWEEP
            && let Some(bucket) = self.reclaimed.pop_bucket()
        {
            entered += bucket.len();
            for (resource, id) in bucket {
                self.caches.entry(id).and_modify(|cache| cache.holder.lose(1));
                self.enter(id, resource);
            }
        }
    }

    /// Forgets old contention, enters some of what was reclaimed, and clears the next shard of closed caches.
    pub fn sweep(&mut self, now: Instant) {
        self.contended.retain(|_, contention| now < contention.until);
        self.enter_some_reclaimed();
        if self.sweeps_due == 0 {
            return;
        }
        (self.sweeps_due, self.next_sweep) = (self.sweeps_due - 1, (self.next_sweep + 1) % SHARDS);
        self.holders.sweep(self.next_sweep, |id| self.caches.contains_key(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::coherence::reclaimed::MAX_BUCKET;

    #[test]
    fn what_is_reclaimed_counts_before_and_after_it_is_entered_in_the_table() {
        for swept in [false, true] {
            let mut table = Capabilities::new(7);
            let [a, b, gone] = [1, 2, 3].map(|session| table.open_cache(session));
            let [shared, released, kept] = [Resource(1), Resource(2), Resource(u64::MAX)];
            table.add(a, &[shared, released]);
            for cache in [a, b, gone] {
                assert!(table.reclaim(cache, &[shared, released, kept]));
            }
            table.close_cache(gone);
            if swept {
                table.sweep(Instant(0));
            }
            table.release(a, &[released]);
            assert_eq!(table.take(shared)[..], [1, 2]);
            assert_eq!(table.take(released)[..], [2]);
            assert_eq!(
                (table.take(shared).len(), [a, b, gone].map(|cache| table.held_by(cache))),
                (0, [1, 1, 0])
            );
        }
    }

    #[test]
    fn counts_that_keep_changing_are_leased_only_to_one_who_changes_them_alone() {
        let (mut table, counts, now) = (Capabilities::new(7), Resource(1), Instant(0));
        table.contend(counts, now);
        for (author, may_lease) in [(1, [false, false]), (1, [true, false]), (2, [false, false])] {
            table.changed(counts, Mode::Adjusting, Some(author), now);
            assert_eq!([1, 2].map(|reader| !table.is_contended(counts, reader, now)), may_lease);
        }
    }

    #[test]
    fn a_resource_that_is_reclaimed_over_and_over_makes_no_long_bucket() {
        let mut table = Capabilities::new(7);
        let cache = table.open_cache(1);
        assert!(table.reclaim(cache, &vec![Resource(5); 500_000]));
        assert_eq!(table.held_by(cache), MAX_BUCKET + 1);
    }
}
