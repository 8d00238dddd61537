//! A pool belongs to one cluster, and carries a label that says which.
//!
//! Two clusters in one pool would give their objects the same names, and each would delete the other's as garbage.
//! So a new cluster labels its pools before it uses them, and every process reads the label before anything else.

use std::{collections::BTreeSet, fmt, fs::File, path::Path, sync::Arc};

use async_lock::OnceCell;
use bytes::Bytes;
use futures::executor::block_on;
use rustix::fs::{FlockOperation, flock};
use serde::{Deserialize, Serialize};

use crate::{
    Guard, LocalStore, Login, Pending, PoolState, RadosStore, Reserve, SetupError, SharedStore, Store,
    StoreConfig, StoreError, Turn,
    config::Pool,
    label::{LABEL, Label},
    layer::{Layer, Layered},
    writes::persist,
};

/// One cluster's two pools, which may be one and the same. Its methods block the thread.
#[derive(Clone, Debug)]
pub struct Pools {
    pub cluster: String,
    pub store: StoreConfig,
    reserve: Reserve,
    stand_ins: Option<StandIns>,
}

#[derive(Clone)]
struct StandIns {
    metadata: SharedStore,
    data: SharedStore,
}

impl fmt::Debug for StandIns {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("StandIns")
    }
}

/// Where two pools lie: their names in Ceph, or their folders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    pub metadata: String,
    pub data: String,
}

impl Pools {
    pub fn new(cluster: String, store: StoreConfig) -> Pools {
        Pools { cluster, store, reserve: Reserve::Spared, stand_ins: None }
    }

    /// With these stores in the place of the configured ones, so that a test can come between a command and each operation.
    pub fn with_stand_ins(self, metadata: SharedStore, data: SharedStore) -> Pools {
        Pools { stand_ins: Some(StandIns { metadata, data }), ..self }
    }

    /// For those who must work on a full store, and write little there.
    pub fn with_reserve(self) -> Pools {
        Pools { reserve: Reserve::Used, ..self }
    }

    /// Labels both pools of a new cluster, or neither.
    pub fn claim(&self) -> Result<(), SetupError> {
        let [metadata_label, data_label] = self.labels();
        let metadata = self.open(Pool::Metadata)?;
        let data = self.open(Pool::Data)?;
        if block_on(metadata_label.load(&metadata)).map_err(wrong)?.is_none() {
            self.ensure_fit_for_journals()?;
        }
        block_on(metadata_label.write(&metadata)).map_err(wrong)?;
        block_on(data_label.write(&data)).inspect_err(|_| _ = block_on(metadata.delete(LABEL))).map_err(wrong)
    }

    /// Journals, tables, manifests and the rank map. Opening it ends a restore that has yet to erase anything.
    pub fn open_metadata(&self) -> Result<SharedStore, SetupError> {
        let ([label, _], store) = (self.labels(), self.open(Pool::Metadata)?);
        if block_on(label.check(&store)).map_err(wrong)? == PoolState::Preparing {
            block_on(label.reopen(&self.clone().with_reserve().open(Pool::Metadata)?)).map_err(wrong)?;
        }
        Ok(store)
    }

    /// The same for a command that only reads, or that needs a running cluster. It lets a restore go on.
    pub fn open_metadata_to_read(&self) -> Result<SharedStore, SetupError> {
        let ([label, _], store) = (self.labels(), self.open(Pool::Metadata)?);
        block_on(label.check(&store)).map_err(wrong)?;
        Ok(store)
    }

    /// File contents. The label is checked before the first operation, so that a server can start while this
    /// pool is down. In another cluster's pool, every operation fails with [`StoreError::Foreign`].
    pub fn open_data(&self) -> Result<SharedStore, SetupError> {
        let ([_, label], store) = (self.labels(), self.open(Pool::Data)?);
        let check = CheckFirst { label, store: store.clone(), passed: OnceCell::new() };
        Ok(Arc::new(Layered(Arc::new(check), store)))
    }

