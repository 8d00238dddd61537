//! What one rank has leased to us. Each session has a table of its own, so a revoke, a lease, a rejoin
//! or a release concerns exactly one rank, even if two have leased the same resource.

mod atimes;
mod clearance;
mod directories;
mod invalidations;
mod learn;
mod losses;
mod own_names;
mod receipts;
mod touched;
mod values;

use indexmap::IndexMap;
use rankfs_proto::{Attr, Core, Entry, Handle, Ino, Instant, RankId, Resource, probe::Breach};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};
use smallvec::SmallVec;

pub use self::receipts::Receipt;
use self::{directories::Directories, invalidations::Invalidations, values::Cached};
pub(super) use self::{
    invalidations::Stamp,
    losses::Watcher,
    receipts::Issuer,
    values::{Extras, Listing},
};

/// Eviction frees this fraction of the cache at once, so that releases come in batches.
pub(super) const BATCHES: usize = 16;
/// With no cache, the capabilities that ranks give anyway are still given back in batches.
const BOUND_WITHOUT_CACHE: usize = 4096;

/// The capabilities that a change touches. None of them is cached afresh until it is answered.
#[derive(Default)]
pub(super) struct Touched {
    pub released: SmallVec<[Resource; 6]>,
    pub kept: SmallVec<[Resource; 2]>,
}

impl Touched {
    fn all(&self) -> impl Iterator<Item = Resource> {
        self.released.iter().chain(&self.kept).copied()
    }
}

/// The most that all tables together may weigh.
pub(super) fn bound(cache_entries: usize) -> usize {
    if cache_entries == 0 { BOUND_WITHOUT_CACHE } else { cache_entries }
}

struct Slot {
    value: Cached,
    /// It has been used since the hand last passed.
    used: bool,
}

pub(super) struct Table {
    rank: RankId,
    /// That of the whole cache.
    capacity: usize,
    slots: IndexMap<Resource, Slot, FxBuildHasher>,
    weight: usize,
    /// Where eviction goes on, by the clock algorithm.
    hand: usize,
    lease_end: Instant,
    invalidations: Invalidations,
    directories: Directories,
    /// Whatever takes anything out of a slot must note that here.
    losses: losses::Losses,
    /// By directory, lately.
    idle_names_revoked: FxHashMap<Ino, usize>,
    /// Those of which anything has lately been revoked, by the run of numbers that they are in.
    inodes_revoked: FxHashMap<clearance::Run, FxHashSet<Ino>>,
}

impl Table {
    pub fn new(rank: RankId, capacity: usize) -> Table {
        Table {
            rank,
            capacity,
            slots: IndexMap::default(),
            weight: 0,
            hand: 0,
            lease_end: Instant(0),
            invalidations: Invalidations::default(),
            directories: Directories::default(),
            losses: losses::Losses::default(),
            idle_names_revoked: FxHashMap::default(),
            inodes_revoked: FxHashMap::default(),
        }
    }

    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn capabilities(&self) -> usize {
        self.slots.len()
    }

    /// Numbers a request as it is sent. What its answer may be cached for depends on it.
    pub fn stamp(&mut self) -> Stamp {
        self.invalidations.stamp()
    }

    /// When the lease ends, or ended. Nothing may be read from the table after that, but what it holds is good
    /// again at the next renewal, since every revoke arrives first.
    pub fn lease_end(&self) -> Instant {
        self.lease_end
    }

    pub fn has_lease(&self, now: Instant) -> bool {
        now < self.lease_end || Breach::EndlessCacheLease.planted()
    }

    pub fn renew(&mut self, until: Instant) {
        self.lease_end = self.lease_end.max(until);
        self.losses.issuer.iter().for_each(|issuer| issuer.note_lease(self.lease_end));
    }

    /// Called every few seconds, so that only revokes which come close together look like a clearance.
    pub fn forget_revokes(&mut self) {
        self.idle_names_revoked.clear();
        self.inodes_revoked.clear();
    }

