//! Waiting for the cluster to reach some state.

use std::time::Duration;

use anyhow::{Result, bail};
use rankfs_proto::{
    RankId,
    control::{ClusterStatus, Phase},
};
use tokio::{select, time::sleep};

use super::LocalCluster;

const PATIENCE: Duration = Duration::from_secs(120);

impl LocalCluster {
    pub async fn status(&self) -> Result<ClusterStatus> {
        self.admin.status().await
    }

    /// Polls the status until `check` finds something in it, for two minutes at most.
    pub async fn wait_for<T>(&self, mut check: impl FnMut(&ClusterStatus) -> Option<T>) -> Result<T> {
        self.admin.wait_for(PATIENCE, |status| Ok(check(status))).await
    }

    /// Waits until a running server has the rank active, and returns its name.
    pub async fn holder(&self, rank: RankId) -> Result<String> {
        self.wait_for(|status| {
            let rank = status.ranks.get(usize::from(rank))?;
            let active = rank.phase == Some(Phase::Active) && rank.pid.is_some();
            rank.server.clone().filter(|name| active && self.pid(name) == rank.pid)
        })
        .await
    }

    /// Waits until the monitors know every node and every rank is active. It fails if a node is down.
    pub async fn wait_until_serving(&self) -> Result<ClusterStatus> {
        let serving = self.admin.wait_for(PATIENCE, |status| {
            if let Some((rank, damage)) =
                status.ranks.iter().find_map(|rank| Some((rank.rank, rank.damage.as_ref()?)))
            {
                bail!("rank {rank} is damaged: {damage}. See `rankfs repair`");
            }
            Ok((status.is_serving() && self.are_all_known(status)).then(|| status.clone()))
        });
        self.unless_a_node_exits(serving).await
    }

    /// Gives up on `work`, with the node's last words, as soon as any node is down.
    pub async fn unless_a_node_exits<T>(&self, work: impl Future<Output = Result<T>>) -> Result<T> {
        let exited = async {
            loop {
                match self.nodes().into_iter().find(|name| self.pid(name).is_none()) {
                    Some(name) => return name,
                    None => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        select! {
            result = work => result,
            name = exited => Err(self.node(&name).obituary()),
        }
    }

    fn are_all_known(&self, status: &ClusterStatus) -> bool {
        let holders = status.ranks.iter().map(|rank| rank.pid);
        let standbys = status.standbys.iter().map(|standby| Some(standby.pid));
        let known: Vec<_> =
            holders.chain(standbys).chain(status.monitors.iter().map(|monitor| monitor.pid)).collect();
        status.monitors.iter().any(|monitor| monitor.leader)
            && self.nodes().iter().all(|name| self.pid(name).is_some_and(|pid| known.contains(&Some(pid))))
    }
}
