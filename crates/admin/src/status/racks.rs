//! What the loss of each rack would cost, as the cluster stands now.

use std::collections::BTreeSet;

use itertools::Itertools;
use rankfs_proto::control::{ClusterStatus, Rack, RankInfo};
use serde::Serialize;

#[derive(Debug, Serialize)]
pub struct RackReport<'a> {
    pub rack: &'a Rack,
    pub monitors: Vec<&'a str>,
    pub servers: Vec<&'a str>,
    /// In words. Empty if its loss would cost no more than a warm takeover.
    pub loss_would_leave: Vec<String>,
    /// Some jobs would wait for most of a minute, or until the rack is back.
    pub is_vital: bool,
}

/// A daemon without a rack is taken to be in none of them.
pub fn racks(status: &ClusterStatus) -> Vec<RackReport<'_>> {
    let monitors = || status.monitors.iter().filter_map(|it| Some((it.rack.as_ref()?, it.name.as_str())));
    let servers = || {
        let holders = status.living_ranks().filter_map(|it| it.rack.as_ref().zip(it.server.as_deref()));
        holders.chain(status.standbys.iter().filter_map(|it| Some((it.rack.as_ref()?, it.server.as_str()))))
    };
    let names: BTreeSet<_> = monitors().chain(servers()).map(|(rack, _)| rack).collect();
    let report = |rack| {
        let if_inside = |(its, name)| (its == rack).then_some(name);
        let (grave, mild) = harms(status, rack);
        RackReport {
            rack,
            monitors: monitors().filter_map(if_inside).collect(),
            servers: servers().filter_map(if_inside).sorted().collect(),
            is_vital: !grave.is_empty(),
            loss_would_leave: grave.into_iter().chain(mild).collect(),
        }
    };
    names.into_iter().map(report).collect()
}

/// The running daemons that have no rack.
pub fn unlabelled(status: &ClusterStatus) -> (Vec<&str>, Vec<&str>) {
    let monitors = status.monitors.iter().filter(|it| it.pid.is_some() && it.rack.is_none());
    let holders = status.living_ranks().filter(|it| it.rack.is_none()).filter_map(|it| it.server.as_deref());
    let standbys = status.standbys.iter().filter(|it| it.rack.is_none()).map(|it| it.server.as_str());
    (monitors.map(|it| it.name.as_str()).collect(), holders.chain(standbys).sorted().collect())
}

/// Those that stop jobs, and one that only costs a longer replay.
fn harms(status: &ClusterStatus, rack: &Rack) -> (Vec<String>, Option<String>) {
    let is_inside = |its: &Option<Rack>| its.as_ref() == Some(rack);
    let monitors_left = status.monitors.iter().filter(|it| it.pid.is_some() && !is_inside(&it.rack)).count();
    let standbys_left: Vec<_> = status.standbys.iter().filter(|it| !is_inside(&it.rack)).collect();
    let (lost, holders_left): (Vec<_>, Vec<_>) = status.living_ranks().partition(|it| is_inside(&it.rack));
    let survives = |address: &String| {
        standbys_left.iter().any(|it| it.address == *address)
            || holders_left.iter().any(|it| it.address.as_ref() == Some(address))
    };
    let ranks_where = |is_so: &dyn Fn(&RankInfo) -> bool, harm: &str| {
        let ranks: Vec<_> = lost.iter().filter(|it| is_so(it)).map(|it| it.rank).collect();
        let noun = if ranks.len() == 1 { "rank" } else { "ranks" };
        (!ranks.is_empty()).then(|| format!("{noun} {} {harm}", ranks.iter().join(", ")))
    };

    let no_majority = (2 * monitors_left <= status.monitors.len())
        .then(|| format!("{monitors_left} of {} monitors, too few for any takeover", status.monitors.len()));
    let no_successor = (lost.len() > standbys_left.len())
        .then(|| format!("{} of the ranks with no server", lost.len() - standbys_left.len()));
    let loses_its_witnesses = |rank: &RankInfo| {
        rank.status.as_ref().is_some_and(|it| !it.witnesses.is_empty() && !it.witnesses.iter().any(survives))
    };
    let no_witness =
        ranks_where(&loses_its_witnesses, "with no witness, and so locked where dead nodes wrote");
    let is_unfollowed = |rank: &RankInfo| standbys_left.iter().all(|it| it.following != Some(rank.rank));
    let cold = ranks_where(&is_unfollowed, "with only a cold standby").filter(|_| no_successor.is_none());
    ([no_majority, no_successor, no_witness].into_iter().flatten().collect(), cold)
}
