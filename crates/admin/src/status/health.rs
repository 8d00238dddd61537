//! What is wrong with a cluster, and what to do about it. The command line, the page and the metrics
//! all show these same warnings.

use rankfs_proto::control::{
    Apart, BackupInfo, ClientWait, ClientWaits, ClusterStatus, OsdWatchStatus, Phase, RankInfo, Service,
    StoppedClient,
};
use serde::Serialize;

use super::racks::{RackReport, racks};

/// With fewer, one of them is bound to have half of the monitors, and a warning could never be heeded.
const RACKS_TO_SURVIVE_ONE: usize = 3;

#[derive(Debug, Serialize)]
pub struct Warning {
    /// For scripts and alerts.
    pub code: &'static str,
    pub cause: String,
    pub remedy: String,
}

/// What `rankfs status --json` prints, and the page reads.
#[derive(Serialize)]
pub struct Overview<'a> {
    #[serde(flatten)]
    status: &'a ClusterStatus,
    racks: Vec<RackReport<'a>>,
    warnings: Vec<Warning>,
    web: Option<String>,
}

impl Overview<'_> {
    pub fn new(status: &ClusterStatus, web: Option<String>) -> Overview<'_> {
        Overview { status, racks: racks(status), warnings: warnings(status), web }
    }
}

const CHECK_STORE: &str = "Check the store with `ceph status`, and that this machine reaches it.";
const START_SERVER: &str = "Start another `rankfs server`.";

fn warning(code: &'static str, cause: String, remedy: impl Into<String>) -> Warning {
    Warning { code, cause, remedy: remedy.into() }
}

/// Those about ranks come first, because they are why a job waits.
pub fn warnings(status: &ClusterStatus) -> Vec<Warning> {
    let mut warnings: Vec<_> = status.living_ranks().flat_map(|rank| of_rank(status, rank)).collect();
    warnings.extend(status.waiting.as_ref().map(of_clients));
    warnings.extend(status.stopped.iter().map(of_stopped));
    warnings.extend(of_room(status));
    warnings.extend(status.osd_watch.iter().flat_map(of_osds));
    warnings.extend(of_standbys(status));
    warnings.extend(of_limping(status));
    warnings.extend(of_monitors(status));
    warnings.extend(of_racks(status));
    warnings.extend(status.backups.iter().filter_map(of_backup));
    warnings
}

fn of_rank(cluster: &ClusterStatus, info: &RankInfo) -> Vec<Warning> {
    let rank = info.rank;
    if let Some(damage) = &info.damage {
        let remedy = format!(
            "Restore that object, check with `rankfs journal verify {rank}`, then run `rankfs rank fail {rank}`. \
             If there is no good copy, run `rankfs repair`."
        );
        return vec![warning("rank_damaged", format!("rank {rank} is damaged: {damage}"), remedy)];
    }
    // A rank serves on with a damaged pack or table for as long as that lasts, so this must hide no other warning.
    let trouble = info
        .trouble
        .as_ref()
        .map(|trouble| warning("rank_store", format!("rank {rank} is in trouble: {trouble}"), CHECK_STORE));
    let Some(status) = &info.status else {
        let remedy = match cluster.standbys.len() {
            0 => START_SERVER,
            _ => "A standby takes it as soon as a majority of the monitors reach the store and each other.",
        };
        return vec![
            trouble
                .unwrap_or_else(|| warning("rank_down", format!("rank {rank} has no live holder"), remedy)),
        ];
    };
    let recovering = (status.phase != Phase::Active).then(|| {
        let cause = format!("rank {rank} is being taken over, and is in {}", status.phase);
        warning("rank_recovering", cause, "Its jobs wait, and then go on by themselves.")
    });
    let remedy = match status.counters.absent_sessions {
        0 if matches!(info.service, Service::Draining { .. }) => {
            "The drain then goes on by itself. `rankfs client evict` removes a client now, and takes its locks."
        }
        0 => "`rankfs blocked` shows the requests that are held up.",
        _ => {
            "`rankfs blocked` shows who is held up. If a client is dead, `rankfs client evict` ends the wait."
        }
    };
    let waits = status.waiting_for.iter();
    let waits = waits.map(|what| warning("rank_waiting", format!("rank {rank} waits for {what}"), remedy));
    let stuck = status.stuck.iter().map(|what| {
        let remedy = "It goes on by itself once that wait ends. If no other warning says why it has not, see the holder's log.";
        warning("background_stuck", format!("on rank {rank}, {what}"), remedy)
    });
    let set_aside = status.set_aside.iter().map(|task| {
        let cause = format!("rank {rank} has set aside {task}, because two holders hung or crashed in it");
        let remedy = format!(
            "Report it with those servers' logs. Once it is mended, run `rankfs rank resume {rank}`."
        );
        warning("task_set_aside", cause, remedy)
    });
    let used = status.counters.inode_numbers_used_percent;
    let numbers = (used >= 80).then(|| {
        let remedy = "Once all are used, nothing can be made there. Pin its directories to another rank, or back up and restore.";
        warning("inode_numbers_low", format!("rank {rank} has used {used}% of its inode numbers"), remedy)
    });
    trouble.into_iter().chain(recovering).chain(waits).chain(stuck).chain(set_aside).chain(numbers).collect()
}

