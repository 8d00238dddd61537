//! A client sees one snapshot, so there is one for each that is being read. An idle one is closed, to end its sessions.
//!
//! Each has connections of its own. Together they get only a share of the mount's descriptors, which all other jobs need too.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use rankfs_client::{Client, file::Files};
use rankfs_proto::{Errno, snapshot::SnapshotId};
use rustix::process::{Resource, getrlimit};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use crate::serve::Result;
use crate::succession::Chore;

const IDLE: Duration = Duration::from_secs(5);
/// It has nothing to lose.
const CLOSE_PATIENCE: Duration = Duration::from_secs(2);
/// They may have one in this many.
const SHARE_OF_DESCRIPTORS: u64 = 3;
/// How long a call waits for one to come free. The files that keep them in use may be its own program's.
const PATIENCE_FOR_A_PLACE: Duration = Duration::from_secs(10);
const LOOK_FOR_A_PLACE_EVERY: Duration = Duration::from_millis(10);

pub struct Reader {
    pub client: Client,
    pub files: Files,
}

pub struct Clients {
    present: Client,
    readers: Mutex<Readers>,
}

/// Each with the time of its last use.
type Readers = BTreeMap<SnapshotId, (Arc<Reader>, Instant)>;

impl Clients {
    pub fn new(present: Client) -> Arc<Clients> {
        Arc::new(Clients { present, readers: Mutex::default() })
    }

    /// It is not closed while the result is kept.
    pub async fn of(self: &Arc<Self>, snapshot: SnapshotId) -> Result<Arc<Reader>> {
        let began = Instant::now();
        let mut readers = loop {
            let mut readers = self.readers.lock().await;
            if let Some((reader, used_at)) = readers.get_mut(&snapshot) {
                *used_at = Instant::now();
                return Ok(reader.clone());
            }
            if readers.len() < self.most() || close_the_idlest(&mut readers).await {
                break readers;
            }
            if began.elapsed() > PATIENCE_FOR_A_PLACE {
                tracing::warn!(
                    "{} snapshots are in use, and more would need a higher `ulimit -n`",
                    readers.len()
                );
                return Err(Errno::NoMemory);
            }
            drop(readers);
            sleep(LOOK_FOR_A_PLACE_EVERY).await;
        };
        // Connecting may start threads, so it goes on as a task, and not on a poller's thread.
        tokio::task::yield_now().await;
        let client = self.present.connect_to_snapshot(snapshot).await.map_err(|_| Errno::Io)?;
        Ok(self.add(&mut readers, snapshot, client))
    }

    /// None while one is being added or closed.
    pub fn all(&self) -> Option<Vec<Arc<Reader>>> {
        Some(self.readers.try_lock().ok()?.values().map(|(reader, _)| reader.clone()).collect())
    }

    /// For a successor, which leaves it frozen.
    pub fn resume(self: &Arc<Self>, snapshot: SnapshotId) -> Arc<Reader> {
        let connecting = tokio::task::unconstrained(self.present.connect_to_snapshot(snapshot));
        let client =
            connecting.now_or_never().and_then(|it| it.ok()).expect("a sibling waits for no monitor");
        client.freeze();
        self.add(&mut self.readers.try_lock().expect("no request has been served"), snapshot, client)
    }

    fn add(self: &Arc<Self>, readers: &mut Readers, snapshot: SnapshotId, client: Client) -> Arc<Reader> {
        let reader = Arc::new(Reader { files: Files::new(client.clone()), client });
        readers.insert(snapshot, (reader.clone(), Instant::now()));
        tokio::spawn(self.clone().close_when_idle(snapshot));
        reader
    }

    fn most(&self) -> usize {
        let map = self.present.map();
        let connections = map.ranks.len() + map.standbys.len() + map.monitors.len();
        let share = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX) / SHARE_OF_DESCRIPTORS;
        (share as usize / connections.max(1)).max(1)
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
            let _chore = Chore::begin();
            _ = reader.client.close_within(CLOSE_PATIENCE).await;
        }
    }

    pub async fn close_all(&self) {
        let readers = std::mem::take(&mut *self.readers.lock().await);
        join_all(readers.values().map(|(reader, _)| reader.client.close_within(CLOSE_PATIENCE))).await;
    }
}

/// False if all are in use.
async fn close_the_idlest(readers: &mut Readers) -> bool {
    let unused = readers.iter().filter(|(_, (reader, _))| Arc::strong_count(reader) == 1);
    let idlest = unused.min_by_key(|(_, (_, used_at))| *used_at).map(|(&snapshot, _)| snapshot);
    let Some((reader, _)) = idlest.and_then(|snapshot| readers.remove(&snapshot)) else { return false };
    _ = reader.client.close_within(CLOSE_PATIENCE).await;
    true
}
