//! `rankfs client`: lists sessions, and evicts a client.

use std::{path::Path, time::Duration};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use rankfs_admin::output::{say, table};
use rankfs_client::Client;
use rankfs_proto::manage::{ClientInfo, Manage, Report};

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
    /// It takes until the client's cache has lapsed, about 10 s. A client that is alive then opens new
    /// sessions: to keep it out, revoke its credential.
    Evict {
        /// As `client list` and `blocked` show it
        #[arg(value_parser = |id: &str| u64::from_str_radix(id, 16))]
        client: u64,
    },
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let mut survey = survey::ask_all(paths.client(), Manage::Clients { after: 0 }, clients).await?;
        survey.found.sort_by_key(|at| (at.item.label.clone(), at.item.client, at.rank));
        match args {
            Args::List(Format { json: true }) => say(as_json(&survey)?),
            Args::List(_) => say(as_table(survey)),
            Args::Evict { client } => evict(paths.client(), survey, client).await,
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
            format!("{} read, {} write", item.read_grants, item.write_grants),
        ]
    });
    table(["CLIENT", "ON", "CREDENTIAL", "RANK", "STATE", "SILENT", "CAPABILITIES", "GRANTS"], rows)
}

async fn evict(admin: &Client, mut survey: Survey<ClientInfo>, client: u64) -> Result<()> {
    let id = show_id(client);
    survey.found.retain(|at| at.item.client == client);
    ensure!(!survey.found.is_empty(), "no rank knows client {id}: see `rankfs client list`");
    let evictions = survey.found.iter().map(async |AtRank { rank, item }| {
        let order = Manage::Evict { client, up_to_session: item.session };
        while !clients(survey::ask(admin, *rank, order).await?).is_empty() {
            tokio::time::sleep(REPEAT_EVERY).await;
        }
        say(format_args!("client {id} is evicted from rank {rank}"))
    });
    try_join_all(evictions).await?;
    ensure!(survey.silent_ranks.is_empty(), "it may have sessions at the ranks that did not answer");
    Ok(())
}
