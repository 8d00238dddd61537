//! Finds a silent OSD within a second, and tells Ceph, which by itself takes over twenty.
//!
//! Until Ceph marks such an OSD down, every write with a copy there waits, and soon every read. So each monitor [`pings`]
//! the OSDs, and gossips a [`Report`] of who answers. The leader takes the reports to a [`verdict`]. All that Ceph is
//! asked or told is one of the [`calls`]. The short read leases that this needs are lengthened where they harm: [`leases`].
//!
//! No promise rests on this. An OSD that is wrongly marked down says so and comes back, and its placement groups pause
//! twice. The care that is taken here is so that this stays rare, and never stops a pool.

mod calls;
mod leases;
mod pings;
#[cfg(test)]
mod tests;
mod verdict;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rankfs_proto::{
    Instant,
    control::{OsdWatchStatus, SilentOsd},
};
use rankfs_store::osds::{OsdId, OsdMap, PlacementGroup, Setup};
use serde::{Deserialize, Serialize};

pub use self::calls::{Answer, Call};
use self::{
    calls::Repeated,
    leases::Leases,
    pings::{Hearing, Pings},
    verdict::{Evidence, Verdict},
};
use crate::status::monitor_name;

const CHECK_EVERY: Duration = Duration::from_secs(30);
const READ_MAP_EVERY: Duration = Duration::from_secs(2);
/// While some OSD has stopped answering.
const READ_MAP_OFTEN: Duration = Duration::from_millis(200);
/// While one is down. If it returned and fell silent again between two reads, it would never have been heard.
const READ_MAP_FOR_RETURNS: Duration = Duration::from_millis(500);
/// The order to mark down names no epoch, and cannot be recalled. Sent while Ceph's monitors stall, it could land after
/// the OSD has come back. So it is sent only if they have answered within this time.
const MAP_IS_FRESH_FOR: Duration = Duration::from_secs(1);
/// A connection whose user has been removed gives no error, and just waits. This is longer than an election of Ceph's.
const MAP_IS_MISSED_AFTER: Duration = Duration::from_secs(30);
const READ_GROUPS_EVERY: Duration = Duration::from_secs(60);
/// Placement groups move only with a new map, and Ceph's manager has heard of that after this long.
const GROUPS_SETTLE: Duration = Duration::from_secs(15);
/// While the groups settle, or the setup is not right.
const LOOK_AGAIN: Duration = Duration::from_secs(2);

/// What one monitor knows for itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// None until Ceph has answered.
    setup: Option<Setup>,
    lacks_map: bool,
    lacks_groups: bool,
    /// With the epoch at which each came up, so that nothing is held against its next life.
    osds: BTreeMap<OsdId, (u64, Hearing)>,
}

/// A monitor whose report is fresh.
pub struct Reporter<'a> {
    pub index: usize,
    pub report: &'a Report,
}

#[derive(Default)]
pub struct OsdWatch {
    /// Of every monitor.
    hosts: Vec<String>,
    setup: Option<Setup>,
    map: OsdMap,
    /// When the question was sent that last showed `map` to be current.
    map_confirmed: Option<Instant>,
    map_changed: Instant,
    groups: BTreeMap<String, PlacementGroup>,
    pings: Pings,
    leases: Leases,
    checks: Repeated,
    map_reads: Repeated,
    group_reads: Repeated,
    /// When the last order to mark down ended, or never while it is open. The next waits for a map that shows its outcome.
    order_ended: Instant,
}

impl OsdWatch {
    pub fn new(monitors: &[String]) -> OsdWatch {
        OsdWatch {
            hosts: monitors.iter().map(|it| verdict::host(it).to_owned()).collect(),
            ..OsdWatch::default()
        }
    }

    pub fn poll(&mut self, now: Instant) -> Vec<Call> {
        let is_right = matches!(&self.setup, Some(Setup::Working { lacks }) if lacks.is_empty());
        let mut calls = Vec::new();
        if self.checks.start(now, if is_right { CHECK_EVERY } else { LOOK_AGAIN }) {
            calls.push(Call::Check);
        }
        if !self.is_working() {
            return calls;
        }
        calls.extend(self.pings.poll(now).into_iter().map(Call::Ping));
        let usual = if self.pings.expects_any() { READ_MAP_FOR_RETURNS } else { READ_MAP_EVERY };
        if self.map_reads.start(now, if self.pings.misses_any(now) { READ_MAP_OFTEN } else { usual }) {
            calls.push(Call::Map { known: self.map.epoch });
        }
        let have_settled = !self.groups.is_empty() && now - self.map_changed > GROUPS_SETTLE;
        if self.group_reads.start(now, if have_settled { READ_GROUPS_EVERY } else { LOOK_AGAIN }) {
            calls.push(Call::Groups);
        }
        calls.extend(self.leases.poll(now, &self.map));
        calls
    }

    fn is_working(&self) -> bool {
        matches!(self.setup, Some(Setup::Working { .. }))
    }

