//! A retired rank's **estate**: its parts of the snapshots that were taken before its drain.
//!
//! They stay where they are, under its own manifest. Its heir reads them, and deletes each once its snapshot has gone.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{Instant, RankId, ids::Generation, machine::Job, mark, snapshot::SnapshotId};

use super::{Database, Finished, SnapshotReader, snapshots::SnapshotKeeper};
use crate::{
    Cold, Failure, Ledger, Tuning,
    failure::Fallible,
    manifest::Manifest,
    objects::{Object, Objects},
    pack::{FetchedPages, PackStore, PageCache},
    salvage::best_manifest,
    table::{Fetched, Tick},
    work::Jobs,
};

/// All estates together get one in this many bytes of the rank's own caches, on top of those.
const CACHE_ONE_IN: usize = 4;

#[derive(Default)]
pub struct Estates {
    /// A ward is here once its manifest has been read.
    known: BTreeMap<RankId, Estate>,
    /// The wards whose manifests are being read or changed.
    busy: BTreeSet<RankId>,
    /// Not until there has been a snapshot.
    are_wanted: bool,
    rest_until: Instant,
}

struct Estate {
    objects: Objects,
    snapshots: SnapshotKeeper,
    pages: PageCache,
    /// Removed, and perhaps still in its manifest.
    dropped: BTreeSet<SnapshotId>,
    /// Why neither its manifest nor the spare can be read.
    damage: Option<String>,
}

pub enum Errand {
    /// With the snapshots that it was to delete.
    Manifest(BTreeSet<SnapshotId>, Fallible<Box<Manifest>>),
    Rows(SnapshotId, Fetched),
    Pages(FetchedPages),
}

impl Estates {
    /// Has damaged manifests read again.
    pub fn forget_damage(&mut self) {
        self.known.retain(|_, estate| estate.damage.is_none());
        self.known.values_mut().for_each(|estate| estate.snapshots.forget_damage_now());
    }

    pub fn trouble(&self) -> Option<String> {
        let (rank, damage) = self.known.iter().find_map(|(rank, it)| Some((rank, it.damage.as_ref()?)))?;
        Some(format!(
            "snapshots from before the drain of rank {rank} give EIO, for {damage}: see `rankfs repair`"
        ))
    }

    pub fn take_warmed(&mut self) -> Vec<Cold> {
        let mut warmed = Vec::new();
        for Estate { snapshots, pages, .. } in self.known.values_mut() {
            warmed.extend(snapshots.take_warmed().map(Cold::Table));
            warmed.extend(pages.waits.take_warmed().into_iter().map(Cold::Pack));
        }
        warmed
    }

    pub fn has_warmed(&self) -> bool {
        self.known.values().any(|it| it.snapshots.has_warmed() || it.pages.waits.has_warmed())
    }

    pub fn oldest_awaited(&self) -> Option<Tick> {
        self.known
            .values()
            .flat_map(|it| [it.snapshots.oldest_awaited(), it.pages.oldest_awaited()])
            .flatten()
            .min()
    }

    pub fn insist(&mut self, cold: Cold, now: Tick) {
        self.known.values_mut().for_each(|estate| match cold {
            Cold::Table(piece) => estate.snapshots.insist(piece, now),
            Cold::Pack(pages) => estate.pages.waits.insist(pages, now),
        });
    }
}

