//! `rankfs client`: lists sessions, and evicts a client.

use std::{collections::BTreeSet, path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rankfs_admin::output::{say, table};
use rankfs_client::Client;
use rankfs_proto::{
    RankId,
    manage::{ClientInfo, Manage, Report},
};

use super::{
    Format, session,
    survey::{self, AtRank, Survey},
};

const REPEAT_EVERY: Duration = Duration::from_millis(200);

#[derive(clap::Subcommand)]
pub enum Args {
    /// Show each client's session with each rank
    List(Format),
    /// End a client's sessions, and with them its locks and the changes that are not yet safe
    ///
    /// It takes until the client's cache has lapsed, a second after it was last heard. A client that is alive then
    /// opens new sessions: to keep it out, revoke its credential.
    Evict {
        /// A client's id, as `client list` and `blocked` show it, or a host's name for every client on that host. Its
        /// domain may be left out if that is this machine's too
        #[arg(required = true, value_name = "CLIENT|HOST")]
        names: Vec<String>,
        // Off by default. It lets a scheduler's hook name any node, and has no gain to measure. It is off so that a
        // mistyped name is an error. Turn it on in scripts such as deploy/slurm/evict-down-nodes. It has no journal
        // entry of its own: journal 125 says who waits for a dead node.
        /// Succeed even if no rank knows one of the names, as for a node that had nothing mounted
        #[arg(long)]
        missing_ok: bool,
        // Off by default. It frees a dead node's locks at the other ranks at once, where they would stay for 45 s.
        // That gain was not measured. It is off for the reason below. Turn it on if a rank is down and you know
        // that the node is dead. See journal bug-A9.
        /// Go on though some rank does not answer. A client that is alive could then change files there, beside whoever
        /// gets its locks
        #[arg(long)]
        partly: bool,
    },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let mut survey = survey::ask_all(paths.client(), Manage::Clients { after: 0 }, clients).await?;
        survey.found.sort_by_key(|at| (at.item.label.clone(), at.item.client, at.rank));
        match args {
            Args::List(Format { json: true }) => say(as_json(&survey)?),
            Args::List(_) => say(as_table(survey)),
            Args::Evict { names, missing_ok, partly } => {
                ensure!(
                    partly || survey.silent_ranks.is_empty(),
                    "nobody was evicted, since a client could go on changing files at a rank that does not answer, after its locks had gone. Try again, or give --partly if it is surely dead"
                );
                evict(paths.client(), survey, &names, missing_ok).await
            }
        }
    })
    .await
}

fn clients(report: Report) -> Vec<ClientInfo> {
    if let Report::Clients(clients) = report { clients } else { Vec::new() }
}

fn show_id(client: u64) -> String {
    format!("{client:016x}")
}

/// With each id as `evict` takes it. As a number it would not survive most readers of JSON.
fn as_json(survey: &Survey<ClientInfo>) -> Result<String> {
    let mut json = serde_json::to_value(survey)?;
    for (index, at) in survey.found.iter().enumerate() {
        json["found"][index]["client"] = show_id(at.item.client).into();
    }
    Ok(format!("{json:#}"))
}

fn as_table(survey: Survey<ClientInfo>) -> String {
    let rows = survey.found.into_iter().map(|AtRank { rank, item }| {
        let state = match (item.absent, item.connected) {
            (true, _) => "absent since the takeover",
            (_, true) => "connected",
            (_, false) => "disconnected",
        };
        [
            show_id(item.client),
            item.label,
            item.credential,
            rank.to_string(),
            state.to_owned(),
            format!("{} s", item.silent_ms / 1000),
            item.capabilities.to_string(),
            format!("{} read, {} write", item.read_grants, item.intents),
        ]
    });
    table(["CLIENT", "ON", "CREDENTIAL", "RANK", "STATE", "SILENT", "CAPABILITIES", "GRANTS"], rows)
}

fn host_of(label: &str) -> Option<String> {
    label.rsplit_once(", pid ").map(|(host, _)| host.to_ascii_lowercase())
}

/// A scheduler often knows a host only by the first part of its name. As for a resolver, that stands for a host in this
/// machine's own domain. One in another domain may be the living namesake of a host that has no session.
fn clients_called(all: &[AtRank<ClientInfo>], name: &str, own_label: &str) -> BTreeSet<u64> {
    let name = name.to_ascii_lowercase();
    let hosts: BTreeSet<_> = all.iter().filter_map(|at| host_of(&at.item.label)).collect();
    let in_own_domain = host_of(own_label).and_then(|own| Some(format!("{name}.{}", own.split_once('.')?.1)));
    let host = [name.clone()].into_iter().chain(in_own_domain).find(|it| hosts.contains(it));
    for namesake in hosts.iter().filter(|it| host.is_none() && it.split('.').next() == Some(&name)) {
        eprintln!(
            "rankfs: {namesake:?} is not in this machine's domain: if it is meant, give its whole name"
        );
    }
    let is_meant = |it: &&ClientInfo| {
        u64::from_str_radix(&name, 16) == Ok(it.client) || (host.is_some() && host_of(&it.label) == host)
    };
    all.iter().map(|at| &at.item).filter(is_meant).map(|it| it.client).collect()
}

async fn evict(
    admin: &Client,
    mut survey: Survey<ClientInfo>,
    names: &[String],
    missing_ok: bool,
) -> Result<()> {
    let own_label = rankfs_client::label();
    survey.found.retain(|at| at.item.label != own_label);
    let mut doomed = BTreeSet::new();
    for name in names {
        let meant = clients_called(&survey.found, name, &own_label);
        ensure!(
            missing_ok || !meant.is_empty(),
            "no rank knows a client or host {name}: see `rankfs client list`"
        );
        doomed.extend(meant);
    }
    survey.found.retain(|at| doomed.contains(&at.item.client));
    let map = admin.map();
    let ranks: Vec<_> = map.living().filter(|rank| !survey.silent_ranks.contains(rank)).collect();
    try_join_all(doomed.into_iter().map(|client| evict_everywhere(admin, &ranks, client))).await?;
    for AtRank { rank, item } in &survey.found {
        say(format_args!("client {} is evicted from rank {rank}", show_id(item.client)))?;
    }
    ensure!(survey.silent_ranks.is_empty(), "it may have sessions at the ranks that did not answer");
    Ok(())
}

/// No rank frees the client's locks until all have cut it off, since those locks may guard files on any of them.
async fn evict_everywhere(admin: &Client, ranks: &[RankId], client: u64) -> Result<()> {
    let cut_off = try_join_all(ranks.iter().map(|&rank| survey::ask(admin, rank, Manage::CutOff { client })));
    let evictions = ranks.iter().zip(cut_off.await?).map(async |(&rank, report)| {
        let up_to_session = clients(report).iter().map(|it| it.session).max().unwrap_or_default();
        while !clients(survey::ask(admin, rank, Manage::Evict { client, up_to_session }).await?).is_empty() {
            tokio::time::sleep(REPEAT_EVERY).await;
        }
        Ok(())
    });
    try_join_all(evictions).await.map(drop)
}