fn of_clients(ClientWaits { clients, longest }: &ClientWaits) -> Warning {
    let ClientWait { client, seconds, cause, .. } = longest;
    let others =
        if *clients > 1 { format!(". {} other clients wait too", clients - 1) } else { String::new() };
    warning(
        "client_waiting",
        format!("a job has waited {seconds} s on the client ({client}), which says that {cause}{others}"),
        "For a rank, `rankfs blocked` says why. For the data pool, check `ceph status`, and that client's network and Ceph key.",
    )
}

fn of_stopped(StoppedClient { client, seconds, lost }: &StoppedClient) -> Warning {
    warning(
        "client_stopped",
        format!("the client ({client}) stopped {seconds} s ago, because an eviction cost it {lost}"),
        "All its calls fail, and its log says what was lost. End its jobs, then mount or connect again.",
    )
}

/// All ranks see the same store, so one of them speaks for all.
fn of_room(status: &ClusterStatus) -> Option<Warning> {
    let cause = status.living_ranks().filter_map(|rank| rank.status.as_ref()?.lack_of_room.clone());
    let remedy = "Delete files, remove snapshots that keep deleted ones, or add space, which may mean raising the pool's quota of bytes or of objects. A full store takes no new files.";
    Some(warning("store_full", cause.max_by_key(String::len)?, remedy))
}

fn of_osds(watch: &OsdWatchStatus) -> impl Iterator<Item = Warning> {
    let silent = watch.silent.iter().map(|it| {
        let remedy =
            "Whatever needs it waits until it answers or is down. Check its machine, and `ceph status`.";
        warning("osd_silent", format!("osd.{} is silent, and {}", it.osd, it.verdict), remedy)
    });
    let unready = (!watch.lacks.is_empty()).then(|| {
        let cause = format!("a silent OSD may stop jobs for long: {}", watch.lacks.join("; "));
        let remedy = "Run `rankfs prepare-ceph`, and copy the osd-watch.keyring that it makes into each monitor's folder.";
        warning("osd_watch", cause, remedy)
    });
    silent.chain(unready)
}

fn of_standbys(status: &ClusterStatus) -> Vec<Warning> {
    if status.standbys.is_empty() {
        let cause = "there is no standby, so a rank whose server dies stays down".to_owned();
        return vec![warning("no_standby", cause, START_SERVER)];
    }
    let troubled = status.standbys.iter().filter_map(|standby| {
        let cause = format!("standby {} is in trouble: {}", standby.server, standby.trouble.as_ref()?);
        let remedy =
            "If it found damage, run `rankfs journal verify`. Otherwise check that it reaches the store, and that other machines reach it.";
        Some(warning("standby_trouble", cause, remedy))
    });
    troubled.collect()
}

fn of_limping(status: &ClusterStatus) -> impl Iterator<Item = Warning> {
    let holders = status.living_ranks().filter(|it| it.limps).filter_map(|it| it.server.as_ref());
    holders.chain(status.standbys.iter().filter(|it| it.limps).map(|it| &it.server)).map(|server| {
        warning(
            "server_limping",
            format!("server {server} keeps standing still, for half of the time or more"),
            "See whether its machine swaps, is throttled or lacks cores. A rank moves off it once a standby is sound.",
        )
    })
}