    /// Fails unless the data pool answers and is this cluster's, and this process could make the object `writable` there.
    /// A pool that is merely full passes, since it must be possible to delete files. It waits through an outage.
    pub fn prove_data(&self, writable: Option<&str>) -> Result<(), SetupError> {
        let ([_, label], store) = (self.labels(), self.open(Pool::Data)?);
        block_on(label.check(&store)).map_err(wrong)?;
        let Some(object) = writable else { return Ok(()) };
        let probed = match self.store.open_rados(Pool::Data)? {
            Some(rados) => block_on(rados.may_create(object)),
            // A folder that refuses a swap has tried whether it can be written to.
            None => {
                block_on(store.swap(object, Guard { epoch: 0, position: 0 }, Bytes::new())).map(|()| true)
            }
        };
        match probed {
            Ok(true) | Err(StoreError::Missing | StoreError::Full) => Ok(()),
            Ok(false) => Err(SetupError::Wrong(format!(
                "this credential's Ceph key cannot add blocks to {}: use the key that was issued with it, and keep \
                 `cas` in the OSDs' osd_class_load_list",
                label.pool
            ))),
            Err(error) => Err(wrong(label.unusable(error))),
        }
    }

    /// A journal grows by small appends, which an erasure-coded pool does not take.
    pub fn ensure_fit_for_journals(&self) -> Result<(), SetupError> {
        let [label, _] = self.labels();
        match self.store.open_rados(Pool::Metadata)? {
            Some(rados) if rados.is_erasure_coded().map_err(wrong)? => Err(SetupError::Wrong(format!(
                "{} is erasure-coded, and cannot hold journals: give the metadata a replicated pool",
                label.pool
            ))),
            _ => Ok(()),
        }
    }

    /// The metadata pool, which may be closed or have lost its label, and the data pool. That must be
    /// [checked](Self::check_data_to_restore) before it is used.
    pub fn open_to_restore(&self) -> Result<(SharedStore, SharedStore), SetupError> {
        Ok((self.open(Pool::Metadata)?, self.open(Pool::Data)?))
    }

    pub fn check_data_to_restore(&self) -> Result<(), SetupError> {
        let [metadata_label, data_label] = self.labels();
        if data_label.text != metadata_label.text {
            block_on(data_label.check(&self.open(Pool::Data)?)).map_err(wrong)?;
        }
        Ok(())
    }

    /// Labels a data pool that has nothing of a file system, for a backup that brings the contents. Any other is left alone.
    pub fn claim_data_if_new(&self) -> Result<(), SetupError> {
        let ([metadata_label, label], data) = (self.labels(), self.open(Pool::Data)?);
        // A shared pool's label is the metadata's.
        if label.text == metadata_label.text || block_on(label.load(&data)).map_err(wrong)?.is_some() {
            return Ok(());
        }
        if block_on(persist(&data, || data.list(""))).map_err(wrong)?.is_empty() {
            block_on(label.write(&data)).map_err(wrong)?;
        }
        Ok(())
    }

    /// Until the result is dropped, no [`Store::delete_up_to`] lies between its look and its removal. On RADOS none
    /// ever does.
    pub fn hold_deletions(&self) -> Result<Vec<File>, SetupError> {
        let (StoreConfig::Local { .. }, None) = (&self.store, &self.stand_ins) else {
            return Ok(Vec::new());
        };
        let hold = |folder: String| {
            let lock = File::open(&folder).map_err(|error| format!("cannot open {folder}: {error}"))?;
            match flock(&lock, FlockOperation::NonBlockingLockExclusive) {
                Err(rustix::io::Errno::WOULDBLOCK) => Err(format!(
                    "a server is running or frozen in the middle of a deletion in {folder}, or another restore is \
                     under way: kill every monitor, server and mount first"
                )),
                _ => Ok(lock),
            }
        };
        let Places { metadata, data } = self.places();
        BTreeSet::from([metadata, data]).into_iter().map(|it| hold(it).map_err(SetupError::Wrong)).collect()
    }

    /// One that has yet to be taken.
    pub fn turn(&self, metadata: SharedStore) -> Turn {
        let [label, _] = self.labels();
        Turn::new(label, metadata)
    }

    fn open(&self, pool: Pool) -> Result<SharedStore, SetupError> {
        match &self.stand_ins {
            Some(StandIns { metadata, data }) => {
                Ok(if pool == Pool::Metadata { metadata } else { data }.clone())
            }
            None => self.store.open(pool, self.reserve),
        }
    }

    pub fn places(&self) -> Places {
        let [metadata, data] = match &self.store {
            StoreConfig::Local { dir } => ["metadata", "data"].map(|name| {
                let folder = dir.join(name);
                folder.canonicalize().unwrap_or(folder).display().to_string()
            }),
            StoreConfig::Rados { metadata_pool, data_pool, .. } => [metadata_pool.clone(), data_pool.clone()],
        };
        Places { metadata, data }
    }

