//! Asking every rank an administrator's question, although some may be down.

use std::time::Duration;

use anyhow::{Result, bail};
use futures::future::join_all;
use rankfs_client::Client;
use rankfs_proto::{
    RankId,
    manage::{Manage, Report},
    ops::{Answer, Query},
};
use serde::Serialize;
use tokio::time::timeout;

const PATIENCE: Duration = Duration::from_secs(4);

/// One line of a rank's report.
#[derive(Serialize)]
pub struct AtRank<T> {
    pub rank: RankId,
    #[serde(flatten)]
    pub item: T,
}

#[derive(Serialize)]
pub struct Survey<T> {
    pub found: Vec<AtRank<T>>,
    pub silent_ranks: Vec<RankId>,
}

pub async fn ask(client: &Client, rank: RankId, question: Manage) -> Result<Report> {
    match client.query(rank, Query::Manage(question)).await? {
        Answer::Report(report) => Ok(report),
        Answer::Error(errno) => bail!("rank {rank} refuses: {errno}"),
        _ => bail!("rank {rank} did not understand the question"),
    }
}

/// Like `ask`, but it follows a list of clients through all its pages.
async fn ask_in_full(client: &Client, rank: RankId, question: Manage) -> Result<Report> {
    let mut report = ask(client, rank, question).await?;
    while let Report::Clients(all) = &mut report
        && let Some(last) = all.last()
        && let Report::Clients(more) = ask(client, rank, Manage::Clients { after: last.session }).await?
        && !more.is_empty()
    {
        all.extend(more);
    }
    Ok(report)
}

pub async fn ask_all<T>(
    client: &Client,
    question: Manage,
    items: impl Fn(Report) -> Vec<T>,
) -> Result<Survey<T>> {
    let map = client.map();
    let ranks = map.living();
    let answers =
        ranks.map(async |rank| (rank, timeout(PATIENCE, ask_in_full(client, rank, question.clone())).await));
    let mut survey = Survey { found: Vec::new(), silent_ranks: Vec::new() };
    for (rank, answer) in join_all(answers).await {
        let Ok(report) = answer else {
            eprintln!("rankfs: rank {rank} does not answer and is left out; `rankfs status` says why");
            survey.silent_ranks.push(rank);
            continue;
        };
        survey.found.extend(items(report?).into_iter().map(|item| AtRank { rank, item }));
    }
    Ok(survey)
}