fn of_backup(backup: &BackupInfo) -> Option<Warning> {
    let remedy = "See why `rankfs backup` has not succeeded since. If that is meant, make one with a longer --warn-after, or `off`.";
    (backup.age_seconds > backup.warn_after_seconds?)
        .then(|| warning("backup_old", describe_backup(backup), remedy))
}

pub(super) fn describe_backup(backup: &BackupInfo) -> String {
    let kind = if backup.has_contents { "with contents" } else { "of the metadata" };
    let age = indicatif::HumanDuration(std::time::Duration::from_secs(backup.age_seconds));
    format!("the last good backup {kind} is {age} old")
}

fn of_racks(status: &ClusterStatus) -> Vec<Warning> {
    let racks = racks(status);
    let vital = racks.iter().filter(|it| racks.len() >= RACKS_TO_SURVIVE_ONE && it.is_vital);
    let describe = |it: &RackReport| {
        let cause =
            format!("the loss of rack {} would leave {}", it.rack, it.loss_would_leave.join("; and "));
        warning(
            "rack_is_vital",
            cause,
            "Spread the monitors over the racks, and start standbys in the others.",
        )
    };
    vital.map(describe).collect()
}

fn of_monitors(status: &ClusterStatus) -> Vec<Warning> {
    let leaderless = (!status.monitors.iter().any(|monitor| monitor.leader)).then(|| {
        let cause = "no monitor leads, so no rank can be taken over".to_owned();
        warning(
            "no_leader",
            cause,
            "A majority of the monitors must run, and reach the store and each other.",
        )
    });
    let unwell = status.monitors.iter().filter_map(|monitor| {
        let (name, address) = (&monitor.name, &monitor.address);
        if monitor.pid.is_none() {
            let remedy = format!("Start `rankfs mon --name {name}` at {address}, or mend its network.");
            return Some(warning("monitor_down", format!("monitor {name} is down"), remedy));
        }
        if let Some(trouble) = &monitor.trouble {
            return Some(warning("monitor_store", format!("monitor {name} is in trouble: {trouble}"), CHECK_STORE));
        }
        let apart = monitor.apart.as_ref()?;
        let remedy = match apart {
            Apart::OtherList { .. } => {
                "Give every monitor the same list, and restart it. If all have moved, and no server has found them, give them \
                 any order, such as `rankfs balancer off`."
                    .to_owned()
            }
            Apart::Unheard { .. } => format!("Mend the network between those machines and {address}."),
        };
        Some(warning("monitor_apart", format!("a takeover cannot count on monitor {name}: {apart}"), remedy))
    });
    leaderless.into_iter().chain(unwell).collect()
}

#[cfg(test)]
mod tests {
    use rankfs_proto::control::RankStatus;

    use rankfs_proto::control::RankCounters;

    use super::*;

    #[test]
    fn a_damaged_pack_hides_no_other_warning_about_its_rank() {
        let status = RankStatus {
            phase: Phase::Active,
            phase_micros: Vec::new(),
            waiting_for: vec!["a dead client".into()],
            stuck: vec!["a migration has made no progress".into()],
            set_aside: vec!["a purge".into()],
            quotas: <_>::default(),
            lack_of_room: None,
            witnesses: Vec::new(),
            counters: RankCounters { inode_numbers_used_percent: 80, ..RankCounters::default() },
            keeper: None,
            hot_subtrees: Vec::new(),
            busiest: <_>::default(),
        };
        let info = RankInfo {
            rank: 0,
            epoch: 1,
            phase: Some(Phase::Active),
            server: None,
            rack: None,
            limps: false,
            pid: None,
            build: None,
            level: None,
            address: None,
            service: Service::Serving,
            status: Some(status),
            handing_over: false,
            trouble: Some("a pack is damaged".into()),
            damage: None,
        };
        let codes = |info| Vec::from_iter(of_rank(&ClusterStatus::default(), info).iter().map(|it| it.code));
        assert_eq!(
            codes(&info),
            ["rank_store", "rank_waiting", "background_stuck", "task_set_aside", "inode_numbers_low"]
        );
        assert_eq!(codes(&RankInfo { status: None, ..info.clone() }), ["rank_store"]);
    }
}
