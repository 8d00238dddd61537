//! `rankfs down`: stops what `rankfs up` started.

use std::path::Path;

use anyhow::Result;
use rankfs_testbed::{Launch, LocalCluster};

pub async fn run(dir: &Path) -> Result<()> {
    LocalCluster::open(dir, Launch::lasting()?)?.stop().await
}
