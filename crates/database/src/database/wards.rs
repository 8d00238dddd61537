//! An heir's watch over the ranks that have retired in its favour.
//!
//! A rank retires with no pack, apart from [those of snapshots](super::estates). But a write that was delayed, or that a frozen holder has yet to send, can bring one
//! afterwards. Its marker is in the metadata pool, so the heir finds it there, and deletes it as it does its own strays.
//!
//! The heir also deletes what the last holder could not: its journal, and whatever it had dropped just before it stopped.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{Instant, RankId, ids::Generation, machine::Job};

use super::{Database, Finished, garbage::ROUTINE_LISTING};
use crate::{
    Ledger,
    failure::{Failure, Fallible},
    manifest::Manifest,
    objects::{Object, Objects, PREFIX},
    pack::{PackId, PackStore},
    salvage::best_manifest,
    work::Jobs,
};

/// Packs of retired ranks, and when each was first found.
pub type Strays = BTreeMap<(RankId, PackId), Instant>;

#[derive(Default)]
pub struct Wards {
    pub ranks: BTreeSet<RankId>,
    strays: Strays,
    /// `None` before the first search.
    search_at: Option<Instant>,
}

impl<L: Ledger> Database<L> {
    /// These ranks have retired, and this one answers for them.
    pub fn look_after(&mut self, ranks: BTreeSet<RankId>) {
        self.wards.ranks = ranks;
    }

    pub(super) fn tend_wards(&mut self, now: Instant, jobs: &mut Jobs<L>) {
        let wards = &mut self.wards;
        // A takeover needs the store for itself, so the first search waits too.
        if wards.ranks.is_empty() || now < *wards.search_at.get_or_insert(now + self.tuning.tidy_after) {
            return;
        }
        wards.search_at = Some(now + self.tuning.tidy_after * ROUTINE_LISTING);
        let (ranks, known) = (wards.ranks.clone(), wards.strays.clone());
        let (objects, packs) = (self.objects.clone(), self.packs.store.clone());
        let (generation, watch_for) = (Generation::of(self.last_id.epoch), self.tuning.watch_strays_for);
        let search = async move {
            // Any listing goes through the whole pool, so one serves for all the ranks.
            let names = objects.store.list(PREFIX).await.map_err(Failure::Store)?;
            let mut strays = Strays::new();
            for rank in ranks {
                let objects = Objects { rank, ..objects.clone() };
                let packs = packs.of(rank);
                let listed = Vec::from_iter(names.iter().filter_map(|name| objects.parse(name)));
                for &marker in &listed {
                    let Object::Marker(pack) = marker else { continue };
                    let since = known.get(&(rank, pack)).copied().unwrap_or(now);
                    let manifest = Manifest::read(&objects).await?;
                    let is_kept = manifest.is_some_and(|(manifest, _)| manifest.snapshots.has_pack(pack));
                    let is_over = (is_kept || packs.delete(pack, generation).await.is_ok())
                        && now - since >= watch_for
                        && objects.delete(marker, generation).await.is_ok();
                    strays.extend((!is_over).then_some(((rank, pack), since)));
                }
                if let Err(failure) = clear_out(&objects, &packs, listed, generation).await {
                    tracing::warn!("cannot delete what rank {rank} has left: {failure}");
                }
            }
            Ok(strays)
        };
        jobs.run(Job::light(search), Finished::Wards);
    }

    /// What a search has failed to do, the next one does.
    pub(super) fn wards_searched(&mut self, result: Fallible<Strays>) {
        if let Ok(strays) = result {
            self.wards.strays = strays;
        }
    }
}

/// The segments go last, so once there is none all has been done.
async fn clear_out(
    objects: &Objects,
    packs: &PackStore,
    listed: Vec<Object>,
    generation: Generation,
) -> Fallible<()> {
    let (segments, others): (Vec<_>, Vec<_>) =
        listed.into_iter().partition(|it| matches!(it, Object::Segment(_)));
    if segments.is_empty() {
        return Ok(());
    }
    // A manifest that is damaged, or an older copy, does not show what is needed.
    let Some((manifest, None)) = best_manifest(objects).await? else { return Ok(()) };
    // A restore may have brought the rank back to life.
    if Generation::of(manifest.checkpoint.position.segment.epoch) != generation {
        return Ok(());
    }
    for (pack, live) in Vec::from_iter(manifest.packs.all()) {
        if live == 0 && !manifest.snapshots.has_pack(pack) {
            packs.delete(pack, generation).await?;
        }
    }
    let needed = manifest.tables_and_ledgers();
    let is_dropped = |object: &Object| match *object {
        Object::Table(id, part) | Object::Keys(id, part) => !needed.contains(&Object::Table(id, part)),
        Object::Ledger(..) => !needed.contains(object),
        _ => false,
    };
    for object in Vec::from_iter(others.into_iter().filter(is_dropped).chain(segments)) {
        objects.delete(object, generation).await?;
    }
    Ok(())
}
