//! The cluster's status, for a person.

use std::fmt::{self, Display};

use indicatif::HumanBytes;
use itertools::Itertools;
use rankfs_proto::control::{ClusterStatus, Phase, RankCounters, RankInfo, Service, Takeover};

use crate::{
    output::{or_dash, table},
    status::{
        health::{self, Warning},
        quotas, racks,
    },
};

const TAKEOVERS_SHOWN: usize = 3;

pub struct Report<'a>(pub &'a ClusterStatus);

impl Display for Report<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let status = self.0;
        let mut sections = vec![
            ranks(status),
            replies(status),
            packs(status),
            quotas::nearly_full(status),
            keepers(status),
            standbys(status),
            monitors(status),
            racks(status),
            builds(status),
            status.backups.iter().map(health::describe_backup).join("\n"),
            takeovers(status),
            fallbacks(status),
            unwatched_osds(status),
        ];
        sections.push(health(status));
        sections.retain(|section| !section.is_empty());
        f.write_str(&sections.join("\n\n"))
    }
}

fn ranks(status: &ClusterStatus) -> String {
    let rows = status.living_ranks().map(|rank| {
        let counters = rank.status.as_ref().map(|status| status.counters);
        [
            rank.rank.to_string(),
            state(rank),
            rank.epoch.to_string(),
            or_dash(rank.server.as_ref()),
            or_dash(rank.pid),
            or_dash(rank.address.as_ref()),
            or_dash(counters.map(|counters| counters.sessions)),
            or_dash(counters.map(|counters| counters.inodes)),
            or_dash(Some(status.witnesses_of(rank).join(",")).filter(|names| !names.is_empty())),
            rank.status.as_ref().map_or(String::new(), |status| phases(&status.phase_micros)),
        ]
    });
    table(
        [
            "RANK",
            "PHASE",
            "EPOCH",
            "SERVER",
            "PID",
            "ADDRESS",
            "CLIENTS",
            "INODES",
            "WITNESSES",
            "TAKEOVER (ms)",
        ],
        rows,
    )
}

/// How many changes were answered early since each rank's last takeover, and why the rest were not.
fn replies(status: &ClusterStatus) -> String {
    let counters = || status.living_ranks().filter_map(|rank| Some(rank.status.as_ref()?.counters));
    let total = |count: fn(RankCounters) -> u64| counters().map(count).sum::<u64>();
    let shares = [
        ("were answered early", total(|it| it.early_replies_total)),
        ("reached another rank", total(|it| it.late_replies_total.across_ranks)),
        ("were of a kind that always waits for the store", total(|it| it.late_replies_total.by_kind)),
        ("raced with another client's", total(|it| it.late_replies_total.raced)),
        ("were a client's first in a directory", total(|it| it.late_replies_total.no_intent)),
    ];
    let all: u64 = shares.iter().map(|(_, count)| count).sum();
    let shown = shares.iter().filter(|(_, count)| *count > 0);
    let shown: Vec<_> =
        shown.map(|(what, count)| format!("{:.0}% {what}", 100.0 * *count as f64 / all as f64)).collect();
    if all == 0 { String::new() } else { format!("of {all} changes: {}", shown.join(", ")) }
}

fn packs(status: &ClusterStatus) -> String {
    let counters = status.living_ranks().filter_map(|rank| Some(rank.status.as_ref()?.counters));
    let (packs, live, dead) = counters.fold((0, 0, 0), |(packs, live, dead), rank| {
        (packs + rank.packs, live + rank.live_pack_bytes, dead + rank.dead_pack_bytes)
    });
    match packs {
        0 => String::new(),
        _ => {
            format!("small files: {} live and {} dead, in {packs} packs", HumanBytes(live), HumanBytes(dead))
        }
    }
}

/// An ordinary user's mount always falls back, so this is no warning.
fn fallbacks(status: &ClusterStatus) -> String {
    let rows = status.fallen_back.iter().map(|mount| [mount.client.clone(), mount.effect.clone()]);
    if status.fallen_back.is_empty() { String::new() } else { table(["MOUNT", "HAS FALLEN BACK"], rows) }
}

/// A job may well have a deleted file open, so it is no warning.
fn keepers(status: &ClusterStatus) -> String {
    let row = |info: &RankInfo| {
        let keeper = info.status.as_ref()?.keeper.as_ref()?;
        Some([
            info.rank.to_string(),
            keeper.deleted_files.to_string(),
            keeper.client.escape_debug().to_string(),
        ])
    };
    let rows: Vec<_> = status.ranks.iter().filter_map(row).collect();
    if rows.is_empty() { String::new() } else { table(["RANK", "DELETED FILES", "KEPT BY"], rows) }
}

