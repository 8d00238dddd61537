//! What the injectors share.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::Result;
use parking_lot::Mutex;
use rankfs_admin::{status::health::warnings, subtree};
use rankfs_client::Paths;
use rankfs_proto::{
    RankId,
    control::{ClusterStatus, Phase},
};
use tokio::time::{Instant, sleep, timeout};

use super::Kind;
use crate::{
    check::Promise,
    history::{Event, Fault, Recorder, now},
    layout::{Layout, Seat},
    load::{Clients, client_name},
    testbed::Testbed,
};

const WATCH_EVERY: Duration = Duration::from_millis(100);

pub struct Stage<'a> {
    pub testbed: &'a Testbed,
    pub clients: &'a Clients,
    pub layout: &'a Layout,
    recorder: &'a Recorder,
    pub admin: Paths,
    status: Mutex<ClusterStatus>,
    claimed: Mutex<BTreeSet<String>>,
}

/// A fault in force. Dropping it records that it is healed, and frees its victims.
pub struct ActiveFault<'a> {
    stage: &'a Stage<'a>,
    id: u32,
    victims: Vec<String>,
}

impl Drop for ActiveFault<'_> {
    fn drop(&mut self) {
        self.stage.recorder.record(Event::Healed(self.id));
        self.stage.claimed.lock().retain(|name| !self.victims.contains(name));
    }
}

impl<'a> Stage<'a> {
    pub fn new(
        testbed: &'a Testbed,
        clients: &'a Clients,
        layout: &'a Layout,
        recorder: &'a Recorder,
        admin: Paths,
    ) -> Self {
        Stage {
            testbed,
            clients,
            layout,
            recorder,
            admin,
            status: Mutex::default(),
            claimed: Mutex::default(),
        }
    }

    /// Keeps the status fresh, and records who serves and when all is said to be well.
    pub async fn watch(&self) -> Infallible {
        loop {
            let (asked, status) = (now(), self.testbed.cluster.status().await);
            // A warning of what might happen explains no wait.
            if status
                .as_ref()
                .is_ok_and(|status| warnings(status).iter().all(|it| it.code == "rack_is_vital"))
            {
                self.recorder.record(Event::Healthy { asked });
            }
            if let Ok(status) = status
                && status.map_version >= self.status.lock().map_version
            {
                for rank in status.ranks.iter().filter(|rank| rank.phase == Some(Phase::Active)) {
                    let server = rank.server.clone().unwrap_or_default();
                    self.recorder.record(Event::Serving { rank: rank.rank, epoch: rank.epoch, server });
                }
                *self.status.lock() = status;
            }
            self.notice_exits();
            sleep(WATCH_EVERY).await;
        }
    }

    /// Until `end`, puts a new client in the place of each that has stopped. No fault may have it meanwhile.
    pub async fn replace_stopped_clients(&self, end: Instant) -> Result<()> {
        while Instant::now() < end {
            for (seat, name) in self.seats().into_iter().map(|seat| (seat, client_name(seat))) {
                if self.clients.has_stopped(seat) && self.claimed.lock().insert(name.clone()) {
                    eprintln!("{name} has stopped, and starts again");
                    self.clients.replace(seat).await?;
                    self.claimed.lock().remove(&name);
                }
            }
            sleep(WATCH_EVERY).await;
        }
        Ok(())
    }

    /// A node that is down, though no fault has it. It is started again, so that the run can go on.
    fn notice_exits(&self) {
        let cluster = &self.testbed.cluster;
        for name in cluster.nodes().iter().filter(|name| self.is_free(name) && cluster.pid(name).is_none()) {
            self.recorder.record(Event::Broken(Promise::NoCrashes, format!("{name} has exited by itself")));
            _ = cluster.start_node(name);
        }
    }

    pub fn status(&self) -> ClusterStatus {
        self.status.lock().clone()
    }

    pub fn holder(&self, rank: RankId) -> Option<String> {
        self.status.lock().ranks.get(usize::from(rank))?.server.clone()
    }

    /// A migration may be given up when a rank fails, which breaks no promise.
    pub async fn migrate(&self, directory: &str, rank: RankId) {
        if subtree::pin(&self.admin, directory, rank).await.is_ok() {
            self.recorder.record(Event::Migrated);
        }
    }

    /// The rank that has the directory, unless that takes long to find out.
    pub async fn rank_of(&self, directory: &str) -> Option<RankId> {
        let locate = async {
            let handle = self.admin.resolve(directory, false).await.ok()?.handle;
            Some(subtree::locate(self.admin.client(), handle).await.ok()?.rank)
        };
        timeout(Duration::from_secs(1), locate).await.ok()?
    }

    /// Once all is healed and the load has ended, a drain has at most an eviction to wait for.
    pub async fn await_retirements(&self) {
        let living = usize::from(self.layout.ranks);
        let retired =
            self.testbed.cluster.wait_for(|status| (status.living_ranks().count() == living).then_some(()));
        if let Err(error) = retired.await {
            self.recorder.record(Event::Broken(Promise::Takeover, format!("a drain did not end: {error}")));
        }
    }

    pub async fn close(self) {
        _ = self.admin.client().close().await;
    }

    pub fn is_free(&self, name: &str) -> bool {
        !self.claimed.lock().contains(name)
    }

    /// Whether no fault is in force but the one that has this victim.
    pub fn harms_only(&self, name: &str) -> bool {
        self.claimed.lock().iter().all(|victim| victim == name)
    }

    pub fn report(&self, broken: Promise, what: String) {
        self.recorder.record(Event::Broken(broken, what));
    }

    pub fn seats(&self) -> Vec<Seat> {
        (0..self.layout.seats).collect()
    }

    pub fn seats_among(&self, names: &[String]) -> Vec<Seat> {
        self.seats().into_iter().filter(|&seat| names.contains(&client_name(seat))).collect()
    }

    /// A fault that stops its victims. None if another fault has one of them.
    pub fn harm(&'a self, kind: Kind, victims: &[String]) -> Option<ActiveFault<'a>> {
        let servers =
            self.testbed.cluster.servers().into_iter().filter(|name| victims.contains(name)).collect();
        let silenced = self.seats_among(victims);
        self.begin(Fault { kind, what: victims.join(", "), servers, silenced }, victims)
    }

    pub fn begin(&'a self, fault: Fault, victims: &[String]) -> Option<ActiveFault<'a>> {
        if !victims.iter().all(|name| self.is_free(name)) {
            return None;
        }
        self.claimed.lock().extend(victims.iter().cloned());
        eprintln!("{}: {}", fault.kind, fault.what);
        Some(ActiveFault {
            stage: self,
            id: self.recorder.begin(|id| Event::Began(id, fault)),
            victims: victims.to_vec(),
        })
    }
}
