//! When scheduled snapshots are due, and which of them go. A schedule is known by its interval.

use rankfs_proto::snapshot::{MAX_SNAPSHOTS, Schedule, Snapshot, SnapshotRequest};

use crate::ledger::{Catalog, Ledger, Taken};

/// Oldest first.
#[derive(Clone, PartialEq)]
pub struct Schedules(pub Vec<Schedule>);

impl Schedules {
    pub fn of(ledger: &Ledger) -> Schedules {
        Schedules(ledger.schedules.clone().unwrap_or_else(|| Vec::from_iter(ledger.snapshots.schedule)))
    }

    /// None if the request is invalid. One place always stays for a snapshot that is taken by hand.
    pub fn after(mut self, request: &SnapshotRequest) -> Option<Schedules> {
        match *request {
            SnapshotRequest::Schedule(new) => {
                match self.0.iter_mut().find(|it| it.every_seconds == new.every_seconds) {
                    Some(old) => *old = new,
                    None => self.0.push(new),
                }
            }
            SnapshotRequest::Unschedule(every) => {
                self.0.retain(|it| every.is_some_and(|its| its != it.every_seconds))
            }
            _ => {}
        }
        let kept: usize = self.0.iter().map(|it| usize::from(it.keep)).sum();
        (kept < MAX_SNAPSHOTS && self.0.iter().all(|it| it.every_seconds > 0 && it.keep > 0)).then_some(self)
    }

    /// The one that has taken this snapshot, unless it has ended.
    pub fn owner_of(&self, snapshot: &Snapshot) -> Option<&Schedule> {
        self.0.iter().find(|it| snapshot.is_scheduled() && [0, it.every_seconds].contains(&snapshot.nonce))
    }

    /// The longest first, which a short one that is always due would otherwise keep out.
    /// A clock that jumps either way costs one snapshot too many, and stops no schedule.
    pub fn due(&self, catalog: &Catalog, now_seconds: i64) -> Option<u64> {
        let is_due = |schedule: &&Schedule| {
            let last = catalog.taken.iter().rfind(|it| self.owner_of(&it.snapshot) == Some(schedule));
            last.is_none_or(|it| it.snapshot.time.seconds.abs_diff(now_seconds) >= schedule.every_seconds)
        };
        self.0.iter().filter(is_due).map(|schedule| schedule.every_seconds).max()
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
