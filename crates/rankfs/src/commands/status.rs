//! `rankfs status`: the monitors' view of the cluster.

use std::path::Path;

use anyhow::Result;
use rankfs_admin::{
    Admin,
    output::say,
    status::{health::Overview, report::Report},
};
use rankfs_net::ClusterConfig;

use super::Format;
use crate::web;

pub async fn run(dir: &Path, Format { json }: Format) -> Result<()> {
    let status = Admin::open_to_watch(dir)?.status().await?;
    let web = ClusterConfig::load(dir)?.web.map(|address| web::url(&address, &status));
    if json {
        return say(serde_json::to_string_pretty(&Overview::new(&status, web))?);
    }
    say(Report(&status))?;
    web.map_or(Ok(()), |web| say(format_args!("page and metrics: {web}")))
}
