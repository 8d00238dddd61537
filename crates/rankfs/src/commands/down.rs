//! `rankfs down`: stops what `rankfs up` started.

use std::path::Path;

use anyhow::Result;

use crate::cluster::{Launch, LocalCluster};

pub async fn run(dir: &Path) -> Result<()> {
    LocalCluster::open(dir, Launch::lasting()?)?.stop().await
}
