//! `rankfs balancer`: lets busy ranks give subtrees away, or stops them.

use std::path::Path;

use anyhow::Result;
use rankfs_admin::Admin;
use rankfs_proto::control::Action;

#[derive(clap::Args)]
pub struct Args {
    #[arg(value_parser = ["on", "off"])]
    state: String,
}

pub async fn run(dir: &Path, args: Args) -> Result<()> {
    Admin::open(dir)?.act(Action::Balancer { on: args.state == "on" }).await
}
