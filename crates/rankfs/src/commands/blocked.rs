//! `rankfs blocked`: the requests that wait at each rank, and why.

use std::{cmp::Reverse, path::Path};

use anyhow::Result;
use rankfs_admin::output::{say, table};
use rankfs_proto::manage::{Manage, Report};

use super::{
    Format, session,
    survey::{self, AtRank},
};

pub async fn run(dir: &Path, Format { json }: Format) -> Result<()> {
    session::as_admin(dir, async |paths| {
        let requests = |report| if let Report::Blocked(requests) = report { requests } else { Vec::new() };
        let mut survey = survey::ask_all(paths.client(), Manage::Blocked, requests).await?;
        survey.found.sort_by_key(|request| Reverse(request.item.waited_ms));
        if json {
            return say(serde_json::to_string_pretty(&survey)?);
        }
        if survey.found.is_empty() {
            return say("no request is blocked at a rank that answers");
        }
        let rows = survey.found.into_iter().map(|AtRank { rank, item }| {
            let waited = format!("{:.1} s", item.waited_ms as f64 / 1000.0);
            [rank.to_string(), waited, item.from, item.waits_for, item.request]
        });
        say(table(["RANK", "WAITED", "FROM", "WAITS FOR", "REQUEST"], rows))
    })
    .await
}
