//! Times the store by itself, so that the judge can tell its stalls from those of rankfs.

use std::{convert::Infallible, thread, time::Duration};

use anyhow::Result;
use bytes::Bytes;
use futures::future::join_all;
use rankfs_admin::runtime::block_on;
use rankfs_store::SharedStore;
use rankfs_testbed::LocalCluster;
use tokio::{sync::oneshot, task::spawn_blocking, time::sleep};

use crate::history::{Event, Recorder, SECOND, Time, now};

/// A quicker write is the store's ordinary work, for which the limits already allow.
const STALL: Time = SECOND / 10;
const BETWEEN_WRITES: Duration = Duration::from_millis(20);
/// In each pool. Ceph queues each object's writes apart from most others'.
const OBJECTS: usize = 4;

pub struct StoreProbe([SharedStore; 2]);

impl StoreProbe {
    pub async fn open(cluster: &LocalCluster) -> Result<StoreProbe> {
        let pools = cluster.config()?.pools();
        spawn_blocking(move || Ok(StoreProbe([pools.open_metadata()?, pools.open_data()?]))).await?
    }

    /// It runs on a thread of its own, until the result is dropped. The conductor's thread blocks while it starts a node
    /// or cuts a path, which would pass for a stall of the store.
    pub fn start(self, recorder: Recorder) -> oneshot::Sender<Infallible> {
        let (lifeline, ended) = oneshot::channel();
        thread::spawn(move || {
            block_on(async {
                tokio::select! {
                    never = self.run(&recorder) => match never {},
                    _ = ended => Ok(()),
                }
            })
        });
        lifeline
    }

    async fn run(&self, recorder: &Recorder) -> Infallible {
        let time = async |(store, name): (&SharedStore, String)| -> Infallible {
            loop {
                let began = now();
                _ = match store.guard(&name).await {
                    Ok(guard) => store.append(&name, guard, Bytes::from_static(&[1])).await,
                    Err(_) => store.create(&name, 0, Bytes::new()).await,
                };
                if now() - began > STALL {
                    recorder.record(Event::StoreStalled { began });
                }
                sleep(BETWEEN_WRITES).await;
            }
        };
        let objects =
            self.0.iter().flat_map(|store| (0..OBJECTS).map(move |n| (store, format!("probe.{n}"))));
        match join_all(objects.map(time)).await[0] {}
    }
}
