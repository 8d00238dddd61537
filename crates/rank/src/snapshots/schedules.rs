//! When scheduled snapshots are due, and which of them go. A schedule is known by its interval.

use rankfs_proto::snapshot::{MAX_SNAPSHOTS, Schedule, Snapshot, SnapshotRequest};

use crate::ledger::{Catalog, Ledger, Taken};

pub struct Schedules {
    /// Oldest first.
    pub all: Vec<Schedule>,
    /// The interval of the one schedule that there was before store 14, whose snapshots do not name it.
    former: Option<u64>,
}

impl Schedules {
    pub fn of(ledger: &Ledger) -> Schedules {
        let former = ledger.snapshots.schedule;
        let all = ledger.schedules.clone().unwrap_or_else(|| Vec::from_iter(former));
        Schedules { all, former: former.map(|it| it.every_seconds) }
    }

    /// None if the request is invalid. One place always stays for a snapshot that is taken by hand.
    pub fn after(mut self, request: &SnapshotRequest) -> Option<Schedules> {
        match *request {
            SnapshotRequest::Schedule(new) => {
                match self.all.iter_mut().find(|it| it.every_seconds == new.every_seconds) {
                    Some(old) => *old = new,
                    None => self.all.push(new),
                }
            }
            SnapshotRequest::Unschedule(every) => {
                self.all.retain(|it| every.is_some_and(|its| its != it.every_seconds))
            }
            _ => {}
        }
        let kept: usize = self.all.iter().map(|it| usize::from(it.keep)).sum();
        (kept < MAX_SNAPSHOTS && self.all.iter().all(|it| it.every_seconds > 0 && it.keep > 0))
            .then_some(self)
    }

    /// The one that has taken this snapshot, unless it has ended.
    pub fn owner_of(&self, snapshot: &Snapshot) -> Option<&Schedule> {
        let interval = if snapshot.nonce == 0 { self.former? } else { snapshot.nonce };
        self.all.iter().find(|it| snapshot.is_scheduled() && it.every_seconds == interval)
    }

    /// The longest first, which a short one that is always due would otherwise keep out.
    /// A clock that jumps either way costs one snapshot too many, and stops no schedule.
    pub fn due(&self, catalog: &Catalog, now_seconds: i64) -> Option<u64> {
        let is_due = |schedule: &&Schedule| {
            let last = catalog.taken.iter().rfind(|it| self.owner_of(&it.snapshot) == Some(schedule));
            last.is_none_or(|it| it.snapshot.time.seconds.abs_diff(now_seconds) >= schedule.every_seconds)
        };
        self.all.iter().filter(is_due).map(|schedule| schedule.every_seconds).max()
    }

    /// An old scheduled snapshot goes only when a new one of its schedule takes its place.
    pub fn add(&self, catalog: &mut Catalog, taken: Taken) {
        let owner = self.owner_of(&taken.snapshot);
        catalog.taken.push(taken);
        catalog.attempt = None;
        let Some(Schedule { keep, .. }) = owner else { return };
        let is_its = |taken: &Taken| self.owner_of(&taken.snapshot) == owner;
        let mut surplus =
            catalog.taken.iter().filter(|it| is_its(it)).count().saturating_sub(usize::from(*keep));
        catalog.taken.retain(|taken| {
            let goes = surplus > 0 && is_its(taken);
            surplus -= usize::from(goes);
            !goes
        });
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, sync::Arc};

    use itertools::{Itertools, repeat_n};

    use super::*;

    fn scheduled(id: u64, nonce: u64) -> Taken {
        let snapshot = Snapshot { id, name: format!("auto-{id}"), nonce, time: Default::default() };
        Taken { snapshot, next_blocks: Vec::new() }
    }

    /// Every history of five requests after an upgrade, with a snapshot of each schedule after each request.
    #[test]
    fn a_snapshot_goes_only_for_a_later_one_of_the_schedule_that_took_it() {
        let every = |every_seconds, keep| Schedule { every_seconds, keep };
        let requests = [every(8, 14), every(1, 2), every(3, 1)].map(SnapshotRequest::Schedule);
        let ends = [Some(8), Some(1), None].map(SnapshotRequest::Unschedule);
        let histories = repeat_n(requests.iter().chain(&ends), 5).multi_cartesian_product();
        for (history, former) in histories.cartesian_product([Some(every(8, 14)), None]) {
            let mut catalog = Catalog { schedule: former, ..Catalog::default() };
            catalog.taken.extend((1..4).map(|id| scheduled(id, 0)));
            let mut takers = BTreeMap::from_iter((1..4).map(|id| (id, 8)));
            let mut ledger = Ledger::default();
            for &request in &history {
                ledger.snapshots = Arc::new(catalog.clone());
                ledger.schedules = Schedules::of(&ledger).after(request).map(|it| it.all);
                let schedules = Schedules::of(&ledger);
                for Schedule { every_seconds, .. } in &schedules.all {
                    let (before, id) = (catalog.taken.clone(), takers.len() as u64 + 1);
                    takers.insert(id, *every_seconds);
                    catalog.version = id;
                    schedules.add(&mut catalog, scheduled(id, *every_seconds));
                    let mut gone = before.iter().filter(|it| catalog.has_dropped(it.snapshot.id));
                    assert!(gone.all(|it| takers[&it.snapshot.id] == *every_seconds), "{history:?}");
                }
            }
        }
    }
}
