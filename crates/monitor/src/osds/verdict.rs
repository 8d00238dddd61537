//! Which OSDs to mark down, given what every monitor hears.

use std::{collections::BTreeSet, fmt};

use rankfs_proto::probe::Breach;
use rankfs_store::osds::{Osd, OsdId};

use super::{OsdWatch, Reporter, pings::Hearing};

const FALLEN_SILENT: &[Hearing] = &[Hearing::Silent, Hearing::SilentAgain];
const MISSED: &[Hearing] = &[Hearing::Silent, Hearing::SilentAgain, Hearing::Unreached];

/// On an OSD that most monitors find silent, and none hears.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    MarkDown,
    Protected,
    BackingOff,
    Unreached,
    /// By the pool of this name.
    Needed(String),
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Verdict::MarkDown => f.write_str("is being marked down"),
            Verdict::Protected => f.write_str("is left to Ceph, because `nodown` or `noup` is set"),
            Verdict::BackingOff => f.write_str("is left to Ceph, because it has been down of late"),
            Verdict::Unreached => {
                f.write_str("is left to Ceph, because the monitors have not reached it since it came up")
            }
            Verdict::Needed(pool) => {
                write!(f, "is left to Ceph, because too few others answer for the pool {pool}")
            }
        }
    }
}

pub struct Evidence<'a> {
    pub watch: &'a OsdWatch,
    pub reporters: &'a [Reporter<'a>],
}

impl Evidence<'_> {
    pub fn verdicts(&self) -> Vec<(OsdId, Verdict)> {
        let OsdWatch { map, groups, .. } = self.watch;
        let mut silent: Vec<_> =
            map.up.iter().filter(|(id, osd)| self.is_silent(**id, osd, MISSED)).collect();
        if silent.is_empty() {
            return Vec::new();
        }
        let ours = self.watch.ours();
        silent.retain(|(id, _)| ours.contains(id));
        // Only an OSD that is heard counts as a copy. When monitors lose sight of many at once, the fault may well be
        // their own network's, and the first to be given up must not count on the others.
        let heard = self.heard();
        let with_pools =
            groups.values().filter_map(|group| Some((&group.acting, map.pools.get(&group.pool)?)));
        let short: Vec<_> = with_pools
            .filter(|(acting, pool)| acting.iter().filter(|id| heard.contains(id)).count() < pool.min_size)
            .filter(|_| !Breach::OsdsBelowMinSize.planted())
            .collect();
        let verdict = |id: OsdId, osd: &Osd| {
            if !self.is_silent(id, osd, FALLEN_SILENT) {
                Verdict::Unreached
            } else if osd.is_protected {
                Verdict::Protected
            } else if let Some((_, pool)) = short.iter().find(|(acting, _)| acting.contains(&id)) {
                Verdict::Needed(pool.name.clone())
            } else if self.hosts(id, osd, &[Hearing::SilentAgain]).next().is_some() {
                // One is enough: monitors may have learnt of a return at different times.
                Verdict::BackingOff
            } else {
                Verdict::MarkDown
            }
        };
        silent.into_iter().map(|(&id, osd)| (id, verdict(id, osd))).collect()
    }

    /// By most monitors.
    pub fn heard(&self) -> BTreeSet<OsdId> {
        let is_heard =
            |(id, osd): &(&OsdId, &Osd)| self.is_majority(self.hosts(**id, osd, &[Hearing::Answers]).count());
        self.watch.map.up.iter().filter(is_heard).map(|(id, _)| *id).collect()
    }

    fn is_silent(&self, id: OsdId, osd: &Osd, hearings: &[Hearing]) -> bool {
        let accusers = || self.hosts(id, osd, hearings);
        if Breach::OsdsOnOneReport.planted() {
            return accusers().next().is_some();
        }
        self.is_majority(accusers().count())
            && are_independent(accusers(), osd)
            && self.hosts(id, osd, &[Hearing::Answers]).next().is_none()
    }

    /// The host of each monitor that reports one of `hearings` for this life of the OSD.
    fn hosts(&self, id: OsdId, osd: &Osd, hearings: &[Hearing]) -> impl Iterator<Item = &str> {
        let matches =
            move |(up_from, hearing): &(u64, Hearing)| *up_from == osd.up_from && hearings.contains(hearing);
        let agreeing = self.reporters.iter().filter(move |it| it.report.osds.get(&id).is_some_and(matches));
        agreeing.map(|it| self.watch.hosts[it.index].as_str())
    }

    fn is_majority(&self, monitors: usize) -> bool {
        2 * monitors > self.watch.hosts.len()
    }
}

/// Whether no single broken link explains why monitors on these hosts miss the OSD. So they are on several hosts, or are
/// several on the OSD's own.
pub fn are_independent<'a>(mut hosts: impl Iterator<Item = &'a str>, osd: &Osd) -> bool {
    hosts.next().is_some_and(|first| hosts.any(|other| other != first || other == host(&osd.address)))
}

pub fn host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}
