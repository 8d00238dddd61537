//! Which release each daemon and client runs, and what is left to do.

use std::fmt;

use anyhow::{Context, Result};
use itertools::Itertools;
use rankfs_proto::{
    Level,
    control::{AdminRequest, AdminResponse, ClusterStatus, ConnectedClient},
};
use serde::Serialize;

use crate::{
    Admin,
    output::{or_dash, table},
};

/// Of the mounts or programs of one release. JSON has them all.
const CLIENTS_SHOWN: usize = 10;

/// The field names are those of `rankfs upgrade --json`.
#[derive(Serialize)]
pub struct Progress {
    level: Level,
    /// The newest that this program or any daemon knows.
    target: Level,
    daemons: Vec<Process>,
    /// None if this credential may not list them.
    clients: Option<Vec<Process>>,
    /// In order. Empty if the upgrade is complete.
    to_do: Vec<Step>,
}

#[derive(Serialize)]
struct Process {
    kind: &'static str,
    name: String,
    /// None, like the level, for a daemon that is down.
    build: Option<String>,
    level: Option<Level>,
}

#[derive(Serialize)]
struct Step {
    /// For scripts.
    code: &'static str,
    advice: String,
}

impl Progress {
    pub async fn ask(admin: &Admin) -> Result<Progress> {
        let (status, answers) = tokio::join!(admin.status(), admin.ask_each(AdminRequest::Clients));
        let lists = answers.into_iter().filter_map(|answer| match answer? {
            AdminResponse::Clients(list) => Some(list),
            _ => None,
        });
        Progress::new(&status?, lists.reduce(|one, other| [one, other].concat()))
    }

    fn new(status: &ClusterStatus, clients: Option<Vec<ConnectedClient>>) -> Result<Progress> {
        let level = status.level.context("the monitors have not read the rank map: see `rankfs status`")?;
        let (daemons, target) = (daemons(status), target(status));
        let mut progress =
            Progress { level, target, daemons, clients: clients.map(processes), to_do: Vec::new() };
        progress.to_do = progress.steps();
        Ok(progress)
    }

    fn steps(&self) -> Vec<Step> {
        let Progress { level, target, .. } = *self;
        let daemons = |is_chosen: &dyn Fn(Option<Level>) -> bool| {
            let names = self.daemons.iter().filter(|it| is_chosen(it.level)).map(|it| &it.name).join(", ");
            Some(names).filter(|names| !names.is_empty())
        };
        let below = |kind, level| {
            let chosen = self.clients.iter().flatten().filter(|it| it.kind == kind && it.level < Some(level));
            Some(chosen.count()).filter(|&count| count > 0)
        };
        let clients_to = |level| {
            let why = "The release after that one will not serve them";
            let mounts = below("mount", level).map(|count| {
                let how = "run `rankfs mount --replace PATH` there";
                ("replace_mounts", format!("Install the release of level {level} on the nodes of the older mounts ({count}), and {how}. {why}."))
            });
            let programs = below("program", level).map(|count| {
                ("restart_programs", format!("Let the programs with a librankfs.so from before level {level} ({count}) end, or restart them. {why}."))
            });
            mounts.into_iter().chain(programs)
        };
        let down = daemons(&|its| its.is_none()).map(|names| ("start_daemons", format!("Start {names}.")));
        let old = daemons(&|its| its.is_some_and(|its| its < target)).map(|names| {
            let how = "run `rankfs upgrade prepare NAME`, and restart it";
            (
                "restart_daemons",
                format!("Install the release of level {target} for {names}. Then, one at a time, {how}."),
            )
        });
        let finish = (level < target).then(|| {
            let advice = "Run the new release's `rankfs upgrade finish`. Until then any daemon can be put back, and mounts of the new release are refused.";
            ("finish", advice.to_owned())
        });
        let last = clients_to(target).filter(|_| level < target);
        let steps = clients_to(level).chain(down).chain(old).chain(finish).chain(last);
        steps.map(|(code, advice)| Step { code, advice }).collect()
    }
}