impl<L: Ledger> Database<L> {
    /// The parts of a snapshot that this rank answers for: its own, and its wards'. There are none if it cannot be read.
    /// None until it is known what the wards have left.
    pub fn read_snapshot_parts(&mut self, id: SnapshotId) -> Option<Vec<SnapshotReader<'_>>> {
        let (estates, tick) = (&mut self.estates, self.rows.tables.tick);
        estates.are_wanted = true;
        if self.wards.ranks.iter().any(|ward| !estates.known.contains_key(ward)) {
            return None;
        }
        if estates
            .known
            .iter()
            .any(|(&rank, it)| it.damage.is_some() && self.ledger.may_have_a_part(id, rank))
        {
            return Some(Vec::new());
        }
        let inherited = estates.known.values_mut().map(|estate| (&mut estate.snapshots, &mut estate.pages));
        let all = [(&mut self.snapshots, &mut self.packs.cache)].into_iter().chain(inherited);
        Some(all.filter_map(|(keeper, pages)| keeper.read(id, pages, tick, &self.tuning)).collect())
    }

    /// Whether it is sure that neither it nor a ward has one.
    pub fn answers_for_no_part_of(&self, id: SnapshotId) -> bool {
        let has_none = |it: &Estate| it.damage.is_none() && !it.snapshots.stored.all.contains_key(&id);
        !self.snapshots.stored.all.contains_key(&id)
            && self.wards.ranks.iter().all(|ward| self.estates.known.get(ward).is_some_and(has_none))
    }

    /// Reads any rank's ledger as it was at a snapshot's cut. None if that is gone, or damaged.
    pub fn ledger_in(
        &self,
        rank: RankId,
        id: SnapshotId,
    ) -> impl Future<Output = Result<Option<L>, Failure>> + use<L> {
        let objects = Objects { rank, ..self.objects.clone() };
        let read = async move {
            let manifest = best_manifest(&objects).await?;
            let Some(part) = manifest.and_then(|(mut it, _)| it.snapshots.all.remove(&id)) else {
                return Ok(None);
            };
            part.checkpoint.ledger.read(&objects).await.map(Some)
        };
        async {
            read.await.or_else(|failure: Failure| if failure.is_damage() { Ok(None) } else { Err(failure) })
        }
    }

    /// What `has_gone` says must be durable.
    pub fn remove_inherited_snapshots(&mut self, has_gone: impl Fn(SnapshotId) -> bool) {
        self.estates.are_wanted = true;
        for Estate { snapshots, dropped, .. } in self.estates.known.values_mut() {
            for id in Vec::from_iter(snapshots.stored.all.keys().copied().filter(|&id| has_gone(id))) {
                mark!("snapshot: an heir removes a retired rank's part");
                self.rows.trash.put(snapshots.close(id));
                snapshots.stored.remove(id);
                dropped.insert(id);
            }
        }
    }

    pub(super) fn tend_estates(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let (Estates { known, busy, are_wanted, rest_until }, tick) =
            (&mut self.estates, self.rows.tables.tick);
        if !*are_wanted || now < *rest_until {
            return;
        }
        for &rank in &self.wards.ranks {
            let dropped = known.get(&rank).map(|estate| &estate.dropped);
            if dropped.is_none_or(|ids| !ids.is_empty()) && busy.insert(rank) {
                let (objects, packs) = (Objects { rank, ..self.objects.clone() }, self.packs.store.of(rank));
                let (dropped, generation) =
                    (dropped.cloned().unwrap_or_default(), Generation::of(self.last_id.epoch));
                let job = Job::light(async move {
                    let manifest = delete(objects, packs, &dropped, generation).await;
                    Errand::Manifest(dropped, manifest.map(Box::new))
                });
                jobs.run(job, move |errand| Finished::Estate(rank, errand));
            }
        }
        let cache_bytes = self.tuning.cache_bytes / known.len().max(1);
        for (&rank, Estate { objects, snapshots, pages, .. }) in known {
            while let Some((id, job)) = snapshots.next_job(objects, u64::MAX) {
                jobs.run(job, move |fetched| Finished::Estate(rank, Errand::Rows(id, fetched)));
            }
            while let Some(job) = pages.next_job(None) {
                jobs.run(job, move |pages| Finished::Estate(rank, Errand::Pages(pages)));
            }
            snapshots.maintain(tick, cache_bytes);
            snapshots.forget_damage(now, self.tuning.tidy_after);
            pages.maintain(now, tick);
        }
    }

    /// No failure here stops the heir. The work is tried again after a pause.
    pub(super) fn finish_errand(&mut self, now: Instant, rank: RankId, errand: Errand) {
        let (estates, tick) = (&mut self.estates, self.rows.tables.tick);
        let result = match (errand, estates.known.get_mut(&rank)) {
            (Errand::Manifest(deleted, manifest), estate) => {
                estates.busy.remove(&rank);
                match estate {
                    Some(estate) => manifest.map(|_| estate.dropped = &estate.dropped - &deleted),
                    None => self.inherit(rank, manifest),
                }
            }
            (Errand::Rows(id, fetched), Some(estate)) => estate.snapshots.fetched(id, fetched),
            (Errand::Pages(fetched), Some(Estate { pages, snapshots, .. })) => {
                pages.fetched(fetched, |pack| snapshots.stored.has_pack(pack), tick)
            }
            (_, None) => Ok(()),
        };
        if result.is_err() {
            self.estates.rest_until = now + self.tuning.retry_after;
        }
    }

    fn inherit(&mut self, rank: RankId, manifest: Fallible<Box<Manifest>>) -> Fallible<()> {
        let objects = Objects { rank, ..self.objects.clone() };
        let is_damaged = manifest.as_ref().is_err_and(Failure::is_damage);
        let damage = is_damaged.then(|| format!("{} is missing or damaged", objects.name(Object::Manifest)));
        let manifest = if is_damaged { Box::default() } else { manifest? };
        let packs =
            PackStore { secret: manifest.packs.secret.unwrap_or_default(), ..self.packs.store.of(rank) };
        let pack_cache_bytes = self.tuning.pack_cache_bytes / CACHE_ONE_IN / self.wards.ranks.len().max(1);
        let estate = Estate {
            objects,
            snapshots: SnapshotKeeper::new(manifest.snapshots),
            pages: PageCache::new(packs, Tuning { pack_cache_bytes, ..self.tuning.clone() }),
            dropped: BTreeSet::new(),
            damage,
        };
        self.estates.known.insert(rank, estate);
        Ok(())
    }
}

/// Deletes what only these snapshots have, and then takes them out of the manifest, which it returns. So it can be repeated.
async fn delete(
    objects: Objects,
    packs: PackStore,
    dropped: &BTreeSet<SnapshotId>,
    generation: Generation,
) -> Fallible<Manifest> {
    // An older copy must not be stored again, or it would come to pass for newer than its spare.
    let found = match best_manifest(&objects).await? {
        Some((spare, Some(_))) => Some((spare, None)),
        _ => Manifest::read(&objects).await?.map(|(manifest, guard)| (manifest, Some(guard))),
    };
    // A restore erases a retired rank, or brings it back to life.
    let found = found.filter(|(it, _)| Generation::of(it.checkpoint.position.segment.epoch) == generation);
    let Some((mut manifest, guard)) = found else { return Ok(Manifest::default()) };
    if dropped.is_empty() {
        return Ok(manifest);
    }
    let before = manifest.snapshots.objects();
    for pack in Vec::from_iter(dropped.iter().flat_map(|&id| manifest.snapshots.remove(id))) {
        packs.delete(pack, generation).await?;
        manifest.packs.forget(pack);
    }
    let kept = manifest.tables_and_ledgers();
    for object in &before - &kept {
        for object in object.keys().into_iter().chain([object]) {
            objects.delete(object, generation).await?;
        }
    }
    // With only the spare, each later holder does these deletions again.
    let Some(guard) = guard else { return Ok(manifest) };
    manifest.version = manifest.version.max(guard.position) + 1;
    let swapped = objects.store.swap(&objects.name(Object::Manifest), guard, manifest.encode(&objects)).await;
    swapped.map(|()| manifest).map_err(Failure::Store)
}
