//! Finding out at the start whether this process can use the data pool.
//!
//! Names and small files need only the ranks. So a process with a wrong key would seem well, take a job's output, and
//! have nowhere to put it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use rankfs_proto::block::Place;
use rankfs_store::SetupError;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};

use super::{Client, Cluster};
use crate::{Error, Result};

/// A store that is merely slow answers within 5 s.
const PATIENCE: Duration = Duration::from_secs(10);
const TRY_AGAIN_AFTER: Duration = Duration::from_secs(1);

impl Client {
    /// Fails if the data pool is not this cluster's, or cannot be read or, for one that `writes`, written.
    ///
    /// A pool that is down is no reason to do without the rest of the file system, so after a while this succeeds too.
    /// Large reads and writes then wait until the pool has passed, however it fails meanwhile, and `status` says so.
    pub async fn prove_data_pool(&self, writes: bool) -> Result<()> {
        let cluster = self.0.cluster.clone();
        let object = writes.then(|| Place::of(&cluster.credential.identity().name).spare_object());
        match timeout(PATIENCE, cluster.prove(object)).await {
            Ok(proof) => proof?,
            Err(_) => {
                tracing::warn!("the data pool does not answer: large reads and writes will wait for it");
                cluster.is_unproven.store(true, Relaxed);
            }
        }
        tokio::spawn(async move { _ = cluster.data_store().await });
        Ok(())
    }
}

impl Cluster {
    async fn prove(&self, writable: Option<String>) -> Result<()> {
        loop {
            let (pools, writable) = (self.pools.clone(), writable.clone());
            match spawn_blocking(move || pools.prove_data(writable.as_deref())).await {
                Ok(Err(SetupError::Silent(_))) => sleep(TRY_AGAIN_AFTER).await,
                Ok(proof) => return proof.map_err(|error| Error::Store(error.to_string())),
                Err(_) => return Err(Error::Closed),
            }
        }
    }

    /// A key that cannot write needs no proof here, since an upload that Ceph denies is tried again.
    pub(super) async fn await_proof(&self) -> Result<()> {
        let wait = async || loop {
            match self.prove(None).await {
                Err(Error::Store(why)) => tracing::warn!("data pool: {why}"),
                proof => return proof,
            }
            sleep(PATIENCE).await;
        };
        if self.is_unproven.load(Relaxed) {
            self.proof.get_or_try_init(wait).await?;
        }
        Ok(())
    }
}
