//! Which store a cluster uses: the `[store]` table of its configuration file.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use serde::{Deserialize, Serialize};

use crate::{LocalStore, Login, RadosStore, SetupError, SharedStore};

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "kind", rename_all = "lowercase", deny_unknown_fields)]
pub enum StoreConfig {
    /// One copy, in a folder that every process of the cluster can reach on one machine.
    Local { dir: PathBuf },
    Rados {
        ceph_conf: PathBuf,
        /// The cephx user of monitors and servers, without `client.`. By default, `admin`.
        user: Option<String>,
        /// By default, the one that `ceph_conf` names for the user.
        keyring: Option<PathBuf>,
        /// If set, file contents are reached as this user, who needs no access to the metadata pool.
        data_user: Option<String>,
        data_keyring: Option<PathBuf>,
        metadata_pool: String,
        data_pool: String,
    },
}

impl StoreConfig {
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

    pub(crate) fn without_data_user(&self) -> Self {
        let mut config = self.clone();
        if let Self::Rados { data_user, .. } = &mut config {
            *data_user = None;
        }
        config
    }

    /// The metadata pool, whoever it belongs to. Opening it blocks the thread.
    pub fn open_metadata(&self) -> Result<SharedStore, SetupError> {
        Ok(match self {
            Self::Local { dir } => Arc::new(LocalStore::open(dir.join("metadata"))?),
            Self::Rados { ceph_conf, user, keyring, metadata_pool, .. } => {
                let login =
                    Login { ceph_conf: ceph_conf.clone(), user: user.clone(), keyring: keyring.clone() };
                Arc::new(RadosStore::connect(&login, metadata_pool)?)
            }
        })
    }

    /// The data pool, whoever it belongs to. Opening it blocks the thread.
    pub fn open_data(&self) -> Result<SharedStore, SetupError> {
        Ok(match self.clone() {
            Self::Local { dir } => Arc::new(LocalStore::open(dir.join("data"))?),
            Self::Rados { ceph_conf, user, keyring, data_user, data_keyring, data_pool, .. } => {
                let login = match data_user {
                    Some(_) => Login { ceph_conf, user: data_user, keyring: data_keyring },
                    None => Login { ceph_conf, user, keyring },
                };
                Arc::new(RadosStore::connect(&login, &data_pool)?)
            }
        })
    }
}