    pub fn finish(&mut self, now: Instant, answer: Answer) {
        match answer {
            Answer::Ping(osd, result) => self.pings.finish(now, osd, result.is_ok()),
            Answer::Check(setup) => {
                self.checks.finish();
                self.setup = setup.ok().or(self.setup.take());
            }
            Answer::Map(map) => {
                let asked = self.map_reads.finish();
                let Ok(newer) = map else { return };
                self.map_confirmed = Some(asked);
                if let Some(map) = newer {
                    (self.map, self.map_changed) = (map, now);
                    self.pings.follow(now, &self.map, self.worth_pinging());
                }
            }
            Answer::Groups(groups) => {
                self.group_reads.finish();
                let Ok(mut groups) = groups else { return };
                // A manager that has just started knows nothing of those whose primary is silent.
                for (id, group) in groups.iter_mut().filter(|(_, group)| group.acting.is_empty()) {
                    group.acting = self.groups.remove(id).map(|known| known.acting).unwrap_or_default();
                }
                self.groups = groups;
                self.pings.follow(now, &self.map, self.worth_pinging());
            }
            Answer::LaggyGroups(laggy) => self.leases.finish_read(now, laggy, |group| {
                self.map.pools.get(&group.pool).is_some_and(|pool| pool.is_ours)
                    && group.acting.iter().all(|&osd| !self.pings.has_lost(now, osd))
            }),
            Answer::SetLease(result) => self.leases.finish_order(result),
            Answer::MarkDown(result) => {
                self.order_ended = now;
                if let Err(error) = result {
                    tracing::warn!("cannot mark OSDs down: {error}");
                }
            }
        }
    }

    /// Those that hold a part of this cluster's pools. No other is ever marked down.
    fn ours(&self) -> BTreeSet<OsdId> {
        let is_ours = |group: &&PlacementGroup| self.map.pools.get(&group.pool).is_some_and(|it| it.is_ours);
        self.groups.values().filter(is_ours).flat_map(|group| &group.acting).copied().collect()
    }

    /// Ours, and those that would have to carry on without one of them in any pool.
    fn worth_pinging(&self) -> BTreeSet<OsdId> {
        let ours = self.ours();
        let shared = self.groups.values().filter(|group| group.acting.iter().any(|osd| ours.contains(osd)));
        shared.flat_map(|group| &group.acting).copied().collect()
    }

    pub fn report(&self, now: Instant) -> Report {
        let report = Report { setup: self.setup.clone(), ..Report::default() };
        if !self.is_working() {
            return report;
        }
        let has_waited = self.map_confirmed.is_some() && now - self.map_changed > GROUPS_SETTLE;
        Report {
            lacks_map: self.map_confirmed.is_some_and(|at| now - at > MAP_IS_MISSED_AFTER),
            lacks_groups: has_waited && self.groups.is_empty(),
            osds: self.pings.hearings(now),
            ..report
        }
    }

    /// For the leader.
    pub fn decide(&mut self, now: Instant, reporters: &[Reporter]) -> Option<Call> {
        self.map_confirmed.filter(|&at| at > self.order_ended && now - at < MAP_IS_FRESH_FOR)?;
        let verdicts = Evidence { watch: self, reporters }.verdicts().into_iter();
        let osds: Vec<_> = verdicts.filter(|(_, it)| *it == Verdict::MarkDown).map(|(osd, _)| osd).collect();
        if osds.is_empty() {
            return None;
        }
        tracing::warn!(?osds, "marking silent OSDs down");
        self.order_ended = Instant::NEVER;
        Some(Call::MarkDown(osds))
    }

    pub fn status(&self, reporters: &[Reporter]) -> OsdWatchStatus {
        let setups =
            || reporters.iter().filter_map(|it| Some((monitor_name(it.index), it.report.setup.as_ref()?)));
        let off = |why: &str| OsdWatchStatus { off: Some(why.to_owned()), ..OsdWatchStatus::default() };
        if setups().next().is_some() && setups().all(|(_, setup)| *setup == Setup::NoKey) {
            return off("no monitor has the key that `rankfs prepare-ceph` makes");
        }
        let hosts = || self.hosts.iter().map(String::as_str);
        if self.map.up.values().any(|osd| !verdict::are_independent(hosts(), osd)) {
            return off("the monitors are not on several hosts");
        }
        let mut lacks = BTreeSet::new();
        for (name, setup) in setups() {
            match setup {
                Setup::NoKey => _ = lacks.insert(format!("monitor {name} has no key for marking OSDs down")),
                Setup::BadKey(why) => _ = lacks.insert(format!("monitor {name} says: {why}")),
                Setup::Working { lacks: some } => lacks.extend(some.iter().cloned()),
            }
        }
        for name in reporters.iter().filter(|it| it.report.lacks_map).map(|it| monitor_name(it.index)) {
            lacks
                .insert(format!("Ceph no longer answers monitor {name} under its key for marking OSDs down"));
        }
        if reporters.iter().any(|it| it.report.lacks_groups) {
            lacks.insert("Ceph's manager does not list the placement groups".to_owned());
        }
        let evidence = Evidence { watch: self, reporters };
        let verdicts = evidence.verdicts().into_iter();
        let silent = verdicts.map(|(osd, verdict)| SilentOsd { osd, verdict: verdict.to_string() });
        OsdWatchStatus {
            off: None,
            lacks: lacks.into_iter().collect(),
            answering: evidence.heard().len(),
            silent: silent.collect(),
        }
    }
}
