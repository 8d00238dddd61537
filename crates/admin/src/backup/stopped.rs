//! The pools of a stopped cluster, as a restore and an undoing work on them.

use std::{
    net::{TcpStream, ToSocketAddrs},
    time::Duration,
};

use anyhow::{Context, Result, bail};
use futures::executor::block_on;
use rankfs_database::inspect::find_a_holder;
use rankfs_net::ClusterConfig;
use rankfs_store::{PoolState, Pools, SharedStore, Turn};

use super::replaced;
use crate::repair::silence::{self, Then};

const DIAL_PATIENCE: Duration = Duration::from_secs(2);

/// Every store here is fenced by the turn.
pub struct Stopped<'a> {
    config: &'a ClusterConfig,
    pub pools: Pools,
    pub turn: Turn,
    /// Of the metadata pool, when the turn had been taken.
    pub state: PoolState,
    pub store: SharedStore,
    pub data: SharedStore,
    /// The same two, for writing much. They leave the reserve alone, which all of Ceph needs in order to delete anything.
    pub sparing_store: SharedStore,
    pub sparing_data: SharedStore,
}

impl Stopped<'_> {
    /// Takes the turn before it reads anything else, and does `work`. A daemon that starts from then on ends the turn, so `work`
    /// need only look for those that have started before.
    pub fn in_turn<T>(
        config: &ClusterConfig,
        sparing: Pools,
        work: impl FnOnce(&Stopped) -> Result<T>,
    ) -> Result<T> {
        ensure_no_monitor_listens(config)?;
        let pools = sparing.clone().with_reserve();
        let open =
            |pools: &Pools| anyhow::Ok(silence::watch_both(pools, pools.open_to_restore()?, Then::Wait));
        let ((store, data), (sparing_store, sparing_data)) = (open(&pools)?, open(&sparing)?);
        let turn = pools.turn(store.clone());
        let state = block_on(turn.take_to_restore())?;
        let [store, data, sparing_store, sparing_data] =
            [store, data, sparing_store, sparing_data].map(|it| turn.over(it));
        let stopped = Stopped { config, pools, turn, state, store, data, sparing_store, sparing_data };
        let fit = if state == PoolState::Closed { stopped.pools.ensure_fit_for_journals() } else { Ok(()) };
        fit.map_err(Into::into).and_then(|()| work(&stopped)).inspect_err(|_| {
            // Neither does anything once the pool has been closed.
            _ = block_on(stopped.turn.give_back());
            _ = replaced::discard_unused(&stopped.pools);
        })
    }

    pub fn ensure_stopped(&self) -> Result<()> {
        ensure_stopped(self.config, &self.store)
    }

    /// After this no daemon starts, until the pool is [reopened](Self::reopen).
    pub fn begin_to_erase(&self) -> Result<()> {
        block_on(self.turn.leave_pool(PoolState::Erasing)).context("this has erased nothing")
    }

    pub fn reopen(&self) -> Result<()> {
        Ok(block_on(self.turn.leave_pool(PoolState::Open))?)
    }
}

pub fn is_listening(address: &str) -> bool {
    let mut addresses = address.to_socket_addrs().into_iter().flatten();
    addresses.any(|address| TcpStream::connect_timeout(&address, DIAL_PATIENCE).is_ok())
}

fn ensure_no_monitor_listens(config: &ClusterConfig) -> Result<()> {
    match config.monitors.iter().find(|it| is_listening(it)) {
        Some(monitor) => {
            bail!("the monitor at {monitor} is running: stop every monitor, server and mount first")
        }
        None => Ok(()),
    }
}

/// A holder goes on without monitors, and would go on freeing blocks.
pub fn ensure_stopped(config: &ClusterConfig, store: &SharedStore) -> Result<()> {
    ensure_no_monitor_listens(config)?;
    if let Some(segment) = block_on(find_a_holder(store))? {
        bail!("a server is running, and writes to {segment}: stop every monitor, server and mount first");
    }
    Ok(())
}