    /// No resources means all. With `answers_due`, one that was worked out before the revoke may yet come.
    /// Returns other resources that it has chosen to drop too.
    pub fn revoke(&mut self, resources: &[Resource], answers_due: bool) -> Vec<Resource> {
        let mut released = Vec::new();
        if resources.is_empty() {
            self.slots.clear();
            self.losses.note_any();
            self.weight = 0;
            self.invalidations.invalidate_all();
        }
        for &resource in resources {
            released.append(&mut self.make_way(resource));
            self.forget(resource, answers_due);
        }
        released
    }

    pub fn forget(&mut self, resource: Resource, answers_due: bool) {
        self.remove(resource);
        if answers_due {
            self.invalidations.invalidate(resource);
        }
    }

    /// Nothing is cached from the answers to requests that have been sent so far.
    pub fn distrust_answers_due(&mut self) {
        self.invalidations.invalidate_all();
    }

    /// The capabilities to claim on a new connection.
    pub fn reclaim(&mut self) -> Vec<Resource> {
        let before = self.slots.len();
        self.slots.retain(|_, slot| !matches!(slot.value, Cached::Unused));
        self.weight -= before - self.slots.len();
        self.slots.keys().copied().collect()
    }

    /// Drops at least this much weight if it can, sparing what was used lately.
    pub fn evict(&mut self, weight: usize) -> Vec<Resource> {
        let goal = self.weight.saturating_sub(weight);
        let mut evicted = Vec::new();
        while self.weight > goal {
            self.hand = (self.hand + 1) % self.slots.len();
            if !std::mem::take(&mut self.slots[self.hand].used)
                && let Some((resource, slot)) = self.slots.swap_remove_index(self.hand)
            {
                self.weight -= slot.value.weight();
                self.losses.note(resource);
                evicted.push(resource);
            }
        }
        self.invalidations.invalidate_all();
        evicted
    }

    fn remove(&mut self, resource: Resource) -> bool {
        self.losses.note(resource);
        self.slots.swap_remove(&resource).inspect(|slot| self.weight -= slot.value.weight()).is_some()
    }

    fn get(&mut self, resource: Resource) -> Option<&Cached> {
        let slot = self.slots.get_mut(&resource)?;
        slot.used = true;
        self.losses.issuer.iter_mut().for_each(|issuer| issuer.note_use(resource));
        Some(&slot.value)
    }
}

/// Look-ups. The caller has checked the lease.
impl Table {
    /// `Some(None)`: the name is known to be absent.
    pub fn entry(&mut self, dir: Ino, name: &[u8]) -> Option<Option<Entry>> {
        match self.get(Resource::name(dir, name)) {
            Some(Cached::Name { dir: of, name: known, entry }) if *of == dir && **known == *name => {
                Some(*entry)
            }
            _ => self.never_made(dir, name).then_some(None).or_else(|| self.listing(dir, false)?.find(name)),
        }
    }

    pub fn core(&mut self, ino: Ino) -> Option<Core> {
        self.core_and_extras(ino).map(|(core, _)| core).or_else(|| Some(self.covered(ino)?.0))
    }

    pub fn core_and_extras(&mut self, ino: Ino) -> Option<(Core, Option<&Extras>)> {
        match self.get(Resource::core(ino))? {
            Cached::Core { ino: of, core, extras } if *of == ino => Some((core.clone(), extras.as_deref())),
            _ => None,
        }
    }

    pub fn attr(&mut self, ino: Ino) -> Option<Attr> {
        let counts = match self.get(Resource::counts(ino)) {
            Some(Cached::Counts { ino: of, counts: Some(counts), .. }) if *of == ino => *counts,
            _ => self.covered(ino)?.1?,
        };
        Some(Attr { handle: Handle { ino, rank: self.rank }, core: self.core(ino)?, counts })
    }

    /// For a look-up, any listing will do. To list the directory, it must be `intact`.
    pub fn listing(&mut self, dir: Ino, intact: bool) -> Option<&Listing> {
        let will_do = |listing: &Listing| !intact || listing.is_intact();
        if self.whole(dir).is_some_and(|whole| will_do(&whole.listing)) {
            return self.whole(dir).map(|whole| &whole.listing);
        }
        match self.get(Resource::counts(dir))? {
            Cached::Counts { ino, listing, .. } if *ino == dir => listing.as_deref().filter(|it| will_do(it)),
            _ => None,
        }
    }
}
