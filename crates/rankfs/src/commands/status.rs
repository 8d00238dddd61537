use std::path::Path;

use anyhow::Result;
use rankfs_net::ClusterConfig;
use rankfs_proto::control::ClusterStatus;
use serde::Serialize;

use super::say;
use crate::{admin::Admin, report::Report};

#[derive(clap::Args)]
pub struct Args {
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Json {
    #[serde(flatten)]
    status: ClusterStatus,
    web: Option<String>,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    // A compute node has only a client's credential.
    let status =
        Admin::open(dir).or_else(|error| Admin::open_as(dir, "client").or(Err(error)))?.status().await?;
    if args.json {
        let web = ClusterConfig::load(dir)?.web.map(|address| format!("http://{address}"));
        say(serde_json::to_string_pretty(&Json { status, web })?)
    } else {
        say(Report(&status))
    }
}
