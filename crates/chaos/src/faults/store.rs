//! Faults of Ceph. They take turns, since two together could destroy data that has only three copies.

use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rankfs_testbed::{
    Signal,
    ceph::{DATA_POOL, LocalCeph, METADATA_POOL, OSDS},
    send_signal,
};
use tokio::{task::spawn_blocking, time::sleep};

use super::{Injector, Kind};
use crate::history::Fault;

/// What a fault claims, to have its turn.
pub(super) const CEPH: &str = "Ceph";
const STORE_PAUSE: Duration = Duration::from_secs(30);
const SLOW_FOR: Duration = Duration::from_secs(25);
/// Enough for an OSD to answer what has piled up.
const TURN: Duration = Duration::from_millis(200);

impl Injector<'_> {
    pub(super) async fn hinder_store(&mut self, kind: Kind) -> Result<bool> {
        let osd = self.random.random_range(0..OSDS);
        let pool = self.pick(&[METADATA_POOL, METADATA_POOL, DATA_POOL]).expect("there are pools");
        let delay = Duration::from_secs_f64(self.random.random_range(0.3..4.0));
        let what = match kind {
            Kind::SlowStore => format!("by {delay:.1?}"),
            Kind::PauseStore => "every daemon".to_owned(),
            Kind::FillStore => pool.to_owned(),
            _ => format!("osd.{osd}"),
        };
        let fault = Fault { kind, what, servers: Vec::new(), silenced: Vec::new() };
        let Some(_harm) = self.stage.begin(fault, &[CEPH.into()]) else { return Ok(false) };
        match kind {
            Kind::PauseStore => pause(&self.ceph(|ceph| Ok(ceph.pids())).await?, STORE_PAUSE).await,
            Kind::PauseOsd => {
                let pid = self.ceph(move |ceph| Ok(ceph.osd_pid(osd))).await?;
                pause(pid.as_slice(), Duration::from_secs(self.random.random_range(1..10))).await;
            }
            Kind::SlowStore => {
                let pids: Vec<_> =
                    self.ceph(|ceph| Ok((0..OSDS).filter_map(|id| ceph.osd_pid(id)).collect())).await?;
                for _ in 0..SLOW_FOR.div_duration_f64(delay + TURN) as u32 {
                    pause(&pids, delay).await;
                    sleep(TURN).await;
                }
            }
            Kind::FillStore => {
                self.ceph(move |ceph| ceph.set_quota(pool, 1)).await?;
                self.wait(8.0, 12.0).await;
                self.ceph(move |ceph| ceph.set_quota(pool, 0)).await?;
            }
            _ => {
                let end = if kind == Kind::WipeOsd { LocalCeph::wipe_osd } else { LocalCeph::kill_osd };
                self.ceph(move |ceph| end(ceph, osd)).await?;
                self.wait(0.0, 5.0).await;
                self.ceph(move |ceph| ceph.start_osd(osd)).await?;
            }
        }
        self.ceph(LocalCeph::wait_until_clean).await.map(|()| true)
    }

    pub(super) async fn ceph<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LocalCeph) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let ceph = self.stage.testbed.ceph.as_ref().expect("it was checked").0.clone();
        spawn_blocking(move || work(&ceph)).await?
    }
}

pub(super) async fn pause(pids: &[u32], time: Duration) {
    let send = |signal| pids.iter().for_each(|&pid| _ = send_signal(pid, signal));
    send(Signal::STOP);
    sleep(time).await;
    send(Signal::CONT);
}
