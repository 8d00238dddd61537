//! A client sees one snapshot, so there is one for each that is being read. An idle one is closed, to end its sessions.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use rankfs_client::{Client, file::Files};
use rankfs_proto::{Errno, snapshot::SnapshotId};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use crate::serve::Result;

const IDLE: Duration = Duration::from_secs(5);
/// It has nothing to lose.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);

pub struct Reader {
    pub client: Client,
    pub files: Files,
}

pub struct Clients {
    present: Client,
    /// Each with the time of its last use.
    readers: Mutex<BTreeMap<SnapshotId, (Arc<Reader>, Instant)>>,
}

impl Clients {
    pub fn new(present: Client) -> Arc<Clients> {
        Arc::new(Clients { present, readers: Mutex::default() })
    }

    /// It is not closed while the result is kept.
    pub async fn of(self: &Arc<Self>, snapshot: SnapshotId) -> Result<Arc<Reader>> {
        let mut readers = self.readers.lock().await;
        if let Some((reader, used_at)) = readers.get_mut(&snapshot) {
            *used_at = Instant::now();
            return Ok(reader.clone());
        }
        // Connecting may start threads, so it goes on as a task, and not on a follower's thread.
        tokio::task::yield_now().await;
        let client = self.present.connect_to_snapshot(snapshot).await.map_err(|_| Errno::Io)?;
        let reader = Arc::new(Reader { files: Files::new(client.clone()), client });
        readers.insert(snapshot, (reader.clone(), Instant::now()));
        tokio::spawn(self.clone().close_when_idle(snapshot));
        Ok(reader)
    }

    async fn close_when_idle(self: Arc<Self>, snapshot: SnapshotId) {
        let reader = loop {
            sleep(IDLE).await;
            let mut readers = self.readers.lock().await;
            if readers
                .get(&snapshot)
                .is_none_or(|(it, at)| Arc::strong_count(it) == 1 && at.elapsed() >= IDLE)
            {
                break readers.remove(&snapshot);
            }
        };
        if let Some((reader, _)) = reader {
            _ = reader.client.close_within(CLOSE_PATIENCE).await;
        }
    }

    pub async fn close_all(&self) {
        let readers = std::mem::take(&mut *self.readers.lock().await);
        join_all(readers.values().map(|(reader, _)| reader.client.close_within(CLOSE_PATIENCE))).await;
    }
}
