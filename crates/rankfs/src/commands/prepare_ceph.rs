//! `rankfs prepare-ceph`: lets the monitors mark a silent OSD down.

use std::path::Path;

use anyhow::{Context, Result};
use rankfs_admin::output::say;
use rankfs_net::ClusterConfig;
use rankfs_store::CephOsds;

pub fn run(dir: &Path) -> Result<()> {
    let osds =
        CephOsds::of(dir, &ClusterConfig::load(dir)?.store).context("this cluster does not use Ceph")?;
    let changes = osds.prepare().context("cannot prepare Ceph, which takes the key of its administrator")?;
    changes.into_iter().try_for_each(say)
}
