//! Raising a cluster that is more than one level behind. This release's daemons refuse to serve it, since they could not
//! talk to its older daemons and mounts. Every stored format still opens, so once those have stopped, only the map must change.

use std::path::Path;

use anyhow::{Error, Result};
use futures::executor::block_on;
use rankfs_monitor::backup::{raise_level, stored_map};
use rankfs_net::ClusterConfig;
use rankfs_proto::{Level, level::Misfit};

use crate::backup::ensure_stopped;

/// The level that the cluster had, if it has been raised. A map that cannot be read is left to the monitors, which say why.
///
/// It blocks the thread, which must not be one that runs async tasks.
pub fn raise_if_too_old(dir: &Path) -> Result<Option<Level>> {
    let config = ClusterConfig::load(dir)?;
    let Ok(store) = config.pools().with_reserve().open_metadata() else { return Ok(None) };
    let misfit = block_on(stored_map(&store)).map(|map| Level::NEWEST.check_daemon(map.level));
    let Ok(Err(misfit @ Misfit::Skips { cluster, .. })) = misfit else { return Ok(None) };
    ensure_stopped(&config, &store).map_err(|error| error.context(misfit))?;
    block_on(raise_level(&store)).map_err(Error::msg)?;
    Ok(Some(cluster))
}
