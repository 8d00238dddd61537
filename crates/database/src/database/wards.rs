//! An heir's watch over the ranks that have retired in its favour.
//!
//! A rank retires with no pack, apart from [those of snapshots](super::estates). But a write that was delayed, or that a frozen holder has yet to send, can bring one
//! afterwards. Its marker is in the metadata pool, so the heir finds it there, and deletes it as it does its own strays.

use std::collections::{BTreeMap, BTreeSet};

use rankfs_proto::{Instant, RankId, ids::Generation, machine::Job};

use super::{Database, Finished, garbage::ROUTINE_LISTING};
use crate::{
    Ledger,
    failure::{Failure, Fallible},
    manifest::Manifest,
    objects::{Object, Objects, PREFIX},
    pack::PackId,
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
                for name in &names {
                    let Some(marker @ Object::Marker(pack)) = objects.parse(name) else { continue };
                    let since = known.get(&(rank, pack)).copied().unwrap_or(now);
                    let manifest = Manifest::read(&objects).await?;
                    let is_kept = manifest.is_some_and(|(manifest, _)| manifest.snapshots.has_pack(pack));
                    let is_over = (is_kept || packs.delete(pack, generation).await.is_ok())
                        && now - since >= watch_for
                        && objects.delete(marker, generation).await.is_ok();
                    strays.extend((!is_over).then_some(((rank, pack), since)));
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
