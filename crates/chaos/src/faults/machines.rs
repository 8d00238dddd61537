//! Faults of whole machines and racks, which close no connection.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rankfs_proto::control::Rack;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::{
    Injector, Kind,
    nodes::Role,
    store::{CEPH, pause},
};
use crate::load::client_name;

impl Injector<'_> {
    /// Clients and OSDs are dealt out over the racks as the daemons are.
    pub(super) async fn silence_rack(&mut self) -> Result<bool> {
        let (stage, cluster) = (self.stage, &self.stage.testbed.cluster);
        let number = self.random.random_range(0..cluster.racks());
        let rack = Rack::dealt(number.into(), cluster.racks());
        let (mut victims, mut seats) = (cluster.nodes(), stage.seats());
        victims.retain(|name| cluster.rack_of(name) == rack);
        seats.retain(|&seat| Rack::dealt(seat.into(), cluster.racks()) == rack);
        let osd = stage.testbed.ceph.as_ref().and_then(|ceph| ceph.0.osd_pid(number.into()));
        let pids: Vec<_> = victims.iter().filter_map(|name| cluster.pid(name)).chain(osd).collect();
        victims.extend(seats.iter().copied().map(client_name));

        if osd.is_some() && !stage.is_free(CEPH) {
            return Ok(false);
        }
        let Some(harm) = stage.harm(Kind::SilentRack, &victims) else { return Ok(false) };
        let _stores_harm = osd.and_then(|_| stage.harm(Kind::PauseOsd, &[CEPH.into()]));
        seats.iter().for_each(|&seat| stage.clients.signal(seat, Signal::STOP));
        pause(&pids, Duration::from_secs_f64(self.random.random_range(1.0..10.0))).await;
        seats.iter().for_each(|&seat| stage.clients.signal(seat, Signal::CONT));
        drop(harm);
        if osd.is_some() {
            self.ceph(|ceph| ceph.wait_until_clean()).await?;
        }
        Ok(true)
    }

    pub(super) async fn limp(&mut self, kind: Kind, role: Role) -> Result<bool> {
        let Some(victim) = self.pick(&self.free(role)) else { return Ok(false) };
        let _harm = self.stage.harm(kind, std::slice::from_ref(&victim));
        let pid = self.stage.testbed.cluster.pid(&victim);
        let end = Instant::now() + Duration::from_secs(self.random.random_range(3..12));
        let turn = Duration::from_millis(self.pick(&[7, 80, 500]).expect("there are lengths"));
        while Instant::now() < end {
            pause(pid.as_slice(), Duration::from_millis(self.random.random_range(400..800))).await;
            sleep(turn).await;
        }
        Ok(true)
    }
}
