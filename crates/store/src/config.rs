//! Which store a cluster uses: the `[store]` table of its configuration file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{LocalStore, Login, RadosStore, Reserve, SetupError, SharedStore, StoreError, rados};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum StoreConfig {
    /// One copy, in a folder that every process of the cluster can reach on one machine.
    Local { dir: PathBuf },
    Rados {
        ceph_conf: PathBuf,
        /// The cephx user, without `client.`. By default, `admin`.
        user: Option<String>,
        /// By default, the one that `ceph_conf` names for the user.
        keyring: Option<PathBuf>,
        /// In a folder that serves a whole local cluster, the default client's user in place of that one.
        data_user: Option<String>,
        data_keyring: Option<PathBuf>,
        metadata_pool: String,
        data_pool: String,
    },
}

impl StoreConfig {
    /// The credential that a client uses unless it is told another.
    pub const DEFAULT_CLIENT: &str = "client";

    /// Everything in one existing pool, as Ceph's default user.
    pub fn rados(ceph_conf: impl Into<PathBuf>, pool: &str) -> Self {
        Self::Rados {
            ceph_conf: ceph_conf.into(),
            user: None,
            keyring: None,
            data_user: None,
            data_keyring: None,
            metadata_pool: pool.to_owned(),
            data_pool: pool.to_owned(),
        }
    }

    /// Makes relative paths start from `base`, so that a folder with its own keys can be copied anywhere.
    pub fn anchor(&mut self, base: &Path) {
        let paths = match self {
            Self::Local { dir } => vec![dir],
            Self::Rados { ceph_conf, keyring, data_keyring, .. } => {
                [ceph_conf].into_iter().chain(keyring).chain(data_keyring).collect()
            }
        };
        paths.into_iter().for_each(|path| *path = base.join(&path));
    }

    /// As the holder of this credential reaches the store.
    pub fn for_credential(mut self, name: &str) -> Self {
        if let Self::Rados { user, keyring, data_user: data_user @ Some(_), data_keyring, .. } = &mut self
            && name == Self::DEFAULT_CLIENT
        {
            (*user, *keyring) = (data_user.take(), data_keyring.take());
        }
        self
    }

    /// The metadata pool, whoever it belongs to. Opening it blocks the thread.
    pub fn open_metadata(&self) -> Result<SharedStore, SetupError> {
        self.open(Pool::Metadata, Reserve::Spared)
    }

    /// The data pool, whoever it belongs to. Opening it blocks the thread.
    pub fn open_data(&self) -> Result<SharedStore, SetupError> {
        self.open(Pool::Data, Reserve::Spared)
    }

    /// Reads one object of the data pool, and leaves nothing running or open. Ceph is given only so much time.
    pub async fn glance_at_data(&self, object: &str, patience: Duration) -> Result<Bytes, StoreError> {
        match self.clone() {
            Self::Local { dir } if !dir.join("data").is_dir() => Err(StoreError::Missing),
            Self::Local { .. } => {
                let store = self.open_data().map_err(|error| StoreError::Unknown(error.to_string()))?;
                Ok(store.load(object).await?.0)
            }
            Self::Rados { ceph_conf, user, keyring, data_pool, .. } => {
                rados::glance(Login { ceph_conf, user, keyring }, data_pool, object.to_owned(), patience)
                    .await
            }
        }
    }

    pub(crate) fn open(&self, pool: Pool, reserve: Reserve) -> Result<SharedStore, SetupError> {
        if let Self::Local { dir } = self {
            let folder = if pool == Pool::Metadata { "metadata" } else { "data" };
            return Ok(Arc::new(LocalStore::open_with(dir.join(folder), reserve)?));
        }
        Ok(Arc::new(self.open_rados(pool)?.expect("it is not local").with(reserve)))
    }

    /// None for a local store.
    pub(crate) fn open_rados(&self, pool: Pool) -> Result<Option<RadosStore>, SetupError> {
        let Self::Rados { ceph_conf, user, keyring, metadata_pool, data_pool, .. } = self.clone() else {
            return Ok(None);
        };
        let name = if pool == Pool::Metadata { metadata_pool } else { data_pool };
        RadosStore::connect(&Login { ceph_conf, user, keyring }, &name).map(Some)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Pool {
    Metadata,
    Data,
}