pub(super) fn target(status: &ClusterStatus) -> Level {
    daemons(status).iter().filter_map(|it| it.level).chain(status.level).fold(Level::NEWEST, Level::max)
}

fn daemons(status: &ClusterStatus) -> Vec<Process> {
    let process = |kind, name: &String, build, level| Process { kind, name: name.clone(), build, level };
    let monitors = status.monitors.iter().map(|it| process("monitor", &it.name, it.build.clone(), it.level));
    let holders = status
        .living_ranks()
        .filter_map(|it| Some(process("server", it.server.as_ref()?, it.build.clone(), it.level)));
    let standbys = status
        .standbys
        .iter()
        .map(|it| process("server", &it.server, Some(it.build.clone()), Some(it.level)));
    monitors.chain(holders.chain(standbys).sorted_by(|one, other| one.name.cmp(&other.name))).collect()
}

/// A process may have several clients, and each may subscribe to several monitors.
fn processes(mut clients: Vec<ConnectedClient>) -> Vec<Process> {
    clients.sort_by(|one, other| {
        (!one.is_mount, &one.build, &one.client).cmp(&(!other.is_mount, &other.build, &other.client))
    });
    let process = |ConnectedClient { client, is_mount, build, level }| Process {
        kind: if is_mount { "mount" } else { "program" },
        name: client,
        build: Some(build),
        level: Some(level),
    };
    clients.into_iter().unique_by(|it| it.client.clone()).map(process).collect()
}

impl fmt::Display for Progress {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let row =
            |it: &Process, name| [it.kind.to_owned(), name, or_dash(it.build.as_ref()), or_dash(it.level)];
        let mut rows = self.daemons.iter().map(|it| row(it, it.name.clone())).collect_vec();
        let clients = self.clients.as_deref().unwrap_or_default();
        for alike in clients.chunk_by(|one, other| (one.kind, &one.build) == (other.kind, &other.build)) {
            let (shown, rest) = alike.split_at(alike.len().min(CLIENTS_SHOWN));
            rows.extend(shown.iter().map(|it| row(it, it.name.clone())));
            rows.extend(
                rest.first().map(|it| row(it, format!("and {} more, which --json lists", rest.len()))),
            );
        }
        writeln!(
            f,
            "The cluster is at level {}.\n\n{}\n",
            self.level,
            table(["KIND", "NAME", "RELEASE", "LEVEL"], rows)
        )?;
        if self.clients.is_none() {
            writeln!(f, "This credential may not list the mounts and programs.")?;
        }
        match &self.to_do[..] {
            [] => write!(f, "Nothing is left to do."),
            steps => write!(
                f,
                "{}",
                (1..).zip(steps).map(|(n, step)| format!("{n}. {}", step.advice)).format("\n")
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use rankfs_proto::control::MonitorInfo;

    use super::*;

    fn codes(level: u16, monitors: [Option<u16>; 2], mount: u16) -> Vec<&'static str> {
        let monitor = |level: Option<u16>| MonitorInfo {
            name: "a".into(),
            rack: None,
            leader: false,
            pid: None,
            build: None,
            level: level.map(Level),
            address: String::new(),
            subscribers: 0,
            trouble: None,
            apart: None,
        };
        let status = ClusterStatus {
            level: Some(Level(level)),
            monitors: monitors.map(monitor).into(),
            ..<_>::default()
        };
        let mount = ConnectedClient {
            client: "node".into(),
            is_mount: true,
            build: String::new(),
            level: Level(mount),
        };
        Progress::new(&status, Some(vec![mount])).unwrap().to_do.iter().map(|step| step.code).collect()
    }

    #[test]
    fn the_steps_come_in_the_order_in_which_they_are_safe() {
        assert_eq!(codes(8, [Some(9), None], 8), ["start_daemons", "finish", "replace_mounts"]);
        assert_eq!(
            codes(8, [Some(9), Some(8)], 7),
            ["replace_mounts", "restart_daemons", "finish", "replace_mounts"]
        );
        assert_eq!(codes(9, [Some(9), Some(9)], 8), ["replace_mounts"]);
        assert_eq!(codes(9, [Some(9), Some(9)], 9), [""; 0]);
    }
}
