//! Starting, signalling and stopping the nodes.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::future::join_all;

use super::{LocalCluster, MONITORS, Signal, free_address, server_name, start_ceph};

/// A holder that is asked to stop records how far its journal has come. One that is killed loses nothing either.
const STOP_PATIENCE: Duration = Duration::from_secs(3);

impl LocalCluster {
    /// Starts the store, if it is the cluster's own, and every node that is down. It does not wait for
    /// the nodes, and returns those that were running already.
    pub async fn start_missing(&self) -> Result<Vec<String>> {
        self.start_missing_after(async { Ok(()) }).await
    }

    /// The same. If no node is running, `preparation` comes first, once the store is up.
    pub async fn start_missing_after(
        &self,
        preparation: impl Future<Output = Result<()>>,
    ) -> Result<Vec<String>> {
        self.start_store().await?;
        let (running, down): (Vec<_>, Vec<_>) =
            self.nodes().into_iter().partition(|name| self.pid(name).is_some());
        if running.is_empty() {
            preparation.await?;
        }
        down.iter().try_for_each(|name| self.launch_node(name)).map(|()| running)
    }

    /// Does nothing unless the store is the cluster's own Ceph.
    pub async fn start_store(&self) -> Result<()> {
        if let Some(ceph) = self.ceph() {
            start_ceph(ceph, Default::default()).await?;
        }
        Ok(())
    }

    /// Does nothing if the node is running.
    pub fn start_node(&self, name: &str) -> Result<()> {
        if self.pid(name).is_some() { Ok(()) } else { self.launch_node(name) }
    }

    fn launch_node(&self, name: &str) -> Result<()> {
        let node = self.node(name);
        let rack = self.rack_of(name).map(|rack| format!("--rack={rack}"));
        let start = |words: &[&str]| node.start(&self.launch, &[words, rack.as_deref().as_slice()].concat());
        if MONITORS.contains(&name) {
            return start(&["mon", "--name", name]);
        }
        let index = self.servers().iter().position(|server| server == name);
        let address =
            self.layout.lock().servers[index.with_context(|| format!("no node is named {name}"))?].clone();
        start(&["server", "--name", name, "--listen", &address])
    }

    /// Starts one more standby, and returns its name.
    pub fn add_server(&self) -> Result<String> {
        let mut layout = self.layout.lock();
        let name = server_name(layout.servers.len());
        let address = free_address(&self.launch, &name)?;
        self.claims.lock().extend(crate::ports::claim(&address));
        layout.servers.push(address);
        layout.save(&self.dir)?;
        drop(layout);
        self.start_node(&name)?;
        Ok(name)
    }

    /// Does nothing if the node is down.
    pub fn signal(&self, name: &str, signal: Signal) {
        self.node(name).signal(signal);
    }

    /// `kill -9`. Returns once the process is gone.
    pub async fn kill(&self, name: &str) {
        self.signal(name, Signal::KILL);
        self.node(name).exited().await;
    }

    /// Asks the node to exit, and returns once it has. A holder hands its rank over first.
    pub async fn terminate(&self, name: &str) {
        self.signal(name, Signal::TERM);
        self.node(name).exited().await;
    }

    pub fn pause(&self, name: &str) {
        self.signal(name, Signal::STOP);
    }

    pub fn resume(&self, name: &str) {
        self.signal(name, Signal::CONT);
    }

    pub async fn restart(&self, name: &str) -> Result<()> {
        self.kill(name).await;
        self.start_node(name)
    }

    /// Kills every monitor and server at once.
    pub async fn kill_all(&self) {
        join_all(self.nodes().iter().map(|name| self.kill(name))).await;
    }

    /// Unmounts, and stops everything. The monitors go first, so that no holder waits for a successor.
    pub async fn stop(&self) -> Result<()> {
        let errors = self.unmount_all().await?;
        join_all(MONITORS.map(|name| self.kill(name))).await;
        let servers = self.servers();
        _ = tokio::time::timeout(STOP_PATIENCE, join_all(servers.iter().map(|name| self.terminate(name))))
            .await;
        self.kill_all().await;
        self.ceph().map_or(Ok(()), |ceph| ceph.stop())?;
        ensure!(errors.is_empty(), "all has stopped, but on {}", errors.join(", and on "));
        Ok(())
    }
}