    /// Whether `other` has the same data pool, and another metadata pool that this cluster may still be living in.
    pub fn shares_data_with(&self, other: &Places) -> bool {
        let ours = self.places();
        if ours.data != other.data || ours.metadata == other.metadata {
            return false;
        }
        let label = match self.store.clone() {
            StoreConfig::Local { .. } if !Path::new(&other.metadata).exists() => return false,
            StoreConfig::Local { .. } => LocalStore::open(&other.metadata).map(|store| store.guard(LABEL)),
            StoreConfig::Rados { ceph_conf, user, keyring, .. } => {
                match RadosStore::connect(&Login { ceph_conf, user, keyring }, &other.metadata) {
                    Err(SetupError::NoPool(_)) => return false,
                    opened => opened.map(|store| store.guard(LABEL)),
                }
            }
        };
        !matches!(label.map(block_on), Ok(Err(StoreError::Missing)))
    }

    fn labels(&self) -> [Label; 2] {
        let pools = match &self.store {
            StoreConfig::Local { dir } => {
                ["metadata", "data"].map(|name| format!("the folder {}", dir.join(name).display()))
            }
            StoreConfig::Rados { metadata_pool, data_pool, .. } => {
                [metadata_pool, data_pool].map(|name| format!("the pool {name}"))
            }
        };
        let contents = if pools[0] == pools[1] { ["metadata and data"; 2] } else { ["metadata", "data"] };
        [0, 1].map(|at| Label {
            pool: pools[at].clone(),
            text: format!("the {} of the cluster {}", contents[at], self.cluster),
        })
    }
}

fn wrong(error: StoreError) -> SetupError {
    SetupError::Wrong(error.to_string())
}

struct CheckFirst {
    label: Label,
    store: SharedStore,
    passed: OnceCell<PoolState>,
}

impl Layer for Arc<CheckFirst> {
    fn around<T: Send + 'static>(&self, _: Option<&str>, operation: Pending<T>) -> Pending<T> {
        if self.passed.is_initialized() {
            return operation;
        }
        let this = self.clone();
        Box::pin(async move {
            this.passed.get_or_try_init(|| this.label.check(&this.store)).await?;
            operation.await
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{fs, os::unix::fs::symlink, path::Path};

    use super::*;

    fn pools(cluster: &str, dir: &Path) -> Pools {
        Pools::new(cluster.into(), StoreConfig::Local { dir: dir.into() })
    }

    #[test]
    fn a_restore_and_a_deletion_that_is_under_way_exclude_each_other() {
        let dir = tempfile::tempdir().unwrap();
        let pools = pools("ours", dir.path());
        pools.claim().unwrap();
        let data = pools.open_data().unwrap();
        block_on(data.create("block", 0, "kept".into())).unwrap();
        let held = pools.hold_deletions().unwrap();
        assert!(matches!(block_on(data.delete_up_to("block", 0)), Err(StoreError::Unknown(_))));
        assert!(block_on(data.guard("block")).is_ok());
        drop(held);

        let frozen = File::open(dir.path().join("data")).unwrap();
        flock(&frozen, FlockOperation::LockShared).unwrap();
        assert!(pools.hold_deletions().unwrap_err().to_string().contains("in the middle of a deletion"));
    }

    #[test]
    fn a_pool_that_another_cluster_uses_is_neither_claimed_nor_used() {
        let [ours, theirs] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let first = pools("first", ours.path());
        first.claim().unwrap();
        block_on(first.open_data().unwrap().create("block", 0, "kept".into())).unwrap();

        let twin = pools("second", ours.path());
        assert!(twin.claim().unwrap_err().to_string().contains("holds the metadata of the cluster first"));
        assert!(twin.open_metadata().is_err());

        symlink(ours.path().join("data"), theirs.path().join("data")).unwrap();
        let second = pools("second", theirs.path());
        assert!(second.claim().unwrap_err().to_string().contains("holds the data of the cluster first"));
        let deleted = block_on(second.open_data().unwrap().delete("block"));
        assert!(matches!(deleted, Err(StoreError::Foreign(_))), "{deleted:?}");
        assert_eq!(block_on(first.open_data().unwrap().read("block", 0, 9)).unwrap(), "kept");

        // The refusal has left its metadata pool free for another try.
        assert!(second.open_metadata().err().unwrap().to_string().contains("has no object `cluster-id`"));
        fs::remove_file(theirs.path().join("data")).unwrap();
        pools("third", theirs.path()).claim().unwrap();
    }
}
