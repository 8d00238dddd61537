//! The holder's care of its packs: how much may be written, which to empty, and when to delete one.
//!
//! The data pool is too large to list. So before a job writes a pack, it leaves a **marker** of the same name in the
//! metadata pool, which stays until a stored manifest has the pack in its catalog. The search for leaked objects finds
//! the markers of jobs that failed or died, and through them their packs.
//!
//! Names must not wait for the data pool. While that takes no packs, tails stay in the tables and the rank is asked to
//! admit no more. A later compaction moves them out.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use rankfs_proto::{Instant, ids::Generation, machine::Job, mark};
use rankfs_store::{SharedStore, StoreError};

use super::{Database, Finished, space::CHECKPOINTS_OF_DATA_ROOM};
use crate::{
    Ledger, Packing, Tuning,
    failure::Fallible,
    objects::{Id, Object, Objects},
    pack::{Catalog, HeadLength, PackChanges, PackId, PackStore, Packer, PageCache, Terms},
    snapshot::Snapshots,
    work::Jobs,
};

const DELETIONS_AT_ONCE: usize = 8;
/// The pause before the data pool is trusted again doubles with each failure in a row, up to this many times.
const MAX_DOUBLINGS: u32 = 10;

/// Whether the journal can take more file contents.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ContentsRoom {
    Now,
    /// Once an append or a checkpoint has ended. More would delay others' changes, or a successor's replay.
    Soon,
    /// The data pool takes no packs, so they would fill the metadata pool.
    None,
}

pub struct Packs {
    pub store: PackStore,
    head_length: HeadLength,
    pub catalog: Catalog,
    pub cache: PageCache,
    outage: Option<Outage>,
    /// Since a pack was last written.
    failures: u32,
    doomed: BTreeSet<PackId>,
    deleting: usize,
    /// Packs of jobs that failed or died, and when each was first deleted. A write that was delayed, or that a
    /// frozen predecessor has yet to send, can still bring one back.
    strays: BTreeMap<PackId, Instant>,
    /// Since the catalog was last searched for packs to empty.
    pub has_changed: bool,
    /// The rank is about to retire. So it writes no pack.
    is_shedding: bool,
}

struct Outage {
    pack: PackId,
    error: StoreError,
    /// `NEVER` while a probe is running.
    probe_at: Instant,
}

impl Packs {
    /// `catalog` is that of the sealed manifest.
    pub fn new(
        packing: Packing,
        objects: &Objects,
        mut catalog: Catalog,
        snapshots: &Snapshots,
        tuning: &Tuning,
    ) -> Packs {
        let derive = || blake3::derive_key("rankfs 2027-01 the keys of packs", &packing.secret);
        let secret = *catalog.secret.get_or_insert_with(derive);
        let data = Objects { store: packing.data_pool, rank: objects.rank };
        let store = PackStore { data, secret, patience: tuning.data_pool_patience };
        Packs {
            cache: PageCache::new(store.clone(), tuning.clone()),
            store,
            head_length: packing.head_length,
            doomed: catalog
                .all()
                .filter(|&(pack, live)| live == 0 && !snapshots.has_pack(pack))
                .map(|(pack, _)| pack)
                .collect(),
            catalog,
            outage: None,
            failures: 0,
            deleting: 0,
            strays: BTreeMap::new(),
            has_changed: true,
            is_shedding: false,
        }
    }

    pub fn data_pool(&self) -> &SharedStore {
        &self.store.data.store
    }

    /// No stored manifest may point into it.
    pub fn doom(&mut self, pack: PackId) {
        self.doomed.insert(pack);
    }

    /// For a marker that no job and no manifest needs. Says whether the marker itself can go.
    pub fn settle_marker(&mut self, pack: PackId, now: Instant, tuning: &Tuning) -> bool {
        if self.catalog.has(pack) {
            return true;
        }
        mark!("database: the marker of a stray pack was found");
        let is_over = self.strays.get(&pack).is_some_and(|since| now - *since >= tuning.watch_strays_for);
        if is_over {
            self.strays.remove(&pack);
        } else {
            self.doom(pack);
        }
        is_over
    }

    pub fn deleted(&mut self, now: Instant, pack: PackId, result: Fallible<()>) -> Fallible<()> {
        self.deleting -= 1;
        result.inspect_err(|_| self.doom(pack))?;
        if self.catalog.has(pack) {
            mark!("database: a pack was deleted");
            self.catalog.forget(pack);
        } else {
            self.strays.entry(pack).or_insert(now);
        }
        Ok(())
    }

    /// A checkpoint or a compaction has failed for the data pool's sake.
    pub fn begin_outage(&mut self, now: Instant, pack: PackId, error: StoreError, tuning: &Tuning) {
        mark!("database: the data pool takes no packs");
        let probe_at = now + tuning.retry_after * (1 << self.failures.min(MAX_DOUBLINGS));
        self.failures += 1;
        self.outage.get_or_insert(Outage { pack, error, probe_at });
    }

    pub fn probed(&mut self, now: Instant, result: Fallible<()>, tuning: &Tuning) {
        self.outage = self.outage.take().filter(|_| result.is_err());
        self.outage.iter_mut().for_each(|outage| outage.probe_at = now + tuning.retry_after);
    }

    /// Whether a compaction may go on emptying this pack. A damaged one is left as it is, to be restored.
    pub fn may_empty(&self, pack: PackId) -> bool {
        self.may_write() && !self.cache.damaged.contains_key(&pack)
    }