/// A site may have chosen this, so it is no warning.
fn unwatched_osds(status: &ClusterStatus) -> String {
    let why = status.osd_watch.as_ref().and_then(|watch| watch.off.as_ref());
    why.map_or(String::new(), |why| {
        format!("note: a silent OSD stops jobs until Ceph gives up on it, by default for 25 s: {why}")
    })
}

pub fn state(rank: &RankInfo) -> String {
    let phase = match rank.phase {
        _ if rank.damage.is_some() => "damaged".to_owned(),
        Some(phase) => phase.to_string(),
        None => "down".to_owned(),
    };
    match rank.service {
        Service::Draining { heir } => format!("{phase}, draining to {heir}"),
        _ if rank.handing_over => format!("{phase}, handing over"),
        _ => phase,
    }
}

pub fn health(status: &ClusterStatus) -> String {
    let describe = |warning: &Warning| format!("WARNING: {}\n         {}", warning.cause, warning.remedy);
    let lines: Vec<_> = health::warnings(status).iter().map(describe).collect();
    if lines.is_empty() { "healthy".to_owned() } else { lines.join("\n") }
}

fn standbys(status: &ClusterStatus) -> String {
    let rows = status.standbys.iter().map(|standby| {
        let state = if standby.warm { "warm" } else { &standby.progress };
        [
            standby.server.clone(),
            or_dash(standby.following),
            standby.pid.to_string(),
            standby.address.clone(),
            standby.trouble.as_deref().unwrap_or(state).to_owned(),
        ]
    });
    table(["STANDBY", "FOLLOWS", "PID", "ADDRESS", "STATE"], rows)
}

fn monitors(status: &ClusterStatus) -> String {
    let rows = status.monitors.iter().map(|monitor| {
        let state = match (monitor.pid, monitor.leader) {
            (None, _) => "down",
            (_, true) => "leader",
            (_, false) => "up",
        };
        let trouble = monitor.trouble.as_ref().map_or(String::new(), |trouble| format!(", but {trouble}"));
        [monitor.name.clone(), or_dash(monitor.pid), monitor.address.clone(), format!("{state}{trouble}")]
    });
    table(["MONITOR", "PID", "ADDRESS", "STATE"], rows)
}

fn racks(status: &ClusterStatus) -> String {
    let list = |names: &[&str]| or_dash(Some(names.join(",")).filter(|names| !names.is_empty()));
    let row = |it: racks::RackReport| {
        let harm = Some(it.loss_would_leave.join("; ")).filter(|harm| !harm.is_empty());
        [it.rack.to_string(), list(&it.monitors), list(&it.servers), harm.unwrap_or("all served".into())]
    };
    let mut rows: Vec<_> = racks::racks(status).into_iter().map(row).collect();
    if rows.is_empty() {
        return String::new();
    }
    let (monitors, servers) = racks::unlabelled(status);
    if monitors.len() + servers.len() > 0 {
        rows.push(["-".into(), list(&monitors), list(&servers), "unknown: start these with --rack".into()]);
    }
    table(["RACK", "MONITORS", "SERVERS", "ITS LOSS WOULD LEAVE"], rows)
}

/// A line for each build, with the daemons that run it, and another if mounts do.
fn builds(status: &ClusterStatus) -> String {
    let monitors = status.monitors.iter().filter_map(|it| Some((it.build.as_ref()?, &it.name)));
    let holders = status.living_ranks().filter_map(|it| it.build.as_ref().zip(it.server.as_ref()));
    let standbys = status.standbys.iter().map(|it| (&it.build, &it.server));
    let by_build = monitors.chain(holders).chain(standbys).into_group_map().into_iter().sorted();
    let daemons =
        by_build.map(|(build, names)| format!("build {build}: {}", names.iter().sorted().join(", ")));
    let mounts =
        status.mounts.iter().map(|it| format!("build {}: mounts, such as on {}", it.build, it.client));
    daemons.chain(mounts).join("\n")
}

fn takeovers(status: &ClusterStatus) -> String {
    let describe = |Takeover { rank, epoch, cause, from, to, .. }: &Takeover| {
        Some(format!("rank {rank} moved from {} to {to} at epoch {epoch}: {cause}", from.as_ref()?))
    };
    let lines: Vec<_> = status.takeovers.iter().filter_map(describe).collect();
    lines[lines.len().saturating_sub(TAKEOVERS_SHOWN)..].join("\n")
}

fn phases(micros: &[(Phase, u64)]) -> String {
    let times = micros.iter().map(|&(phase, micros)| format!("{phase} {:.0}", micros as f64 / 1000.0));
    times.collect::<Vec<_>>().join(", ")
}
