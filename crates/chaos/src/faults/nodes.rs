//! Faults of servers' and monitors' processes.

use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use rand::{Rng, seq::IndexedRandom};
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Injector, Kind};
use crate::history::Fault;

/// How long to wait for a successor to be named, or for a holder to hand over.
const PATIENCE: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub enum Role {
    Holder,
    Standby,
    Monitor,
}

impl Injector<'_> {
    /// The nodes in this role that no fault has claimed.
    pub(super) fn free(&self, role: Role) -> Vec<String> {
        let status = self.stage.status();
        let mut names: Vec<_> = match role {
            Role::Holder => status.ranks.into_iter().filter_map(|rank| rank.server).collect(),
            Role::Standby => status.standbys.into_iter().map(|standby| standby.server).collect(),
            Role::Monitor => self.stage.testbed.cluster.monitors(),
        };
        names.retain(|name| self.stage.is_free(name));
        names
    }

    pub(super) async fn kill(&mut self, kind: Kind, role: Role, count: usize) -> Result<bool> {
        let victims: Vec<_> = self.free(role).choose_multiple(&mut self.random, count).cloned().collect();
        Ok(victims.len() == count && self.kill_for(kind, &victims, (0.0, 4.0)).await?)
    }

    pub(super) async fn kill_with_standbys(&mut self) -> Result<bool> {
        let Some(holder) = self.pick(&self.free(Role::Holder)) else { return Ok(false) };
        self.kill_for(Kind::KillWithStandbys, &[vec![holder], self.free(Role::Standby)].concat(), (8.0, 12.0))
            .await
    }

    /// All but those that other faults have.
    pub(super) async fn kill_everything(&mut self) -> Result<bool> {
        let mut victims = self.stage.testbed.cluster.nodes();
        victims.retain(|name| self.stage.is_free(name));
        self.kill_for(Kind::KillEverything, &victims, (0.0, 2.0)).await
    }

    pub(super) async fn kill_successor(&mut self) -> Result<bool> {
        let (cluster, rank) =
            (&self.stage.testbed.cluster, self.random.random_range(0..self.stage.layout.ranks));
        let Some(first) = self.stage.holder(rank) else { return Ok(false) };
        let Some(_harm) = self.stage.harm(Kind::KillHolder, std::slice::from_ref(&first)) else {
            return Ok(false);
        };
        cluster.kill(&first).await;
        let named = cluster
            .wait_for(|status| status.ranks.get(usize::from(rank))?.server.clone().filter(|s| *s != first));
        if let Ok(Ok(successor)) = timeout(PATIENCE, named).await {
            self.wait(0.0, 0.1).await;
            self.kill_for(Kind::KillSuccessor, &[successor], (0.0, 3.0)).await?;
        }
        cluster.start_node(&first).map(|()| true)
    }

    pub(super) async fn kill_migrating(&mut self) -> Result<bool> {
        let stage = self.stage;
        let directory = self.pick(&stage.layout.movable()).expect("there are directories");
        let Some(from) = stage.rank_of(&directory).await else { return Ok(false) };
        let to = self.random.random_range(0..stage.layout.ranks);
        let victim = self.pick(&[from, to]).and_then(|rank| stage.holder(rank));
        let Some(victim) = victim.filter(|_| from != to) else { return Ok(false) };
        let kill = async {
            self.wait(0.0, 0.08).await;
            self.kill_for(Kind::KillMigrating, &[victim], (0.0, 3.0)).await
        };
        tokio::join!(kill, timeout(PATIENCE, stage.migrate(&directory, to))).0
    }

    /// A pack has a marker from just before it is written until a manifest names it.
    pub(super) async fn kill_packing(&mut self) -> Result<bool> {
        let config = self.stage.testbed.cluster.config()?;
        let Ok(store) = spawn_blocking(move || config.store.open_metadata()).await? else { return Ok(false) };
        let markers = async || {
            let names = store.list("rank.").await.unwrap_or_default();
            names.into_iter().filter(|name| name.contains(".marker.")).collect::<Vec<_>>()
        };
        let packing_rank = async {
            let old = markers().await;
            loop {
                if let Some(new) = markers().await.into_iter().find(|name| !old.contains(name)) {
                    break new.split('.').nth(1).and_then(|rank| rank.parse().ok());
                }
                sleep(Duration::from_millis(1)).await;
            }
        };
        let rank = timeout(PATIENCE, packing_rank).await.ok().flatten();
        let Some(victim) = rank.and_then(|rank| self.stage.holder(rank)) else { return Ok(false) };
        self.kill_for(Kind::KillPacking, &[victim], (0.0, 3.0)).await
    }

    pub(super) async fn restart_holder(&mut self) -> Result<bool> {
        let Some(holder) = self.pick(&self.free(Role::Holder)) else { return Ok(false) };
        let _harm = self.stage.harm(Kind::RestartHolder, std::slice::from_ref(&holder));
        let cluster = &self.stage.testbed.cluster;
        // Other faults may have left it nobody to hand over to.
        _ = timeout(PATIENCE, cluster.terminate(&holder)).await;
        cluster.restart(&holder).await.map(|()| true)
    }

    pub(super) async fn pause(&mut self, kind: Kind, role: Role) -> Result<bool> {
        let Some(victim) = self.pick(&self.free(role)) else { return Ok(false) };
        let _harm = self.stage.harm(kind, std::slice::from_ref(&victim));
        self.stage.testbed.cluster.pause(&victim);
        self.wait(0.2, 5.0).await;
        self.stage.testbed.cluster.resume(&victim);
        Ok(true)
    }

    /// It excuses nothing, and other faults may hit the same process meanwhile.
    pub(super) async fn jump_clock(&mut self) -> Result<bool> {
        let testbed = self.stage.testbed;
        let clocks = testbed.clocks.as_ref().expect("it was checked");
        let name = self.pick(&testbed.prefixes.keys().collect::<Vec<_>>()).expect("there are processes");
        let distance = self.pick(&[5, 100, 3600, 86_400, 365 * 86_400]).expect("there are distances");
        let seconds = if self.random.random() { distance } else { -distance };
        let what = format!("{name} by {seconds} s");
        let fault = Fault { kind: Kind::JumpClock, what, servers: Vec::new(), silenced: Vec::new() };
        let Some(_harm) = self.stage.begin(fault, &[format!("{name}'s clock")]) else { return Ok(false) };
        clocks.set(name, seconds)?;
        sleep(Duration::from_secs(5)).await;
        clocks.set(name, 0).map(|()| true)
    }

    /// Starts the victims again after some seconds in this range.
    pub(super) async fn kill_for(
        &mut self,
        kind: Kind,
        victims: &[String],
        seconds: (f64, f64),
    ) -> Result<bool> {
        let Some(_harm) = self.stage.harm(kind, victims) else { return Ok(false) };
        let cluster = &self.stage.testbed.cluster;
        join_all(victims.iter().map(|name| cluster.kill(name))).await;
        self.wait(seconds.0, seconds.1).await;
        victims.iter().try_for_each(|name| cluster.start_node(name)).map(|()| true)
    }
}