    fn may_write(&self) -> bool {
        self.outage.is_none() && !self.is_shedding
    }

    pub fn trouble(&self) -> Option<String> {
        let damaged = self.cache.damaged.keys().next().map(|pack| {
            let name = self.store.name(*pack);
            format!("{name} is missing from the data pool, or damaged: `rankfs check` lists the files in it")
        });
        let outage = self.outage.as_ref();
        outage.map(|outage| format!("cannot write packs to the data pool: {}", outage.error)).or(damaged)
    }
}

impl<L: Ledger> Database<L> {
    /// The caller heeds this for changes that carry contents, as it heeds [`throttled`](Self::throttled) for all.
    /// There is less while `others_wait` for appends.
    pub fn room_for_contents(&self, others_wait: bool) -> ContentsRoom {
        let most_unsent =
            if others_wait { self.tuning.unsent_contents_bytes } else { self.tuning.unsent_bytes / 2 };
        if self.packs.outage.is_some() || self.would_fill_the_data_pool() {
            ContentsRoom::None
        } else if self.journal.unsent.bytes() >= most_unsent || self.owes_much() {
            ContentsRoom::Soon
        } else {
            ContentsRoom::Now
        }
    }

    /// For a rank that has no tail left and is about to retire, since its heir deletes only packs that have a marker. From
    /// now on it writes none. Call it until it says that all are gone, or are only snapshots'.
    pub fn shed_packs(&mut self) -> bool {
        if !self.compactions.is_idle() || self.checkpoints.writing.is_some() {
            return false;
        }
        let Packs { is_shedding, catalog, doomed, deleting, .. } = &mut self.packs;
        if !std::mem::replace(is_shedding, true) && self.garbage.has_suspicions {
            self.garbage.suspect_leak(self.last_poll);
        }
        self.compactions.must_merge_all |= catalog.live_bytes() > 0 && !self.compactions.awaits_a_merge;
        // Its heir finds those of snapshots in the stored manifest.
        let are_bequeathed =
            catalog.all().all(|(pack, _)| self.snapshots.stored.has_pack(pack) && self.publisher.is_idle());
        !self.garbage.has_suspicions && are_bequeathed && doomed.is_empty() && *deleting == 0
    }

    /// For the job with this id.
    pub(super) fn packer(&self, id: Id) -> Option<Packer> {
        let Packs { store, head_length, catalog, .. } = &self.packs;
        // The data pool's reserve is only for copying what is alive out of other packs.
        let min_packed_bytes =
            if self.would_fill_the_data_pool() { usize::MAX } else { self.tuning.min_packed_bytes };
        let tuning =
            Tuning { pack_bytes: catalog.pack_bytes(&self.tuning), min_packed_bytes, ..self.tuning.clone() };
        let new = || Packer::new(store.clone(), self.objects.clone(), id, *head_length, tuning);
        self.packs.may_write().then(new)
    }

    /// The packs that a compaction of all the layers should empty, if it is time for that.
    pub(super) fn packs_to_empty(&mut self) -> Arc<BTreeSet<PackId>> {
        let (room, is_urgent) = (self.room_for_repacking(), self.data_pool_is_short());
        let packs = &mut self.packs;
        if !packs.may_write() || room == 0 || !std::mem::take(&mut packs.has_changed) {
            return Arc::default();
        }
        let worthwhile = self.rows.tables.stored_bytes() / self.tuning.table_bytes_per_freed_byte;
        Arc::new(
            packs
                .catalog
                .victims(Terms { worthwhile, is_urgent, room }, &self.tuning, |pack| packs.may_empty(pack)),
        )
    }

    /// Together with the tables of the same job.
    pub(super) fn install_packs(&mut self, changes: PackChanges) {
        let packs = &mut self.packs;
        let emptied = packs.catalog.apply(&changes);
        // The files that it had lost may be gone. If not, the next read of one says so again.
        packs.cache.damaged.retain(|pack, _| !changes.released.contains_key(pack));
        packs.has_changed |= !changes.released.is_empty() || !changes.written.is_empty();
        packs.failures *= u32::from(changes.written.is_empty());
        packs.cache.insert(changes.pages, self.rows.tables.tick);
        let markers = changes.written.into_iter().map(|(pack, _)| Object::Marker(pack));
        self.let_go_of(markers.chain(emptied.into_iter().map(Object::Pack)));
    }

    pub(super) fn tend_packs(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let packs = &mut self.packs;
        while packs.deleting < DELETIONS_AT_ONCE
            && let Some(pack) = packs.doomed.pop_first()
        {
            packs.deleting += 1;
            let (store, generation) = (packs.store.clone(), Generation::of(self.last_id.epoch));
            let job = Job::light(async move { store.delete(pack, generation).await });
            jobs.run(job, move |result| Finished::PackDeletion(pack, result));
        }
        if let Some(outage) = packs.outage.as_mut().filter(|outage| now >= outage.probe_at) {
            outage.probe_at = Instant::NEVER;
            // Whatever was being emptied when the outage began is still to do.
            packs.has_changed = true;
            let (store, pack) = (packs.store.clone(), outage.pack);
            let room = CHECKPOINTS_OF_DATA_ROOM * self.tuning.checkpoint_bytes as u64;
            jobs.run(Job::light(async move { store.probe(pack, room).await }), Finished::Probe);
        }
    }
}
